package keyindex

import (
	"errors"
	"math/bits"
	"slices"
	"time"
)

// pageBlockCount is the number of blocks of each run that one step of a merge or a copy reads.
const pageBlockCount = 32

// coverage states that a set has the prefix of every final request row in span whose period is in
// [firstPeriod, periodCount). A frozen period never changes, so the statement stays true on any node.
// The set may have further prefixes.
type coverage struct {
	span
	firstPeriod, periodCount uint64
}

// run is an immutable set of prefixes. Its blocks are in memory, in a file, or both.
type run struct {
	coverage
	// fences holds getFence of the first prefix of each block.
	fences []uint32
	// blocks is nil unless the run is resident.
	blocks []*block
	// file is nil until the run is stored.
	file *runFile
	// unusedSince is the time since which no replica needs the run, or zero. Only the loop uses it.
	unusedSince time.Duration
}

func (r *run) isResident() bool { return len(r.blocks) == len(r.fences) }

func (r *run) getFenceShift() int { return max(0, bits.Len64(r.end-r.start)-32) }

// getFence returns the 32 most significant bits of the offset of prefix in the run's span.
func (r *run) getFence(prefix uint64) uint32 { return uint32((prefix - r.start) >> r.getFenceShift()) }

// findBlock returns the index of the only block that can hold prefix, or -1. If prefix has the fence
// of a block, it can be in that block too, and isAmbiguous is set.
func (r *run) findBlock(prefix uint64) (index int, isAmbiguous bool) {
	index, isAmbiguous = slices.BinarySearch(r.fences, r.getFence(prefix))
	return index - 1, isAmbiguous
}

// loadBlock returns a resident block, or reads it into buffer.
func (r *run) loadBlock(index int, buffer *block) (*block, error) {
	if r.isResident() {
		return r.blocks[index], nil
	}
	return buffer, r.file.readBlock(index, buffer)
}

// findPageEnd returns the prefix, above start, that is about pageBlockCount blocks after it.
func (r *run) findPageEnd(start uint64) uint64 {
	index, _ := r.findBlock(start)
	for index += pageBlockCount; index < len(r.fences); index++ {
		if end := r.start + uint64(r.fences[index])<<r.getFenceShift(); end > start {
			return end
		}
	}
	return r.end
}

func (r *run) readPrefixes(selected span) (prefixes []uint64, err error) {
	first, _ := r.findBlock(selected.start)
	buffer := new(block)
	for index := max(first, 0); index < len(r.fences) && r.fences[index] <= r.getFence(selected.end-1); index++ {
		loaded, err := r.loadBlock(index, buffer)
		if err != nil {
			return nil, err
		}
		if prefixes == nil {
			_, count, _ := loaded.readTrailer()
			prefixes = make([]uint64, 0, count*min(len(r.fences)-index, pageBlockCount+2))
		}
		prefixes = loaded.appendPrefixes(prefixes, selected)
	}
	return prefixes, nil
}

// page is a part of a set of prefixes: those from the requested start up to end, in ascending order.
type page struct {
	prefixes         []uint64
	end, periodCount uint64
	// costBytes is the amount of data that was read for the page.
	costBytes int
}

// readPage returns the first page in selected of the union of runs, which cover it and are in order of their periods.
func readPage(runs []*run, selected span) (page, error) {
	for _, source := range runs {
		selected.end = min(selected.end, source.findPageEnd(selected.start))
	}
	result := page{end: selected.end, periodCount: runs[len(runs)-1].periodCount}
	var errs []error
	for _, source := range slices.Backward(runs) { // The newest runs are the smallest.
		prefixes, err := source.readPrefixes(selected)
		result.prefixes, errs = mergePrefixes(result.prefixes, prefixes), append(errs, err)
	}
	return result, errors.Join(errs...)
}

// mergePrefixes returns the union of two strictly ascending sequences.
func mergePrefixes(first, second []uint64) []uint64 {
	if len(first) == 0 {
		return second
	}
	merged := make([]uint64, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		lowest := min(first[0], second[0])
		if merged = append(merged, lowest); first[0] == lowest {
			first = first[1:]
		}
		if second[0] == lowest {
			second = second[1:]
		}
	}
	return append(append(merged, first...), second...)
}

// runEncoder packs ascending prefixes into full blocks.
type runEncoder struct {
	unencoded []uint64
	// minPrefix is one above the last prefix that was added.
	minPrefix     uint64
	firstPrefixes []uint64
	blocks        []*block
}

func (e *runEncoder) addPrefix(prefix uint64) {
	if prefix < e.minPrefix {
		return // Two digests share the prefix.
	}
	if e.unencoded, e.minPrefix = append(e.unencoded, prefix), prefix+1; len(e.unencoded) >= 4*maxBlockPrefixCount {
		e.encodeBlocks(maxBlockPrefixCount)
	}
}

// encodeBlocks leaves at most maxRemainingCount prefixes unencoded.
func (e *runEncoder) encodeBlocks(maxRemainingCount int) {
	rest := e.unencoded
	for len(rest) > maxRemainingCount {
		var encoded *block
		e.firstPrefixes = append(e.firstPrefixes, rest[0])
		encoded, rest = encodeBlock(rest)
		e.blocks = append(e.blocks, encoded)
	}
	e.unencoded = e.unencoded[:copy(e.unencoded, rest)]
}

// finishRun returns a run with the blocks that the caller has left in the encoder.
func (e *runEncoder) finishRun(covered coverage) *run {
	e.encodeBlocks(0)
	finished := &run{coverage: covered, blocks: e.blocks, fences: make([]uint32, len(e.firstPrefixes))}
	for index, prefix := range e.firstPrefixes {
		finished.fences[index] = finished.getFence(prefix)
	}
	return finished
}
