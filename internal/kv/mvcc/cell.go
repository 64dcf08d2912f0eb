package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A cell is a row of the account table that transactions change by compare-and-set, under an exclusive lock.
// An open one is in storage.ColumnRetained. A final one never changes, and is archived with its period.
// So is the row of a replaced version, which has only its timestamps. A backup or a range recovery needs those if the version's evidence lock
// has missed its commit, and its request row is lost.

// Cell is the latest version of a cell. The zero value is an absent one.
type Cell struct {
	// StartTimestamp identifies the attempt that wrote this version.
	StartTimestamp, CommitTimestamp uint64
	IsFinal                         bool
	Value                           []byte
}

// CellWrite replaces a cell if it has not changed since it was read.
type CellWrite struct {
	// ExpectedVersion is the StartTimestamp of an open cell, or zero for an absent one.
	ExpectedVersion uint64
	// AbsenceBound applies to an absent cell: no version of it has committed at or below this timestamp.
	AbsenceBound uint64
	// ReplacedCommit, unless it is zero, is the CommitTimestamp of ExpectedVersion, which then gets a row of its own. It needs versions.ReplacedCellVersions.
	ReplacedCommit uint64
	IsFinal        bool
	Value          []byte
}

// AppendPrewriteCell encodes the write that locks a cell. It yields StatusOK, or StatusRejected if the cell
// is locked, has another version, or may have one in the archive.
func AppendPrewriteCell(buffer, key []byte, attempt *Attempt, write *CellWrite) []byte {
	if write.ReplacedCommit == 0 {
		buffer = attempt.appendTo(beginOperation(buffer, codePrewriteCell, key))
	} else {
		buffer = codec.AppendUint64(attempt.appendTo(beginOperation(buffer, codePrewriteNextVersion, key)), write.ReplacedCommit)
	}
	buffer = codec.AppendUint64(buffer, write.ExpectedVersion)
	return append(codec.AppendBool(codec.AppendUvarint(buffer, write.AbsenceBound), write.IsFinal), write.Value...)
}

// AppendReadCell encodes a read of a cell, which waits for its lock. It yields StatusOK with a payload for
// DecodeCell, or StatusNotFound. From a hot range that has a payload for DecodeCellAbsence.
func AppendReadCell(buffer, key []byte) []byte { return beginOperation(buffer, codeReadCell, key) }

// DecodeCellAbsence returns the period up to which the archive may have the cell, or 0. Unless it does,
// absenceBound is valid for a CellWrite.
func DecodeCellAbsence(payload []byte) (purgedID, absenceBound uint64, err error) {
	reader := codec.NewReader(payload)
	purgedID, absenceBound = reader.ReadUvarint(), reader.ReadUvarint()
	return purgedID, absenceBound, reader.Finish()
}

// DecodeCell decodes the row of a cell. The result aliases row.
func DecodeCell(row []byte) (Cell, error) {
	reader := codec.NewReader(row)
	cell := Cell{StartTimestamp: readTimestamp(&reader)}
	cell.CommitTimestamp, cell.IsFinal, cell.Value = readLaterTimestamp(&reader, cell.StartTimestamp), reader.ReadBool(), reader.ReadRest()
	return cell, reader.Err()
}

func (t *accountTable) applyCellWrite(w *write) Status {
	switch _, isValid := keyspace.ParseCellKey(w.key); {
	case isValid && (w.code == codePrewriteCell || w.code == codePrewriteNextVersion):
		return t.prewriteCell(w)
	case isValid && w.code == codeResolveLock:
		return t.resolveLock(w, t.resolveCellLock)
	default:
		return StatusMalformed
	}
}

// prewriteCell rejects a delayed copy after the commit like any other write of an old version.
func (t *accountTable) prewriteCell(w *write) Status {
	key, attempt, reader := w.key, w.Attempt, codec.NewReader(w.arguments)
	var replacedCommit uint64
	if w.code == codePrewriteNextVersion {
		replacedCommit = readTimestamp(&reader)
	}
	expectedVersion, absenceBound, value := reader.ReadUint64(), reader.ReadUvarint(), reader.ReadRest()
	if reader.Err() != nil || len(value) == 0 || replacedCommit != 0 && (expectedVersion == 0 || replacedCommit <= expectedVersion) {
		return StatusMalformed
	}
	t.cellOutcomeEndCount = t.load.operationCount + cellOutcomeOperationCount
	if held := t.index.findObject(w.lockHash, key); held != nil {
		if held.StartTimestamp == attempt.StartTimestamp {
			return StatusOK
		}
		return StatusRejected
	}
	if !t.isKnownToSucceed && !t.hasCellVersion(key, expectedVersion, absenceBound) {
		return StatusRejected
	}
	content := lockContent{Attempt: attempt, kind: lockCell, priority: expectedVersion, amount: int64(replacedCommit)}
	t.createLock(content, key, value, nil)
	return StatusOK
}

func (t *accountTable) hasCellVersion(key []byte, expectedVersion, absenceBound uint64) bool {
	if row, isOpen := t.rows.Get(storage.ColumnRetained, key); isOpen || expectedVersion != 0 {
		return isOpen && keyspace.GetKeyPrefix(row) == expectedVersion
	}
	_, isFinal := t.getPeriodRow(key)
	return !isFinal && t.periods.PurgedBound <= absenceBound
}

func appendCellRow(buffer []byte, start, commit uint64, value []byte) []byte {
	return append(codec.AppendUvarint(codec.AppendUint64(buffer, start), commit-start), value...)
}

// resolveCellLock relies on the lock's value being the end of the row, its priority the version that it replaces, and its amount ReplacedCommit.
func (t *accountTable) resolveCellLock(held *lock, commit uint64) {
	if commit > held.StartTimestamp {
		t.valueBuffer = appendCellRow(t.valueBuffer[:0], held.StartTimestamp, commit, held.value)
		if isFinal := held.value[0] != 0; !isFinal {
			t.rows.Set(storage.ColumnRetained, held.key, t.valueBuffer)
		} else if t.setPeriodRow(held.key, t.valueBuffer); held.priority != 0 {
			t.rows.Delete(storage.ColumnRetained, held.key)
		}
		if held.amount != 0 {
			t.keyBuffer = keyspace.AppendReplacedVersionKey(t.keyBuffer[:0], held.key, held.priority)
			t.valueBuffer = codec.AppendBool(appendCellRow(t.valueBuffer[:0], held.priority, uint64(held.amount), nil), true)
			t.setPeriodRow(t.keyBuffer, t.valueBuffer)
		}
	}
	t.removeLock(held)
}

func (t *accountTable) readCell(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	id, isValid := keyspace.ParseCellKey(key)
	if !isValid || reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	if wait.blockOnQueue(t.queue.findPrewrite(key)) || wait.blockOn(t.findExclusiveLock(key)) {
		return result
	}
	row, found := t.rows.Get(storage.ColumnRetained, key)
	if !found {
		row, found = t.getPeriodRow(key)
	}
	if found {
		return append(appendStatus(result, StatusOK), row...)
	}
	result = codec.AppendUvarint(appendStatus(result, StatusNotFound), t.periods.getPurgedIDSince(id.RecordID))
	return codec.AppendUvarint(result, max(t.periods.PurgedBound, id.RecordID))
}

// scanOpenCells runs outside the range's own work, because it steps over the tombstones of final cells.
func (t *accountTable) scanOpenCells(scan Scan, result []byte) []byte {
	var lockedRows []storedRow
	for held := t.locks.oldest; held != nil && t.cellLockCount > 0; held = held.links[scopeRange].newer {
		if held.kind == lockCell && bytes.Compare(scan.StartKey, held.key) <= 0 && bytes.Compare(held.key, scan.EndKey) < 0 {
			lockedRows = append(lockedRows, storedRow{key: bytes.Clone(held.key)})
		}
	}
	slices.SortFunc(lockedRows, func(first, second storedRow) int { return bytes.Compare(first.key, second.key) })
	rows := t.rows.NewScanSnapshot(storage.ColumnRetained, scan.StartKey, scan.EndKey)
	scan.StartKey, scan.EndKey = nil, bytes.Clone(scan.EndKey)
	s := t.newScanner(scan, nil, func(s *scanner, key, row []byte) bool {
		if lockedRows = s.addCellsBelow(lockedRows, key); len(lockedRows) == 0 || !bytes.Equal(lockedRows[0].key, key) {
			s.addCell(key, row)
		}
		return true
	})
	s.rowLimit = maxOpenCellCount
	t.detached.Rows, t.detached.Compute = rows, func() []byte {
		rows.Scan(s.visitRow)
		s.addCellsBelow(lockedRows, s.getPageEndKey())
		return s.finishResult()
	}
	return result
}

// maxOpenCellCount bounds the open cells in a page of a scan.
const maxOpenCellCount = 512

// scanCells merges the open cells into the final ones.
func (t *accountTable) scanCells(scan Scan, result []byte) []byte {
	var openRows []storedRow
	var nextOpenKey []byte
	t.rows.Scan(storage.ColumnRetained, scan.StartKey, scan.EndKey, func(key, row []byte) bool {
		if len(openRows) == maxOpenCellCount {
			nextOpenKey = bytes.Clone(key)
			scan.EndKey = nextOpenKey
			return false
		}
		openRows = append(openRows, storedRow{bytes.Clone(key), bytes.Clone(row)})
		return true
	})
	s := t.newScanner(scan, result, func(s *scanner, key, row []byte) bool {
		openRows = s.addCellsBelow(openRows, key)
		s.addCell(key, row)
		return true
	})
	if s.visitStoredRows(t.scanPeriods); s.resumeKey == nil {
		s.resumeKey = nextOpenKey
	}
	s.addCellsBelow(openRows, s.getPageEndKey())
	return s.finishResult()
}

// addCell ignores the timestamps of the scan, because a cell has only its latest version.
func (s *scanner) addCell(key, row []byte) {
	if keyspace.IsInCellShard(key) && len(key) == keyspace.CellKeySize {
		s.addRow(s.MaxTimestamp, key, row)
	}
}

func (s *scanner) addCellsBelow(rows []storedRow, endKey []byte) []storedRow {
	for ; len(rows) > 0 && bytes.Compare(rows[0].key, endKey) < 0; rows = rows[1:] {
		s.addCell(rows[0].key, rows[0].value)
	}
	return rows
}
