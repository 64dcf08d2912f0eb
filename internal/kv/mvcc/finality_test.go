package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
)

func TestEvidenceRowsAreFinalOnceClosedWithoutLocks(t *testing.T) {
	const endTimestamp = 2 * keyspace.EvidenceWindowSize
	store, lockedKey := mvcctest.NewStore(t, 1<<20), getEvidenceKey(10)
	store.Apply(lockedKey, mvcc.AppendPrewriteEvidence(nil, lockedKey, newAttempt(10), []byte("record")))
	spanningKey := store.Split(getEvidenceKey(endTimestamp))
	tailKey := store.Split(keyspace.AppendEvidenceKey(nil, 1, endTimestamp))
	emptyKey := store.Split(getEvidenceKey(keyspace.EvidenceWindowSize))
	isFinalAfterClose := func(key []byte, bound uint64) bool {
		store.Apply(key, mvcc.AppendCloseRange(nil, key, bound))
		return store.GetMachine(key).HasFinalRows()
	}

	require.False(t, isFinalAfterClose(emptyKey, endTimestamp-2))
	require.True(t, isFinalAfterClose(emptyKey, endTimestamp-1))
	require.False(t, isFinalAfterClose(spanningKey, 10*endTimestamp), "it has the future keys of the first tail")
	require.False(t, isFinalAfterClose(tailKey, 10*endTimestamp))
	require.False(t, isFinalAfterClose(lockedKey, endTimestamp))
	store.Apply(lockedKey, mvcc.AppendResolveLock(nil, lockedKey, 10, 20))
	require.True(t, store.GetMachine(lockedKey).HasFinalRows())
}
