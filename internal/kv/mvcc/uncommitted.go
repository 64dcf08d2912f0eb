package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// Request rows are keyed by digest, so the evidence table orders the refusals and cancellations by time:
// each has a copy of its request row under the evidence key of its start timestamp.
//
// Invariant: a refusal or cancellation is stored only while that evidence key is locked, and such a lock
// is removed only by the write of the copy. A closed interval without locks therefore has all its copies.

// uncommittedMarker is the first byte of a copy. An evidence row starts with a nonzero uvarint.
const uncommittedMarker = 0

// UncommittedRequest is a refusal or a cancellation.
type UncommittedRequest struct {
	Digest Digest
	Request
}

func isUncommittedRow(row []byte) bool { return row[0] == uncommittedMarker }

// AppendRecordUncommitted encodes the write that replaces the evidence lock of a refused attempt or of
// a cancellation by a copy of its final request row. It yields StatusOK, also if the lock is absent.
func AppendRecordUncommitted(buffer, evidenceKey []byte, request *UncommittedRequest) []byte {
	buffer = append(beginOperation(buffer, codeRecordUncommitted, evidenceKey), uncommittedMarker)
	return request.appendTo(append(buffer, request.Digest[:]...))
}

// DecodeUncommitted decodes a row of ScanUncommitted or of ScanUncommittedByDigest. The result aliases row.
func DecodeUncommitted(key, row []byte) (request UncommittedRequest, err error) {
	digest := key[1:]
	if keyspace.GetTable(key) == keyspace.TableEvidence {
		if len(row) <= keyspace.DigestSize || !isUncommittedRow(row) {
			return request, codec.ErrMalformed
		}
		digest, row = row[1:], row[1+keyspace.DigestSize:]
	}
	copy(request.Digest[:], digest)
	request.Request, err = DecodeRequest(row)
	return request, err
}

// AttemptRow is a row of ScanAttempts. Neither pointer is set while the attempt holds its lock.
type AttemptRow struct {
	StartTimestamp uint64
	Committed      *Evidence
	Uncommitted    *UncommittedRequest
}

// DecodeAttemptRow decodes a row of ScanAttempts. The result aliases row.
func DecodeAttemptRow(key, row []byte) (AttemptRow, error) {
	switch start := GetEvidenceTimestamp(key); {
	case len(row) == 0:
		return AttemptRow{StartTimestamp: start}, nil
	case isUncommittedRow(row):
		request, err := DecodeUncommitted(key, row)
		return AttemptRow{StartTimestamp: start, Uncommitted: &request}, err
	default:
		record, err := DecodeEvidence(key, row)
		return AttemptRow{StartTimestamp: start, Committed: &record}, err
	}
}

// recordUncommitted needs neither a lock nor an open range. Its sender has the final request row of this attempt, which therefore can
// never commit. By the invariant, the key then has the lock or already this copy, so a late write changes no row of a closed interval
// without locks, or of a final range. Only a restore adds a copy without a lock, before it closes the range.
func (t *evidenceTable) recordUncommitted(key []byte, reader *codec.Reader) Status {
	start, row := GetEvidenceTimestamp(key), reader.ReadRest()
	if request, err := DecodeUncommitted(key, row); err != nil || request.State <= RequestCommitted || request.StartTimestamp != start {
		return StatusMalformed
	}
	if t.fence.rejectsOutcome(start) {
		return StatusIncomplete
	}
	t.storeEvidenceRow(key, start, row)
	if held := t.findSecondaryLock(key, start); held != nil {
		t.removeLock(held)
	}
	return StatusOK
}
