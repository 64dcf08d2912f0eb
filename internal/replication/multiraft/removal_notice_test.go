package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// The second range keeps the stores peers, so the removed replica never doubts its idle leader.
func TestRemovedReplicaIsDeletedAlthoughItsNoticeIsLost(t *testing.T) {
	for _, isNoticeLost := range []bool{false, true} {
		c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 4, rangeCount: 2, bufferBytes: 16 << 10})
		c.world.RunFor(time.Second)
		removed := c.nodes[2]
		removed.process.Handler = frameFilter{removed.store, func(string) (isDropped bool) {
			removed.store.VisitRanges(func(status protocol.RangeStatus) {
				own, _ := status.Descriptor.FindStore(removed.store.GetID())
				isDropped = isDropped || isNoticeLost && own.Role == quorum.RoleLearner
			})
			return isDropped
		}}
		c.runAdmin(newReplicaChange(c.nodes[0], c.nodes[1], c.nodes[3]))
		removed.process.Handler = removed.store
		require.Equal(t, !isNoticeLost, c.world.RunUntil(100*time.Millisecond, func() bool { return removed.store.GetReplicaCount() == 1 }))
		c.world.RunFor(10 * time.Second)
		require.Equal(t, 1, removed.store.GetReplicaCount())
	}
}
