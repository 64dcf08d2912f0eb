package mvcc

import (
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/dchest/siphash"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/kv/keyindex"
)

const (
	shardBits = 8
	// An account is in one of the probeCount slots from its position on.
	probeCount     = 32
	cacheSlotBytes = 64
	// A shard counts its dropped accounts in lossStripeCount stripes, so that one of them stops few calls of fillSlot.
	lossStripeCount = 64
	// cachedRowCapacity is the size of the largest account row that fits in a slot.
	cachedRowCapacity = 22
	// uncachedRowSize marks the slot of an account whose row does not fit, which keeps fillSlot from adding an older one.
	uncachedRowSize = cachedRowCapacity + 1
)

// cacheID identifies an account within one lineage of rows, in a fixed size whatever its key.
type cacheID struct {
	// position selects the shard and the slot. It is cheap to compute.
	position uint32
	// digest is a truncated SipHash-2-4. Its key is secret, and depends on the lineage.
	digest [12]byte
}

func (id cacheID) getStripe() uint32 { return id.position % lossStripeCount }

func getCachePosition(lineage uint64, accountKey []byte) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((keyspace.GetKeyPrefix(accountKey)>>24 + lineage*multiplier) * multiplier >> 32)
}

// head summarizes the newest numbered entry of an account. It is zero if there is none.
type head struct {
	commitTimestamp uint64
	sequenceNumber  uint64
	balance         int64
}

// cacheSlot has no pointers, so the garbage collector does not scan the cache. It is empty if
// rowSize is zero, and never becomes empty again.
type cacheSlot struct {
	id   cacheID
	head head
	// marks holds markReferenced, and the leaderMark of the latest use.
	marks   uint8
	rowSize uint8
	row     [cachedRowCapacity]byte
}

// markReferenced is set by a hit, and protects the slot from one eviction.
const markReferenced = 1

type cacheShard struct {
	mutex     sync.Mutex
	slots     []cacheSlot
	usedCount int
	// writeCount counts the calls of putSlot, and evictionCount those that found no free slot.
	writeCount, evictionCount uint64
	// lossCounts counts, by stripe, the accounts that putSlot has written and that the shard has dropped.
	lossCounts [lossStripeCount]uint32
	// A shard that SetBudget has shrunk grows again once evictionCount reaches minGrowthEvictionCount.
	minGrowthEvictionCount uint64
}

// Cache holds the rows and heads of recently used accounts for all ranges of a store, in a hash
// table that grows on demand up to a byte budget. It is safe for concurrent use.
type Cache struct {
	shards     [1 << shardBits]cacheShard
	pageShards [1 << shardBits]pageShard
	// tables repeats the slots of each shard for addSlotLines, which takes no mutex.
	tables [1 << shardBits]prefetch.Table[cacheSlot]
	// maxSlotCount is per shard.
	maxSlotCount                            atomic.Int64
	loadCount, pageCount, pageFileReadCount atomic.Uint64
	// leaderEpoch counts the terms that leaders of account ranges have ended.
	leaderEpoch atomic.Uint32
	secret      [2]uint64
	closed      closedLocks
	// keyIndex may be nil.
	keyIndex *keyindex.Index
}

// NewCache returns a cache that uses at most budgetBytes, besides its statement pages. An account takes 64 bytes, and misses
// are rare while the cache is at most two thirds full.
func NewCache(budgetBytes int64) *Cache {
	var secret [16]byte
	_, _ = rand.Read(secret[:]) // Documented never to fail. No slot's position depends on the secret.
	cache := &Cache{secret: [2]uint64{binary.LittleEndian.Uint64(secret[:]), binary.LittleEndian.Uint64(secret[8:])}}
	cache.maxSlotCount.Store(budgetBytes / cacheSlotBytes >> shardBits)
	return cache
}

// SetBudget changes the budget of a cache that has one, and evicts the accounts beyond it. Each change
// copies all slots, so the cache follows a higher budget only after it has been replaced once.
func (c *Cache) SetBudget(budgetBytes int64) {
	slotCount := max(budgetBytes/cacheSlotBytes>>shardBits, 1)
	if slotCount < c.maxSlotCount.Swap(slotCount) {
		c.evictPages()
	}
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		if len(shard.slots) > int(slotCount) {
			c.resizeShard(uint32(index), int(slotCount))
			shard.minGrowthEvictionCount = shard.evictionCount + uint64(slotCount)
		}
		shard.mutex.Unlock()
	}
}

// CacheStatistics describes a Cache since its creation.
type CacheStatistics struct {
	// SlotCount is the capacity. A slot stays used after its range has left the store.
	SlotCount, UsedSlotCount  uint64
	WriteCount, EvictionCount uint64
	// LoadCount counts the accounts that were read from storage. Openings rarely read a block, and do not count.
	LoadCount uint64
	// PageCount counts the reads of entries on hot ranges. PageFileReadCount counts the file reads of those and of archived entries.
	PageCount, PageFileReadCount uint64
}

// GetStatistics returns the sums over all shards.
func (c *Cache) GetStatistics() CacheStatistics {
	statistics := CacheStatistics{SlotCount: uint64(c.maxSlotCount.Load()) << shardBits, LoadCount: c.loadCount.Load(), PageCount: c.pageCount.Load()}
	statistics.PageFileReadCount = c.pageFileReadCount.Load()
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		statistics.UsedSlotCount += uint64(shard.usedCount)
		statistics.WriteCount += shard.writeCount
		statistics.EvictionCount += shard.evictionCount
		shard.mutex.Unlock()
	}
	return statistics
}

func (c *Cache) computeID(lineage uint64, accountKey []byte) cacheID {
	id := cacheID{position: getCachePosition(lineage, accountKey)}
	low, high := siphash.Hash128(c.secret[0]+lineage, c.secret[1], accountKey)
	binary.LittleEndian.PutUint64(id.digest[:], low)
	binary.LittleEndian.PutUint32(id.digest[8:], uint32(high))
	return id
}

func getShardIndex(position uint32) uint32 { return position >> (32 - shardBits) }

func getFirstSlotIndex(slotCount int, position uint32) int {
	return int(uint64(position<<shardBits) * uint64(slotCount) >> 32)
}

func (c *Cache) addSlotLines(lines *prefetch.List, position uint32) {
	shardIndex := getShardIndex(position)
	prefetch.AddLine(lines, &c.shards[shardIndex].mutex)
	if table := &c.tables[shardIndex]; table.GetLength() > 0 {
		index := getFirstSlotIndex(table.GetLength(), position)
		table.AddElement(lines, index)
		table.AddElement(lines, index+1)
	}
}

// findSlot returns the slot that has id, else the first empty one, else nil.
func (s *cacheShard) findSlot(id cacheID) *cacheSlot {
	index := getFirstSlotIndex(len(s.slots), id.position)
	for range min(probeCount, len(s.slots)) {
		if slot := &s.slots[index]; slot.rowSize == 0 || slot.id == id {
			return slot
		}
		if index++; index == len(s.slots) {
			index = 0
		}
	}
	return nil
}

// chooseVictim returns a slot that id may replace, by the second-chance rule. It passes over the slots with
// protectedMark, and returns nil if all have it. It starts at a varying offset, so that new accounts do not only replace each other.
func (s *cacheShard) chooseVictim(id cacheID, protectedMark uint8) *cacheSlot {
	firstIndex := getFirstSlotIndex(len(s.slots), id.position)
	for offset := range uint64(2 * probeCount) {
		switch slot := &s.slots[(firstIndex+int((s.evictionCount+offset)%probeCount))%len(s.slots)]; {
		case slot.marks&^markReferenced == protectedMark:
		case slot.marks&markReferenced == 0:
			return slot
		default:
			slot.marks &^= markReferenced
		}
	}
	return nil
}

// A follower gets the accounts that it misses from its leader, which reads them from the disk. A full cache therefore prefers
// the accounts of the ranges that its store leads, and the caches of a copyset whose members all lead hold different accounts.
const (
	followerMark = 0
	// unusedMark is on no slot.
	unusedMark = 0xfe
)

// getLeaderMark returns the even mark of the slots that leaders have used since endLeaderTerm.
func (c *Cache) getLeaderMark() uint8 { return uint8(2 + 2*(c.leaderEpoch.Load()%126)) }

// endLeaderTerm ends the protection of all slots. The remaining leaders renew it with each use.
func (c *Cache) endLeaderTerm() { c.leaderEpoch.Add(1) }

func (c *Cache) getMark(isLeader bool) uint8 {
	if isLeader {
		return c.getLeaderMark()
	}
	return followerMark
}

func (c *Cache) getSlot(id cacheID, isLeader bool) (cacheSlot, bool) {
	shard := &c.shards[getShardIndex(id.position)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if slot := shard.findSlot(id); slot != nil && slot.rowSize != 0 && slot.rowSize != uncachedRowSize {
		slot.marks = c.getMark(isLeader) | markReferenced
		return *slot, true
	}
	return cacheSlot{}, false
}

// putSlot replaces the state of an account. If row is too large for a slot, the account is then a miss.
// A follower adds no account in place of a leader's.
func (c *Cache) putSlot(id cacheID, row []byte, newest head, isLeader bool) {
	shard := &c.shards[getShardIndex(id.position)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	c.writeSlot(id, row, newest, isLeader)
}

// getLossCount returns the argument of fillSlot for a snapshot of the current round.
func (c *Cache) getLossCount(id cacheID) uint32 {
	shard := &c.shards[getShardIndex(id.position)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.lossCounts[id.getStripe()]
}

// fillSlot is putSlot outside the round, for a state from a snapshot. Each later change of the account has either
// reached the shard, which still has it unless lossCount differs, or will replace this state when its locks end.
func (c *Cache) fillSlot(id cacheID, row []byte, newest head, isLeader bool, lossCount uint32) {
	shard := &c.shards[getShardIndex(id.position)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if slot := shard.findSlot(id); shard.lossCounts[id.getStripe()] == lossCount && (slot == nil || slot.rowSize == 0) {
		c.writeSlot(id, row, newest, isLeader)
	}
}

// growShard makes room for id if the budget allows that, and returns the result of findSlot. It requires the mutex of the shard.
func (c *Cache) growShard(id cacheID) *cacheSlot {
	shardIndex, maxSlotCount := getShardIndex(id.position), int(c.maxSlotCount.Load())
	shard := &c.shards[shardIndex]
	slot := shard.findSlot(id)
	if len(shard.slots) < maxSlotCount && shard.evictionCount >= shard.minGrowthEvictionCount && (2*shard.usedCount >= len(shard.slots) || slot == nil) {
		// Shards start at different sizes, so that they do not all double at once.
		c.resizeShard(shardIndex, min(max(2*len(shard.slots), 16+int(shardIndex)/16), maxSlotCount))
		slot = shard.findSlot(id)
	}
	return slot
}

// writeSlot requires the mutex of the shard.
func (c *Cache) writeSlot(id cacheID, row []byte, newest head, isLeader bool) {
	if c.maxSlotCount.Load() <= 0 {
		return
	}
	shard, slot := &c.shards[getShardIndex(id.position)], c.growShard(id)
	if shard.writeCount++; slot == nil {
		shard.evictionCount++
		if slot = shard.chooseVictim(id, c.getLeaderMark()); slot == nil && !isLeader {
			shard.lossCounts[id.getStripe()]++
			return
		} else if slot == nil {
			slot = shard.chooseVictim(id, unusedMark)
		}
		shard.lossCounts[slot.id.getStripe()]++
	} else if slot.rowSize == 0 {
		shard.usedCount++
	}
	slot.marks = slot.marks&markReferenced | c.getMark(isLeader)
	slot.id, slot.head, slot.rowSize = id, newest, uint8(min(len(row), uncachedRowSize))
	copy(slot.row[:], row)
}

func (c *Cache) resizeShard(shardIndex uint32, slotCount int) {
	shard, slots := &c.shards[shardIndex], make([]cacheSlot, slotCount)
	oldSlots := shard.slots
	shard.slots, shard.usedCount = slots, 0
	for index := range oldSlots {
		if moved := &oldSlots[index]; moved.rowSize != 0 {
			if slot := shard.findSlot(moved.id); slot != nil {
				*slot = *moved
				shard.usedCount++
			} else {
				shard.lossCounts[moved.id.getStripe()]++
			}
		}
	}
	c.tables[shardIndex].SetElements(slots)
}
