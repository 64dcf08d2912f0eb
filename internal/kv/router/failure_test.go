package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// All durations in these tests are simulated.

func TestLeaderFailover(t *testing.T) {
	for name, scenario := range map[string]struct {
		injectFault   func(leader *fakeNode)
		electionTime  time.Duration
		expectedStall time.Duration
	}{
		"killed": {func(leader *fakeNode) { leader.process.Kill(true) }, 40 * time.Millisecond, 60 * time.Millisecond},
		"silent": {func(leader *fakeNode) { leader.process.SetPaused(true) }, 390 * time.Millisecond, 420 * time.Millisecond},
		"answers only heartbeats": {
			func(leader *fakeNode) { leader.intercept = func(protocol.Request) bool { return true } },
			340 * time.Millisecond, 480 * time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCachedCluster(t)
			cluster.requireSuccess(t, time.Millisecond, cluster.sendWrites(1)...)
			scenario.injectFault(cluster.nodes[0])
			cluster.world.After(scenario.electionTime, func() { cluster.electLeader(0, 2) })
			startTime := cluster.world.Now()
			cluster.requireSuccess(t, scenario.expectedStall, cluster.sendWrites(1000)...)
			t.Logf("stall=%s electionTime=%s", cluster.world.Now()-startTime, scenario.electionTime)
			for _, request := range cluster.nodes[1].requests {
				require.Len(t, splitOperations(request), 1, "a follower received a whole batch")
			}
			cluster.requireIdle(t)
		})
	}
}

func TestFollowersThatNameDeposedLeaderCauseNoRedirectLoop(t *testing.T) {
	cluster := newCachedCluster(t)
	deposed := cluster.nodes[0]
	deposed.intercept = func(request protocol.Request) bool {
		route := protocol.Route{Descriptor: cluster.routes[0].Descriptor, Term: 1}
		deposed.sendResponses(protocol.Response{RequestID: request.ID, Status: protocol.StatusRedirect, Routes: []protocol.Route{route}})
		return true
	}
	operations := cluster.sendWrites(1)
	cluster.world.RunFor(time.Second)
	require.Less(t, len(deposed.requests), 15)
	deposed.intercept = nil
	cluster.requireSuccess(t, 3*maxSearchInterval, operations...)
}

func TestClosedConnectionToLiveLeaderCostsOneRoundTrip(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.requireSuccess(t, time.Millisecond, cluster.sendWrites(1)...)
	operations := cluster.sendWrites(100)
	cluster.router.HandleDisconnect(getAddress(0))
	cluster.requireSuccess(t, 3*time.Millisecond, operations...)
}

func TestUnavailableRangeIsProbedUntilItRecovers(t *testing.T) {
	cluster := newCachedCluster(t)
	for _, member := range cluster.nodes {
		member.process.Kill(true)
	}
	cluster.sendOperation(protocol.KindWrite, 1200*time.Millisecond, makeKey(1))
	cluster.world.RunFor(900 * time.Millisecond)
	require.False(t, cluster.router.IsUnavailable(makeKey(2)))
	for range 30 {
		cluster.world.RunFor(200 * time.Millisecond)
		require.True(t, cluster.router.IsUnavailable(makeKey(2)))
	}
	cluster.startNode(0)
	require.True(t, cluster.world.RunUntil(300*time.Millisecond, func() bool { return !cluster.router.IsUnavailable(makeKey(2)) }))
	cluster.requireIdle(t)
}

func TestRangeWhoseRouteIsExcludedIsUnavailable(t *testing.T) {
	cluster := newCachedCluster(t)
	members := cluster.routes[0].Descriptor.Replicas
	cluster.router.ExcludeStores([]protocol.StoreID{members[0].Store, members[1].Store})
	cluster.sendOperation(protocol.KindRead, 2*time.Second, makeKey(1))
	cluster.world.RunFor(900 * time.Millisecond)
	require.False(t, cluster.router.IsUnavailable(makeKey(1)))
	cluster.world.RunFor(200 * time.Millisecond)
	require.True(t, cluster.router.IsUnavailable(makeKey(1)))
	require.False(t, cluster.router.IsUnavailable(makeKey(2)), "no lookup has tried that key")
	cluster.requireIdle(t)
	require.False(t, cluster.router.IsUnavailable(makeKey(1)))
}

func TestUnavailableReportLapsesWithoutCallers(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.nodes[0].intercept = func(protocol.Request) bool { return true }
	cluster.sendOperation(protocol.KindWrite, 2*time.Second, makeKey(1))
	cluster.world.RunFor(1500 * time.Millisecond)
	require.True(t, cluster.router.IsUnavailable(makeKey(1)))
	cluster.requireIdle(t)
	require.False(t, cluster.router.IsUnavailable(makeKey(1)))
}

func TestSlowOperationDoesNotMakeRangeUnavailable(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.nodes[0].intercept = func(request protocol.Request) bool { return len(splitOperations(request)[0]) > 0 }
	cluster.sendOperation(protocol.KindRead, 10*time.Second, makeKey(1))
	require.False(t, cluster.world.RunUntil(10*time.Second, func() bool { return cluster.router.IsUnavailable(makeKey(1)) }))
}

// runRandomFaults returns the number of events, which identifies the execution.
func runRandomFaults(t *testing.T, seed uint64) uint64 {
	t.Helper()
	const nodeCount = 6
	cluster := newFakeCluster(t, seed, nodeCount)
	world, random := cluster.world, cluster.world.GetRandom()
	cluster.router.routes.cache.capacity = 4
	world.PreserveOrder = false
	reliableRoute := world.Route
	world.Route = func(_, _ string, _ []byte) (delays []time.Duration) {
		for range []int{0, 1, 1, 1, 1, 1, 1, 1, 2, 2}[random.IntN(10)] {
			delays = append(delays, world.DrawDuration(0, 5*time.Millisecond))
		}
		return delays
	}
	var operations []*testOperation
	for range 400 {
		key := makeKey(byte(random.IntN(256)))
		operations = append(operations, cluster.sendOperation(protocol.Kind(1+random.IntN(3)), testTimeout, key), &testOperation{key: key})
		cluster.router.SendLazily(cluster.gateway.Now()+testTimeout, operations[len(operations)-1])
		rangeIndex, nodeIndex := random.IntN(len(cluster.routes)), random.IntN(nodeCount)
		switch random.IntN(30) {
		case 0:
			cluster.splitRange(key)
		case 1:
			cluster.moveRange(rangeIndex, random.Perm(nodeCount)[:3]...)
		case 2:
			cluster.electLeader(rangeIndex, int(cluster.routes[rangeIndex].Descriptor.Replicas[random.IntN(3)].ID)-1)
		case 3:
			cluster.nodes[nodeIndex].process.Kill(random.IntN(2) == 0)
		case 4, 5:
			cluster.nodes[nodeIndex].process.Kill(true)
			cluster.startNode(nodeIndex)
		}
		world.RunFor(world.DrawDuration(0, 10*time.Millisecond))
	}
	world.Route = reliableRoute
	for index, member := range cluster.nodes {
		if !member.process.IsAlive() {
			cluster.startNode(index)
		}
	}
	cluster.requireSuccess(t, 10*time.Second, operations...)
	cluster.requireIdle(t)
	return world.GetEventCount()
}

func TestEveryOperationCompletesOnceUnderRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Logf("seed=%d", seed)
		require.Equal(t, runRandomFaults(t, seed), runRandomFaults(t, seed), "the execution is not deterministic")
	}
}

func TestDeadlinesBelowTheRoundTripDoNotMakeRangeUnavailable(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.world.Route = func(string, string, []byte) []time.Duration { return []time.Duration{30 * time.Millisecond} }
	for range 5 {
		cluster.sendOperation(protocol.KindRead, 20*time.Millisecond, makeKey(1))
		require.False(t, cluster.world.RunUntil(600*time.Millisecond, func() bool { return cluster.router.IsUnavailable(makeKey(2)) }))
	}
	cluster.requireIdle(t)
}

func TestTermOfRemovedReplicaHidesNoLeader(t *testing.T) {
	cluster := newFakeCluster(t, 1, 4)
	removed := protocol.Route{Descriptor: cluster.routes[0].Descriptor, Term: 4096}
	cluster.moveRange(0, 1, 2, 3)
	cluster.router.AddRoutes([]protocol.Route{cluster.routes[0], removed})
	cluster.electLeader(0, 2)
	cluster.router.AddRoutes(cluster.routes)
	route, _ := cluster.router.GetRoute(makeKey(1))
	require.Equal(t, cluster.routes[0], route)
}

func TestLateRangesOfAServingNodeArePolledSparingly(t *testing.T) {
	const rangeCount = 200
	cluster := newFakeCluster(t, 1, 3)
	for index := 1; index < rangeCount; index++ {
		cluster.splitRange(makeKey(byte(index)))
	}
	cluster.router.AddRoutes(cluster.routes)
	cluster.nodes[0].intercept = func(request protocol.Request) bool { return request.RangeID != 1 }
	answerCounts := make([]int, rangeCount)
	sendWrite := func(index int) {
		key := makeKey(byte(index))
		cluster.router.Send(protocol.KindWrite, cluster.gateway.Now()+testTimeout, &protocol.EncodedOperation{Key: key, Payload: key, Done: func(_ []byte, err error) {
			require.NoError(t, err)
			answerCounts[index]++
		}})
	}
	eventloop.Repeat(cluster.gateway, 20*time.Millisecond, func() { sendWrite(0) })
	for index := 1; index < rangeCount; index++ {
		cluster.gateway.Post(func() { sendWrite(index) })
	}
	cluster.world.RunFor(2 * time.Second)
	require.Less(t, cluster.nodes[1].locateCount, 5*rangeCount)

	for index := 1; index < rangeCount; index++ {
		cluster.electLeader(index, 1)
	}
	require.True(t, cluster.world.RunUntil(probeAfter+3*sweepInterval, func() bool { return !slices.Contains(answerCounts, 0) }))
}
