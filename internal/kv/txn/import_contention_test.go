package txn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func TestImportsWithOneOriginalTimeShareTheirAccounts(t *testing.T) {
	c, g := newFundedCluster(t)
	g.runCall(OutcomeCommitted, newOpening("old", -1000))
	startTime, calls := c.world.Now(), make([]*testCall, 200)
	for index := range calls {
		calls[index] = newTransfer(fmt.Sprint(index), "old", "b", 1)
		calls[index].Adds[0].Modifiers, calls[index].Adds[1].Modifiers = &Modifiers{OriginalTime: 5}, &Modifiers{OriginalTime: 5}
		g.startCall(calls[index])
	}
	for _, call := range calls {
		c.requireOutcome(OutcomeCommitted, call)
	}
	require.Less(t, c.world.Now()-startTime, 50*time.Millisecond)
}

// The first import is rejected by one update, the others lock the account, and a second update leaves its barrier.
func TestChainDoesNotDeadlockWithUpdates(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, seed, 1)
		g := c.newGateway()
		g.runCall(OutcomeCommitted, newOpening("mint", -1))
		g.runCall(OutcomeCommitted, newOpening("b", 0))
		isUpdating, updater := true, c.newGateway()
		var repeatUpdate func()
		repeatUpdate = func() {
			update := newUpdate(fmt.Sprint("limit ", c.world.Now()), "b", Modifiers{SetsMinimum: true})
			update.onFinish = func() {
				if require.Equal(t, OutcomeCommitted, update.result.Outcome); isUpdating {
					repeatUpdate()
				}
			}
			updater.startCall(update)
		}
		repeatUpdate()
		c.route = func(sent message) []time.Duration {
			if sent.sender == g.testSender && sent.isForTable(keyspace.TableAccount) {
				return []time.Duration{c.world.DrawDuration(0, 10*time.Millisecond)}
			}
			return c.routeReliably(sent)
		}
		for _, call := range g.startImports(1, 0, slices.Repeat([]uint64{5}, 50)...) {
			startTime := c.world.Now()
			c.requireOutcome(OutcomeCommitted, call)
			require.Less(t, c.world.Now()-startTime, reservationAgeLimit, "seed=%d", seed)
		}
		isUpdating = false
	}
}
