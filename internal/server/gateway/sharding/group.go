// Package sharding coordinates the calls of one gateway on several threads.
//
// A Shard is the loop, the sender and the oracle of one txn.Client. The gateway's loop collects the events of each
// shard, and at the end of its batch runs a step: the shards handle their events in parallel while the loop
// runs nothing else, and the loop then passes their operations to the gateway's only router and oracle client. So:
//
//   - The loop may use the state of any shard without a lock.
//   - A shard may read the state of the loop, and changes it only through Shard.RunOnLoop.
//   - The shards share frames, timestamp requests, routes and failure detection, and nodes see one coordinator.
//   - A step is one call of Loop.RunParallel, which the simulation executes deterministically.
//
// journal/decisions/gateway-shards.md compares the alternatives.
package sharding

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A step uses one thread for every eventsPerThread events, which take about twice as long as the thread's wake-up.
const eventsPerThread = 256

// callbackEventCount is the number of events that take as long as a posted callback, which usually starts a call.
const callbackEventCount = 4

// Options has the parts of a gateway that its shards share.
type Options struct {
	Loop   eventloop.Loop
	Sender protocol.QueueingSender
	// PeekUnavailable is Sender.IsUnavailable without side effects. Shards call it concurrently.
	PeekUnavailable func(key []byte) bool
	Oracle          txn.Oracle
	// Trace names the node whose response the loop is handling.
	Trace *slowtrace.Trace
}

// Group is the shards of one gateway. Its methods run on the loop.
type Group struct {
	options      Options
	shards       []*Shard
	scheduleStep func()
	// isParallel is set while the shards run.
	isParallel bool
	// savedDuration is the sum, over all steps, of the time of the shards minus the time of the step.
	savedDuration time.Duration
}

// NewGroup returns a Group without shards.
func NewGroup(options Options) *Group {
	g := &Group{options: options}
	g.scheduleStep = eventloop.NewTrigger(options.Loop, g.RunStep)
	return g
}

// GetSavedDuration returns how much longer the loop would have run so far without other threads.
func (g *Group) GetSavedDuration() time.Duration { return g.savedDuration }

// RunStep handles all events that the shards have received. The end of each batch of the loop calls it.
func (g *Group) RunStep() {
	ready := slices.DeleteFunc(slices.Clone(g.shards), func(shard *Shard) bool { return shard.countEvents() == 0 })
	if len(ready) == 0 {
		return
	}
	// The loop's own thread starts first, and takes the first task.
	slices.SortStableFunc(ready, func(left, right *Shard) int { return right.countEvents() - left.countEvents() })
	threadCount, otherEventCount := 1, 0
	for _, shard := range ready[1:] {
		if otherEventCount += shard.countEvents(); otherEventCount >= eventsPerThread {
			threadCount, otherEventCount = threadCount+1, 0
		}
	}
	loop := g.options.Loop
	startTime := loop.Now()
	g.isParallel = true
	loop.RunParallel(len(ready), threadCount, func(index int) { ready[index].handleEvents() })
	g.isParallel = false
	g.savedDuration -= loop.Now() - startTime
	// The oracle's request precedes the sender's flush, so that it shares a frame with the operations.
	for _, shard := range ready {
		g.savedDuration += shard.stepDuration
		shard.oracle.forwardRequests()
	}
	for _, shard := range ready {
		shard.sender.forwardOperations()
	}
	for _, shard := range ready {
		shard.runEffects()
	}
}
