package background_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	mebibyte  = 1 << 20
	stepBytes = 256 << 10
	// stepDuration lets one job reach 500 MiB/s.
	stepDuration = 500 * time.Microsecond
)

// model is a process whose online latency rises in proportion to the background rate above spareRate.
type model struct {
	world *simworld.World
	loop  eventloop.Loop
	pacer *background.Pacer
	// baseLatency is zero without online work. Rates are in MiB/s.
	baseLatency           time.Duration
	spareRate, onlineRate float64
	recentRate            float64
	latencies             []time.Duration
	doneBytes             [background.ClassCount]int
}

func newModel(t *testing.T, spareRate float64) *model {
	world := simworld.New(1)
	t.Cleanup(world.Close)
	m := &model{world: world, loop: world.NewProcess("node"), baseLatency: 10 * time.Millisecond, spareRate: spareRate}
	m.pacer = background.NewPacer(m.loop)
	eventloop.Repeat(m.loop, time.Millisecond, func() {
		if m.recentRate *= 0.95; m.baseLatency > 0 {
			latency := time.Duration(float64(m.baseLatency) * (0.5 + m.loop.GetRandom().Float64()) * max(1, m.recentRate/m.spareRate))
			m.latencies = append(m.latencies, latency)
			m.pacer.RecordLatency(background.SignalWrite, latency, int(m.onlineRate*mebibyte/1000))
		}
	})
	world.RunFor(time.Second)
	return m
}

// startJob runs steps one after the other, without end.
func (m *model) startJob(class background.Class) {
	m.pacer.Schedule(class, stepBytes, func() {
		m.doneBytes[class] += stepBytes
		m.recentRate += 50.0 * stepBytes / mebibyte
		m.loop.After(stepDuration, func() { m.startJob(class) })
	})
}

// measureFor returns the rate of each class and the p99 of the online work.
func (m *model) measureFor(duration time.Duration) (rates [background.ClassCount]float64, p99 time.Duration) {
	m.doneBytes, m.latencies = [background.ClassCount]int{}, []time.Duration{0}
	m.world.RunFor(duration)
	for class, byteCount := range m.doneBytes {
		rates[class] = float64(byteCount) / mebibyte / duration.Seconds()
	}
	slices.Sort(m.latencies)
	return rates, m.latencies[len(m.latencies)*99/100]
}

func TestRateFollowsSpareCapacity(t *testing.T) {
	for _, spareRate := range []float64{30, 100, 300} {
		m := newModel(t, spareRate)
		_, normalP99 := m.measureFor(2 * time.Second)
		m.startJob(background.ClassReplication)
		rates, p99 := m.measureFor(30 * time.Second)
		t.Logf("spare_rate=%.0f rate=%.0f p99=%s normal_p99=%s", spareRate, rates[0], p99, normalP99)
		require.Less(t, p99, normalP99*5/4)
		require.Greater(t, rates[background.ClassReplication], 0.6*spareRate)
	}
}

func TestNoLimitWithoutOnlineWork(t *testing.T) {
	m := newModel(t, 1)
	m.startJob(background.ClassRequest)
	m.world.RunFor(time.Second)
	require.Positive(t, m.pacer.GetStatistics().BytesPerSecond)

	m.baseLatency = 0
	m.world.RunFor(time.Second)
	rates, _ := m.measureFor(time.Second)
	require.Greater(t, rates[background.ClassRequest], 400.0)

	m.baseLatency = 10 * time.Millisecond
	m.world.RunFor(200 * time.Millisecond)
	rates, _ = m.measureFor(time.Second)
	require.Less(t, rates[background.ClassRequest], 20.0)
}

func TestEveryClassAdvancesWithoutSpareCapacity(t *testing.T) {
	m := newModel(t, 0.001)
	m.onlineRate = 35
	for class := range background.ClassCount {
		m.startJob(class)
	}
	m.world.RunFor(time.Second)
	rates, _ := m.measureFor(10 * time.Second)
	require.InEpsilonSlice(t, []float64{40, 20, 10}, rates[:], 0.2, "twice the online rate, divided by the weights")
}

func TestRateRecoversAfterOnlineLatencyRisesByItself(t *testing.T) {
	m := newModel(t, 100)
	m.startJob(background.ClassReplication)
	m.world.RunFor(5 * time.Second)
	m.baseLatency *= 5
	m.world.RunFor(10 * time.Second)
	rates, _ := m.measureFor(5 * time.Second)
	require.Greater(t, rates[background.ClassReplication], 60.0)
}

func TestStepsStartInOrderWithinMaxDelay(t *testing.T) {
	m := newModel(t, 1)
	var started []int
	for index := range 1000 {
		m.pacer.Schedule(background.ClassRequest, mebibyte, func() { started = append(started, index) })
	}
	m.world.RunFor(background.MaxDelay - 10*time.Millisecond)
	require.Less(t, len(started), 10)
	m.world.RunFor(20 * time.Millisecond)
	require.Len(t, started, 1000)
	require.True(t, slices.IsSorted(started))
}

// Steps that start only because of MaxDelay can exceed the whole rate.
func TestRepairKeepsItsShareBesideOverdueSteps(t *testing.T) {
	m := newModel(t, 0.001)
	m.startJob(background.ClassReplication)
	for range 32 {
		m.startJob(background.ClassRequest)
	}
	m.world.RunFor(time.Second)
	rates, _ := m.measureFor(10 * time.Second)
	require.Greater(t, rates[background.ClassReplication], 0.9*16*4/7)
}
