package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// source is an iterator over one run or over the base.
type source struct {
	// iterator is nil while run reads the rows.
	iterator *pebble.Iterator
	run      *runCursor
	// key is that of the current row, without the prefixBytes that Pebble has before it.
	key         []byte
	prefixBytes int
	// rank is lower for a newer source.
	rank int
}

// storedCursor merges runs and the base. The zero value is exhausted.
type storedCursor struct {
	// sources is a binary heap whose root holds the current row.
	sources   []source
	isReverse bool
	// original is the view's iterator. closeCursor closes clones and runs.
	original *pebble.Iterator
	clones   []*pebble.Iterator
	runs     []*runCursor
	lastKey  []byte
	err      error
}

// openCursor positions v.cursor at the first row of scanned, or if isReverse at its last. baseColumn is
// zero to omit the base. The caller must call closeCursor.
func (v *view) openCursor(scanned segment, baseColumn Column, isReverse bool) *storedCursor {
	c := &v.cursor
	c.original, c.isReverse, c.err = v.iterator, isReverse, nil
	usesFilters := isInOneAccount(scanned.start, scanned.end)
	if usesFilters && baseColumn != 0 && v.testBase(baseColumn, scanned.start) == verdictAbsent {
		baseColumn = 0
	}
	// An iterator that finds no row serves the next source.
	iterator := v.iterator
	for rank := 0; c.err == nil && (rank < len(scanned.runs) || rank == len(scanned.runs) && baseColumn != 0); rank++ {
		prefixBytes := 1
		if rank < len(scanned.runs) {
			prefixBytes = runPrefixBytes
			v.pebbleKey = appendRunKey(appendRunKey(v.pebbleKey[:0], scanned.runs[rank].id, scanned.start), scanned.runs[rank].id, scanned.end)
		} else {
			v.pebbleKey = appendPebbleKey(appendPebbleKey(v.pebbleKey[:0], baseColumn, scanned.start), baseColumn, scanned.end)
		}
		lower, upper := v.pebbleKey[:prefixBytes+len(scanned.start)], v.pebbleKey[prefixBytes+len(scanned.start):]
		verdict := verdictRead
		if usesFilters && rank < len(scanned.runs) {
			verdict = v.filters.testAccount(scanned.runs[rank].id, lower)
		}
		if verdict == verdictAbsent {
			continue
		}
		if (!usesFilters || keyspace.IsArchiveKey(scanned.start)) && !isReverse && rank < len(scanned.runs) {
			if filter := v.filters[scanned.runs[rank].id]; filter != nil && filter.tables != nil {
				opened, hasRow := openRunCursor(scanned.runs[rank].id, filter.tables, lower, upper)
				if c.runs = append(c.runs, opened); hasRow {
					c.sources = append(c.sources, source{nil, opened, opened.key[prefixBytes:], prefixBytes, rank})
				}
				if !opened.hasFailed {
					continue
				}
			}
		}
		if iterator == nil {
			if iterator = c.cloneIterator(); iterator == nil {
				break
			}
		}
		if seekFirstRow(iterator, lower, upper, verdict == verdictUnknown, isReverse) {
			c.sources, iterator = append(c.sources, source{iterator, nil, iterator.Key()[prefixBytes:], prefixBytes, rank}), nil
		} else {
			c.err = iterator.Error()
		}
	}
	for index := len(c.sources)/2 - 1; index >= 0; index-- {
		c.siftDown(index)
	}
	return c
}

// cloneIterator returns nil after an error.
func (c *storedCursor) cloneIterator() (clone *pebble.Iterator) {
	if clone, c.err = c.original.Clone(pebble.CloneOptions{}); c.err != nil {
		return nil
	}
	c.clones = append(c.clones, clone)
	return clone
}

func seekFirstRow(iterator *pebble.Iterator, lower, upper []byte, usesFilter, isReverse bool) bool {
	iterator.SetBounds(lower, upper)
	switch {
	case usesFilter && !iterator.SeekPrefixGE(lower):
		return false
	case isReverse:
		return iterator.Last()
	default:
		return usesFilter || iterator.First()
	}
}

func (c *storedCursor) closeCursor() {
	for _, clone := range c.clones {
		closeIterator(clone)
	}
	for _, opened := range c.runs {
		opened.closeCursor()
	}
	clear(c.clones)
	clear(c.runs)
	clear(c.sources)
	c.sources, c.clones, c.runs = c.sources[:0], c.clones[:0], c.runs[:0]
}

// isValid is false at the end, and after an error.
func (c *storedCursor) isValid() bool { return len(c.sources) > 0 && c.err == nil }

func (c *storedCursor) getKey() []byte { return c.sources[0].key }

// readValue returns nil for a tombstone, and after an error.
func (c *storedCursor) readValue() []byte {
	if c.sources[0].iterator == nil {
		return decodeRunValue(c.sources[0].run.value)
	}
	value, err := c.sources[0].iterator.ValueAndErr()
	switch {
	case err != nil:
		c.err = err
		return nil
	case c.sources[0].prefixBytes == runPrefixBytes:
		return decodeRunValue(value)
	case value == nil:
		return []byte{}
	default:
		return value
	}
}

// advanceRow moves to the next key, past the older versions of the current one.
func (c *storedCursor) advanceRow() {
	if len(c.sources) == 1 {
		c.advanceSource()
		return
	}
	c.lastKey = append(c.lastKey[:0], c.getKey()...)
	for c.advanceSource(); c.isValid() && bytes.Equal(c.getKey(), c.lastKey); {
		c.advanceSource()
	}
}

func (c *storedCursor) advanceSource() {
	root, hasRow := &c.sources[0], false
	switch {
	case root.iterator != nil:
		hasRow = c.isReverse && root.iterator.Prev() || !c.isReverse && root.iterator.Next()
	case root.run.advanceRow():
		root.key = root.run.key[root.prefixBytes:]
		c.siftDown(0)
		return
	case root.run.hasFailed && c.err == nil:
		root.iterator = c.cloneIterator()
		hasRow = root.iterator != nil && seekFirstRow(root.iterator, root.run.lower, root.run.upper, false, false)
	}
	if hasRow {
		root.key = root.iterator.Key()[root.prefixBytes:]
	} else {
		if root.iterator != nil {
			c.err = errors.Join(c.err, root.iterator.Error())
		}
		last := len(c.sources) - 1
		c.sources[0], c.sources[last] = c.sources[last], source{}
		c.sources = c.sources[:last]
	}
	c.siftDown(0)
}

func (c *storedCursor) isBefore(first, second int) bool {
	if order := bytes.Compare(c.sources[first].key, c.sources[second].key); order != 0 {
		return order < 0 != c.isReverse
	}
	return c.sources[first].rank < c.sources[second].rank
}

func (c *storedCursor) siftDown(index int) {
	for child := 2*index + 1; child < len(c.sources); index, child = child, 2*child+1 {
		if child+1 < len(c.sources) && c.isBefore(child+1, child) {
			child++
		}
		if !c.isBefore(child, index) {
			return
		}
		c.sources[index], c.sources[child] = c.sources[child], c.sources[index]
	}
}
