package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

var requestStartKey, requestEndKey = keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey()

func getRequestKey(index byte) []byte { return keyspace.AppendRequestKey(nil, mvcc.Digest{index}) }

func getColdKey(hotKey []byte) []byte { return keyspace.AppendArchiveKey(nil, hotKey) }

// cancelRequests makes rows final with the timestamp 100.
func (f *fixture) cancelRequests(indexes ...byte) {
	for _, index := range indexes {
		periods, _ := f.GetMachine(getRequestKey(index)).GetPeriods()
		f.requireStatus(mvcc.StatusFinal, getRequestKey(index), mvcc.AppendCancelRequest(nil, getRequestKey(index), 100, periods.GetPurgedID()))
	}
}

func (f *fixture) listRows(payload []byte) (rows []mvcc.Row, indexes []byte, resumeKey []byte) {
	rows, resumeKey, err := mvcc.ListRows(payload)
	require.NoError(f.t, err)
	for _, row := range rows {
		indexes = append(indexes, row.Key[1])
	}
	return rows, indexes, resumeKey
}

func (f *fixture) listScannedIndexes(read *pendingRead) []byte {
	_, payload, err := mvcc.CutPurgedID(f.requireAnswer(mvcc.StatusOK, read))
	require.NoError(f.t, err)
	_, indexes, _ := f.listRows(payload)
	return indexes
}

func buildRequestScan(startKey, endKey []byte) []byte {
	return (&mvcc.Scan{Kind: mvcc.ScanRequests, StartKey: startKey, EndKey: endKey, MaxTimestamp: 1000}).AppendTo(nil)
}

func TestPassStepsApplyOnlyInOrder(t *testing.T) {
	f, middleKey := newFixture(t), getRequestKey(2)
	freeze := func(expected mvcc.Status, period uint64) {
		f.requireStatus(expected, requestStartKey, mvcc.AppendFreezePeriod(nil, requestStartKey, period, 50))
	}
	advance := func(expected mvcc.Status, startKey, endKey []byte, period uint64) {
		f.requireStatus(expected, startKey, mvcc.AppendAdvanceCursor(nil, startKey, endKey, 50+period))
	}
	purge := func(expected mvcc.Status, period uint64) {
		f.requireStatus(expected, requestStartKey, mvcc.AppendPurgePeriod(nil, requestStartKey, 50+period, 60))
	}
	for period := range uint64(3) {
		f.cancelRequests(1, 3)
		freeze(mvcc.StatusRejected, period+1)
		advance(mvcc.StatusRejected, requestStartKey, requestEndKey, period)
		purge(mvcc.StatusRejected, period)
		freeze(mvcc.StatusOK, period)
		freeze(mvcc.StatusOK, period)
		freeze(mvcc.StatusRejected, period+1)
		if period > 0 {
			freeze(mvcc.StatusRejected, period-1)
			advance(mvcc.StatusRejected, requestStartKey, requestEndKey, period-1)
			f.requireAnswer(mvcc.StatusRejected, f.startRead(requestStartKey, mvcc.AppendReadFrozenRows(nil, requestStartKey, requestEndKey, 50+period-1, 10)))
		}
		advance(mvcc.StatusRejected, middleKey, requestEndKey, period)
		advance(mvcc.StatusOK, requestStartKey, middleKey, period)
		f.Reopen(requestStartKey)
		purge(mvcc.StatusRejected, period)
		advance(mvcc.StatusOK, middleKey, requestEndKey, period)
		advance(mvcc.StatusOK, requestStartKey, middleKey, period)
		if period > 0 {
			purge(mvcc.StatusOK, period-1)
		}
		require.Equal(t, []byte{1, 3}, f.listScannedIndexes(f.startRead(requestStartKey, buildRequestScan(requestStartKey, requestEndKey))))
		purge(mvcc.StatusOK, period)
		require.Empty(t, f.listScannedIndexes(f.startRead(requestStartKey, buildRequestScan(requestStartKey, requestEndKey))))
	}
}

func TestSplitSidesFinishTheirOwnPass(t *testing.T) {
	f := newFixture(t)
	f.cancelRequests(1, 3, 5)
	f.requireStatus(mvcc.StatusOK, requestStartKey, mvcc.AppendFreezePeriod(nil, requestStartKey, 0, 50))
	f.requireStatus(mvcc.StatusOK, requestStartKey, mvcc.AppendAdvanceCursor(nil, requestStartKey, getRequestKey(3), 50))
	startKeys := [][]byte{requestStartKey, f.Split(getRequestKey(2)), f.Split(getRequestKey(4))}
	f.requireStatus(mvcc.StatusOK, startKeys[0], mvcc.AppendPurgePeriod(nil, startKeys[0], 50, 200))
	for _, key := range startKeys[1:] {
		f.requireStatus(mvcc.StatusRejected, key, mvcc.AppendPurgePeriod(nil, key, 50, 200))
		f.requireStatus(mvcc.StatusOK, key, mvcc.AppendAdvanceCursor(nil, key, requestEndKey, 50))
		require.Len(t, f.listScannedIndexes(f.startRead(key, buildRequestScan(key, requestEndKey))), 1)
		f.requireStatus(mvcc.StatusOK, key, mvcc.AppendPurgePeriod(nil, key, 50, 200))
	}
}

func TestScanMergesPeriods(t *testing.T) {
	f := newFixture(t)
	var expected []byte
	for index := range byte(250) {
		if expected = append(expected, index); index%7 < 5 {
			f.cancelRequests(index)
		} else if index%2 == 0 {
			f.requireStatus(mvcc.StatusRolledBack, getRequestKey(index), mvcc.AppendCheckRequest(nil, getRequestKey(index), 10))
		}
	}
	f.requireStatus(mvcc.StatusOK, requestStartKey, mvcc.AppendFreezePeriod(nil, requestStartKey, 0, 50))
	f.cancelRequests(expected...)
	require.Equal(t, expected, f.listScannedIndexes(f.startRead(requestStartKey, buildRequestScan(requestStartKey, requestEndKey))))
	page := f.startRead(requestStartKey, mvcc.AppendReadFrozenRows(nil, requestStartKey, requestEndKey, 50, 7))
	_, indexes, resumeKey := f.listRows(f.requireAnswer(mvcc.StatusOK, page))
	require.Equal(t, []byte{0, 1, 2, 3, 4, 7}, indexes, "the page has no rollback mark and no active row")
	require.Equal(t, getRequestKey(8), resumeKey)
}

func TestColdRangeAnswersOnlyForCoveredPeriods(t *testing.T) {
	t.Run("rows", func(t *testing.T) { checkCoverage(t, mvcc.AppendArchiveRows) })
	t.Run("pages", func(t *testing.T) {
		checkCoverage(t, func(buffer, startKey, endKey []byte, periodID uint64, rows []mvcc.Row) []byte {
			return mvcc.AppendArchivePages(buffer, startKey, endKey, periodID, 0, 0, rows)
		})
	})
}

func checkCoverage(t *testing.T, appendWrite func(buffer, startKey, endKey []byte, periodID uint64, rows []mvcc.Row) []byte) {
	f := newFixture(t)
	f.cancelRequests(1, 3, 5)
	f.requireStatus(mvcc.StatusOK, requestStartKey, mvcc.AppendFreezePeriod(nil, requestStartKey, 0, 50))
	rows, _, _ := f.listRows(f.requireAnswer(mvcc.StatusOK, f.startRead(requestStartKey, mvcc.AppendReadFrozenRows(nil, requestStartKey, requestEndKey, 50, 10))))
	startKey, middleKey, endKey := getColdKey(requestStartKey), getColdKey(getRequestKey(4)), getColdKey(requestEndKey)
	f.requireStatus(mvcc.StatusMalformed, startKey, appendWrite(nil, startKey, endKey, 50, rows))
	f.Split(keyspace.GetArchiveStartKey())
	lookUp := func(expected mvcc.Status, index byte, purgedID uint64) {
		key := getColdKey(getRequestKey(index))
		f.requireAnswer(expected, f.startRead(key, mvcc.AppendReadArchived(nil, mvcc.AppendReadRequest(nil, key, false), purgedID)))
	}
	startScan := func(purgedID uint64) *pendingRead {
		return f.startRead(startKey, mvcc.AppendReadArchived(nil, buildRequestScan(startKey, endKey), purgedID))
	}
	f.requireStatus(mvcc.StatusMalformed, startKey, appendWrite(nil, startKey, middleKey, 50, rows))
	lookUp(mvcc.StatusRejected, 1, 50)
	f.requireStatus(mvcc.StatusOK, startKey, appendWrite(nil, startKey, middleKey, 50, rows[:2]))
	lookUp(mvcc.StatusFinal, 3, 50)
	lookUp(mvcc.StatusNotFound, 2, 50)
	lookUp(mvcc.StatusRejected, 2, 51)
	lookUp(mvcc.StatusRejected, 5, 50)
	f.requireAnswer(mvcc.StatusRejected, startScan(50))

	f.Split(middleKey)
	require.Equal(t, middleKey, f.requireStatus(mvcc.StatusOK, startKey, appendWrite(nil, startKey, endKey, 50, rows)))
	lookUp(mvcc.StatusRejected, 5, 50)
	f.requireStatus(mvcc.StatusOK, middleKey, appendWrite(nil, middleKey, endKey, 50, rows[2:]))
	f.requireStatus(mvcc.StatusOK, startKey, appendWrite(nil, startKey, endKey, 51, nil))
	f.requireStatus(mvcc.StatusOK, startKey, appendWrite(nil, startKey, endKey, 50, rows))
	f.Reopen(startKey)
	lookUp(mvcc.StatusFinal, 5, 50)
	require.Equal(t, []byte{1, 3}, f.listScannedIndexes(startScan(51)))
}

// After an operator has accepted the loss of its entries, a hot range freezes a period again, with later transfers.
func TestPeriodThatIsFrozenAgainIsDistinct(t *testing.T) {
	const lostID, newID = 50, 70
	f := newFixture(t)
	f.Split(keyspace.GetArchiveStartKey())
	f.cancelRequests(1, 3)
	f.requireStatus(mvcc.StatusOK, requestStartKey, mvcc.AppendFreezePeriod(nil, requestStartKey, 0, newID))
	rows, _, _ := f.listRows(f.requireAnswer(mvcc.StatusOK, f.startRead(requestStartKey, mvcc.AppendReadFrozenRows(nil, requestStartKey, requestEndKey, newID, 10))))

	// The pass of the lost period reaches the cold range, and cannot advance the new one.
	startKey, endKey, hotKey := getColdKey(requestStartKey), getColdKey(requestEndKey), getRequestKey(3)
	f.requireStatus(mvcc.StatusOK, startKey, mvcc.AppendArchiveRows(nil, startKey, endKey, lostID, rows[:1]))
	f.requireStatus(mvcc.StatusRejected, requestStartKey, mvcc.AppendAdvanceCursor(nil, requestStartKey, requestEndKey, lostID))
	f.requireStatus(mvcc.StatusOK, requestStartKey, mvcc.AppendAdvanceCursor(nil, requestStartKey, requestEndKey, newID))
	f.requireStatus(mvcc.StatusRejected, requestStartKey, mvcc.AppendPurgePeriod(nil, requestStartKey, lostID, 60))
	f.requireStatus(mvcc.StatusOK, requestStartKey, mvcc.AppendPurgePeriod(nil, requestStartKey, newID, 200))

	// A cold replica that has not applied the write of the new period does not report its key as new.
	purgedID, _, err := mvcc.DecodePurgedID(f.requireAnswer(mvcc.StatusNotFound, f.startRead(hotKey, mvcc.AppendReadRequest(nil, hotKey, false))))
	require.NoError(t, err)
	key := getColdKey(hotKey)
	read := mvcc.AppendReadArchived(nil, mvcc.AppendReadRequest(nil, key, false), purgedID)
	f.requireAnswer(mvcc.StatusRejected, f.startRead(key, read))
	f.requireStatus(mvcc.StatusOK, startKey, mvcc.AppendArchiveRows(nil, startKey, endKey, newID, rows))
	f.requireAnswer(mvcc.StatusFinal, f.startRead(key, read))
}

func TestColdRangeRejectsAPageThatWouldHideALostPeriod(t *testing.T) {
	f := newFixture(t)
	f.Split(keyspace.GetArchiveStartKey())
	startKey, middleKey, endKey := getColdKey(requestStartKey), getColdKey(getRequestKey(4)), getColdKey(requestEndKey)
	f.requireStatus(mvcc.StatusOK, startKey, mvcc.AppendArchivePages(nil, startKey, middleKey, 50, 0, 0, nil))
	f.requireStatus(mvcc.StatusRejected, startKey, mvcc.AppendArchivePages(nil, startKey, endKey, 60, 50, 0, nil))
	f.requireStatus(mvcc.StatusOK, startKey, mvcc.AppendArchivePages(nil, startKey, middleKey, 60, 50, 0, nil))
	f.requireAnswer(mvcc.StatusRejected, f.startRead(middleKey, mvcc.AppendReadArchived(nil, mvcc.AppendReadRequest(nil, middleKey, false), 50)))
	for expectedID, readEndKey := range map[uint64][]byte{60: middleKey, 0: endKey} {
		coveredID, _, err := mvcc.DecodeCoverage(f.requireAnswer(mvcc.StatusOK, f.startRead(startKey, mvcc.AppendReadCoverage(nil, startKey, readEndKey))))
		require.NoError(t, err)
		require.Equal(t, expectedID, coveredID)
	}
}

func TestPeriodWatermarkStaysBelowALockThatOutlivesAPurge(t *testing.T) {
	f := newFixture(t)
	f.openAccount(accountKey, 0)
	f.prewriteAdd(mvcc.StatusOK, 50, 1)
	require.Zero(t, f.GetMachine(accountKey).MeasurePeriodWatermark())
	f.purgeAccounts(accountKey, 2000)
	require.EqualValues(t, 49, f.GetMachine(accountKey).MeasurePeriodWatermark())
	f.resolveLock(accountKey, 50, 0)
	require.EqualValues(t, 2000, f.GetMachine(accountKey).MeasurePeriodWatermark())
}
