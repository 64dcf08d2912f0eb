package core

import (
	"slices"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/gateway/sharding"
)

// defaultShardRunLength consecutive writes, or reads, go to one shard. It is a multiple of the signature batch size.
const defaultShardRunLength = 128

// Call is a ledger.Call of any result type.
type Call interface {
	Start(target *ledger.Ledger, deadline time.Duration, done func())
}

// LoopCall is a Call that uses the state of the loop instead of its target, so no shard may start it.
type LoopCall interface {
	Call
	RequiresLoop()
}

// Coordinators runs each call either on the loop or on one of several shards. Its methods run on the loop.
type Coordinators struct {
	group        *sharding.Group
	transactions *txn.Client
	ledger       *ledger.Ledger
	runLength    int
	// New calls go to the first activeCount of shards, or to the loop if that is zero. The others finish theirs.
	shards            []*coordinatorShard
	activeCount       int
	writeRun, readRun shardRun
	isImmediateResult bool
	// startedCount counts the calls of StartCall.
	startedCount uint64
}

type coordinatorShard struct {
	*sharding.Shard
	ledger *ledger.Ledger
	// callCount counts the unfinished calls. It belongs to the loop.
	callCount int
	// isStarting is set during Call.Start. It belongs to the shard.
	isStarting bool
	_          cpu.CacheLinePad
}

// shardRun is the shard of the next remainingCount calls of one kind.
type shardRun struct {
	shard          *coordinatorShard
	remainingCount int
}

// GetShardCount returns the number of shards that get new calls.
func (c *Coordinators) GetShardCount() int { return c.activeCount }

// SetShardCount divides the calls from now on among count shards. Zero runs them on the loop.
func (c *Coordinators) SetShardCount(count int) {
	for len(c.shards) < count {
		shard, transactions := c.group.AddShard(c.transactions)
		c.shards = append(c.shards, &coordinatorShard{Shard: shard, ledger: c.ledger.NewSibling(transactions)})
	}
	if count != c.activeCount {
		c.activeCount, c.writeRun, c.readRun = count, shardRun{}, shardRun{}
	}
}

// StartCall is Call.Start. done runs on the loop.
func (c *Coordinators) StartCall(call Call, deadline time.Duration, done func()) {
	c.startedCount++
	if _, requiresLoop := call.(LoopCall); requiresLoop || c.activeCount == 0 {
		call.Start(c.ledger, deadline, done)
		return
	}
	shard := c.chooseShard(call)
	shard.callCount++
	shard.EnqueueCallback(func() {
		shard.isStarting = true
		call.Start(shard.ledger, deadline, func() {
			isImmediate := shard.isStarting
			shard.RunOnLoop(func() {
				shard.callCount--
				c.isImmediateResult = isImmediate
				done()
				c.isImmediateResult = false
			})
		})
		shard.isStarting = false
	})
}

// IsImmediateResult reports, during the done of StartCall, whether a call on a shard has ended within Call.Start.
func (c *Coordinators) IsImmediateResult() bool { return c.isImmediateResult }

func (c *Coordinators) chooseShard(call Call) *coordinatorShard {
	run := &c.writeRun
	if _, isQuery := call.(ledger.Query); isQuery {
		run = &c.readRun
	}
	if run.remainingCount == 0 {
		leastBusy := slices.MinFunc(c.shards[:c.activeCount], func(left, right *coordinatorShard) int { return left.callCount - right.callCount })
		*run = shardRun{leastBusy, c.runLength}
	}
	run.remainingCount--
	return run.shard
}
