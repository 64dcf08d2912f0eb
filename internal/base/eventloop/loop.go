// Package eventloop runs the logic of one process on one goroutine.
//
// Node and gateway logic reaches time, randomness and blocking work only through Loop, so a
// simulation can substitute a seeded implementation and replay an execution exactly. Such logic
// must not start goroutines, read the system clock or depend on the iteration order of a map.
package eventloop

import (
	"math/rand/v2"
	"time"
)

// Loop executes callbacks one at a time. Only Post and the clocks are safe to call from another goroutine.
type Loop interface {
	// Now returns the monotonic time since the loop was created. Deadlines use this scale.
	Now() time.Duration
	// GetUptime returns a monotonic time that, unlike Now, also advances while the machine is suspended.
	GetUptime() time.Duration
	// GetWallTime returns the system clock, which can jump in either direction.
	GetWallTime() time.Time
	// GetRandom returns the loop's random number generator. Outside a simulation it is cryptographically
	// strong, which the salts of records require.
	GetRandom() *rand.Rand
	// Post enqueues callback. Callbacks run in the order of their Post calls.
	Post(callback func())
	// After runs callback once, no earlier than delay from now.
	After(delay time.Duration, callback func())
	// Defer runs callback after the current batch of posted callbacks and timers. Components use
	// it to send everything that the batch produced as one message.
	Defer(callback func())
	// Go runs work outside the loop and then done on the loop. Calls are not ordered.
	Go(work, done func())
	// RunParallel calls runTask for each index below taskCount, in any order and on up to threadCount
	// threads, and returns when all calls have returned. runTask must not use the loop.
	RunParallel(taskCount, threadCount int, runTask func(index int))
	// GetTasks returns the coroutines of this loop.
	GetTasks() *TaskSet
}

// Repeat runs callback on loop every interval. Missed intervals are skipped, not caught up.
func Repeat(loop Loop, interval time.Duration, callback func()) {
	var run func()
	run = func() {
		callback()
		loop.After(interval, run)
	}
	loop.After(interval, run)
}
