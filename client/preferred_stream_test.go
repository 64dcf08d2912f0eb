package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newClientWithEqualGateways returns a client whose three gateways have had a latency of two ticks.
func newClientWithEqualGateways() *Client {
	c := &Client{startTime: time.UnixMicro(3 * ticksPerGateway), schedule: newGatewaySchedule(3)}
	for gatewayIndex := range 3 {
		c.schedule.recordTick(gatewayIndex, 200, 100)
	}
	return c
}

func newOpenDispatcher(c *Client, gatewayCount int) *dispatcher[int, int] {
	d := &dispatcher[int, int]{client: c, maxPreferringCallCount: maxPreferringTransferCount}
	for gatewayIndex := range gatewayCount {
		d.streams = append(d.streams, newStream(d, gatewayIndex))
		d.streams[gatewayIndex].isOpen.Store(true)
	}
	return d
}

// countCallsByGateway starts the tick at now, and selects the streams of callCount calls.
func countCallsByGateway(d *dispatcher[int, int], now time.Duration, callCount int) map[int]int {
	d.updatePreferredStream(now)
	counts := map[int]int{}
	for range callCount {
		counts[d.selectStreamForNewCall(nil).gatewayIndex]++
	}
	return counts
}

func TestTransfersAndReadsOfOneTickShareAGateway(t *testing.T) {
	c := newClientWithEqualGateways()
	transfers, reads := newOpenDispatcher(c, 3), newOpenDispatcher(c, 3)
	countCallsByGateway(transfers, 0, 250)
	countCallsByGateway(reads, 0, 250)
	totals := map[int]int{}
	for now := tickInterval; now <= 6*tickInterval; now += tickInterval {
		counts := countCallsByGateway(transfers, now-time.Millisecond, 250)
		require.Len(t, counts, 1)
		require.Equal(t, counts, countCallsByGateway(reads, now+time.Millisecond, 250))
		for gatewayIndex, count := range counts {
			totals[gatewayIndex] += count
		}
	}
	require.Equal(t, map[int]int{0: 500, 1: 500, 2: 500}, totals)
}

func TestCallsAreSpreadWithinATickUnlessOneGatewaySuffices(t *testing.T) {
	for name, test := range map[string]struct {
		previousCallCount, expectedGatewayCount int
		prepare                                 func(*dispatcher[int, int])
	}{
		"low rate":           {minPreferringCallCount - 1, 3, func(*dispatcher[int, int]) {}},
		"high rate":          {maxPreferringTransferCount + 1, 3, func(*dispatcher[int, int]) {}},
		"many pending calls": {250, 3, func(d *dispatcher[int, int]) { d.pendingCount.Store(maxPendingTickCount * maxPreferringTransferCount) }},
		"closed stream":      {250, 2, func(d *dispatcher[int, int]) { d.streams[1].isOpen.Store(false) }},
		"unready gateway":    {250, 2, func(d *dispatcher[int, int]) { d.streams[1].isUnready.Store(true) }},
	} {
		d := newOpenDispatcher(newClientWithEqualGateways(), 3)
		countCallsByGateway(d, 0, test.previousCallCount)
		test.prepare(d)
		require.Len(t, countCallsByGateway(d, tickInterval, 6*runLength), test.expectedGatewayCount, name)
	}
}
