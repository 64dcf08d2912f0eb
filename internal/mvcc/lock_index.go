package mvcc

import "hash/maphash"

const minBucketCount = 8

var digestSeed = maphash.MakeSeed()

// lockIndex is a chained hash table of locks by index key. A secondary lock's key is its start
// timestamp, unmixed: a batch has consecutive timestamps, so its buckets share cache lines.
type lockIndex struct {
	buckets []*lock
	count   int
	// slot selects the element of lock.indexLinks.
	slot int
}

type indexLink struct {
	key  uint64
	next *lock
}

func getPrimaryIndexKey(key []byte) uint64 { return maphash.Bytes(digestSeed, key) }

func (i *lockIndex) getBucket(indexKey uint64) **lock {
	return &i.buckets[indexKey&uint64(len(i.buckets)-1)]
}

// findLock returns the lock with indexKey on the row with key, or nil.
func (i *lockIndex) findLock(indexKey uint64, key []byte) *lock {
	if i.count == 0 {
		return nil
	}
	held := *i.getBucket(indexKey)
	for held != nil && (held.indexLinks[i.slot].key != indexKey || string(held.key) != string(key)) {
		held = held.indexLinks[i.slot].next
	}
	return held
}

func (i *lockIndex) addLock(added *lock) {
	if i.count++; 4*i.count > len(i.buckets) {
		oldBuckets := i.buckets
		i.buckets = make([]*lock, max(2*len(oldBuckets), minBucketCount))
		for _, moved := range oldBuckets {
			for moved != nil {
				next := moved.indexLinks[i.slot].next
				i.linkLock(moved)
				moved = next
			}
		}
	}
	i.linkLock(added)
}

func (i *lockIndex) linkLock(added *lock) {
	bucket := i.getBucket(added.indexLinks[i.slot].key)
	added.indexLinks[i.slot].next, *bucket = *bucket, added
}

func (i *lockIndex) removeLock(removed *lock) {
	reference := i.getBucket(removed.indexLinks[i.slot].key)
	for *reference != removed {
		reference = &(*reference).indexLinks[i.slot].next
	}
	*reference = removed.indexLinks[i.slot].next
	i.count--
}

// findAnyLock returns a lock with indexKey, or nil.
func (i *lockIndex) findAnyLock(indexKey uint64) *lock {
	if i.count == 0 {
		return nil
	}
	held := *i.getBucket(indexKey)
	for held != nil && held.indexLinks[i.slot].key != indexKey {
		held = held.indexLinks[i.slot].next
	}
	return held
}
