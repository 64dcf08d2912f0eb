package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	maxLeafItems  = 128
	minChunkBytes = 256
	maxChunkBytes = 256 << 10
	// indexBytesPerRow is the size of an item divided by the mean occupancy of a leaf.
	indexBytesPerRow = 24
)

// item locates a record, and holds the first bytes of its key so that most comparisons do not
// read the record.
type item struct {
	prefix        uint64
	chunk, offset uint32
}

// separator holds the lower bound of a leaf's keys. That of the first leaf is never compared.
type separator struct {
	item
	leaf int
}

// buffer is an ordered map from keys to values or tombstones: a two-level B+ tree over an
// append-only arena. Only the headers of chunks and leaves contain pointers. A record is the key
// length, the value length plus one (zero for a tombstone), the key and the value, and is
// immutable. A nil buffer is empty, and a buffer that is no longer written is safe to share.
type buffer struct {
	chunks [][]byte
	// freeBytes is the unused suffix of the last chunk.
	freeBytes int
	// separators is in key order; leaves is in allocation order. No leaf is empty.
	separators []separator
	leaves     [][]item
	rowCount   int
	byteCount  int
}

func getPrefix(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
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
	return item{prefix: getPrefix(key), chunk: uint32(len(b.chunks) - 1), offset: uint32(offset)}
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

func (b *buffer) getLeaf(position int) []item { return b.leaves[b.separators[position].leaf] }

// search returns the position of the only leaf that can hold key, and the index in it of the
// first item at or after key. The buffer must not be empty.
func (b *buffer) search(key []byte) (position, index int, found bool) {
	prefix := getPrefix(key)
	low, high := 1, len(b.separators)
	for low < high {
		middle := int(uint(low+high) >> 1)
		if candidate := b.separators[middle].item; candidate.prefix < prefix ||
			candidate.prefix == prefix && b.compareKey(candidate, key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	position = low - 1
	leaf := b.getLeaf(position)
	low, high = 0, len(leaf)
	for low < high {
		middle := int(uint(low+high) >> 1)
		isBefore := leaf[middle].prefix < prefix
		if leaf[middle].prefix == prefix {
			order := b.compareKey(leaf[middle], key)
			if order == 0 {
				return position, middle, true
			}
			isBefore = order < 0
		}
		if isBefore {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return position, low, false
}

// getValue returns a nil value and true for a tombstone.
func (b *buffer) getValue(key []byte) (value []byte, found bool) {
	if b == nil {
		return nil, false
	}
	position, index, found := b.search(key)
	if found {
		_, value = b.readRecord(b.getLeaf(position)[index])
	}
	return value, found
}

func (b *buffer) isAfterLastKey(prefix uint64, key []byte) bool {
	if b.rowCount == 0 {
		return true
	}
	leaf := b.getLeaf(len(b.separators) - 1)
	last := leaf[len(leaf)-1]
	return last.prefix < prefix || last.prefix == prefix && b.compareKey(last, key) < 0
}

func (b *buffer) putRow(key, value []byte, isTombstone bool) {
	added := b.appendRecord(key, value, isTombstone)
	if b.isAfterLastKey(added.prefix, key) {
		b.appendItem(added)
		return
	}
	position, index, found := b.search(key)
	leaf := &b.leaves[b.separators[position].leaf]
	if found {
		(*leaf)[index] = added
		return
	}
	if len(*leaf) == maxLeafItems {
		const half = maxLeafItems / 2
		upper := (*leaf)[half:]
		*leaf = (*leaf)[:half]
		b.insertLeaf(position+1, append(make([]item, 0, maxLeafItems), upper...))
		if index > half {
			position, index = position+1, index-half
		}
		leaf = &b.leaves[b.separators[position].leaf]
	}
	*leaf = append(*leaf, item{})
	copy((*leaf)[index+1:], (*leaf)[index:])
	(*leaf)[index] = added
	b.rowCount++
}

// appendItem adds an item whose key is above all others.
func (b *buffer) appendItem(added item) {
	switch count := len(b.separators); {
	case count == 0:
		b.insertLeaf(0, []item{added})
	case len(b.getLeaf(count-1)) == maxLeafItems:
		b.insertLeaf(count, append(make([]item, 0, maxLeafItems), added))
	default:
		leaf := &b.leaves[b.separators[count-1].leaf]
		*leaf = append(*leaf, added)
	}
	b.rowCount++
}

func (b *buffer) insertLeaf(position int, leaf []item) {
	b.separators = slices.Insert(b.separators, position, separator{item: leaf[0], leaf: len(b.leaves)})
	b.leaves = append(b.leaves, leaf)
}

// copySpan returns an independent buffer of the rows in [startKey, endKey). It shares the records.
func (b *buffer) copySpan(startKey, endKey []byte) *buffer {
	position, end := b.seekCursor(startKey, false), b.seekCursor(endKey, false)
	if position == end {
		return nil
	}
	result := &buffer{chunks: slices.Clone(b.chunks)}
	for ; position != end; position.advance(false) {
		result.appendItem(position.getItem())
	}
	result.byteCount = b.byteCount * result.rowCount / b.rowCount
	return result
}

// cursor is a position in a buffer. The zero value is exhausted.
type cursor struct {
	buffer          *buffer
	position, index int
}

// seekCursor returns the first row at or after key or, if isReverse, the last row before key.
func (b *buffer) seekCursor(key []byte, isReverse bool) cursor {
	if b == nil {
		return cursor{}
	}
	result := cursor{buffer: b}
	result.position, result.index, _ = b.search(key)
	if !isReverse {
		result.index--
	}
	result.advance(isReverse)
	return result
}

func (c *cursor) isValid() bool { return c.buffer != nil }

func (c *cursor) getItem() item { return c.buffer.getLeaf(c.position)[c.index] }

func (c *cursor) readRow() (key, value []byte) { return c.buffer.readRecord(c.getItem()) }

func (c *cursor) advance(isReverse bool) {
	switch {
	case !isReverse && c.index+1 < len(c.buffer.getLeaf(c.position)):
		c.index++
	case !isReverse && c.position+1 < len(c.buffer.separators):
		c.position, c.index = c.position+1, 0
	case isReverse && c.index > 0:
		c.index--
	case isReverse && c.position > 0:
		c.position--
		c.index = len(c.buffer.getLeaf(c.position)) - 1
	default:
		*c = cursor{}
	}
}
