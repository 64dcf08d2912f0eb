package txn

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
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
	var predecessor *Digest
	if startIndex > 0 {
		predecessor = &newChainTransfer(startIndex - 1).Digest
	}
	g.process.Post(func() { g.ExecuteChain(predecessor, transactions) })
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
