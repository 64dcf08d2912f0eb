package keyindex

import (
	"math/bits"
	"slices"
	"time"
)

// pageBlockCount is the number of blocks of each run that one step of a merge or a copy reads.
const pageBlockCount = 32

// coverage states that a set has the prefix of every final request row in span whose period is in
// [firstPeriod, periodCount). A frozen period never changes, so the statement is true for each replica whose
// History contains the ID of the last one. The set may have further prefixes.
type coverage struct {
	span
	firstPeriod, periodCount uint64
}

// run is an immutable set of prefixes. Its blocks are in memory, in a file, or both.
type run struct {
	coverage
	// periodID is the ID of the last period.
	periodID uint64
	// isRebuilt means that no prefix of the run, or of its partition if it is a base, precedes Index.RequireRebuild.
	isRebuilt bool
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

// findBlock returns the index of the last block whose fence is below that of prefix, or -1.
func (r *run) findBlock(prefix uint64) int {
	index, _ := slices.BinarySearch(r.fences, r.getFence(prefix))
	return index - 1
}

// findBlocks returns the indexes [start, end) of the blocks that can hold prefix: that of findBlock, and those with the fence of prefix.
func (r *run) findBlocks(prefix uint64) (start, end int) {
	end = r.findBlock(prefix) + 1
	start = max(end-1, 0)
	for fence := r.getFence(prefix); end < len(r.fences) && r.fences[end] == fence; {
		end++
	}
	return start, end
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
	index := r.findBlock(start)
	for index += pageBlockCount; index < len(r.fences); index++ {
		if end := r.start + uint64(r.fences[index])<<r.getFenceShift(); end > start {
			return end
		}
	}
	return r.end
}

func (r *run) appendPrefixes(prefixes []uint64, selected span) ([]uint64, error) {
	first := r.findBlock(selected.start)
	buffer := new(block)
	if !r.isResident() {
		r.file.prefetchBlocks(max(first, 0), 2*pageBlockCount)
	}
	for index := max(first, 0); index < len(r.fences) && r.fences[index] <= r.getFence(selected.end-1); index++ {
		loaded, err := r.loadBlock(index, buffer)
		if err != nil {
			return nil, err
		}
		prefixes = loaded.appendPrefixes(prefixes, selected)
	}
	return prefixes, nil
}

// page is a part of a set of prefixes: those from the requested start up to end, in ascending order
// and possibly repeated.
type page struct {
	prefixes []uint64
	end      uint64
	// costBytes is the amount of data that was read for the page.
	costBytes int
}

// pageReader reads the union of runs, which are in order of their periods.
type pageReader struct {
	runs           []*run
	merged, unused []uint64
}

// readPage returns the first page of selected, which all runs cover. It is valid until the next call.
func (r *pageReader) readPage(selected span) (page, error) {
	for _, source := range r.runs {
		selected.end = min(selected.end, source.findPageEnd(selected.start))
	}
	r.merged = r.merged[:0]
	for _, source := range slices.Backward(r.runs) { // The newest runs are the smallest.
		prefixes, err := source.appendPrefixes(r.unused[:0], selected)
		if err != nil {
			return page{}, err
		}
		r.merged, r.unused = insertPrefixes(prefixes, r.merged), r.merged
	}
	return page{prefixes: r.merged, end: selected.end}, nil
}

// insertPrefixes merges inserted into prefixes. Both are ascending.
func insertPrefixes(prefixes, inserted []uint64) []uint64 {
	unmovedCount := len(prefixes)
	prefixes = append(prefixes, inserted...)
	for index, prefix := range slices.Backward(inserted) {
		for ; unmovedCount > 0 && prefixes[unmovedCount-1] > prefix; unmovedCount-- {
			prefixes[unmovedCount+index] = prefixes[unmovedCount-1]
		}
		prefixes[unmovedCount+index] = prefix
	}
	return prefixes
}

// runEncoder packs ascending prefixes into full blocks.
type runEncoder struct {
	unencoded     []uint64
	firstPrefixes []uint64
	blocks        []*block
}

// addPrefixes takes ascending prefixes, and ignores repetitions.
func (e *runEncoder) addPrefixes(prefixes ...uint64) {
	if e.unencoded = append(e.unencoded, prefixes...); len(e.unencoded) >= 4*maxBlockPrefixCount {
		e.encodeBlocks(maxBlockPrefixCount)
	}
}

// encodeBlocks leaves at most maxRemainingCount prefixes unencoded.
func (e *runEncoder) encodeBlocks(maxRemainingCount int) {
	rest := slices.Compact(e.unencoded)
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
