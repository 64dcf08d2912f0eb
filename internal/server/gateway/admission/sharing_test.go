package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// addClient returns a model that submits jobs of class to the queue and the cluster of m.
func (m *admissionModel) addClient(class Class) *admissionModel {
	return &admissionModel{world: m.world, loop: m.loop, queue: m.queue, cluster: m.cluster, class: class}
}

// offerLoadBeside offers rate from m, and calls submitOther every 5 ms.
func (m *admissionModel) offerLoadBeside(rate int, duration time.Duration, submitOther func()) {
	for range duration / (5 * time.Millisecond) {
		submitOther()
		m.offerLoad(rate, 5*time.Millisecond)
	}
}

func (m *admissionModel) getP99() time.Duration {
	return slices.Sorted(slices.Values(m.latencies))[len(m.latencies)*99/100]
}

func TestBulkWorkUsesWhatOnlineCallsLeave(t *testing.T) {
	for _, capacity := range []int{20_000, 100_000} {
		for _, bulkIdentity := range []string{"", "payroll"} {
			m := newAdmissionModel(t, capacity)
			m.latency = 30 * time.Millisecond
			m.offerLoad(2_000, time.Second)
			usualP99 := m.getP99()
			m.resetResults()
			bulk, submittedCount := m.addClient(Class{Identity: bulkIdentity, Kind: KindBulkWrite}), 0
			m.offerLoadBeside(2_000, 8*time.Second, func() {
				if submittedCount-len(bulk.latencies) < 20_000 {
					bulk.submitItems(10_000)
					submittedCount += 10_000
				}
			})
			t.Logf("capacity=%d usualP99=%s p99=%s bulkRate=%d", capacity, usualP99, m.getP99(), len(bulk.latencies)/8)
			require.Zero(t, len(m.refusalDelays)+len(bulk.refusalDelays))
			require.LessOrEqual(t, m.getP99(), 2*usualP99)
			require.Greater(t, len(bulk.latencies)/8, (capacity-2_000)*70/100)
			m.requireDrained(t)
		}
	}
}

func TestOverloadOfOneIdentitySparesAnother(t *testing.T) {
	m := newAdmissionModel(t, 20_000)
	m.latency = 30 * time.Millisecond
	other := m.addClient(Class{Identity: "other"})
	overload := func() { other.submitItems(300) }
	m.offerLoad(2_000, time.Second)
	usualP99 := m.getP99()
	m.offerLoadBeside(2_000, 4*time.Second, overload)
	require.Empty(t, m.refusalDelays)
	m.resetResults()
	other.resetResults()
	m.offerLoadBeside(2_000, 6*time.Second, overload)
	t.Logf("usualP99=%s p99=%s otherRate=%d", usualP99, m.getP99(), len(other.latencies)/6)
	require.Empty(t, m.refusalDelays)
	require.LessOrEqual(t, m.getP99(), 2*usualP99)
	require.Greater(t, len(other.latencies)/6, 18_000*80/100)

	normalLoad := func() { other.submitItems(75) }
	m.offerLoadBeside(2_000, 2*time.Second, normalLoad)
	other.resetResults()
	m.offerLoadBeside(2_000, 3*time.Second, normalLoad)
	require.Empty(t, other.refusalDelays, "the overload ends by itself")
	m.requireDrained(t)
}

func TestOverloadedIdentitiesGetEqualThroughput(t *testing.T) {
	m := newAdmissionModel(t, 10_000)
	other := m.addClient(Class{Identity: "other"})
	m.offerLoadBeside(8_000, 5*time.Second, func() { other.submitItems(250) })
	m.resetResults()
	other.resetResults()
	m.offerLoadBeside(8_000, 4*time.Second, func() { other.submitItems(250) })
	require.InDelta(t, 5_000, len(m.latencies)/4, 500)
	require.InDelta(t, 5_000, len(other.latencies)/4, 500)
	m.requireDrained(t)
	require.Empty(t, m.queue.flows)
}

func TestItemsOfABlockedKeyHoldNoWindow(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	blocked := m.addClient(m.class)
	blocked.keyHash = blockedKeyHash
	m.offerLoadBeside(200, time.Second, func() { blocked.submitItems(50) })
	require.Empty(t, m.refusalDelays)
	m.resetResults()
	m.offerLoadBeside(200, 7*time.Second, func() { blocked.submitItems(50) })
	require.Empty(t, m.refusalDelays)
	require.Less(t, slices.Max(m.latencies), 2*modelLatency)
	m.requireDrained(t)
	require.Zero(t, m.queue.keyBuckets[blockedKeyHash].inFlightCost)
}

func TestAbandonedJobStartsNoFurtherItem(t *testing.T) {
	m := newAdmissionModel(t, 3_000)
	m.submitItems(10_000)
	m.world.RunFor(time.Second)
	m.isAbandoned = true
	startedCount := m.startedCount
	m.requireDrained(t)
	require.Equal(t, startedCount, m.startedCount)
	require.Len(t, m.refusalDelays, 10_000-startedCount)
}

func TestStepFromIdleCausesNoRefusal(t *testing.T) {
	for _, latency := range []time.Duration{30, 100, 200, 240} {
		m := newAdmissionModel(t, 60_000)
		m.latency = latency * time.Millisecond
		m.offerLoad(25_000, 5*time.Second)
		m.requireDrained(t)
		require.Zero(t, len(m.refusalDelays), "latency=%s", m.latency)
	}
}

func TestHighRateAtAHighLatencyCausesNoRefusal(t *testing.T) {
	m := newAdmissionModel(t, 400_000)
	m.latency = 80 * time.Millisecond
	m.offerLoad(200_000, 3*time.Second)
	m.requireDrained(t)
	require.Zero(t, len(m.refusalDelays))
}

func TestYieldingDoesNotProlongAnOverload(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	m.latency, m.latencyPerItem = 10*time.Millisecond, 15*time.Microsecond
	m.reads.class.Identity = "other"
	m.offerMixedLoad(48_000, 200, 4*time.Second)
	m.offerMixedLoad(100_000, 200, 4*time.Second)
	require.NotEmpty(t, m.refusalDelays)
	m.offerMixedLoad(48_000, 200, 3*time.Second)
	m.resetResults()
	m.offerMixedLoad(48_000, 200, 4*time.Second)
	require.Zero(t, len(m.refusalDelays))
}

// repeatJobs keeps pendingCost of jobs of jobCost unfinished. Call the result every few milliseconds.
func (m *admissionModel) repeatJobs(jobCost, pendingCost int) func() {
	submittedCount := 0
	return func() {
		for ; submittedCount-len(m.latencies)-len(m.refusalDelays) < pendingCost; submittedCount += jobCost {
			m.submitItems(jobCost)
		}
	}
}

// addGateway returns the model of a second gateway of the cluster of m.
func (m *admissionModel) addGateway(class Class) *admissionModel {
	m.peer = m.addClient(class)
	m.peer.peer = m
	m.peer.queue = NewScheduler[*item](m.loop, protocol.Timing{}, m.peer)
	return m.peer
}

func TestHeavyWorkYieldsOnAnyGateway(t *testing.T) {
	const capacity, onlineRate = 40_000, 2_000
	for name, test := range map[string]struct {
		isRemote             bool
		kind                 Kind
		jobCost, pendingCost int
	}{
		"batches on another gateway":                    {true, KindBulkWrite, 10_000, 20_000},
		"online calls that are never refused":           {false, KindTransfer, 100, 6_000},
		"online calls that wait on another gateway":     {true, KindTransfer, 100, 12_000},
		"one batch at a time, beside an idle bulk flow": {false, KindBulkWrite, 10_000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			m := newAdmissionModel(t, capacity)
			m.latency = 20 * time.Millisecond
			heavy, idle := m.addClient(Class{Identity: "other", Kind: test.kind}), m.addClient(Class{Kind: KindBulkWrite})
			if test.isRemote {
				heavy = m.addGateway(heavy.class)
			}
			m.offerLoad(onlineRate, time.Second)
			usualP99, submitHeavy := m.getP99(), heavy.repeatJobs(test.jobCost, test.pendingCost)
			m.offerLoadBeside(onlineRate, 4*time.Second, submitHeavy)
			m.resetResults()
			idle.submitItems(1)
			firstCount := len(heavy.latencies)
			m.offerLoadBeside(onlineRate, 4*time.Second, submitHeavy)
			require.Empty(t, m.refusalDelays)
			require.LessOrEqual(t, m.getP99(), 2*usualP99)
			require.Greater(t, (len(heavy.latencies)-firstCount)/4, (capacity-onlineRate)*70/100)
		})
	}
}

// A gateway that measured the baseline beside the other's batches would raise its target with each probe.
func TestBatchesOnTwoGatewaysKeepTheirTarget(t *testing.T) {
	m := newBatchingModel(t, 40_000, 20*time.Millisecond)
	local, remote := m.addClient(Class{Kind: KindBulkWrite}), m.addGateway(Class{Kind: KindBulkWrite})
	m.offerLoad(2_000, time.Second)
	usualP99, submitLocal, submitRemote := m.getP99(), local.repeatJobs(2_000, 6_000), remote.repeatJobs(2_000, 6_000)
	m.offerLoadBeside(2_000, 2*time.Second, submitLocal)
	submitBoth := func() { submitLocal(); submitRemote() }
	m.offerLoadBeside(2_000, 15*time.Second, submitBoth)
	m.resetResults()
	m.offerLoadBeside(2_000, 5*time.Second, submitBoth)
	require.LessOrEqual(t, m.getP99(), 2*usualP99)
}

func TestIdentityDoesNotYieldToItselfOnAnotherGateway(t *testing.T) {
	m := newAdmissionModel(t, 20_000)
	overloaded := m.addGateway(m.class)
	m.offerLoadBeside(200, 4*time.Second, func() { overloaded.submitItems(300) })
	require.True(t, overloaded.queue.findFlow(m.class).demand.isExcessive())
	require.Zero(t, overloaded.queue.yieldingCount)
}

func TestBulkWorkYieldsOnlyWhileOnlineCallsAreExpected(t *testing.T) {
	for interval, isYieldExpected := range map[time.Duration]bool{5 * time.Millisecond: false, time.Second: true} {
		m := newAdmissionModel(t, 100_000)
		for range 3 {
			m.submitItems(1)
			m.world.RunFor(interval)
		}
		m.world.RunFor(250 * time.Millisecond)
		m.addClient(Class{Kind: KindBulkWrite}).submitItems(10_000)
		m.world.RunFor(time.Millisecond)
		require.Equal(t, isYieldExpected, m.queue.findFlow(Class{Kind: KindBulkWrite}).isYielding, "interval=%s", interval)
	}
}

func TestOversizedBatchesRefuseNoOtherIdentity(t *testing.T) {
	m := newAdmissionModel(t, 20_000)
	for _, identity := range []string{"payroll", "pensions"} {
		m.class = Class{Identity: identity, Kind: KindBulkWrite}
		m.submitItems(2 * MaxQueuedCost)
		m.class = Class{Identity: "cards"}
		for range 20 {
			m.world.RunFor(20 * time.Millisecond)
			m.submitItems(1)
		}
	}
	m.world.RunFor(100 * time.Millisecond)
	require.Empty(t, m.refusalDelays)
	require.True(t, m.queue.RefuseEarly(Class{Identity: "payroll", Kind: KindBulkWrite}, 1))
}

func TestIdleGatewayStartsWithTheWindowOfItsPeer(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	m.latency, m.peerTransferRate = 50*time.Millisecond, 20_000
	m.offerMixedLoad(0, 0, 2*time.Second)
	m.submitItems(6_000)
	m.offerMixedLoad(20_000, 0, 2*time.Second)
	require.Empty(t, m.refusalDelays)
	require.Less(t, slices.Max(m.latencies), 3*m.latency)
}
