package mvcc

import (
	"github.com/kalden/kalden/internal/base/prefetch"
)

// hashWrite completes a decoded write.
func (m *Machine) hashWrite(w *write) {
	if w.keyHash, w.lockHash = hashKey(w.key), w.StartTimestamp; m.isExclusiveKey(w.key) {
		w.lockHash = w.keyHash
	}
}

// addHashedLines adds the cache lines that the hashes of w select.
func (m *Machine) addHashedLines(lines *prefetch.List, w *write) {
	prefetch.AddLine(lines, m.index.getBucket(w.lockHash))
	m.table.addUsedLines(lines, w)
}

// prefetchLock starts to load the first lock in the bucket of lockHash.
func (m *Machine) prefetchLock(lockHash uint64) {
	if bucket := m.index.getBucket(lockHash); bucket != nil {
		prefetch.ForWriteAs[lock](*bucket)
	}
}

// prefetchLockedState starts to load what the lock of prefetchLock points to.
func (m *Machine) prefetchLockedState(lockHash uint64) {
	bucket := m.index.getBucket(lockHash)
	if bucket == nil || *bucket == nil {
		return
	}
	held := (*bucket).object
	prefetch.ForWrite(held.account)
	if prefetch.ForRead(held.value, uintptr(len(held.value))); held.group != nil {
		prefetch.ForElements(held.group.members)
	}
}
