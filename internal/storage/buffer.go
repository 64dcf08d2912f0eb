package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kalden/kalden/internal/keyspace"
)

const (
	minChunkBytes = 256
	maxChunkBytes = 256 << 10
	// indexBytesPerRow covers an item and its share of one index.
	indexBytesPerRow = 40
)

// item locates a record, and holds the first bytes of its key so that most comparisons do not
// read the record.
type item struct {
	prefix        uint64
	chunk, offset uint32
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
}

func (b *buffer) appendRecord(key, value []byte, isTombstone bool) item {
	valueCode := uint64(len(value) + 1)
	if isTombstone {
		valueCode = 0
	}
	if maxBytes := 2*binary.MaxVarintLen32 + len(key) + len(value); maxBytes > b.freeBytes {
		b.freeBytes = max(maxBytes, min(max(b.byteCount/4, minChunkBytes), maxChunkBytes))
		b.chunks = append(b.chunks, make([]byte, b.freeBytes))
	}
	chunk := b.chunks[len(b.chunks)-1]
	offset := len(chunk) - b.freeBytes
	record := binary.AppendUvarint(binary.AppendUvarint(chunk[offset:offset], uint64(len(key))), valueCode)
	record = append(append(record, key...), value...)
	b.freeBytes -= len(record)
	b.byteCount += len(record) + indexBytesPerRow
	return item{prefix: keyspace.GetKeyPrefix(key), chunk: uint32(len(b.chunks) - 1), offset: uint32(offset)}
}

// readRecord returns a nil value for a tombstone, and only for a tombstone.
func (b *buffer) readRecord(location item) (key, value []byte) {
	record := b.chunks[location.chunk][location.offset:]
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

func (b *buffer) putRow(key, value []byte, isTombstone bool) {
	b.items = append(b.items, b.appendRecord(key, value, isTombstone))
}

// sortItems returns the latest item of each key, in key order. It does not use the indexes, so it
// can run beside the reads of a buffer that is no longer written.
func (b *buffer) sortItems() []item {
	compareKeys := func(first, second item) int {
		if first.prefix != second.prefix {
			return cmp.Compare(first.prefix, second.prefix)
		}
		key, _ := b.readRecord(second)
		return b.compareKey(first, key)
	}
	sorted := slices.Clone(b.items)
	slices.SortFunc(sorted, func(first, second item) int {
		if first.prefix != second.prefix {
			return cmp.Compare(first.prefix, second.prefix)
		}
		return cmp.Or(compareKeys(first, second), cmp.Compare(second.chunk, first.chunk), cmp.Compare(second.offset, first.offset))
	})
	return slices.CompactFunc(sorted, func(first, second item) bool { return compareKeys(first, second) == 0 })
}

// newView returns, in constant time, a buffer of the present rows with indexes of its own.
func (b *buffer) newView() *buffer {
	if b == nil {
		return nil
	}
	return &buffer{chunks: slices.Clip(b.chunks), items: slices.Clip(b.items), byteCount: b.byteCount}
}

// splitAt returns independent buffers of the rows before key and of the rest. They share the records.
func (b *buffer) splitAt(key []byte) (left, right *buffer) {
	if b == nil {
		return nil, nil
	}
	if b.isOrdered() {
		return b.splitOrderedAt(key)
	}
	prefix := keyspace.GetKeyPrefix(key)
	for _, moved := range b.items {
		side := &right
		if moved.prefix < prefix || moved.prefix == prefix && b.compareKey(moved, key) < 0 {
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
