//go:build knownbugs

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// The survivor misses the split that gives the third tail its range. The gateway still has the change of the count.
func TestKnownBugRecoveryLeavesTwoTailsInOneRange(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery continues with a tail whose split the survivor has missed", `tails 1 and 2 share a range`, func(t *testing.T) {
		c := startFirstTailLossTest(t)
		// Unlike this command, c.setTailCount splits no range.
		runSetTails := func(tailCount int) {
			require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error { return g.SetTailCount(admin, tailCount) }))
		}
		isRangeShared := func() (isShared bool) {
			require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
				status, err := admin.DescribeRange(keyspace.AppendEvidenceKey(nil, 1, 1<<63))
				isShared = err == nil && status.Descriptor.ContainsKey(keyspace.AppendEvidenceKey(nil, 2, 0))
				return err
			}))
			return isShared
		}
		runSetTails(1)
		c.moveTo(keyspace.AppendEvidenceKey(nil, 0, 1<<63), c.Nodes[1:])
		c.moveTo(keyspace.AppendEvidenceKey(nil, 1, 1<<63), c.Nodes[:3])
		c.killNode(c.survivor, true)
		c.World.RunFor(3 * time.Second)
		runSetTails(3)
		require.False(t, isRangeShared(), "the increase has not split the range")
		c.postTransfer("paid", 1)
		c.takeAttestedBackup()
		c.loseDisks()
		c.requireRecoveredTransfers(1)
		now := c.fetchTimestamp()
		require.Equal(t, 3, c.Gateways[0].Transactions.CountTails(now, now))

		wasShared := isRangeShared()
		runSetTails(1)
		runSetTails(3)
		require.False(t, isRangeShared(), "the documented remedy has not split the range")
		require.False(t, wasShared, "tails 1 and 2 share a range")
	})
}
