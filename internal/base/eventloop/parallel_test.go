package eventloop

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runOnLoop returns after body has run on a new Runner.
func runOnLoop(t *testing.T, body func(*Runner)) {
	runner := NewRunner()
	ctx, cancel := context.WithCancel(t.Context())
	runner.Post(func() {
		defer cancel()
		body(runner)
	})
	runner.Run(ctx)
}

func TestRunParallelRunsEachTaskOnceBeforeItReturns(t *testing.T) {
	runOnLoop(t, func(runner *Runner) {
		for callIndex := range 2000 {
			runCounts := make([]int, callIndex%17)
			runner.RunParallel(len(runCounts), callIndex%11, func(index int) { runCounts[index]++ })
			require.Equal(t, slices.Repeat([]int{1}, len(runCounts)), runCounts)
			if callIndex%100 == 0 {
				time.Sleep(2 * helperSpinDuration) // The helpers exit.
			}
		}
	})
}

// The two tasks wait for each other, so a sequential implementation does not return.
func TestRunParallelUsesHelpers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	runOnLoop(t, func(runner *Runner) {
		values, received := make(chan int), 0
		runner.RunParallel(2, 2, func(index int) {
			if index == 0 {
				values <- 7
			} else {
				received = <-values
			}
		})
		require.Equal(t, 7, received)
	})
}
