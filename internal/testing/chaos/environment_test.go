package chaos

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
)

func TestEveryTimerOfConcurrentCallersFires(t *testing.T) {
	const callerCount, timerCount = 4, 10_000
	loop := eventloop.NewRunner()
	go loop.Run(t.Context())
	connection := &environment{Loop: loop}
	var firedCount atomic.Int64
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for range timerCount {
				connection.After(time.Millisecond, func() { firedCount.Add(1) })
			}
		})
	}
	callers.Wait()
	require.Eventually(t, func() bool { return firedCount.Load() == callerCount*timerCount }, time.Minute, time.Millisecond)
}
