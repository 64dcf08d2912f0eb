package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

const slowReplicationDelay = 30 * time.Millisecond

// startSlowTransfer returns when the transfer has a commit timestamp and all its prewrites are still queued.
func (g *gateway) startSlowTransfer(debitID, creditID string, amount int64) *testCall {
	c := g.cluster
	c.drawReplicationDelay = func() time.Duration { return slowReplicationDelay }
	started := g.startCall(newTransfer("slow", debitID, creditID, amount))
	c.waitUntil(func() bool { return started.first.final.state == timestampReceived })
	require.Zero(c.t, c.getLockCount())
	c.drawReplicationDelay = func() time.Duration { return 0 }
	return started
}

func TestReadSeesCommitWhosePrewritesAreQueued(t *testing.T) {
	c, g := newFundedCluster(t)
	started := g.startSlowTransfer("a", "b", 10)
	earlyTimestamp := started.first.final.value
	require.Equal(t, OutcomePending, requireCall(g, g.LookUpRequest, started.Digest).Outcome)
	g.requireBalances(90, 10, 0)
	require.Equal(t, earlyTimestamp, c.requireOutcome(OutcomeCommitted, started).Timestamp)
}

func TestCommitFollowsReadThatAnotherLeaderServed(t *testing.T) {
	c, g := newFundedCluster(t)
	started := g.startSlowTransfer("a", "b", 10)
	c.Reopen(buildAccountKey("a"))
	snapshot := requireCall(g, g.readAccountsAt(0), []string{"a"})
	require.EqualValues(t, 100, snapshot.Accounts[0].Balance)
	require.Greater(t, c.requireOutcome(OutcomeCommitted, started).Timestamp, snapshot.Timestamp)
}

func TestRefusalFollowsScanThatAnotherLeaderServed(t *testing.T) {
	c, g := newFundedCluster(t)
	started := g.startSlowTransfer("a", "b", 101)
	c.Reopen(started.first.primaryKey)
	scan := Scan{Timestamp: c.lastTimestamp}
	require.Empty(t, scanAll(g, g.ScanUncommittedByDigest, scan))
	require.Greater(t, c.requireOutcome(OutcomeRefused, started).Timestamp, scan.Timestamp)
}

// The acknowledged copy is rejected, its result is lost, and the next copy finds a credit.
func TestResentDebitCommitsAfterCreditThatAdmittedIt(t *testing.T) {
	c, g := newFundedCluster(t)
	debit := g.startSlowTransfer("b", "c", 10)
	release := c.holdMessages(func(sent message) bool { return sent.sent == &debit.first.secondaries[1] })
	credit := g.runCall(OutcomeCommitted, newTransfer("credit", "a", "b", 10))
	release()
	require.Greater(t, c.requireOutcome(OutcomeCommitted, debit).Timestamp, credit.Timestamp)
}

func TestClosedBlockCostsOneRetry(t *testing.T) {
	c, g := newFundedCluster(t)
	query := EvidenceQuery{MaxTimestamp: c.lastTimestamp, CloseTimestamp: c.lastTimestamp}
	requireCall(g, g.ScanEvidence, query)
	first, second := newTransfer("first", "a", "b", 1), newTransfer("second", "a", "b", 1)
	require.Greater(t, g.runCall(OutcomeCommitted, first).StartTimestamp, query.MaxTimestamp)
	require.LessOrEqual(t, first.first.identity.StartTimestamp, query.MaxTimestamp)
	result := g.runCall(OutcomeCommitted, second)
	require.Equal(t, second.first.identity.StartTimestamp, result.StartTimestamp)
}

func TestPrefetchingExpiresAndStopsWhenIdle(t *testing.T) {
	c, g := newFundedCluster(t)
	release := c.holdMessages(func(sent message) bool { return sent.isForTable(keyspace.TableOracle) })
	c.world.RunFor(maxStartAge)
	release()
	before := c.lastTimestamp
	require.Greater(t, g.runCall(OutcomeCommitted, newTransfer("key", "a", "b", 1)).StartTimestamp, before)

	c.world.RunFor(startIdleTimeout + time.Second)
	before = c.lastTimestamp
	c.world.RunFor(time.Second)
	require.Equal(t, before, c.lastTimestamp)
}
