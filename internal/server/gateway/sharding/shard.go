package sharding

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// Shard implements eventloop.Loop. One of its batches is its part of a step.
type Shard struct {
	// Loop is the gateway's. Only its clocks are promoted.
	eventloop.Loop
	group  *Group
	random *rand.Rand
	sender sender
	oracle oracleClient
	// trace holds only the source of the current event.
	trace            slowtrace.Trace
	posted, deferred []func()
	effects          []effect
	// stepDuration is the duration of the latest call of handleEvents.
	stepDuration time.Duration
}

// effect is a callback of RunOnLoop, with the source of the event that caused it.
type effect struct {
	callback func()
	sourceID slowtrace.NodeID
}

// AddShard returns a new shard, and a sibling of transactions that runs on it.
func (g *Group) AddShard(transactions *txn.Client) (*Shard, *txn.Client) {
	s := g.newShard()
	return s, transactions.NewSibling(txn.SiblingOptions{Loop: s, Sender: &s.sender, Oracle: &s.oracle, Trace: &s.trace, RunExclusively: s.RunOnLoop})
}

func (g *Group) newShard() *Shard {
	var seed []byte
	for len(seed) < 32 {
		seed = binary.LittleEndian.AppendUint64(seed, g.options.Loop.GetRandom().Uint64())
	}
	s := &Shard{Loop: g.options.Loop, group: g, random: rand.New(rand.NewChaCha8([32]byte(seed)))}
	s.sender.shard, s.oracle.shard = s, s
	g.shards = append(g.shards, s)
	return s
}

// EnqueueCallback runs callback in the shard's next batch. Call it on the gateway's loop.
func (s *Shard) EnqueueCallback(callback func()) {
	s.posted = appendPrefetching(s.posted, callback)
	s.group.scheduleStep()
}

// RunOnLoop runs callback on the gateway's loop, after the current step. Outside a step it runs callback at once.
func (s *Shard) RunOnLoop(callback func()) {
	if s.group.isParallel {
		s.effects = appendPrefetching(s.effects, effect{callback, s.trace.GetSourceID()})
	} else {
		callback()
	}
}

// requestStep follows each addition to the work of the shard that the gateway's loop can make too.
func (s *Shard) requestStep() {
	if !s.group.isParallel {
		s.group.scheduleStep()
	}
}

func (s *Shard) countEvents() int {
	return callbackEventCount*len(s.posted) + len(s.deferred) + len(s.sender.results) + len(s.sender.unsent) + len(s.oracle.results) + len(s.oracle.unsent)
}

// setSource attributes what follows to the node with sourceID.
func (s *Shard) setSource(sourceID slowtrace.NodeID) {
	s.trace.SetSource(s.group.options.Trace.GetSourceTime(), sourceID)
}

// handleEvents runs one batch, on any thread.
func (s *Shard) handleEvents() {
	startTime := s.Now()
	s.sender.deliverResults()
	s.oracle.deliverResults()
	runCallbacks(&s.posted)
	runCallbacks(&s.deferred)
	s.sender.encodeOperations()
	s.stepDuration = s.Now() - startTime
}

// runCallbacks empties callbacks, to which they may append.
func runCallbacks(callbacks *[]func()) {
	for index := 0; index < len(*callbacks); index++ {
		(*callbacks)[index]()
	}
	*callbacks = recycleSlice(*callbacks)
}

func (s *Shard) runEffects() {
	trace := s.group.options.Trace
	for _, next := range s.effects {
		trace.SetSource(trace.GetSourceTime(), next.sourceID)
		next.callback()
	}
	s.effects = recycleSlice(s.effects)
}

// maxRetainedCount bounds the capacity that an empty list keeps after a burst.
const maxRetainedCount = 1 << 14

// recycleSlice empties values for reuse, and releases what its elements reference.
func recycleSlice[T any](values []T) []T {
	if cap(values) > maxRetainedCount {
		return nil
	}
	clear(values)
	return values[:0]
}

// appendPrefetching is append for a list whose memory another thread has used last.
func appendPrefetching[T any](values []T, added T) []T {
	if index := len(values) + prefetchDistance; index < cap(values) {
		prefetch.ForWrite(&values[:index+1][index])
	}
	return append(values, added)
}

// GetRandom implements eventloop.Loop.
func (s *Shard) GetRandom() *rand.Rand { return s.random }

// Post implements eventloop.Loop.
func (s *Shard) Post(callback func()) { s.Loop.Post(func() { s.EnqueueCallback(callback) }) }

// After implements eventloop.Loop.
func (s *Shard) After(delay time.Duration, callback func()) {
	s.RunOnLoop(func() { s.Loop.After(delay, func() { s.EnqueueCallback(callback) }) })
}

// Defer implements eventloop.Loop.
func (s *Shard) Defer(callback func()) {
	s.deferred = append(s.deferred, callback)
	s.requestStep()
}

// Go implements eventloop.Loop.
func (s *Shard) Go(work, done func()) {
	s.RunOnLoop(func() { s.Loop.Go(work, func() { s.EnqueueCallback(done) }) })
}

// RunParallel implements eventloop.Loop, on the shard's own thread.
func (s *Shard) RunParallel(taskCount, _ int, runTask func(index int)) {
	for index := range taskCount {
		runTask(index)
	}
}

// GetTasks implements eventloop.Loop. It panics, because no call on a shard uses a coroutine.
func (s *Shard) GetTasks() *eventloop.TaskSet {
	invariant.Failf("a task was spawned on one of shard_count=%d shards", len(s.group.shards))
	return nil
}
