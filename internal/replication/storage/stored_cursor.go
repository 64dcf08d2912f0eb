package storage

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// mergedSource is an input of a storedCursor.
type mergedSource struct {
	// source is nil once it is exhausted.
	*source
	// order decides most comparisons. It ascends with the scan, and is highest for an exhausted source.
	order uint64
	// isUnread means that the key is only a bound. The source is read once that becomes the first key, so
	// a page of an account's newest entries does not read the older runs.
	isUnread bool
	// isHidden means that a newer source has had the same key.
	isHidden bool
}

// storedCursor merges sources with a tree of losers. The zero value is exhausted.
type storedCursor struct {
	// sources is newest first. That at index i is the leaf len(sources)+i of the tree.
	sources []mergedSource
	// losers has the index of the source that has lost at each node, and at 0 that of the winner.
	losers []int
	// current is the winner, or nil at the end and after an error.
	current   *source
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
	if len(c.sources) > 0 {
		c.losers = slices.Grow(c.losers[:0], len(c.sources))[:len(c.sources)]
		c.losers[0] = c.buildTree(1)
		c.selectCurrent()
	}
	return c
}

// addSource adds a source, which may be nil, that is older than the previous ones. If the scan is of the account
// of probe, suffixes bounds the rows of the source.
func (c *storedCursor) addSource(added *source, probe *filterProbe, suffixes suffixBounds) {
	if added == nil {
		return
	}
	isUnread := probe != nil && suffixes.boundsAccount(probe.key)
	if isUnread && !added.setBoundKeys(suffixes, probe.key) {
		added.closeSource()
		return
	}
	if c.sources = append(c.sources, mergedSource{source: added, order: c.getOrder(added.key), isUnread: isUnread}); !isUnread {
		c.advanceSource(&c.sources[len(c.sources)-1])
	}
}

// buildTree returns the winner below node.
func (c *storedCursor) buildTree(node int) (winner int) {
	if node >= len(c.sources) {
		return node - len(c.sources)
	}
	winner, loser := c.buildTree(2*node), c.buildTree(2*node+1)
	if c.isBefore(loser, winner) {
		winner, loser = loser, winner
	}
	c.losers[node] = loser
	return winner
}

func (c *storedCursor) closeCursor() {
	for _, remaining := range c.sources {
		if remaining.source != nil {
			remaining.closeSource()
		}
	}
	clear(c.sources)
	c.sources, c.current = c.sources[:0], nil
}

// isValid is false at the end, and after an error.
func (c *storedCursor) isValid() bool { return c.current != nil }

func (c *storedCursor) getKey() []byte { return c.current.key }

// getValue returns nil for a tombstone.
func (c *storedCursor) getValue() []byte { return c.current.value }

// advanceRow moves to the next key, past the older versions of the current one.
func (c *storedCursor) advanceRow() {
	c.advanceWinner()
	c.selectCurrent()
}

func (c *storedCursor) selectCurrent() {
	for c.current = nil; c.err == nil; c.advanceWinner() {
		if winner := &c.sources[c.losers[0]]; !winner.isUnread && !winner.isHidden {
			c.current = winner.source
			return
		}
	}
}

func (c *storedCursor) advanceWinner() {
	sources, losers := c.sources, c.losers
	winner := losers[0]
	c.advanceSource(&sources[winner])
	for node := (len(sources) + winner) / 2; node > 0; node /= 2 {
		other := losers[node]
		// A branch on the order of random keys would be mispredicted half of the time.
		difference, isOtherFirst := bits.Sub64(sources[other].order, sources[winner].order, 0)
		if difference == 0 && c.isBefore(other, winner) {
			isOtherFirst = 1
		}
		swapped := (other ^ winner) & -int(isOtherFirst)
		losers[node], winner = other^swapped, winner^swapped
	}
	losers[0] = winner
}

func (c *storedCursor) getOrder(key []byte) uint64 {
	if c.isReverse {
		return ^keyspace.GetKeyPrefix(key)
	}
	return keyspace.GetKeyPrefix(key)
}

func (c *storedCursor) advanceSource(advanced *mergedSource) {
	found, err := advanced.readRow()
	if found {
		advanced.order, advanced.isUnread, advanced.isHidden = c.getOrder(advanced.key), false, false
		return
	}
	advanced.closeSource()
	*advanced, c.err = mergedSource{order: math.MaxUint64}, cmp.Or(c.err, err)
}

// isBefore compares two sources, and hides the older of two equal rows. That one is compared with an equal row before
// the newest is returned, because only such a row can beat it then.
func (c *storedCursor) isBefore(firstIndex, secondIndex int) bool {
	first, second := &c.sources[firstIndex], &c.sources[secondIndex]
	if first.source == nil || second.source == nil {
		return first.source != nil
	}
	if order := bytes.Compare(first.key, second.key); order != 0 {
		return order < 0 != c.isReverse
	}
	if first.isUnread || second.isUnread {
		return first.isUnread
	}
	c.sources[max(firstIndex, secondIndex)].isHidden = true
	return firstIndex < secondIndex
}
