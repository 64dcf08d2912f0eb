package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/transport"
)

// trafficModel describes the links of the first node, in counts since the start of the cluster.
type trafficModel struct {
	// bytesPerSecond and getLostCount apply to each link. Each sends 1,000 segments a second.
	bytesPerSecond float64
	getLostCount   func(now time.Duration) uint32
	getSendDelay   func(now time.Duration) time.Duration
}

func (c *testCluster) applyTraffic(model trafficModel) {
	c.CountTraffic = func(from, to string) transport.TrafficCounts {
		counts := transport.TrafficCounts{SentCount: uint32(c.Now().Milliseconds())}
		if from == "a" || to == "a" {
			counts.ByteCount = uint64(model.bytesPerSecond * c.Now().Seconds())
		}
		if from == "a" && model.getLostCount != nil {
			counts.LostCount = model.getLostCount(c.Now())
		}
		return counts
	}
	for range 10_000 {
		if model.getSendDelay != nil {
			c.sendDelays["a"] = model.getSendDelay(c.Now())
		}
		c.RunFor(time.Millisecond)
	}
}

func TestLinkThatIsOnlyBusyIsNoFault(t *testing.T) {
	getConstantDelay := func(time.Duration) time.Duration { return 25 * time.Millisecond }
	// A burst fills the queue every 170 ms, and is sent within 100 ms.
	getBurstDelay := func(now time.Duration) time.Duration { return max(100*time.Millisecond-now%(170*time.Millisecond), 0) }
	getSteadyLoss := func(now time.Duration) uint32 { return uint32(now / (50 * time.Millisecond)) }
	getBurstLoss := func(now time.Duration) uint32 { return 50 * uint32(now/(4*time.Second)) }
	for name, test := range map[string]struct {
		trafficModel
		isDegraded bool
	}{
		"bursts of large frames":      {trafficModel{bytesPerSecond: 10e6, getSendDelay: getBurstDelay}, false},
		"standing queue at high rate": {trafficModel{bytesPerSecond: 30e6, getSendDelay: getConstantDelay}, false},
		"standing queue at low rate":  {trafficModel{bytesPerSecond: 10e6, getSendDelay: getConstantDelay}, true},
		"steady loss at high rate":    {trafficModel{bytesPerSecond: 30e6, getLostCount: getSteadyLoss}, false},
		"steady loss at low rate":     {trafficModel{bytesPerSecond: 10e6, getLostCount: getSteadyLoss}, true},
		"single bursts of loss":       {trafficModel{bytesPerSecond: 10e6, getLostCount: getBurstLoss}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster()
			c.applyTraffic(test.trafficModel)
			require.Equal(t, []bool{test.isDegraded, false, false}, []bool{c.nodes[0].wasDegraded, c.nodes[1].wasDegraded, c.nodes[2].wasDegraded})
			for _, node := range c.nodes {
				require.Empty(t, node.ListDegradedLinks())
			}
		})
	}
}

func TestBurstsDegradeLinkOnlyIfItsBandwidthIsLow(t *testing.T) {
	// One link sends a burst every 250 ms, which takes 75 ms.
	for bytesPerSecond, expected := range map[float64]Cause{1e6: CauseDelay, 24e6: ""} {
		c := startCluster()
		c.CountTraffic = func(from, to string) transport.TrafficCounts {
			counts := transport.TrafficCounts{SentCount: uint32(c.Now().Milliseconds())}
			if from+to == "ab" || from+to == "ba" {
				counts.ByteCount = uint64(bytesPerSecond * c.Now().Seconds())
			}
			return counts
		}
		for range 2000 {
			c.sendDelays["ab"] = max(75*time.Millisecond-c.Now()%period, 0)
			c.RunFor(time.Millisecond)
		}
		require.Equal(t, expected, c.nodes[0].ListDegradedLinks()["b"], "bytesPerSecond=%v", bytesPerSecond)
		require.Empty(t, c.nodes[2].ListDegradedLinks())
	}
}

func TestLoadOfAllLinksTogetherIsNoFault(t *testing.T) {
	c := startCluster()
	// Each of these five links stays under loadedLinkRate.
	for _, name := range []string{"1", "2", "3"} {
		gateway := c.NewProcess(transport.GatewayPrefix + name)
		gateway.Handler = discardingHandler{}
		eventloop.Repeat(gateway, 50*time.Millisecond, func() { gateway.Send("a", new(message).encodeFrame()) })
	}
	c.applyTraffic(trafficModel{bytesPerSecond: 21e6, getSendDelay: func(time.Duration) time.Duration { return 25 * time.Millisecond }})
	require.False(t, c.nodes[0].wasDegraded)
}

type discardingHandler struct{}

func (discardingHandler) HandleFrame(string, []byte) {}
func (discardingHandler) HandleDisconnect(string)    {}

func TestPausesDegradeNoLink(t *testing.T) {
	c := startCluster()
	for range 2000 {
		c.pauseFirstNode(1, c.DrawDuration(10*time.Millisecond, 99*time.Millisecond), c.DrawDuration(200*time.Millisecond, time.Second))
		for _, node := range c.nodes {
			require.Empty(t, node.ListDegradedLinks())
		}
	}
}
