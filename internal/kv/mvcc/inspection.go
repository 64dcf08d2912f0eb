package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
)

// The reads in this file wait for no lock, so they also answer while a primary is unavailable.

// AppendReadLock encodes a read of one attempt's lock on an account or evidence key. It yields StatusLocked
// with the lock's value, or StatusNotFound. It waits for the queued prewrites of key.
func AppendReadLock(buffer, key []byte, startTimestamp uint64) []byte {
	return codec.AppendUint64(beginOperation(buffer, codeReadLock, key), startTimestamp)
}

// AppendReadWithoutWaiting encodes the read of an account or of its entries, or a scan, such that it ignores all locks.
// The result is no snapshot: it has only commits that are final, but its balances and sequence numbers can be wrong.
func AppendReadWithoutWaiting(buffer, read []byte) []byte {
	_, key, _ := cutOperation(read)
	return append(beginOperation(buffer, codeReadWithoutWaiting, key), read...)
}

func (m *Machine) inspectRow(operationCode code, key, arguments, result []byte, wait *lockWait) []byte {
	if operationCode == codeReadWithoutWaiting {
		readCode, readKey, readArguments := cutOperation(arguments)
		if !readCode.hasTrait(canIgnoreLocks) || !bytes.Equal(readKey, key) {
			return appendStatus(result, StatusMalformed)
		}
		return m.table.executeQuery(readCode, key, readArguments, result, nil)
	}
	reader := codec.NewReader(arguments)
	held := m.findSecondaryLock(key, reader.ReadUint64())
	if held != nil && held.kind == lockReservation {
		held = nil
	}
	switch {
	case reader.Finish() != nil:
		return appendStatus(result, StatusMalformed)
	case held == nil && wait.blockOnQueue(m.queue.findPrewrite(key)):
		return result
	case held == nil:
		return appendStatus(result, StatusNotFound)
	default:
		return held.appendValue(appendStatus(result, StatusLocked))
	}
}
