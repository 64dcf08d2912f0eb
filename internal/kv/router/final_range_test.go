package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// newLeaderlessFinalRange returns a cluster whose replicas answer reads, and redirect all other operations.
func newLeaderlessFinalRange(t *testing.T) *fakeCluster {
	cluster := newCachedCluster(t)
	final := *cluster.routes[0].Descriptor
	final.IsFinal, final.Generation = true, final.Generation+1
	cluster.routes[0] = protocol.Route{Descriptor: &final, Term: cluster.routes[0].Term + 1}
	for _, target := range cluster.nodes {
		target.intercept = func(request protocol.Request) bool {
			if request.Kind == protocol.KindRead {
				target.sendResponses(protocol.Response{
					RequestID: request.ID, Status: protocol.StatusOK, Results: codec.AppendBytes(nil, "ok:"+string(splitOperations(request)[0])),
				})
			}
			return request.Kind == protocol.KindRead
		}
	}
	return cluster
}

func TestFinalRangeAnswersReadsBesideOperationsThatNeedALeader(t *testing.T) {
	for _, kind := range []protocol.Kind{protocol.KindAdmin, protocol.KindWrite} {
		cluster := newLeaderlessFinalRange(t)
		cluster.sendOperation(kind, testTimeout, makeKey(1))
		cluster.world.RunFor(3 * unavailableAfter)
		require.False(t, cluster.router.PeekUnavailable(makeKey(1)), "kind=%d", kind)
		cluster.requireSuccess(t, 2*maxSearchInterval, cluster.sendOperation(protocol.KindRead, time.Second, makeKey(1)))
	}
}

func TestFinalRangeWithoutLiveReplicaIsUnavailable(t *testing.T) {
	cluster := newLeaderlessFinalRange(t)
	cluster.requireSuccess(t, time.Second, cluster.sendOperation(protocol.KindRead, time.Second, makeKey(1)))
	cluster.router.AddRoutes(cluster.routes)
	for _, target := range cluster.nodes {
		target.process.Kill(true)
	}
	cluster.sendOperation(protocol.KindRead, testTimeout, makeKey(1))
	cluster.world.RunFor(2 * unavailableAfter)
	require.True(t, cluster.router.PeekUnavailable(makeKey(1)))
}
