package mvcc

import "hash/maphash"

const minBucketCount = 8

var digestSeed = maphash.MakeSeed()

// lockIndex is a chained hash table of locks by lock.indexKey. A secondary lock's key is its start
// timestamp, unmixed: a batch has consecutive timestamps, so its buckets share cache lines.
type lockIndex struct {
	buckets []*lock
	count   int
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
	for held != nil && (held.indexKey != indexKey || string(held.key) != string(key)) {
		held = held.nextInBucket
	}
	return held
}

func (i *lockIndex) addLock(added *lock) {
	if i.count++; 4*i.count > len(i.buckets) {
		oldBuckets := i.buckets
		i.buckets = make([]*lock, max(2*len(oldBuckets), minBucketCount))
		for _, moved := range oldBuckets {
			for moved != nil {
				next := moved.nextInBucket
				i.linkLock(moved)
				moved = next
			}
		}
	}
	i.linkLock(added)
}

func (i *lockIndex) linkLock(added *lock) {
	bucket := i.getBucket(added.indexKey)
	added.nextInBucket, *bucket = *bucket, added
}

func (i *lockIndex) removeLock(removed *lock) {
	reference := i.getBucket(removed.indexKey)
	for *reference != removed {
		reference = &(*reference).nextInBucket
	}
	*reference = removed.nextInBucket
	i.count--
}
