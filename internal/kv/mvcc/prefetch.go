package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/prefetch"
)

// prefetchCount bounds the locks that one call of Prefetch follows.
const prefetchCount = 32

// Prefetch implements multiraft.Prefetcher. Each pass loads what the previous one points to: buckets
// and cache slots, then locks, then their accounts.
func (m *Machine) Prefetch(operations [][]byte) {
	buckets := make([]**indexLink[lock], 0, prefetchCount)
	for _, operation := range operations {
		reader := codec.NewReader(operation)
		operationCode, key := code(reader.ReadUint8()), reader.ReadBytes()
		var bucket **indexLink[lock]
		switch m.table {
		case keyspace.TableRequest:
			bucket = m.index.getBucket(hashKey(key))
			if operationCode == codePrewriteRequest {
				m.rows.PrefetchFilter(key)
			}
		case keyspace.TableAccount:
			m.cache.prefetchSlot(getCachePosition(m.id, key))
			prefetch.ForWrite(m.accounts.getBucket(hashKey(key)))
			fallthrough
		default:
			bucket = m.index.getBucket(reader.ReadUint64())
		}
		if prefetch.ForWrite(bucket); bucket != nil && (operationCode == codeResolveLock || operationCode == codeCommitRequest) {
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
