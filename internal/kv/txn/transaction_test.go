package txn

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestReplayKeyReuseLookupAndCancel(t *testing.T) {
	_, g := newFundedCluster(t)
	first := newTransfer("key", "a", "b", 100)
	require.Equal(t, OutcomeNotFound, requireCall(g, g.LookUpRequest, first.Digest).Outcome)
	expected := g.runCall(OutcomeCommitted, first)
	require.False(t, expected.IsReplayed)
	require.Equal(t, first.AppendEvidence(nil, expected.StartTimestamp), requireCall(g, g.ReadEvidence, expected.StartTimestamp).Value)
	require.Equal(t, expected, requireCall(g, g.LookUpRequest, first.Digest))
	require.Equal(t, expected, requireCall(g, g.CancelRequest, first.Digest))
	expected.IsReplayed = true
	require.Equal(t, expected, g.runCall(OutcomeCommitted, newTransfer("key", "a", "b", 100)))
	g.runCall(OutcomeKeyReused, newTransfer("key", "b", "c", 1))

	late := newTransfer("late", "b", "c", 1)
	cancelled := requireCall(g, g.CancelRequest, late.Digest)
	require.NotZero(t, cancelled.Timestamp)
	require.Equal(t, cancelled.Timestamp, g.runCall(OutcomeCancelled, late).Timestamp)
	g.runCall(OutcomeCommitted, newCall("evidence only", nil))
	g.requireBalances(0, 100, 0)
}

func TestRefusalsNameTheAccountAndAreReplayed(t *testing.T) {
	_, g := newFundedCluster(t)
	g.runCall(OutcomeCommitted, newOpening("other mint", math.MinInt64))
	for _, test := range []struct {
		newCall   func() *testCall
		reason    Reason
		accountID string
	}{
		{func() *testCall { return newTransfer("1", "a", "b", 101) }, ReasonBelowMinimum, "a"},
		{func() *testCall { return newTransfer("2", "a", "missing", 101) }, ReasonAccountNotFound, "missing"},
		{func() *testCall { return newCall("3", nil, Add{AccountID: "b", Guard: "USD", Amount: 0}) }, ReasonGuardMismatch, "b"},
		{func() *testCall { return newTransfer("4", "other mint", "a", math.MaxInt64) }, ReasonOverflow, "a"},
		{func() *testCall { return newTransfer("5", "mint", "b", math.MaxInt64) }, ReasonOverflow, "mint"},
		{func() *testCall { return newCall("6", &Put{"a", testGuard, 0}) }, ReasonAccountExists, "a"},
	} {
		result := g.runCall(OutcomeRefused, test.newCall())
		expected := Result{Outcome: OutcomeRefused, Reason: test.reason, AccountID: test.accountID, Timestamp: result.Timestamp}
		require.Equal(t, expected, result)
		expected.IsReplayed = true
		require.Equal(t, expected, g.runCall(OutcomeRefused, test.newCall()))
	}
	g.requireBalances(100, 0, 0)
}

// Postings A->B and A->C arrive netted, as one debit of A.
func TestTransferWithSeveralPostingsWritesOneEntryPerAccount(t *testing.T) {
	_, g := newFundedCluster(t)
	g.runCall(OutcomeCommitted, newCall("key", nil, Add{AccountID: "a", Guard: testGuard, Amount: -70}, Add{AccountID: "b", Guard: testGuard, Amount: 30}, Add{AccountID: "c", Guard: testGuard, Amount: 40}, Add{AccountID: "mint", Guard: testGuard, Amount: 0}))
	g.requireBalances(30, 30, 40)
	for _, accountID := range []string{"a", "mint"} {
		require.Len(t, requireCall(g, g.ReadStatement, StatementQuery{AccountID: accountID, Limit: 10}).Entries, 2)
	}
}

func TestLockOfEarlierAttemptIsNotRolledForward(t *testing.T) {
	for _, expected := range []Outcome{OutcomeCommitted, OutcomeRefused} {
		c, g := newFundedCluster(t)
		crashed := c.newGateway()
		c.holdMessages(func(sent message) bool {
			return sent.sender == crashed.testSender && (sent.isForAccount("a") || sent.isForTable(keyspace.TableRequest))
		})
		abandoned := crashed.startCall(newTransfer("key", "a", "b", 60))
		c.waitUntil(func() bool { return c.getLockCount() == 2 })
		if expected == OutcomeRefused {
			g.runCall(OutcomeCommitted, newTransfer("drain", "a", "c", 60))
		}
		g.runCall(expected, newTransfer("key", "a", "b", 60))
		crashed.process.Kill(true)
		_, err := awaitCall(g, g.ReadEvidence, abandoned.first.identity.StartTimestamp)
		require.ErrorIs(t, err, ErrNotFound)
		if expected == OutcomeRefused {
			g.requireBalances(40, 0, 60)
		} else {
			g.requireBalances(40, 60, 0)
		}
	}
}

func TestDelayedReleaseDoesNotAffectRetry(t *testing.T) {
	c, g := newFundedCluster(t)
	releaseEvidence := c.holdMessages(func(sent message) bool { return sent.isForTable(keyspace.TableEvidence) })
	releaseRollbacks := c.holdMessages(message.isResolution)
	releaseCommit := c.holdMessages(message.isPrimaryCommit)
	started := g.startCall(newTransfer("key", "a", "b", 10))
	c.waitUntil(func() bool { return started.hasTimedOut })
	releaseEvidence()
	c.world.RunFor(200 * time.Millisecond)
	releaseRollbacks()
	c.world.RunFor(200 * time.Millisecond)
	releaseCommit()
	require.Greater(t, c.requireOutcome(OutcomeCommitted, started).StartTimestamp, started.first.identity.StartTimestamp)
	g.requireBalances(90, 10, 0)
}

func TestAcknowledgedOpeningAndCreditCountWhileStillLocks(t *testing.T) {
	c, g := newFundedCluster(t)
	slow := c.newGateway()
	release := c.holdMessages(func(sent message) bool { return sent.sender == slow.testSender && sent.isResolution() })
	slow.runCall(OutcomeCommitted, newOpening("new", 0))
	slow.runCall(OutcomeCommitted, newTransfer("credit", "mint", "b", 5))
	calls := []*testCall{g.startCall(newTransfer("1", "a", "new", 10)), g.startCall(newTransfer("2", "b", "c", 5))}
	c.world.RunFor(100 * time.Millisecond)
	release()
	for _, started := range calls {
		c.requireOutcome(OutcomeCommitted, started)
	}
	g.requireBalances(90, 0, 5)
}

// X holds the account and awaits the primary; Y holds the primary and reads the account.
func TestAttemptsWithSameKeyDoNotDeadlock(t *testing.T) {
	c, x := newFundedCluster(t)
	y := c.newGateway()
	release := c.holdMessages(func(sent message) bool { return sent.sender == x.testSender && sent.isForTable(keyspace.TableRequest) })
	first := x.startCall(newTransfer("key", "a", "b", 100))
	c.world.RunFor(10 * time.Millisecond)
	second := y.startCall(newTransfer("key", "a", "b", 100))
	c.world.RunFor(10 * time.Millisecond)
	require.Equal(t, secondaryRejected, second.first.secondaries[1].state)
	release()
	firstResult, secondResult := c.requireOutcome(OutcomeCommitted, first), c.requireOutcome(OutcomeCommitted, second)
	require.NotEqual(t, firstResult.IsReplayed, secondResult.IsReplayed)
	require.Less(t, c.world.Now(), attemptTimeout, "a timeout broke the cycle")
	x.requireBalances(0, 100, 0)
}

func TestLargeDebitOvertakesStreamOfSmallOnes(t *testing.T) {
	c, g := newFundedCluster(t)
	// The small debits overlap and always roll back, so the balance stays sufficient but never free.
	c.holdMessages(func(sent message) bool { return sent.sender != g.testSender && sent.isForTable(keyspace.TableEvidence) })
	competitor, large := c.newGateway(), newTransfer("large", "a", "b", 100)
	for index := range 200 {
		c.world.After(time.Duration(index)*5*time.Millisecond, func() {
			small := newTransfer(fmt.Sprint(index), "a", "c", 1)
			small.Deadline = competitor.process.Now() + 20*time.Millisecond
			competitor.startCall(small)
		})
	}
	c.world.RunFor(50 * time.Millisecond)
	g.runCall(OutcomeCommitted, large)
	require.Less(t, c.world.Now(), time.Second, "the large debit waited for the end of the stream")
}

func TestUnavailableRangeReleasesLocksAndRefusesNewCalls(t *testing.T) {
	for _, table := range []keyspace.Table{keyspace.TableRequest, keyspace.TableEvidence, keyspace.TableOracle} {
		c, g := newFundedCluster(t)
		started := g.startCall(newTransfer("key", "a", "b", 10))
		c.waitUntil(func() bool { return started.first.state == statePrewriting })
		c.holdMessages(func(sent message) bool { return sent.isForTable(table) })
		c.isUnavailable = func(key []byte) bool { return keyspace.GetTable(key) == table }
		require.ErrorIs(t, c.requireOutcome(OutcomeNotAttempted, started).Err, ErrUnavailable)
		c.world.RunFor(10 * time.Millisecond)
		require.False(t, c.GetMachine(buildAccountKey("a")).IsBusy())
		require.ErrorIs(t, g.runCall(OutcomeNotAttempted, newTransfer("next", "a", "b", 10)).Err, ErrUnavailable)
	}
}

func TestUnansweredCommitIsUnknownAndSettlesEitherWay(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		c, g := newFundedCluster(t)
		c.holdMessages(func(sent message) bool { return sent.isPrimaryCommit() && sent.isResult == isApplied })
		started := newTransfer("key", "a", "b", 10)
		started.Deadline = g.process.Now() + 100*time.Millisecond
		require.ErrorIs(t, g.runCall(OutcomeUnknown, started).Err, protocol.ErrDeadlineExceeded)
		c.world.RunFor(10 * time.Millisecond)
		require.Zero(t, c.getLockCount())
		if outcome := requireCall(g, g.CancelRequest, started.Digest).Outcome; isApplied {
			require.Equal(t, OutcomeCommitted, outcome)
			g.requireBalances(90, 10, 0)
		} else {
			require.Equal(t, OutcomeCancelled, outcome)
			g.requireBalances(100, 0, 0)
		}
	}
}

func TestResolverSettlesLocksOfCrashedGateway(t *testing.T) {
	const transferCount = 2000
	c, g := newFundedCluster(t)
	c.world.RunFor(electionGrace)
	crashed := c.newGateway()
	c.holdMessages(func(sent message) bool {
		return sent.sender == crashed.testSender && (sent.isResolution() || sent.isPrimaryCommit() && sent.key[1] == '1')
	})
	for index := range transferCount {
		crashed.startCall(newTransfer(fmt.Sprint(index%2, index), "mint", "b", 1))
	}
	c.world.RunFor(20 * time.Millisecond)
	require.Equal(t, 3*transferCount+transferCount/2, c.getLockCount())
	g.runCall(OutcomeCommitted, newTransfer("meanwhile", "a", "b", 1))
	crashed.process.Kill(true)
	c.world.RunFor(2 * resolverTickInterval)
	require.Zero(t, c.getLockCount())
	g.requireBalances(99, transferCount/2+1, 0)
}

// The simulation's check that no lock remains, and the lock metrics, rely on this count.
func TestResolverReportsLockCount(t *testing.T) {
	c, _ := newFundedCluster(t)
	paused := c.newGateway()
	c.holdMessages(func(sent message) bool { return sent.sender == paused.testSender && sent.isPrimaryCommit() })
	paused.startCall(newTransfer("held", "a", "b", 1))
	c.world.RunFor(3 * resolverTickInterval)
	require.Equal(t, 4, c.resolver.GetLockStatus().Count)
	c.world.RunFor(2 * lockAgeLimit)
	require.Zero(t, c.resolver.GetLockStatus().Count)
}

func TestResolverRollsBackOldLocksOfLiveOwner(t *testing.T) {
	c, g := newFundedCluster(t)
	paused := c.newGateway()
	started := paused.startCall(newTransfer("key", "a", "b", 10))
	c.waitUntil(func() bool { return c.getLockCount() == 4 })
	paused.process.SetPaused(true)
	c.world.RunFor(lockAgeLimit / 2)
	require.Equal(t, OutcomePending, requireCall(g, g.LookUpRequest, started.Digest).Outcome)
	g.requireBalances(100, 0, 0)
	paused.process.SetPaused(false)
	c.requireOutcome(OutcomeCommitted, started)
	g.requireBalances(90, 10, 0)
}

func TestAttemptBelowClosedBoundIsRepeated(t *testing.T) {
	c, g := newFundedCluster(t)
	sealer := c.newGateway()
	release := c.holdMessages(func(sent message) bool { return sent.sender == g.testSender && sent.isForTable(keyspace.TableEvidence) })
	started := g.startCall(newTransfer("key", "a", "b", 10))
	c.world.RunFor(10 * time.Millisecond)
	query := EvidenceQuery{MaxTimestamp: c.lastTimestamp, CloseTimestamp: c.lastTimestamp}
	expected := requireCall(sealer, sealer.ScanEvidence, query)
	release()
	require.Greater(t, c.requireOutcome(OutcomeCommitted, started).StartTimestamp, query.MaxTimestamp)
	require.Equal(t, expected, requireCall(sealer, sealer.ScanEvidence, query))
}

func TestSigningOptions(t *testing.T) {
	_, g := newFundedCluster(t)
	g.options.SignRecords = func(records [][]byte) [][]byte {
		for index := range records {
			records[index] = bytes.ToUpper(records[index])
		}
		return records
	}
	g.options.CanSign = func(uint64) bool { return false }
	require.ErrorIs(t, g.runCall(OutcomeNotAttempted, newTransfer("key", "a", "b", 1)).Err, ErrCannotSign)
	presigned := newCall("presigned", nil)
	presigned.IsPresigned = true
	start := g.runCall(OutcomeCommitted, presigned).StartTimestamp
	require.Equal(t, presigned.AppendEvidence(nil, start), requireCall(g, g.ReadEvidence, start).Value)

	g.options.CanSign = func(timestamp uint64) bool { return timestamp > start+5 }
	signed := newTransfer("key", "a", "b", 1)
	signedStart := g.runCall(OutcomeCommitted, signed).StartTimestamp
	require.Equal(t, bytes.ToUpper(signed.AppendEvidence(nil, signedStart)), requireCall(g, g.ReadEvidence, signedStart).Value)
}

func TestGatewayWithoutValidKeyCancelsNothing(t *testing.T) {
	_, g := newFundedCluster(t)
	transfer, canSign := newTransfer("key", "a", "b", 1), false
	g.options.CanSign = func(uint64) bool { return canSign }
	_, err := awaitCall(g, g.CancelRequest, transfer.Digest)
	require.ErrorIs(t, err, ErrCannotSign)
	canSign = true
	g.runCall(OutcomeCommitted, transfer)
}

func TestCommitTimestampMustBeSignable(t *testing.T) {
	_, g := newFundedCluster(t)
	var maxTimestamp uint64
	g.options.CanSign = func(timestamp uint64) bool {
		maxTimestamp = cmp.Or(maxTimestamp, timestamp)
		return timestamp <= maxTimestamp
	}
	require.ErrorIs(t, g.runCall(OutcomeNotAttempted, newTransfer("key", "a", "b", 1)).Err, ErrCannotSign)
	maxTimestamp = math.MaxUint64
	require.False(t, g.runCall(OutcomeCommitted, newTransfer("key", "a", "b", 1)).IsReplayed)
}

func TestCommitTimestampThatGoesBackIsNotUsed(t *testing.T) {
	c, g := newFundedCluster(t)
	c.lastTimestamp += 1000
	g.runCall(OutcomeCommitted, newTransfer("first", "a", "b", 10))
	c.lastTimestamp -= 500
	require.ErrorContains(t, g.runCall(OutcomeNotAttempted, newTransfer("second", "a", "c", 10)).Err, "invariant violated")
	c.lastTimestamp += 1000
	g.requireBalances(90, 10, 0)
}
