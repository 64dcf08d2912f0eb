package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/protocol"
)

// snapshotPartCount is the number of chunks, of 4 KiB each, in the range of measureReplacement.
const snapshotPartCount = 60

// measureReplacement returns the simulated time in which a fourth node replaces the third replica.
func measureReplacement(t *testing.T, prepare func(*testCluster)) time.Duration {
	c := startCluster(t, 1, 4)
	keys := c.writeKeys(snapshotPartCount * 35)
	targets := []protocol.Location{c.nodes[0].getLocation(), c.nodes[1].getLocation(), c.nodes[3].getLocation()}
	prepare(c)
	startTime := c.world.Now()
	c.pollAdmin(protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: keys[0], Targets: targets}, c.client.Now()+time.Minute, func(protocol.AdminResponse, error) {})
	require.True(t, c.world.RunUntil(time.Minute, func() bool { return c.nodes[3].store.GetReplicaCount() > 0 }))
	duration := c.world.Now() - startTime
	c.world.RunFor(2 * time.Second)
	require.Equal(t, 3, c.requireEqualReplicas())
	return duration
}

func TestSnapshotSendsSeveralPartsPerRoundTrip(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	duration := measureReplacement(t, func(c *testCluster) {
		c.world.Route = func(_, _ string, _ []byte) []time.Duration { return []time.Duration{roundTrip / 2} }
	})
	require.Less(t, duration, snapshotPartCount*roundTrip*2/3)
}

func TestSnapshotResendsLostParts(t *testing.T) {
	measureReplacement(t, func(c *testCluster) {
		receiver, frameCount := c.nodes[3], 0
		receiver.process.Handler = frameFilter{receiver.store, func(string) bool {
			frameCount++
			return frameCount%17 == 0
		}}
	})
}

func TestSnapshotPausesLongerWhileRangeHasAllCopies(t *testing.T) {
	const jobDuration = 4 * time.Millisecond
	slowDownSender := func(c *testCluster) {
		c.nodes[0].process.DrawJobDelay = func() time.Duration { return jobDuration / 2 }
	}
	require.Greater(t, measureReplacement(t, slowDownSender), 7*snapshotPartCount*jobDuration)
	repairDuration := measureReplacement(t, func(c *testCluster) {
		slowDownSender(c)
		c.crashNode(c.nodes[2], true)
	})
	require.Greater(t, repairDuration, 3*snapshotPartCount*jobDuration/2)
	require.Less(t, repairDuration, 4*snapshotPartCount*jobDuration)
}
