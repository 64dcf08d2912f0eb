package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// delayEachNode delays the nodes in turn, for 2 s in every 30 s, and returns how many of those delays have begun a degradation.
func (c *testCluster) delayEachNode(count int) (degradationCount int) {
	for index := range count {
		node := c.nodes[index%len(c.nodes)]
		c.sendDelays[node.process.GetName()], node.wasDegraded = 25*time.Millisecond, false
		c.RunFor(2 * time.Second)
		clear(c.sendDelays)
		c.RunFor(28 * time.Second)
		if node.wasDegraded {
			degradationCount++
		}
	}
	return degradationCount
}

func TestBriefDelaysOfAllNodesStopDegradingThem(t *testing.T) {
	require.Equal(t, minWitnessCount, startCluster().delayEachNode(60))
}

func TestFalseAlarmsDelayOnlyTheHandoverForASimilarFault(t *testing.T) {
	for name, test := range map[string]struct{ quietDuration, delay, timeout time.Duration }{
		"similar and lasting": {0, 25 * time.Millisecond, 7 * time.Second},
		"far worse":           {0, 200 * time.Millisecond, 1500 * time.Millisecond},
		"after a quiet time":  {falseAlarmMemory, 25 * time.Millisecond, 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster()
			c.delayEachNode(6)
			c.RunFor(test.quietDuration)
			c.sendDelays["a"] = test.delay
			require.True(t, c.RunUntil(test.timeout, func() bool { return c.nodes[0].GetStatus().IsDegraded() }))
		})
	}
}

func TestLastingFaultsAreNoFalseAlarms(t *testing.T) {
	c := startCluster()
	for index, address := range testAddresses {
		c.sendDelays[address] = 25 * time.Millisecond
		require.True(t, c.RunUntil(1500*time.Millisecond, func() bool { return c.nodes[index].GetStatus().IsDegraded() }), address)
		c.RunFor(maxFalseAlarmTime + time.Second)
		clear(c.sendDelays)
		c.RunFor(10 * time.Second)
	}
}
