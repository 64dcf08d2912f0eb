package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

func (f *fixture) enqueueWrite(key, operation []byte) (apply func()) {
	_, apply = f.Enqueue(key, operation, func([]byte, protocol.QueuePosition) {})
	return apply
}

func (f *fixture) enqueueAdd(start uint64, amount int64) (apply func()) {
	return f.enqueueWrite(accountKey, mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(start), amount, testGuard, 0))
}

func TestReadWaitsOnlyForPrewritesQueuedBeforeIt(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.enqueueAdd(10, 1)
	applyEarlier := f.enqueueAdd(11, 2)
	read := f.startAccountRead(20)
	applyLater := f.enqueueAdd(12, 4)
	f.requireBalance(100, f.startAccountRead(4))
	applyEarlier()
	applyLater()
	f.resolveLock(accountKey, 11, 15)
	require.Nil(t, read.result)
	f.resolveLock(accountKey, 10, 16)
	f.requireBalance(103, read)
}

func TestReadResumesAfterRejectedOrDroppedPrewrite(t *testing.T) {
	f := newFundedFixture(t, 100)
	apply := f.enqueueAdd(10, -101)
	read := f.startAccountRead(20)
	require.Nil(t, read.result)
	apply()
	f.requireBalance(100, read)

	f.enqueueAdd(11, 1)
	read = f.startAccountRead(20)
	require.Nil(t, read.result)
	f.GetMachine(accountKey).ReleaseQueued(2)
	f.requireBalance(100, read)
}

func TestLookupReportsQueuedPrewriteUnlessRowIsFinal(t *testing.T) {
	f := newFixture(t)
	lookup := mvcc.AppendReadRequest(nil, requestKey, false)
	apply := f.enqueueWrite(requestKey, mvcc.AppendPrewriteRequest(nil, requestKey, newAttempt(10), nil))
	f.requireAnswer(mvcc.StatusLocked, f.startRead(requestKey, lookup))
	apply()
	f.requireStatus(mvcc.StatusOK, requestKey, mvcc.AppendCommitRequest(nil, requestKey, 10, 11))
	f.enqueueWrite(requestKey, mvcc.AppendPrewriteRequest(nil, requestKey, newAttempt(12), nil))
	f.requireAnswer(mvcc.StatusFinal, f.startRead(requestKey, lookup))
}

func TestScansAndEvidenceReadsWaitForQueuedPrewrites(t *testing.T) {
	f, evidenceKey := newFundedFixture(t, 100), getEvidenceKey(10)
	f.enqueueAdd(10, 1)
	f.enqueueWrite(requestKey, mvcc.AppendPrewriteRequest(nil, requestKey, newAttempt(10), nil))
	f.enqueueWrite(evidenceKey, mvcc.AppendPrewriteEvidence(nil, evidenceKey, newAttempt(10), nil))
	require.Nil(t, f.startRead(evidenceKey, mvcc.AppendReadEvidence(nil, evidenceKey)).result)
	for _, kind := range []mvcc.ScanKind{mvcc.ScanEntries, mvcc.ScanUncommittedByDigest, mvcc.ScanEvidence} {
		scan := mvcc.Scan{Kind: kind, StartKey: kind.GetTable().GetStartKey(), EndKey: kind.GetTable().GetEndKey(), MaxTimestamp: 20}
		read := f.startRead(scan.StartKey, scan.AppendTo(nil))
		require.Nil(t, read.result, "kind=%d", kind)
		f.GetMachine(scan.StartKey).ReleaseQueued(3)
		f.requireAnswer(mvcc.StatusOK, read)
	}
}

func TestRejectionIsProvenOnlyIfNoLockCanChangeIt(t *testing.T) {
	f := newFixture(t)
	f.prewriteAdd(mvcc.StatusNotFound, 5, 1)
	f.openAccount(accountKey, 0)
	f.commitAdd(3, 4, 100)
	f.prewriteAdd(mvcc.StatusOK, 10, 50)
	f.prewriteAdd(mvcc.StatusOK, 11, -30)
	f.prewriteAdd(mvcc.StatusContended, 12, -150)
	f.prewriteAdd(mvcc.StatusInsufficient, 13, -151)
}

// A backup concludes from an absent lock that its attempt has no commit below the current timestamp.
func TestLockInspectionWaitsForQueuedPrewrite(t *testing.T) {
	f := newFundedFixture(t, 100)
	apply := f.enqueueAdd(10, 1)
	read := f.startRead(accountKey, mvcc.AppendReadLock(nil, accountKey, 10))
	apply()
	f.requireAnswer(mvcc.StatusLocked, read)
}
