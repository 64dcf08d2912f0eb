package mvcc

import (
	"math"
	"math/bits"
	"slices"
)

// maxLinearSearchCount is the most locks or entries that a read of an account passes one by one. A backlog
// brings both more reads and more locks, so linear searches would take quadratic time (journal/measurements/sustained-rate.md).
const maxLinearSearchCount = 32

// accountIndex speeds up the reads of an account with many locks or unnumbered entries. Reads build it, and it is not replicated.
type accountIndex struct {
	blockers blockerTree
	// prefixSums[count] is the sum of account.entries[:count]. Only differences within the unnumbered entries are valid.
	prefixSums []entrySum
}

func (a *account) getOrCreateIndex() *accountIndex {
	if a.index == nil {
		a.index = &accountIndex{}
	}
	return a.index
}

// blockerTree is a segment tree over an account's locks. The zero value is a tree that is not built, and ignores changes.
type blockerTree struct {
	// locks is in arrival order, at lock.treeIndex. Its capacity is the number of leaves, a power of two.
	locks []*lock
	// minimums has the root at 1, and the children of a node at 2*node and 2*node+1.
	minimums []blockerMinimum
}

// blockerMinimum holds the lowest start timestamp and queue number of the locks below a node that can block a read.
// Queue numbers ascend in arrival order, so a search backtracks along at most one more path.
type blockerMinimum struct{ start, sequence uint64 }

var noBlocker = blockerMinimum{math.MaxUint64, math.MaxUint64}

func newBlockerTree(target *account) blockerTree {
	leafCount := 2 << bits.Len(uint(target.lockCount))
	tree := blockerTree{locks: make([]*lock, 0, leafCount), minimums: slices.Repeat([]blockerMinimum{noBlocker}, 2*leafCount)}
	for held := target.locks.oldest; held != nil; held = held.links[scopeAccount].newer {
		tree.addLock(held)
	}
	return tree
}

// addLock discards a full tree. The next long search builds a new one.
func (t *blockerTree) addLock(added *lock) {
	if len(t.locks) == cap(t.locks) {
		*t = blockerTree{}
		return
	}
	added.treeIndex, t.locks = uint32(len(t.locks)), append(t.locks, added)
	if added.canBlockReads() {
		t.setLeaf(added, blockerMinimum{added.StartTimestamp, added.sequence})
	}
}

// excludeLock is for a lock that is decided or removed.
func (t *blockerTree) excludeLock(excluded *lock) {
	if t.locks != nil {
		t.locks[excluded.treeIndex] = nil
		t.setLeaf(excluded, noBlocker)
	}
}

func (t *blockerTree) getLeaf(held *lock) (node int) { return cap(t.locks) + int(held.treeIndex) }

func (t *blockerTree) setLeaf(held *lock, minimum blockerMinimum) {
	for node := t.getLeaf(held); node > 0 && t.minimums[node] != minimum; node /= 2 {
		sibling := t.minimums[node^1]
		t.minimums[node], minimum = minimum, blockerMinimum{min(minimum.start, sibling.start), min(minimum.sequence, sibling.sequence)}
	}
}

// searchSubtree returns the newest lock below node that filter selects, or nil.
func (t *blockerTree) searchSubtree(node int, filter *lockFilter) *lock {
	if minimum := t.minimums[node]; minimum == noBlocker || minimum.start > filter.maxStart || filter.bound.excludesLock(minimum.sequence, minimum.start) {
		return nil
	}
	if node >= cap(t.locks) {
		if held := t.locks[node-cap(t.locks)]; filter.selectsLock(held) {
			return held
		}
		return nil
	}
	if found := t.searchSubtree(2*node+1, filter); found != nil {
		return found
	}
	return t.searchSubtree(2*node, filter)
}

// findOlderBlocker returns the newest lock before newer that filter selects, or nil.
func (a *account) findOlderBlocker(newer *lock, filter *lockFilter) (found *lock) {
	tree := &a.getOrCreateIndex().blockers
	if tree.locks == nil {
		*tree = newBlockerTree(a)
	}
	for node := tree.getLeaf(newer); node > 1 && found == nil; node /= 2 {
		if node%2 == 1 {
			found = tree.searchSubtree(node-1, filter)
		}
	}
	return found
}

func (a *account) excludeBlocker(excluded *lock) {
	if a.index != nil {
		a.index.blockers.excludeLock(excluded)
	}
}

// entrySum is the total of some unnumbered entries. Its fields may wrap around.
type entrySum struct {
	amount, held int64
	hiddenCount  uint64
}

func (s entrySum) addEntry(entry *recentEntry) entrySum {
	return entrySum{s.amount + entry.Amount, s.held + entry.held, s.hiddenCount + entry.countHidden()}
}

// sumEntriesFrom returns the total of a.entries[first:], which must be unnumbered.
func (a *account) sumEntriesFrom(first int) (sum entrySum) {
	if len(a.entries)-first <= maxLinearSearchCount {
		for index := first; index < len(a.entries); index++ {
			sum = sum.addEntry(&a.entries[index])
		}
		return sum
	}
	sums := a.getOrCreateIndex().prefixSums
	if len(sums) == 0 {
		sums = append(sums, entrySum{})
	}
	for count := len(sums) - 1; count < len(a.entries); count++ {
		sums = append(sums, sums[count].addEntry(&a.entries[count]))
	}
	a.index.prefixSums = sums
	all, older := sums[len(a.entries)], sums[first]
	return entrySum{all.amount - older.amount, all.held - older.held, all.hiddenCount - older.hiddenCount}
}

// truncatePrefixSums precedes any change of a.entries[first:] other than numbering.
func (a *account) truncatePrefixSums(first int) {
	if a.index != nil && len(a.index.prefixSums) > first+1 {
		a.index.prefixSums = a.index.prefixSums[:first+1]
	}
}
