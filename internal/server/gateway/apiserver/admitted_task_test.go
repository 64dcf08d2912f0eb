package apiserver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// Admission control limits the calls in flight, so one that ended within Start would never count.
func TestBulkTaskThatNeverSuspendsEndsAfterItsStart(t *testing.T) {
	world := simworld.New(1)
	process, isDone, wasDoneInStart := world.NewProcess("gateway"), false, false
	call := &taskCall[int]{loop: process, body: func(*eventloop.Task, time.Duration) (int, error) { return 1, nil }}
	process.Post(func() {
		call.Start(nil, time.Second, func() { isDone = true })
		wasDoneInStart = isDone
	})
	world.RunFor(time.Millisecond)
	require.False(t, wasDoneInStart)
	require.True(t, isDone)
}

func TestBulkTaskEndsSoonAfterItsCallerHasLeft(t *testing.T) {
	world := simworld.New(1)
	t.Cleanup(world.Close)
	process, isDone := world.NewProcess("gateway"), false
	ctx, cancel := context.WithCancel(t.Context())
	process.After(time.Second, cancel)
	read := &item{deadline: time.Hour, call: &taskCall[int]{loop: process, body: func(task *eventloop.Task, deadline time.Duration) (int, error) {
		task.Sleep(deadline - process.Now())
		return 0, protocol.ErrDeadlineExceeded
	}}}
	process.Post(func() { read.startCall(ctx, &core.Core{Loop: process}, func() { isDone = true }) })
	world.RunFor(core.DefaultTimeout + time.Second)
	require.True(t, isDone)
}
