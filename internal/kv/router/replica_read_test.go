package router

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

func (*testOperation) IsCurrent(result []byte) bool { return bytes.HasPrefix(result, []byte("ok:")) }

// answerReplicaReads makes the node prefix the key of each KindReplicaRead with prefix.
func (n *fakeNode) answerReplicaReads(prefix string) {
	n.intercept = func(request protocol.Request) bool {
		if request.Kind == protocol.KindReplicaRead {
			n.sendResponses(protocol.Response{
				RequestID: request.ID, Status: protocol.StatusOK, Results: codec.AppendBytes(nil, prefix+string(splitOperations(request)[0])),
			})
		}
		return request.Kind == protocol.KindReplicaRead
	}
}

func TestReplicaReadAsksOnlyPromptLeader(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.requireSuccess(t, time.Millisecond, cluster.sendOperation(protocol.KindReplicaRead, time.Second, makeKey(1)))
	cluster.requireIdle(t)
	require.Empty(t, append(cluster.nodes[1].requests, cluster.nodes[2].requests...))
}

func TestReplicaReadSkipsSilentLeaderAndLaggingFollower(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.nodes[0].process.SetPaused(true)
	cluster.nodes[1].answerReplicaReads("behind:")
	cluster.nodes[2].answerReplicaReads("ok:")
	cluster.requireSuccess(t, 3*minHedgeDelay, cluster.sendOperation(protocol.KindReplicaRead, time.Second, makeKey(1)))
	require.Len(t, cluster.nodes[1].requests, 1)
	cluster.requireIdle(t)
	require.Empty(t, cluster.router.replicaReads)
}

func TestReplicaReadFailsAtOnceWithoutLiveReplica(t *testing.T) {
	cluster := newCachedCluster(t)
	for _, target := range cluster.nodes {
		target.process.Kill(true)
	}
	for _, limit := range []time.Duration{2 * unavailableAfter, time.Millisecond} {
		read := cluster.sendOperation(protocol.KindReplicaRead, testTimeout, makeKey(1))
		require.True(t, cluster.world.RunUntil(limit, func() bool { return read.isComplete }))
		require.ErrorIs(t, read.err, protocol.ErrNoReplica)
	}
}

func TestSlowLeaderCausesFewHedges(t *testing.T) {
	const readCount = 2000
	cluster := newCachedCluster(t)
	leader := cluster.nodes[0]
	leader.intercept = func(request protocol.Request) bool {
		leader.process.After(4*minHedgeDelay, func() { leader.executeRequest(request) })
		return true
	}
	var reads []*testOperation
	for range readCount {
		reads = append(reads, cluster.sendOperation(protocol.KindReplicaRead, time.Second, makeKey(1)))
		cluster.world.RunFor(time.Millisecond)
	}
	cluster.requireSuccess(t, time.Second, reads...)
	hedgeCount := len(cluster.nodes[1].requests) + len(cluster.nodes[2].requests)
	require.Positive(t, hedgeCount)
	require.LessOrEqual(t, hedgeCount, readCount/readsPerHedge+maxHedgeBurst)
}
