package multiraft_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Each frame has a small request for a range whose round does not end, and a large one for another range of the same leader.
func TestQueuedRequestsKeepNoFrameInMemory(t *testing.T) {
	const frameCount = 100
	for name, kind := range map[string]protocol.Kind{"Read": protocol.KindRead, "Write": protocol.KindWrite} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 4, bufferBytes: 16 << 20})
			leader, slowKey, fastKey := c.nodes[0], newNamedKey("0000"), append(newNamedKey("ffff"), make([]byte, 4<<10)...)
			require.NoError(t, c.executeOperation(protocol.KindWrite, slowKey))
			require.NoError(t, c.executeOperation(protocol.KindRead, fastKey))
			var frames []weak.Pointer[byte]
			leader.process.Handler = frameWatcher{leader.process.Handler, &frames}
			leader.process.Post(func() { leader.store.SuspendApplying(1) })
			for range frameCount {
				c.sendOperation(kind, slowKey, 5*time.Second, func([]byte, error) {})
				require.NoError(t, c.executeOperation(protocol.KindRead, fastKey))
			}
			runtime.GC()
			require.Greater(t, leader.store.GetStatistics().QueuedBytes, frameCount/2*len(slowKey))
			require.GreaterOrEqual(t, len(frames), frameCount)
			liveFrames := slices.DeleteFunc(frames, func(frame weak.Pointer[byte]) bool { return frame.Value() == nil })
			require.Less(t, len(liveFrames), frameCount/10)
			runtime.KeepAlive(c)
		})
	}
}
