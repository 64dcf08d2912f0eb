package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/replication/storage"
)

func (f *fixture) dropReservation(start uint64) {
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendDropReservation(nil, accountKey, start))
}

func (f *fixture) releaseDebit(start uint64) {
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendReleaseDebit(nil, accountKey, start))
}

func (f *fixture) awaitAdmission(start uint64, amount int64) *pendingRead {
	return f.startRead(accountKey, mvcc.AppendAwaitAdmission(nil, accountKey, start, amount, 0, nil))
}

func (f *fixture) getLockCount() int { return f.GetMachine(accountKey).GetLockStatus(0).Count }

func buildFormat1Prewrite(start uint64, amount int64, priority uint64) []byte {
	operation := mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(start), amount, testGuard, priority)
	operation[0] = 6
	return operation
}

func TestDebitLeavesRoomForAllOlderReservations(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, -70)
	f.prewriteAdd(mvcc.StatusContended, 13, -40)
	f.prewriteAdd(mvcc.StatusContended, 12, -50)
	f.resolveLock(accountKey, 10, 0)
	f.Reopen(accountKey)
	f.requireBalance(100, f.startAccountRead(20))
	f.prewriteAdd(mvcc.StatusContended, 15, -11)
	f.prewriteAdd(mvcc.StatusOK, 14, -10)
	f.prewriteWithPriority(mvcc.StatusOK, 21, -40, 13)
	f.prewriteWithPriority(mvcc.StatusOK, 22, -50, 12)
	f.dropReservation(15)
	require.Equal(t, 3, f.getLockCount(), "a lock replaces the reservation of its transaction")
}

func TestOnlyRetryReservesMoreThanBalance(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 50)
	f.prewriteAdd(mvcc.StatusContended, 11, -120)
	f.prewriteAdd(mvcc.StatusOK, 12, -1)
	f.prewriteWithPriority(mvcc.StatusContended, 13, -120, 11)
	f.prewriteAdd(mvcc.StatusContended, 14, -1)
}

func TestReleasedDebitKeepsItsRoomInEitherOrderWithRetry(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		f := newFundedFixture(t, 100)
		f.prewriteAdd(mvcc.StatusOK, 10, -100)
		if !isOvertaken {
			f.releaseDebit(10)
			f.releaseDebit(10)
			f.requireBalance(100, f.startAccountRead(20))
		}
		f.prewriteAdd(mvcc.StatusContended, 11, -1)
		f.prewriteWithPriority(mvcc.StatusOK, 12, -100, 10)
		f.releaseDebit(10)
		f.dropReservation(11)
		f.resolveLock(accountKey, 12, 21)
		require.Empty(t, f.Dump(storage.ColumnLock))
	}
}

func TestDropKeepsLockOfSecondCopyAndReservationNeverCommits(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, -100)
	f.prewriteAdd(mvcc.StatusContended, 11, -60)
	f.prewriteAdd(mvcc.StatusContended, 12, -5)
	f.resolveLock(accountKey, 10, 0)
	f.prewriteAdd(mvcc.StatusOK, 11, -60)
	f.dropReservation(11)
	f.resolveLock(accountKey, 11, 20)
	f.resolveLock(accountKey, 12, 21)
	f.requireBalance(40, f.startAccountRead(30))
}

func TestWaitEndsWithAdmissionRefusalOrLossOfReservation(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fixture)
		expected mvcc.Status
	}{
		"rollback":      {func(f *fixture) { f.resolveLock(accountKey, 10, 0) }, mvcc.StatusOK},
		"queued credit": {func(f *fixture) { f.enqueueVerdict(12, 20) }, mvcc.StatusOK},
		"locked credit": {func(f *fixture) { f.resolveLock(accountKey, 10, 20) }, mvcc.StatusContended},
		"drop":          {func(f *fixture) { f.dropReservation(11) }, mvcc.StatusContended},
		"commit": {func(f *fixture) {
			f.resolveLock(accountKey, 12, 0)
			f.resolveLock(accountKey, 10, 20)
		}, mvcc.StatusInsufficient},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFundedFixture(t, 100)
			f.prewriteAdd(mvcc.StatusOK, 10, -60)
			f.prewriteAdd(mvcc.StatusContended, 11, -50)
			f.prewriteAdd(mvcc.StatusOK, 12, 10)
			read := f.awaitAdmission(11, -50)
			require.Nil(t, read.result)
			test.change(f)
			f.requireAnswer(test.expected, read)
		})
	}
}

func TestCreditWaitsOnlyForLongQueueOfOlderDebits(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, -100)
	for start := uint64(11); start < 18; start++ {
		f.prewriteAdd(mvcc.StatusContended, start, -100)
	}
	f.prewriteAdd(mvcc.StatusOK, 30, 1)
	f.prewriteAdd(mvcc.StatusContended, 18, -100)
	f.prewriteAdd(mvcc.StatusOK, 9, 1)
	f.prewriteAdd(mvcc.StatusContended, 31, 1)
	read := f.awaitAdmission(31, 1)
	require.Nil(t, read.result)
	f.prewriteAdd(mvcc.StatusOK, 32, 100)
	f.requireAnswer(mvcc.StatusOK, read)
}

func TestOldestReservationsAreKept(t *testing.T) {
	f := newFundedFixture(t, 1000)
	f.prewriteAdd(mvcc.StatusOK, 10, -1000)
	for start := uint64(2000); start > 10; start-- {
		f.prewriteAdd(mvcc.StatusContended, start, -1)
	}
	require.Equal(t, 1+1024, f.getLockCount())
	require.Nil(t, f.awaitAdmission(11, -1).result)
	f.requireAnswer(mvcc.StatusContended, f.awaitAdmission(2000, -1))
	f.prewriteAdd(mvcc.StatusContended, 3000, 1)
}

// Every replica must reach the state that the binary of format 1 reached with these entries.
func TestFormat1PrewritesKeepOneReservation(t *testing.T) {
	f := newFundedFixture(t, 100)
	prewrite := func(expected mvcc.Status, expectedLockCount int, start uint64, amount int64, priority uint64) {
		t.Helper()
		f.requireStatus(expected, accountKey, buildFormat1Prewrite(start, amount, priority))
		f.Reopen(accountKey)
		require.Equal(t, expectedLockCount, f.getLockCount())
	}
	prewrite(mvcc.StatusOK, 1, 10, -20, 0)
	prewrite(mvcc.StatusRejected, 1, 9, -90, 0)
	prewrite(mvcc.StatusRejected, 1, 11, -101, 5)
	prewrite(mvcc.StatusContended, 2, 12, -90, 8)
	prewrite(mvcc.StatusRejected, 2, 13, -1, 0)
	prewrite(mvcc.StatusRejected, 2, 14, -90, 9)
	prewrite(mvcc.StatusContended, 2, 15, -95, 7)
	prewrite(mvcc.StatusRejected, 2, 12, -90, 8)
	f.resolveLock(accountKey, 10, 0)
	prewrite(mvcc.StatusRejected, 1, 16, -6, 0)
	prewrite(mvcc.StatusOK, 2, 17, -5, 0)
	prewrite(mvcc.StatusOK, 2, 15, -95, 7)
	f.resolveLock(accountKey, 15, 20)
	f.resolveLock(accountKey, 17, 21)
	f.requireBalance(0, f.startAccountRead(30))
}
