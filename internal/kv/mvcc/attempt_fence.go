package mvcc

import "github.com/kalden/kalden/internal/base/codec"

// A range recovery can roll back an attempt that has committed on the lost replicas. The writes of that history can still be on the network,
// so the recovery first raises the fence of every range that can hold a lock (journal/decisions/attempt-fence.md). For an attempt that started by the fence:
//
//   - A request range takes no new primary lock and no cancellation.
//   - An account or evidence range stores no outcome, unless the write has a fencing token that is at least the fence.
//     Its sender has then read the outcome after the fence was raised.
//
// The fence only rises, so its write may be repeated, delayed and reordered. It is part of the Save state.

// AppendRaiseFence encodes the write that raises the fence of the range of key to timestamp. It yields StatusOK with the range's end key.
// It needs versions.AttemptFence.
func AppendRaiseFence(buffer, key []byte, timestamp uint64) []byte {
	return codec.AppendUint64(beginOperation(buffer, codeRaiseFence, key), timestamp)
}

// AppendWithToken encodes write with a fencing token. It yields the result of write, or StatusRejected if the fence exceeds token.
// It needs versions.AttemptFence.
func AppendWithToken(buffer []byte, token uint64, write []byte) []byte {
	return append(codec.AppendUint64(beginOperation(buffer, codeWithToken, GetOperationKey(write)), token), write...)
}

// attemptFence is the fence of one range.
type attemptFence struct {
	// timestamp is replicated. queuedTimestamp is the highest one that this replica has queued as a leader.
	timestamp, queuedTimestamp uint64
	// hasToken is set while a write with a sufficient token is applied.
	hasToken bool
}

func (f *attemptFence) containsAttempt(startTimestamp uint64) bool {
	return startTimestamp <= f.timestamp
}

// getToken returns zero for an attempt that needs no token.
func (f *attemptFence) getToken(startTimestamp uint64) uint64 {
	if f.containsAttempt(startTimestamp) {
		return f.timestamp
	}
	return 0
}

// rejectsOutcome applies to the current write.
func (f *attemptFence) rejectsOutcome(startTimestamp uint64) bool {
	return f.containsAttempt(startTimestamp) && !f.hasToken
}

// mayRejectQueued reports whether a queued write for the attempt can follow a queued fence that contains it.
func (f *attemptFence) mayRejectQueued(startTimestamp uint64) bool {
	return startTimestamp <= f.queuedTimestamp
}

func (f *attemptFence) observeQueued(w *write) {
	if reader := codec.NewReader(w.arguments); w.code == codeRaiseFence {
		f.queuedTimestamp = max(f.queuedTimestamp, reader.ReadUint64())
	}
}

func (m *Machine) raiseFence(arguments, result []byte) []byte {
	reader := codec.NewReader(arguments)
	timestamp := readTimestamp(&reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	m.fence.timestamp = max(m.fence.timestamp, timestamp)
	return append(appendStatus(result, StatusOK), m.span.EndKey...)
}

// applyWithToken accepts only the writes that store the outcome of a secondary lock.
func (m *Machine) applyWithToken(w *write, result []byte) []byte {
	reader := codec.NewReader(w.arguments)
	token := reader.ReadUint64()
	w.parseOperation(reader.ReadRest())
	switch {
	case reader.Err() != nil || w.isMalformed || w.code != codeResolveLock && w.code != codeRecordUncommitted || !m.containsKey(w.key):
		return appendStatus(result, StatusMalformed)
	case token < m.fence.timestamp:
		return appendStatus(result, StatusRejected)
	}
	m.hashWrite(w)
	m.fence.hasToken = true
	result = m.applyTableWrite(w, result)
	m.fence.hasToken = false
	return result
}
