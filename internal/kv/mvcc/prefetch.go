package mvcc

import (
	"github.com/kalden/kalden/internal/base/prefetch"
)

// prefetchCount bounds the locks that one call of Prefetch follows.
const prefetchCount = 32

// Prefetch implements multiraft.Prefetcher. Each pass loads what the previous one points to: buckets
// and cache slots, then locks, then their accounts.
func (m *Machine) Prefetch(operations [][]byte) {
	buckets := make([]**indexLink[lock], 0, prefetchCount)
	for _, operation := range operations {
		operationCode, key, arguments := cutOperation(operation)
		bucket := m.index.getBucket(m.table.prefetchWrite(operationCode, key, arguments))
		if prefetch.ForWrite(bucket); bucket != nil && operationCode.hasTrait(prefetchesLock) {
			buckets = append(buckets, bucket)
		}
	}
	for _, bucket := range buckets {
		prefetch.ForWriteAs[lock](*bucket)
	}
	for _, bucket := range buckets {
		if link := *bucket; link != nil {
			prefetch.ForWrite(link.object.account)
			prefetch.ForRead(link.object.value, uintptr(len(link.object.value)))
		}
	}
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
