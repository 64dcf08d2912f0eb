package admission

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// admissionModel drives a Scheduler, in simulated time, against a cluster that serves
// capacity items per second in arrival order, with a fixed latency on top.
type admissionModel struct {
	world *simworld.World
	loop  *simworld.Process
	queue *Scheduler[*item]
	// class, keyHash and isAbandoned apply to the submitted jobs.
	class       Class
	keyHash     uint32
	isAbandoned bool
	// A call has timeout, unless that is zero. The client repeats a failed one retryCount times.
	timeout    time.Duration
	retryCount int
	// onlineMask is the latest one that the queues have published, and peer the model of another gateway.
	onlineMask uint64
	peer       *admissionModel
	// maxWriteCost, unless it is zero, is the limit of the nodes.
	maxWriteCost     int
	peerTransferRate int
	// reads submits lookups. cluster is the model whose fields describe the cluster that serves queue.
	reads, cluster *admissionModel
	capacity       int
	latency        time.Duration
	// latencyPerItem is added to latency for each item in flight, as larger batches do.
	latencyPerItem time.Duration
	// busyUntil is when the cluster will have served every started item.
	busyUntil time.Duration
	// Every stuckInterval-th item gets no answer before its deadline, or one after lateLatency unless that is zero.
	stuckInterval int
	lateLatency   time.Duration
	startedCount  int
	// If isBatching is set, the cluster serves everything that has arrived as one batch, whose items
	// all complete together. nextBatch holds their completions.
	isBatching bool
	nextBatch  []func()

	latencies      []time.Duration
	refusalDelays  []time.Duration
	maxServiceTime time.Duration
	maxHeldCost    int
}

const (
	modelLatency   = 5 * time.Millisecond
	defaultTimeout = 5 * time.Second
)

type item struct {
	cost     int
	deadline time.Duration
	keyHash  uint32
}

func (i *item) GetCost() int               { return i.cost }
func (i *item) GetDeadline() time.Duration { return i.deadline }

func (i *item) GetKeyHash() uint32 { return i.keyHash }

// blockedKeyHash marks items that get no answer before their deadline.
const blockedKeyHash = 7

func newAdmissionModel(t *testing.T, capacity int) *admissionModel {
	world := simworld.New(1)
	t.Cleanup(world.Close)
	loop := world.NewProcess("gateway")
	m := &admissionModel{world: world, loop: loop, capacity: capacity, latency: modelLatency}
	m.cluster, m.queue = m, NewScheduler[*item](loop, protocol.Timing{}, m)
	m.reads = m.addClient(Class{Kind: KindLookup})
	return m
}

func (m *admissionModel) ExchangeOnlineMask(ownMask uint64) uint64 {
	if m.onlineMask = ownMask; m.peer == nil {
		return 0
	}
	return m.peer.onlineMask
}

func (m *admissionModel) GetPeerTransferRate() int { return m.peerTransferRate }

func (m *admissionModel) GetMaxWriteCost() int { return cmp.Or(m.maxWriteCost, MaxInFlightCost) }

func (m *admissionModel) submitItems(itemCount int) { m.submitAttempts(itemCount, m.retryCount) }

func (m *admissionModel) submitAttempts(itemCount, retryCount int) {
	arrivalTime := m.loop.Now()
	submitted := &Job[*item]{ArrivalTime: arrivalTime, Start: m.cluster.startItem, Finish: func(finished *item, refusal error) {
		now := m.loop.Now()
		if retryCount > 0 && (refusal != nil || now >= finished.GetDeadline()) {
			m.loop.After(100*time.Millisecond, func() { m.submitAttempts(1, retryCount-1) })
		}
		if refusal != nil {
			m.refusalDelays = append(m.refusalDelays, now-arrivalTime)
		} else if now < finished.GetDeadline() {
			m.latencies = append(m.latencies, now-arrivalTime)
		}
	}}
	submitted.Class, submitted.IsAbandoned = m.class, func() bool { return m.isAbandoned }
	for range itemCount {
		submitted.Items = append(submitted.Items, &item{cost: 1, deadline: arrivalTime + cmp.Or(m.timeout, defaultTimeout), keyHash: m.keyHash})
	}
	m.loop.Post(func() {
		m.queue.SubmitJob(submitted)
		m.maxHeldCost = max(m.maxHeldCost, m.queue.writes.queuedCost+m.queue.writes.inFlightCost)
	})
}

func (m *admissionModel) startItem(started *item, done func()) {
	now := m.loop.Now()
	if m.startedCount++; started.keyHash == blockedKeyHash || m.stuckInterval > 0 && m.startedCount%m.stuckInterval == 0 {
		m.loop.After(cmp.Or(m.lateLatency, started.GetDeadline()-now), done)
		return
	}
	if m.isBatching {
		if m.nextBatch = append(m.nextBatch, done); len(m.nextBatch) == 1 {
			m.loop.After(max(m.busyUntil-now, m.latency), func() { m.serveBatch(now) })
		}
		return
	}
	m.busyUntil = max(m.busyUntil, now) + time.Second/time.Duration(m.capacity)
	serviceTime := m.busyUntil - now + m.latency
	if m.latencyPerItem > 0 {
		serviceTime += time.Duration(m.getInFlightCost()) * m.latencyPerItem
	}
	m.maxServiceTime = max(m.maxServiceTime, serviceTime)
	m.loop.After(serviceTime, done)
}

func (m *admissionModel) getInFlightCost() int {
	if m.peer != nil && m.peer.queue != nil {
		return m.queue.writes.inFlightCost + m.peer.queue.writes.inFlightCost
	} else if m.class.Kind.IsWrite() {
		return m.queue.writes.inFlightCost
	}
	return m.queue.reads.inFlightCost
}

func (m *admissionModel) serveBatch(firstStartTime time.Duration) {
	batch := m.nextBatch
	m.nextBatch = nil
	duration := time.Duration(len(batch)) * time.Second / time.Duration(m.capacity)
	m.busyUntil = m.loop.Now() + duration
	m.maxServiceTime = max(m.maxServiceTime, m.busyUntil-firstStartTime)
	m.loop.After(duration, func() {
		for _, done := range batch {
			done()
		}
	})
}

func (m *admissionModel) offerLoad(rate int, duration time.Duration) {
	m.offerMixedLoad(rate, 0, duration)
}

func (m *admissionModel) offerMixedLoad(writeRate, readRate int, duration time.Duration) {
	const messagesPerSecond = 200
	for range duration * messagesPerSecond / time.Second {
		m.submitItems(writeRate / messagesPerSecond)
		m.reads.submitItems(readRate / messagesPerSecond)
		m.world.RunFor(time.Second / messagesPerSecond)
	}
}

func (m *admissionModel) resetResults() { m.latencies, m.refusalDelays = nil, nil }

func (m *admissionModel) requireDrained(t *testing.T) {
	m.world.RunFor(defaultTimeout + time.Second)
	require.Empty(t, m.queue.backlogged)
	for _, drained := range m.queue.flows {
		require.Empty(t, drained.jobs)
		require.Equal(t, []int{0, 0, 0, 0}, []int{drained.queuedCost, drained.waitingCost, drained.inFlightCost, drained.active.total})
	}
	require.Equal(t, []int{0, 0, 0, 0}, []int{m.queue.writes.queuedCost, m.queue.reads.queuedCost, m.queue.writes.inFlightCost, m.queue.reads.inFlightCost})
}

func TestAdmissionAtThreeTimesCapacity(t *testing.T) {
	for _, capacity := range []int{2_000, 40_000} {
		m := newAdmissionModel(t, capacity)
		m.offerLoad(3*capacity, 3*time.Second)
		m.resetResults()
		m.offerLoad(3*capacity, 4*time.Second)
		t.Logf("capacity=%d goodput=%d maxLatency=%s maxRefusalDelay=%s maxServiceTime=%s maxHeldCost=%d",
			capacity, len(m.latencies)/4, slices.Max(m.latencies), slices.Max(m.refusalDelays), m.maxServiceTime, m.maxHeldCost)
		require.Greater(t, len(m.latencies), 4*capacity*95/100)
		require.Less(t, slices.Max(m.latencies), 500*time.Millisecond)
		require.Less(t, slices.Max(m.refusalDelays), 200*time.Millisecond)
		require.Less(t, m.maxServiceTime, 400*time.Millisecond)

		m.offerLoad(capacity/2, time.Second)
		m.resetResults()
		m.offerLoad(capacity/2, time.Second)
		require.Empty(t, m.refusalDelays)
		require.Less(t, slices.Max(m.latencies), 50*time.Millisecond)
		m.requireDrained(t)
	}
}

func TestAdmissionSharesCapacityBetweenWritesAndReads(t *testing.T) {
	for name, test := range map[string]struct {
		capacity, writeRate, readRate       int
		areReadsStuck                       bool
		expectedWriteRate, expectedReadRate int
	}{
		"both at three times capacity": {capacity: 90_000, writeRate: 90_000, readRate: 180_000, expectedWriteRate: 60_000, expectedReadRate: 30_000},
		"both on a slow cluster":       {capacity: 9_000, writeRate: 9_000, readRate: 18_000, expectedWriteRate: 6_000, expectedReadRate: 3_000},
		"too many reads":               {capacity: 90_000, writeRate: 20_000, readRate: 250_000, expectedWriteRate: 20_000, expectedReadRate: 70_000},
		"too many writes":              {capacity: 90_000, writeRate: 250_000, readRate: 20_000, expectedWriteRate: 70_000, expectedReadRate: 20_000},
		"reads get no answer":          {capacity: 90_000, writeRate: 60_000, readRate: 20_000, areReadsStuck: true, expectedWriteRate: 60_000},
	} {
		t.Run(name, func(t *testing.T) {
			m := newAdmissionModel(t, test.capacity)
			if test.areReadsStuck {
				m.reads.cluster, m.reads.stuckInterval = m.reads, 1
			}
			m.offerMixedLoad(test.writeRate, test.readRate, 5*time.Second)
			m.resetResults()
			m.reads.resetResults()
			m.offerMixedLoad(test.writeRate, test.readRate, 4*time.Second)
			t.Logf("writeGoodput=%d readGoodput=%d", len(m.latencies)/4, len(m.reads.latencies)/4)
			require.GreaterOrEqual(t, len(m.latencies)/4, test.expectedWriteRate*90/100)
			require.GreaterOrEqual(t, len(m.reads.latencies)/4, test.expectedReadRate*90/100)
			m.requireDrained(t)
			m.reads.requireDrained(t)
		})
	}
}

func TestAdmissionShrinksWindowWhenCompletionsAreBatched(t *testing.T) {
	m := newAdmissionModel(t, 80_000)
	m.isBatching = true
	m.offerLoad(60_000, time.Second)
	m.capacity = 20_000
	m.offerLoad(60_000, 4*time.Second)
	t.Logf("while adapting: maxServiceTime=%s", m.maxServiceTime)
	m.resetResults()
	m.maxServiceTime = 0
	m.offerLoad(60_000, 4*time.Second)
	t.Logf("goodput=%d maxServiceTime=%s", len(m.latencies)/4, m.maxServiceTime)
	require.Greater(t, len(m.latencies), 4*m.capacity*90/100)
	require.Less(t, m.maxServiceTime, 500*time.Millisecond)
	m.requireDrained(t)
}

func TestAdmissionHoldsBurstDuringFailover(t *testing.T) {
	m := newAdmissionModel(t, 150_000)
	m.offerLoad(100_000, time.Second)
	m.busyUntil = m.loop.Now() + 500*time.Millisecond
	m.offerLoad(100_000, 2*time.Second)
	m.requireDrained(t)
	t.Logf("maxLatency=%s maxHeldCost=%d", slices.Max(m.latencies), m.maxHeldCost)
	require.Len(t, m.latencies, 300_000)
}

func TestAdmissionDrainsBacklogWithoutRefusals(t *testing.T) {
	m := newAdmissionModel(t, 28_000)
	m.offerLoad(25_000, time.Second)
	m.busyUntil = m.loop.Now() + 600*time.Millisecond
	m.offerLoad(25_000, 8*time.Second)
	m.requireDrained(t)
	require.Empty(t, m.refusalDelays)
}

// The load doubles as it does when the other gateway fails, while the cluster also becomes slower.
func TestAdmissionKeepsThroughputOfDegradedCluster(t *testing.T) {
	m := newAdmissionModel(t, 40_000)
	m.latency = 50 * time.Millisecond
	m.offerLoad(12_000, 5*time.Second)
	m.latency = 220 * time.Millisecond
	m.offerLoad(24_000, 10*time.Second)
	require.Empty(t, m.refusalDelays)

	m.latency, m.capacity = 100*time.Millisecond, 10_000
	m.offerLoad(30_000, 10*time.Second)
	m.resetResults()
	m.maxServiceTime = 0
	m.offerLoad(30_000, 20*time.Second)
	t.Logf("goodput=%d maxServiceTime=%s", len(m.latencies)/20, m.maxServiceTime)
	require.Greater(t, len(m.latencies), 20*m.capacity*95/100)
	require.Less(t, m.maxServiceTime, 600*time.Millisecond)
	m.requireDrained(t)
}

func TestAdmissionIgnoresStalledItems(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	m.offerLoad(25_000, time.Second)
	m.resetResults()
	m.stuckInterval = 5
	m.offerLoad(25_000, 6*time.Second)
	m.requireDrained(t)
	t.Logf("maxLatency=%s", slices.Max(m.latencies))
	require.Empty(t, m.refusalDelays)
	require.Less(t, slices.Max(m.latencies), 50*time.Millisecond)
}

func TestStalledWritesStayWithinTheLimitOfTheNodes(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	m.maxWriteCost, m.stuckInterval = 4000, 2
	peakCost := 0
	for range 100 {
		m.offerLoad(25_000, 20*time.Millisecond)
		peakCost = max(peakCost, m.queue.writes.inFlightCost)
	}
	require.Greater(t, peakCost, m.maxWriteCost/2)
	require.LessOrEqual(t, peakCost, m.maxWriteCost)
	m.requireDrained(t)
}

func TestAdmissionFeedsFullBatchAndInterleavesOtherJobs(t *testing.T) {
	m := newAdmissionModel(t, 3_000)
	m.submitItems(10_000)
	m.world.RunFor(time.Second)
	isFinished := false
	m.loop.Post(func() {
		m.queue.SubmitJob(&Job[*item]{
			Items: []*item{{cost: 1, deadline: m.loop.Now() + defaultTimeout}}, ArrivalTime: m.loop.Now(), Start: m.startItem,
			Finish: func(_ *item, refusal error) { isFinished = refusal == nil }, IsAbandoned: func() bool { return false },
		})
	})
	m.world.RunFor(500 * time.Millisecond)
	require.True(t, isFinished)
	m.requireDrained(t)
	require.Len(t, m.latencies, 10_000)
	require.Less(t, m.maxServiceTime, 400*time.Millisecond)
}

func TestAdmissionBoundsWorkDuringOutage(t *testing.T) {
	m := newAdmissionModel(t, 100_000)
	m.stuckInterval = 1
	m.submitItems(10_000)
	m.offerLoad(300_000, time.Second)
	m.requireDrained(t)
	require.Less(t, m.maxHeldCost, MaxQueuedCost+10_000)
	require.Len(t, m.refusalDelays, 310_000-m.startedCount)
	require.LessOrEqual(t, slices.Max(m.refusalDelays), defaultTimeout)
}
