//go:build !linux

package relay

import "time"

// preciseTimer uses the runtime's timers, whose kqueue timeouts have a resolution of 1 ns.
type preciseTimer struct{}

func newPreciseTimer() (preciseTimer, error) { return preciseTimer{}, nil }

func (preciseTimer) sleepFor(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (preciseTimer) closeTimer() {}
