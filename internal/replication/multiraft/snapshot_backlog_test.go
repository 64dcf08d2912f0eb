package multiraft_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// The follower's link carries five times the rate of the writes, which overwrite one row.
func TestKnownBugFollowerCatchesUpDespiteWritesDuringItsSnapshot(t *testing.T) {
	knownbug.ExpectFailure(t, "a range whose writes during one snapshot exceed the retained log needs snapshots without end", func(t *testing.T) {
		const bytesPerSecond = 500_000
		c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 32 << 10, logBytes: 32 << 10})
		follower := c.nodes[2]
		c.writeKeys(1)
		c.crashNodes(follower)
		c.writeKeysWithPrefix("", 10_000)
		var linkIdleTime time.Duration
		c.world.Route = func(_, to string, frame []byte) []time.Duration {
			if to != follower.address {
				return []time.Duration{time.Millisecond}
			}
			linkIdleTime = max(linkIdleTime, c.world.Now()) + time.Duration(len(frame))*time.Second/bytesPerSecond
			return []time.Duration{linkIdleTime - c.world.Now()}
		}
		suffix := make([]byte, 1000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(suffix)
		key := append(c.newKey(), suffix...)
		eventloop.Repeat(c.client, 10*time.Millisecond, func() { c.sendOperation(protocol.KindWrite, key, time.Minute, func([]byte, error) {}) })
		c.world.RunFor(2 * time.Second)
		c.restartNodes(follower)
		hasCaughtUp := c.world.RunUntil(time.Minute, func() bool { return follower.store.GetAppliedIndex(1)+50 > c.nodes[0].store.GetAppliedIndex(1) })
		require.True(t, hasCaughtUp, "snapshot_count=%d", c.countSnapshots())
	})
}
