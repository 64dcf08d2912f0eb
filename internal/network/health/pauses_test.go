package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// pauseEachSecond pauses the node at index for pauseDuration, at its own offset in each second.
func (c *testCluster) pauseEachSecond(index int, pauseDuration time.Duration) {
	eventloop.Repeat(c.NewProcess("timer-"+testAddresses[index]), time.Millisecond, func() {
		c.nodes[index].process.SetPaused((c.Now()+time.Duration(index)*310*time.Millisecond)%time.Second < pauseDuration)
	})
}

func (c *testCluster) listEverDegraded() (wasDegraded []bool) {
	for _, node := range c.nodes {
		wasDegraded = append(wasDegraded, node.wasDegraded)
	}
	return wasDegraded
}

func TestNodeThatPausesEachSecondIsDegradedWithinSevenSeconds(t *testing.T) {
	c := startCluster()
	c.pauseEachSecond(0, 100*time.Millisecond)
	c.RunFor(7 * time.Second)
	require.Equal(t, CauseCPU, c.nodes[0].GetStatus().Cause)
	require.False(t, c.RunUntil(time.Minute, func() bool { return !c.nodes[0].GetStatus().IsDegraded() }))
	require.Equal(t, []bool{true, false, false}, c.listEverDegraded())
}

func TestPausesDegradeNoNodeWithoutAClearGain(t *testing.T) {
	c := startCluster()
	for index, pauseDuration := range []time.Duration{120 * time.Millisecond, 80 * time.Millisecond, 80 * time.Millisecond} {
		c.pauseEachSecond(index, pauseDuration)
	}
	c.RunFor(time.Minute)
	require.Equal(t, []bool{false, false, false}, c.listEverDegraded())
}

func TestPeerOfAnEarlierReleaseIsNoEvidenceOfFewerPauses(t *testing.T) {
	var meter pauseMeter
	for second := range time.Duration(pauseBucketCount) {
		meter.addTick(second*time.Second, 100*time.Millisecond)
	}
	frame := (&message{}).encodeFrame()
	for length, isExpected := range map[int]bool{len(frame): true, len(frame) - 2: false} {
		decoded, err := decodeFrame(frame[:length])
		require.NoError(t, err)
		require.Equal(t, isExpected, meter.isOutlier([]*link{{latest: decoded}, {latest: decoded}}))
	}
}
