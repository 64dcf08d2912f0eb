package txn

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func newImportCluster(t *testing.T, seed uint64) (*cluster, *gateway) {
	c := newCluster(t, seed, 1)
	g := c.newGateway()
	g.runCall(OutcomeCommitted, newOpening("mint", math.MinInt64))
	g.runCall(OutcomeCommitted, newOpening("b", 0))
	return c, g
}

// The limit of index 1 allows for the entry of index 0, but not for that of the other chain too.
func TestChainLimitCountsTheEntryOfItsPredecessor(t *testing.T) {
	for _, isOverlapping := range []bool{true, false} {
		c, g := newImportCluster(t, 1)
		c.requireOutcome(OutcomeCommitted, g.startLimitedImports(2, 0, 1, 5)[0])
		var second *testCall
		if isOverlapping {
			second = g.startLimitedImports(1, 1, 2, 5)[0]
		}
		c.world.RunFor(50 * time.Millisecond)

		// The account locks of index 0 outlast its commit.
		other := c.newGateway()
		first := other.startLimitedImports(1, 0, 2, 5)[0]
		c.waitUntil(func() bool { return first.link != nil && first.link.released != nil })
		release := c.holdMessages(func(sent message) bool {
			return sent.sender == other.testSender && sent.isForTable(keyspace.TableAccount)
		})
		if c.requireOutcome(OutcomeCommitted, first); !isOverlapping {
			second = g.startLimitedImports(1, 1, 2, 5)[0]
		}
		c.world.RunFor(50 * time.Millisecond)
		release()
		require.Equal(t, ReasonOutOfOrder, c.requireOutcome(OutcomeRefused, second).Reason, "isOverlapping=%t", isOverlapping)
	}
}

func TestChainWithoutLimitWaitsOnlyForLimitedLocks(t *testing.T) {
	for _, test := range []struct {
		maxSequenceNumber uint64
		shouldWait        bool
	}{{1, true}, {0, false}} {
		c, g := newImportCluster(t, 1)
		slow := c.newGateway()
		c.waitUntil(func() bool { return c.getLockCount() == 0 })
		release := c.holdMessages(func(sent message) bool {
			return sent.sender == slow.testSender && sent.isForTable(keyspace.TableRequest)
		})
		held := slow.startLimitedImports(1, 0, test.maxSequenceNumber, 5)[0]
		c.world.RunFor(20 * time.Millisecond)
		single := newTransfer("single", "mint", "b", 1)
		single.Adds[0].Modifiers, single.Adds[1].Modifiers = &Modifiers{OriginalTime: 5}, &Modifiers{OriginalTime: 5}
		g.startCall(single)
		unlimited := append(g.startImports(2, 0, 5), single)
		c.world.RunFor(50 * time.Millisecond)
		for index, call := range unlimited {
			require.Equal(t, test.shouldWait, !call.hasResult(), "test=%+v index=%d", test, index)
		}
		release()
		for _, call := range append(unlimited, held) {
			c.requireOutcome(OutcomeCommitted, call)
		}
	}
}

// startCountedImports starts 8 imports of chain 1 with consecutive limits from firstLimit, or without limits if that is zero.
func (g *gateway) startCountedImports(firstLimit uint64) []*testCall {
	calls := g.startLimitedImports(1, 0, firstLimit, slices.Repeat([]uint64{5}, 8)...)
	for index, call := range calls {
		for _, add := range call.Adds {
			if firstLimit != 0 {
				add.Modifiers.MaxSequenceNumber += uint64(index)
			}
		}
	}
	return calls
}

// Two calls send the same positions to accounts with one entry, which exceeds firstLimit=1.
func TestChainKeepsItsLimitsBesideACallWithOtherLimits(t *testing.T) {
	for _, firstLimits := range [][2]uint64{{1, 2}, {1, 0}, {2, 0}, {2, 2}, {2, 3}} {
		for seed := range uint64(40) {
			description := fmt.Sprintf("firstLimits=%v seed=%d", firstLimits, seed)
			c, g := newImportCluster(t, seed)
			c.requireOutcome(OutcomeCommitted, g.startImports(2, 0, 5)[0])
			c.route = func(message) []time.Duration {
				return []time.Duration{c.world.DrawDuration(100*time.Microsecond, 5*time.Millisecond)}
			}
			other, startTime := c.newGateway(), c.world.Now()
			for callIndex, calls := range [][]*testCall{g.startCountedImports(firstLimits[0]), other.startCountedImports(firstLimits[1])} {
				for _, call := range calls {
					if c.waitUntil(call.hasResult); firstLimits[callIndex] != 1 {
						require.Equal(t, OutcomeCommitted, call.result.Outcome, description)
					} else if call.result.Outcome == OutcomeCommitted {
						require.True(t, call.result.IsReplayed, "%s: a transfer has committed beyond its limit", description)
					}
				}
			}
			require.Less(t, c.world.Now()-startTime, attemptTimeout, "%s: the calls must not deadlock", description)
		}
	}
}
