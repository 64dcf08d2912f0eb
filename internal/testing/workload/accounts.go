package workload

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	currency = "EUR"
	// fundingAmount is paid to an account that holds less than half of it. No run drains that much.
	fundingAmount = 10_000_000_000
	// chunkSize accounts are opened, funded or read together.
	chunkSize          = 1000
	postingsPerFunding = 125
	prefixLength       = 7
	customerIDLength   = prefixLength + 10
)

// accountSet is the accounts of a benchmark: the customers, then the merchant, then the source of all funds.
type accountSet struct {
	customerCount int
	// customerIDs concatenates the fixed-length IDs, so that the garbage collector sees one object.
	customerIDs          string
	merchantID, sourceID string
	// balances is what the acknowledged transfers imply, by account index.
	balances []atomic.Int64
}

func newAccountSet(options Options) *accountSet {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d/%s", options.AccountCount, options.Namespace))
	prefix := base32.StdEncoding.EncodeToString(digest[:])[:prefixLength]
	var customerIDs strings.Builder
	customerIDs.Grow(options.AccountCount * customerIDLength)
	for index := range options.AccountCount {
		fmt.Fprintf(&customerIDs, "%s-%09d", prefix, index)
	}
	return &accountSet{
		customerCount: options.AccountCount, customerIDs: customerIDs.String(),
		merchantID: cmp.Or(options.SharedMerchant, prefix+"-merchant"), sourceID: prefix + "-source",
		balances: make([]atomic.Int64, options.AccountCount+2),
	}
}

func (a *accountSet) getMerchantIndex() int { return a.customerCount }

func (a *accountSet) getSourceIndex() int { return a.customerCount + 1 }

func (a *accountSet) getID(index int) string {
	switch index {
	case a.getMerchantIndex():
		return a.merchantID
	case a.getSourceIndex():
		return a.sourceID
	}
	return a.customerIDs[index*customerIDLength : (index+1)*customerIDLength]
}

// forEachChunk calls visit concurrently for the chunks [start, end) of the first accountCount accounts.
func (b *Benchmark) forEachChunk(ctx context.Context, stage string, accountCount int, visit func(ctx context.Context, start, end int) error) error {
	var doneCount atomic.Int64
	chunkCount := (accountCount + chunkSize - 1) / chunkSize
	return forEachIndex(ctx, chunkCount, min(runtime.GOMAXPROCS(0), 16), func(ctx context.Context, chunk int) error {
		start, end := chunk*chunkSize, min((chunk+1)*chunkSize, accountCount)
		if err := visit(ctx, start, end); err != nil {
			return err
		}
		b.options.OnProgress(stage, doneCount.Add(int64(end-start)), int64(accountCount))
		return nil
	})
}

func (b *Benchmark) prepareAccounts(ctx context.Context) error {
	merchantIndex, sourceIndex := b.accounts.getMerchantIndex(), b.accounts.getSourceIndex()
	if err := b.loadChunk(ctx, sourceIndex, sourceIndex+1); err != nil {
		return err
	}
	prepareChunk := func(ctx context.Context, start, end int) error {
		if err := b.loadChunk(ctx, start, end); err != nil {
			return err
		}
		return b.fundChunk(ctx, start, end)
	}
	if err := prepareChunk(ctx, merchantIndex, merchantIndex+1); err != nil {
		return err
	}
	return b.forEachChunk(ctx, "opening accounts", b.accounts.customerCount, prepareChunk)
}

// loadChunk reads the balances of the accounts [start, end), or opens them. A chunk is funded
// only after all its accounts are open, so if one is missing, all balances are zero.
func (b *Benchmark) loadChunk(ctx context.Context, start, end int) error {
	response, err := b.readBalances(ctx, start, end, 0)
	if status.Code(err) == codes.NotFound {
		return b.openChunk(ctx, start, end)
	}
	for offset, balance := range response.GetBalances() {
		b.accounts.balances[start+offset].Store(balance.Balance)
	}
	return err
}

func (b *Benchmark) readBalances(ctx context.Context, start, end int, timestamp uint64) (*kaldenv1.ReadBalancesResponse, error) {
	request := &kaldenv1.ReadBalancesRequest{Timestamp: timestamp}
	for index := start; index < end; index++ {
		request.AccountIds = append(request.AccountIds, b.accounts.getID(index))
	}
	response, err := callUntilAvailable(ctx, b.client.Ledger.ReadBalances, request)
	if err == nil && len(response.Balances) != end-start {
		return nil, fmt.Errorf("read of %d balances returned %d", end-start, len(response.Balances))
	}
	return response, err
}

func (a *accountSet) buildOpenings(start, end int) (requests []*kaldenv1.OpenAccountRequest) {
	for index := start; index < end; index++ {
		requests = append(requests, &kaldenv1.OpenAccountRequest{Id: a.getID(index), Currency: currency, AllowNegative: index == a.getSourceIndex()})
	}
	return requests
}

func (b *Benchmark) openChunk(ctx context.Context, start, end int) error {
	pending := b.accounts.buildOpenings(start, end)
	return retryUntilAvailable(ctx, func(ctx context.Context) error {
		response, err := b.client.Ledger.BatchOpenAccounts(ctx, &kaldenv1.BatchOpenAccountsRequest{Accounts: pending})
		if err != nil {
			return err
		}
		var failed []*kaldenv1.OpenAccountRequest
		for index, result := range response.Results {
			if result.Error != nil {
				failed = append(failed, pending[index])
				err = status.Errorf(codes.Code(result.Error.Code), "open account %q: %s", pending[index].Id, result.Error.Message)
			}
		}
		pending = failed
		return err
	})
}

// buildFundings returns the transfers that fund the accounts [start, end), and adds them to the balances.
func (a *accountSet) buildFundings(start, end int, drawRequestKey func() string) []*kaldenv1.TransferRequest {
	var postings []*kaldenv1.Posting
	for index := start; index < end; index++ {
		if a.balances[index].Load() < fundingAmount/2 {
			a.balances[index].Add(fundingAmount)
			a.balances[a.getSourceIndex()].Add(-fundingAmount)
			postings = append(postings, &kaldenv1.Posting{
				DebitAccountId: a.sourceID, CreditAccountId: a.getID(index), Amount: fundingAmount, Currency: currency,
			})
		}
	}
	var transfers []*kaldenv1.TransferRequest
	for group := range slices.Chunk(postings, postingsPerFunding) {
		transfers = append(transfers, &kaldenv1.TransferRequest{RequestKey: drawRequestKey(), Postings: group})
	}
	return transfers
}

func (b *Benchmark) fundChunk(ctx context.Context, start, end int) error {
	transfers := b.accounts.buildFundings(start, end, rand.Text)
	return retryUntilAvailable(ctx, func(ctx context.Context) error {
		for _, result := range b.client.PostTransfers(ctx, transfers) {
			if !isFinal(result) {
				return status.Errorf(codes.Unavailable, "fund accounts: %v", result)
			}
			if result.Outcome != kaldenv1.Outcome_COMMITTED {
				return fmt.Errorf("fund accounts: %v", result)
			}
		}
		return nil
	})
}
