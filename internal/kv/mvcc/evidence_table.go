package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/replication/storage"
)

// evidenceTable holds the record of each committed attempt, and the copy of each refusal and
// cancellation, by start timestamp.
type evidenceTable struct {
	baseTable
	recentEvidence timestampFilter
}

func (t *evidenceTable) applyWrite(operationCode code, key, arguments, result []byte) []byte {
	reader := codec.NewReader(arguments)
	switch {
	case operationCode == codeCloseRange:
		return appendStatus(result, t.closeRange(&reader))
	case operationCode == codeResolveLock:
		return appendStatus(result, t.resolveLock(key, &reader, t.resolveEvidenceLock))
	case len(key) != evidenceKeySize:
		return appendStatus(result, StatusMalformed)
	case operationCode == codePrewriteEvidence:
		return appendStatus(result, t.prewriteEvidence(key, &reader))
	case operationCode == codeRecordUncommitted:
		return appendStatus(result, t.recordUncommitted(key, &reader))
	default:
		return appendStatus(result, StatusMalformed)
	}
}

func (t *evidenceTable) executeQuery(operationCode code, key, arguments, result []byte, wait *lockWait) []byte {
	reader := codec.NewReader(arguments)
	switch {
	case operationCode == codeReadEvidence && len(key) == evidenceKeySize:
		return t.readEvidence(key, &reader, result, wait)
	case operationCode == codeScan:
		return t.scanRows(key, &reader, result, wait)
	default:
		return appendStatus(result, StatusMalformed)
	}
}

func (t *evidenceTable) alignSplitKey(key []byte) []byte { return key[:min(len(key), evidenceKeySize)] }

// saveMemory releases the filter of a range without locks, which may now stay idle.
func (t *evidenceTable) saveMemory() {
	if !t.IsBusy() {
		t.recentEvidence = timestampFilter{floor: t.highestEvidence}
	}
}

func (t *evidenceTable) prewriteEvidence(key []byte, reader *codec.Reader) Status {
	attempt, value := readAttempt(reader), reader.ReadRest()
	start := attempt.StartTimestamp
	if reader.Err() != nil || start != GetEvidenceTimestamp(key) {
		return StatusMalformed
	}
	if t.findSecondaryLock(key, start) != nil {
		return StatusOK
	}
	if start <= t.closedBound {
		return StatusRejected
	}
	if t.recentEvidence.mayContain(start) {
		if _, isResolved := t.rows.Get(storage.ColumnData, key); isResolved {
			return StatusOK
		}
	}
	t.createLock(lockContent{Attempt: attempt, kind: lockEvidence}, key, value, nil)
	return StatusOK
}

func (t *evidenceTable) resolveEvidenceLock(held *lock, commit uint64) {
	if commit > held.StartTimestamp {
		t.valueBuffer = append(codec.AppendUvarint(t.valueBuffer[:0], commit-held.StartTimestamp), held.value...)
		t.storeEvidenceRow(held.key, held.StartTimestamp, t.valueBuffer)
	}
	t.removeLock(held)
}

func (t *evidenceTable) storeEvidenceRow(key []byte, start uint64, row []byte) {
	t.highestEvidence = max(t.highestEvidence, start)
	t.recentEvidence.addTimestamp(start)
	t.rows.Set(storage.ColumnData, key, row)
}

func (t *evidenceTable) readEvidence(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	if wait.blockOnQueue(t.queue.findPrewrite(key)) || wait.blockOn(t.findSecondaryLock(key, GetEvidenceTimestamp(key))) {
		return result
	}
	return t.readRow(key, reader, result, isUncommittedRow)
}

func (t *evidenceTable) scanRows(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	scan, isValid := t.decodeScan(key, reader)
	if !isValid {
		return appendStatus(result, StatusMalformed)
	}
	if (scan.Kind == ScanClosedEvidence || scan.Kind == ScanAttempts) && t.closedBound < scan.MaxTimestamp {
		return appendStatus(result, StatusRejected)
	}
	// A queued prewrite at or below the closed bound will be rejected.
	if t.closedBound < scan.MaxTimestamp && wait.blockOnQueue(t.queue.getNewestPrewrite()) {
		return result
	}
	var lockedKeys [][]byte
	if scan.Kind == ScanAttempts {
		lockedKeys = t.listLockedKeys(key, scan.EndKey)
	} else if wait.blockOnList(t.locks, lockFilter{scope: scopeRange, minStart: scan.MinTimestamp, maxStart: scan.MaxTimestamp}) {
		return result
	}
	// The sealer reads every record, which would take a third of the tail's only thread.
	rows := t.rows.NewScanSnapshot(storage.ColumnData, key, scan.EndKey)
	t.detachedRows, t.detachedScan = rows, func() []byte {
		if scan.Kind == ScanEvidence || scan.Kind == ScanClosedEvidence {
			return t.scanLeaves(scan, rows.Scan)
		}
		s := t.newScanner(scan, nil, selectEvidenceRow)
		rows.Scan(s.visitRow)
		s.addLockedKeys(lockedKeys)
		return s.finishResult()
	}
	return result
}

func selectEvidenceRow(s *scanner, key, row []byte) bool {
	if s.Kind == ScanAttempts || isUncommittedRow(row) {
		s.addRow(GetEvidenceTimestamp(key), key, row)
	}
	return true
}

func (t *evidenceTable) listLockedKeys(startKey, endKey []byte) (keys [][]byte) {
	for held := t.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		if bytes.Compare(startKey, held.key) <= 0 && bytes.Compare(held.key, endKey) < 0 {
			keys = append(keys, bytes.Clone(held.key))
		}
	}
	return keys
}

func (s *scanner) addLockedKeys(keys [][]byte) {
	for _, key := range keys {
		if s.resumeKey == nil || bytes.Compare(key, s.resumeKey) < 0 {
			s.addRow(GetEvidenceTimestamp(key), key, nil)
		}
	}
}
