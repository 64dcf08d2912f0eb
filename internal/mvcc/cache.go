package mvcc

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync"
	"time"
)

const (
	cacheShardCount = 256
	cacheWayCount   = 8
	cacheSlotBytes  = 64
	// cachedRowCapacity is the size of the largest account row that fits in a slot.
	cachedRowCapacity = 23
)

// accountHash identifies an account within one lineage of rows. It is a truncated SHA-256, as
// request digests are, so a slot has a fixed size whatever the length of the account ID.
type accountHash [2]uint64

func computeAccountHash(machineID uint64, accountKey []byte) accountHash {
	var buffer [96]byte
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(buffer[:0], machineID), accountKey...))
	return accountHash{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// head summarizes the newest numbered entry of an account. It is zero if there is none.
type head struct {
	commitTimestamp uint64
	sequenceNumber  uint64
	balance         int64
}

// cacheSlot has no pointers, so the garbage collector does not scan the cache. It is empty if
// rowSize is zero.
type cacheSlot struct {
	hash    accountHash
	head    head
	rowSize uint8
	row     [cachedRowCapacity]byte
}

// cacheSet holds its occupied slots first, roughly from the most to the least recently written.
type cacheSet [cacheWayCount]cacheSlot

type cacheShard struct {
	mutex     sync.Mutex
	sets      []cacheSet
	usedCount int
	_         [24]byte // Pads the shard to one cache line.
}

// Cache holds the rows and heads of recently used accounts for all ranges of a store, in a
// set-associative table that grows on demand up to a byte budget. The slots of idle or closed
// ranges are evicted by later writes. It is safe for concurrent use.
type Cache struct {
	shards      [cacheShardCount]cacheShard
	maxSetCount int
	// closedLockTimes passes the creation times of locks from the machine that was closed last to
	// those that a split opens in its place. Only Open and Close, which run on the loop, use it.
	closedLockTimes map[lockIdentity]time.Duration
}

// NewCache returns a cache that uses at most budgetBytes. An account takes 64 bytes, and misses
// are rare while the cache is at most half full.
func NewCache(budgetBytes int64) *Cache {
	return &Cache{maxSetCount: int(budgetBytes / (cacheShardCount * cacheWayCount * cacheSlotBytes))}
}

func (s *cacheShard) getSet(hash accountHash) *cacheSet {
	index, _ := bits.Mul64(hash[1], uint64(len(s.sets)))
	return &s.sets[index]
}

// findIndex returns the index of the slot that has hash, else of the first empty slot, else of the
// least recently written slot.
func (s *cacheSet) findIndex(hash accountHash) int {
	index := 0
	for index < cacheWayCount-1 && s[index].rowSize != 0 && s[index].hash != hash {
		index++
	}
	return index
}

func (c *Cache) getSlot(hash accountHash) (slot cacheSlot, found bool) {
	shard := &c.shards[hash[0]%cacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if len(shard.sets) == 0 {
		return cacheSlot{}, false
	}
	set := shard.getSet(hash)
	slot = set[set.findIndex(hash)]
	return slot, slot.rowSize != 0 && slot.hash == hash
}

// putSlot replaces the slot of hash. An account row never changes, so a row that is too large for a
// slot leaves no stale slot behind.
func (c *Cache) putSlot(hash accountHash, row []byte, newest head) {
	if len(row) > cachedRowCapacity || c.maxSetCount <= 0 {
		return
	}
	slot := cacheSlot{hash: hash, head: newest, rowSize: uint8(len(row))}
	copy(slot.row[:], row)
	shard := &c.shards[hash[0]%cacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.usedCount >= len(shard.sets)*cacheWayCount*3/8 && len(shard.sets) < c.maxSetCount {
		shard.resizeSets(min(2*len(shard.sets)+1, c.maxSetCount))
	}
	shard.insertSlot(&slot)
}

func (s *cacheShard) insertSlot(slot *cacheSlot) {
	set := s.getSet(slot.hash)
	index := set.findIndex(slot.hash)
	if set[index].rowSize == 0 {
		s.usedCount++
	}
	// A slot in the front half is not about to be evicted, so it is updated without moving others.
	if index >= cacheWayCount/2 {
		copy(set[1:], set[:index])
		index = 0
	}
	set[index] = *slot
}

func (s *cacheShard) resizeSets(setCount int) {
	oldSets := s.sets
	s.sets, s.usedCount = make([]cacheSet, setCount), 0
	for setIndex := range oldSets {
		for index := cacheWayCount - 1; index >= 0; index-- {
			if slot := &oldSets[setIndex][index]; slot.rowSize != 0 {
				s.insertSlot(slot)
			}
		}
	}
}
