package admission

// slidingSum is the total of the values of the most recent ticks.
type slidingSum struct {
	total       int
	valueByTick []int
}

func newSlidingSum(tickCount int) slidingSum { return slidingSum{valueByTick: make([]int, tickCount)} }

// addValue adds value to a tick that the sum still covers.
func (s *slidingSum) addValue(tick, value int) {
	s.total += value
	s.valueByTick[tick%len(s.valueByTick)] += value
}

// beginTick replaces the oldest tick with tick.
func (s *slidingSum) beginTick(tick int) { s.addValue(tick, -s.valueByTick[tick%len(s.valueByTick)]) }
