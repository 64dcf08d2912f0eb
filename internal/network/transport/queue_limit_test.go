package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledPeersShareOneBoundOnTheirQueues(t *testing.T) {
	const peerCount = 50
	network, frame, totalBytes := &TLSNetwork{}, make([]byte, 1<<20-frameOverhead), 0
	for range peerCount {
		stalled := &peer{isDialing: true}
		for range 100 {
			network.enqueueLocked(stalled, frame)
		}
		require.GreaterOrEqual(t, stalled.queuedBytes, minQueuedBytes)
		totalBytes += stalled.queuedBytes
	}
	require.LessOrEqual(t, totalBytes, maxUnsentBytes+peerCount*minQueuedBytes)
}
