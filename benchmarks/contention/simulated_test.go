package contention

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/testing/simbench"
	"github.com/kalden/kalden/internal/testing/workload"
)

func getSimulatedRoundTrip() time.Duration { return cmp.Or(*roundTrip, 10*time.Millisecond) }

type simulatedCluster struct {
	workload.AsyncClient
	t     testing.TB
	bench *simbench.Bench
}

func (c simulatedCluster) openAccounts(request *kaldenv1.BatchOpenAccountsRequest) error {
	return c.bench.OpenAccounts(request.Accounts)
}

func (c simulatedCluster) getTime() time.Duration { return c.bench.World.Now() }

func (c simulatedCluster) scheduleCallback(delay time.Duration, callback func()) {
	c.bench.World.After(delay, callback)
}

func (c simulatedCluster) waitUntil(condition func() bool) {
	require.True(c.t, c.bench.World.RunUntil(time.Minute, condition), "transfers have no outcome after a simulated minute")
}

func simulateScenario(t testing.TB, selected scenario) report {
	bench, err := simbench.Start(simbench.Options{
		Hardware: simbench.Hardware{RoundTrip: getSimulatedRoundTrip(), JitterShare: 0.1}, Seed: *seed, NodeCount: 3, GatewayCount: 2, AccountCount: 100,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, bench.Close()) }()
	return runScenario(t, simulatedCluster{bench.GetClient(), t, bench}, selected, *trafficDuration)
}

func countRoundTrips(latency time.Duration) float64 {
	return float64(latency) / float64(getSimulatedRoundTrip())
}

// BenchmarkSimulated reports latencies in round trips. They depend only on the flags.
func BenchmarkSimulated(b *testing.B) {
	for _, selected := range scenarios {
		b.Run(selected.name, func(b *testing.B) {
			result := simulateScenario(b, selected)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(result.rate, "transfers/s")
			b.ReportMetric(result.refusalPercent, "refused-%")
			b.ReportMetric(countRoundTrips(result.p50), "p50-R")
			b.ReportMetric(countRoundTrips(result.p99), "p99-R")
			b.ReportMetric(countRoundTrips(result.maximum), "max-R")
			b.ReportMetric(float64(result.failureCount), "failures")
		})
	}
}
