// Package workload generates open-loop load through the public API, measures it, and verifies the
// ledger against what was acknowledged.
//
// Call Prepare once, Run or Search any number of times, and Verify at the end.
package workload

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

// mix is the traffic of a workload. Shares are fractions of the transfers.
type mix struct {
	// zipfShare of the customers are drawn by Zipf's law, and the others uniformly.
	zipfShare float64
	// usesHolds makes each transfer a cardPayment.
	usesHolds bool
	// merchantDebitShare is a fraction of merchantShare.
	merchantShare, merchantDebitShare float64
	retryShare, refusalShare          float64
	readsPerTransfer                  int
	isAmountsOnly                     bool
	// isApp gives each transfer a reference and each customer initial entries, and selects the reads of app.go.
	isApp bool
}

// MixedReadsPerTransfer is the number of reads that the workload mixed adds to each transfer.
const MixedReadsPerTransfer = 2

var mixes = map[string]mix{
	"bank":    {zipfShare: 0.2, merchantShare: 0.12, merchantDebitShare: 0.1, retryShare: 0.01, refusalShare: 0.01, readsPerTransfer: appReadsPerTransfer, isApp: true},
	"app":     {zipfShare: 1, merchantShare: 0.12, merchantDebitShare: 0.1, retryShare: 0.01, refusalShare: 0.01, readsPerTransfer: appReadsPerTransfer, isApp: true},
	"mixed":   {zipfShare: 1, merchantShare: 0.12, merchantDebitShare: 0.1, retryShare: 0.01, refusalShare: 0.01, readsPerTransfer: MixedReadsPerTransfer},
	"peak":    {merchantShare: 0.12},
	"cards":   {merchantShare: 0.12, usesHolds: true},
	"uniform": {},
	"hot":     {merchantShare: 1, merchantDebitShare: 0.5},
}

// Limits of Options.AccountCount. Account IDs have nine digits.
const (
	minAccountCount = 10
	maxAccountCount = 500_000_000
)

// Options selects the traffic and the accounts.
type Options struct {
	// Workload is bank, app, mixed, peak, cards, uniform or hot.
	Workload     string
	AccountCount int
	// AgedAccountCount customers of bank and app, the first ones, get a page of initial entries, and only their pages are read. Zero selects all.
	AgedAccountCount int
	// AgingDuration is the least time over which the initial entries are spread, so that they span many archive periods.
	AgingDuration time.Duration
	// LogReader, if set, reads the feed and searches beside each run, which then reports their lags and that of an attached backup.
	// On the connections of the load, the pages of the feed would delay its results.
	LogReader *client.Client
	// Namespace, AccountCount and SharedMerchant determine the account IDs. Benchmarks that run at the same time
	// need different namespaces; a later one with the same namespace reuses the accounts. Those of bank and app are separate.
	Namespace string
	// SharedMerchant is the ID of a merchant account that other benchmarks use too. Empty gives
	// this benchmark its own.
	SharedMerchant string
	// Gateways, if set, has one client for each gateway of the cluster. Each run then reports their phases, the floor and the nodes' disk reads.
	Gateways []kaldenv1.AdminClient
	// EvidenceKey is the public evidence root key.
	EvidenceKey ed25519.PublicKey
	// EvidenceSampleSize is the most transfers whose evidence Verify checks. They are a uniform
	// random sample of the committed ones.
	EvidenceSampleSize int
	// BalanceSampleSize is the most customers whose balances Verify checks. Zero selects DefaultBalanceSampleSize.
	BalanceSampleSize int
	// IsAmountsOnly sets amounts_only on statement pages, which makes them smaller. It is off because an app needs counterparties
	// and references; turn it on to repeat a measurement or a fault test that has it (journal/decisions/app-workload.md).
	IsAmountsOnly bool
	// ShouldLimitThreads lowers GOMAXPROCS during each run to what its rate needs.
	ShouldLimitThreads bool
	// OnProgress, if set, is called from any goroutine with the state of the current stage.
	OnProgress func(stage string, doneCount, totalCount int64)
}

// Validate returns an error that names the first unusable option.
func (o *Options) Validate() error {
	if _, exists := mixes[o.Workload]; !exists {
		return fmt.Errorf("workload=%q must be one of %s", o.Workload, strings.Join(slices.Sorted(maps.Keys(mixes)), ", "))
	}
	if o.AccountCount < minAccountCount || o.AccountCount > maxAccountCount {
		return fmt.Errorf("accounts=%d must be from %d to %d", o.AccountCount, minAccountCount, maxAccountCount)
	}
	if (o.AgedAccountCount != 0 || o.AgingDuration != 0) && !o.getMix().isApp {
		return fmt.Errorf("aged accounts=%d and aging duration=%s need workload=bank or app, not %q", o.AgedAccountCount, o.AgingDuration, o.Workload)
	}
	if o.AgedAccountCount != 0 && (o.AgedAccountCount < minAccountCount || o.AgedAccountCount > o.AccountCount) {
		return fmt.Errorf("aged accounts=%d must be from %d to accounts=%d", o.AgedAccountCount, minAccountCount, o.AccountCount)
	}
	if o.AgingDuration < 0 || o.AgingDuration > maxDuration {
		return fmt.Errorf("aging duration=%s must be from 0 to %s", o.AgingDuration, maxDuration)
	}
	if o.EvidenceSampleSize < 1 {
		return fmt.Errorf("evidence sample size=%d must be positive", o.EvidenceSampleSize)
	}
	if o.BalanceSampleSize < 0 {
		return fmt.Errorf("balance sample size=%d must not be negative", o.BalanceSampleSize)
	}
	return nil
}

func (o *Options) getMix() mix {
	selected := mixes[o.Workload]
	selected.isAmountsOnly = o.IsAmountsOnly
	return selected
}

// Benchmark is a set of funded accounts and the record of what the cluster acknowledged on them.
// Its methods must not be called concurrently.
type Benchmark struct {
	client   *client.Client
	options  Options
	mix      mix
	accounts *accountSet
	history  *history
}

// Prepare opens and funds the accounts that do not exist yet, and reads the balances of the sample.
func Prepare(ctx context.Context, cluster *client.Client, options Options) (*Benchmark, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.OnProgress == nil {
		options.OnProgress = func(string, int64, int64) {}
	}
	acknowledged := newHistory(options)
	b := &Benchmark{client: cluster, options: options, mix: options.getMix(), accounts: acknowledged.accounts, history: acknowledged}
	if err := b.prepareAccounts(ctx); err != nil {
		return nil, fmt.Errorf("prepare accounts: %w", err)
	}
	return b, nil
}

// GetMerchantID returns the ID of the merchant account.
func (b *Benchmark) GetMerchantID() string { return b.accounts.merchantID }
