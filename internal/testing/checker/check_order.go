package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/kalden/kalden/evidence"
)

// observation bounds the time at which the oracle reached a timestamp.
type observation struct {
	time      time.Duration
	timestamp uint64
}

// realTimeOrder relates the recorder's clock to timestamps.
type realTimeOrder struct {
	// returned holds timestamps that were reached by their time, and issued those that were issued
	// after their time. After sortObservations both increase in time and in timestamp.
	returned, issued []observation
	// transferIDs has the start of each call that committed. A prefetched ID can precede it.
	transferIDs []observation
}

func (o *realTimeOrder) addCommit(callStart time.Duration, leaf *Leaf) {
	o.issued = append(o.issued, observation{callStart, leaf.CommitTimestamp})
	o.transferIDs = append(o.transferIDs, observation{callStart, leaf.TransferID})
}

func (o *realTimeOrder) sortObservations() {
	for _, observations := range [][]observation{o.returned, o.issued} {
		slices.SortFunc(observations, func(left, right observation) int { return cmp.Compare(left.time, right.time) })
	}
	for index := 1; index < len(o.returned); index++ {
		o.returned[index].timestamp = max(o.returned[index].timestamp, o.returned[index-1].timestamp)
	}
	for index := len(o.issued) - 2; index >= 0; index-- {
		o.issued[index].timestamp = min(o.issued[index].timestamp, o.issued[index+1].timestamp)
	}
}

// getLowerBound returns the highest timestamp that a response held before instant. An
// observation with an equal time is excluded, because the clock cannot order it.
func (o *realTimeOrder) getLowerBound(instant time.Duration) uint64 {
	count := sort.Search(len(o.returned), func(index int) bool { return o.returned[index].time >= instant })
	if count == 0 {
		return 0
	}
	return o.returned[count-1].timestamp
}

// getUpperBound returns the lowest timestamp that is known to have been issued after instant.
func (o *realTimeOrder) getUpperBound(instant time.Duration) uint64 {
	index := sort.Search(len(o.issued), func(index int) bool { return o.issued[index].time > instant })
	if index == len(o.issued) {
		return math.MaxUint64
	}
	return o.issued[index].timestamp
}

// checkTimestamps checks that each new timestamp is unique and, unless it is a transfer ID, above all
// that any client had received before its call began. With the other checks this makes the serial order strict.
func (c *checker) checkTimestamps() {
	order := &c.order
	addResponse := func(call Call, timestamp uint64, isNew bool) {
		if call.Code != codes.OK || timestamp == 0 {
			return
		}
		order.returned = append(order.returned, observation{call.End, timestamp})
		if isNew {
			order.issued = append(order.issued, observation{call.Start, timestamp})
		}
	}
	for call := range c.KeyCalls.IterateRows() {
		addResponse(call.Call, call.CommitTimestamp, false)
	}
	for call := range c.OpeningCalls.IterateRows() {
		addResponse(call.Call, call.Timestamp, false)
	}
	for call := range c.SnapshotCalls.IterateRows() {
		addResponse(call.Call, call.Timestamp, call.RequestedTimestamp == 0)
	}
	for call := range c.StatementCalls.IterateRows() {
		addResponse(call.Call, call.Timestamp, call.isFirstPage())
	}
	for call := range c.CheckpointCalls.IterateRows() {
		addResponse(call.Call, call.Timestamp, false)
	}

	// checkOrigins has added the commit timestamps to issued, except those of expiries, which no call causes.
	all := make([]uint64, 0, len(order.issued)+len(c.Log))
	for _, issued := range order.issued {
		all = append(all, issued.timestamp)
	}
	for index := range c.Log {
		if all = append(all, c.Log[index].TransferID); c.Log[index].Type == evidence.TypeExpiry {
			all = append(all, c.Log[index].CommitTimestamp)
		}
	}
	slices.Sort(all)
	for index := 1; index < len(all); index++ {
		if all[index] == all[index-1] {
			c.addViolation(CheckTimestamps, "timestamp=%d was issued twice", all[index])
		}
	}

	order.sortObservations()
	for _, issued := range slices.Backward(order.issued) {
		if bound := order.getLowerBound(issued.time); issued.timestamp <= bound {
			c.addViolation(CheckTimestamps, "timestamp=%d was issued after %s, when a client already held timestamp=%d", issued.timestamp, issued.time, bound)
		}
	}
}
