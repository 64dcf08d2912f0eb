package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// evidenceTable holds the record of each committed attempt, and the copy of each refusal and
// cancellation, by start timestamp.
type evidenceTable struct {
	baseTable
	attempts evidenceRows
}

func newEvidenceTable(base baseTable) *evidenceTable {
	created := &evidenceTable{baseTable: base}
	created.resetMemory()
	return created
}

// resetMemory requires that the range has no lock in memory.
func (t *evidenceTable) resetMemory() {
	t.attempts = evidenceRows{stored: t.rows, usedTimestamps: timestampFilter{floor: t.highestEvidence}}
}

func (t *evidenceTable) applyWrite(w *write, result []byte) []byte {
	reader := codec.NewReader(w.arguments)
	switch {
	case w.code == codeCloseRange:
		return appendStatus(result, t.closeRange(&reader))
	case w.code == codeResolveLock:
		return appendStatus(result, t.resolveLock(w, t.resolveEvidenceLock))
	case len(w.key) != evidenceKeySize:
		return appendStatus(result, StatusMalformed)
	case w.code == codePrewriteEvidence:
		return appendStatus(result, t.prewriteEvidence(w))
	case w.code == codePrewriteGroup:
		return appendStatus(result, t.prewriteGroup(w.key, w.arguments))
	case w.code == codeCommitGroup:
		return appendStatus(result, t.commitGroup(w.key, &reader))
	case w.code == codeRecordUncommitted:
		return appendStatus(result, t.recordUncommitted(w.key, &reader))
	default:
		return appendStatus(result, StatusMalformed)
	}
}

func (t *evidenceTable) executeQuery(operationCode code, key, arguments, result []byte, wait *lockWait) []byte {
	reader := codec.NewReader(arguments)
	switch {
	case operationCode == codeReadEvidence && len(key) == evidenceKeySize:
		return t.readEvidence(key, &reader, result, wait)
	case operationCode == codeReadLeaves && len(key) == evidenceKeySize:
		return t.readLeaves(key, &reader, result)
	case operationCode == codeScan:
		return t.scanRows(key, &reader, result, wait)
	default:
		return appendStatus(result, StatusMalformed)
	}
}

// alignSplitKey returns the start of the window of key, so that no record group is divided.
func (t *evidenceTable) alignSplitKey(key []byte) []byte {
	return keyspace.AlignEvidenceKey(key)
}

// saveMemory also releases the memory of a range without locks, which may now stay idle.
func (t *evidenceTable) saveMemory() {
	if t.attempts.saveGroups(t.span.StartKey, t.span.EndKey); !t.IsBusy() {
		t.resetMemory()
	}
}

func (t *evidenceTable) restoreMemory(rows []storedRow) {
	t.baseTable.restoreMemory(rows)
	for held := t.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		if held.kind != lockGroupMember {
			continue
		}
		if held.group, _ = t.attempts.findOverlap(held.key, held.StartTimestamp); held.group == nil || held.group.lockCount == 0 {
			invariant.Failf("evidence lock with key=%x has no record group with locks", held.key)
		}
	}
}

func (t *evidenceTable) prewriteEvidence(w *write) Status {
	if w.StartTimestamp != GetEvidenceTimestamp(w.key) {
		return StatusMalformed
	}
	return t.lockRecord(w.key, w.Attempt, w.arguments)
}

func (t *evidenceTable) isClosed(startTimestamp uint64) bool {
	return startTimestamp <= t.closedBound
}

func (t *evidenceTable) lockRecord(key []byte, attempt Attempt, signed []byte) Status {
	switch {
	case t.findSecondaryLock(key, attempt.StartTimestamp) != nil:
	case t.isClosed(attempt.StartTimestamp):
		return StatusRejected
	case !t.attempts.hasRow(key):
		t.createLock(lockContent{Attempt: attempt, kind: lockEvidence}, key, signed, nil)
	}
	return StatusOK
}

// prewriteGroup takes no lock if it repeats an applied copy: the attempt of a member that has lost its lock has
// its outcome, or can never get one. If any other row overlaps the group, each record is locked by itself.
func (t *evidenceTable) prewriteGroup(key, arguments []byte) Status {
	added, owner := decodePrewriteGroup(key, arguments)
	if added == nil {
		return StatusMalformed
	}
	t.extraOperationCount += len(added.members) - 1
	group, row := t.attempts.findUsed(key, added.getLastTimestamp())
	switch {
	case group != nil && group.key == added.key && group.getFirstTimestamp() == added.getFirstTimestamp():
		return StatusOK
	case t.isClosed(added.getFirstTimestamp()) || !t.span.ContainsKey(added.key[:]):
		return StatusRejected
	}
	memberKey, hasOverlap := added.key, group != nil || row != nil
	for index := 0; index < len(added.members) && !hasOverlap; index++ {
		start := added.members[index].startTimestamp
		hasOverlap = t.findSecondaryLock(keyspace.AppendEvidenceKey(memberKey[:0], key[1], start), start) != nil
	}
	for index := range added.members {
		member := &added.members[index]
		attempt := Attempt{StartTimestamp: member.startTimestamp, Primary: Digest(member.content[recordDigestOffset:]), Owner: owner}
		if t.keyBuffer = keyspace.AppendEvidenceKey(t.keyBuffer[:0], key[1], member.startTimestamp); hasOverlap {
			t.lockRecord(t.keyBuffer, attempt, added.appendSigned(nil, index))
		} else {
			t.createLock(lockContent{Attempt: attempt, kind: lockGroupMember}, t.keyBuffer, nil, nil)
			t.locks.newest.group = added
		}
	}
	if !hasOverlap {
		t.highestEvidence = max(t.highestEvidence, added.getLastTimestamp())
		t.attempts.addGroup(added)
	}
	return StatusOK
}

func (t *evidenceTable) commitGroup(key []byte, reader *codec.Reader) Status {
	var commits [MaxGroupSize]struct{ start, commit uint64 }
	var memberKey [evidenceKeySize]byte
	first, count := min(GetEvidenceTimestamp(key), maxTimestamp), 0
	for ; reader.Len() > 0 && count < MaxGroupSize; count++ {
		commits[count].start = readLaterTimestamp(reader, first)
		commits[count].commit = readLaterTimestamp(reader, commits[count].start)
	}
	if reader.Finish() != nil {
		return StatusMalformed
	}
	t.extraOperationCount += max(count-1, 0)
	for _, member := range commits[:count] {
		t.prefetchLock(member.start)
	}
	t.prefetchLockedState(commits[0].start)
	status := StatusOK
	for _, member := range commits[:count] {
		switch held := t.findSecondaryLock(keyspace.AppendEvidenceKey(memberKey[:0], key[1], member.start), member.start); {
		case held == nil:
		case t.fence.rejectsOutcome(member.start):
			status = StatusIncomplete
		default:
			t.resolveEvidenceLock(held, member.commit)
		}
	}
	return status
}

func (t *evidenceTable) resolveEvidenceLock(held *lock, commit uint64) {
	switch start := held.StartTimestamp; {
	case held.group != nil && commit > start:
		held.group.commitMember(start, commit)
		t.attempts.storeIfUnlocked(held.group)
	case held.group != nil:
		t.storeEvidenceRow(held.key, start, nil)
	case commit > start:
		t.valueBuffer = append(codec.AppendUvarint(t.valueBuffer[:0], commit-start), held.value...)
		t.storeEvidenceRow(held.key, start, t.valueBuffer)
	}
	t.removeLock(held)
}

func (t *evidenceTable) storeEvidenceRow(key []byte, start uint64, row []byte) {
	t.highestEvidence = max(t.highestEvidence, start)
	t.attempts.setRow(key, row)
}

func (t *evidenceTable) readEvidence(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	if wait.blockOnQueue(t.queue.findPrewrite(key)) || wait.blockOn(t.findSecondaryLock(key, GetEvidenceTimestamp(key))) {
		return result
	}
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	row := t.attempts.getRow(key)
	if len(row) == 0 || isUncommittedRow(row) {
		return t.appendAbsence(result, GetEvidenceTimestamp(key))
	}
	return append(appendStatus(result, StatusOK), row...)
}

func (t *evidenceTable) scanRows(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	scan, isValid := t.decodeScan(key, reader)
	if !isValid {
		return appendStatus(result, StatusMalformed)
	}
	if t.missing.MayLack(GetEvidenceTimestamp(key)) {
		return appendMissingHistory(result, t.missing.Bound)
	}
	if (scan.Kind == ScanClosedEvidence || scan.Kind == ScanAttempts) && !t.isClosedUpTo(scan.MaxTimestamp) {
		return appendStatus(result, StatusRejected)
	}
	// A queued prewrite at or below the closed bound will be rejected.
	if !t.isClosedUpTo(scan.MaxTimestamp) && wait.blockOnQueue(t.queue.getNewestPrewrite()) {
		return result
	}
	var lockedKeys [][]byte
	if scan.Kind == ScanAttempts {
		lockedKeys = t.listLockedKeys(key, scan.EndKey)
	} else if wait.blockOnList(t.locks, lockFilter{scope: scopeRange, minStart: scan.MinTimestamp, maxStart: scan.MaxTimestamp}) {
		return result
	}
	// The sealer reads every record, which would take a third of the tail's only thread.
	rows := t.attempts.newScan(key, scan.EndKey, scan.Kind == ScanUncommitted)
	t.detached.Rows, t.detached.Compute = rows.snapshot, func() []byte {
		if scan.Kind == ScanEvidence || scan.Kind == ScanClosedEvidence {
			return t.scanLeaves(scan, rows.visitRows)
		}
		s := t.newScanner(scan, nil, selectEvidenceRow)
		if scan.Kind == ScanUncommitted {
			s.rowLimit = uncommittedScanFactor * MaxScannedRowCount
			rows.countStoredBytes = func(byteCount int) { s.scannedRowCount += byteCount / bytesPerScannedRow }
		}
		rows.visitRows(s.visitRow)
		s.addLockedKeys(lockedKeys)
		return s.finishResult()
	}
	return result
}

// A ScanUncommitted skips nearly all rows, so round trips would limit it. It may skip uncommittedScanFactor
// times as many as other scans visit, and counts a further one for each bytesPerScannedRow that it reads.
const uncommittedScanFactor, bytesPerScannedRow = 16, 256

func selectEvidenceRow(s *scanner, key, row []byte) bool {
	switch {
	case s.Kind == ScanAttempts:
	case isUncommittedRow(row):
		s.scannedRowCount += uncommittedScanFactor - 1
	default:
		return true
	}
	s.addRow(GetEvidenceTimestamp(key), key, row)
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
