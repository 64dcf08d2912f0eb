package client

import (
	"math"
	"slices"
	"sync"
)

const (
	// A period has ticksPerGateway ticks for each gateway. A slow gateway gets one tick of the period, which measures it.
	ticksPerGateway = 16
	// A gateway is slow if its latency exceeds the median's by slowGatewayFactor. At least half are not slow, and at least two.
	slowGatewayFactor = 1.1
	// No gateway with a latency of up to minSlowTickCount is slow, because one sample per tick cannot resolve it.
	minSlowTickCount = 1
	// latencyPeriodCount is about the number of periods that gatewayLatency.mean covers.
	latencyPeriodCount = 4
)

// gatewaySchedule assigns a gateway to each tick of a client. It is safe for concurrent use.
type gatewaySchedule struct {
	mutex     sync.Mutex
	latencies []gatewayLatency
	// isOutranked marks the gateways whose rank is not the one that takes new calls. They do not count toward the median.
	isOutranked []bool
	// fastIndexes lists the gateways that are not slow during periodNumber. It is empty if ticks have no gateway.
	fastIndexes  []int
	periodNumber uint64
}

// gatewayLatency estimates the latency of a gateway by Little's law, so that calls need no clock reading.
type gatewayLatency struct {
	// inFlightSum adds up the calls in flight at each tick of the period, and finishedCount those that finished in it.
	inFlightSum, finishedCount int64
	// mean is in ticks. It is infinite until a period has finished a call, and after one that has not.
	mean float64
}

func newGatewaySchedule(gatewayCount int) *gatewaySchedule {
	return &gatewaySchedule{latencies: slices.Repeat([]gatewayLatency{{mean: math.Inf(1)}}, gatewayCount), isOutranked: make([]bool, gatewayCount)}
}

// recordTick adds one tick of one stream.
func (g *gatewaySchedule) recordTick(gatewayIndex int, inFlightCount, finishedCount int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.latencies[gatewayIndex].inFlightSum += inFlightCount
	g.latencies[gatewayIndex].finishedCount += finishedCount
}

func (g *gatewaySchedule) setOutranked(gatewayIndex int, isOutranked bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isOutranked[gatewayIndex] = isOutranked
}

// getGatewayIndex returns the gateway of the tick with tickNumber, unless the median latency is unknown.
func (g *gatewaySchedule) getGatewayIndex(tickNumber uint64) (index int, isAssigned bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	gatewayCount := uint64(len(g.latencies))
	periodNumber, offset := tickNumber/(ticksPerGateway*gatewayCount), tickNumber%(ticksPerGateway*gatewayCount)
	if periodNumber > g.periodNumber {
		g.periodNumber = periodNumber
		g.findFastGateways()
	}
	switch {
	case len(g.fastIndexes) == 0:
		return 0, false
	case offset < gatewayCount:
		return int(offset), true
	default:
		return g.fastIndexes[offset%uint64(len(g.fastIndexes))], true
	}
}

func (g *gatewaySchedule) findFastGateways() {
	means := make([]float64, 0, len(g.latencies))
	for index := range g.latencies {
		if g.latencies[index].endPeriod(); !g.isOutranked[index] {
			means = append(means, g.latencies[index].mean)
		}
	}
	if g.fastIndexes = g.fastIndexes[:0]; len(means) == 0 {
		return
	}
	slices.Sort(means)
	median := means[min(max((len(means)-1)/2, 1), len(means)-1)]
	if math.IsInf(median, 1) {
		return
	}
	for index, latency := range g.latencies {
		if latency.mean <= max(slowGatewayFactor*median, minSlowTickCount) {
			g.fastIndexes = append(g.fastIndexes, index)
		}
	}
}

func (l *gatewayLatency) endPeriod() {
	mean := math.Inf(1)
	if l.finishedCount > 0 {
		if mean = float64(l.inFlightSum) / float64(l.finishedCount); !math.IsInf(l.mean, 1) {
			mean = l.mean + (mean-l.mean)/latencyPeriodCount
		}
	}
	*l = gatewayLatency{mean: mean}
}
