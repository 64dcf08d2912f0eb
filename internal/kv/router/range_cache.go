package router

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// hintBits selects a hint by the low 3 bits of the table byte and the next 10 bits of the key.
const hintBits = 13

// rangeCache is an ordered set of disjoint ranges. A direct-mapped table of recent results answers
// most lookups with two integer comparisons; the B-tree is authoritative.
type rangeCache struct {
	tree     *btree.BTreeG[cacheItem]
	hints    [1 << hintBits]*cachedRange
	capacity int
	// evictionKey is the position of the CLOCK hand.
	evictionKey []byte
}

type cacheItem struct {
	startKey []byte
	entry    *cachedRange
}

func newRangeCache(capacity int) *rangeCache {
	isLess := func(left, right cacheItem) bool { return bytes.Compare(left.startKey, right.startKey) < 0 }
	return &rangeCache{tree: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}), capacity: capacity}
}

func (c *cachedRange) containsKey(key []byte, prefix uint64) bool {
	if prefix == c.startPrefix || prefix == c.endPrefix {
		return c.route.Descriptor.ContainsKey(key)
	}
	return c.startPrefix < prefix && prefix < c.endPrefix
}

// findRange returns the range that contains key, or nil.
func (c *rangeCache) findRange(key []byte) *cachedRange {
	entry, hint := c.peekRange(key)
	if entry != nil && (*hint != entry || !entry.isReferenced) { // An unneeded write would evict the line from the caches of other threads.
		*hint, entry.isReferenced = entry, true
	}
	return entry
}

// peekRange is findRange without side effects. It also returns the element of hints for key.
func (c *rangeCache) peekRange(key []byte) (entry *cachedRange, hint **cachedRange) {
	prefix := keyspace.GetKeyPrefix(key)
	hint = &c.hints[prefix<<5>>(64-hintBits)]
	if entry = *hint; entry == nil || entry.isRemoved || !entry.containsKey(key, prefix) {
		if entry = c.findFloor(key); entry == nil || !entry.containsKey(key, prefix) {
			return nil, hint
		}
	}
	return entry, hint
}

// findFloor returns the last range that starts at or before key, or nil.
func (c *rangeCache) findFloor(key []byte) (entry *cachedRange) {
	c.tree.Descend(cacheItem{startKey: key}, func(item cacheItem) bool {
		entry = item.entry
		return false
	})
	return entry
}

// insertRange returns the entry for descriptor's range and epoch, holding the newer of descriptor and
// the cached one, and the overlapping entries that it removed. entry is nil if descriptor is invalid
// or is from before a split that the cache already reflects.
func (c *rangeCache) insertRange(descriptor *protocol.Descriptor) (entry *cachedRange, superseded []*cachedRange) {
	if descriptor == nil || len(descriptor.Replicas) == 0 || bytes.Compare(descriptor.StartKey, descriptor.EndKey) >= 0 {
		return nil, nil
	}
	superseded = c.findOverlapping(descriptor)
	for _, other := range superseded {
		cached := other.route.Descriptor
		if cached.ID == descriptor.ID && cached.Epoch == descriptor.Epoch {
			if descriptor.Generation > cached.Generation {
				other.route.Descriptor, other.replicaNodes = descriptor, nil
			}
			return other, nil
		}
		if cached.Generation >= descriptor.Generation {
			return nil, nil
		}
	}
	for _, other := range superseded {
		c.removeRange(other)
	}
	if c.tree.Len() >= c.capacity {
		c.evictColdRange()
	}
	entry = &cachedRange{
		startPrefix:  keyspace.GetKeyPrefix(descriptor.StartKey),
		endPrefix:    keyspace.GetKeyPrefix(descriptor.EndKey),
		isReferenced: true,
		route:        protocol.Route{Descriptor: descriptor},
	}
	c.tree.Set(cacheItem{descriptor.StartKey, entry})
	return entry, superseded
}

func (c *rangeCache) findOverlapping(descriptor *protocol.Descriptor) (entries []*cachedRange) {
	c.tree.Descend(cacheItem{startKey: descriptor.EndKey}, func(item cacheItem) bool {
		if item.entry.route.Descriptor.Overlaps(descriptor) {
			entries = append(entries, item.entry)
		}
		return bytes.Compare(item.startKey, descriptor.StartKey) > 0
	})
	return entries
}

func (c *rangeCache) removeRange(entry *cachedRange) {
	entry.isRemoved = true
	c.tree.Delete(cacheItem{startKey: entry.route.Descriptor.StartKey})
}

// evictColdRange removes one range that has no queued operations and was not looked up since the
// CLOCK hand last passed it. The hand finishes its revolution and makes at most two more.
func (c *rangeCache) evictColdRange() {
	var victim *cachedRange
	for range 3 {
		c.tree.Ascend(cacheItem{startKey: c.evictionKey}, func(item cacheItem) bool {
			if !item.entry.isReferenced && item.entry.findQueuedKey() == nil {
				victim = item.entry
			}
			item.entry.isReferenced = false
			return victim == nil
		})
		if victim != nil {
			c.evictionKey = victim.route.Descriptor.EndKey
			c.removeRange(victim)
			return
		}
		c.evictionKey = nil
	}
}
