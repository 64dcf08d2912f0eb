package contention

import (
	"context"
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

var (
	clusterFile     = flag.String("cluster", "", "cluster.json of a running test cluster, of any version (default: start one)")
	roundTrip       = flag.Duration("round-trip", 0, "round trip of the cluster that the benchmark starts (default: none, or 10ms if simulated)")
	trafficDuration = flag.Duration("duration", time.Second, "time for which each scenario sends transfers")
	seed            = flag.Uint64("seed", 0, "seed of the traffic")
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

type realCluster struct {
	*client.Client
	startTime time.Time
	callbacks chan func()
}

func (c *realCluster) openAccounts(request *kaldenv1.BatchOpenAccountsRequest) error {
	_, err := c.Ledger.BatchOpenAccounts(context.Background(), request)
	return err
}

func (c *realCluster) getTime() time.Duration { return time.Since(c.startTime) }

func (c *realCluster) scheduleCallback(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { c.callbacks <- callback })
}

func (c *realCluster) waitUntil(condition func() bool) {
	for !condition() {
		(<-c.callbacks)()
	}
}

// BenchmarkContention runs each scenario once, through the Go client.
func BenchmarkContention(b *testing.B) {
	path := *clusterFile
	if path == "" {
		path = devclustertest.Start(b, devcluster.Options{RoundTrip: *roundTrip, Resources: devcluster.Resources{MemoryMiB: 1024}}).GetClusterFile()
	}
	goClient, err := client.Open(path)
	require.NoError(b, err)
	defer goClient.Close()
	for _, selected := range scenarios {
		b.Run(selected.name, func(b *testing.B) {
			result := runScenario(b, &realCluster{goClient, time.Now(), make(chan func(), 1<<16)}, selected, *trafficDuration)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(result.rate, "transfers/s")
			b.ReportMetric(result.refusalPercent, "refused-%")
			b.ReportMetric(1000*result.p50.Seconds(), "p50-ms")
			b.ReportMetric(1000*result.p99.Seconds(), "p99-ms")
			b.ReportMetric(1000*result.maximum.Seconds(), "max-ms")
			b.ReportMetric(float64(result.failureCount), "failures")
		})
	}
}
