package mvcc_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/replication/storage"
)

func (f *fixture) prewriteModified(expected mvcc.Status, start uint64, amount int64, priority uint64, modifiers mvcc.Modifiers) {
	f.t.Helper()
	f.requireStatus(expected, accountKey, mvcc.AppendPrewriteModified(nil, accountKey, newAttempt(start), amount, testGuard, priority, &modifiers))
}

func TestForcedDebitWaitsOnlyForUnforcedDebits(t *testing.T) {
	f, forced := newFundedFixture(t, 100), mvcc.Modifiers{IsForced: true}
	f.prewriteAdd(mvcc.StatusOK, 10, -60)
	f.prewriteModified(mvcc.StatusOK, 11, -40, 0, forced)
	f.prewriteModified(mvcc.StatusContended, 12, -500, 0, forced)
	f.resolveLock(accountKey, 10, 13)
	f.prewriteModified(mvcc.StatusOK, 14, -500, 12, forced)
	f.prewriteModified(mvcc.StatusOK, 15, -500, 0, forced)
	f.prewriteAdd(mvcc.StatusOK, 16, 1)
	f.prewriteAdd(mvcc.StatusContended, 17, -1)
}

func TestUpdateDrainsTheAccount(t *testing.T) {
	f, freeze := newFundedFixture(t, 100), mvcc.Modifiers{SetsStatus: true, Status: mvcc.AccountFrozen}
	f.prewriteAdd(mvcc.StatusOK, 10, 5)
	f.prewriteModified(mvcc.StatusContended, 20, 0, 0, freeze)
	update := f.startRead(accountKey, mvcc.AppendAwaitAdmission(nil, accountKey, 20, 0, 0, &freeze))
	f.prewriteAdd(mvcc.StatusContended, 11, 5)
	credit := f.awaitAdmission(11, 5)
	require.Nil(t, update.result)

	f.resolveLock(accountKey, 10, 21)
	f.requireAnswer(mvcc.StatusOK, update)
	require.Nil(t, credit.result)
	f.prewriteModified(mvcc.StatusOK, 22, 0, 20, freeze)
	f.requireAnswer(mvcc.StatusRejected, credit)
	f.resolveLock(accountKey, 22, 23)
	f.prewriteAdd(mvcc.StatusFrozen, 24, 5)
	require.Zero(t, f.getLockCount())
}

func TestOnlyChainedImportsShareAnAccount(t *testing.T) {
	f := newFixture(t)
	f.openAccount(accountKey, 0)
	f.prewriteModified(mvcc.StatusOK, 10, 1, 0, mvcc.Modifiers{OriginalTime: 7, IsChained: true, ChainIndex: 1})
	f.prewriteModified(mvcc.StatusOK, 11, 1, 0, mvcc.Modifiers{OriginalTime: 6, IsChained: true})
	f.prewriteModified(mvcc.StatusRejected, 12, 1, 0, mvcc.Modifiers{OriginalTime: 8})
	f.prewriteAdd(mvcc.StatusRejected, 13, 1)
	f.resolveLock(accountKey, 11, 14)
	f.Reopen(accountKey)
	f.prewriteModified(mvcc.StatusOutOfOrder, 15, 1, 0, mvcc.Modifiers{OriginalTime: 5, IsChained: true})
}

func TestChainedImportLocksAreOrderedByIndex(t *testing.T) {
	f := newFixture(t)
	f.openAccount(accountKey, 0)
	prewriteImport := func(expected mvcc.Status, start, chainID, index, originalTime uint64) {
		t.Helper()
		f.prewriteModified(expected, start, 1, 0, mvcc.Modifiers{OriginalTime: originalTime, IsChained: true, ChainID: chainID, ChainIndex: index})
	}
	prewriteImport(mvcc.StatusOK, 10, 1, 8, 80)
	prewriteImport(mvcc.StatusOK, 11, 1, 2, 20)
	prewriteImport(mvcc.StatusOK, 12, 1, 2, 20)
	f.Reopen(accountKey)
	f.resolveLock(accountKey, 11, 0)
	prewriteImport(mvcc.StatusRejected, 13, 1, 5, 19)
	prewriteImport(mvcc.StatusRejected, 14, 1, 5, 81)
	prewriteImport(mvcc.StatusRejected, 15, 1, 2, 21)
	prewriteImport(mvcc.StatusRejected, 16, 2, 5, 50)
	prewriteImport(mvcc.StatusOK, 17, 1, 5, 80)

	f.resolveLock(accountKey, 12, 0)
	prewriteImport(mvcc.StatusOK, 18, 1, 3, 19)
	for _, start := range []uint64{10, 17, 18} {
		f.resolveLock(accountKey, start, 0)
	}
	prewriteImport(mvcc.StatusOK, 19, 2, 5, 50)
	prewriteImport(mvcc.StatusOK, 20, 1, 9, 50)
	prewriteImport(mvcc.StatusRejected, 21, 1, 10, 51)
	prewriteImport(mvcc.StatusRejected, 22, 2, 6, 51)
	f.resolveLock(accountKey, 20, 0)
	prewriteImport(mvcc.StatusOK, 23, 2, 6, 51)
	prewriteImport(mvcc.StatusRejected, 24, 1, 9, 50)
	prewriteImport(mvcc.StatusRejected, 25, 1, 9, 51)
}

func TestImportWithMaxSequenceNumberFollowsNoOtherChain(t *testing.T) {
	t.Run("tagged", func(t *testing.T) { checkMaxSequenceNumber(t, false) })
	t.Run("format 3", func(t *testing.T) { checkMaxSequenceNumber(t, true) })
}

func checkMaxSequenceNumber(t *testing.T, isFormat3 bool) {
	f := newFixture(t)
	f.openAccount(accountKey, 0)
	prewriteImport := func(expected mvcc.Status, start, chainID, sequenceNumber uint64) {
		t.Helper()
		f.prewriteModified(expected, start, 1, 0, mvcc.Modifiers{
			OriginalTime: 5, IsChained: true, ChainID: chainID, ChainIndex: sequenceNumber, MaxSequenceNumber: sequenceNumber, IsFormat3: isFormat3,
		})
	}
	prewriteImport(mvcc.StatusOK, 10, 1, 2)
	prewriteImport(mvcc.StatusOK, 11, 1, 1)
	prewriteImport(mvcc.StatusRejected, 12, 2, 1)
	f.resolveLock(accountKey, 11, 13)
	prewriteImport(mvcc.StatusOutOfOrder, 14, 2, 1) // The entry is unnumbered.
	f.Reopen(accountKey)
	prewriteImport(mvcc.StatusOutOfOrder, 15, 2, 1)
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendSpillEntries(nil, accountKey))
	for range 2 {
		prewriteImport(mvcc.StatusOutOfOrder, 15, 2, 1)
		prewriteImport(mvcc.StatusRejected, 16, 2, 2)
		f.Reopen(accountKey)
	}
	f.resolveLock(accountKey, 10, 17)
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendNumberSpilledEntries(nil, accountKey))
	f.prewriteModified(mvcc.StatusOK, 18, 0, 0, mvcc.Modifiers{HeldChange: 1})
	f.resolveLock(accountKey, 18, 19)
	prewriteImport(mvcc.StatusOutOfOrder, 20, 2, 2)
	prewriteImport(mvcc.StatusOK, 21, 2, 3)
}

func TestStatementReadPassesBoundedHiddenVersions(t *testing.T) {
	const holdCount = mvcc.MaxScannedRowCount + 2
	f := newFundedFixture(t, math.MaxInt32)
	for start := uint64(10); start < 10+2*holdCount; start += 2 {
		f.prewriteModified(mvcc.StatusOK, start, 0, 0, mvcc.Modifiers{HeldChange: 1})
		f.resolveLock(accountKey, start, start+1)
	}
	entries, resumeTimestamp := f.readEntries(math.MaxInt32, 1)
	require.Empty(t, entries)
	require.Equal(t, uint64(13), resumeTimestamp)
	entries, _ = f.readEntries(resumeTimestamp, 1)
	require.Len(t, entries, 1)
}

var cellKey = keyspace.AppendCellKey(nil, keyspace.CellID{DueTimestamp: 1000, RecordID: 10})

func (f *fixture) prewriteCell(expected mvcc.Status, start uint64, write mvcc.CellWrite) {
	f.t.Helper()
	f.requireStatus(expected, cellKey, mvcc.AppendPrewriteCell(nil, cellKey, newAttempt(start), &write))
}

func TestArchivedCellIsNeverWrittenAgain(t *testing.T) {
	f, creation := newFixture(t), mvcc.CellWrite{AbsenceBound: 10}
	f.prewriteCell(mvcc.StatusOK, 10, creation)
	f.Reopen(cellKey)
	f.prewriteCell(mvcc.StatusRejected, 11, creation)
	f.resolveLock(cellKey, 10, 12)
	f.purgeAccounts(cellKey, 5)
	f.prewriteCell(mvcc.StatusRejected, 10, creation)
	f.prewriteCell(mvcc.StatusOK, 13, mvcc.CellWrite{ExpectedVersion: 10, IsFinal: true})
	f.resolveLock(cellKey, 13, 14)
	f.prewriteCell(mvcc.StatusRejected, 10, creation)
	f.prewriteCell(mvcc.StatusRejected, 15, mvcc.CellWrite{ExpectedVersion: 13})

	f.purgeAccounts(cellKey, 20)
	for _, column := range []storage.Column{storage.ColumnData, storage.ColumnOdd, storage.ColumnRetained} {
		_, found := f.GetHost(cellKey).GetRows().Get(column, cellKey)
		require.False(t, found, "column=%d", column)
	}
	f.prewriteCell(mvcc.StatusRejected, 10, creation)
}

func TestShardOfCellsIsNeverSplit(t *testing.T) {
	key := keyspace.AppendCellBound(nil, 3, 1000)
	require.Equal(t, keyspace.GetCellShardPrefix(key), newFixture(t).GetMachine(key).AlignSplitKey(key))
}

// TestHeldAmountsMatchASerialModel resolves commits in random order, far enough apart to fill the backlog.
func TestHeldAmountsMatchASerialModel(t *testing.T) {
	type version struct {
		start, commit uint64
		expected      mvcc.Account
	}
	f, random := newUncachedFixture(t), rand.New(rand.NewPCG(1, 2))
	f.openAccount(accountKey, math.MinInt64)
	f.prewriteModified(mvcc.StatusOK, 3, 0, 0, mvcc.Modifiers{HeldChange: 1 << 20})
	f.resolveLock(accountKey, 3, 4)
	state := f.readAccount(4)
	var versions []version
	for index := range uint64(600) {
		amount, heldChange := -random.Int64N(3), random.Int64N(5)-2
		if heldChange > 0 {
			amount = 0
		}
		f.prewriteModified(mvcc.StatusOK, 10+index, amount, 0, mvcc.Modifiers{HeldChange: heldChange})
		if state.Balance, state.Terms.Held = state.Balance+amount, state.Terms.Held+heldChange; amount != 0 || heldChange == 0 {
			state.EntryCount++
		}
		versions = append(versions, version{10 + index, 1000 + index, state})
	}
	f.prewriteAdd(mvcc.StatusOK, 5000, 1) // It blocks no read below it, but keeps the entries unnumbered.
	for position, index := range random.Perm(len(versions)) {
		if f.resolveLock(accountKey, versions[index].start, versions[index].commit); position == len(versions)/2 {
			f.Reopen(accountKey)
		}
	}
	for range 2 {
		for _, version := range versions {
			require.Equal(t, version.expected, f.readAccount(version.commit))
		}
		entries, _ := f.readEntries(4000, 1)
		slices.Reverse(entries)
		require.Len(t, entries, int(state.EntryCount))
		for index, entry := range entries {
			require.Equal(t, uint64(index+1), entry.SequenceNumber)
			require.Equal(t, versions[entry.CommitTimestamp-1000].expected.Balance, entry.Balance)
		}
		f.resolveLock(accountKey, 5000, 0)
	}
}
