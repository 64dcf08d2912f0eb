package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// The steps of a replay write outcomes that are final elsewhere into an incomplete range. Each may be repeated.
const (
	stepReset byte = iota + 1
	stepRow
	stepCommit
)

// AppendReplay encodes a write of steps, in order, to the incomplete range that contains key and has epoch.
// It yields StatusOK, StatusRejected for any other range, or the status and key of the step that has failed.
func AppendReplay(buffer, key []byte, epoch uint64, steps []byte) []byte {
	return append(codec.AppendUvarint(beginOperation(buffer, codeReplay, key), epoch), steps...)
}

// AppendReplayInStage is AppendReplay for a range that must also be in stage, so that no other replay has finished it since. It needs versions.ReplayStage.
func AppendReplayInStage(buffer, key []byte, epoch uint64, stage protocol.RecoveryStage, steps []byte) []byte {
	return append(codec.AppendUvarint(codec.AppendUvarint(beginOperation(buffer, codeReplayInStage, key), epoch), uint64(stage)), steps...)
}

func appendStep(steps []byte, kind byte, key []byte, commit uint64, value []byte, previous Row) []byte {
	steps = codec.AppendBytes(codec.AppendUvarint(codec.AppendBytes(append(steps, kind), key), commit), value)
	return codec.AppendBytes(codec.AppendBytes(steps, previous.Key), previous.Value)
}

// AppendResetStep appends the step that drops the locks and unnumbered entries of an account range, or raises
// the versions of the journals.
func AppendResetStep(steps, key []byte) []byte {
	return appendStep(steps, stepReset, key, 0, nil, Row{})
}

// AppendRequestStep appends the step that replaces the row and the lock of key, a request key or its archive key.
func AppendRequestStep(steps, key []byte, request *Request) []byte {
	return appendStep(steps, stepRow, key, 0, request.appendTo(nil), Row{})
}

// AppendEvidenceStep appends the step that replaces the lock of the evidence key by the outcome in row.
func AppendEvidenceStep(steps, key []byte, row AttemptRow) []byte {
	if row.Committed != nil {
		value := append(codec.AppendUvarint(nil, row.Committed.CommitTimestamp-row.StartTimestamp), row.Committed.Value...)
		return appendStep(steps, stepRow, key, 0, value, Row{})
	}
	return appendStep(steps, stepRow, key, 0, row.Uncommitted.appendTo(append([]byte{uncommittedMarker}, row.Uncommitted.Digest[:]...)), Row{})
}

// AppendCommitStep appends the step that commits the prewrite of an account or a cell, unless the range has it.
// The steps of one key must be in commit order. In a cold range key is an archive key, and previous is the
// account's newest row beyond the range, if it has one.
func AppendCommitStep(steps, key, prewrite []byte, commit uint64, previous Row) []byte {
	return appendStep(steps, stepCommit, key, commit, prewrite, previous)
}

// GetCommittedRowKey returns the key of the row that the commit of a prewrite of key adds to the archive, if it adds one.
func GetCommittedRowKey(key []byte, commit uint64) []byte {
	if keyspace.IsInCellShard(key) {
		return keyspace.AppendArchiveKey(nil, key)
	}
	return keyspace.AppendDescending(keyspace.AppendArchiveKey(nil, key), commit)
}

func (m *Machine) applyReplay(operationCode code, arguments, result []byte) []byte {
	reader, descriptor := codec.NewReader(arguments), m.host.GetDescriptor()
	if reader.ReadUvarint() != descriptor.Epoch || !descriptor.IsIncomplete() ||
		operationCode == codeReplayInStage && reader.ReadUvarint() != uint64(descriptor.Recovery.Stage) {
		return appendStatus(result, StatusRejected)
	}
	// An outcome describes the account of a single prewrite.
	m.outcome, m.isRecording, m.isKnownToSucceed = nil, false, false
	for reader.Len() > 0 {
		kind, key, commit, value := reader.ReadUint8(), reader.ReadBytes(), reader.ReadUvarint(), reader.ReadBytes()
		previous, status := Row{reader.ReadBytes(), reader.ReadBytes()}, StatusMalformed
		if reader.Err() == nil && m.span.ContainsKey(key) && commit <= maxTimestamp {
			status = m.applyStep(kind, key, commit, value, previous)
		}
		if status != StatusOK {
			return append(appendStatus(result, status), key...)
		}
	}
	return appendStatus(result, StatusOK)
}

func (m *Machine) applyStep(kind byte, key []byte, commit uint64, value []byte, previous Row) Status {
	switch t := m.table.(type) {
	case *accountTable:
		if kind == stepReset {
			return t.dropLocks()
		}
		return t.replayCommit(key, value, commit)
	case *requestTable:
		return t.replayRequest(key, value)
	case *evidenceTable:
		return t.replayEvidence(key, value)
	case *archiveTable:
		if kind == stepCommit {
			return t.replayCommit(key, value, commit, previous)
		}
		return t.replayRow(key, value)
	case *journalTable:
		t.advanceJournals()
		return StatusOK
	case *indexTable:
		return StatusOK // Its position tells the indexer which writes to repeat.
	default:
		return StatusMalformed
	}
}

// dropLocks leaves the numbered entries, which are a prefix of each account's history.
func (t *accountTable) dropLocks() Status {
	for _, key := range t.listClosedLocks().rowKeys {
		t.rows.Delete(storage.ColumnLock, key)
	}
	if t.locks.oldest != nil && t.locks.oldest.kind == lockSpill {
		t.rows.ClearColumn(storage.ColumnLock)
	}
	t.locks, t.index, t.owners = lockList{}, hashIndex[lock]{}, nil
	t.saveMemory()
	return StatusOK
}

// canCommitAt reports whether w is the prewrite of a secondary lock that starts below commit.
func (w *write) canCommitAt(commit uint64) bool {
	return !w.isMalformed && fieldsByCode[w.code]&fieldPrimary != 0 && commit > w.StartTimestamp
}

func (t *accountTable) replayCommit(key, prewrite []byte, commit uint64) Status {
	var w write
	if w.parseOperation(prewrite); !w.canCommitAt(commit) || !w.code.hasTrait(takesLock) || !bytes.Equal(w.key, key) || t.IsBusy() {
		return StatusMalformed
	}
	if reader := codec.NewReader(w.arguments); w.code == codePrewriteCell {
		return t.replayCell(key, w.Attempt, &reader, commit)
	}
	if !isAccountKey(key, 0) {
		return StatusMalformed
	}
	target := t.acquireAccount(key)
	isApplied := target.isPresent() && commit <= max(target.head.commitTimestamp, target.openTimestamp)
	if t.releaseAccount(target); isApplied && w.code.hasTrait(addsAmount) && t.lacksEntry(key, commit) {
		return StatusNotFound
	} else if isApplied {
		return StatusOK
	}
	t.hashWrite(&w)
	status := Status(t.applyWrite(&w, nil)[0])
	if held := t.findSecondaryLock(key, w.StartTimestamp); held != nil && status == StatusOK {
		t.resolveAccountLock(held, commit)
	} else if held != nil {
		t.resolveAccountLock(held, w.StartTimestamp)
	}
	return status
}

// lacksEntry reports whether the range would hold an account's entry with the timestamp commit, and does not.
func (t *accountTable) lacksEntry(accountKey []byte, commit uint64) bool {
	key := keyspace.AppendDescending(bytes.Clone(accountKey), commit)
	if commit <= t.periods.PurgedBound || !t.span.ContainsKey(key) {
		return false
	}
	_, found := t.getPeriodRow(key)
	return !found
}

func (t *accountTable) replayCell(key []byte, attempt Attempt, reader *codec.Reader, commit uint64) Status {
	expectedVersion, _, value := reader.ReadUint64(), reader.ReadUvarint(), reader.ReadRest()
	if _, isCell := keyspace.ParseCellKey(key); !isCell || len(value) == 0 {
		return StatusMalformed
	}
	// A cell that has another version already has this one, or a later one that may be archived.
	if t.hasCellVersion(key, expectedVersion, maxTimestamp) {
		t.createLock(lockContent{Attempt: attempt, kind: lockCell, priority: expectedVersion}, key, value, nil)
		t.resolveCellLock(t.locks.newest, commit)
	}
	return StatusOK
}

// replayRequest also replaces a row that an entry has written which the range never committed.
func (t *requestTable) replayRequest(key, row []byte) Status {
	request, err := DecodeRequest(row)
	if err != nil || len(key) != requestKeySize || request.State == RequestPending {
		return StatusMalformed
	}
	if held := t.findExclusiveLock(key); held != nil {
		t.removeLock(held)
	}
	if stored, _ := t.getPeriodRow(key); !bytes.Equal(stored, row) {
		if column, hasFrozen := t.periods.getFrozenColumn(); hasFrozen && len(stored) > 0 {
			t.rows.Delete(column, key)
		}
		t.storeRequest(key, &request)
	}
	return StatusOK
}

func (t *evidenceTable) replayEvidence(key, row []byte) Status {
	if _, err := DecodeAttemptRow(key, row); err != nil || len(key) != evidenceKeySize || len(row) == 0 || isGroupRow(row) {
		return StatusMalformed
	}
	start := GetEvidenceTimestamp(key)
	t.storeEvidenceRow(key, start, row)
	if held := t.findSecondaryLock(key, start); held != nil {
		t.removeLock(held)
	}
	return StatusOK
}

func (t *archiveTable) replayRow(key, row []byte) Status {
	if _, isValid := getArchivedTimestamp(keyspace.GetHotKey(key), row); !isValid {
		return StatusMalformed
	}
	t.rows.Set(storage.ColumnData, key, row)
	return StatusOK
}

func (t *archiveTable) findFirstRow(startKey, endKey []byte) (first Row) {
	t.rows.Scan(storage.ColumnData, startKey, endKey, func(key, row []byte) bool {
		first = Row{bytes.Clone(key), bytes.Clone(row)}
		return false
	})
	return first
}

// replayCommit stores the row that the hot range has archived, or will archive. An entry continues the next older row.
func (t *archiveTable) replayCommit(key, prewrite []byte, commit uint64, previous Row) Status {
	var w write
	w.parseOperation(prewrite)
	operationCode, hotKey, start, reader := w.code, w.key, w.StartTimestamp, codec.NewReader(w.arguments)
	switch {
	case !w.canCommitAt(commit) || !bytes.Equal(key, GetCommittedRowKey(hotKey, commit)):
		return StatusMalformed
	case operationCode == codePrewriteCell:
		if _, _, value := reader.ReadUint64(), reader.ReadUvarint(), reader.ReadRest(); len(value) > 0 && value[0] != 0 {
			return t.replayRow(key, appendCellRow(nil, start, commit, value))
		}
		return StatusOK
	case !operationCode.hasTrait(addsAmount):
		return StatusOK
	}
	amount, details, _ := w.amount, w.details, reader.ReadUvarint()
	var modifiers Modifiers
	if operationCode == codePrewriteModified {
		modifiers = readModifiers(&reader)
	}
	if newest := t.findFirstRow(key, keyspace.AppendArchiveKey(nil, getKeyAfterAccount(hotKey))); bytes.Equal(newest.Key, key) {
		return StatusOK
	} else if newest.Key != nil {
		previous = newest
	}
	var state account
	if len(previous.Key) > 0 {
		if _, isValid := getArchivedTimestamp(keyspace.GetHotKey(previous.Key), previous.Value); !isValid {
			return StatusMalformed
		}
		entry, tail := decodeStoredEntry(previous.Key, previous.Value)
		state.head, state.terms = entry.getHead(), decodeTail(previous.Key, tail)
	}
	entry := modifiers.newEntry(start, commit, amount, details)
	if modifiers.IsUpdate() {
		state.terms = modifiers.updateTerms(state.terms)
	} else {
		state.numberTerms(&entry)
	}
	state.head.numberEntry(&entry.Entry)
	return t.replayRow(key, state.terms.appendTo(entry.appendRow(nil)))
}
