package txn

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// newChainTransfer moves index+1 from "mint" to "b", so that a statement shows the order of commits.
func newChainTransfer(index int) *testCall {
	return newTransfer(fmt.Sprintf("chain %03d", index), "mint", "b", int64(index+1))
}

func (g *gateway) startChain(startIndex int, calls ...*testCall) []*testCall {
	var transactions []*Transaction
	for _, started := range calls {
		started.t, started.Handler, started.Deadline = g.cluster.t, started, g.getDeadline()
		transactions = append(transactions, &started.Transaction)
	}
	start := ChainStart{Index: uint64(startIndex), Predecessor: newChainTransfer(startIndex - 1).Digest}
	g.process.Post(func() { g.ExecuteChain(start, transactions) })
	return calls
}

func (g *gateway) startChainTransfers(startIndex, endIndex int) (calls []*testCall) {
	for index := startIndex; index < endIndex; index++ {
		calls = append(calls, newChainTransfer(index))
	}
	return g.startChain(startIndex, calls...)
}

// requireChainPrefix waits until all locks are resolved, and returns the number of committed transfers.
func (g *gateway) requireChainPrefix() int {
	g.cluster.waitUntil(func() bool { return g.cluster.getLockCount() == 0 })
	entries := requireCall(g, g.ReadStatement, StatementQuery{AccountID: "b", Limit: 1000}).Entries
	for index, entry := range entries {
		require.EqualValues(g.cluster.t, index+1, entry.Amount, "entries=%+v", entries)
	}
	return len(entries)
}

func TestChainTakesAFewRoundTrips(t *testing.T) {
	c, g := newFundedCluster(t)
	c.route = func(message) []time.Duration { return []time.Duration{time.Millisecond} }
	startTime := c.world.Now()
	second, first := c.newGateway().startChainTransfers(200, 400), g.startChainTransfers(0, 200)
	for _, call := range append(first, second...) {
		c.requireOutcome(OutcomeCommitted, call)
	}
	require.Less(t, c.world.Now()-startTime, 30*time.Millisecond)
	require.Equal(t, 400, g.requireChainPrefix())
}

func TestChainEndsAtARefusalWithoutStoringIt(t *testing.T) {
	c, g := newFundedCluster(t)
	calls := g.startChain(0, newChainTransfer(0), newTransfer("chain 001", "mint", "missing", 2), newChainTransfer(2))
	c.requireOutcome(OutcomeCommitted, calls[0])
	require.Equal(t, ReasonAccountNotFound, c.requireOutcome(OutcomeRefused, calls[1]).Reason)
	require.ErrorIs(t, c.requireOutcome(OutcomeNotAttempted, calls[2]).Err, ErrPredecessorUncommitted)
	require.ErrorIs(t, c.requireOutcome(OutcomeNotAttempted, g.startChainTransfers(2, 3)[0]).Err, ErrPredecessorUncommitted)
	require.Equal(t, 1, g.requireChainPrefix())

	calls = g.startChainTransfers(0, 3)
	require.True(t, c.requireOutcome(OutcomeCommitted, calls[0]).IsReplayed)
	c.requireOutcome(OutcomeCommitted, calls[2])
	require.Equal(t, 3, g.requireChainPrefix())
}

// TestChainCommitsAPrefixUnderFaults loses, repeats and reorders messages, splits the request range within the chain,
// and kills its coordinator while another one executes the same requests.
func TestChainCommitsAPrefixUnderFaults(t *testing.T) {
	const transferCount = 24
	interruptedCount := 0
	for seed := range uint64(40) {
		c := newCluster(t, seed, 1)
		g, random := c.newGateway(), c.world.GetRandom()
		g.runCall(OutcomeCommitted, newOpening("mint", math.MinInt64))
		g.runCall(OutcomeCommitted, newOpening("b", 0))
		c.splitRange(keyspace.AppendRequestKey(nil, newChainTransfer(1+random.IntN(transferCount-1)).Digest))
		c.route = func(message) (delays []time.Duration) {
			for range [...]int{0, 1, 1, 1, 1, 1, 1, 1, 1, 2}[random.IntN(10)] {
				delays = append(delays, c.world.DrawDuration(100*time.Microsecond, 5*time.Millisecond))
			}
			return delays
		}
		killed := c.newGateway()
		killed.startChainTransfers(0, transferCount/2)
		killed.startChainTransfers(transferCount/2, transferCount)
		var duplicates []*testCall
		if seed%2 == 0 {
			duplicates = g.startChainTransfers(0, transferCount/4)
		}
		c.world.RunFor(c.world.DrawDuration(10*time.Millisecond, time.Second))
		killed.process.Kill(true)
		for _, call := range duplicates {
			c.waitUntil(call.hasResult)
		}
		c.world.RunFor(time.Second)
		c.route = c.routeReliably
		committedCount := g.requireChainPrefix()
		if committedCount > 0 && committedCount < transferCount {
			interruptedCount++
		}
		for _, call := range g.startChainTransfers(committedCount/2, transferCount) {
			c.requireOutcome(OutcomeCommitted, call)
		}
		require.Equal(t, transferCount, g.requireChainPrefix(), "seed=%d", seed)
	}
	require.Greater(t, interruptedCount, 10, "most runs must end within the chain")
}

// startImports starts one call of a chain. The amount of each transfer to "b" is its original time.
func (g *gateway) startImports(chainID uint64, startIndex int, originalTimes ...uint64) []*testCall {
	return g.startLimitedImports(chainID, startIndex, 0, originalTimes...)
}

// startLimitedImports is startImports with one maxSequenceNumber for all Adds.
func (g *gateway) startLimitedImports(chainID uint64, startIndex int, maxSequenceNumber uint64, originalTimes ...uint64) (calls []*testCall) {
	newImport := func(index int, originalTime uint64) *testCall {
		call := newTransfer(fmt.Sprintf("%04d %03d", chainID, index), "mint", "b", int64(originalTime))
		for index := range call.Adds {
			call.Adds[index].Modifiers = &Modifiers{IsForced: true, OriginalTime: originalTime, MaxSequenceNumber: maxSequenceNumber}
		}
		call.t, call.Handler, call.Deadline = g.cluster.t, call, g.getDeadline()
		return call
	}
	var transactions []*Transaction
	for offset, originalTime := range originalTimes {
		calls = append(calls, newImport(startIndex+offset, originalTime))
		transactions = append(transactions, &calls[offset].Transaction)
	}
	start := ChainStart{ChainID: chainID, Index: uint64(startIndex), Predecessor: newImport(startIndex-1, 1).Digest}
	g.process.Post(func() { g.ExecuteChain(start, transactions) })
	return calls
}

// TestChainsCommitAscendingOriginalTimes overlaps two calls, of one chain or of two, whose original times conflict.
func TestChainsCommitAscendingOriginalTimes(t *testing.T) {
	for seed := range uint64(60) {
		c := newCluster(t, seed, 1)
		g, other := c.newGateway(), c.newGateway()
		g.runCall(OutcomeCommitted, newOpening("mint", math.MinInt64))
		g.runCall(OutcomeCommitted, newOpening("b", 0))
		c.route = func(message) []time.Duration {
			return []time.Duration{c.world.DrawDuration(100*time.Microsecond, 5*time.Millisecond)}
		}
		isOneChain := seed%2 == 0
		startFirst := func() []*testCall { return g.startImports(1, 0, 10, 30, 50) }
		startSecond := func() []*testCall {
			if isOneChain {
				return other.startImports(1, 3, 40, 60)
			}
			return other.startImports(2, 0, 20, 40, 60)
		}
		for _, call := range append(startFirst(), startSecond()...) {
			c.waitUntil(call.hasResult)
		}
		c.waitUntil(func() bool { return c.getLockCount() == 0 })
		c.requireOutcome(OutcomeCommitted, g.startImports(3, 0, 100)[0])
		var originalTimes []int64
		for _, entry := range requireCall(g, g.ReadStatement, StatementQuery{AccountID: "b", Limit: 1000}).Entries {
			originalTimes = append(originalTimes, entry.Amount)
		}
		require.IsIncreasing(t, originalTimes, "seed=%d", seed)
		require.Greater(t, len(originalTimes), 1, "seed=%d: one of the overlapping calls must commit a transfer", seed)
		if isOneChain {
			require.Equal(t, []int64{10, 30, 50, 100}, originalTimes, "seed=%d", seed)
			require.Equal(t, ReasonOutOfOrder, c.requireOutcome(OutcomeRefused, startSecond()[0]).Reason)
		}
	}
}

// TestChainDoesNotFollowAnotherBody rolls back a waiting attempt, as the resolver does, and commits another body in its position.
func TestChainDoesNotFollowAnotherBody(t *testing.T) {
	c, g := newFundedCluster(t)
	waiting := g.startChainTransfers(1, 3)
	c.world.RunFor(100 * time.Millisecond)
	isRolledBack := false
	checkPrimary(g.testSender, g.getDeadline(), &waiting[0].link.locked.identity, ArchiveComplete, 0, func(*mvcc.Request) { isRolledBack = true })
	c.waitUntil(func() bool { return isRolledBack })
	other := c.newGateway().startChain(0, newChainTransfer(0), newTransfer("chain 001", "mint", "b", 100))
	c.requireOutcome(OutcomeCommitted, other[1])
	c.requireOutcome(OutcomeKeyReused, waiting[0])
	c.requireOutcome(OutcomeNotAttempted, waiting[1])
}

func TestChainReportsNoRefusalOfARequestThatAnotherCallCommitted(t *testing.T) {
	c, g := newFundedCluster(t)
	release := c.holdMessages(func(sent message) bool { return sent.sender == g.testSender && sent.isForAccount("a") })
	slow := g.startChain(0, newTransfer("chain 000", "a", "b", 100))[0]
	g.isSuspected = true
	c.waitUntil(func() bool { return slow.first.primaryStatus == mvcc.StatusOK })
	c.requireOutcome(OutcomeCommitted, c.newGateway().startChain(0, newTransfer("chain 000", "a", "b", 100))[0])
	c.world.RunFor(10 * time.Millisecond)
	release()
	require.True(t, c.requireOutcome(OutcomeCommitted, slow).IsReplayed)
}
