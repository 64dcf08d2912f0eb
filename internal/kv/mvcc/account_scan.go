package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

func (t *accountTable) scanRows(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	scan, isValid := t.decodeScan(key, reader)
	if !isValid {
		return appendStatus(result, StatusMalformed)
	}
	if scan.Kind == ScanOpenCells {
		return t.scanOpenCells(scan, result)
	}
	if wait.blockOnQueue(t.queue.getNewestPrewrite()) || wait.blockOnList(t.locks, lockFilter{scope: scopeRange, maxStart: scan.MaxTimestamp}) {
		return result
	}
	if scan.Kind == ScanCells {
		return t.scanCells(scan, result)
	}
	if scan.Kind == ScanAccounts {
		s := t.newScanner(scan, result, selectAccountRow)
		s.visitStoredRows(t.scanAccountRows)
		return s.finishResult()
	}
	unnumbered := t.listUnnumberedRows(&scan)
	s := t.newScanner(scan, result, func(s *scanner, key, row []byte) bool {
		unnumbered = s.addRowsBelow(unnumbered, key)
		return t.selectEntryRow(s, key, row)
	})
	s.visitStoredRows(t.scanPeriods)
	s.addRowsBelow(unnumbered, s.getPageEndKey())
	return s.finishResult()
}

// scanAccountRows visits the row of each account once, and the entries of period 0.
func (t *accountTable) scanAccountRows(startKey, endKey []byte, visit func(key, row []byte) bool) {
	switch {
	case t.periods.PurgedCount > 0:
		t.rows.Scan(storage.ColumnRetained, startKey, endKey, visit)
	case t.periods.Active > 0:
		t.mergeColumns(storage.ColumnData, storage.ColumnRetained, startKey, endKey, visit)
	default:
		t.rows.Scan(storage.ColumnData, startKey, endKey, visit)
	}
}

func selectAccountRow(s *scanner, key, _ []byte) bool {
	if keyspace.IsInCellShard(key) {
		return s.skipCells(key)
	} else if !isAccountKey(key, 0) {
		return s.skipEntry(key)
	}
	s.result, s.skippedCount = append(codec.AppendBytes(s.result, key), 0), 0
	return true
}

func (t *accountTable) selectEntryRow(s *scanner, key, row []byte) bool {
	if keyspace.IsInCellShard(key) {
		return s.skipCells(key)
	}
	if row = t.getArchivedRow(key, row, &s.rowBuffer); row != nil && getDescending(key) < s.MinTimestamp {
		return s.skipEntry(key)
	}
	if s.skippedCount = 0; row != nil && !isHiddenRow(row) {
		s.addRow(getDescending(key), key, row)
	}
	return true
}

func isHiddenRow(row []byte) bool { return row[0] == 0 }

func (s *scanner) skipCells(key []byte) bool {
	s.seekKey = append(bytes.Clone(keyspace.GetCellShardPrefix(key)), bytes.Repeat([]byte{0xff}, keyspace.CellKeySize)...)
	return false
}

// skipEntry passes an entry, and the older ones of its account if they are many.
func (s *scanner) skipEntry(key []byte) bool {
	if s.skippedCount++; s.skippedCount <= maxSkippedRowCount {
		return true
	}
	accountKey, _, _ := keyspace.CutAccountKey(key)
	s.seekKey, s.skippedCount = getKeyAfterAccount(accountKey), 0
	s.scannedRowCount += maxSkippedRowCount
	return false
}

// listUnnumberedRows returns, in key order, the rows that the unnumbered entries of scan will get.
func (t *accountTable) listUnnumberedRows(scan *Scan) (rows []storedRow) {
	for locked := range t.iterateLockedAccounts {
		locked.visitUnnumbered(scan.MinTimestamp, scan.MaxTimestamp, true, func(entry Entry) bool {
			if key := keyspace.AppendDescending(bytes.Clone(locked.key), entry.CommitTimestamp); bytes.Compare(key, scan.StartKey) >= 0 && !entry.IsHidden {
				rows = append(rows, storedRow{key, entry.appendRow(nil)})
			}
			return true
		})
	}
	slices.SortFunc(rows, func(first, second storedRow) int { return bytes.Compare(first.key, second.key) })
	return rows
}

// addRowsBelow adds the entries whose keys are below endKey, whatever the limits, and returns the others.
func (s *scanner) addRowsBelow(rows []storedRow, endKey []byte) []storedRow {
	for ; len(rows) > 0 && bytes.Compare(rows[0].key, endKey) < 0; rows = rows[1:] {
		s.addRow(getDescending(rows[0].key), rows[0].key, rows[0].value)
	}
	return rows
}
