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

func TestReplicaReadAsksOnlyOnePromptReplica(t *testing.T) {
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
	require.Empty(t, cluster.router.replicaReads.byRequestID)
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

// delayReplicaReads makes each node answer after its element of delays.
func (c *fakeCluster) delayReplicaReads(delays ...time.Duration) {
	for index, target := range c.nodes {
		target.answerReplicaReads("ok:")
		answerRequest := target.intercept
		target.intercept = func(request protocol.Request) bool {
			if request.Kind == protocol.KindReplicaRead {
				target.process.After(delays[index], func() { answerRequest(request) })
			}
			return request.Kind == protocol.KindReplicaRead
		}
	}
}

// countRequestsOfReads sends readCount replica reads, one per millisecond, and returns the number of requests of each node.
func (c *fakeCluster) countRequestsOfReads(t *testing.T, readCount int) (requestCounts []int) {
	var reads []*testOperation
	for range readCount {
		reads = append(reads, c.sendOperation(protocol.KindReplicaRead, time.Second, makeKey(1)))
		c.world.RunFor(time.Millisecond)
	}
	c.requireSuccess(t, time.Second, reads...)
	for _, target := range c.nodes {
		requestCounts, target.requests = append(requestCounts, len(target.requests)), nil
	}
	return requestCounts
}

func TestSlowReplicasCauseFewHedges(t *testing.T) {
	const readCount = 2000
	cluster := newCachedCluster(t)
	cluster.delayReplicaReads(4*minHedgeDelay, 4*minHedgeDelay, 4*minHedgeDelay)
	counts := cluster.countRequestsOfReads(t, readCount)
	hedgeCount := counts[0] + counts[1] + counts[2] - readCount
	require.Positive(t, hedgeCount)
	require.LessOrEqual(t, hedgeCount, readCount/readsPerHedge+maxHedgeBurst)
}

func TestReplicaReadsAvoidSlowReplicaUntilItRecovers(t *testing.T) {
	const readCount, delay = 6000, 5 * time.Millisecond
	cluster := newCachedCluster(t)
	cluster.delayReplicaReads(10*delay, delay, delay)
	require.Less(t, cluster.countRequestsOfReads(t, readCount)[0], readCount/100)
	cluster.delayReplicaReads(delay, delay, delay)
	for index, count := range cluster.countRequestsOfReads(t, readCount) {
		require.Greater(t, count, readCount/10, "node index=%d", index)
	}
}

func TestRefusedReplicaReadsMoveAtOnce(t *testing.T) {
	for _, refusingCount := range []int{2, 3} {
		cluster := newCachedCluster(t)
		cluster.nodes[2].answerReplicaReads("ok:")
		for _, target := range cluster.nodes[:refusingCount] {
			target.intercept = func(request protocol.Request) bool {
				if request.Kind == protocol.KindReplicaRead {
					target.sendResponses(protocol.Response{RequestID: request.ID, Status: protocol.StatusOverloaded})
				}
				return request.Kind == protocol.KindReplicaRead
			}
		}
		var reads []*testOperation
		for range 10 * maxHedgeBurst {
			reads = append(reads, cluster.sendOperation(protocol.KindReplicaRead, time.Second, makeKey(1)))
		}
		cluster.requireSuccess(t, minHedgeDelay/2, reads...)
		cluster.requireIdle(t)
		for _, target := range cluster.router.nodes.known {
			require.Zero(t, target.replicaLoad.pendingCount, target.address)
		}
	}
}

func TestUnansweredReplicaReadEndsAtItsDeadline(t *testing.T) {
	const timeout = minHedgeDelay + minHedgeDelay/3
	cluster := newCachedCluster(t)
	cluster.delayReplicaReads(time.Hour, time.Hour, time.Hour)
	read := cluster.sendOperation(protocol.KindReplicaRead, timeout, makeKey(1))
	require.True(t, cluster.world.RunUntil(timeout+time.Millisecond, func() bool { return read.isComplete }))
	require.ErrorIs(t, read.err, protocol.ErrDeadlineExceeded)
	require.Empty(t, cluster.router.replicaReads.byRequestID)
}
