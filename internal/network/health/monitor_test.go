package health

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/testing/simworld"
)

var testAddresses = []string{"a", "b", "c"}

// testNode writes its log 100 times a second, for 1 ms each.
type testNode struct {
	*Monitor
	process                 *simworld.Process
	isLoadHigh, wasDegraded bool
	cpuPercent              time.Duration
	keepsLeaders            bool
	// extraWriteTime is added to each log write, and totalExtraWriteTime is its sum.
	extraWriteTime, totalExtraWriteTime time.Duration
}

func (*testNode) HandleDisconnect(string)   {}
func (*testNode) ListSilentPeers() []string { return nil }
func (*testNode) IsFlushOverdue() bool      { return false }
func (*testNode) IsIdle() bool              { return false }

// NeedsPeerForQuorum models a node that hands over all its leaders at once, unless keepsLeaders is set.
func (n *testNode) NeedsPeerForQuorum(func(string) bool) bool {
	return n.keepsLeaders || !n.GetStatus().IsDegraded()
}

func (n *testNode) ListLivePeers() []string {
	return slices.DeleteFunc(slices.Clone(testAddresses), func(address string) bool { return address == n.process.GetName() })
}

func (n *testNode) MeasureLogWrites() (writeCount uint64, writeTime time.Duration) {
	return uint64(n.process.Now() / (10 * time.Millisecond)), n.process.Now()/10 + n.totalExtraWriteTime
}

type testCluster struct {
	*simworld.World
	nodes      []*testNode
	sendDelays map[string]time.Duration
}

func startCluster() *testCluster {
	c := &testCluster{World: simworld.New(1), sendDelays: map[string]time.Duration{}}
	c.Route = func(from, to string, _ []byte) []time.Duration {
		return []time.Duration{c.DrawDuration(time.Millisecond, 3*time.Millisecond) + c.sendDelays[from] + c.sendDelays[from+to]}
	}
	for _, address := range testAddresses {
		node := &testNode{process: c.NewProcess(address)}
		node.Monitor = NewMonitor(Options{
			Environment: Environment{Loop: node.process, Network: node.process, Logger: slog.New(slog.DiscardHandler)}, Store: node,
			IsLoadHigh:     func() bool { return node.isLoadHigh },
			MeasureCPUTime: func() time.Duration { return node.process.Now() * node.cpuPercent / 100 },
			OnPeriod:       func(status Status) { node.wasDegraded = node.wasDegraded || status.IsDegraded() },
		})
		node.process.Handler, c.nodes = node, append(c.nodes, node)
		eventloop.Repeat(node.process, protocol.Timing{}.GetHeartbeatInterval(), node.HandleTick)
		eventloop.Repeat(node.process, 10*time.Millisecond, func() { node.totalExtraWriteTime += node.extraWriteTime })
	}
	c.RunFor(time.Second)
	return c
}

func (c *testCluster) pauseFirstNode(count int, pauseTime, runTime time.Duration) {
	c.pauseNode(0, count, pauseTime, runTime)
}

func (c *testCluster) pauseNode(index, count int, pauseTime, runTime time.Duration) {
	for range count {
		c.nodes[index].process.SetPaused(true)
		c.RunFor(pauseTime)
		c.nodes[index].process.SetPaused(false)
		c.RunFor(runTime)
	}
}

func (c *testCluster) reportFirstNodeUnreachable(duration time.Duration) {
	for range duration / (50 * time.Millisecond) {
		c.nodes[1].HandleFrame(transport.GatewayPrefix+"1", (&message{silentNodes: []string{"a"}}).encodeFrame())
		c.RunFor(50 * time.Millisecond)
	}
}

func TestOnlyLastingFaultOfOneNodeDegradesIt(t *testing.T) {
	stealCPU := func(c *testCluster) { c.pauseFirstNode(50, 40*time.Millisecond, 3*time.Millisecond) }
	for name, test := range map[string]struct {
		inject     func(*testCluster)
		isDegraded bool
	}{
		"delay":                  {func(c *testCluster) { c.sendDelays["a"] = 10 * time.Millisecond }, true},
		"delay of one link":      {func(c *testCluster) { c.sendDelays["ab"] = 50 * time.Millisecond }, false},
		"pauses of 0.3 s":        {func(c *testCluster) { c.pauseFirstNode(20, 300*time.Millisecond, 2*time.Second) }, true},
		"rare pauses of 0.3 s":   {func(c *testCluster) { c.pauseFirstNode(20, 300*time.Millisecond, 5*time.Second) }, false},
		"pauses of 5 s":          {func(c *testCluster) { c.pauseFirstNode(20, 5*time.Second, 2*time.Second) }, false},
		"stolen CPU":             {stealCPU, true},
		"stolen time slices":     {func(c *testCluster) { c.pauseFirstNode(25, 55*time.Millisecond, 25*time.Millisecond) }, true},
		"own load":               {func(c *testCluster) { c.nodes[0].isLoadHigh = true; stealCPU(c) }, false},
		"own CPU use":            {func(c *testCluster) { c.nodes[0].cpuPercent = 50; stealCPU(c) }, false},
		"stolen CPU at low use":  {func(c *testCluster) { c.nodes[0].cpuPercent = 30; stealCPU(c) }, true},
		"delay at high CPU use":  {func(c *testCluster) { c.nodes[0].cpuPercent = 50; c.sendDelays["a"] = 10 * time.Millisecond }, true},
		"unreachable":            {func(c *testCluster) { c.RunFor(startupTime); c.reportFirstNodeUnreachable(500 * time.Millisecond) }, true},
		"unreachable at startup": {func(c *testCluster) { c.reportFirstNodeUnreachable(500 * time.Millisecond) }, false},
		"gateway reconnection":   {func(c *testCluster) { c.RunFor(startupTime); c.reportFirstNodeUnreachable(150 * time.Millisecond) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster()
			test.inject(c)
			c.RunFor(10 * time.Second)
			require.Equal(t, []bool{test.isDegraded, false, false}, []bool{c.nodes[0].wasDegraded, c.nodes[1].wasDegraded, c.nodes[2].wasDegraded})
		})
	}
}

func TestRelapseDoublesHoldTime(t *testing.T) {
	c := startCluster()
	for relapseCount := range maxRelapseCount + 2 {
		c.sendDelays["a"] = 25 * time.Millisecond
		c.RunFor(2 * time.Second)
		clear(c.sendDelays)
		startTime := c.Now()
		require.True(t, c.RunUntil(time.Hour, func() bool { return c.nodes[0].GetStatus().Severity == SeverityProbation }))
		require.InDelta(t, minHoldTime<<min(relapseCount, maxRelapseCount), c.Now()-startTime, float64(time.Second))
	}
}

// The load delays the node that has it, and moves on when that has handed over its leaders.
func TestOnlyMinorityIsDegraded(t *testing.T) {
	for _, handoverDuration := range []time.Duration{0, 2 * time.Second} {
		c := startCluster()
		var handoverTimes []time.Duration
		for c.Now() < 30*time.Minute {
			index := len(handoverTimes) % len(c.nodes)
			c.sendDelays = map[string]time.Duration{testAddresses[index]: 25 * time.Millisecond}
			c.RunFor(10 * time.Millisecond)
			degraded := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return !node.GetStatus().IsDegraded() })
			require.LessOrEqual(t, len(degraded), 1, "time=%s", c.Now())
			if loaded := c.nodes[index]; slices.Contains(degraded, loaded) {
				require.Equal(t, CauseDelay, loaded.GetStatus().Cause)
				if loaded.keepsLeaders = loaded.GetStatus().Duration < handoverDuration; !loaded.keepsLeaders {
					handoverTimes = append(handoverTimes, c.Now())
				}
			}
		}
		require.Greater(t, len(handoverTimes), 3*len(c.nodes))
		for index := 1; index < len(handoverTimes); index++ {
			holdTime := minHoldTime << min((index-1)/len(c.nodes), maxRelapseCount)
			require.GreaterOrEqual(t, handoverTimes[index]-handoverTimes[index-1], holdTime, "index=%d of handoverTimes=%v", index, handoverTimes)
		}
	}
}

func TestStarvedNodeHandsOverOnceADelayedPeerHasRecovered(t *testing.T) {
	c := startCluster()
	c.sendDelays["b"] = 25 * time.Millisecond
	c.RunFor(3 * time.Second)
	clear(c.sendDelays)
	c.pauseFirstNode(70, 40*time.Millisecond, 3*time.Millisecond)
	require.True(t, c.nodes[0].wasDegraded)
}

func TestStarvedNodeWaitsForTheHoldTimeOfAPeerThatWasStarvedToo(t *testing.T) {
	c := startCluster()
	c.pauseNode(1, 70, 40*time.Millisecond, 3*time.Millisecond)
	require.True(t, c.nodes[1].wasDegraded)
	c.pauseFirstNode(70, 40*time.Millisecond, 3*time.Millisecond)
	require.False(t, c.nodes[0].wasDegraded)
	c.pauseFirstNode(int(minHoldTime/(43*time.Millisecond)), 40*time.Millisecond, 3*time.Millisecond)
	require.Equal(t, CauseCPU, c.nodes[0].GetStatus().Cause)
}

func TestNodeThatStaysUnreachableKeepsASlowPeerFromBeingDegraded(t *testing.T) {
	c := startCluster()
	c.RunFor(startupTime)
	c.reportFirstNodeUnreachable(time.Second)
	c.sendDelays["b"] = 25 * time.Millisecond
	c.reportFirstNodeUnreachable(10 * time.Second)
	require.False(t, c.nodes[1].wasDegraded)
}

func TestDrainingPeerIsNoSuccessor(t *testing.T) {
	c := startCluster()
	c.sendDelays["a"] = 25 * time.Millisecond
	c.nodes[1].SetDraining(true)
	c.RunFor(2 * time.Second)
	for address, isExpected := range map[string]bool{"b": false, "c": true} {
		_, isFitter := c.nodes[0].RankSuccessor(address)
		require.Equal(t, isExpected, isFitter, address)
	}
}

func TestRecoveredNodeDoesNotDelayTheHandoverOfASlowOne(t *testing.T) {
	c := startCluster()
	for _, address := range testAddresses[:2] {
		c.sendDelays = map[string]time.Duration{address: 25 * time.Millisecond}
		c.RunFor(2 * time.Second)
	}
	require.True(t, c.nodes[1].wasDegraded)
	require.Equal(t, SeverityProbation, c.nodes[0].GetStatus().Severity)
}

func TestRelapseDoesNotWaitForTheHoldTimeOfARecoveredNode(t *testing.T) {
	c := startCluster()
	for _, address := range []string{"a", "b", "a"} {
		c.sendDelays = map[string]time.Duration{address: 25 * time.Millisecond}
		c.RunFor(2 * time.Second)
	}
	require.True(t, c.nodes[0].GetStatus().IsDegraded())
}

func TestDistantNodeLetsAStarvedPeerHandOver(t *testing.T) {
	c := startCluster()
	c.sendDelays["b"] = 8 * time.Millisecond
	c.RunFor(3 * time.Second)
	c.pauseFirstNode(25, 80*time.Millisecond, 3*time.Millisecond)
	require.True(t, c.nodes[0].wasDegraded)
}

func TestDistantNodeLetsAPeerWithASlowDiskHandOver(t *testing.T) {
	c := startCluster()
	slow, distant := c.nodes[0], c.nodes[1]
	c.sendDelays["b"] = 8 * time.Millisecond
	c.RunFor(3 * time.Second)
	slow.extraWriteTime = 60 * time.Millisecond
	c.RunFor(2 * time.Second)
	require.False(t, c.RunUntil(5*time.Minute, func() bool { return !slow.GetStatus().IsDegraded() || distant.GetStatus().IsDegraded() }))
	slow.extraWriteTime = 0
	require.True(t, c.RunUntil(minHoldTime, func() bool { return distant.GetStatus().IsDegraded() }))
	require.False(t, slow.GetStatus().IsDegraded())
}

func TestReconnectedNodeDoesNotDelayTheHandoverOfASlowOne(t *testing.T) {
	c := startCluster()
	c.RunFor(startupTime)
	c.reportFirstNodeUnreachable(2 * time.Second)
	c.sendDelays["b"] = 25 * time.Millisecond
	c.RunFor(3 * time.Second)
	require.True(t, c.nodes[1].wasDegraded)
}

// All nodes share saturated processors, and the one with the most leaders waits longest for them.
func TestNodeKeepsItsLeadersWhileItsPeersAreStarvedToo(t *testing.T) {
	c := startCluster()
	for c.Now() < time.Minute {
		for _, peer := range c.nodes[1:] {
			peer.process.SetPaused(true)
		}
		c.pauseFirstNode(1, 70*time.Millisecond, 0)
		for _, peer := range c.nodes[1:] {
			peer.process.SetPaused(false)
		}
		c.pauseFirstNode(10, 40*time.Millisecond, 3*time.Millisecond)
	}
	require.False(t, c.nodes[0].wasDegraded)
	c.pauseFirstNode(300, 40*time.Millisecond, 3*time.Millisecond)
	require.Equal(t, CauseCPU, c.nodes[0].GetStatus().Cause)
}

// requireDegradationBesideJitter requires a starved node to be degraded within timeout, while a peer pauses for pauseDuration once a second.
func requireDegradationBesideJitter(t *testing.T, pauseDuration, timeout time.Duration) {
	c := startCluster()
	peer, timer := c.nodes[1].process, c.NewProcess("timer")
	eventloop.Repeat(timer, time.Millisecond, func() { peer.SetPaused(c.Now()%time.Second < pauseDuration) })
	c.RunFor(20 * time.Second)
	c.pauseFirstNode(int(timeout/(100*time.Millisecond)), 90*time.Millisecond, 10*time.Millisecond)
	require.Equal(t, CauseCPU, c.nodes[0].GetStatus().Cause, "pauseDuration=%s", pauseDuration)
}

func TestJitterOfOnePeerDoesNotHideStarvation(t *testing.T) {
	for _, pauseDuration := range []time.Duration{65 * time.Millisecond, 120 * time.Millisecond} {
		requireDegradationBesideJitter(t, pauseDuration, 2*time.Second)
	}
}

func TestJitterOfOnePeerDoesNotDelayAHandover(t *testing.T) {
	for _, pauseDuration := range []time.Duration{80 * time.Millisecond, 120 * time.Millisecond, 200 * time.Millisecond} {
		requireDegradationBesideJitter(t, pauseDuration, 2*time.Second)
	}
}
