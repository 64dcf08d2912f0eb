package eventloop

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = time.Minute

func startRunner(t *testing.T) *Runner {
	runner := NewRunner()
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { runner.Run(ctx) })
	t.Cleanup(goroutines.Wait)
	t.Cleanup(cancel)
	return runner
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		require.FailNow(t, "no value arrived", "timeout=%s", testTimeout)
	}
	return value
}

func TestTimersRunInOrderOfDueTimeAndNeverEarly(t *testing.T) {
	runner, fired := startRunner(t), make(chan time.Duration, 10)
	runner.Post(func() {
		startTime := runner.Now()
		// Timers are added in ascending order of delay too, so a pause between two cannot reorder them.
		for _, delay := range []time.Duration{math.MaxInt64, -time.Hour, time.Millisecond, 20 * time.Millisecond} {
			runner.After(delay, func() {
				if runner.Now()-startTime >= delay {
					fired <- delay
				}
			})
		}
	})
	for _, expected := range []time.Duration{-time.Hour, time.Millisecond, 20 * time.Millisecond} {
		require.Equal(t, expected, receiveValue(t, fired))
	}
	runner.Post(func() { runner.After(time.Millisecond, func() { fired <- 0 }) })
	require.Zero(t, receiveValue(t, fired))
}

func TestTimerThatRearmsItselfDoesNotStarvePosts(t *testing.T) {
	runner, done := startRunner(t), make(chan bool)
	runner.Post(func() { Repeat(runner, 0, func() {}) })
	for range 100 {
		runner.Post(func() { done <- true })
		receiveValue(t, done)
	}
}

func TestNoWakeupIsLost(t *testing.T) {
	runner, done := startRunner(t), make(chan bool, 1)
	for range 20_000 {
		runner.Post(func() { runner.Go(func() {}, func() { runner.Defer(func() { done <- true }) }) })
		receiveValue(t, done)
	}
}
