package multiraft

import "time"

const (
	// maxWaitingBytes bounds the cost of the reads in one detachedQueue. A short read costs its copied rows, and shortReadCostBytes
	// for its iterator. A scan shares the buffers of its range.
	maxWaitingBytes                   = 16 << 20
	shortReadCostBytes, scanCostBytes = 4 << 10, 16 << 10
	// A queue is overloaded once it has not been empty for overloadInterval, before scaling, and until it has refused no read for as long.
	// It then holds the reads that start in overloadedWait. The burst after a pause therefore waits, and only a lasting excess is refused.
	overloadInterval = 400 * time.Millisecond
	overloadedWait   = 25 * time.Millisecond
	// A longer gap between two arrivals counts as maxArrivalGap, because the process may have been paused.
	maxArrivalGap = 20 * time.Millisecond
)

// detachedQueue holds the detached reads that wait for a slot, oldest first.
type detachedQueue struct {
	reads     []detachedRead
	costBytes int
	// maxReadCount is zero unless the queue is overloaded.
	maxReadCount int
	arrivalTime  time.Duration
	// These describe the current interval.
	duration   time.Duration
	takenCount int
	hasRefused bool
}

func (r *detachedRead) getCostBytes() int {
	if r.IsShort {
		return shortReadCostBytes + r.Rows.GetCopiedBytes()
	}
	return scanCostBytes + r.Rows.GetCopiedBytes()
}

// addRead returns false if the queue is full.
func (q *detachedQueue) addRead(read detachedRead) bool {
	if q.costBytes >= maxWaitingBytes {
		return false
	}
	q.reads, q.costBytes = append(q.reads, read), q.costBytes+read.getCostBytes()
	return true
}

func (q *detachedQueue) removeRead() detachedRead {
	read := q.reads[0]
	q.reads[0], q.reads, q.costBytes = detachedRead{}, q.reads[1:], q.costBytes-read.getCostBytes()
	return read
}

// takeRead is removeRead for a read that starts.
func (q *detachedQueue) takeRead() detachedRead {
	q.takenCount++
	return q.removeRead()
}

// admitRead records an arrival, and returns false if it exceeds the capacity of an overloaded queue.
func (q *detachedQueue) admitRead(now, interval time.Duration) bool {
	if now-q.arrivalTime >= interval {
		q.maxReadCount = 0
	}
	q.duration, q.arrivalTime = q.duration+min(now-q.arrivalTime, maxArrivalGap), now
	if q.maxReadCount > 0 && !q.hasRefused && q.duration >= interval || q.maxReadCount == 0 && len(q.reads) == 0 {
		q.maxReadCount, q.duration, q.takenCount, q.hasRefused = 0, 0, 0, false
	} else if q.duration >= interval {
		q.maxReadCount = max(int(time.Duration(q.takenCount)*overloadedWait/overloadInterval), maxReadSlotCount)
		q.duration, q.takenCount, q.hasRefused = 0, 0, false
	}
	isRefused := q.maxReadCount > 0 && len(q.reads) >= q.maxReadCount
	q.hasRefused = q.hasRefused || isRefused
	return !isRefused
}
