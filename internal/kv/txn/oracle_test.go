package txn

import (
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
)

// testOracle is a model of the oracle, as one process sees it.
type testOracle struct{ sender *testSender }

func (testOracle) GetTailChanges() ([]keyspace.TailChange, uint64) { return nil, math.MaxUint64 }

func (o testOracle) IsUnavailable() bool {
	return o.sender.IsUnavailable(keyspace.TableOracle.GetStartKey())
}

// allocateTimestamps calls execute for each copy of the request, and its result if that copy's response arrives first.
func (o testOracle) allocateTimestamps(count int, deadline time.Duration, waiter oracle.Waiter, execute func(first uint64) (deliver func())) {
	c := o.sender.cluster
	o.sender.exchangeMessage(message{sender: o.sender, key: keyspace.TableOracle.GetStartKey()}, deadline, func(respond func(func())) {
		first := c.lastTimestamp + 1
		c.lastTimestamp += uint64(count)
		deliver := execute(first)
		respond(func() {
			deliver()
			waiter.HandleTimestamp(first, nil)
		})
	}, func() { waiter.HandleTimestamp(0, protocol.ErrDeadlineExceeded) })
}

func (o testOracle) GetTimestamp(deadline time.Duration, waiter oracle.Waiter) {
	o.GetBlock(1, deadline, waiter)
}

func (o testOracle) GetBlock(count int, deadline time.Duration, waiter oracle.Waiter) {
	o.allocateTimestamps(count, deadline, waiter, func(uint64) func() { return func() {} })
}

func (o testOracle) GetCommitTimestamp(writes []oracle.Write, deadline time.Duration, waiter oracle.Waiter) {
	commits, writes := o.sender.cluster.commits, slices.Clone(writes)
	o.allocateTimestamps(1, deadline, waiter, func(commit uint64) func() {
		for _, write := range writes {
			commits[write.Hash] = oracle.Watch{LatestCommit: commit, HighestSequence: max(commits[write.Hash].HighestSequence, write.Sequence)}
		}
		return func() {}
	})
}

func (o testOracle) GetReadTimestamp(watches []oracle.Watch, deadline time.Duration, waiter oracle.Waiter) {
	c := o.sender.cluster
	o.allocateTimestamps(1, deadline, waiter, func(uint64) func() {
		answers := slices.Clone(watches)
		for index := range answers {
			answer, recorded := &answers[index], c.commits[answers[index].Hash]
			answer.LatestCommit, answer.HighestSequence, answer.Floor = max(recorded.LatestCommit, c.oracleFloor), recorded.HighestSequence, c.oracleFloor
		}
		return func() { copy(watches, answers) }
	})
}

func (c *cluster) changeOracleLeader() {
	clear(c.commits)
	c.oracleFloor = c.lastTimestamp
}
