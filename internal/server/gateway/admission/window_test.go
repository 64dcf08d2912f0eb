package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeWindowNeedsHighUsualLatency(t *testing.T) {
	t.Parallel()
	const capacity = 100_000
	for latency, maxInFlightCost := range map[time.Duration]int{modelLatency: minMaxWindowCost, 200 * time.Millisecond: MaxInFlightCost / 2} {
		m := newModelWithProcessors(t, capacity, 16)
		m.latency = latency
		m.offerLoad(1000, time.Second)
		m.offerLoad(capacity*3/2, 5*time.Second)
		m.resetResults()
		m.offerLoad(capacity*3/2, time.Second)
		require.Greater(t, len(m.latencies), capacity*95/100, "latency=%s", latency)
		require.LessOrEqual(t, m.queue.inFlightCost, maxInFlightCost, "latency=%s", latency)
	}
}
