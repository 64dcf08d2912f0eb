package admission

import (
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
		require.LessOrEqual(t, m.queue.GetActiveCost(), m.queue.window.maxCost)
	}
}
