package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// The stores of nodes 0 and 1 are excluded, but still serve their old range.
func TestExcludedQuorumCompletesNoOperation(t *testing.T) {
	for name, test := range map[string]struct{ isCached, isInFlight bool }{
		"route from a lookup": {},
		"cached route":        {isCached: true},
		"request in flight":   {isCached: true, isInFlight: true},
	} {
		t.Run(name, func(t *testing.T) {
			for _, kind := range []protocol.Kind{protocol.KindRead, protocol.KindWrite} {
				cluster := newFakeCluster(t, 1, 5)
				oldLeader, excludedStores := cluster.nodes[0], []protocol.StoreID{1, 2}
				if test.isCached {
					cluster.router.AddRoutes(cluster.routes)
				}
				operation := cluster.sendOperation(kind, testTimeout, makeKey(1))
				if test.isInFlight {
					require.True(t, cluster.world.RunUntil(time.Second, func() bool { return len(oldLeader.requests) > 0 }))
				}
				requestCount := len(oldLeader.requests)
				cluster.router.ExcludeStores(excludedStores)
				cluster.world.RunFor(2 * time.Second)
				require.False(t, operation.isComplete, "kind=%d", kind)
				require.Len(t, oldLeader.requests, requestCount, "kind=%d", kind)

				cluster.moveRange(0, 2, 3, 4)
				cluster.requireSuccess(t, time.Second, operation)
				cluster.requireIdle(t)
			}
		})
	}
}

func TestExcludedMinorityKeepsItsRoute(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.router.ExcludeStores([]protocol.StoreID{2})
	cluster.requireSuccess(t, time.Millisecond, cluster.sendWrites(1)...)
}
