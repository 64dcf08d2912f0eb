package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

func (m *admissionModel) resetAllResults() {
	m.resetResults()
	m.reads.resetResults()
}

func (m *admissionModel) countSlowCalls(maxLatency time.Duration) int {
	return len(slices.DeleteFunc(slices.Clone(m.latencies), func(latency time.Duration) bool { return latency <= maxLatency }))
}

// offerSuddenReads returns the number of transfers that take over twice usualP99 in the first 3 s of reads at three times capacity.
func (m *admissionModel) offerSuddenReads(writeRate, readRate, capacity int) (slowCount int, usualP99 time.Duration) {
	m.offerMixedLoad(writeRate, readRate, 3*time.Second)
	m.resetAllResults()
	m.offerMixedLoad(writeRate, readRate, time.Second)
	usualP99 = m.getP99()
	m.resetAllResults()
	m.offerMixedLoad(writeRate, 3*capacity, 3*time.Second)
	return m.countSlowCalls(2 * usualP99), usualP99
}

func TestReadsAtThreeTimesCapacitySpareTransfers(t *testing.T) {
	const capacity = 100_000
	for _, latency := range []time.Duration{10 * time.Millisecond, 30 * time.Millisecond} {
		for _, rates := range [][2]int{{2_000, 0}, {2_000, 4_000}, {20_000, 40_000}} {
			t.Run(fmt.Sprint(latency, rates), func(t *testing.T) {
				m, writeRate, readRate := newAdmissionModel(t, capacity), rates[0], rates[1]
				m.latency = latency
				slowCount, usualP99 := m.offerSuddenReads(writeRate, readRate, capacity)
				require.Less(t, slowCount, writeRate/2, "only the transfers of half a second may be slow")
				require.Empty(t, m.refusalDelays)

				m.resetAllResults()
				m.offerMixedLoad(writeRate, 3*capacity, 4*time.Second)
				t.Logf("usualP99=%s slowDuration=%dms p99=%s readGoodput=%d", usualP99, 1000*slowCount/writeRate, m.getP99(), len(m.reads.latencies)/4)
				require.Empty(t, m.refusalDelays)
				require.LessOrEqual(t, m.getP99(), 2*usualP99)
				require.Greater(t, len(m.reads.latencies)/4, (capacity-writeRate)*80/100)
				require.Less(t, slices.Max(m.reads.refusalDelays), 200*time.Millisecond)

				m.offerMixedLoad(writeRate, readRate, time.Second)
				m.resetAllResults()
				m.offerMixedLoad(writeRate, readRate, 2*time.Second)
				require.Zero(t, len(m.reads.refusalDelays)+m.reads.queue.yieldingCount)
				m.reads.requireDrained(t)
			})
		}
	}
}

// runGradualOverload leaves the results of 65 s of the overload in m.
func runGradualOverload(t *testing.T) (m *admissionModel, usualP99 time.Duration) {
	m = newAdmissionModel(t, 20_000)
	m.latency = 20 * time.Millisecond
	m.offerMixedLoad(2_000, 10_000, time.Second)
	usualP99 = m.getP99()
	for readRate := 10_000; readRate < 30_000; readRate += 2_000 {
		m.offerMixedLoad(2_000, readRate, time.Second)
	}
	m.offerMixedLoad(2_000, 30_000, 2*time.Second)
	m.resetAllResults()
	m.offerMixedLoad(2_000, 30_000, 65*time.Second)
	return m, usualP99
}

func TestGradualOverloadByReadsSparesTransfers(t *testing.T) {
	m, usualP99 := runGradualOverload(t)
	require.Less(t, m.countSlowCalls(2*usualP99), 2_000*3/2, "only the transfers of one measurement of the capacity may be slow")
}

func TestReadsOnAnotherGatewaySpareTransfers(t *testing.T) { checkRemoteOverload(t, time.Second) }

func checkRemoteOverload(t *testing.T, onsetDuration time.Duration) {
	m := newAdmissionModel(t, 20_000)
	m.latency = 20 * time.Millisecond
	remote := m.addGateway(m.reads.class)
	m.peer = &admissionModel{peer: m, peerTransferRate: 2_000}
	remote.queue = NewScheduler[*item](m.loop, protocol.Timing{}, m.peer)
	m.offerLoadBeside(2_000, time.Second, func() { remote.submitItems(10) })
	usualP99 := m.getP99()
	m.offerLoadBeside(2_000, onsetDuration, func() { remote.submitItems(300) })
	m.resetResults()
	m.offerLoadBeside(2_000, 6*time.Second, func() { remote.submitItems(300) })
	require.LessOrEqual(t, m.getP99(), 2*usualP99, "the p99 after the onset")
	require.NotEmpty(t, remote.refusalDelays)
}

func TestFailoverRefusesNoRead(t *testing.T) {
	for _, loadDuration := range []time.Duration{0, 200 * time.Millisecond, 3 * time.Second} {
		m := newAdmissionModel(t, 84_000)
		m.offerMixedLoad(25_000, 50_000, loadDuration)
		m.busyUntil = m.loop.Now() + 500*time.Millisecond
		for range 60 {
			m.offerMixedLoad(25_000, 50_000, 100*time.Millisecond)
			require.Zero(t, m.reads.queue.yieldingCount, "loadDuration=%s", loadDuration)
		}
		require.Zero(t, len(m.refusalDelays)+len(m.reads.refusalDelays), "loadDuration=%s", loadDuration)
	}
}

func TestReadsWithoutTransfersDoNotYield(t *testing.T) {
	m := newAdmissionModel(t, 20_000)
	m.offerMixedLoad(0, 60_000, 4*time.Second)
	require.NotEmpty(t, m.reads.refusalDelays)
	require.Zero(t, m.reads.queue.yieldingCount)
}

// These reads fit at twice their unloaded latency.
func TestStallAfterARiseOfReadsRefusesNone(t *testing.T) {
	m := newAdmissionModel(t, 1_000_000)
	m.reads.cluster, m.reads.capacity, m.reads.latency, m.reads.latencyPerItem = m.reads, 1_000_000, 20*time.Millisecond, 17*time.Microsecond
	m.offerMixedLoad(2_000, 1_000, 2*time.Second)
	m.reads.busyUntil = m.loop.Now() + 200*time.Millisecond
	m.offerMixedLoad(2_000, 30_000, time.Second)
	m.offerMixedLoad(2_000, 30_000, 20*time.Second)
	require.Zero(t, len(m.reads.refusalDelays))
	require.Zero(t, m.reads.queue.yieldingCount)
}

// These reads fit only at over three times their unloaded latency.
func TestOrdinaryReadsThatStartSuddenlyAreNotRefused(t *testing.T) {
	for writeRate, peerTransferRate := range map[int]int{10_000: 0, 1_000: 10_000} {
		m := newAdmissionModel(t, 1_000_000)
		m.peerTransferRate = peerTransferRate
		m.reads.cluster, m.reads.capacity, m.reads.latency, m.reads.latencyPerItem = m.reads, 1_000_000, 10*time.Millisecond, 18*time.Microsecond
		m.offerMixedLoad(writeRate, 1_000, 2*time.Second)
		m.reads.busyUntil = m.loop.Now() + 200*time.Millisecond
		m.offerMixedLoad(writeRate, 40_000, 10*time.Second)
		require.Zero(t, len(m.refusalDelays)+len(m.reads.refusalDelays), "writeRate=%d", writeRate)
	}
}
