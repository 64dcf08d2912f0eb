package core

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
)

const (
	// DefaultTimeout applies to a call without a deadline.
	DefaultTimeout = 5 * time.Second
	// OptionalCallTimeout bounds a call to placement without which a command still works.
	OptionalCallTimeout = time.Second
)

// ErrUnfinished is the result of an item that was started and had not ended when its caller was answered.
var ErrUnfinished = status.Error(codes.Unavailable, "the cluster did not answer before the deadline")

// SubtractMargin shortens a timeout so that the result of timing out reaches the caller in time.
// It is applied once between the client and the handler, and again between the handler and the loop.
func SubtractMargin(timeout time.Duration) time.Duration {
	return timeout - min(timeout/8, 100*time.Millisecond)
}

// GetLoopDeadline returns the deadline for the work of a handler, on the scale of Loop.Now.
func (c *Core) GetLoopDeadline(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return c.Loop.Now() + SubtractMargin(time.Until(deadline))
}

// CallLoop runs start on the loop, and waits until it has called done once or ctx has ended.
func CallLoop[T any](ctx context.Context, c *Core, start func(deadline time.Duration, done func(T, error))) (T, error) {
	var value T
	var err error
	finished := make(chan struct{})
	deadline := c.GetLoopDeadline(ctx)
	c.Loop.Post(func() {
		start(deadline, func(doneValue T, doneErr error) {
			value, err = doneValue, doneErr
			close(finished)
		})
	})
	select {
	case <-finished:
		return value, err
	case <-ctx.Done():
		var zero T
		return zero, ErrUnfinished
	}
}

// RunTask is CallLoop for sequential logic.
func RunTask[T any](ctx context.Context, c *Core, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (T, error) {
	return CallLoop(ctx, c, func(deadline time.Duration, done func(T, error)) {
		eventloop.Spawn(c.Loop, func(task *eventloop.Task) { done(body(task, deadline)) })
	})
}

// RunPlacementTask is RunTask with a client of placement.
func RunPlacementTask[T any](ctx context.Context, c *Core, body func(client placement.Client) (T, error)) (T, error) {
	return RunTask(ctx, c, func(task *eventloop.Task, deadline time.Duration) (T, error) {
		return body(placement.Client{Loop: c.Loop, Task: task, Sender: attemptSender{c.Router, ctx, c.Loop}, Timing: c.Timing, Deadline: deadline})
	})
}

// RunConcurrently calls body for each index in [0, count) in a task of its own, and waits for all.
func RunConcurrently(client placement.Client, count int, body func(client placement.Client, index int)) {
	client.Task.Wait(func(done func()) {
		remainingCount := count + 1
		finish := func() {
			if remainingCount--; remainingCount == 0 {
				done()
			}
		}
		for index := range count {
			eventloop.Spawn(client.Loop, func(task *eventloop.Task) {
				child := client
				child.Task = task
				body(child, index)
				finish()
			})
		}
		finish()
	})
}
