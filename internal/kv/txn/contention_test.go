package txn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

const testRoundTrip = 2 * time.Millisecond

// newTimedCluster is newFundedCluster in which a message takes half of testRoundTrip, and replication all of it.
func newTimedCluster(t *testing.T) (*cluster, *gateway) {
	c, g := newFundedCluster(t)
	c.route = func(message) []time.Duration { return []time.Duration{testRoundTrip / 2} }
	c.drawReplicationDelay = func() time.Duration { return testRoundTrip }
	return c, g
}

// countRoundTrips waits for the results of calls.
func (c *cluster) countRoundTrips(calls ...*testCall) float64 {
	startTime := c.world.Now()
	for _, started := range calls {
		c.waitUntil(started.hasResult)
	}
	return float64(c.world.Now()-startTime) / float64(testRoundTrip)
}

// countAttempts returns the set of the attempts of counted that send a message from now on.
func (c *cluster) countAttempts(counted *testCall) map[*attempt]bool {
	attempts := map[*attempt]bool{}
	c.holdMessages(func(sent message) bool {
		if primary, isPrimary := sent.sent.(*attempt); isPrimary && primary.transaction == &counted.Transaction {
			attempts[primary] = true
		}
		return false
	})
	return attempts
}

func (c *cluster) requireNoLocks() {
	c.world.RunFor(3 * testRoundTrip)
	require.Zero(c.t, c.getLockCount())
}

func TestContentionRetryTakesAllDebitsInParallel(t *testing.T) {
	c, g := newTimedCluster(t)
	credits, debits := []Add{{AccountID: "mint", Guard: testGuard, Amount: -128}}, []Add{{AccountID: "mint", Guard: testGuard, Amount: 128}}
	for index := range 128 {
		g.runCall(OutcomeCommitted, newOpening(fmt.Sprint(index), 0))
		credits, debits = append(credits, Add{AccountID: fmt.Sprint(index), Guard: testGuard, Amount: 1}), append(debits, Add{AccountID: fmt.Sprint(index), Guard: testGuard, Amount: -1})
	}
	credit := g.startCall(newCall("credit", nil, credits...))
	c.world.RunFor(testRoundTrip)
	debit := g.startCall(newCall("debit", nil, debits...))
	attempts := c.countAttempts(debit)
	require.LessOrEqual(t, c.countRoundTrips(credit, debit), 8.0)
	c.requireOutcome(OutcomeCommitted, debit)
	require.Len(t, attempts, 2)
	c.requireNoLocks()
}

// Each transfer locks one of the two accounts first, so each is rejected by the other.
func TestContentionOlderOfTwoCrossedTransfersCommits(t *testing.T) {
	c, g := newTimedCluster(t)
	g.runCall(OutcomeCommitted, newTransfer("fund b", "mint", "b", 100))
	c.requireNoLocks()
	adds := []Add{{AccountID: "a", Guard: testGuard, Amount: -100}, {AccountID: "b", Guard: testGuard, Amount: -100}, {AccountID: "c", Guard: testGuard, Amount: 200}}
	older, younger := newCall("older", nil, adds...), newCall("younger", nil, adds...)
	c.route = func(sent message) []time.Duration {
		if row, isRow := sent.sent.(*secondary); isRow && row.attempt == &older.first && sent.isForAccount("b") {
			return []time.Duration{testRoundTrip}
		}
		return []time.Duration{testRoundTrip / 2}
	}
	require.LessOrEqual(t, c.countRoundTrips(g.startCall(older), g.startCall(younger)), 14.0)
	require.NotZero(t, older.priority)
	committed, refused := c.requireOutcome(OutcomeCommitted, older), c.requireOutcome(OutcomeRefused, younger)
	require.Greater(t, refused.Timestamp, committed.Timestamp, "a backup would hold the refusal without its cause")
	c.requireNoLocks()
}

// The small debits overlap and always roll back, so both balances stay sufficient but never free.
func TestContentionTransferWithTwoDebitsDoesNotStarve(t *testing.T) {
	c, g := newTimedCluster(t)
	g.runCall(OutcomeCommitted, newTransfer("fund b", "mint", "b", 100))
	c.holdMessages(func(sent message) bool { return sent.sender != g.testSender && sent.isForTable(keyspace.TableEvidence) })
	competitor := c.newGateway()
	startStream := func(accountID string) {
		for index := range 1000 {
			c.world.After(time.Duration(index)*time.Millisecond, func() {
				small := newTransfer(fmt.Sprint(accountID, index), accountID, "c", 1)
				small.Deadline = competitor.process.Now() + 20*time.Millisecond
				competitor.startCall(small)
			})
		}
	}
	startStream("a")
	c.world.RunFor(10 * time.Millisecond)
	large := g.startCall(newCall("large", nil, Add{AccountID: "a", Guard: testGuard, Amount: -100}, Add{AccountID: "b", Guard: testGuard, Amount: -100}, Add{AccountID: "c", Guard: testGuard, Amount: 200}))
	attempts := c.countAttempts(large)
	c.world.RunFor(testRoundTrip)
	startStream("b")
	c.requireOutcome(OutcomeCommitted, large)
	require.Len(t, attempts, 2)
}

func TestContentionQueueOfOverdrawnAccountIsBounded(t *testing.T) {
	c, g := newTimedCluster(t)
	var latencies []time.Duration
	const callCount = 6000
	for index := range callCount {
		started, startTime := newTransfer(fmt.Sprint(index), "a", "b", 10), c.world.Now()
		if index%5 == 0 {
			started = newTransfer(fmt.Sprint(index), "mint", "a", 10)
		}
		started.onFinish = func() {
			require.True(t, started.result.Outcome == OutcomeCommitted || index%5 != 0 && started.result.Reason == ReasonBelowMinimum, "result=%+v", started.result)
			latencies = append(latencies, c.world.Now()-startTime)
		}
		g.startCall(started)
		c.world.RunFor(testRoundTrip / 15)
	}
	c.waitUntil(func() bool { return len(latencies) == callCount })
	require.Less(t, slices.Max(latencies), 40*testRoundTrip)
	c.requireNoLocks()
}

func TestContentionStuckLockDelaysOthersOnlyUntilReservationsExpire(t *testing.T) {
	c, g := newTimedCluster(t)
	stuck := newTransfer("stuck", "a", "b", 60)
	g.startCall(stuck)
	c.waitUntil(func() bool { return c.getLockCount() == 4 })
	c.holdMessages(func(sent message) bool { return !sent.isResult && slices.Equal(sent.key, stuck.first.primaryKey) })
	for index := range 20 {
		g.startCall(newTransfer(fmt.Sprint(index), "a", "b", 50))
	}
	c.world.RunFor(10 * testRoundTrip)
	credit, debit := g.startCall(newTransfer("credit", "mint", "a", 1)), g.startCall(newTransfer("debit", "a", "b", 1))
	require.Less(t, c.countRoundTrips(credit, debit), float64((reservationAgeLimit+2*resolverTickInterval)/testRoundTrip))
	c.requireOutcome(OutcomeCommitted, credit)
	c.requireOutcome(OutcomeCommitted, debit)
}

// A read may skip a lock without a commit timestamp. If the snapshots of the waiting debits did, each
// would retry when its reservation expires, and their overlapping reservations would never end.
func TestContentionStuckLockWithoutCommitTimestampRenewsNoReservation(t *testing.T) {
	c, g := newTimedCluster(t)
	crashed := c.newGateway()
	stuck := crashed.startCall(newTransfer("stuck", "a", "b", 60))
	c.waitUntil(func() bool { return stuck.first.state == statePrewriting })
	c.holdMessages(func(sent message) bool { return slices.Equal(sent.key, stuck.first.primaryKey) })
	c.waitUntil(func() bool { return c.getLockCount() == 4 })
	require.Equal(t, timestampAbsent, stuck.first.final.state)
	crashed.process.Kill(true)
	for index := range 40 {
		g.startCall(newTransfer(fmt.Sprint(index), "a", "b", 50))
		c.world.RunFor(reservationAgeLimit / 40)
	}
	debit, credit := g.startCall(newTransfer("debit", "a", "b", 1)), g.startCall(newTransfer("credit", "mint", "a", 1))
	require.Less(t, c.countRoundTrips(debit, credit), 1.2*float64(reservationAgeLimit/testRoundTrip))
	c.requireOutcome(OutcomeCommitted, debit)
	c.requireOutcome(OutcomeCommitted, credit)
}
