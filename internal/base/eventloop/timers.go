package eventloop

import (
	"container/heap"
	"math"
	"time"
)

// never is the time of a timer that does not fire.
const never time.Duration = math.MaxInt64

type timer struct {
	dueTime  time.Duration
	callback func()
}

// timerQueue is a heap of timers by due time. A runtime timer would start a goroutine for each.
type timerQueue []timer

func (q *timerQueue) Len() int           { return len(*q) }
func (q *timerQueue) Less(i, j int) bool { return (*q)[i].dueTime < (*q)[j].dueTime }
func (q *timerQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *timerQueue) Push(value any)     { *q = append(*q, value.(timer)) }

func (q *timerQueue) Pop() any {
	lastIndex := len(*q) - 1
	last := (*q)[lastIndex]
	(*q)[lastIndex] = timer{}
	*q = (*q)[:lastIndex]
	return last
}

func (q *timerQueue) addTimer(dueTime time.Duration, callback func()) {
	heap.Push(q, timer{dueTime, callback})
}

func (q *timerQueue) getNextDueTime() time.Duration {
	if len(*q) == 0 {
		return never
	}
	return (*q)[0].dueTime
}

// runDueTimers runs the timers that were due before now, which excludes those that they add.
func (q *timerQueue) runDueTimers(now time.Duration) {
	for q.getNextDueTime() < now {
		heap.Pop(q).(timer).callback()
	}
}
