package apiserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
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
