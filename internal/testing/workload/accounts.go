package workload

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"sync/atomic"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	currency = "EUR"
	// fundingAmount is paid to an account that holds less than half of it. No run drains that much.
	fundingAmount      = 10_000_000_000
	postingsPerFunding = 125
	prefixLength       = 7
	customerIDLength   = prefixLength + 10
	// DefaultBalanceSampleSize is the default of Options.BalanceSampleSize.
	DefaultBalanceSampleSize = 1_000_000
)

// accountSet is the accounts of a benchmark: the customers, then the merchant, then the source of all funds.
// Its size depends on the sample, and not on the number of accounts.
type accountSet struct {
	// The first agedCount customers have initial entries, if the workload has any.
	customerCount, agedCount     int
	prefix, merchantID, sourceID string
	// hasReferences means that each transfer but the fundings has the reference of formatReference.
	hasReferences    bool
	isMerchantShared bool
	// The sample is the first leadingCount customers, which a Zipf workload uses most, every sampleStep-th
	// of the others, the merchant and the source.
	leadingCount, sampleStep int
	// balances is what the acknowledged transfers imply, by slot in the sample.
	balances []atomic.Int64
}

func newAccountSet(options Options) *accountSet {
	name := fmt.Appendf(nil, "%d/%s", options.AccountCount, options.Namespace)
	if options.SharedMerchant != "" {
		// Money leaves these accounts for good, so a benchmark that checks the sum of its balances must not reuse them.
		name = fmt.Appendf(name, "\x00%s", options.SharedMerchant)
	}
	hasReferences := options.getMix().isApp
	if hasReferences {
		name = append(name, "\x01references"...)
	}
	digest := sha256.Sum256(name)
	prefix := base32.StdEncoding.EncodeToString(digest[:])[:prefixLength]
	sampleSize := min(cmp.Or(options.BalanceSampleSize, DefaultBalanceSampleSize), options.AccountCount)
	leadingCount := sampleSize / 2
	sampleStep := divideRoundingUp(options.AccountCount-leadingCount, sampleSize-leadingCount)
	return &accountSet{
		customerCount: options.AccountCount, agedCount: cmp.Or(options.AgedAccountCount, options.AccountCount),
		prefix: prefix, hasReferences: hasReferences, isMerchantShared: options.SharedMerchant != "",
		merchantID: cmp.Or(options.SharedMerchant, prefix+"-merchant"), sourceID: prefix + "-source",
		leadingCount: leadingCount, sampleStep: sampleStep,
		balances: make([]atomic.Int64, leadingCount+divideRoundingUp(options.AccountCount-leadingCount, sampleStep)+2),
	}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func (a *accountSet) getMerchantIndex() int { return a.customerCount }

func (a *accountSet) getSourceIndex() int { return a.customerCount + 1 }

func (a *accountSet) getID(index int) string {
	switch index {
	case a.getMerchantIndex():
		return a.merchantID
	case a.getSourceIndex():
		return a.sourceID
	}
	var id [customerIDLength]byte
	id[copy(id[:], a.prefix)] = '-'
	for position := customerIDLength - 1; position > prefixLength; position-- {
		id[position], index = byte('0'+index%10), index/10
	}
	return string(id[:])
}

// findBalance returns nil for an account outside the sample.
func (a *accountSet) findBalance(index int) *atomic.Int64 {
	switch offset := index - a.leadingCount; {
	case offset < 0:
		return &a.balances[index]
	case index >= a.customerCount:
		return &a.balances[len(a.balances)-2+index-a.customerCount]
	case offset%a.sampleStep == 0:
		return &a.balances[a.leadingCount+offset/a.sampleStep]
	}
	return nil
}

func (a *accountSet) addToBalance(index int, amount int64) {
	if balance := a.findBalance(index); balance != nil {
		balance.Add(amount)
	}
}

// listSampledIndexes returns the accounts of the slots [start, end).
func (a *accountSet) listSampledIndexes(start, end int) []int {
	indexes := listIndexes(start, end)
	for position, slot := range indexes {
		if fromEnd := len(a.balances) - slot; fromEnd <= 2 {
			indexes[position] = a.customerCount + 2 - fromEnd
		} else if slot > a.leadingCount {
			indexes[position] = a.leadingCount + (slot-a.leadingCount)*a.sampleStep
		}
	}
	return indexes
}

func listIndexes(start, end int) []int {
	indexes := make([]int, end-start)
	for offset := range indexes {
		indexes[offset] = start + offset
	}
	return indexes
}

func (a *accountSet) buildOpenings(indexes []int) (requests []*kaldenv1.OpenAccountRequest) {
	for _, index := range indexes {
		requests = append(requests, &kaldenv1.OpenAccountRequest{Id: a.getID(index), Currency: currency, AllowNegative: index == a.getSourceIndex()})
	}
	return requests
}

// buildFundings returns the transfers that fund the accounts, and adds them to the balances.
func (a *accountSet) buildFundings(indexes []int, drawRequestKey func() string) (transfers []*kaldenv1.TransferRequest) {
	a.addToBalance(a.getSourceIndex(), -fundingAmount*int64(len(indexes)))
	for group := range slices.Chunk(indexes, postingsPerFunding) {
		transfer := &kaldenv1.TransferRequest{RequestKey: drawRequestKey()}
		for _, index := range group {
			a.addToBalance(index, fundingAmount)
			transfer.Postings = append(transfer.Postings, &kaldenv1.Posting{
				DebitAccountId: a.sourceID, CreditAccountId: a.getID(index), Amount: fundingAmount, Currency: currency,
			})
		}
		transfers = append(transfers, transfer)
	}
	return transfers
}
