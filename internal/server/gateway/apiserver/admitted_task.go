package apiserver

import (
	"context"
	"errors"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// pageCost is for a page of an audit, an export or a backup. The pacers spread its work over time, so
// admission control only bounds the pages in flight and shares them between identities.
const pageCost = minBulkReadCost

// lookupCost is for a task that reads a few rows in sequence, or hashes a cached bundle.
const lookupCost = 10

// runBulkTask is runEvidenceTask for a read that passes admission control with cost, and yields to online calls.
func runBulkTask[T any](ctx context.Context, s *Server, cost int, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (T, error) {
	return runAdmittedTask(ctx, s, admission.KindBulkRead, cost, body)
}

// runLogTask is runBulkTask for a read for which a customer or the release of the log waits. It is online up to maxOnlineLogCost.
func runLogTask[T any](ctx context.Context, s *Server, cost int, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (T, error) {
	return runAdmittedTask(ctx, s, admission.KindLog, cost, body)
}

func runAdmittedTask[T any](ctx context.Context, s *Server, kind admission.Kind, cost int, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (T, error) {
	items := []item{{kind: kind, cost: cost, call: &taskCall[T]{loop: s.core.Loop, body: body}}}
	s.executeItems(ctx, items)
	return takeResult[T](&items[0])
}

// taskCall is a ledger.Call that runs sequential logic.
type taskCall[T any] struct {
	loop  eventloop.Loop
	body  func(task *eventloop.Task, deadline time.Duration) (T, error)
	value T
	err   error
}

var _ core.LoopCall = (*taskCall[any])(nil)

func (*taskCall[T]) RequiresLoop() {}

func (c *taskCall[T]) Start(_ *ledger.Ledger, deadline time.Duration, done func()) {
	eventloop.Spawn(c.loop, func(task *eventloop.Task) {
		c.value, c.err = c.body(task, deadline)
		// A body that finds all its data cached never suspends, and the queue would start all others in the same batch.
		c.loop.Post(done)
	})
}

func (c *taskCall[T]) GetResult() (T, error) { return c.value, convertEvidenceError(c.err) }

// HasTimedOut implements ledger.Query, so that a task with a long deadline runs in attempts.
func (c *taskCall[T]) HasTimedOut() bool { return errors.Is(c.err, protocol.ErrDeadlineExceeded) }
