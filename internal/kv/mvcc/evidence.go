package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

func (m *Machine) prewriteEvidence(key []byte, reader *codec.Reader) Status {
	attempt, value := readAttempt(reader), reader.ReadRest()
	start := attempt.StartTimestamp
	if reader.Err() != nil || start != GetEvidenceTimestamp(key) {
		return StatusMalformed
	}
	if m.findSecondaryLock(key, start) != nil {
		return StatusOK
	}
	if start <= m.closedBound {
		return StatusRejected
	}
	if m.recentEvidence.mayContain(start) {
		if _, isResolved := m.rows.Get(storage.ColumnData, key); isResolved {
			return StatusOK
		}
	}
	m.createLock(lockContent{Attempt: attempt, kind: lockEvidence}, key, value, nil)
	return StatusOK
}

func (m *Machine) commitEvidence(held *lock, commit uint64) {
	m.valueBuffer = append(codec.AppendUvarint(m.valueBuffer[:0], commit-held.StartTimestamp), held.value...)
	m.storeEvidenceRow(held.key, held.StartTimestamp, m.valueBuffer)
}

func (m *Machine) storeEvidenceRow(key []byte, start uint64, row []byte) {
	m.highestEvidence = max(m.highestEvidence, start)
	m.recentEvidence.addTimestamp(start)
	m.rows.Set(storage.ColumnData, key, row)
}

func (m *Machine) closeRange(reader *codec.Reader) Status {
	bound := readTimestamp(reader)
	if reader.Finish() != nil {
		return StatusMalformed
	}
	m.closedBound = max(m.closedBound, bound)
	return StatusOK
}

func (m *Machine) readEvidence(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	if wait.blockOn(m.findSecondaryLock(key, GetEvidenceTimestamp(key))) {
		return result
	}
	return m.readRow(key, reader, result)
}

// readRow answers an operation that has no arguments besides its key with the row of that key.
func (m *Machine) readRow(key []byte, reader *codec.Reader, result []byte) []byte {
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	row, found := m.rows.Get(storage.ColumnData, key)
	if !found || m.table == keyspace.TableEvidence && isUncommittedRow(row) {
		return appendStatus(result, StatusNotFound)
	}
	return append(appendStatus(result, StatusOK), row...)
}
