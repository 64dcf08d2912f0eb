package admission

const (
	// An item is late from lateTickCount ticks on. Completions count for congestionTickCount ticks.
	lateTickCount       = 20
	congestionTickCount = 60
	// minProbeCost may be active in a congested cluster, so that stalled items cannot hide its recovery.
	minProbeCost = 16
)

// congestion tells a slow cluster from an unavailable one, which serves no stalled item, or others quickly. Stalled items
// are the backlog of a slow cluster. If each made room for another, that would grow until all items expire.
type congestion struct{ late, quick slidingSum }

func newCongestion() congestion {
	return congestion{late: newSlidingSum(congestionTickCount), quick: newSlidingSum(congestionTickCount)}
}

func (c *congestion) isCongested() bool { return c.late.total > c.quick.total }

func (c *congestion) recordCompletion(cost, startTick, tick int) {
	if tick-startTick < responsiveTickCount {
		c.quick.addValue(tick, cost)
	} else if tick-startTick >= lateTickCount {
		c.late.addValue(tick, cost)
	}
}

func (c *congestion) beginTick(tick int) {
	c.late.beginTick(tick)
	c.quick.beginTick(tick)
}
