package mvcc

import (
	"math"

	"github.com/tidwall/btree"
)

// An account indexes the locks of chained imports. Either all have one original time, or all belong to one chain and their
// original times do not fall as its indexes rise. A chain commits by ascending index, so any subset of them may commit.

// UnlimitedSequenceNumber is the Modifiers.MaxSequenceNumber of an import that has no limit, and waits for the locks of other
// chains only if they have one.
const UnlimitedSequenceNumber = math.MaxInt64

func (m *Modifiers) hasSequenceLimit() bool {
	return m.MaxSequenceNumber != 0 && m.MaxSequenceNumber != UnlimitedSequenceNumber
}

// chainedLocks counts the locks of one request of a chain, which several attempts can execute.
type chainedLocks struct {
	chainID, index, originalTime uint64
	lockCount                    int32
}

func (c chainedLocks) precedesLocks(other chainedLocks) bool {
	return c.chainID < other.chainID || c.chainID == other.chainID && c.index < other.index
}

// changeChainedLocks adds or, with sign -1, subtracts the lock of a chained import.
func (s *modifiedLocks) changeChainedLocks(m *Modifiers, sign int32) {
	if m.hasSequenceLimit() {
		s.limitedCount += sign
	}
	if s.chainedCount += sign; s.chainedCount == 0 {
		s.chained = nil
		return
	}
	if s.chained == nil {
		s.chained = btree.NewBTreeGOptions(chainedLocks.precedesLocks, btree.Options{NoLocks: true})
	}
	changed := chainedLocks{chainID: m.ChainID, index: m.ChainIndex, originalTime: m.OriginalTime}
	found, _ := s.chained.Get(changed)
	if changed.lockCount = found.lockCount + sign; changed.lockCount == 0 {
		s.chained.Delete(changed)
	} else {
		s.chained.Set(changed)
	}
}

// admitsChainedImport reports whether a lock with the modifiers m keeps the invariant of s.chained, which must not be nil.
func (s *modifiedLocks) admitsChainedImport(m *Modifiers) bool {
	first, _ := s.chained.Min()
	last, _ := s.chained.Max()
	if first.chainID != m.ChainID || last.chainID != m.ChainID {
		keepsLimits := m.MaxSequenceNumber == 0 || m.MaxSequenceNumber == UnlimitedSequenceNumber && s.limitedCount == 0
		return keepsLimits && first.originalTime == m.OriginalTime && last.originalTime == m.OriginalTime
	}
	pivot, isOrdered := chainedLocks{chainID: m.ChainID, index: m.ChainIndex}, true
	s.chained.Descend(pivot, func(previous chainedLocks) bool {
		isOrdered = previous.originalTime <= m.OriginalTime
		return false
	})
	s.chained.Ascend(pivot, func(next chainedLocks) bool {
		isOrdered = isOrdered && m.OriginalTime <= next.originalTime
		return false
	})
	return isOrdered
}
