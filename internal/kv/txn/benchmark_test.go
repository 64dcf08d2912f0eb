package txn

import (
	"math"
	"testing"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
)

// immediateCluster is a Loop, a Sender and an Oracle that accepts everything, in batches.
type immediateCluster struct {
	eventloop.Loop
	operations    []protocol.Operation
	prewrites     []protocol.QueuedOperation
	waiters       []oracle.Waiter
	callbacks     []func()
	buffer        []byte
	lastTimestamp uint64
}

type immediateOracle struct{ *immediateCluster }

func (immediateOracle) IsUnavailable() bool { return false }

func (c *immediateCluster) Now() time.Duration         { return 0 }
func (c *immediateCluster) Defer(callback func())      { c.callbacks = append(c.callbacks, callback) }
func (c *immediateCluster) Go(work, done func())       { c.callbacks = append(c.callbacks, work, done) }
func (c *immediateCluster) IsUnavailable([]byte) bool  { return false }
func (c *immediateCluster) GetOwner() protocol.OwnerID { return 1 }

func (c *immediateCluster) GetTimestamp(_ time.Duration, waiter oracle.Waiter) {
	c.waiters = append(c.waiters, waiter)
}

func (c *immediateCluster) GetCommitTimestamp(_ []oracle.Write, deadline time.Duration, waiter oracle.Waiter) {
	c.GetTimestamp(deadline, waiter)
}

func (c *immediateCluster) GetReadTimestamp(_ []oracle.Watch, deadline time.Duration, waiter oracle.Waiter) {
	c.GetTimestamp(deadline, waiter)
}

func (c *immediateCluster) Send(_ protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	c.SendLazily(deadline, operation)
}

func (c *immediateCluster) SendLazily(_ time.Duration, operation protocol.Operation) {
	c.buffer, c.operations = operation.AppendTo(c.buffer[:0]), append(c.operations, operation)
}

func (c *immediateCluster) SendQueued(_ time.Duration, _ uint64, operation protocol.QueuedOperation) {
	c.buffer, c.prewrites = operation.AppendTo(c.buffer[:0]), append(c.prewrites, operation)
}

func (*immediateCluster) GetTailChanges() ([]keyspace.TailChange, uint64) { return nil, math.MaxUint64 }

func (c *immediateCluster) GetBlock(count int, _ time.Duration, waiter oracle.Waiter) {
	first := c.lastTimestamp + 1
	c.lastTimestamp += uint64(count)
	c.Defer(func() { waiter.HandleTimestamp(first, nil) })
}

func (c *immediateCluster) After(time.Duration, func()) {}

func drainQueue[T any](queue *[]T, handle func(T)) {
	for index := 0; index < len(*queue); index++ {
		handle((*queue)[index])
	}
	*queue = (*queue)[:0]
}

func (c *immediateCluster) runUntilIdle() {
	result := []byte{byte(mvcc.StatusOK)}
	position := protocol.QueuePosition{Sequence: 1}
	for len(c.waiters)+len(c.prewrites) > 0 {
		drainQueue(&c.waiters, func(waiter oracle.Waiter) {
			c.lastTimestamp++
			waiter.HandleTimestamp(c.lastTimestamp, nil)
		})
		drainQueue(&c.callbacks, func(callback func()) { callback() })
		for _, operation := range c.prewrites {
			operation.HandleQueued(position)
		}
		drainQueue(&c.prewrites, func(operation protocol.QueuedOperation) { operation.CompleteQueued(result, position) })
		drainQueue(&c.operations, func(operation protocol.Operation) { operation.Complete(result, nil) })
	}
}

type countingHandler struct{ committedCount int }

func (h *countingHandler) AppendEvidence(buffer []byte, _ uint64) []byte { return append(buffer, 1) }

func (h *countingHandler) Finish(result Result) {
	if result.Outcome == OutcomeCommitted {
		h.committedCount++
	}
}

// BenchmarkCoordinator measures one transfer, with the encoding of its eight operations, in loop
// batches of 256. It excludes signing, the router and the oracle client.
func BenchmarkCoordinator(b *testing.B) {
	fake, handler := &immediateCluster{}, &countingHandler{}
	client := NewClient(Options{Loop: fake, Sender: fake, Oracle: immediateOracle{fake}})
	adds := []Add{{AccountID: "account-123456", Guard: testGuard, Amount: -5}, {AccountID: "account-654321", Guard: testGuard, Amount: 5}}
	b.ReportAllocs()
	for index := range b.N {
		client.Execute(&Transaction{Adds: adds, Deadline: time.Second, Handler: handler})
		if index%256 == 255 || index == b.N-1 {
			fake.runUntilIdle()
		}
	}
	if handler.committedCount != b.N {
		b.Fatalf("committedCount=%d, expected %d", handler.committedCount, b.N)
	}
}
