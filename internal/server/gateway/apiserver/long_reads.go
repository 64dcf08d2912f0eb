package apiserver

import (
	"context"
	"errors"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// Work in the cluster ends only by its deadline. A read with a long deadline therefore runs in attempts,
// whose timeout starts at core.DefaultTimeout and doubles, and is repeated only while its caller waits.
// An abandoned read outlives its caller by at most DefaultTimeout plus the time that the caller waited.

// startRead runs read, the call of i, on the loop.
func (i *item) startRead(ctx context.Context, c *core.Core, read ledger.Query, timeout time.Duration, done func()) {
	now := c.Loop.Now()
	if now+timeout >= i.deadline {
		c.Coordinators.StartCall(i.call, i.deadline, done)
		return
	}
	c.Coordinators.StartCall(i.call, now+timeout, func() {
		if read.HasTimedOut() && ctx.Err() == nil {
			i.startRead(ctx, c, read, 2*timeout, done)
		} else {
			done()
		}
	})
}

// waitForEvidence is runEvidenceTask for a body that only reads, and that can wait for the sealer or the backup.
func waitForEvidence[T any](ctx context.Context, s *Server, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (T, error) {
	return runEvidenceTask(ctx, s, repeatWhileCallerWaits(ctx, s, body))
}

// repeatWhileCallerWaits returns a function that runs body in attempts.
func repeatWhileCallerWaits[T any](ctx context.Context, s *Server, body func(*eventloop.Task, time.Duration) (T, error)) func(*eventloop.Task, time.Duration) (T, error) {
	return func(task *eventloop.Task, deadline time.Duration) (T, error) {
		for timeout := core.DefaultTimeout; ; timeout *= 2 {
			attemptDeadline := min(deadline, s.core.Loop.Now()+timeout)
			value, err := body(task, attemptDeadline)
			if attemptDeadline == deadline || ctx.Err() != nil || !isWaitUnfinished(err) {
				return value, err
			}
		}
	}
}

func isWaitUnfinished(err error) bool {
	return errors.Is(err, protocol.ErrDeadlineExceeded) || errors.Is(err, sealer.ErrBackupBehind)
}
