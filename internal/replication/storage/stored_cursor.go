package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// source is an iterator over one run or over the base.
type source struct {
	iterator *pebble.Iterator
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
	clones    []*pebble.Iterator
	lastKey   []byte
	err       error
}

// openCursor positions v.cursor at the first row of scanned, or if isReverse at its last. baseColumn is
// zero to omit the base. The caller must call closeCursor.
func (v *view) openCursor(scanned segment, baseColumn Column, isReverse bool) *storedCursor {
	c := &v.cursor
	c.isReverse, c.err = isReverse, nil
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
		if iterator == nil {
			if iterator, c.err = v.iterator.Clone(pebble.CloneOptions{}); c.err != nil {
				break
			}
			c.clones = append(c.clones, iterator)
		}
		if seekFirstRow(iterator, lower, upper, verdict == verdictUnknown, isReverse) {
			c.sources, iterator = append(c.sources, source{iterator, iterator.Key()[prefixBytes:], prefixBytes, rank}), nil
		} else {
			c.err = iterator.Error()
		}
	}
	for index := len(c.sources)/2 - 1; index >= 0; index-- {
		c.siftDown(index)
	}
	return c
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
	clear(c.clones)
	clear(c.sources)
	c.sources, c.clones = c.sources[:0], c.clones[:0]
}

// isValid is false at the end, and after an error.
func (c *storedCursor) isValid() bool { return len(c.sources) > 0 && c.err == nil }

func (c *storedCursor) getKey() []byte { return c.sources[0].key }

// readValue returns nil for a tombstone, and after an error.
func (c *storedCursor) readValue() []byte {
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
	root := &c.sources[0]
	if c.isReverse && root.iterator.Prev() || !c.isReverse && root.iterator.Next() {
		root.key = root.iterator.Key()[root.prefixBytes:]
	} else {
		c.err = errors.Join(c.err, root.iterator.Error())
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
