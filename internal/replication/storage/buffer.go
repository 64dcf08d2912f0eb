package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/kalden/kalden/internal/base/keyspace"
)

const (
	minChunkBytes = 256
	offsetBits    = 18
	maxChunkBytes = 1 << offsetBits
	maxChunkCount = 1 << (32 - offsetBits)
	// indexBytesPerRow covers an item and its share of one index.
	indexBytesPerRow = 40
	cloneStepCount   = 4096
)

// item locates a record, and holds the first 12 bytes of its key, padded with zeros, so that most
// comparisons do not read the record.
type item struct {
	prefix     uint64
	prefixTail uint32
	// location is the chunk's index above offsetBits of offset. Only a record at offset 0 can
	// end beyond maxChunkBytes.
	location uint32
}

// newSearchItem returns an item with the prefix of key and no location.
func newSearchItem(key []byte) item {
	return item{prefix: keyspace.GetKeyPrefix(key), prefixTail: uint32(keyspace.GetKeyPrefix(key[min(len(key), 8):]) >> 32)}
}

// comparePrefix returns the order of the keys of two items, or 0 if their prefixes do not decide it.
func (i item) comparePrefix(other item) int {
	if i.prefix != other.prefix {
		return cmp.Compare(i.prefix, other.prefix)
	}
	return cmp.Compare(i.prefixTail, other.prefixTail)
}

// getPrecedenceMask returns -1 if the prefix of i is below that of other, and otherwise 0. It has no branch to mispredict.
func (i item) getPrecedenceMask(other item) int {
	_, borrow := bits.Sub64(uint64(i.prefixTail), uint64(other.prefixTail), 0)
	_, borrow = bits.Sub64(i.prefix, other.prefix, borrow)
	return -int(borrow)
}

// buffer maps keys to values or tombstones. A write only appends a record and an item. The two
// indexes catch up when a read needs them, so rows that nobody reads are sorted once, by the flush,
// and cost no random memory access before it.
//
// A record is the key length, the value length plus one (zero for a tombstone), the key and the
// value. Records and items are immutable and hold no pointers. A nil buffer is empty, and no other is.
type buffer struct {
	chunks [][]byte
	// freeBytes is the unused suffix of the last chunk.
	freeBytes int
	// items is in write order.
	items     []item
	byteCount int

	hashTable
	tree
	// sharedView is the result of getSharedView, until the next write. ordering is nil unless the buffer is such a view.
	sharedView *buffer
	ordering   *sync.Once
}

func (b *buffer) appendRecord(key, value []byte, isTombstone bool) item {
	valueCode := uint64(len(value) + 1)
	if isTombstone {
		valueCode = 0
	}
	if maxBytes := 2*binary.MaxVarintLen32 + len(key) + len(value); maxBytes > b.freeBytes {
		if len(b.chunks) == maxChunkCount {
			panic(fmt.Sprintf("buffer with byteCount=%d has chunkCount=%d", b.byteCount, maxChunkCount))
		}
		b.freeBytes = max(maxBytes, min(max(b.byteCount/4, minChunkBytes*len(b.chunks), minChunkBytes), maxChunkBytes))
		b.chunks = append(b.chunks, make([]byte, b.freeBytes))
	}
	chunk := b.chunks[len(b.chunks)-1]
	offset := len(chunk) - b.freeBytes
	record := binary.AppendUvarint(binary.AppendUvarint(chunk[offset:offset], uint64(len(key))), valueCode)
	record = append(append(record, key...), value...)
	b.freeBytes -= len(record)
	b.byteCount += len(record) + indexBytesPerRow
	added := newSearchItem(key)
	added.location = uint32((len(b.chunks)-1)<<offsetBits | offset)
	return added
}

func (b *buffer) getRecordBytes(location item) []byte {
	return b.chunks[location.location>>offsetBits][location.location%maxChunkBytes:]
}

// readRecord returns a nil value for a tombstone, and only for a tombstone.
func (b *buffer) readRecord(location item) (key, value []byte) {
	record := b.getRecordBytes(location)
	keyLength, size := binary.Uvarint(record)
	record = record[size:]
	valueCode, size := binary.Uvarint(record)
	key, record = record[size:][:keyLength:keyLength], record[size:][keyLength:]
	if valueCode == 0 {
		return key, nil
	}
	return key, record[: valueCode-1 : valueCode-1]
}

func (b *buffer) compareKey(location item, key []byte) int {
	storedKey, _ := b.readRecord(location)
	return bytes.Compare(storedKey, key)
}

// compareItem returns the order of the key of stored and key, whose search item is probe.
func (b *buffer) compareItem(stored, probe item, key []byte) int {
	if order := stored.comparePrefix(probe); order != 0 {
		return order
	}
	return b.compareKey(stored, key)
}

func (b *buffer) putRow(key, value []byte, isTombstone bool) {
	if len(b.items) == cap(b.items) {
		b.items = cloneItems(b.items, max(2*len(b.items), 1)) // append would grow a large slice by a quarter, and copy it five times over.
	}
	b.items = append(b.items, b.appendRecord(key, value, isTombstone))
	if b.sharedView != nil {
		b.sharedView = nil
	}
}

// cloneItems copies in steps. A single copy cannot be preempted, so a garbage collection would stop
// the whole process until it has faulted in all its pages.
func cloneItems(items []item, capacity int) []item {
	cloned := make([]item, 0, capacity)
	for part := range slices.Chunk(items, cloneStepCount) {
		cloned = append(cloned, part...)
	}
	return cloned
}

// newView returns, in constant time, a buffer of the present rows with indexes of its own.
func (b *buffer) newView() *buffer {
	if b == nil {
		return nil
	}
	return &buffer{chunks: slices.Clip(b.chunks), items: slices.Clip(b.items), byteCount: b.byteCount}
}

// getSharedView is newView for scans on any goroutines, of which the first sorts the rows. The scans of
// a frozen period and its flush therefore share one sort, and none happens in the range's own work.
func (b *buffer) getSharedView() *buffer {
	if b == nil {
		return nil
	}
	if b.sharedView == nil {
		b.sharedView = b.newView()
		b.sharedView.ordering = new(sync.Once)
	}
	return b.sharedView
}

// splitAt returns independent buffers of the rows before key and of the rest. They share the records.
func (b *buffer) splitAt(key []byte) (left, right *buffer) {
	if b == nil {
		return nil, nil
	}
	if b.isOrdered() {
		return b.splitOrderedAt(key)
	}
	probe := newSearchItem(key)
	for _, moved := range b.items {
		side := &right
		if b.compareItem(moved, probe, key) < 0 {
			side = &left
		}
		if *side == nil {
			*side = &buffer{chunks: slices.Clip(b.chunks)}
		}
		(*side).items = append((*side).items, moved)
		(*side).byteCount += b.byteCount / len(b.items)
	}
	return left, right
}
