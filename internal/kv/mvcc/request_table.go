package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/replication/storage"
)

// requestTable holds one row per request key, which is the primary of all its attempts.
//
// Invariants of a request row: it has no lock once it is final, and removing a lock either makes
// it final or raises the rollback mark to the lock's start timestamp. An attempt that has lost the
// primary lock therefore never regains it. A purge drops marks, and the purged bound replaces them.
//
// A key whose outcome is purged can be locked again. Only the holder of the lock, or a cancellation, which
// removes it, can make the row final, so one lookup in the archive is valid for as long as the lock is held.
type requestTable struct{ baseTable }

func (t *requestTable) applyWrite(w *write, result []byte) []byte {
	reader := codec.NewReader(w.arguments)
	switch {
	case w.code == codeCloseRange:
		return appendStatus(result, t.closeRange(&reader))
	case len(w.key) != requestKeySize:
		return appendStatus(result, StatusMalformed)
	case w.code == codePrewriteRequest:
		return t.referToLostRequest(w.key, len(result), t.prewriteRequest(w, result))
	case w.code == codeCommitRequest:
		return t.finishRequest(w, RequestCommitted, w.arguments, result)
	case w.code == codeCommitInChain:
		return t.commitInChain(w, result)
	case w.code == codeRefuseRequest:
		return t.finishRequest(w, RequestRefused, w.arguments, result)
	case w.code == codeCheckRequest:
		return t.checkRequest(w.key, &reader, result)
	case w.code == codeCancelRequest, w.code == codeCancelWithoutLock:
		return t.cancelRequest(w.key, w.code, &reader, result)
	default:
		return appendStatus(result, StatusMalformed)
	}
}

func (t *requestTable) executeQuery(operationCode code, key, arguments, result []byte, wait *lockWait) []byte {
	reader := codec.NewReader(arguments)
	switch {
	case operationCode == codeReadRequest && len(key) == requestKeySize:
		return t.referToLostRequest(key, len(result), t.readRequest(key, &reader, result, wait))
	case operationCode == codeProbeKeyIndex:
		return t.probeKeyIndex(key, &reader, result)
	case operationCode == codeReadKeyIndex && len(arguments) == 0:
		return t.readKeyIndex(key, result)
	case operationCode == codeScan:
		return t.scanRows(key, &reader, result, wait)
	default:
		return appendStatus(result, StatusMalformed)
	}
}

func (t *requestTable) addUsedLines(lines *prefetch.List, w *write) {
	if w.code == codePrewriteRequest || w.code == codeCommitRequest {
		t.rows.AddFilterLines(lines, w.key)
	}
}

// loadRequest returns the stored row, which is valid until the next use of t.rows.
func (t *requestTable) loadRequest(key []byte) Request {
	row, found := t.getPeriodRow(key)
	if !found {
		return Request{}
	}
	request, err := DecodeRequest(row)
	assertRowDecoded(err, key)
	return request
}

func (t *requestTable) storeRequest(key []byte, request *Request) {
	if request.State.IsFinal() && request.Timestamp < request.StartTimestamp {
		invariant.Failf("request key=%x has timestamp=%d below start_timestamp=%d", string(key), request.Timestamp, request.StartTimestamp)
	}
	t.valueBuffer = request.appendTo(t.valueBuffer[:0])
	t.setPeriodRow(key, t.valueBuffer)
	if request.State > RequestCommitted {
		t.highestUncommitted = max(t.highestUncommitted, request.Timestamp)
	}
}

func appendFinal(result []byte, request *Request) []byte {
	return request.appendTo(appendStatus(result, StatusFinal))
}

// appendProvisional appends a status that holds only if the purged periods have no outcome of the key.
func (t *requestTable) appendProvisional(result []byte, status Status) []byte {
	return appendPurgedID(appendStatus(result, status), t.periods.GetPurgedID())
}

func (t *requestTable) prewriteRequest(w *write, result []byte) []byte {
	key, fingerprint := w.key, w.arguments
	attempt := Attempt{StartTimestamp: w.StartTimestamp, Primary: Digest(key[1:]), Owner: w.Owner}
	if held := t.index.findObject(w.lockHash, key); held != nil {
		if held.StartTimestamp == attempt.StartTimestamp {
			return t.appendProvisional(result, StatusOK)
		}
		return appendStatus(result, StatusLocked)
	}
	var stored Request
	if !t.isKnownToSucceed {
		stored = t.loadRequest(key)
	}
	if stored.State.IsFinal() {
		return appendFinal(result, &stored)
	}
	if attempt.StartTimestamp <= stored.StartTimestamp {
		return appendStatus(result, StatusRolledBack)
	}
	if attempt.StartTimestamp <= t.periods.PurgedBound {
		return appendStatus(result, StatusRolledBack)
	}
	if t.fence.containsAttempt(attempt.StartTimestamp) {
		return appendStatus(result, StatusRolledBack)
	}
	t.createLock(lockContent{Attempt: attempt, kind: lockPrimary}, key, fingerprint, nil)
	return t.appendProvisional(result, StatusOK)
}

// finishRequest stores a commit or a refusal if the attempt holds the primary lock.
func (t *requestTable) finishRequest(w *write, state RequestState, reason, result []byte) []byte {
	key, final := w.key, Request{State: state, StartTimestamp: w.StartTimestamp, Timestamp: w.commit, Reason: reason}
	if final.Timestamp == final.StartTimestamp {
		return appendStatus(result, StatusMalformed)
	}
	held := t.index.findObject(w.lockHash, key)
	if held == nil || held.StartTimestamp != final.StartTimestamp {
		return t.rollBackRequest(key, final.StartTimestamp, result)
	}
	final.Fingerprint = held.value
	t.storeRequest(key, &final)
	t.removeLock(held)
	return appendStatus(result, StatusOK)
}

func (t *requestTable) commitInChain(w *write, result []byte) []byte {
	if len(w.arguments) < keyspace.DigestSize {
		return appendStatus(result, StatusMalformed)
	}
	digest, fingerprint, commit := w.arguments[:keyspace.DigestSize], w.arguments[keyspace.DigestSize:], w.commit
	if !t.isKnownToSucceed && !t.hasCommittedBefore(Digest(digest), fingerprint, commit) {
		return t.rollBackRequest(w.key, w.StartTimestamp, result)
	}
	return t.finishRequest(w, RequestCommitted, nil, result)
}

func (t *requestTable) hasCommittedBefore(digest Digest, fingerprint []byte, timestamp uint64) bool {
	key := keyspace.AppendRequestKey(make([]byte, 0, requestKeySize), digest)
	if !t.span.ContainsKey(key) {
		return false
	}
	stored := t.loadRequest(key)
	return stored.State == RequestCommitted && stored.Timestamp < timestamp && (len(fingerprint) == 0 || bytes.Equal(stored.Fingerprint, fingerprint))
}

func (t *requestTable) checkRequest(key []byte, reader *codec.Reader, result []byte) []byte {
	start := readTimestamp(reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	return t.rollBackRequest(key, start, result)
}

// rollBackRequest reports a final outcome, or else ends the attempt start. The lock of another
// attempt stays valid even if the mark rises above it.
func (t *requestTable) rollBackRequest(key []byte, start uint64, result []byte) []byte {
	stored := t.loadRequest(key)
	if stored.State.IsFinal() {
		return appendFinal(result, &stored)
	}
	if start > max(stored.StartTimestamp, t.periods.PurgedBound) {
		t.storeRequest(key, &Request{StartTimestamp: start})
	}
	if held := t.findExclusiveLock(key); held != nil && held.StartTimestamp == start {
		t.removeLock(held)
	} else if start <= t.periods.PurgedBound {
		return t.appendProvisional(result, StatusArchived)
	}
	return appendStatus(result, StatusRolledBack)
}

func (t *requestTable) cancelRequest(key []byte, operationCode code, reader *codec.Reader, result []byte) []byte {
	timestamp, checkedID := readTimestamp(reader), readPurgedID(reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	stored := t.loadRequest(key)
	if !stored.State.IsFinal() {
		rejectedBound := stored.StartTimestamp
		if operationCode == codeCancelWithoutLock {
			rejectedBound = t.closedBound
		}
		if timestamp <= t.periods.PurgedBound {
			return t.appendProvisional(result, StatusArchived) // An earlier copy may have been applied.
		}
		if timestamp <= rejectedBound || t.fence.containsAttempt(timestamp) || checkedID < t.periods.GetPurgedID() {
			return appendStatus(result, StatusRejected)
		}
		stored = Request{State: RequestCancelled, StartTimestamp: timestamp, Timestamp: timestamp}
		t.storeRequest(key, &stored)
		if held := t.findExclusiveLock(key); held != nil {
			t.removeLock(held)
		}
	}
	return appendFinal(result, &stored)
}

func (t *requestTable) readRequest(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	shouldWait := reader.ReadBool()
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	if held := t.findExclusiveLock(key); held != nil {
		if shouldWait && wait.blockOn(held) {
			return result
		}
		return t.appendProvisional(result, StatusLocked)
	}
	if stored := t.loadRequest(key); stored.State.IsFinal() {
		return appendFinal(result, &stored)
	}
	if t.queue.findPrewrite(key) != nil {
		return t.appendProvisional(result, StatusLocked) // Its attempt may already have a commit timestamp.
	}
	return t.appendProvisional(result, StatusNotFound)
}

func (t *requestTable) scanRows(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	scan, isValid := t.decodeScan(key, reader)
	if !isValid {
		return appendStatus(result, StatusMalformed)
	}
	if wait.blockOnQueue(t.queue.getNewestPrewrite()) || wait.blockOnList(t.locks, lockFilter{scope: scopeRange, maxStart: scan.MaxTimestamp}) {
		return result
	}
	s := t.newScanner(scan, result, selectRequestRow)
	if scan.Kind == ScanUncommittedByDigest && scan.MinTimestamp > t.highestUncommitted {
		return s.finishResult()
	}
	return s.scanStoredRows()
}

func selectRequestRow(s *scanner, key, row []byte) bool {
	request, err := DecodeRequest(row)
	assertRowDecoded(err, key)
	if request.State.IsFinal() && (s.Kind == ScanRequests || request.State != RequestCommitted) {
		s.addRow(request.Timestamp, key, row)
	}
	return true
}

// getArchivedRow omits rollback marks.
func (*requestTable) getArchivedRow(_, row []byte, _ *[]byte) []byte {
	if !RequestState(row[0]).IsFinal() {
		return nil
	}
	return row
}

func (*requestTable) retainRows(uint64, []byte, []byte) {}

func (*requestTable) scanPage(frozen *storage.Snapshot, _ uint64, _ []byte, _ func() []byte, visit func(key, row []byte) bool) {
	frozen.Scan(visit)
}
