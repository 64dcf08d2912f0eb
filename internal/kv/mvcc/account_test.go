package mvcc_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

func TestEscrowCountsLockedDebitsAndCommittedCredits(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, -60)
	f.prewriteAdd(mvcc.StatusOK, 10, -60)
	f.prewriteAdd(mvcc.StatusOK, 11, 500)
	f.prewriteAdd(mvcc.StatusContended, 12, -41)
	f.dropReservation(12)
	f.prewriteAdd(mvcc.StatusOK, 13, -40)
	f.resolveLock(accountKey, 11, 20)
	f.Reopen(accountKey)
	f.prewriteAdd(mvcc.StatusContended, 21, -501)
	f.dropReservation(21)
	f.prewriteAdd(mvcc.StatusOK, 22, -500)
	f.resolveLock(accountKey, 10, 0)
	f.prewriteAdd(mvcc.StatusOK, 23, -60)
	f.requireStatus(mvcc.StatusGuardMismatch, accountKey, mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(24), 1, "USD", 0))
}

func TestEscrowAtInt64Limits(t *testing.T) {
	f := newFixture(t)
	f.openAccount(accountKey, math.MinInt64)
	f.prewriteAdd(mvcc.StatusOK, 10, math.MaxInt64)
	f.prewriteAdd(mvcc.StatusRejected, 11, 1)
	f.prewriteAdd(mvcc.StatusOK, 12, math.MinInt64)
	f.prewriteAdd(mvcc.StatusContended, 13, -1)
	f.resolveLock(accountKey, 12, 14)
	f.prewriteAdd(mvcc.StatusOK, 15, math.MaxInt64)
	f.prewriteAdd(mvcc.StatusOK, 16, 1)
	f.prewriteAdd(mvcc.StatusRejected, 17, 1)
	for index, start := range []uint64{10, 15, 16} {
		f.resolveLock(accountKey, start, 20+uint64(index))
	}
	f.requireBalance(math.MaxInt64, f.startAccountRead(30))
	f.requireBalance(math.MinInt64, f.startAccountRead(14))
}

func TestDuplicatePrewriteAfterHistorySplitDoesNotPostTwice(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.commitAdd(10, 11, 5)
	f.commitAdd(12, 13, 7)
	require.Equal(t, getEntryKey(12), f.Split(getEntryKey(math.MaxInt64)), "the newest entry stays with the account row")
	f.commitAdd(10, 11, 5)
	f.commitAdd(12, 13, 7)
	f.requireBalance(112, f.startAccountRead(20))
	require.Empty(t, f.Dump(storage.ColumnLock))

	entries, resumeTimestamp := f.readEntries(20, 0)
	require.Equal(t, []mvcc.Entry{{SequenceNumber: 3, StartTimestamp: 12, CommitTimestamp: 13, Amount: 7, Balance: 112}}, entries)
	require.EqualValues(t, 12, resumeTimestamp)
	entries, resumeTimestamp = f.readEntries(0, 20)
	require.Len(t, entries, 2)
	require.EqualValues(t, 13, resumeTimestamp)
	account, err := mvcc.DecodeAccount(f.requireAnswer(mvcc.StatusOK, f.startAccountRead(12)))
	require.NoError(t, err)
	require.True(t, account.NeedsHistory)
}

func TestDuplicateOfUnnumberedEntryOnlyRemovesItsLock(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 50, 1)
	f.commitAdd(10, 11, 5)
	f.Reopen(accountKey)
	f.commitAdd(10, 11, 5)
	f.requireBalance(105, f.startAccountRead(20))
}

// E2 waits for lock L1; L3 arrives; L1 commits below E2 and waits for L3.
func TestEntriesAreNumberedInCommitOrder(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	f.commitAdd(11, 21, 2)
	f.prewriteAdd(mvcc.StatusOK, 30, 4)
	f.resolveLock(accountKey, 10, 20)
	expected := []mvcc.Entry{
		{SequenceNumber: 2, StartTimestamp: 10, CommitTimestamp: 20, Amount: 1, Balance: 101},
		{SequenceNumber: 3, StartTimestamp: 11, CommitTimestamp: 21, Amount: 2, Balance: 103},
	}
	entries, _ := f.readEntries(5, 25)
	require.Equal(t, expected, entries)
	f.resolveLock(accountKey, 30, 0)
	f.Reopen(accountKey)
	entries, _ = f.readEntries(5, 40)
	require.Equal(t, expected, entries)
}

func TestUnnumberedEntriesAreReadWithTheirFinalNumbers(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 90, 1)
	f.prewriteAdd(mvcc.StatusOK, 10, -3)
	f.commitAdd(11, 22, 5)
	f.resolveLock(accountKey, 10, 21)
	f.commitAdd(12, 40, 1000)
	ascending, _ := f.readEntries(0, 30)
	descending, _ := f.readEntries(30, 0)
	slices.Reverse(descending)
	f.resolveLock(accountKey, 90, 0)
	numbered, _ := f.readEntries(0, 30)
	require.Len(t, numbered, 3)
	require.Equal(t, numbered, ascending)
	require.Equal(t, numbered, descending)
}

func TestReadWaitsOnlyForPresentLocksAtOrBelowItsTimestamp(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	f.prewriteAdd(mvcc.StatusOK, 30, 2)
	f.prewriteAdd(mvcc.StatusOK, 11, 4)
	f.requireBalance(100, f.startAccountRead(9))
	read := f.startAccountRead(20)
	f.prewriteAdd(mvcc.StatusOK, 12, 8)
	f.resolveLock(accountKey, 11, 25)
	require.Nil(t, read.result)
	f.resolveLock(accountKey, 10, 15)
	f.requireBalance(101, read)
}

func TestReadWaitsForOpening(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendPrewritePut(nil, accountKey, newAttempt(10), 0, testGuard))
	f.requireStatus(mvcc.StatusRejected, accountKey, mvcc.AppendPrewritePut(nil, accountKey, newAttempt(11), 0, testGuard))
	f.prewriteAdd(mvcc.StatusRejected, 12, 1)
	f.Reopen(accountKey)
	before, after := f.startAccountRead(14), f.startAccountRead(15)
	f.resolveLock(accountKey, 10, 15)
	f.requireAnswer(mvcc.StatusNotFound, before)
	f.requireBalance(0, after)
	f.requireStatus(mvcc.StatusExists, accountKey, mvcc.AppendPrewritePut(nil, accountKey, newAttempt(10), 0, testGuard))
}

func TestBalancesOfLongOverlappingHistory(t *testing.T) {
	const entryCount = 10_000
	f := newFundedFixture(t, 0)
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	for index := range uint64(entryCount) {
		f.prewriteAdd(mvcc.StatusOK, 20+10*index, 1)
		f.resolveLock(accountKey, 10+10*index, 15+10*index)
	}
	for index := uint64(0); index < entryCount; index += 97 {
		f.requireBalance(int64(index+1), f.startAccountRead(15+10*index))
	}
}

func TestShortLivedLockNeverReachesStorage(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.Flush()
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	f.resolveLock(accountKey, 10, 0)
	f.GetMachine(accountKey).Save()
	require.Zero(t, f.GetBufferedBytes(accountKey))

	f.prewriteAdd(mvcc.StatusOK, 11, 1)
	f.commitAdd(12, 13, 1)
	f.Flush()
	require.Len(t, f.Dump(storage.ColumnLock), 2)
	require.Zero(t, f.GetBufferedBytes(accountKey), "Save must not rewrite unchanged rows")
}

func TestCollectOrphans(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	read := f.startAccountRead(20)
	isAlive := false
	policy := &mvcc.OrphanPolicy{
		IsOwnerAlive:  func(protocol.OwnerID) bool { return isAlive },
		ElectionGrace: 2, RetryInterval: 5, BlockerAgeLimit: 20, AgeLimit: 20, ReadTimeout: 30,
	}
	collect := func(now time.Duration) []mvcc.Orphan {
		return f.GetMachine(accountKey).CollectOrphans(nil, 10, now, policy)
	}
	expected := []mvcc.Orphan{{Attempt: *newAttempt(10), Key: accountKey}}
	require.Empty(t, collect(1), "the owner may not have found the new leader yet")
	require.Equal(t, expected, collect(2))
	require.Empty(t, collect(6), "a check is in flight")
	isAlive = true
	require.Empty(t, collect(19))
	require.Equal(t, expected, collect(20))
	require.Nil(t, read.result)
	collect(30)
	f.requireAnswer(mvcc.StatusExpired, read)

	expectedStatus := mvcc.LockStatus{Count: 1, OldestAge: 40, OldestKey: accountKey, OldestAttempt: expected[0].Attempt}
	require.Equal(t, expectedStatus, f.GetMachine(accountKey).GetLockStatus(40))
}

func TestPrimaryOfABlockingLockIsReadOnceAndDelaysNoCheck(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	f.prewriteAdd(mvcc.StatusOK, 30, 1)
	f.startAccountRead(20)
	policy := &mvcc.OrphanPolicy{
		IsOwnerAlive:    func(protocol.OwnerID) bool { return true },
		BlockerAgeLimit: 5, AgeLimit: 7, RetryInterval: 5, ReadTimeout: 30,
	}
	collectOrphans := func(now time.Duration) []mvcc.Orphan {
		return f.GetMachine(accountKey).CollectOrphans(nil, 10, now, policy)
	}
	require.Empty(t, collectOrphans(4))
	require.Equal(t, []mvcc.Orphan{{Attempt: *newAttempt(10), Key: accountKey, MayCommit: true}}, collectOrphans(5))
	require.Empty(t, collectOrphans(6))
	require.Equal(t, []mvcc.Orphan{{Attempt: *newAttempt(10), Key: accountKey}, {Attempt: *newAttempt(30), Key: accountKey}}, collectOrphans(7))
}

func TestLongSearchWithoutOrphansPostponesTheNext(t *testing.T) {
	f := newFundedFixture(t, 100)
	for index := range uint64(10_000) {
		f.prewriteAdd(mvcc.StatusOK, 10+index, 1)
	}
	isAlive := true
	policy := &mvcc.OrphanPolicy{
		IsOwnerAlive:    func(protocol.OwnerID) bool { return isAlive },
		BlockerAgeLimit: 250 * time.Millisecond, AgeLimit: time.Second, RetryInterval: time.Second,
	}
	countOrphans := func(milliseconds time.Duration) int {
		return len(f.GetMachine(accountKey).CollectOrphans(nil, 10, milliseconds*time.Millisecond, policy))
	}
	require.Zero(t, countOrphans(990))
	require.Zero(t, countOrphans(1010))
	isAlive = false
	require.Equal(t, 10, countOrphans(1020), "the locks of a dead owner never wait")
	isAlive = true
	require.Equal(t, 10, countOrphans(1090))
	require.Equal(t, 10, countOrphans(1100), "a search with a result postpones nothing")
}

func TestLockAgeSurvivesSplit(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	f.GetTime = func() time.Duration { return 30 }
	require.Equal(t, accountKey, f.Split(accountKey))
	require.EqualValues(t, 40, f.GetMachine(accountKey).GetLockStatus(40).OldestAge)
}

// A scan of the lock column would panic on the malformed row.
func TestSplitReadsOnlyTheRowsOfHeldLocks(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	f.commitAdd(11, 12, 5)
	f.Flush()
	f.GetHost(accountKey).GetRows().Set(storage.ColumnLock, getEntryKey(1), []byte{1})
	require.Equal(t, accountKey, f.Split(accountKey))
	f.resolveLock(accountKey, 10, 13)
	f.requireBalance(106, f.startAccountRead(20))
}

func TestLossOfLeadershipDropsWaitingReads(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	read := f.startAccountRead(20)
	f.GetMachine(accountKey).SetLeader(false)
	f.resolveLock(accountKey, 10, 15)
	require.Nil(t, read.result)
}
