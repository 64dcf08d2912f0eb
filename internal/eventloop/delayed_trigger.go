package eventloop

import "time"

// NewDelayedTrigger returns a function that runs callback after delay. Calls made before callback
// starts are merged into the first. A callback that calls the function while it has work left
// forms a ticker that stops when idle.
func NewDelayedTrigger(loop Loop, delay time.Duration, callback func()) func() {
	isScheduled := false
	run := func() {
		isScheduled = false
		callback()
	}
	return func() {
		if !isScheduled {
			isScheduled = true
			loop.After(delay, run)
		}
	}
}
