package admission

import (
	"slices"
	"time"
)

const (
	// The window is the work that the cluster completes in windowTickCount ticks, measured over
	// historyTickCount ticks. By Little's law, latency at capacity is then windowTickCount ticks.
	// That must exceed the latency of a degraded cluster, and stay below the timeout of an attempt.
	windowTickCount  = 6
	historyTickCount = 20
	minWindowCost    = 512
	// Too much work in flight lowers throughput (journal/gateway-speed.md). The largest window is
	// what the gateway's processors can coordinate in about 100 ms.
	minMaxWindowCost       = 8192
	windowCostPerProcessor = 4096
	// Beyond minMaxWindowCost, the window covers only usualLatencyFactor times the usual latency. More work
	// would wait in the nodes, whose flushes write each of its locks (journal/overload-goodput.md).
	usualLatencyFactor = 2
)

// window estimates how much work may be in flight.
type window struct {
	maxCost int
	// neededShare is the part of windowTickCount ticks that usualLatencyFactor allows.
	neededShare float64
	// served counts all completions, and timely those within windowTickCount ticks of their start.
	served, timely slidingSum
	// peakCost is the maximum of timelyCostByTick, the history of timely.
	timelyCostByTick [historyTickCount]int
	peakCost         int
	// isGrowing means that the window exceeds by half what it was historyTickCount ticks ago.
	isGrowing  bool
	costByTick [historyTickCount]int
}

func newWindow(processorCount int) window {
	return window{
		maxCost:     min(max(minMaxWindowCost, processorCount*windowCostPerProcessor), MaxInFlightCost/2),
		neededShare: 1,
		served:      newSlidingSum(historyTickCount), timely: newSlidingSum(windowTickCount),
	}
}

// getCost takes the larger of two estimates. The mean rate is robust but lags. The peak grows
// within a few round trips, and ignores slow completions: those that arrive as one batch would
// otherwise confirm a window of any size.
func (w *window) getCost() int {
	cost := max(minWindowCost, w.served.total*windowTickCount/historyTickCount, w.peakCost, w.timely.total)
	return min(cost, w.maxCost, max(minMaxWindowCost, int(float64(cost)*w.neededShare)))
}

// setUsualLatency ignores a latency of zero, which has not been measured.
func (w *window) setUsualLatency(latency, tickInterval time.Duration) {
	if latency > 0 {
		w.neededShare = float64(usualLatencyFactor*latency) / float64(windowTickCount*tickInterval)
	}
}

func (w *window) recordCompletion(cost, startTick, tick int) {
	w.served.addValue(tick, cost)
	if tick-startTick < windowTickCount {
		w.timely.addValue(tick, cost)
	}
}

func (w *window) beginTick(tick int) {
	index := tick % historyTickCount
	w.timelyCostByTick[index] = w.timely.total
	w.peakCost = slices.Max(w.timelyCostByTick[:])
	w.isGrowing = 2*w.getCost() > 3*max(minWindowCost, w.costByTick[index])
	w.costByTick[index] = w.getCost()
	w.served.beginTick(tick)
	w.timely.beginTick(tick)
}

// assumeCapacity sizes the window for costPerTick, for the next historyTickCount ticks.
func (w *window) assumeCapacity(tick, costPerTick int) {
	timelyCost := &w.timelyCostByTick[tick%historyTickCount]
	*timelyCost = max(*timelyCost, costPerTick*windowTickCount)
}
