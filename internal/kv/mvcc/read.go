package mvcc

import (
	"bytes"
	"time"

	"github.com/kalden/kalden/internal/replication/multiraft"
)

// maxDeferredReadCount bounds the memory of one range's waiting reads.
const maxDeferredReadCount = 1 << 16

// flagRefusable is added to the code of a read that may yield StatusOverloaded.
const flagRefusable code = 0x80

var overloadedResult = []byte{byte(StatusOverloaded)}

// MarkRefusable changes the read of an account, of its entries or of the archive, so that it yields StatusOverloaded
// instead of waiting long for the disk. It needs versions.RefusableReads.
func MarkRefusable(read []byte) { read[0] |= byte(flagRefusable) }

// lockFilter selects the locks of one list that a read waits for. The zero value selects none.
type lockFilter struct {
	scope                            scope
	minStart, maxStart, ignoredStart uint64
	bound                            CommitBound
}

// findBlocker returns the first selected lock from candidate toward the older ones.
func (f lockFilter) findBlocker(candidate *lock) *lock {
	if f.maxStart == 0 {
		return nil
	}
	for passedCount := 1; candidate != nil && !f.selectsLock(candidate); passedCount++ {
		if f.scope == scopeAccount && passedCount == maxLinearSearchCount {
			return candidate.account.findOlderBlocker(candidate, &f)
		}
		candidate = candidate.links[f.scope].older
	}
	return candidate
}

func (f *lockFilter) selectsLock(held *lock) bool {
	start := held.StartTimestamp
	return held.kind == lockSpill || f.minStart <= start && start <= f.maxStart && start != f.ignoredStart && held.canBlockReads() && !f.bound.excludesLock(held.sequence, start)
}

// lockWait records the queued prewrite or the lock that a query must wait for. A query that has waited
// for its locks gets a nil *lockWait, which never blocks.
type lockWait struct {
	queued  *queuedPrewrite
	blocker *lock
	filter  lockFilter
	// contended is the account that waiter waits for, or nil.
	contended *account
	waiter    admissionWaiter
	// hasPassedQueue means that all queued prewrites arrived after the query.
	hasPassedQueue bool
}

func (w *lockWait) attachRead(read *deferredRead) {
	if w.queued != nil {
		w.queued.reads = append(w.queued.reads, read)
	} else {
		read.filter, w.blocker.reads = w.filter, append(w.blocker.reads, read)
	}
}

// blockOn reports whether the query must wait for held, which may be nil.
func (w *lockWait) blockOn(held *lock) bool {
	if w != nil {
		w.blocker = held
	}
	return w != nil && held != nil
}

// blockOnList reports whether the query must wait for locks of list.
func (w *lockWait) blockOnList(list lockList, filter lockFilter) bool {
	if w == nil {
		return false
	}
	w.filter = filter
	return w.blockOn(filter.findBlocker(list.newest))
}

// deferredRead is attached to the newest lock that it waits for, and moves only to older locks. It
// therefore never waits for a lock that arrived after it.
type deferredRead struct {
	ticket    multiraft.ReadTicket
	operation []byte
	filter    lockFilter
	arrivedAt time.Duration
}

// Read implements multiraft.StateMachine.
func (m *Machine) Read(operation, result []byte, ticket multiraft.ReadTicket) []byte {
	wait := &m.wait
	*wait = lockWait{}
	result = m.executeQuery(operation, result, wait)
	if wait.blocker == nil && wait.queued == nil && wait.contended == nil {
		m.passDetachedRead(ticket, operation)
		return result
	}
	if m.deferredCount >= maxDeferredReadCount {
		return appendStatus(result, StatusExpired)
	}
	if m.deferredCount++; wait.contended != nil {
		wait.waiter.ticket = ticket
		wait.contended.insertWaiter(wait.waiter)
		return result
	}
	wait.attachRead(&deferredRead{ticket: ticket, operation: bytes.Clone(operation), arrivedAt: m.host.GetTime()})
	return result
}

func (m *Machine) executeQuery(operation, result []byte, wait *lockWait) []byte {
	operationCode, key, arguments, isAdmitted := m.admitOperation(operation)
	switch {
	case !m.span.ContainsKey(key):
		return appendStatus(result, StatusMalformed)
	case !isAdmitted:
		return appendStatus(result, StatusIncomplete)
	case !operationCode.belongsTo(classRead, m.tableID):
		return appendStatus(result, StatusMalformed)
	case operationCode == codeSurvey:
		return m.surveyRange(key, arguments, result)
	case operationCode == codeDigestFrozenRows:
		return m.digestFrozenRows(key, arguments, result)
	case operationCode == codeReadLock, operationCode == codeReadWithoutWaiting:
		return m.inspectRow(operationCode, key, arguments, result, wait)
	case operationCode == codeReadFrozenRows:
		return m.readFrozenRows(key, arguments, result)
	}
	return m.table.executeQuery(operationCode, key, arguments, result, wait)
}

// passDetachedRead hands over what the query operation has left in m.detached, if anything.
func (m *Machine) passDetachedRead(ticket multiraft.ReadTicket, operation []byte) bool {
	read := m.detached
	if m.detached = (multiraft.DetachedRead{}); read.Compute == nil {
		return false
	}
	if code(operation[0])&flagRefusable != 0 {
		read.Refusal = overloadedResult
	}
	m.host.DetachRead(ticket, read)
	return true
}

// releaseReads moves each read from a lock that is decided, or being removed, to its next blocker.
func (m *Machine) releaseReads(resolved *lock) {
	for _, read := range resolved.reads {
		if blocker := read.filter.findBlocker(resolved.links[read.filter.scope].older); blocker != nil {
			blocker.reads = append(blocker.reads, read)
		} else {
			m.readyReads = append(m.readyReads, read)
		}
	}
	resolved.reads = nil
}

// completeReadyReads answers the reads whose last blocker the current operation has removed.
func (m *Machine) completeReadyReads() {
	for _, read := range m.readyReads {
		if m.valueBuffer = m.executeQuery(read.operation, m.valueBuffer[:0], nil); !m.passDetachedRead(read.ticket, read.operation) {
			m.host.CompleteRead(read.ticket, m.valueBuffer)
		}
	}
	m.deferredCount -= len(m.readyReads)
	clear(m.readyReads)
	m.readyReads = m.readyReads[:0]
}
