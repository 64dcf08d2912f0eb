package eventloop

import "time"

// NewTrigger returns a function that defers callback to the end of the loop's current batch.
// Calls made before callback starts are merged into one.
func NewTrigger(loop Loop, callback func()) func() {
	return mergeCalls(func(run func()) { loop.Defer(run) }, callback)
}

// NewDelayedTrigger returns a function that runs callback after delay. Calls made before callback
// starts are merged into the first. A callback that calls the function while it has work left
// forms a ticker that stops when idle.
func NewDelayedTrigger(loop Loop, delay time.Duration, callback func()) func() {
	return mergeCalls(func(run func()) { loop.After(delay, run) }, callback)
}

func mergeCalls(schedule func(run func()), callback func()) func() {
	isScheduled := false
	run := func() {
		isScheduled = false
		callback()
	}
	return func() {
		if !isScheduled {
			isScheduled = true
			schedule(run)
		}
	}
}
