package mvcc

import (
	"github.com/kalden/kalden/internal/base/keyspace"
)

// maxSkippedPrewriteCount bounds the time that a read spends on passing the queued prewrites outside its CommitBound. It waits for the others to be applied.
const maxSkippedPrewriteCount = 2048

// writeQueue is a leader's view of the prewrites that it has accepted and not applied. It is not
// replicated. Their attempts may already have commit timestamps, so a read first waits for those of its
// key that preceded it, and only then for locks.
type writeQueue struct {
	// prewrites is in log order, and releasedCount elements have been removed from its front.
	prewrites     []queuedPrewrite
	releasedCount int
	// newestIndexes maps a key's hash to the index of its newest prewrite, plus releasedCount.
	newestIndexes map[uint64]int
	// currentSequence is the number of the request that is being applied, or zero.
	currentSequence uint64
}

type queuedPrewrite struct {
	keyHash, sequence, startTimestamp uint64
	// olderIndex is the value of newestIndexes that this prewrite has replaced, or -1.
	olderIndex int
	reads      []*deferredRead
}

// findPrewrite returns the newest prewrite of key, or nil. The pointer is valid until the queue changes.
func (q *writeQueue) findPrewrite(key []byte) *queuedPrewrite {
	if index, isQueued := q.newestIndexes[hashKey(key)]; isQueued {
		return &q.prewrites[index-q.releasedCount]
	}
	return nil
}

// findBoundedPrewrite is findPrewrite without the newest prewrites that bound excludes.
func (q *writeQueue) findBoundedPrewrite(key []byte, bound CommitBound) *queuedPrewrite {
	queued := q.findPrewrite(key)
	for count := 0; queued != nil && count < maxSkippedPrewriteCount && bound.excludesLock(queued.sequence, queued.startTimestamp); count++ {
		if queued.olderIndex < q.releasedCount {
			return nil
		}
		queued = &q.prewrites[queued.olderIndex-q.releasedCount]
	}
	return queued
}

// getNewestPrewrite is findPrewrite for all keys.
func (q *writeQueue) getNewestPrewrite() *queuedPrewrite {
	if len(q.prewrites) == 0 {
		return nil
	}
	return &q.prewrites[len(q.prewrites)-1]
}

// ObserveQueued implements multiraft.QueueObserver.
func (m *Machine) ObserveQueued(operation []byte, sequence uint64) {
	w := &m.parsed
	if w.parseOperation(operation); !w.code.hasTrait(takesLock) {
		m.fence.observeQueued(w)
		m.table.observeWrite(w)
		m.completeReadyReads()
		return
	}
	if key := w.key; w.code != codePrewriteGroup || len(key) != evidenceKeySize {
		m.queue.addPrewrite(key, w.StartTimestamp, sequence)
	} else if group, _ := decodePrewriteGroup(key, w.arguments); group != nil {
		for _, member := range group.members {
			m.keyBuffer = keyspace.AppendEvidenceKey(m.keyBuffer[:0], key[1], member.startTimestamp)
			m.queue.addPrewrite(m.keyBuffer, member.startTimestamp, sequence)
		}
		recordGroups.Put(group)
	}
}

func (q *writeQueue) addPrewrite(key []byte, startTimestamp, sequence uint64) {
	added := queuedPrewrite{keyHash: hashKey(key), sequence: sequence, startTimestamp: startTimestamp, olderIndex: -1}
	if index, isQueued := q.newestIndexes[added.keyHash]; isQueued {
		added.olderIndex = index
	}
	if q.newestIndexes == nil {
		q.newestIndexes = make(map[uint64]int)
	}
	q.newestIndexes[added.keyHash] = q.releasedCount + len(q.prewrites)
	q.prewrites = append(q.prewrites, added)
}

// BeginApplying implements multiraft.QueueObserver.
func (m *Machine) BeginApplying(sequence uint64) { m.queue.currentSequence = sequence }

// ReleaseQueued implements multiraft.QueueObserver.
func (m *Machine) ReleaseQueued(sequence uint64) {
	m.queue.currentSequence = 0
	for q := &m.queue; len(q.prewrites) > 0 && q.prewrites[0].sequence <= sequence; {
		released := q.prewrites[0]
		if q.newestIndexes[released.keyHash] == q.releasedCount {
			delete(q.newestIndexes, released.keyHash)
		}
		q.prewrites[0].reads = nil
		q.prewrites, q.releasedCount = q.prewrites[1:], q.releasedCount+1
		for _, read := range released.reads {
			m.resumeRead(read)
		}
	}
}

// blockOnQueue reports whether the query must wait for queued, which may be nil.
func (w *lockWait) blockOnQueue(queued *queuedPrewrite) bool {
	if w == nil || w.hasPassedQueue {
		return false
	}
	w.queued = queued
	return queued != nil
}

// resumeRead answers a read whose prewrites are applied or dropped, or attaches it to a lock.
func (m *Machine) resumeRead(read *deferredRead) {
	wait := &m.wait
	*wait = lockWait{hasPassedQueue: true}
	if m.valueBuffer = m.executeQuery(read.operation, m.valueBuffer[:0], wait); wait.blocker != nil {
		wait.attachRead(read)
		return
	}
	if m.deferredCount--; !m.passDetachedRead(read.ticket, read.operation) {
		m.host.CompleteRead(read.ticket, m.valueBuffer)
	}
}
