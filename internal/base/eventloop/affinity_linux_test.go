package eventloop

import (
	"context"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPinnedLoopSharesNoCPUWithItsJobs(t *testing.T) {
	cpus, err := listAllowedCPUs()
	require.NoError(t, err)
	if len(cpus) < 2 {
		t.Skipf("cpus=%v: the test needs two", cpus)
	}
	defer func() { require.NoError(t, restrictThreads(cpus, 0)) }()
	requireCPUs := func(expected []int) {
		allowed, err := listAllowedCPUs()
		assert.NoError(t, err)
		assert.Equal(t, expected, allowed)
	}
	runner := NewRunner()
	ctx, stopLoop := context.WithCancel(t.Context())
	defer stopLoop()
	go func() {
		assert.NoError(t, runner.PinToCPU(cpus[0], cpus[1:]))
		Spawn(runner, func(task *Task) {
			for range 50 {
				// Each job ends its thread, so later ones run on threads that were created after PinToCPU.
				task.RunBlocking(func() {
					finished := make(chan struct{})
					go func() {
						runtime.LockOSThread()
						requireCPUs(cpus[1:])
						close(finished)
					}()
					<-finished
				})
				requireCPUs(cpus[:1])
			}
			stopLoop()
		})
		runner.Run(ctx)
	}()
	<-runner.stopped
}
