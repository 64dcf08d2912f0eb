package mvcc

import "hash/maphash"

const minBucketCount = 8

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// indexLink is the part of an object that a hashIndex uses.
type indexLink[T any] struct {
	hash   uint64
	next   *indexLink[T]
	object *T
	key    []byte
}

// hashIndex is a chained hash table. The hash of an account or evidence lock is its start timestamp, unmixed:
// a batch has consecutive timestamps, so its buckets share cache lines.
type hashIndex[T any] struct {
	buckets []*indexLink[T]
	count   int
}

// getBucket returns nil if the index has never had an object.
func (i *hashIndex[T]) getBucket(hash uint64) **indexLink[T] {
	if len(i.buckets) == 0 {
		return nil
	}
	return &i.buckets[hash&uint64(len(i.buckets)-1)]
}

// findObject returns the object with hash and key, or nil.
func (i *hashIndex[T]) findObject(hash uint64, key []byte) *T {
	if i.count == 0 {
		return nil
	}
	for link := *i.getBucket(hash); link != nil; link = link.next {
		if link.hash == hash && string(link.key) == string(key) {
			return link.object
		}
	}
	return nil
}

func (i *hashIndex[T]) addLink(added *indexLink[T]) {
	if i.count++; 4*i.count > len(i.buckets) {
		oldBuckets := i.buckets
		i.buckets = make([]*indexLink[T], max(2*len(oldBuckets), minBucketCount))
		for _, moved := range oldBuckets {
			for moved != nil {
				next := moved.next
				i.pushLink(moved)
				moved = next
			}
		}
	}
	i.pushLink(added)
}

func (i *hashIndex[T]) pushLink(added *indexLink[T]) {
	bucket := i.getBucket(added.hash)
	added.next, *bucket = *bucket, added
}

func (i *hashIndex[T]) removeLink(removed *indexLink[T]) {
	reference := i.getBucket(removed.hash)
	for *reference != removed {
		reference = &(*reference).next
	}
	*reference = removed.next
	i.count--
}
