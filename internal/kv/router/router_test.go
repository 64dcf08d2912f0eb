package router

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// All durations in these tests are simulated.

func TestBatchBecomesOneRequestPerRangeAndKindInOneFrame(t *testing.T) {
	cluster := newFakeCluster(t, 1, 3)
	cluster.splitRange(makeKey(128))
	cluster.router.AddRoutes(cluster.routes)
	operations := append(cluster.sendWrites(256), cluster.sendOperation(protocol.KindRead, testTimeout, makeKey(1)))
	cluster.requireSuccess(t, time.Millisecond, operations...)
	require.Equal(t, 1, cluster.nodes[0].frameCount)
	require.Len(t, cluster.nodes[0].requests, 3)
	cluster.requireIdle(t)
}

func TestLargeBatchIsDivided(t *testing.T) {
	cluster := newCachedCluster(t)
	const operationSize = 100_000
	var operations []*testOperation
	for index := range 100 {
		key := makeKey(bytes.Repeat([]byte{byte(index)}, operationSize)...)
		operations = append(operations, cluster.sendOperation(protocol.KindWrite, testTimeout, key))
	}
	cluster.requireSuccess(t, time.Millisecond, operations...)
	require.Equal(t, 3, cluster.nodes[0].frameCount)
	for _, request := range cluster.nodes[0].requests {
		require.Less(t, len(request.Operations), maxRequestBytes+operationSize)
	}
}

func TestLazyWriteJoinsNextOperationOrLeavesAlone(t *testing.T) {
	cluster := newCachedCluster(t)
	lazy := &testOperation{key: makeKey(1)}
	cluster.router.SendLazily(testTimeout, lazy)
	cluster.world.RunFor(lazyDelay / 2)
	require.False(t, lazy.isComplete)
	cluster.requireSuccess(t, time.Millisecond, cluster.sendOperation(protocol.KindWrite, testTimeout, makeKey(3)), lazy)
	require.Equal(t, [][]byte{makeKey(1), makeKey(3)}, splitOperations(cluster.nodes[0].requests[0]))

	cluster.requireIdle(t)
	lazy = &testOperation{key: makeKey(2)}
	cluster.router.SendLazily(cluster.gateway.Now()+testTimeout, lazy)
	cluster.requireSuccess(t, lazyDelay/2, cluster.sendOperation(protocol.KindRead, testTimeout, makeKey(2)), lazy)

	cluster.requireIdle(t)
	lazy = &testOperation{key: makeKey(4)}
	cluster.router.SendLazily(cluster.gateway.Now()+testTimeout, lazy)
	cluster.requireSuccess(t, lazyDelay+time.Millisecond, lazy)
	for index, request := range cluster.nodes[0].requests {
		require.Equal(t, index == len(cluster.nodes[0].requests)-1, request.Kind == protocol.KindLazyWrite, "index=%d", index)
	}
}

func TestDeferredResultOfFirstTransmissionCompletesAfterResend(t *testing.T) {
	cluster := newCachedCluster(t)
	leader := cluster.nodes[0]
	leader.intercept = func(protocol.Request) bool { return true }
	operations := cluster.sendWrites(3)
	respond := func(requestIndex, firstIndex int, operations ...*testOperation) {
		response := protocol.Response{RequestID: leader.requests[requestIndex].ID, Status: protocol.StatusOK, FirstIndex: firstIndex}
		for _, operation := range operations {
			var result string
			if operation != nil {
				result = "ok:" + string(operation.key)
			}
			response.Results = codec.AppendBytes(response.Results, result)
		}
		leader.sendResponses(response, response)
	}
	cluster.world.RunFor(time.Millisecond)
	respond(0, 0, operations[0], nil, nil)
	cluster.requireSuccess(t, time.Millisecond, operations[0])

	require.True(t, cluster.world.RunUntil(time.Second, func() bool { return len(leader.requests) == 2 }))
	require.Equal(t, [][]byte{operations[1].key, operations[2].key}, splitOperations(leader.requests[1]))
	respond(1, 1, operations[2])
	cluster.requireSuccess(t, time.Millisecond, operations[2])
	require.False(t, operations[1].isComplete)
	respond(0, 1, operations[1], operations[2], operations[2])
	cluster.requireSuccess(t, time.Millisecond, operations[1])
	cluster.requireIdle(t)
}

func TestEachOperationHasItsOwnDeadline(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeCluster){
		"in flight": func(cluster *fakeCluster) {
			cluster.router.AddRoutes(cluster.routes)
			cluster.nodes[0].intercept = func(protocol.Request) bool { return true }
		},
		"no leader": func(cluster *fakeCluster) { cluster.routes[0].Leader = 0 },
		"no route":  func(cluster *fakeCluster) { cluster.routes = nil },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(t, 1, 3)
			injectFault(cluster)
			timeouts := []time.Duration{3 * time.Second, 0, 40 * time.Millisecond, 900 * time.Millisecond}
			var operations []*testOperation
			for _, timeout := range timeouts {
				operations = append(operations, cluster.sendOperation(protocol.KindWrite, timeout, makeKey(1)))
			}
			for _, index := range []int{1, 2, 3, 0} {
				require.True(t, cluster.world.RunUntil(testTimeout, func() bool { return operations[index].isComplete }))
				require.ErrorIs(t, operations[index].err, protocol.ErrDeadlineExceeded)
				require.GreaterOrEqual(t, cluster.world.Now(), timeouts[index])
				require.Less(t, cluster.world.Now(), timeouts[index]+2*sweepInterval)
			}
			cluster.requireIdle(t)
		})
	}
}

func TestOverloadBacksOff(t *testing.T) {
	cluster := newCachedCluster(t)
	leader := cluster.nodes[0]
	leader.intercept = func(request protocol.Request) bool {
		leader.sendResponses(protocol.Response{RequestID: request.ID, Status: protocol.StatusOverloaded})
		return true
	}
	operations := cluster.sendWrites(10)
	cluster.world.RunFor(2 * time.Second)
	require.Less(t, len(leader.requests), 40)
	require.False(t, cluster.router.IsUnavailable(makeKey(1)))
	leader.intercept = nil
	cluster.requireSuccess(t, 150*time.Millisecond, operations...)
}

func TestSplitWithStaleCache(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.splitRange(makeKey(100))
	cluster.splitRange(makeKey(200))
	cluster.electLeader(2, 2)
	cluster.requireSuccess(t, 5*time.Millisecond, cluster.sendWrites(256)...)
	route, isCached := cluster.router.GetRoute(makeKey(255))
	require.True(t, isCached)
	require.Equal(t, cluster.routes[2], route)
}

func TestRouteNamesLeaderThatWasFoundByItsAnswer(t *testing.T) {
	cluster := newFakeCluster(t, 1, 3)
	cluster.router.AddRoutes([]protocol.Route{{Descriptor: cluster.routes[0].Descriptor}})
	cluster.requireSuccess(t, 2*time.Millisecond, cluster.sendWrites(10)...)
	route, _ := cluster.router.GetRoute(makeKey(1))
	require.Equal(t, cluster.routes[0].Leader, route.Leader)
}

func TestMissesShareOneDirectoryLookup(t *testing.T) {
	cluster := newFakeCluster(t, 1, 3)
	lookupCount := 0
	cluster.router.SetDirectory(func(_ []byte, _ time.Duration, done func([]protocol.Route, error)) {
		lookupCount++
		cluster.gateway.After(time.Millisecond, func() { done(cluster.routes, nil) })
	})
	cluster.requireSuccess(t, 5*time.Millisecond, cluster.sendWrites(1000)...)
	require.Equal(t, 1, lookupCount)
	require.Zero(t, cluster.nodes[0].locateCount)

	cluster.sendOperation(protocol.KindRead, time.Second, keyspace.TableOracle.GetStartKey())
	cluster.requireIdle(t)
	require.Equal(t, 1, lookupCount, "the directory was asked about a system table")
}

func TestRangesAreLocatedWhileDirectoryIsDown(t *testing.T) {
	cluster := newFakeCluster(t, 1, 40)
	cluster.router.SetDirectory(func([]byte, time.Duration, func([]protocol.Route, error)) {})
	cluster.moveRange(0, 20, 21, 22)
	cluster.requireSuccess(t, 200*time.Millisecond, cluster.sendWrites(10)...)
	cluster.moveRange(0, 10, 11, 12)
	cluster.requireSuccess(t, 300*time.Millisecond, cluster.sendWrites(10)...)
	cluster.requireIdle(t)
}

func TestRemovedReplicaDoesNotDelayLookupOfMovedRange(t *testing.T) {
	cluster := newFakeCluster(t, 1, 6)
	cluster.router.AddRoutes(cluster.routes)
	cluster.router.SetDirectory(func(_ []byte, _ time.Duration, done func([]protocol.Route, error)) {
		cluster.gateway.After(time.Millisecond, func() { done(cluster.routes, nil) })
	})
	removed, oldRoute := cluster.nodes[1], cluster.routes[0]
	removed.intercept = func(request protocol.Request) bool {
		removed.sendResponses(protocol.Response{RequestID: request.ID, Status: protocol.StatusRedirect, Routes: []protocol.Route{oldRoute}})
		return true
	}
	cluster.moveRange(0, 3, 4, 5)
	cluster.requireSuccess(t, 50*time.Millisecond, cluster.sendWrites(10)...)
}

func TestRangeWithoutRouteDoesNotBlockItsNeighbor(t *testing.T) {
	cluster := newFakeCluster(t, 1, 3)
	cluster.splitRange(makeKey(128))
	cluster.moveRange(0, 7, 8, 9)
	cluster.sendOperation(protocol.KindWrite, testTimeout, makeKey(1))
	cluster.requireSuccess(t, time.Second, cluster.sendOperation(protocol.KindWrite, testTimeout, makeKey(200)))
}

// A transaction holds locks on the first node while it waits for the second.
func TestUsedNodeReceivesHeartbeatsWhileRouterHasWork(t *testing.T) {
	cluster := newFakeCluster(t, 1, 3)
	cluster.splitRange(makeKey(128))
	cluster.electLeader(1, 1)
	cluster.router.AddRoutes(cluster.routes)
	cluster.nodes[1].intercept = func(protocol.Request) bool { return true }
	cluster.requireSuccess(t, time.Millisecond, cluster.sendWrites(1)...)
	cluster.sendOperation(protocol.KindWrite, 2*time.Second, makeKey(200))
	cluster.world.RunFor(time.Second)
	// A search for the silent leader replaces the heartbeat of its interval.
	require.InDelta(t, 19, cluster.nodes[0].heartbeatCount+cluster.nodes[0].locateCount, 1)
	cluster.requireIdle(t)
}

func TestSingleOperationCausesNoHeartbeats(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.requireSuccess(t, time.Millisecond, cluster.sendWrites(1)...)
	cluster.requireIdle(t)
	require.Zero(t, cluster.nodes[0].heartbeatCount)
}

func TestUnusedNodeReceivesNoHeartbeats(t *testing.T) {
	cluster := newCachedCluster(t)
	for range 20 {
		cluster.requireSuccess(t, time.Millisecond, cluster.sendWrites(1)...)
		cluster.world.RunFor(50 * time.Millisecond)
	}
	cluster.requireIdle(t)
	require.Positive(t, cluster.nodes[0].heartbeatCount)
	require.Zero(t, cluster.nodes[1].heartbeatCount)
}

func FuzzHandleFrame(f *testing.F) {
	response := protocol.Response{Status: protocol.StatusOK, Results: []byte{1, 7}}
	f.Add(response.AppendTo(nil)[8:])
	response = protocol.Response{Status: protocol.StatusRedirect, Routes: []protocol.Route{{Leader: 9, Descriptor: &protocol.Descriptor{
		ID: 1, StartKey: makeKey(), EndKey: makeKey(1), Generation: 2, Replicas: makeReplicas(1),
	}}}}
	f.Add(response.AppendTo(nil)[8:])
	f.Fuzz(func(t *testing.T, afterRequestID []byte) {
		cluster := newCachedCluster(t)
		for _, member := range cluster.nodes {
			member.intercept = func(request protocol.Request) bool {
				member.process.Send(gatewayName, append(codec.AppendUint64([]byte{protocol.FrameResponse}, request.ID), afterRequestID...))
				return true
			}
		}
		operation := cluster.sendOperation(protocol.KindWrite, 100*time.Millisecond, makeKey(1))
		require.True(t, cluster.world.RunUntil(time.Second, func() bool { return operation.isComplete }))
		require.NotEqual(t, operation.err != nil, len(operation.result) > 0)
	})
}

func TestBackgroundRouterSendsHeartbeatsOnlyWhileItWaits(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.router.nodes.isBackground = true
	cluster.requireSuccess(t, time.Millisecond, cluster.sendWrites(1)...)
	cluster.world.RunFor(time.Second)
	require.Zero(t, cluster.nodes[0].heartbeatCount)

	cluster.nodes[0].intercept = func(protocol.Request) bool { return true }
	cluster.sendOperation(protocol.KindWrite, time.Second, makeKey(1))
	cluster.requireIdle(t)
	require.Positive(t, cluster.nodes[0].heartbeatCount)
}

func TestBackgroundRouterSearchesOnlyAfterDirectoryFails(t *testing.T) {
	cluster := newFakeCluster(t, 1, 40)
	cluster.router.nodes.isBackground = true
	cluster.router.SetDirectory(func(_ []byte, deadline time.Duration, done func([]protocol.Route, error)) {
		cluster.gateway.After(deadline-cluster.gateway.Now(), func() { done(nil, protocol.ErrDeadlineExceeded) })
	})
	cluster.moveRange(0, 20, 21, 22)
	operations := cluster.sendWrites(10)
	cluster.world.RunFor(directoryTimeout - time.Millisecond)
	for _, node := range cluster.nodes {
		require.Zero(t, node.frameCount)
	}
	cluster.requireSuccess(t, testTimeout, operations...)
}
