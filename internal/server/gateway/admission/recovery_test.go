package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newBatchingModel has a cluster whose latency rises long before its capacity: to 3.3 times the unloaded one at 70% of it.
func newBatchingModel(t *testing.T, capacity int, latency time.Duration) *admissionModel {
	m := newAdmissionModel(t, 100*capacity)
	m.latency, m.latencyPerItem = latency, time.Second/time.Duration(capacity)
	return m
}

func TestOverloadEndsWithItsCauseBesideAnotherIdentity(t *testing.T) {
	const capacity = 30_000
	for _, latency := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond} {
		for _, factor := range []int{2, 10} {
			t.Run(fmt.Sprint(latency, factor), func(t *testing.T) {
				m := newBatchingModel(t, capacity, latency)
				polite := m.addClient(Class{Identity: "branch"})
				offerLoad := func(rate int, duration time.Duration) {
					m.offerLoadBeside(rate, duration, func() { polite.submitItems(1) })
				}
				offerLoad(capacity/50, 2*time.Second)
				usualP99 := polite.getP99()
				offerLoad(factor*capacity, 2*time.Second)
				polite.latencies = nil
				offerLoad(factor*capacity, 4*time.Second)
				require.LessOrEqual(t, polite.getP99(), max(2*usualP99, usualP99+10*time.Millisecond))
				offerLoad(capacity*7/10, 2*time.Second)
				m.resetResults()
				offerLoad(capacity*7/10, 6*time.Second)
				require.Zero(t, len(m.refusalDelays)+len(polite.refusalDelays))
			})
		}
	}
}

func TestReadOverloadEndsWithItsCause(t *testing.T) {
	const capacity = 100_000
	m := newAdmissionModel(t, capacity)
	m.reads.cluster, m.reads.capacity, m.reads.latency, m.reads.latencyPerItem = m.reads, 100*capacity, 10*time.Millisecond, time.Second/capacity
	m.offerMixedLoad(1_000, 2_000, 2*time.Second)
	m.offerMixedLoad(1_000, capacity*3/2, 4*time.Second)
	require.NotEmpty(t, m.reads.refusalDelays)
	m.offerMixedLoad(1_000, capacity*7/10, 2*time.Second)
	m.reads.resetResults()
	m.offerMixedLoad(1_000, capacity*7/10, 5*time.Second)
	require.Zero(t, len(m.refusalDelays)+len(m.reads.refusalDelays))
}

// The load stays the same, so only the cluster's rate shows that the cause has ended.
func TestOverloadEndsWhenTheClusterRecovers(t *testing.T) {
	const capacity = 30_000
	m := newBatchingModel(t, capacity, 20*time.Millisecond)
	polite := m.addClient(Class{Identity: "branch"})
	offerLoad := func(duration time.Duration) {
		m.offerLoadBeside(capacity*7/10, duration, func() { polite.submitItems(1) })
	}
	offerLoad(2 * time.Second)
	m.latencyPerItem *= 3
	offerLoad(15 * time.Second)
	require.NotEmpty(t, m.refusalDelays)
	m.latencyPerItem /= 3
	offerLoad(3 * time.Second)
	m.resetResults()
	offerLoad(5 * time.Second)
	require.Zero(t, len(m.refusalDelays)+len(polite.refusalDelays))
}

func TestRetriesWithShortTimeoutsEndAfterAPause(t *testing.T) {
	const capacity, rate = 30_000, 18_000
	m := newBatchingModel(t, capacity, 20*time.Millisecond)
	m.timeout, m.retryCount = 230*time.Millisecond, 10
	m.offerLoad(rate, 2*time.Second)
	require.Empty(t, m.refusalDelays)
	m.busyUntil = m.loop.Now() + 2*time.Second
	m.offerLoad(rate, 6*time.Second)
	m.resetResults()
	m.offerLoad(rate, 2*time.Second)
	require.Zero(t, len(m.refusalDelays))
	require.InEpsilon(t, 2*rate, len(m.latencies), 0.05)
}

func TestCallsWithShortTimeoutsFinishInAnOverload(t *testing.T) {
	const capacity = 10_000
	m := newAdmissionModel(t, capacity)
	m.timeout = 200 * time.Millisecond
	m.offerLoad(5*capacity, 2*time.Second)
	m.resetResults()
	firstCount := m.startedCount
	m.offerLoad(5*capacity, 4*time.Second)
	require.Greater(t, len(m.latencies), 4*capacity*95/100)
	require.Greater(t, len(m.latencies), (m.startedCount-firstCount)*99/100, "started calls that were served in time")
}

func TestSlowPagesDelayNoLookupOfTheirIdentity(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	pages := m.addClient(Class{Kind: KindPage})
	pages.cluster, pages.capacity = pages, 2_000
	for range 1200 {
		pages.submitItems(50)
		m.offerMixedLoad(1_000, 20_000, 5*time.Millisecond)
	}
	require.NotEmpty(t, pages.refusalDelays)
	require.Greater(t, len(pages.latencies), 5*pages.capacity)
	require.Zero(t, len(m.refusalDelays)+len(m.reads.refusalDelays))
	require.Less(t, slices.Max(m.reads.latencies), 2*modelLatency)
}

// Separate machines have a latency that varies, and pauses. The load begins at once, beside a second identity.
func TestNormalLoadOnNoisyMachinesIsNotRefused(t *testing.T) {
	for seed := range uint64(4) {
		const rate = 20_000
		m, random := newAdmissionModel(t, 8*rate), rand.New(rand.NewPCG(seed, 0))
		polite, pages := m.addClient(Class{Identity: "branch"}), m.addClient(Class{Kind: KindPage})
		for range 100 {
			if m.latency = time.Duration(20+random.IntN(31)) * time.Millisecond; random.IntN(8) == 0 {
				m.busyUntil = max(m.busyUntil, m.loop.Now()+time.Duration(random.IntN(250))*time.Millisecond)
			}
			for range 20 {
				polite.submitItems(1)
				pages.submitItems(2 * rate / 200)
				m.offerMixedLoad(rate, 2*rate, 5*time.Millisecond)
			}
			for _, current := range m.queue.flows {
				require.False(t, current.isYielding, "seed=%d class=%v", seed, current.Class)
			}
		}
		require.Zero(t, len(m.refusalDelays)+len(m.reads.refusalDelays)+len(pages.refusalDelays)+len(polite.refusalDelays), "seed=%d", seed)
	}
}
