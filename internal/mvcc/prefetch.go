package mvcc

import (
	"unsafe"

	"github.com/kalden/kalden/internal/codec"
	"github.com/kalden/kalden/internal/prefetch"
)

// Prefetch implements multiraft.Prefetcher. Applying an operation is a chain of cache misses: its
// lock, the lock's account and neighbours, the account's cache slot. Each pass below starts one
// link of that chain for all operations, so the misses overlap.
func (m *Machine) Prefetch(operations []byte) {
	locks := m.prefetchedLocks[:0]
	for reader := codec.NewReader(operations); reader.Len() > 0; {
		operation := codec.NewReader(reader.ReadBytes())
		operationCode, key := code(operation.ReadUint8()), operation.ReadBytes()
		switch operationCode {
		case codePrewriteAdd:
			m.cache.prefetch(computeAccountHash(m.id, key))
		case codeResolveLock:
			locks = m.index.prefetch(locks, operation.ReadUint64())
		case codeCommitRequest:
			locks = m.index.prefetch(locks, getPrimaryIndexKey(key))
		default:
		}
	}
	for _, held := range locks {
		prefetch.Load(held.account, unsafe.Sizeof(account{}))
		prefetch.Load(unsafe.SliceData(held.value), uintptr(len(held.value)))
	}
	for _, held := range locks {
		if held.account != nil {
			m.cache.prefetch(held.account.hash)
		}
	}
	clear(locks)
	m.prefetchedLocks = locks
}

// prefetch loads the first lock in the bucket of indexKey, and appends it to locks.
func (i *lockIndex) prefetch(locks []*lock, indexKey uint64) []*lock {
	if i.count == 0 || *i.getBucket(indexKey) == nil {
		return locks
	}
	held := *i.getBucket(indexKey)
	prefetch.Load(held, unsafe.Sizeof(lock{}))
	return append(locks, held)
}

// prefetch loads the slots in which the account of hash most likely is.
func (c *Cache) prefetch(hash accountHash) {
	if sets := c.shardSets[hash[0]%cacheShardCount].Load(); sets != nil {
		prefetch.Load(getSet(*sets, hash), cacheWayCount/2*cacheSlotBytes)
		prefetch.Load(&c.shards[hash[0]%cacheShardCount], 1)
	}
}
