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
