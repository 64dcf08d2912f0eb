package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

func newUpdate(requestKey, accountID string, modifiers Modifiers) *testCall {
	return newCall(requestKey, nil, Add{AccountID: accountID, Modifiers: &modifiers})
}

// pauseBeforeCommit starts paused, and returns once it holds its locks.
func (g *gateway) pauseBeforeCommit(paused *testCall) (resume func()) {
	resume = g.cluster.holdMessages(func(sent message) bool { return sent.isPrimaryCommit() && sent.sent == &paused.first })
	g.startCall(paused)
	g.cluster.waitUntil(func() bool { return paused.first.state == stateCommitting })
	return resume
}

func TestRefusalWaitsForTheReasonBehindAnUpdate(t *testing.T) {
	for expected, modifiers := range map[Reason]*Modifiers{ReasonAccountFrozen: nil, ReasonOutOfOrder: {OriginalTime: 5}} {
		t.Run(fmt.Sprintf("reason=%d", expected), func(t *testing.T) {
			c, g := newTimedCluster(t)
			g.runCall(OutcomeCommitted, newTransfer("fund b", "mint", "b", 1))
			refused := newTransfer("refused", "c", "b", 100)
			if expected == ReasonAccountFrozen {
				g.runCall(OutcomeCommitted, newUpdate("freeze", "b", Modifiers{SetsStatus: true, Status: mvcc.AccountFrozen}))
				refused.Adds[0].AccountID = "a"
			}
			refused.Adds[0].Modifiers, refused.Adds[1].Modifiers = modifiers, modifiers
			c.requireNoLocks()
			resumeUpdate := g.pauseBeforeCommit(newUpdate("limit", "b", Modifiers{SetsMinimum: true}))
			resumeDebit := g.pauseBeforeCommit(newTransfer("debit", "a", "mint", 100))
			g.startCall(refused)
			for _, resume := range []func(){resumeDebit, resumeUpdate} {
				c.world.RunFor(2 * resendInterval)
				resume()
			}
			require.Equal(t, expected, c.requireOutcome(OutcomeRefused, refused).Reason)
		})
	}
}

func TestUnansweredRefusalIsUnknown(t *testing.T) {
	c, g := newFundedCluster(t)
	refused := newTransfer("refused", "a", "b", 101)
	release := c.holdMessages(func(sent message) bool { return sent.isResult && refused.first.state == stateRefusing })
	g.runCall(OutcomeUnknown, refused)
	release()
	require.Equal(t, OutcomeRefused, requireCall(g, g.LookUpRequest, refused.Digest).Outcome)
}

func TestConsecutiveUpdatesDoNotStarveATransfer(t *testing.T) {
	c, g := newFundedCluster(t)
	updateCount := 0
	var repeatUpdate func(updater *gateway)
	repeatUpdate = func(updater *gateway) {
		updateCount++
		update := newUpdate(fmt.Sprint("limit ", updateCount), "b", Modifiers{SetsMinimum: true})
		update.onFinish = func() {
			require.Equal(t, OutcomeCommitted, update.result.Outcome)
			repeatUpdate(updater)
		}
		updater.startCall(update)
	}
	for range 3 {
		repeatUpdate(c.newGateway())
	}
	for index := range 50 {
		previousCount := updateCount
		g.runCall(OutcomeCommitted, newTransfer(fmt.Sprint("deposit ", index), "mint", "b", 1))
		require.LessOrEqual(t, updateCount-previousCount, 10)
		c.world.RunFor(20 * time.Millisecond)
	}
	require.Greater(t, updateCount, 100)
}

func TestUpdatesOfManyAccountsDoNotStarveATransfer(t *testing.T) {
	const accountCount = 48
	c, g := newFundedCluster(t)
	adds, updateCount := []Add{{AccountID: "mint", Guard: testGuard, Amount: -accountCount}}, 0
	var repeatUpdate func(accountID string)
	repeatUpdate = func(accountID string) {
		updateCount++
		update := newUpdate(fmt.Sprint("limit ", updateCount), accountID, Modifiers{SetsMinimum: true})
		update.onFinish = func() { repeatUpdate(accountID) }
		g.startCall(update)
	}
	for index := range accountCount {
		g.runCall(OutcomeCommitted, newOpening(fmt.Sprint(index), 0))
		adds = append(adds, Add{AccountID: fmt.Sprint(index), Guard: testGuard, Amount: 1})
		repeatUpdate(fmt.Sprint(index))
	}
	for index := range 20 {
		c.requireOutcome(OutcomeCommitted, g.startCall(newCall(fmt.Sprint("payout ", index), nil, adds...)))
	}
}

func TestConcurrentUpdatesOfOneAccountDoNotStarveEachOther(t *testing.T) {
	const clientCount = 64
	c, g := newFundedCluster(t)
	updateCount, finishedCount := 0, 0
	var repeatUpdate func()
	repeatUpdate = func() {
		updateCount++
		update, previousCount := newUpdate(fmt.Sprint("limit ", updateCount), "b", Modifiers{SetsMinimum: true}), finishedCount
		update.onFinish = func() {
			require.Equal(t, OutcomeCommitted, update.result.Outcome)
			require.LessOrEqual(t, finishedCount-previousCount, 4*clientCount)
			finishedCount++
			repeatUpdate()
		}
		g.startCall(update)
	}
	for range clientCount {
		repeatUpdate()
	}
	c.waitUntil(func() bool { return finishedCount >= 10*clientCount })
}

func TestUpdatesBehindALockInDoubtDelayNoTransfer(t *testing.T) {
	c, g := newFundedCluster(t)
	inDoubt := newTransfer("in doubt", "a", "b", 10)
	primaryKey := keyspace.AppendRequestKey(nil, inDoubt.Digest)
	release := c.holdMessages(func(sent message) bool {
		return string(sent.key) == string(primaryKey) && inDoubt.first.state >= stateCommitting
	})
	g.runCall(OutcomeUnknown, inDoubt)
	var update *testCall
	for index := range 10 {
		update = g.startCall(newUpdate(fmt.Sprint("limit ", index), "b", Modifiers{SetsMinimum: true}))
		c.world.RunFor(50 * time.Millisecond)
		startTime := c.world.Now()
		g.runCall(OutcomeCommitted, newTransfer(fmt.Sprint("deposit ", index), "mint", "b", 1))
		require.Less(t, c.world.Now()-startTime, 50*time.Millisecond)
	}
	release()
	c.requireOutcome(OutcomeCommitted, update)
}
