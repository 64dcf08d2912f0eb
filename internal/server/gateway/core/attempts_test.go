package core

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// detachedCall lets CallLoop return at once, so that the test can run the simulated loop, and ends when err is set.
type detachedCall struct {
	context.Context
	err error
}

func (c *detachedCall) Err() error { return c.err }

func TestPlacementTaskEndsSoonAfterItsCallerHasLeft(t *testing.T) {
	world := simworld.New(1)
	t.Cleanup(world.Close)
	process := world.NewProcess("gateway/test")
	logic := new(Core)
	logic.Loop, logic.Router = process, router.New(router.Options{Loop: process, Network: process})
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	cancel()
	call := &detachedCall{Context: ctx}
	var taskErr error
	_, _ = RunPlacementTask(call, logic, func(client placement.Client) (nodes []placement.NodeStatus, _ error) {
		nodes, taskErr = client.ListNodes()
		return nodes, taskErr
	})
	world.RunFor(time.Minute)
	require.NoError(t, taskErr)
	call.err = context.Canceled
	world.RunFor(time.Minute + DefaultTimeout)
	require.ErrorIs(t, taskErr, protocol.ErrDeadlineExceeded)
}
