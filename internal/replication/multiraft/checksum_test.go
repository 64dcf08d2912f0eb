package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// The leader applies the entry of the first round only after that round has timed out and the second has begun.
func TestChecksumRoundCompletesAfterEntryOfTimedOutRound(t *testing.T) {
	for _, hasLostRow := range []bool{false, true} {
		c := startLostRowCluster(t)
		leader := c.nodes[0]
		if hasLostRow {
			c.dropRow(c.nodes[2])
		}
		var digests map[protocol.StoreID]string
		leader.process.Post(func() {
			leader.store.BeginChecksum(1)
			leader.store.ExpireChecksum(1)
			digests = leader.store.BeginChecksum(1)
		})
		c.world.RunFor(time.Second)
		require.Len(t, digests, 3)
		require.Equal(t, digests[1], digests[2])
		require.Equal(t, hasLostRow, digests[1] != digests[3])
	}
}
