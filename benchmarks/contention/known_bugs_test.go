//go:build knownbugs

package contention

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// The cause is CPU time, so each process has one CPU on any machine. The backlog needs several seconds to fail a call.
func TestKnownBugEmptyAccountFailsCallsAtTheHighestRate(t *testing.T) {
	knownbug.ExpectFailure(t, "calls fail on a nearly empty account with 30,000 transfers/s", `failureCount on the nearly empty account`, func(t *testing.T) {
		cluster := devclustertest.Start(t, devcluster.Options{RoundTrip: 10 * time.Millisecond, Resources: devcluster.Resources{MemoryMiB: 1024, NodeCPUCount: 1, GatewayCPUCount: 1}})
		goClient, err := client.Open(cluster.GetClusterFile())
		require.NoError(t, err)
		defer goClient.Close()
		countFailures := func(name string) int {
			selected := scenarios[slices.IndexFunc(scenarios, func(candidate scenario) bool { return candidate.name == name })]
			return runScenario(t, &realCluster{goClient, time.Now(), make(chan func(), 1<<16)}, selected, 12*time.Second).failureCount
		}
		if failureCount := countFailures("hot_account_high"); failureCount > 0 {
			t.Skipf("the machine does not sustain this rate with a high balance: failureCount=%d", failureCount)
		}
		require.Zero(t, countFailures("hot_account_empty"), "failureCount on the nearly empty account")
	})
}
