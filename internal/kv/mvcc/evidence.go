package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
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
		if _, isCommitted := m.rows.Get(storage.ColumnData, key); isCommitted {
			return StatusOK
		}
	}
	m.createLock(lockContent{Attempt: attempt, kind: lockEvidence}, key, value, nil)
	return StatusOK
}

func (m *Machine) commitEvidence(held *lock, commit uint64) {
	m.highestEvidence = max(m.highestEvidence, held.StartTimestamp)
	m.recentEvidence.addTimestamp(held.StartTimestamp)
	m.valueBuffer = append(codec.AppendUvarint(m.valueBuffer[:0], commit-held.StartTimestamp), held.value...)
	m.rows.Set(storage.ColumnData, held.key, m.valueBuffer)
}

func (m *Machine) closeRange(reader *codec.Reader) Status {
	bound := readTimestamp(reader)
	if reader.Finish() != nil {
		return StatusMalformed
	}
	if bound > m.closedBound {
		m.uncommitted.removeUpTo(m.closedBound - min(m.closedBound, uncommittedRetention))
		m.closedBound = bound
	}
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
	if !found {
		return appendStatus(result, StatusNotFound)
	}
	return append(appendStatus(result, StatusOK), row...)
}
