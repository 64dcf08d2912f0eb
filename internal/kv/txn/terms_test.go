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

func newHold(requestKey, debitID, creditID string, amount int64) *testCall {
	return newCall(requestKey, nil, Add{AccountID: debitID, Guard: testGuard, Modifiers: &Modifiers{HeldChange: amount}},
		Add{AccountID: creditID, Guard: testGuard, Modifiers: &Modifiers{IsCheck: true}})
}

func newStatusUpdate(requestKey, accountID string, status mvcc.AccountStatus) *testCall {
	return newUpdate(requestKey, accountID, Modifiers{SetsStatus: true, Status: status})
}

// commitWithoutTermsCheck runs an update as b2df62df does.
func (g *gateway) commitWithoutTermsCheck(update *testCall) {
	g.cluster.requireNoLocks()
	g.startCall(update)
	g.cluster.waitUntil(func() bool { return update.first.state == statePrewriting })
	update.first.getAccountRows()[0].areTermsChecked = true
	g.cluster.requireOutcome(OutcomeCommitted, update)
}

func (g *gateway) holdCommitTimestamp(delayed *testCall) (release func()) {
	return g.cluster.holdMessages(func(sent message) bool {
		return sent.sender == g.testSender && sent.isForTable(keyspace.TableOracle) && delayed.first.state != stateStarting
	})
}

func TestHoldDependsOnTheStatusAtItsCommitTimestamp(t *testing.T) {
	for _, isFrozenAtCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("is_frozen_at_commit=", isFrozenAtCommit), func(t *testing.T) {
			c, g := newTimedCluster(t)
			updater, hold := c.newGateway(), newHold("hold", "a", "b", 100)
			// The hold gets its timestamp only after it has checked the open account, and reads the terms only after both updates.
			releaseTimestamp := g.holdCommitTimestamp(hold)
			releaseRead := c.holdMessages(func(sent message) bool {
				return sent.sender == g.testSender && sent.isForAccount("b") && hold.first.state == stateLocked
			})
			g.startCall(hold)
			c.waitUntil(func() bool { return hold.first.state == stateLocked })
			issueTimestamp := func() {
				releaseTimestamp()
				c.waitUntil(func() bool { return hold.first.final.state == timestampReceived })
			}
			if !isFrozenAtCommit {
				issueTimestamp()
			}
			updater.runCall(OutcomeCommitted, newStatusUpdate("freeze", "b", mvcc.AccountFrozen))
			if isFrozenAtCommit {
				issueTimestamp()
				updater.runCall(OutcomeCommitted, newStatusUpdate("unfreeze", "b", mvcc.AccountOpen))
			}
			if releaseRead(); isFrozenAtCommit {
				require.Equal(t, ReasonAccountFrozen, c.requireOutcome(OutcomeRefused, hold).Reason)
				g.runCall(OutcomeCommitted, newTransfer("debit", "a", "b", 100))
			} else {
				c.requireOutcome(OutcomeCommitted, hold)
			}
			c.requireNoLocks()
		})
	}
}

func TestHoldWaitsForTheLockOfAnEarlierUpdate(t *testing.T) {
	c, g := newTimedCluster(t)
	hold := newHold("hold", "a", "b", 100)
	releaseTimestamp := g.holdCommitTimestamp(hold)
	freeze, updater := newStatusUpdate("freeze", "b", mvcc.AccountFrozen), c.newGateway()
	g.startCall(hold)
	c.waitUntil(func() bool { return hold.first.state == stateLocked })
	resumeFreeze := updater.pauseBeforeCommit(freeze)
	releaseTimestamp()
	c.world.RunFor(2 * resendInterval)
	resumeFreeze()
	require.Equal(t, ReasonAccountFrozen, c.requireOutcome(OutcomeRefused, hold).Reason)
}

func TestOppositeHoldsDoNotWaitForEachOther(t *testing.T) {
	c, g := newTimedCluster(t)
	g.runCall(OutcomeCommitted, newTransfer("fund b", "mint", "b", 100))
	first, second := g.startCall(newHold("first", "a", "b", 1)), g.startCall(newHold("second", "b", "a", 1))
	require.Less(t, c.countRoundTrips(first, second), 10.0)
	c.requireOutcome(OutcomeCommitted, first)
	c.requireOutcome(OutcomeCommitted, second)
}

func TestBlockedAmountSuspendsTheOverdraftOfAnEarlierRelease(t *testing.T) {
	for _, minimum := range []int64{-500, math.MinInt64} {
		t.Run(fmt.Sprint("minimum=", minimum), func(t *testing.T) {
			c, g := newTimedCluster(t)
			g.runCall(OutcomeCommitted, newOpening("debtor", minimum))
			g.runCall(OutcomeCommitted, newTransfer("deposit", "mint", "debtor", 100))
			block := Modifiers{SetsBlocked: true, Blocked: 70}
			original := newUpdate("block", "debtor", block)
			g.commitWithoutTermsCheck(original)
			retry := newUpdate("block", "debtor", block)
			retry.Fingerprint = original.Fingerprint
			require.True(t, g.runCall(OutcomeCommitted, retry).IsReplayed)

			require.Equal(t, ReasonBelowMinimum, g.runCall(OutcomeRefused, newHold("hold", "debtor", "b", 31)).Reason)
			// The first result is lost, so that the copy of the prewrite finds its own lock.
			release := c.holdMessages(func(sent message) bool { return sent.isResult && sent.isForAccount("debtor") })
			c.world.After(resendInterval/2, release)
			require.Equal(t, ReasonBelowMinimum, g.runCall(OutcomeRefused, newTransfer("debit", "debtor", "b", 31)).Reason)
			var debits []*testCall
			for index := range 8 {
				debits = append(debits, c.newGateway().startCall(newTransfer(fmt.Sprint("debit ", index), "debtor", "b", 10)))
				c.world.RunFor(100 * time.Microsecond)
			}
			c.countRoundTrips(debits...)
			g.requireBalances(100, 30, 0)

			payment := newTransfer("payment", "debtor", "c", 70)
			payment.Adds[0].Modifiers = &Modifiers{IsForced: true}
			g.runCall(OutcomeCommitted, payment)
			g.runCall(OutcomeCommitted, newStatusUpdate("reopen", "debtor", mvcc.AccountOpen))
			g.runCall(OutcomeCommitted, newUpdate("end", "debtor", Modifiers{SetsBlocked: true}))
			g.runCall(OutcomeCommitted, newTransfer("overdraft", "debtor", "c", 500))
			c.requireNoLocks()
		})
	}
}
