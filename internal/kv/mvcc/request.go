package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Invariants of a request row: it has no lock once it is final, and removing a lock either makes
// it final or raises the rollback mark to the lock's start timestamp. An attempt that has lost the
// primary lock therefore never regains it.

func (m *Machine) findPrimaryLock(key []byte) *lock {
	return m.index.findObject(hashKey(key), key)
}

// loadRequest returns the stored row, which is valid until the next use of m.rows.
func (m *Machine) loadRequest(key []byte) Request {
	row, found := m.rows.Get(storage.ColumnData, key)
	if !found {
		return Request{}
	}
	request, err := DecodeRequest(row)
	assertRowDecoded(err, key)
	return request
}

func (m *Machine) storeRequest(key []byte, request *Request) {
	if request.State.IsFinal() && request.Timestamp < request.StartTimestamp {
		invariant.Failf("request key=%x has timestamp=%d below start_timestamp=%d", string(key), request.Timestamp, request.StartTimestamp)
	}
	m.valueBuffer = request.appendTo(m.valueBuffer[:0])
	m.rows.Set(storage.ColumnData, key, m.valueBuffer)
	if request.State > RequestCommitted {
		m.highestUncommitted = max(m.highestUncommitted, request.Timestamp)
	}
}

func appendFinal(result []byte, request *Request) []byte {
	return request.appendTo(appendStatus(result, StatusFinal))
}

func (m *Machine) prewriteRequest(key []byte, reader *codec.Reader, result []byte) []byte {
	attempt := Attempt{StartTimestamp: readTimestamp(reader), Primary: Digest(key[1:]), Owner: protocol.OwnerID(reader.ReadUint64())}
	fingerprint := reader.ReadRest()
	if reader.Err() != nil {
		return appendStatus(result, StatusMalformed)
	}
	if held := m.findPrimaryLock(key); held != nil {
		if held.StartTimestamp == attempt.StartTimestamp {
			return appendStatus(result, StatusOK)
		}
		return appendStatus(result, StatusLocked)
	}
	var stored Request
	if !m.isKnownToSucceed {
		stored = m.loadRequest(key)
	}
	if stored.State.IsFinal() {
		return appendFinal(result, &stored)
	}
	if attempt.StartTimestamp <= stored.StartTimestamp {
		return appendStatus(result, StatusRolledBack)
	}
	m.createLock(lockContent{Attempt: attempt, kind: lockPrimary}, key, fingerprint, nil)
	return appendStatus(result, StatusOK)
}

// finishRequest stores a commit or a refusal if the attempt holds the primary lock.
func (m *Machine) finishRequest(key []byte, state RequestState, reader *codec.Reader, result []byte) []byte {
	final := Request{State: state, StartTimestamp: readTimestamp(reader)}
	final.Timestamp, final.Reason = readLaterTimestamp(reader, final.StartTimestamp), reader.ReadRest()
	if reader.Err() != nil || final.Timestamp == final.StartTimestamp {
		return appendStatus(result, StatusMalformed)
	}
	held := m.findPrimaryLock(key)
	if held == nil || held.StartTimestamp != final.StartTimestamp {
		return m.rollBackRequest(key, final.StartTimestamp, result)
	}
	final.Fingerprint = held.value
	m.storeRequest(key, &final)
	m.removeLock(held)
	return appendStatus(result, StatusOK)
}

func (m *Machine) checkRequest(key []byte, reader *codec.Reader, result []byte) []byte {
	start := readTimestamp(reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	return m.rollBackRequest(key, start, result)
}

// rollBackRequest reports a final outcome, or else ends the attempt start. The lock of another
// attempt stays valid even if the mark rises above it.
func (m *Machine) rollBackRequest(key []byte, start uint64, result []byte) []byte {
	stored := m.loadRequest(key)
	if stored.State.IsFinal() {
		return appendFinal(result, &stored)
	}
	if start > stored.StartTimestamp {
		m.storeRequest(key, &Request{StartTimestamp: start})
	}
	if held := m.findPrimaryLock(key); held != nil && held.StartTimestamp == start {
		m.removeLock(held)
	}
	return appendStatus(result, StatusRolledBack)
}

func (m *Machine) cancelRequest(key []byte, operationCode code, reader *codec.Reader, result []byte) []byte {
	timestamp := readTimestamp(reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	stored := m.loadRequest(key)
	if !stored.State.IsFinal() {
		rejectedBound := stored.StartTimestamp
		if operationCode == codeCancelWithoutLock {
			rejectedBound = m.closedBound
		}
		if timestamp <= rejectedBound {
			return appendStatus(result, StatusRejected)
		}
		stored = Request{State: RequestCancelled, StartTimestamp: timestamp, Timestamp: timestamp}
		m.storeRequest(key, &stored)
		if held := m.findPrimaryLock(key); held != nil {
			m.removeLock(held)
		}
	}
	return appendFinal(result, &stored)
}

func (m *Machine) readRequest(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	shouldWait := reader.ReadBool()
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	if held := m.findPrimaryLock(key); held != nil {
		if shouldWait && wait.blockOn(held) {
			return result
		}
		return appendStatus(result, StatusLocked)
	}
	if stored := m.loadRequest(key); stored.State.IsFinal() {
		return appendFinal(result, &stored)
	}
	return appendStatus(result, StatusNotFound)
}
