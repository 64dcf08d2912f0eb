package search

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

var (
	accountCount = flag.Int("accounts", 5_000_000, "accounts of the large ledger of BenchmarkLatency, which has four records for each")
	transferRate = flag.Int("rate", 100_000, "transfers per second of BenchmarkCost")
	memoryMiB    = flag.Int64("memory-mib", 8192, "memory of each node")
)

const (
	batchSize, loaderCount = 2000, 24
	// One account in heldInterval has heldCount holds, and one in frozenInterval is frozen.
	heldInterval, heldCount, frozenInterval = 500, 5, 1000
	accountsPerOwner                        = 3
	sampleCount                             = 500
	loadDuration                            = 10 * time.Second
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

type fixture struct {
	*client.Client
	b                           *testing.B
	cluster                     *devcluster.Cluster
	accountCount, transferCount int
	// firstTimestamp precedes all transfers.
	firstTimestamp uint64
}

func startFixture(b *testing.B) *fixture {
	cluster := devclustertest.Start(b, devcluster.Options{GatewayCount: 4, Resources: devcluster.Resources{MemoryMiB: *memoryMiB}})
	options, err := client.LoadOptions(cluster.GetClusterFile())
	require.NoError(b, err)
	options.Timeout = time.Minute
	opened, err := client.New(options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, opened.Close()) })
	return &fixture{Client: opened, b: b, cluster: cluster}
}

func formatAccountID(index int) string { return fmt.Sprintf("class%d:%d", index%20, index) }
func formatOwnerID(index int) string   { return fmt.Sprint("customer-", index/accountsPerOwner) }

// formatExternalID returns 32 characters in no order.
func formatExternalID(index int) string {
	return fmt.Sprintf("%016x%016d", uint64(index)*0x9e3779b97f4a7c15, index)
}

func (f *fixture) buildTransfer(index int, hasExternalID bool) *kaldenv1.TransferRequest {
	debitIndex := rand.IntN(f.accountCount)
	transfer := &kaldenv1.TransferRequest{RequestKey: fmt.Sprint(index), Postings: []*kaldenv1.Posting{{
		DebitAccountId: formatAccountID(debitIndex), CreditAccountId: formatAccountID((debitIndex + 1 + rand.IntN(f.accountCount-1)) % f.accountCount), Amount: 100, Currency: "EUR",
	}}}
	if hasExternalID {
		transfer.ExternalId = formatExternalID(index)
	}
	return transfer
}

func checkResults(results ...*kaldenv1.TransferResult) error {
	for _, result := range results {
		// A frozen account refuses its debits.
		if result.Outcome != kaldenv1.Outcome_COMMITTED && result.Reason != kaldenv1.Reason_ACCOUNT_FROZEN {
			return fmt.Errorf("unexpected result={%v}", result)
		}
	}
	return nil
}

// runBatches calls run concurrently for the batches of [startIndex, endIndex).
func (f *fixture) runBatches(startIndex, endIndex int, run func(startIndex, endIndex int) error) {
	var group errgroup.Group
	group.SetLimit(loaderCount)
	for index := startIndex; index < endIndex; index += batchSize {
		group.Go(func() error { return run(index, min(index+batchSize, endIndex)) })
	}
	require.NoError(f.b, group.Wait())
}

func (f *fixture) openAccounts(count int) {
	f.runBatches(f.accountCount, count, func(startIndex, endIndex int) error {
		request := &kaldenv1.BatchOpenAccountsRequest{}
		for index := startIndex; index < endIndex; index++ {
			request.Accounts = append(request.Accounts, &kaldenv1.OpenAccountRequest{Id: formatAccountID(index), Currency: "EUR", AllowNegative: true, OwnerId: formatOwnerID(index)})
		}
		_, err := f.Ledger.BatchOpenAccounts(f.b.Context(), request)
		return err
	})
	f.accountCount = count
}

// growLedger adds accounts up to count, their holds and statuses, and three transfers with an external ID for each.
func (f *fixture) growLedger(count int) {
	ctx, previousCount := f.b.Context(), f.accountCount
	if f.openAccounts(count); previousCount == 0 {
		f.firstTimestamp = f.waitForIndex()
	}
	f.runBatches(f.transferCount, 3*count, func(startIndex, endIndex int) error {
		var transfers []*kaldenv1.TransferRequest
		for index := startIndex; index < endIndex; index++ {
			transfers = append(transfers, f.buildTransfer(index, true))
		}
		return checkResults(f.PostTransfers(ctx, transfers)...)
	})
	f.transferCount = 3 * count
	f.runBatches(previousCount, count, func(startIndex, endIndex int) error {
		var results []*kaldenv1.TransferResult
		for index := startIndex; index < endIndex; index++ {
			if index%heldInterval < heldCount {
				results = append(results, f.PostOperation(ctx, &kaldenv1.CreateHoldRequest{
					RequestKey: fmt.Sprint("hold-", index), DebitAccountId: formatAccountID(index - index%heldInterval), CreditAccountId: formatAccountID(1), Amount: 1, Currency: "EUR", TimeoutSeconds: 86400,
				}))
			} else if index%frozenInterval == heldCount {
				results = append(results, f.PostOperation(ctx, &kaldenv1.UpdateAccountRequest{RequestKey: fmt.Sprint("freeze-", index), Id: formatAccountID(index), Status: kaldenv1.Account_DEBITS_FROZEN}))
			}
		}
		return checkResults(results...)
	})
}

func (f *fixture) waitForIndex() (timestamp uint64) {
	require.NoError(f.b, wait.PollUntilSuccess(f.b.Context(), time.Millisecond, 10*time.Minute, func() error {
		balance, err := f.Search.GetTrialBalance(f.b.Context(), &kaldenv1.GetTrialBalanceRequest{})
		timestamp = balance.GetTimestamp()
		return err
	}))
	return timestamp
}

func reportQuantiles(b *testing.B, name string, samples []time.Duration) {
	slices.Sort(samples)
	b.ReportMetric(samples[len(samples)/2].Seconds()*1000, name+"p50-ms")
	b.ReportMetric(samples[len(samples)*99/100].Seconds()*1000, name+"p99-ms")
	b.ReportMetric(0, "ns/op")
}

// searchCall returns the number of results.
type searchCall struct {
	name string
	run  func(context.Context) (int, error)
}

func (f *fixture) listSearchCalls(lastTimestamp uint64) []searchCall {
	getTotals := func(ctx context.Context, timestamp uint64) (int, error) {
		page, err := f.Search.GetTrialBalance(ctx, &kaldenv1.GetTrialBalanceRequest{Timestamp: timestamp, AllowStale: true})
		return len(page.GetRows()), err
	}
	return []searchCall{
		{"owner", func(ctx context.Context) (int, error) {
			page, err := f.Search.ListAccounts(ctx, &kaldenv1.ListAccountsRequest{OwnerId: formatOwnerID(rand.IntN(f.accountCount)), AllowStale: true})
			return len(page.GetAccounts()), err
		}},
		{"status", func(ctx context.Context) (int, error) {
			page, err := f.Search.ListAccounts(ctx, &kaldenv1.ListAccountsRequest{Status: kaldenv1.Account_DEBITS_FROZEN, AllowStale: true})
			return len(page.GetAccounts()), err
		}},
		{"external_id", func(ctx context.Context) (int, error) {
			page, err := f.Search.ListTransfers(ctx, &kaldenv1.ListTransfersRequest{ExternalId: formatExternalID(rand.IntN(f.transferCount)), AllowStale: true})
			return len(page.GetTransfers()), err
		}},
		{"holds", func(ctx context.Context) (int, error) {
			page, err := f.Search.ListHolds(ctx, &kaldenv1.ListHoldsRequest{Id: formatAccountID(rand.IntN(f.accountCount/heldInterval) * heldInterval), AllowStale: true})
			return len(page.GetHolds()), err
		}},
		{"totals", func(ctx context.Context) (int, error) { return getTotals(ctx, 0) }},
		{"past_totals", func(ctx context.Context) (int, error) {
			return getTotals(ctx, f.firstTimestamp+rand.Uint64N(lastTimestamp-f.firstTimestamp))
		}},
	}
}

// BenchmarkLatency makes one search at a time in an otherwise idle ledger, at a tenth of its size and then at all of it. Use -benchtime 1x.
func BenchmarkLatency(b *testing.B) {
	f := startFixture(b)
	for _, count := range []int{*accountCount / 10, *accountCount} {
		f.growLedger(count)
		for _, call := range f.listSearchCalls(f.waitForIndex()) {
			b.Run(fmt.Sprintf("%d/%s", count, call.name), func(b *testing.B) {
				samples, totalCount := make([]time.Duration, sampleCount), 0
				for index := range samples {
					startTime := time.Now()
					resultCount, err := call.run(b.Context())
					require.NoError(b, err)
					samples[index], totalCount = time.Since(startTime), totalCount+resultCount
				}
				reportQuantiles(b, "", samples)
				b.ReportMetric(float64(totalCount)/sampleCount, "results")
			})
		}
	}
}

func (f *fixture) readCPU() (total time.Duration) {
	durations, err := f.cluster.ReadCPU()
	require.NoError(f.b, err)
	for _, duration := range durations {
		total += duration
	}
	return total
}

// sampleLags returns, for each checkpoint of loadDuration, the time from its release until the index has reached it.
func (f *fixture) sampleLags() (lags []time.Duration, _ error) {
	var timestamps []uint64
	var releaseTimes []time.Time
	for startTime := time.Now(); time.Since(startTime) < loadDuration || len(lags) < len(timestamps); time.Sleep(20 * time.Millisecond) {
		checkpoint, checkpointErr := f.Evidence.GetCheckpoint(f.b.Context(), &kaldenv1.GetCheckpointRequest{})
		if time.Since(startTime) < loadDuration && !slices.Contains(timestamps, checkpoint.GetTimestamp()) {
			timestamps, releaseTimes = append(timestamps, checkpoint.GetTimestamp()), append(releaseTimes, time.Now())
		}
		balance, err := f.Search.GetTrialBalance(f.b.Context(), &kaldenv1.GetTrialBalanceRequest{AllowStale: true})
		if err = cmp.Or(checkpointErr, err); err != nil {
			return nil, err
		}
		for len(lags) < len(timestamps) && timestamps[len(lags)] <= balance.Timestamp {
			lags = append(lags, time.Since(releaseTimes[len(lags)]))
		}
	}
	return lags, nil
}

// postAtRate sends the transfers of loadDuration on a fixed schedule, from which their latencies count.
func (f *fixture) postAtRate(hasExternalID bool) (latencies []time.Duration, failureCount int64) {
	const senderCount = 4
	var pending sync.WaitGroup
	var failures atomic.Int64
	latencies, startTime := make([]time.Duration, *transferRate*int(loadDuration/time.Second)), time.Now()
	for sender := range senderCount {
		pending.Go(func() {
			for index := sender; index < len(latencies); index += senderCount {
				sendTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*transferRate))
				time.Sleep(time.Until(sendTime))
				pending.Add(1)
				finishCall := func(result *kaldenv1.TransferResult) {
					if latencies[index] = time.Since(sendTime); result.GetOutcome() != kaldenv1.Outcome_COMMITTED {
						failures.Add(1)
					}
					pending.Done()
				}
				if f.PostTransferAsync(f.buildTransfer(f.transferCount+index, hasExternalID), finishCall) != nil {
					finishCall(nil)
				}
			}
		})
	}
	pending.Wait()
	f.transferCount += len(latencies)
	return latencies, failures.Load()
}

// BenchmarkCost alternates between transfers without and with an external ID. CPU time is that of all servers,
// until the index has the last transfer. Use -benchtime 1x.
func BenchmarkCost(b *testing.B) {
	f := startFixture(b)
	f.openAccounts(200_000)
	f.postAtRate(false)
	f.waitForIndex()
	for round := range 6 {
		hasExternalID := round%2 == 1
		b.Run(fmt.Sprint("external_id=", hasExternalID), func(b *testing.B) {
			var sampler errgroup.Group
			var lags []time.Duration
			sampler.Go(func() (err error) {
				lags, err = f.sampleLags()
				return err
			})
			startCPU := f.readCPU()
			latencies, failureCount := f.postAtRate(hasExternalID)
			require.NoError(b, sampler.Wait())
			f.waitForIndex()
			b.ReportMetric(float64((f.readCPU()-startCPU).Microseconds())/float64(len(latencies)), "cpu-µs")
			b.ReportMetric(float64(failureCount), "failures")
			reportQuantiles(b, "", latencies)
			reportQuantiles(b, "lag-", lags)
		})
	}
}
