package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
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

func TestSnapshotKeepsRateLimit(t *testing.T) {
	const chunkDuration = time.Second * (4 << 10) / (8 << 20)
	duration := measureReplacement(t, func(c *testCluster) {
		c.world.Route = func(_, _ string, _ []byte) []time.Duration { return []time.Duration{time.Microsecond} }
		for _, node := range c.nodes {
			node.process.DrawJobDelay = func() time.Duration { return time.Microsecond }
		}
	})
	require.Greater(t, duration, (snapshotPartCount-1)*chunkDuration)
}

func TestSnapshotOverSlowLinkTakesAboutAsLongAsItsBytes(t *testing.T) {
	const keyCount, rowBytes, bytesPerSecond = 20_000, 120, 500_000
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 4, rangeCount: 1, bufferBytes: 1 << 20})
	keys := c.writeKeys(keyCount)
	var linkIdleTime time.Duration
	c.world.Route = func(_, to string, frame []byte) []time.Duration {
		if to != c.nodes[3].address {
			return []time.Duration{time.Millisecond}
		}
		linkIdleTime = max(linkIdleTime, c.world.Now()) + time.Duration(len(frame))*time.Second/bytesPerSecond
		return []time.Duration{linkIdleTime - c.world.Now()}
	}
	targets := []protocol.Location{c.nodes[0].getLocation(), c.nodes[1].getLocation(), c.nodes[3].getLocation()}
	c.pollAdmin(protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: keys[0], Targets: targets}, c.client.Now()+time.Minute, func(protocol.AdminResponse, error) {})
	const transmissionTime = keyCount * rowBytes * time.Second / bytesPerSecond
	require.True(t, c.world.RunUntil(transmissionTime*3/2, func() bool { return c.nodes[3].store.GetReplicaCount() > 0 }))
	c.world.RunFor(2 * time.Second)
	require.Equal(t, 3, c.requireEqualReplicas())
}
