package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledTransfersRefuseNoOthers(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	m.offerLoad(25_000, time.Second)
	m.stuckInterval = 2
	m.offerLoad(25_000, 6*time.Second)
	require.Zero(t, len(m.refusalDelays))
}

func TestBacklogOfABusyRangeStillFillsTheWindow(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	m.stuckInterval, m.lateLatency = 2, time.Second
	m.offerLoad(50_000, 3*time.Second)
	for range 100 {
		m.offerLoad(50_000, 20*time.Millisecond)
		require.LessOrEqual(t, m.queue.GetOnlineCost(), deepCost)
	}
}

func TestSlowRangeDoesNotCollapseTheLimit(t *testing.T) {
	for _, stuckInterval := range []int{2, 5} {
		m := newAdmissionModel(t, 100_000)
		m.stuckInterval, m.lateLatency = stuckInterval, 2*time.Second
		m.offerLoad(6_000, 12*time.Second)
		require.Zero(t, len(m.refusalDelays), "stuckInterval=%d", stuckInterval)
	}
}

func TestStalledFlowProbesWithFewLargeItems(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	m.stuckInterval = 1
	for range 8 {
		m.loop.Post(func() {
			m.queue.SubmitJob(&Job[*item]{
				Class: Class{Kind: KindBulkWrite}, Items: []*item{{cost: 10_000, deadline: m.loop.Now() + defaultTimeout}}, ArrivalTime: m.loop.Now(),
				Start: m.startItem, Finish: func(*item, error) {}, IsAbandoned: func() bool { return false },
			})
		})
	}
	m.world.RunFor(1500 * time.Millisecond)
	require.Equal(t, 2, m.startedCount)
}

func TestOverloadOfASlowClusterEndsWithItsCause(t *testing.T) {
	const capacity = 400
	m := newAdmissionModel(t, capacity)
	m.offerLoad(5*capacity, 30*time.Second)
	m.latencies = nil
	m.offerLoad(5*capacity, 10*time.Second)
	require.Greater(t, len(m.latencies), 9*capacity, "calls that were served within their deadline")
	m.offerLoad(capacity/2, 5*time.Second)
	m.latencies, m.refusalDelays = nil, nil
	m.offerLoad(capacity/2, time.Second)
	require.Empty(t, m.refusalDelays)
	require.Less(t, slices.Max(m.latencies), 100*time.Millisecond)
}

func TestStalledCallsDoNotHideTheEndOfCongestion(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	m.stuckInterval, m.lateLatency = 1, 1500*time.Millisecond
	m.offerLoad(2000, 5*time.Second)
	m.lateLatency = 0
	m.offerLoad(2000, time.Second)
	m.stuckInterval = 0
	m.offerLoad(2000, time.Second)
	m.refusalDelays = nil
	m.offerLoad(2000, 5*time.Second)
	require.Empty(t, m.refusalDelays)
}
