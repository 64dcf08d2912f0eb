package mvcc_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

func (f *fixture) enqueueAccountWrite(operation []byte) (sequence uint64, apply func()) {
	position, apply := f.Enqueue(accountKey, operation, func([]byte, protocol.QueuePosition) {})
	return position.Sequence, apply
}

func (f *fixture) enqueueCredit(start uint64, amount int64) (sequence uint64, apply func()) {
	return f.enqueueAccountWrite(mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(start), amount, testGuard, 0))
}

func (f *fixture) enqueueVerdict(start, commit uint64) (apply func()) {
	_, apply = f.enqueueAccountWrite(mvcc.AppendResolveLock(nil, accountKey, start, commit))
	return apply
}

func (f *fixture) startBoundedRead(timestamp uint64, bound mvcc.CommitBound) *pendingRead {
	return f.startRead(accountKey, bound.AppendTo(mvcc.AppendReadAccount(nil, accountKey, timestamp, 0)))
}

func (f *fixture) requireSpeculation(expectedStatus mvcc.Status, expected mvcc.Speculation) {
	f.t.Helper()
	read := f.startRead(accountKey, mvcc.AppendSpeculation(mvcc.AppendReadAccount(nil, accountKey, mvcc.LatestTimestamp, 0)))
	_, seen, _ := mvcc.CutSpeculation(f.requireAnswer(expectedStatus, read))
	require.Equal(f.t, expected, seen)
}

func TestReadsCountQueuedVerdictsWithoutChangingReplicatedState(t *testing.T) {
	f := newFundedFixture(t, 100)
	for start := uint64(10); start < 14; start++ {
		f.prewriteAdd(mvcc.StatusOK, start, int64(start))
	}
	f.commitAdd(14, 21, 1)
	read, stored := f.startAccountRead(30), f.Dump(storage.ColumnData, storage.ColumnLock)
	f.enqueueVerdict(10, 22)
	f.enqueueVerdict(13, 31)
	f.enqueueVerdict(11, 0)
	require.Nil(t, read.result)
	apply := f.enqueueVerdict(12, 20)
	f.requireBalance(123, read)
	require.Equal(t, stored, f.Dump(storage.ColumnData, storage.ColumnLock))

	ascending, _ := f.readEntries(1, 40)
	descending, _ := f.readEntries(40, 1)
	slices.Reverse(descending)
	apply()
	expected, _ := f.readEntries(1, 40)
	require.Len(t, expected, 5)
	require.Equal(t, expected, ascending)
	require.Equal(t, expected, descending)
}

func TestQueuedDuplicateCommitIsNotCounted(t *testing.T) {
	for _, isNumbered := range []bool{true, false} {
		f := newFundedFixture(t, 100)
		if !isNumbered {
			f.prewriteAdd(mvcc.StatusOK, 50, 1)
		}
		f.commitAdd(10, 20, 5)
		f.prewriteAdd(mvcc.StatusOK, 10, 5)
		f.enqueueVerdict(10, 20)
		f.requireBalance(105, f.startAccountRead(30))
	}
}

func TestSpeculativeReadDeclinesInsteadOfWaiting(t *testing.T) {
	newFixture(t).requireSpeculation(mvcc.StatusNotFound, mvcc.Speculation{})
	f := newFundedFixture(t, 100)
	f.requireSpeculation(mvcc.StatusOK, mvcc.Speculation{AppliedCommit: 4, HighestCommit: 4})
	_, apply := f.enqueueCredit(10, 1)
	f.requireSpeculation(mvcc.StatusRejected, mvcc.Speculation{})
	apply()
	f.requireSpeculation(mvcc.StatusRejected, mvcc.Speculation{})
	apply = f.enqueueVerdict(10, 20)
	f.requireSpeculation(mvcc.StatusOK, mvcc.Speculation{AppliedCommit: 4, HighestCommit: 20})
	apply()
	f.requireSpeculation(mvcc.StatusOK, mvcc.Speculation{AppliedCommit: 20, HighestCommit: 20})
}

func TestBoundedReadWaitsOnlyWithinItsBound(t *testing.T) {
	for _, isApplied := range []bool{true, false} {
		f := newFundedFixture(t, 100)
		first, applyFirst := f.enqueueCredit(11, 1)
		if _, applySecond := f.enqueueCredit(10, 2); isApplied {
			applySecond()
		}
		f.requireBalance(100, f.startBoundedRead(30, mvcc.CommitBound{Floor: 9}))
		bySequence, byFloor := f.startBoundedRead(30, mvcc.CommitBound{HighestSequence: first}), f.startBoundedRead(30, mvcc.CommitBound{Floor: 10})
		applyFirst()
		f.enqueueVerdict(11, 20)
		f.requireBalance(101, bySequence)
		f.enqueueVerdict(10, 21)()
		f.requireBalance(103, byFloor)
	}
}

func TestQueueNumbersEndWithTheirTerm(t *testing.T) {
	f := newFundedFixture(t, 100)
	_, apply := f.enqueueCredit(10, 1)
	apply()
	f.GetMachine(accountKey).SetLeader(false)
	f.GetMachine(accountKey).SetLeader(true)
	read := f.startBoundedRead(30, mvcc.CommitBound{Floor: 9})
	f.resolveLock(accountKey, 10, 20)
	f.requireBalance(101, read)
}

func TestBusyAccountWaitsNeitherForLaterLocksNorForQueuedVerdicts(t *testing.T) {
	const lockCount = 3000
	f := newFundedFixture(t, 100)
	var highestSequence uint64
	for index := range uint64(2 * lockCount) {
		sequence, apply := f.enqueueCredit(10+index, 1)
		if apply(); index < lockCount {
			highestSequence = sequence
		}
	}
	read := f.startBoundedRead(4*lockCount, mvcc.CommitBound{HighestSequence: highestSequence, Floor: 9})
	for index := range uint64(lockCount) {
		require.Nil(t, read.result)
		f.enqueueVerdict(10+index, 4*lockCount+10-index) // The first ten commit above the read.
	}
	f.requireBalance(100+lockCount-10, read)
}

func TestVerdictsBeyondTheLimitCountOnceApplied(t *testing.T) {
	const lockCount = 9000
	f := newFundedFixture(t, 100)
	for index := range uint64(lockCount) {
		f.prewriteAdd(mvcc.StatusOK, 10+index, 1)
	}
	read := f.startBoundedRead(3*lockCount, mvcc.CommitBound{Floor: 9})
	var apply func()
	for index := range uint64(lockCount) {
		apply = f.enqueueVerdict(10+index, 3*lockCount-index)
	}
	require.Nil(t, read.result)
	apply()
	f.requireBalance(100+lockCount, read)
}
