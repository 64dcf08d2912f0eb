package apiserver

import (
	"sync/atomic"
	"time"
)

// loopStallTimeout is how long the loop may leave a callback waiting before streams stop their heartbeats.
const loopStallTimeout = 200 * time.Millisecond

// loopWatchdog makes a stream's heartbeat prove that the loop works. Clients then leave a gateway
// whose loop is stuck, as they leave a dead one. It is safe for concurrent use.
type loopWatchdog struct {
	post func(callback func())
	// probeTime is when the callback that has not run yet was posted, or nil.
	probeTime atomic.Pointer[time.Time]
}

func (w *loopWatchdog) isLoopResponsive() bool {
	if probeTime := w.probeTime.Load(); probeTime != nil {
		return time.Since(*probeTime) < loopStallTimeout
	}
	if w.probeTime.CompareAndSwap(nil, new(time.Now())) {
		w.post(func() { w.probeTime.Store(nil) })
	}
	return true
}
