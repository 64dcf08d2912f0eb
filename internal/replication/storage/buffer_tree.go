package storage

import (
	"slices"

	"github.com/kalden/kalden/internal/base/prefetch"
)

const maxLeafItems = 128

// separator holds the lower bound of a leaf's keys. That of the first leaf is never compared.
type separator struct {
	item
	leaf int
}

// tree is the ordered index of a buffer: a two-level B+ tree of the latest item of each key.
type tree struct {
	// separators is in key order; leaves is in allocation order. No leaf is empty.
	separators []separator
	leaves     [][]item
	// orderedCount is the number of the buffer's items that the tree covers.
	orderedCount int
	// lastPosition and lastIndex locate the item that insertItem added last.
	lastPosition, lastIndex int
}

func (b *buffer) isOrdered() bool { return b.orderedCount == len(b.items) }

// updateTree adds the items written since the last call, or rebuilds the tree if they are many.
func (b *buffer) updateTree() {
	if b.ordering != nil {
		b.ordering.Do(func() { b.buildTree(b.sortItems()) })
		return
	}
	if b.isOrdered() {
		return
	}
	pending := b.items[b.orderedCount:]
	if len(pending) > b.orderedCount {
		b.buildTree(b.sortItems())
	} else {
		for _, added := range pending {
			b.insertItem(added)
		}
	}
	b.orderedCount = len(b.items)
}

func (b *buffer) buildTree(sorted []item) {
	b.tree = tree{orderedCount: len(b.items)}
	for leaf := range slices.Chunk(sorted, maxLeafItems) {
		b.insertLeaf(len(b.separators), leaf)
	}
}

// splitOrderedAt is splitAt for a complete tree, whose order it keeps: sorting both sides again
// would stall the range at its next write.
func (b *buffer) splitOrderedAt(key []byte) (left, right *buffer) {
	position, index, _ := b.searchKey(key)
	if position == len(b.separators)-1 && index == len(b.getLeaf(position)) {
		return b, nil // As when the evidence tail splits ahead of its keys.
	}
	for earlier := range position {
		index += len(b.getLeaf(earlier))
	}
	newSide := func(sorted []item) *buffer {
		if len(sorted) == 0 {
			return nil
		}
		side := &buffer{chunks: slices.Clip(b.chunks), items: slices.Clone(sorted), byteCount: b.byteCount / len(b.items) * len(sorted)}
		side.buildTree(sorted)
		return side
	}
	items := b.listOrderedItems()
	return newSide(items[:index]), newSide(items[index:])
}

func (b *buffer) listOrderedItems() []item {
	items := make([]item, 0, len(b.items))
	for position := range b.separators {
		items = append(items, b.getLeaf(position)...)
	}
	return items
}

// newOrderedView returns a buffer of the present rows in [startKey, endKey) that needs no sorting.
func (b *buffer) newOrderedView(startKey, endKey []byte) *buffer {
	if b == nil {
		return nil
	}
	b.updateTree()
	firstPosition, firstIndex, _ := b.searchKey(startKey)
	lastPosition, endIndex, _ := b.searchKey(endKey)
	items := make([]item, 0, (lastPosition-firstPosition+1)*maxLeafItems)
	for position := firstPosition; position < lastPosition; position++ {
		items = append(items, b.getLeaf(position)...)
	}
	if items = append(items, b.getLeaf(lastPosition)[:endIndex]...)[firstIndex:]; len(items) == 0 {
		return nil
	}
	view := &buffer{chunks: slices.Clip(b.chunks), items: items}
	view.buildTree(items)
	return view
}

func (b *buffer) getLeaf(position int) []item { return b.leaves[b.separators[position].leaf] }

// searchKey returns the position of the only leaf that can hold key, and the index in it of the
// first item at or after key. The buffer must not be empty.
func (b *buffer) searchKey(key []byte) (position, index int, found bool) {
	probe := newSearchItem(key)
	if position, index, isDecided := b.searchFirstOfPrefix(probe, key); isDecided {
		return position, index, false
	}
	low, high := 1, len(b.separators)
	for low < high {
		middle := int(uint(low+high) >> 1)
		if b.compareItem(b.separators[middle].item, probe, key) <= 0 {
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
		switch order := b.compareItem(leaf[middle], probe, key); {
		case order == 0:
			return position, middle, true
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return position, low, false
}

// searchFirstOfPrefix is searchKey for a key below all others with its prefix, as the newest entry of an account is. It
// reads at most one record, where a search by keys reads one for each step among those entries.
func (b *buffer) searchFirstOfPrefix(probe item, key []byte) (position, index int, isDecided bool) {
	for count := len(b.separators); count > 1; count -= count / 2 {
		position += count / 2 & b.separators[position+count/2].getPrecedenceMask(probe)
	}
	leaf := b.getLeaf(position)
	prefetch.ForElements(leaf)
	for count := len(leaf) + 1; count > 1; count -= count / 2 {
		index += count / 2 & leaf[index+count/2-1].getPrecedenceMask(probe)
	}
	switch {
	case index < len(leaf):
		return position, index, b.compareItem(leaf[index], probe, key) > 0
	case position+1 < len(b.separators):
		return position, index, b.compareItem(b.separators[position+1].item, probe, key) > 0
	default:
		return position, index, true
	}
}

// followsLastItem reports whether key belongs directly after the last inserted item, as archived rows and evidence usually do.
func (b *buffer) followsLastItem(probe item, key []byte) bool {
	leaf := b.getLeaf(b.lastPosition)
	switch {
	case b.compareItem(leaf[b.lastIndex], probe, key) >= 0:
		return false
	case b.lastIndex+1 < len(leaf):
		return b.compareItem(leaf[b.lastIndex+1], probe, key) > 0
	default:
		return b.lastPosition+1 == len(b.separators) || b.compareItem(b.separators[b.lastPosition+1].item, probe, key) > 0
	}
}

func (b *buffer) insertItem(added item) {
	key, _ := b.readRecord(added)
	position, index, found := b.lastPosition, b.lastIndex+1, false
	if !b.followsLastItem(added, key) {
		position, index, found = b.searchKey(key)
	}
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
	(*leaf)[index], b.lastPosition, b.lastIndex = added, position, index
}

func (b *buffer) insertLeaf(position int, leaf []item) {
	b.separators = slices.Insert(b.separators, position, separator{item: leaf[0], leaf: len(b.leaves)})
	b.leaves = append(b.leaves, leaf)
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
	b.updateTree()
	result := cursor{buffer: b}
	result.position, result.index, _ = b.searchKey(key)
	if !isReverse {
		result.index--
	}
	result.advanceItem(isReverse)
	return result
}

// hasRowIn also counts tombstones.
func (b *buffer) hasRowIn(keys keyInterval) bool {
	first := b.seekCursor(keys.start, false)
	return first.isValid() && b.compareKey(first.getItem(), keys.end) < 0
}

func (c *cursor) isValid() bool { return c.buffer != nil }

func (c *cursor) getItem() item { return c.buffer.getLeaf(c.position)[c.index] }

func (c *cursor) readRow() (key, value []byte) { return c.buffer.readRecord(c.getItem()) }

func (c *cursor) advanceItem(isReverse bool) {
	switch {
	case !isReverse && c.index+1 < len(c.buffer.getLeaf(c.position)):
		c.index++
		// Only long scans use a shared view.
		if leaf := c.buffer.getLeaf(c.position); c.buffer.ordering != nil {
			c.buffer.prefetchRecord(leaf[min(c.index+prefetchDistance/4, len(leaf)-1)])
		}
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
