package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/replication/storage"
)

func TestRolledBackCancellationIsRejected(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(mvcc.StatusRolledBack, requestKey, mvcc.AppendCheckRequest(nil, requestKey, 20))
	f.requireStatus(mvcc.StatusRejected, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 20, 0))
	row := f.requireStatus(mvcc.StatusFinal, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 21, 0))
	require.Equal(t, row, f.requireStatus(mvcc.StatusFinal, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 20, 0)))
}

func TestCancellationInALogOfFormat1KeepsItsResult(t *testing.T) {
	encodeCancellation := func(timestamp uint64) []byte {
		return append([]byte{5}, mvcc.AppendCancelRequest(nil, requestKey, timestamp, 0)[1:]...)
	}
	f := newFixture(t)
	f.requireStatus(mvcc.StatusOK, requestKey, mvcc.AppendCloseRange(nil, requestKey, 10))
	f.requireStatus(mvcc.StatusRolledBack, requestKey, mvcc.AppendCheckRequest(nil, requestKey, 20))
	f.requireStatus(mvcc.StatusRejected, requestKey, encodeCancellation(10))
	f.requireStatus(mvcc.StatusFinal, requestKey, encodeCancellation(11))
}

func TestLateCopyOfRefusalChangesNoFinalRange(t *testing.T) {
	store, key := mvcctest.NewStore(t, 1<<20), getEvidenceKey(10)
	encodeCopy := func(state mvcc.RequestState, start uint64) []byte {
		return mvcc.AppendRecordUncommitted(nil, key, &mvcc.UncommittedRequest{Request: mvcc.Request{State: state, StartTimestamp: start, Timestamp: 20}})
	}
	store.Apply(key, mvcc.AppendPrewriteEvidence(nil, key, newAttempt(10), []byte("record")))
	store.Split(getEvidenceKey(keyspace.EvidenceWindowSize))
	store.Apply(key, mvcc.AppendCloseRange(nil, key, keyspace.EvidenceWindowSize))

	// Neither a commit nor the outcome of another attempt removes the lock.
	store.Apply(key, encodeCopy(mvcc.RequestCommitted, 10))
	store.Apply(key, encodeCopy(mvcc.RequestRefused, 11))
	require.False(t, store.GetMachine(key).HasFinalRows())

	store.Apply(key, encodeCopy(mvcc.RequestRefused, 10))
	require.True(t, store.GetMachine(key).HasFinalRows())
	rows := store.Dump(storage.ColumnData, storage.ColumnLock)
	require.NotEmpty(t, rows)
	store.Apply(key, mvcc.AppendPrewriteEvidence(nil, key, newAttempt(10), []byte("record")))
	store.Apply(key, encodeCopy(mvcc.RequestRefused, 10))
	store.Apply(key, mvcc.AppendResolveLock(nil, key, 10, 0))
	require.True(t, store.GetMachine(key).HasFinalRows())
	require.Equal(t, rows, store.Dump(storage.ColumnData, storage.ColumnLock))
}
