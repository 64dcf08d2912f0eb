package keyindex

import (
	"iter"
	"slices"
	"sort"
)

// partition is an immutable chain of runs with one span, oldest first. The first, the base, starts at
// period 0, and each other one no later than its predecessor ends. Only the base may be non-resident, so
// a lookup reads at most one block.
type partition []*run

func (p partition) getSpan() span { return p[0].span }

func (p partition) getPeriodCount() uint64 { return p[len(p)-1].periodCount }

// getPeriodID identifies the log of all runs, because a run is added only to a partition of its own History.
func (p partition) getPeriodID() uint64 { return p[len(p)-1].periodID }

func (p partition) countBlocks() (storedCount, residentCount int) {
	for _, member := range p {
		storedCount, residentCount = storedCount+len(member.fences), residentCount+len(member.blocks)
	}
	return storedCount, residentCount
}

// partitionList is an immutable list of disjoint partitions in ascending order.
type partitionList []partition

// seekPrefix returns the index of the first partition that ends above prefix.
func (l partitionList) seekPrefix(prefix uint64) int {
	return sort.Search(len(l), func(index int) bool { return l[index][0].end > prefix })
}

// findPartition returns the partition that contains prefix, or nil.
func (l partitionList) findPartition(prefix uint64) partition {
	if index := l.seekPrefix(prefix); index < len(l) && l[index][0].start <= prefix {
		return l[index]
	}
	return nil
}

func (l partitionList) overlapsSpan(other span) bool {
	index := l.seekPrefix(other.start)
	return index < len(l) && l[index].getSpan().overlapsSpan(other)
}

// replaceSpan returns a copy with replacements in place of the partition of replaced, if there is one.
func (l partitionList) replaceSpan(replaced span, replacements ...partition) partitionList {
	return slices.Concat(l[:l.seekPrefix(replaced.start)], replacements, l[l.seekPrefix(replaced.end):])
}

// listGaps yields what selected lacks of the first periodCount periods. A gap has the whole span of a
// partition, which may exceed selected, or a part of selected that no partition covers.
func (l partitionList) listGaps(selected span, periodCount uint64) iter.Seq[coverage] {
	return func(yield func(coverage) bool) {
		for position := selected.start; position < selected.end; {
			gap := coverage{span{position, selected.end}, 0, periodCount}
			if index := l.seekPrefix(position); index < len(l) && l[index][0].start <= position {
				gap.span, gap.firstPeriod = l[index].getSpan(), l[index].getPeriodCount()
			} else if index < len(l) {
				gap.end = min(gap.end, l[index][0].start)
			}
			if position = gap.end; gap.firstPeriod < periodCount && !yield(gap) {
				return
			}
		}
	}
}

// extendPartition returns the partition that results from adding added, or nil if that would leave a
// period uncovered, change a span or cover no further period.
func (l partitionList) extendPartition(added *run) partition {
	if added.firstPeriod == 0 && !l.overlapsSpan(added.span) {
		return partition{added}
	}
	current := l.findPartition(added.start)
	if current == nil || current.getSpan() != added.span || added.firstPeriod > current.getPeriodCount() || added.periodCount <= current.getPeriodCount() {
		return nil
	}
	return append(slices.Clip(current), added)
}

func (l partitionList) measureBytes() (storedBytes, residentBytes int64) {
	for _, member := range l {
		storedCount, residentCount := member.countBlocks()
		storedBytes += int64(storedCount) * (blockSize + fenceSize)
		residentBytes += int64(storedCount)*fenceSize + int64(residentCount)*blockSize
	}
	return storedBytes, residentBytes
}
