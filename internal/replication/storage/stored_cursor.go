package storage

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// mergedSource is an element of the heap of a storedCursor.
type mergedSource struct {
	*source
	// keyPrefix decides most comparisons.
	keyPrefix uint64
	// rank is lower for a newer source.
	rank int32
	// isUnread means that the key is only a bound. The source is read once that becomes the first key, so
	// a page of an account's newest entries does not read the older runs.
	isUnread bool
}

// storedCursor merges sources. The zero value is exhausted.
type storedCursor struct {
	// sources is a binary heap whose root holds the current row.
	sources   []mergedSource
	isReverse bool
	err       error
}

// openCursor positions v.cursor at the first row of scanned, or if isReverse at its last. baseColumn is
// zero to omit the base. The rows of newer, newest first, hide the others. The caller must call closeCursor.
func (v *view) openCursor(scanned segment, baseColumn Column, isReverse bool, newer ...*source) *storedCursor {
	c := &v.cursor
	c.isReverse, c.err = isReverse, nil
	for _, added := range newer {
		c.addSource(added, nil, unknownSuffixBounds)
	}
	var probe *filterProbe
	if isInOneAccount(scanned.start, scanned.end) {
		probe = &v.probe
		probe.setKey(scanned.start)
	}
	for index := range scanned.runs {
		r := &scanned.runs[index]
		c.addSource(v.newRunSource(r, scanned.keyInterval, probe, isReverse), probe, r.suffixes)
	}
	if baseColumn != 0 && (probe == nil || v.mayHaveBaseRow(baseColumn, scanned.start)) {
		c.addSource(v.newBaseSource(baseColumn, scanned.keyInterval, isReverse), probe, v.runs.baseSpans.getSuffixes(baseColumn, scanned.keyInterval))
	}
	for index := len(c.sources)/2 - 1; index >= 0; index-- {
		c.siftDown(index)
	}
	c.readRoot()
	return c
}

// addSource adds a source, which may be nil, that is older than the previous ones. If the scan is of the account
// of probe, suffixes bounds the rows of the source.
func (c *storedCursor) addSource(added *source, probe *filterProbe, suffixes suffixBounds) {
	if added == nil {
		return
	}
	isUnread := probe != nil && suffixes.boundsAccount(probe.key)
	if isUnread {
		added.boundKeys = suffixes.appendBoundKeys(added.boundKeys[:0], probe.key)
		lowestKey, highestKey := added.boundKeys[:len(added.boundKeys)/2], added.boundKeys[len(added.boundKeys)/2:]
		if bytes.Compare(highestKey, added.keys.start) < 0 || bytes.Compare(lowestKey, added.keys.end) >= 0 {
			added.closeSource()
			return
		}
		if added.key = lowestKey; c.isReverse {
			added.key = highestKey
		}
	}
	c.sources = append(c.sources, mergedSource{added, keyspace.GetKeyPrefix(added.key), int32(len(c.sources)), isUnread})
	if !isUnread {
		c.advanceSource(len(c.sources) - 1)
	}
}

func (c *storedCursor) closeCursor() {
	for _, remaining := range c.sources {
		remaining.closeSource()
	}
	clear(c.sources)
	c.sources = c.sources[:0]
}

// isValid is false at the end, and after an error.
func (c *storedCursor) isValid() bool { return len(c.sources) > 0 && c.err == nil }

func (c *storedCursor) getKey() []byte { return c.sources[0].key }

// getValue returns nil for a tombstone.
func (c *storedCursor) getValue() []byte { return c.sources[0].value }

// advanceRow moves to the next key, past the older versions of the current one.
func (c *storedCursor) advanceRow() {
	root := &c.sources[0]
	for child := 1; child <= 2; child++ {
		for child < len(c.sources) && c.sources[child].keyPrefix == root.keyPrefix && bytes.Equal(c.sources[child].key, root.key) {
			c.advanceSource(child)
		}
	}
	c.advanceSource(0)
	c.readRoot()
}

func (c *storedCursor) readRoot() {
	for c.isValid() && c.sources[0].isUnread {
		c.advanceSource(0)
	}
}

// advanceSource takes the root, one of its children or the last source, so that no source has to move up.
func (c *storedCursor) advanceSource(index int) {
	advanced := &c.sources[index]
	if found, err := advanced.readRow(); found {
		advanced.keyPrefix, advanced.isUnread = keyspace.GetKeyPrefix(advanced.key), false
	} else {
		if advanced.closeSource(); c.err == nil {
			c.err = err
		}
		last := len(c.sources) - 1
		c.sources[index], c.sources[last] = c.sources[last], mergedSource{}
		c.sources = c.sources[:last]
	}
	c.siftDown(index)
}

func (c *storedCursor) isBefore(first, second *mergedSource) bool {
	if first.keyPrefix != second.keyPrefix {
		return first.keyPrefix < second.keyPrefix != c.isReverse
	}
	if order := bytes.Compare(first.key, second.key); order != 0 {
		return order < 0 != c.isReverse
	}
	return first.rank < second.rank
}

func (c *storedCursor) siftDown(index int) {
	sources := c.sources
	for child := 2*index + 1; child < len(sources); index, child = child, 2*child+1 {
		if child+1 < len(sources) && c.isBefore(&sources[child+1], &sources[child]) {
			child++
		}
		if !c.isBefore(&sources[child], &sources[index]) {
			return
		}
		sources[index], sources[child] = sources[child], sources[index]
	}
}
