package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateBacklog sends items of 100 bytes for five minutes, as fast as a window permits, over a link of 100 KB/s whose gateway
// reports extraPercent more bytes than they have. It returns the longest queue in the link, and the bytes that the link has carried.
// The window gets one of tickDivisor ticks.
func simulateBacklog(extraPercent int, hasResults bool, tickDivisor int) (maxQueuedBytes, carriedBytes int) {
	const itemBytes, bytesPerTick = 100, 1000
	window, sentBytes := sendWindow{receivedBytes: 1}, 0
	for now := tickInterval; now <= 5*time.Minute; now += tickInterval {
		for ; window.getFreeBytes() > 0; sentBytes += itemBytes {
			window.recordMessage(uint64(sentBytes/itemBytes), itemBytes)
		}
		maxQueuedBytes, carriedBytes = max(maxQueuedBytes, sentBytes-carriedBytes), min(carriedBytes+bytesPerTick, sentBytes)
		if hasResults {
			window.recordResult(uint64(carriedBytes/itemBytes - 1))
		}
		window.recordResponse(uint64(1 + carriedBytes*(100+extraPercent)/100))
		if int(now/tickInterval)%tickDivisor == 0 {
			window.handleTick(now, minWindowPeriod, true)
		}
	}
	return maxQueuedBytes, carriedBytes
}

func TestWindowKeepsASlowLinkBusyAndItsQueueShort(t *testing.T) {
	for _, test := range []struct {
		extraPercent int
		hasResults   bool
		tickDivisor  int
	}{{0, true, 1}, {0, false, 1}, {3, true, 1}, {30, true, 1}, {3, true, 10}} {
		maxQueuedBytes, carriedBytes := simulateBacklog(test.extraPercent, test.hasResults, test.tickDivisor)
		require.Less(t, maxQueuedBytes, 300_000, "%+v", test)
		require.Greater(t, carriedBytes, 29_000_000, "%+v", test)
	}
}
