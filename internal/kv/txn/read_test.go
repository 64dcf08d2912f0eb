package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestReadsRefuseFutureTimestampAndMissingRows(t *testing.T) {
	c, g := newFundedCluster(t)
	future := c.lastTimestamp + 1000
	_, err := awaitCall(g, g.readAccountsAt(future), []string{"a"})
	require.ErrorIs(t, err, ErrFutureTimestamp)
	_, err = awaitCall(g, g.ScanEvidence, EvidenceQuery{MaxTimestamp: 1, CloseTimestamp: future})
	require.ErrorIs(t, err, ErrFutureTimestamp)
	_, err = awaitCall(g, g.ScanEvidence, EvidenceQuery{MaxTimestamp: future, CloseTimestamp: future})
	require.ErrorIs(t, err, ErrFutureTimestamp)
	require.False(t, requireCall(g, g.readAccountsAt(1), []string{"a"}).Accounts[0].Exists)
	_, err = awaitCall(g, g.ReadStatement, StatementQuery{AccountID: "missing", Limit: 1})
	require.ErrorIs(t, err, ErrNotFound)
	_, err = awaitCall(g, g.ReadStatement, StatementQuery{AccountID: "a"})
	require.ErrorContains(t, err, "limit=0")
	_, err = awaitCall(g, g.ReadEvidenceBatch, []uint64{1, future, future + 1})
	require.ErrorIs(t, err, ErrNotFound)
}

func TestLockInDoubtBlocksReadsUntilTheirDeadlineButNotCredits(t *testing.T) {
	c, g := newFundedCluster(t)
	inDoubt := newTransfer("in doubt", "a", "b", 10)
	g.startCall(inDoubt)
	c.holdMessages(func(sent message) bool { return sent.sent == &inDoubt.first && sent.isPrimaryCommit() })
	c.waitUntil(func() bool { return inDoubt.first.state == stateCommitting })
	release := c.holdMessages(func(sent message) bool { return string(sent.key) == string(inDoubt.first.primaryKey) })
	g.runCall(OutcomeCommitted, newTransfer("credit", "mint", "b", 1))
	_, err := awaitCall(g, g.readAccountsAt(0), []string{"b"})
	require.ErrorIs(t, err, protocol.ErrDeadlineExceeded)
	release()
	c.requireOutcome(OutcomeUnknown, inDoubt)
	c.waitUntil(func() bool { return c.getLockCount() == 0 })
}

func TestScansSpanSeveralPages(t *testing.T) {
	const transferCount = 2500
	c, g := newFundedCluster(t)
	for index := range transferCount {
		g.startCall(newTransfer(fmt.Sprint(index), "mint", "b", 1))
	}
	c.world.RunFor(20 * time.Millisecond)
	scan := Scan{Timestamp: c.lastTimestamp}
	require.NotNil(t, requireCall(g, g.ScanEntries, scan).Next)
	require.Len(t, scanAll(g, g.ScanEntries, scan), 2*transferCount+2)
	page := requireCall(g, g.ScanAccounts, scan)
	require.Len(t, page.Items, 4)
	require.Nil(t, page.Next, "the scan must seek past long histories")
}

func TestJournal(t *testing.T) {
	c, g := newFundedCluster(t)
	require.Equal(t, JournalHead{}, requireCall(g, g.ReadJournalHead, 1))
	change := JournalAppend{JournalID: 1, HeadValue: []byte("head"), Items: [][]byte{[]byte("first"), []byte("second")}}
	expected := JournalHead{Version: 1, ItemCount: 2, Value: change.HeadValue}
	require.Equal(t, expected, requireCall(g, g.AppendJournal, change))
	_, err := awaitCall(g, g.AppendJournal, change)
	require.ErrorIs(t, err, ErrJournalConflict)
	require.NotNil(t, c.splitRange(keyspace.AppendDescending(keyspace.AppendJournalKey(nil, 1), 0)))
	require.Equal(t, expected, requireCall(g, g.ReadJournalHead, 1))
	readItems := func(indexes []uint64, deadline time.Duration, done func([][]byte, error)) {
		g.ReadJournalItems(1, indexes, deadline, done)
	}
	require.Equal(t, change.Items, requireCall(g, readItems, []uint64{0, 1}))
	_, err = awaitCall(g, readItems, []uint64{2})
	require.ErrorIs(t, err, ErrNotFound)
}

func scanAll[T any](g *gateway, method func(Scan, time.Duration, func(Page[T], error)), scan Scan) (items []T) {
	for next := &scan; next != nil; {
		page := requireCall(g, method, *next)
		items, next = append(items, page.Items...), page.Next
	}
	return items
}

func TestSpeculationPausesAfterAFailure(t *testing.T) {
	c, g := newFundedCluster(t)
	readCount := 0
	c.holdMessages(func(sent message) bool {
		if read, isCall := sent.sent.(*call); isCall && !sent.isResult {
			if _, isSpeculative := read.handler.(*accountCall); isSpeculative {
				readCount++
			}
		}
		return false
	})
	c.lastTimestamp++
	c.changeOracleLeader()
	g.requireBalances(100, 0, 0)
	g.requireBalances(100, 0, 0)
	require.Equal(t, 3, readCount)
	c.world.RunFor(speculationBackoff)
	g.requireBalances(100, 0, 0)
	g.requireBalances(100, 0, 0)
	require.Equal(t, 9, readCount)
}

func TestOnlyMissingEvidenceNeedsAVerifiedTailCount(t *testing.T) {
	_, g := newFundedCluster(t)
	committed := g.runCall(OutcomeCommitted, newTransfer("key", "a", "b", 1))
	g.options.VerifyTailCount = func(_ *Client, _ time.Duration, done func(error)) { done(ErrUnavailable) }
	require.Equal(t, committed.Timestamp, requireCall(g, g.ReadEvidence, committed.StartTimestamp).CommitTimestamp)
	_, err := awaitCall(g, g.ReadEvidence, committed.Timestamp)
	require.ErrorIs(t, err, ErrUnavailable)
}
