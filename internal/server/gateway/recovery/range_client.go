package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// Durations before scaling.
const (
	operationTimeout = 5 * time.Second
	// retryTimeout is how long a step repeats an operation that fails.
	retryTimeout  = 30 * time.Second
	retryInterval = 100 * time.Millisecond
)

// rangeClient sends the reads and writes of one task, and repeats those that fail.
type rangeClient struct {
	gateway  *core.Core
	task     *eventloop.Task
	deadline time.Duration
	// transactions can use ranges, and no other incomplete range.
	ranges       rangeSet
	transactions *txn.Client
	// ignoresCoverage applies to all incomplete cold ranges, and not only to those with gaps.
	ignoresCoverage bool
}

func newRangeClient(gateway *core.Core, task *eventloop.Task, deadline time.Duration) *rangeClient {
	c := &rangeClient{gateway: gateway, task: task, deadline: deadline}
	c.transactions = gateway.Transactions.NewRewritingClient(func(key, operation []byte) []byte {
		// Any replica answers a read of the archive, and only its coverage shows that it has all rows.
		if target := c.ranges.findRange(key); target != nil && (len(target.gaps) > 0 || c.ignoresCoverage || !mvcc.IsArchiveRead(operation)) {
			return mvcc.AppendPrivileged(nil, operation)
		}
		return operation
	})
	return c
}

func (c *rangeClient) sleepScaled(duration time.Duration) {
	c.task.Sleep(c.gateway.Timing.Apply(duration))
}

// getDeadline returns the time after the scaled timeout, or the deadline of the step if that is earlier.
func (c *rangeClient) getDeadline(timeout time.Duration) time.Duration {
	return min(c.deadline, c.gateway.Loop.Now()+c.gateway.Timing.Apply(timeout))
}

func isPermanentError(err error) bool {
	return errors.Is(err, ErrRefused) || errors.Is(err, protocol.ErrAdminRefused) || errors.Is(err, txn.ErrNotFound) || errors.Is(err, txn.ErrMissingHistory)
}

// completeCall repeats call until it succeeds or is refused, for at most retryTimeout.
func (c *rangeClient) completeCall(call func(deadline time.Duration) error) error {
	policy := eventloop.RetryPolicy{Delay: c.gateway.Timing.Apply(retryInterval), Deadline: c.getDeadline(retryTimeout), IsPermanent: isPermanentError}
	return refuseMissingHistory(c.task.RetryCall(policy, func() error { return call(c.getDeadline(operationTimeout)) }))
}

// awaitCall is completeCall for an asynchronous call.
func awaitCall[T any](c *rangeClient, start func(deadline time.Duration, done func(T, error))) (value T, err error) {
	err = c.completeCall(func(deadline time.Duration) (err error) {
		value, err = eventloop.Await(c.task, func(done func(T, error)) { start(deadline, done) })
		return err
	})
	return value, err
}

// scanPages passes each page of scan to visit.
func scanPages[T any](c *rangeClient, read func(txn.Scan, time.Duration, func(txn.Page[T], error)), scan txn.Scan, visit func([]T) error) error {
	for next := &scan; next != nil; {
		page, err := awaitCall(c, func(deadline time.Duration, done func(txn.Page[T], error)) { read(*next, deadline, done) })
		if err != nil {
			return fmt.Errorf("scan from key=%x: %w", next.StartKey, err)
		}
		if err := visit(page.Items); err != nil {
			return err
		}
		next = page.Next
	}
	return nil
}

// inspectConcurrently calls inspect for each of items, with a copy of c that has its own task.
func inspectConcurrently[T any](c *rangeClient, items []T, inspect func(*rangeClient, T) error) (err error) {
	const workerCount = 32
	runningCount := workerCount
	c.task.Wait(func(done func()) {
		runWorker := func(task *eventloop.Task) {
			worker := *c
			for worker.task = task; len(items) > 0 && err == nil; {
				next := items[0]
				items = items[1:]
				if inspectErr := inspect(&worker, next); inspectErr != nil {
					err = inspectErr
				}
			}
			if runningCount--; runningCount == 0 {
				c.gateway.Loop.Post(done)
			}
		}
		for range workerCount {
			c.gateway.Loop.Post(func() { eventloop.Spawn(c.gateway.Loop, runWorker) })
		}
	})
	return err
}

func (c *rangeClient) newPlacementClient(deadline time.Duration) placement.Client {
	return placement.Client{Loop: c.gateway.Loop, Task: c.task, Sender: c.gateway.Router, Timing: c.gateway.Timing, Deadline: deadline}
}

// completeAdmin returns the descriptor of the range once request has taken effect.
func (c *rangeClient) completeAdmin(request protocol.AdminRequest) (descriptor *protocol.Descriptor, err error) {
	err = c.completeCall(func(deadline time.Duration) error {
		status, err := c.newPlacementClient(deadline).CompleteAdmin(request)
		descriptor = status.Descriptor
		return err
	})
	return descriptor, err
}

func (c *rangeClient) describeRange(key []byte) (*protocol.Descriptor, error) {
	return c.completeAdmin(protocol.AdminRequest{Action: protocol.ActionDescribe, Key: key})
}

func (c *rangeClient) setStage(target *incompleteRange, stage protocol.RecoveryStage) error {
	progress := protocol.RangeRecovery{Stage: stage}
	if stage != protocol.StageComplete {
		progress.Timestamp = target.Recovery.GetWatermark()
	}
	descriptor, err := c.completeAdmin(protocol.AdminRequest{
		Action: protocol.ActionSetRecovery, Key: target.StartKey, Epoch: target.Epoch, Recovery: progress,
	})
	if err == nil {
		target.Descriptor = descriptor
	}
	return err
}

// loadRangesOfKeys replaces ranges.
func (c *rangeClient) loadRangesOfKeys(keys [][]byte) error {
	c.ranges = nil
	for _, key := range keys {
		if err := c.loadAdjacentRanges(key); err != nil {
			return err
		}
	}
	return nil
}

// loadAdjacentRanges adds the range of key if that is incomplete, and those that may have split off it.
func (c *rangeClient) loadAdjacentRanges(key []byte) error {
	table := keyspace.GetTable(key)
	for table >= keyspace.TableAccount && keyspace.GetTable(key) == table && c.ranges.findRange(key) == nil {
		descriptor, err := c.describeRange(key)
		if err != nil || !descriptor.IsIncomplete() {
			return err
		}
		c.addRange(descriptor)
		key = descriptor.EndKey
	}
	return nil
}

func (c *rangeClient) addRange(descriptor *protocol.Descriptor) {
	c.ranges = append(c.ranges, &incompleteRange{Descriptor: descriptor})
	c.ranges.sortByKey()
}

// executeOperation returns the payload of an operation that must yield StatusOK.
func (c *rangeClient) executeOperation(kind protocol.Kind, operation []byte) ([]byte, error) {
	return awaitCall(c, func(deadline time.Duration, done func([]byte, error)) {
		c.startOperation(kind, operation, deadline, done)
	})
}

// executeOperations is executeOperation for concurrent operations.
func (c *rangeClient) executeOperations(kind protocol.Kind, operations [][]byte) ([][]byte, error) {
	return awaitCall(c, func(deadline time.Duration, done func([][]byte, error)) {
		payloads, pendingCount := make([][]byte, len(operations)), len(operations)+1
		var firstErr error
		finishOperation := func(err error) {
			firstErr = cmp.Or(firstErr, err)
			if pendingCount--; pendingCount == 0 {
				done(payloads, firstErr)
			}
		}
		for index, operation := range operations {
			c.startOperation(kind, operation, deadline, func(payload []byte, err error) {
				payloads[index] = slices.Clone(payload)
				finishOperation(err)
			})
		}
		finishOperation(nil)
	})
}

func (c *rangeClient) startOperation(kind protocol.Kind, operation []byte, deadline time.Duration, done func([]byte, error)) {
	key := mvcc.GetOperationKey(operation)
	c.transactions.ExecuteOperation(kind, key, operation, deadline, func(status mvcc.Status, payload []byte, err error) {
		if err != nil {
			err = fmt.Errorf("range of key=%x: %w", key, err)
		} else if status == mvcc.StatusRejected && len(payload) == 0 {
			err = fmt.Errorf("%w: another recovery has changed the range of key=%x; repeat the command", ErrRefused, key)
		} else if status != mvcc.StatusOK {
			err = fmt.Errorf("%w: the row with key=%x contradicts the evidence table (status=%d); restore a backup", ErrRefused, payload, status)
		}
		done(payload, err)
	})
}

// maxStepBytes bounds one replay write, apart from its last step.
const maxStepBytes = 256 << 10

// flushSteps writes the waiting steps of each range that has more than minBytes of them.
func (c *rangeClient) flushSteps(minBytes int, ranges ...*incompleteRange) error {
	for _, r := range ranges {
		if len(r.steps) > minBytes {
			if _, err := c.executeOperation(protocol.KindWrite, c.encodeSteps(r)); err != nil {
				return err
			}
			r.steps = r.steps[:0]
		}
	}
	return nil
}

// encodeSteps names the stage, because addOrDeferStep has relied on it.
func (c *rangeClient) encodeSteps(r *incompleteRange) []byte {
	if c.transactions.RequireVersion(versions.ReplayStage) != nil {
		return mvcc.AppendReplay(nil, r.StartKey, r.Epoch, r.steps)
	}
	return mvcc.AppendReplayInStage(nil, r.StartKey, r.Epoch, r.Recovery.Stage, r.steps)
}
