//go:build timing

package unary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/provision"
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
