package mvcc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

func (f *fixture) raiseFence(key []byte, timestamp uint64) {
	f.t.Helper()
	endKey := f.requireStatus(mvcc.StatusOK, key, mvcc.AppendRaiseFence(nil, key, timestamp))
	require.Equal(f.t, f.GetHost(key).GetDescriptor().EndKey, endKey)
}

func TestFencedCommitNeedsTheCurrentToken(t *testing.T) {
	f := newFundedFixture(t, 100)
	for start := uint64(10); start <= 12; start++ {
		f.prewriteAdd(mvcc.StatusOK, start, int64(start))
	}
	f.raiseFence(accountKey, 11)
	f.raiseFence(accountKey, 5) // A delayed copy of an earlier fence
	f.Split(accountKey)
	f.Flush()
	f.Reopen(accountKey)

	commit := mvcc.AppendResolveLock(nil, accountKey, 11, 20)
	f.requireStatus(mvcc.StatusIncomplete, accountKey, commit)
	f.requireStatus(mvcc.StatusIncomplete, accountKey, mvcc.AppendPrivileged(nil, commit))
	f.requireStatus(mvcc.StatusRejected, accountKey, mvcc.AppendWithToken(nil, 10, commit))
	policy := mvcc.OrphanPolicy{IsOwnerAlive: func(protocol.OwnerID) bool { return false }}
	var tokens []uint64
	for _, orphan := range f.GetMachine(accountKey).CollectOrphans(nil, 10, time.Hour, &policy) {
		if orphan.SpillWrite == nil {
			tokens = append(tokens, orphan.FencingToken)
		}
	}
	require.Equal(t, []uint64{11, 11, 0}, tokens)

	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendWithToken(nil, 11, commit))
	f.requireStatus(mvcc.StatusIncomplete, accountKey, mvcc.AppendResolveLock(nil, accountKey, 10, 21))
	f.resolveLock(accountKey, 10, 0)
	f.resolveLock(accountKey, 12, 22)
	f.requireBalance(123, f.startAccountRead(30))
}

func TestReadIgnoresCommitThatIsQueuedBehindAFence(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 1)
	applyFence := f.enqueueWrite(accountKey, mvcc.AppendRaiseFence(nil, accountKey, 10))
	applyCommit := f.enqueueWrite(accountKey, mvcc.AppendResolveLock(nil, accountKey, 10, 11))
	read := f.startAccountRead(20)
	applyFence()
	applyCommit()
	f.enqueueWrite(accountKey, mvcc.AppendResolveLock(nil, accountKey, 10, 11))
	require.Nil(t, read.result)
	f.resolveLock(accountKey, 10, 0)
	f.requireBalance(100, read)
}

func TestFencedRequestRangeTakesNoLockAndNoCancellation(t *testing.T) {
	f := newFixture(t)
	f.raiseFence(requestKey, 10)
	f.prewriteRequest(mvcc.StatusRolledBack, 10)
	f.requireStatus(mvcc.StatusRejected, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 10, 0))
	f.prewriteRequest(mvcc.StatusOK, 11)
}

func TestFencedEvidenceRangeStoresNoRefusalWithoutToken(t *testing.T) {
	f, key := newFixture(t), getEvidenceKey(10)
	f.prewriteEvidence(mvcc.StatusOK, 10, "record")
	f.raiseFence(key, 10)
	refusal := mvcc.AppendRecordUncommitted(nil, key, &mvcc.UncommittedRequest{Request: mvcc.Request{State: mvcc.RequestRefused, StartTimestamp: 10, Timestamp: 11}})
	f.requireStatus(mvcc.StatusIncomplete, key, refusal)
	f.requireStatus(mvcc.StatusIncomplete, key, mvcc.AppendCommittedMember(mvcc.AppendCommitGroup(nil, key), key, 10, 11))
	require.True(t, f.GetMachine(key).IsBusy())
	f.requireStatus(mvcc.StatusOK, key, mvcc.AppendWithToken(nil, 10, refusal))
	require.False(t, f.GetMachine(key).IsBusy())
}

func TestTokenWrapsOnlyOutcomes(t *testing.T) {
	f, otherKey := newFundedFixture(t, 100), keyspace.AppendAccountKey(nil, "other")
	for _, write := range [][]byte{mvcc.AppendRaiseFence(nil, accountKey, 10), mvcc.AppendPrewritePut(nil, otherKey, newAttempt(10), 0, testGuard)} {
		f.requireStatus(mvcc.StatusMalformed, mvcc.GetOperationKey(write), mvcc.AppendWithToken(nil, 10, write))
	}
}
