package calls

import (
	"crypto/rand"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/workload"
)

var (
	holdCount    = flag.Int("holds", 1_000_000, "holds that expire in BenchmarkExpiry")
	expiryWindow = flag.Duration("expiry-window", time.Minute, "time within which they expire")
	workloadName = flag.String("workload", "peak", "workload that runs beside them")
	transferRate = flag.Float64("rate", 10_000, "transfers per second of that workload")
	gatewayCount = flag.Int("gateways", 2, "gateways in BenchmarkExpiry and BenchmarkBusyAccountUpdate")
)

func prepareWorkload(b *testing.B, name string) (*client.Client, *workload.Benchmark) {
	cluster := devclustertest.Start(b, devcluster.Options{NodeCount: 3, GatewayCount: *gatewayCount, Resources: devcluster.Resources{MemoryMiB: 2048}})
	goClient := devclustertest.OpenClient(b, cluster)
	evidenceKey, err := config.ReadEvidenceKey(cluster.GetClusterFile())
	require.NoError(b, err)
	benchmark, err := workload.Prepare(b.Context(), goClient, workload.Options{Workload: name, AccountCount: 100_000, EvidenceKey: evidenceKey, EvidenceSampleSize: 1000})
	require.NoError(b, err)
	return goClient, benchmark
}

func measureTransfers(b *testing.B, benchmark *workload.Benchmark, stage string, load workload.Load) {
	report, err := benchmark.Run(b.Context(), load)
	require.NoError(b, err)
	b.ReportMetric(report.P50, stage+"-p50-ms")
	b.ReportMetric(report.P99, stage+"-p99-ms")
	b.ReportMetric(float64(report.ErrorCount), stage+"-errors")
}

func verifyWorkload(b *testing.B, benchmark *workload.Benchmark) {
	verification, err := benchmark.Verify(b.Context())
	require.NoError(b, err)
	require.NoError(b, verification.GetError())
}

// createExpiringHolds creates holds that expire evenly in the window from startTime. It fails if it has not finished by then.
func createExpiringHolds(b *testing.B, goClient *client.Client, startTime time.Time) {
	const maxPendingCount = 2000
	var failure atomic.Pointer[kaldenv1.TransferResult]
	var pending sync.WaitGroup
	slots := make(chan struct{}, maxPendingCount)
	for index := range *holdCount {
		slots <- struct{}{}
		pending.Add(1)
		timeout := time.Until(startTime) + *expiryWindow*time.Duration(index)/time.Duration(*holdCount)
		require.NoError(b, goClient.PostOperationAsync(newHold(index%batchSize, uint32(max(timeout.Round(time.Second)/time.Second, 1))), func(result *kaldenv1.TransferResult) {
			if <-slots; isUncommitted(result) {
				failure.Store(result)
			}
			pending.Done()
		}))
	}
	pending.Wait()
	require.Nil(b, failure.Load())
	require.Positive(b, time.Until(startTime), "the first holds expired before the last were created")
}

// BenchmarkExpiry compares the latency of transfers before and while holds expire, and times the release of the last hold.
func BenchmarkExpiry(b *testing.B) {
	const minCreationRate = 25_000
	goClient, benchmark := prepareWorkload(b, *workloadName)
	_, err := goClient.Ledger.BatchOpenAccounts(b.Context(), newOpenings(getCustomerID))
	require.NoError(b, err)
	_, err = goClient.Ledger.OpenAccount(b.Context(), &kaldenv1.OpenAccountRequest{Id: "shop", Currency: "EUR"})
	require.NoError(b, err)
	measureTransfers(b, benchmark, "before", workload.Load{Rate: *transferRate, Warmup: time.Second, Duration: 10 * time.Second})
	startTime := time.Now().Add(time.Duration(2+*holdCount/minCreationRate) * time.Second)
	createExpiringHolds(b, goClient, startTime)
	time.Sleep(time.Until(startTime))
	measureTransfers(b, benchmark, "during", workload.Load{Rate: *transferRate, Duration: *expiryWindow})
	for index := range min(batchSize, *holdCount) {
		require.Eventually(b, func() bool {
			account, err := goClient.Ledger.GetAccount(b.Context(), &kaldenv1.GetAccountRequest{Id: getCustomerID(index)})
			return err == nil && account.Held == 0
		}, time.Minute, 10*time.Millisecond)
		if index == 99 {
			b.ReportMetric(time.Since(startTime.Add(*expiryWindow)).Seconds(), "release-lag-s")
		}
	}
	verifyWorkload(b, benchmark)
}

// BenchmarkBusyAccountUpdate changes the limit of an account with 3,000 transfers/s, half of them debits, ten times a second.
func BenchmarkBusyAccountUpdate(b *testing.B) {
	goClient, benchmark := prepareWorkload(b, "hot")
	load := workload.Load{Rate: 3000, Warmup: time.Second, Duration: 10 * time.Second}
	measureTransfers(b, benchmark, "before", load)
	var latencies []time.Duration
	var failures []string
	var updater sync.WaitGroup
	updater.Go(func() {
		for endTime := time.Now().Add(load.Warmup + load.Duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
			request := &kaldenv1.UpdateAccountRequest{RequestKey: rand.Text(), Id: benchmark.GetMerchantID(), OverdraftLimit: new(int64(len(latencies) % 2))}
			latencies = append(latencies, measureDuration(func() {
				if result := goClient.PostOperation(b.Context(), request); isUncommitted(result) {
					failures = append(failures, fmt.Sprint(result))
				}
			}))
		}
	})
	measureTransfers(b, benchmark, "during", load)
	updater.Wait()
	require.Empty(b, failures)
	reportLatencies(b, latencies)
	verifyWorkload(b, benchmark)
}
