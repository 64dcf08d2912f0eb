//go:build timing

package unary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// The gateway has one CPU, so that the reads saturate it and not the machine. The round trip and
// schedulingMilliseconds keep other tests that run at the same time from deciding the result.
func TestReadsAtThreeTimesCapacitySpareTransfers(t *testing.T) {
	const schedulingMilliseconds = 100
	g := findGateway(t, prepareCluster(t, 1, 1, 10*time.Millisecond), 0, provision.AdminCredential)
	postTransfer := g.newClientCall(t, 1)
	for _, kind := range listReadKinds(g.postHistory(t)) {
		t.Run(kind.name, func(t *testing.T) {
			result := measureReadOverload(t, kind, g, 500, postTransfer)
			t.Logf("%+v", result)
			require.Zero(t, result.failedTransferCount)
			require.Less(t, result.p99, 2*result.usualP99+schedulingMilliseconds)
			require.Greater(t, result.goodput, result.capacity/20)
		})
	}
}

// This is the test above without schedulingMilliseconds, and from the start of the overload. It saturates processors, so it has the tag timing instead of knownbugs.
func TestKnownBugReadsAtThreeTimesCapacityDoubleTheLatency(t *testing.T) {
	knownbug.ExpectFailure(t, "reads at three times a gateway's capacity more than double the p99 of its transfers", `beside the overload`, func(t *testing.T) {
		g := findGateway(t, prepareCluster(t, 1, 1, 10*time.Millisecond), 0, provision.AdminCredential)
		postTransfer := g.newClientCall(t, 1)
		for _, kind := range listReadKinds(g.postHistory(t)) {
			result := measureReadOverload(t, kind, g, 500, postTransfer)
			t.Logf("kind=%s: %+v", kind.name, result)
			assert.Zero(t, result.failedTransferCount, "failed transfers beside the overload of kind=%s", kind.name)
			assert.LessOrEqual(t, max(result.onsetP99, result.p99), 2*result.usualP99, "p99 beside the overload of kind=%s", kind.name)
		}
	})
}
