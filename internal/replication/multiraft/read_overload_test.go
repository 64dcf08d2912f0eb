package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// offerReads sends readsPerSecond reads with a deadline of 5 s for duration. It returns the number of reads that
// succeed during that time, and the most bytes that the leader has queued.
func (b *readBurst) offerReads(readsPerSecond int, duration time.Duration) (successCount, maxQueuedBytes int) {
	const stepsPerSecond = 50
	endTime := b.world.Now() + duration
	for b.world.Now() < endTime {
		for range readsPerSecond / stepsPerSecond {
			b.sendOperation(protocol.KindRead, append(b.newKey(), 'x'), 5*time.Second, func(_ []byte, err error) {
				if err == nil {
					b.successCount++
				}
			})
		}
		b.world.RunFor(time.Second / stepsPerSecond)
		maxQueuedBytes = max(maxQueuedBytes, b.nodes[0].store.GetStatistics().QueuedBytes)
	}
	successCount, b.successCount = b.successCount, 0
	return successCount, maxQueuedBytes
}

func TestReadsKeepTheirRateInAnOverloadAndRecoverAfterIt(t *testing.T) {
	const capacity = 2000
	b := startReadBurst(t, 0, time.Second/capacity)
	_, earlyQueuedBytes := b.offerReads(3*capacity/2, 15*time.Second)
	successCount, lateQueuedBytes := b.offerReads(3*capacity/2, 10*time.Second)
	require.Greater(t, successCount, 10*capacity*7/10)
	require.LessOrEqual(t, lateQueuedBytes, earlyQueuedBytes*5/4)

	b.offerReads(capacity/2, 10*time.Second)
	successCount, _ = b.offerReads(capacity/2, 5*time.Second)
	require.InDelta(t, 5*capacity/2, successCount, capacity/10)
	require.True(t, b.nodes[0].getStatus().IsLeader)
}
