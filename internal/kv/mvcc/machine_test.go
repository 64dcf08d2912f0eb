package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/replication/storage"
)

func TestRollbackMarkRejectsDelayedPrimaryPrewrite(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(mvcc.StatusRolledBack, requestKey, mvcc.AppendCheckRequest(nil, requestKey, 10))
	f.requireStatus(mvcc.StatusRolledBack, requestKey, mvcc.AppendCheckRequest(nil, requestKey, 5))
	f.prewriteRequest(mvcc.StatusRolledBack, 10)
	f.prewriteRequest(mvcc.StatusOK, 11)
	f.prewriteRequest(mvcc.StatusLocked, 12)
	f.requireStatus(mvcc.StatusRolledBack, requestKey, mvcc.AppendCommitRequest(nil, requestKey, 10, 20))
	f.requireStatus(mvcc.StatusRolledBack, requestKey, mvcc.AppendRefuseRequest(nil, requestKey, 10, 20, nil))
}

// A later attempt raises the rollback mark while attempt 1 holds the primary. A check of attempt 1
// must then either report its commit or prevent it.
func TestRaisedMarkDoesNotDecideLockHolder(t *testing.T) {
	for _, isCheckFirst := range []bool{false, true} {
		f := newFixture(t)
		f.prewriteRequest(mvcc.StatusOK, 10)
		f.requireStatus(mvcc.StatusRolledBack, requestKey, mvcc.AppendCheckRequest(nil, requestKey, 11))
		f.Reopen(requestKey)
		f.prewriteRequest(mvcc.StatusOK, 10)
		check, commit := mvcc.AppendCheckRequest(nil, requestKey, 10), mvcc.AppendCommitRequest(nil, requestKey, 10, 20)
		if isCheckFirst {
			f.requireStatus(mvcc.StatusRolledBack, requestKey, check)
			f.prewriteRequest(mvcc.StatusRolledBack, 10)
			f.requireStatus(mvcc.StatusRolledBack, requestKey, commit)
			continue
		}
		f.requireStatus(mvcc.StatusOK, requestKey, commit)
		for _, operation := range [][]byte{check, commit, mvcc.AppendCancelRequest(nil, requestKey, 30, 0)} {
			request, err := mvcc.DecodeRequest(f.requireStatus(mvcc.StatusFinal, requestKey, operation))
			require.NoError(t, err)
			require.Equal(t, mvcc.Request{
				State: mvcc.RequestCommitted, StartTimestamp: 10, Timestamp: 20, Fingerprint: []byte("fingerprint"), Reason: []byte{},
			}, request)
		}
	}
}

func TestCancelRemovesPrimaryLockAndWakesReader(t *testing.T) {
	f := newFixture(t)
	f.prewriteRequest(mvcc.StatusOK, 10)
	f.requireAnswer(mvcc.StatusLocked, f.startRead(requestKey, mvcc.AppendReadRequest(nil, requestKey, false)))
	read := f.startRead(requestKey, mvcc.AppendReadRequest(nil, requestKey, true))
	row := f.requireStatus(mvcc.StatusFinal, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 11, 0))
	require.Equal(t, row, f.requireAnswer(mvcc.StatusFinal, read))
	require.Equal(t, row, f.requireStatus(mvcc.StatusFinal, requestKey, mvcc.AppendCommitRequest(nil, requestKey, 10, 12)))
	require.False(t, f.GetMachine(requestKey).IsBusy())
}

func TestClosedBoundIsInheritedAndScanWaitsForLocksBelowIt(t *testing.T) {
	f := newFixture(t)
	f.prewriteEvidence(mvcc.StatusOK, 10, "first")
	const splitTimestamp, bound = keyspace.EvidenceWindowSize, keyspace.EvidenceWindowSize + 5
	f.prewriteEvidence(mvcc.StatusOK, bound+10, "above the bound")
	scan := mvcc.Scan{Kind: mvcc.ScanClosedEvidence, StartKey: getEvidenceKey(0), EndKey: getEvidenceKey(bound + 1), MaxTimestamp: bound}
	f.requireAnswer(mvcc.StatusRejected, f.startRead(scan.StartKey, scan.AppendTo(nil)))
	f.requireStatus(mvcc.StatusOK, scan.StartKey, mvcc.AppendCloseRange(nil, scan.StartKey, bound))
	f.requireStatus(mvcc.StatusOK, scan.StartKey, mvcc.AppendCloseRange(nil, scan.StartKey, 5))
	require.NotNil(t, f.Split(getEvidenceKey(splitTimestamp)))
	f.prewriteEvidence(mvcc.StatusRejected, bound, "late")
	f.prewriteEvidence(mvcc.StatusOK, 10, "first")

	read := f.startRead(scan.StartKey, scan.AppendTo(nil))
	pointRead := f.startRead(getEvidenceKey(10), mvcc.AppendReadEvidence(nil, getEvidenceKey(10)))
	require.Nil(t, read.result)
	f.resolveLock(getEvidenceKey(10), 10, 25)
	page, resumeKey, err := mvcc.DecodeLeafPage(f.requireAnswer(mvcc.StatusOK, read))
	require.NoError(t, err)
	expectedHash := tlog.RecordHash(evidence.AppendLeaf(nil, 25, []byte("first")))
	require.Equal(t, []mvcc.Leaf{{StartTimestamp: 10, CommitTimestamp: 25, Hash: expectedHash}}, page.Leaves)
	require.Equal(t, getEvidenceKey(splitTimestamp), resumeKey)
	f.requireAnswer(mvcc.StatusOK, pointRead)
}

func TestCommittedEvidenceIsNeverOverwritten(t *testing.T) {
	f := newFixture(t)
	f.prewriteEvidence(mvcc.StatusOK, 10, "original")
	f.resolveLock(getEvidenceKey(10), 10, 11)
	f.prewriteEvidence(mvcc.StatusOK, 10, "replacement")
	require.False(t, f.GetMachine(getEvidenceKey(10)).IsBusy(), "committed evidence must not be locked again")
	expected := f.Dump(storage.ColumnData, storage.ColumnLock)
	// Each of these empties the filter of recent commits.
	for _, resetFilter := range []func(){f.Flush, func() { f.Reopen(getEvidenceKey(10)) }} {
		resetFilter()
		f.prewriteEvidence(mvcc.StatusOK, 10, "replacement")
		f.resolveLock(getEvidenceKey(10), 10, 12)
		require.Equal(t, expected, f.Dump(storage.ColumnData, storage.ColumnLock))
	}
}

func TestJournalAppendIsIdempotentAndSurvivesSplit(t *testing.T) {
	f := newFixture(t)
	key := keyspace.AppendJournalKey(nil, 1)
	getItemKey := func(index uint64) []byte { return keyspace.AppendDescending(keyspace.AppendJournalKey(nil, 1), index) }
	first := mvcc.AppendJournalAppend(nil, key, 77, 0, []byte("head"), [][]byte{[]byte("a"), {}})
	require.Equal(t, f.requireStatus(mvcc.StatusOK, key, first), f.requireStatus(mvcc.StatusOK, key, first))
	f.requireStatus(mvcc.StatusRejected, key, mvcc.AppendJournalAppend(nil, key, 78, 0, []byte("head"), nil))
	require.Equal(t, getItemKey(1), f.Split(getItemKey(9)))

	row := f.requireStatus(mvcc.StatusOK, key, mvcc.AppendJournalAppend(nil, key, 79, 1, []byte("next"), [][]byte{[]byte("c")}))
	head, _, err := mvcc.DecodeJournalHead(row)
	require.NoError(t, err)
	require.Equal(t, mvcc.JournalHead{Version: 2, ItemCount: 3, Value: []byte("next")}, head)
	f.requireStatus(mvcc.StatusRejected, key, first)
	for index, expected := range []string{"a", "", "c"} {
		itemKey := getItemKey(uint64(index))
		require.Equal(t, expected, string(f.requireAnswer(mvcc.StatusOK, f.startRead(itemKey, mvcc.AppendReadJournal(nil, itemKey)))))
	}
}

func TestLoadMedianKey(t *testing.T) {
	f := newFixture(t)
	machine := f.GetMachine(accountKey)
	require.Nil(t, machine.GetLoadMedianKey())
	for range 10_000 {
		f.resolveLock(accountKey, 1, 0)
	}
	require.Nil(t, machine.GetLoadMedianKey(), "one account cannot be divided")
	var keys [][]byte
	for index := range 10_000 {
		keys = append(keys, keyspace.AppendAccountKey(nil, fmt.Sprint(index)))
		f.resolveLock(keys[index], 1, 0)
	}
	median, lowerCount := string(machine.GetLoadMedianKey()), 0
	for _, key := range keys {
		if string(key) < median {
			lowerCount++
		}
	}
	require.InDelta(t, len(keys)/2, lowerCount, 1500)
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	require.PanicsWithValue(t, "range 0 has row format version 2; this binary reads version 1", func() {
		mvcc.NewCache(0).Open(newFixture(t).GetHost(accountKey), []byte{2})
	})
}

// FuzzOperations executes arbitrary operations on ranges that have rows and locks. No operation may
// panic, a malformed one may change nothing, and the saved rows must reopen to the same state.
func FuzzOperations(f *testing.F) {
	evidenceKey, journalKey, coldKey := getEvidenceKey(10), keyspace.AppendJournalKey(nil, 1), getColdKey(requestKey)
	for _, operation := range [][]byte{
		{},
		mvcc.AppendPrewriteRequest(nil, requestKey, newAttempt(11), []byte("other")),
		mvcc.AppendCommitRequest(nil, requestKey, 10, 12),
		mvcc.AppendRefuseRequest(nil, requestKey, 10, 12, []byte("reason")),
		mvcc.AppendCheckRequest(nil, requestKey, 10),
		mvcc.AppendCancelRequest(nil, requestKey, 12, 0),
		mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(20), -100, testGuard, 1),
		mvcc.AppendPrewritePut(nil, keyspace.AppendAccountKey(nil, "new"), newAttempt(20), 0, testGuard),
		mvcc.AppendPrewriteEvidence(nil, getEvidenceKey(20), newAttempt(20), []byte("value")),
		mvcc.AppendResolveLock(nil, accountKey, 10, 20),
		mvcc.AppendReleaseDebit(nil, accountKey, 10),
		mvcc.AppendDropReservation(nil, accountKey, 10),
		mvcc.AppendSpillEntries(nil, accountKey),
		mvcc.AppendNumberSpilledEntries(nil, accountKey),
		mvcc.AppendAwaitAdmission(nil, accountKey, 20, -100, 10, nil),
		buildFormat1Prewrite(20, -101, 1),
		mvcc.AppendPrewriteModified(nil, accountKey, newAttempt(20), 0, testGuard, 0, &mvcc.Modifiers{HeldChange: 50}),
		mvcc.AppendPrewriteModified(nil, accountKey, newAttempt(10), -500, "", 10, &mvcc.Modifiers{IsForced: true}),
		mvcc.AppendPrewriteModified(nil, accountKey, newAttempt(20), 0, "", 10, &mvcc.Modifiers{SetsMinimum: true, Minimum: -5}),
		mvcc.AppendPrewriteCell(nil, cellKey, newAttempt(20), &mvcc.CellWrite{Value: []byte("value")}),
		mvcc.AppendResolveLock(nil, cellKey, 20, 21),
		mvcc.AppendReadCell(nil, cellKey),
		mvcc.AppendReadVersions(nil, getEntryKey(9), 0, 5),
		(&mvcc.Scan{Kind: mvcc.ScanCells, StartKey: cellKey, EndKey: evidenceKey, MaxTimestamp: 1}).AppendTo(nil),
		mvcc.AppendCloseRange(nil, evidenceKey, 20),
		mvcc.AppendJournalAppend(nil, journalKey, 1, 0, []byte("head"), [][]byte{{1}}),
		mvcc.AppendReadRequest(nil, requestKey, true),
		mvcc.AppendReadAccount(nil, accountKey, 20, 10),
		mvcc.AppendReadEntries(nil, getEntryKey(9), 0, 5),
		mvcc.AppendReadEvidence(nil, evidenceKey),
		mvcc.AppendReadJournal(nil, journalKey),
		mvcc.AppendFreezePeriod(nil, requestStartKey, 0, 20),
		mvcc.AppendReadFrozenRows(nil, requestStartKey, requestEndKey, 20, 1),
		mvcc.AppendAdvanceCursor(nil, requestStartKey, requestEndKey, 20),
		mvcc.AppendPurgePeriod(nil, requestStartKey, 20, 20),
		mvcc.AppendArchiveRows(nil, coldKey, getColdKey(requestEndKey), 20, []mvcc.Row{{Key: requestKey, Value: []byte{4, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0}}}),
		mvcc.AppendArchivePages(nil, coldKey, getColdKey(requestEndKey), 20, 0, 0, []mvcc.Row{{Key: requestKey, Value: []byte{4, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0}}}),
		mvcc.AppendReadArchived(nil, mvcc.AppendReadRequest(nil, coldKey, false), 1),
		mvcc.AppendReadArchived(nil, buildRequestScan(coldKey, getColdKey(requestEndKey)), 0),
		(&mvcc.Scan{Kind: mvcc.ScanEntries, StartKey: accountKey, EndKey: evidenceKey, MaxTimestamp: 20}).AppendTo(nil),
	} {
		f.Add(operation, operation[:len(operation)/2])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		store := newFundedFixture(t, 100)
		store.prewriteAdd(mvcc.StatusOK, 10, -5)
		store.commitAdd(11, 12, 5)
		store.prewriteRequest(mvcc.StatusOK, 10)
		store.prewriteEvidence(mvcc.StatusOK, 10, "value")
		store.Split(keyspace.GetArchiveStartKey())
		for _, key := range [][]byte{accountKey, evidenceKey, requestKey, journalKey, coldKey} {
			for _, operation := range [][]byte{first, second} {
				before := store.Dump(storage.ColumnData, storage.ColumnLock)
				store.startRead(key, operation)
				store.GetMachine(key).AlignSplitKey(operation)
				if status, _ := mvcc.CutStatus(store.Apply(key, operation)); status == mvcc.StatusMalformed {
					require.Equal(t, before, store.Dump(storage.ColumnData, storage.ColumnLock))
				}
			}
			expected := store.Dump(storage.ColumnData, storage.ColumnLock)
			store.Reopen(key)
			require.Equal(t, expected, store.Dump(storage.ColumnData, storage.ColumnLock))
		}
	})
}

// FuzzResults checks that the decoders of results return an error instead of panicking.
func FuzzResults(f *testing.F) {
	f.Add(getEntryKey(5), []byte{2, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0})
	f.Fuzz(func(t *testing.T, key, payload []byte) {
		if request, err := mvcc.DecodeRequest(payload); err == nil && request.State.IsFinal() {
			require.GreaterOrEqual(t, request.Timestamp, request.StartTimestamp)
		}
		_, _ = mvcc.DecodeAccount(payload)
		_, _ = mvcc.DecodeHotAccounts(payload)
		_, _, _ = mvcc.DecodeEntry(key, payload)
		_, _, _ = mvcc.DecodeEntries(nil, payload)
		_, _, _ = mvcc.DecodeVersions(nil, payload, &mvcc.Terms{})
		_, _ = mvcc.DecodeCell(payload)
		_, _ = mvcc.DecodeEvidence(key, payload)
		_, _, _ = mvcc.DecodeJournalHead(payload)
		_, _ = mvcc.DecodeRows(payload, func(_, _ []byte) error { return nil })
	})
}
