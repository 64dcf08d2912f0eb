package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// mergeFanIn runs of one tier merge into one of the next, so a row is written once more per 16-fold growth.
	mergeFanIn              = 16
	deterministicMergeFanIn = 3
	// periodMergeFanIn is for the periods of hot ranges, most of which are cleared before they have that many runs.
	// A lookup there tests filters in memory, so a run costs it little.
	periodMergeFanIn = 64
	// A statement page reads each run that has one of its entries, and the key index spares archived requests most lookups.
	archivedAccountFanIn, archivedRequestFanIn = 10, 32
	// maxFlushedFanIn flushed runs merge even if few of them overlap.
	maxFlushedFanIn = 64
	// The inputs of a merge are at most maxMergeBytes, and a fraction of the free disk space.
	maxMergeBytes    = 128 << 30
	freeSpaceDivisor = 4
	// A merge above largeMergeBytes in a low tier has a snapshot among its inputs.
	largeMergeBytes = 1 << 30
	// The rows of ColumnRetained are overwritten. All its runs merge once they are retainedGrowthFactor times the oldest.
	retainedGrowthFactor = 4
	// minUnfilteredTier is the tier from which archived runs have no Bloom filters. Such a run has most
	// active accounts, and its filters would not fit in memory.
	minUnfilteredTier = 2
	// maxLargeFilterRunBytes is the size up to which a merged account run has largeFilterPolicy.
	maxLargeFilterRunBytes = 128 << 20
)

var errClosing = errors.New("engine is closing")

// merger is the state of the background work on runs. Engine.commitMutex guards it.
type merger struct {
	// merges has at most one of recent runs, and one large and one other for each tier, so a long merge never delays the newer runs.
	merges []*merge
	// hasGarbage means that a run may have been replaced or masked since the last collection began.
	hasGarbage, isCollecting bool
}

// merge rewrites consecutive runs, newest first, as one.
type merge struct {
	family familyID
	inputs []run
	// isRecent marks a result of findRecentMerge.
	isRecent bool
}

func (m *merge) getTier() uint64 { return m.inputs[len(m.inputs)-1].tier }

// getOutputTier rises only if the runs of one tier merge because of their number.
func (m *merge) getOutputTier() uint64 {
	if m.isRecent || m.inputs[0].tier != m.getTier() {
		return max(m.getTier(), 1)
	}
	return m.getTier() + 1
}

func (m *merge) isLarge() bool { return sumRunBytes(m.inputs) > largeMergeBytes }

// chooseFilterPolicy returns nil for no filters.
func (m *merge) chooseFilterPolicy() pebble.FilterPolicy {
	switch {
	case isArchiveRegion(m.family.region) && m.getOutputTier() >= minUnfilteredTier:
		return nil
	case m.family.region == accountRegion && sumRunBytes(m.inputs) <= maxLargeFilterRunBytes:
		return largeFilterPolicy
	default:
		return filterPolicy
	}
}

func (m *merger) isMerging(r run) bool {
	return slices.ContainsFunc(m.merges, func(running *merge) bool { return containsRun(running.inputs, r.id) })
}

func sumRunBytes(runs []run) (byteCount uint64) {
	for _, r := range runs {
		byteCount += r.byteCount
	}
	return byteCount
}

// listCandidates returns the sequences of runs that are due for a merge of at most maxBytes. flushedFanIn is for tier 0.
func listCandidates(column Column, runs []run, flushedFanIn, fanIn int, maxBytes uint64) (candidates [][]run) {
	if column == ColumnRetained && len(runs) >= fanIn {
		if totalBytes := sumRunBytes(runs); totalBytes <= maxBytes && totalBytes >= retainedGrowthFactor*runs[len(runs)-1].byteCount {
			candidates = append(candidates, runs)
		}
	}
	for end := len(runs); end >= fanIn; end-- {
		inputCount := fanIn
		if runs[end-1].tier == 0 {
			inputCount = flushedFanIn
		}
		inputs := runs[max(end-inputCount, 0):end]
		if len(inputs) < inputCount || slices.ContainsFunc(inputs, func(r run) bool { return r.tier != inputs[0].tier || r.byteCount > maxBytes/2 }) {
			continue
		}
		for sumRunBytes(inputs) > maxBytes {
			inputs = inputs[1:]
		}
		candidates, end = append(candidates, inputs), end-inputCount+1
	}
	return candidates
}

// getFanIns returns the arguments of listCandidates. A flush has only the archived rows of the passes that ran since
// the last one, so flushed runs merge once fanIn of them overlap. Runs that do not overlap cost a read nothing.
func (e *Engine) getFanIns(id familyID, runs []run) (flushedFanIn, fanIn int) {
	switch {
	case e.options.IsDeterministic:
		return deterministicMergeFanIn, deterministicMergeFanIn
	case id.column == ColumnRetained:
		return mergeFanIn, mergeFanIn
	case id.region == archivedAccountRegion:
		fanIn = archivedAccountFanIn
	case id.region == archivedRequestRegion:
		fanIn = archivedRequestFanIn
	default:
		return periodMergeFanIn, periodMergeFanIn
	}
	return countRunsUntilOverlap(runs, fanIn), fanIn
}

// countRunsUntilOverlap returns how many of the oldest runs of tier 0 it takes for depth of them to share a key, or maxFlushedFanIn.
func countRunsUntilOverlap(runs []run, depth int) (runCount int) {
	var intervals []keyInterval
	// depths has the number of intervals that contain the start of each.
	var depths []int
	for _, r := range slices.Backward(runs) {
		if r.tier > 0 {
			continue
		}
		for _, table := range r.tables {
			intervals, depths = append(intervals, table.keys), append(depths, 1)
			for index, other := range intervals[:len(intervals)-1] {
				if table.keys.containsKey(other.start) {
					depths[index]++
				}
				if other.containsKey(table.keys.start) {
					depths[len(depths)-1]++
				}
			}
		}
		if runCount++; runCount == maxFlushedFanIn || slices.ContainsFunc(depths, func(reached int) bool { return reached >= depth }) {
			return runCount
		}
	}
	return maxFlushedFanIn
}

func (e *Engine) getMaxMergeBytes() uint64 {
	if !e.options.IsDeterministic {
		if usage, err := e.options.FS.GetDiskUsage(e.options.Directory); err == nil {
			return min(maxMergeBytes, usage.AvailBytes/freeSpaceDivisor)
		}
	}
	return maxMergeBytes
}

// startMerge registers and returns a merge that is due, or nil.
func (e *Engine) startMerge() *merge {
	maxBytes := e.getMaxMergeBytes()
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if started := e.merger.findRecentMerge(e.runs.Load(), e.pageAge.Load(), maxBytes); started != nil {
		e.merger.merges = append(e.merger.merges, started)
		return started
	}
	for id, f := range e.runs.Load().iterateFamilies {
		flushedFanIn, fanIn := e.getFanIns(id, f.runs)
		for _, inputs := range listCandidates(id.column, f.runs, flushedFanIn, fanIn, maxBytes) {
			started := &merge{family: id, inputs: inputs}
			isTierBusy := slices.ContainsFunc(e.merger.merges, func(running *merge) bool {
				return !running.isRecent && running.getTier() == started.getTier() && running.isLarge() == started.isLarge()
			})
			if !isTierBusy && !slices.ContainsFunc(inputs, e.merger.isMerging) {
				e.merger.merges = append(e.merger.merges, started)
				return started
			}
		}
	}
	return nil
}

// maintainRuns starts the merges and the garbage collection that are due. A deterministic engine completes them.
func (e *Engine) maintainRuns() {
	for started := e.startMerge(); started != nil; started = e.startMerge() {
		isFailed := false
		if e.options.IsDeterministic {
			isFailed = !e.runMerge(started)
		} else {
			e.background.Go(func() {
				if e.runMerge(started) {
					e.maintainRuns()
				}
			})
		}
		if isFailed || e.HasSuspectTables() {
			break
		}
	}
	e.runInBackground(e.updateResidentTables)
	e.startCollection()
}

// runMerge reports whether it has replaced the inputs. A merge that finds damage is repeated after a later flush.
func (e *Engine) runMerge(m *merge) bool {
	output := run{id: e.lastRunID.Add(1), sequence: m.inputs[0].sequence, tier: m.getOutputTier()}
	writer := e.newRunWriter(output.id, m.chooseFilterPolicy())
	writer.sections.tier = output.tier
	var err error
	if output.unsavedSections, err = e.findLostSections(m); err == nil {
		err = e.writeMergedRun(m, writer)
	}
	if err == nil {
		err = e.commitFiles(writer.tables.paths, nil, func(list *runList) bool {
			output.addOutput(writer)
			e.merger.hasGarbage = true
			list.getFamily(m.family).replaceRuns(m.inputs, output)
			return true
		})
	}
	if err != nil {
		writer.tables.removeFiles()
	}
	e.commitMutex.Lock()
	e.merger.merges = slices.DeleteFunc(e.merger.merges, func(running *merge) bool { return running == m })
	e.commitMutex.Unlock()
	e.checkBackgroundError(fmt.Sprintf("merge run_count=%d", len(m.inputs)), err)
	return err == nil
}

// checkBackgroundError stops the process unless the engine is closing, or damage has made an sstable suspect.
func (e *Engine) checkBackgroundError(action string, err error) {
	if err != nil && !errors.Is(err, errClosing) && !pebble.IsCorruptionError(err) {
		e.reportFailure(fmt.Errorf("%s: %w", action, err))
	}
}

func (e *Engine) isClosing() bool {
	select {
	case <-e.closing:
		return true
	default:
		return false
	}
}

// writeMergedRun omits the masked rows. It keeps the tombstones that may hide rows of older runs or of the base.
// Only those of ColumnRetained could accumulate, because the other columns are cleared.
func (e *Engine) writeMergedRun(m *merge, writer *runWriter) error {
	stored := e.newView()
	defer stored.closeView()
	region, needsTombstone := regions[m.family.region], func([]byte) (bool, error) { return true, nil }
	if runs := stored.runs.getFamily(m.family).runs; m.family.column == ColumnRetained && containsRun(m.inputs, runs[len(runs)-1].id) {
		base := e.newView()
		defer base.closeView()
		needsTombstone = func(key []byte) (bool, error) {
			value, err := base.getBaseValue(ColumnRetained, key)
			return value != nil, err
		}
	}
	for _, merged := range stored.runs.appendSegments(nil, m.family.column, region.start, region.end) {
		merged.runs = slices.DeleteFunc(slices.Clone(merged.runs), func(r run) bool { return !containsRun(m.inputs, r.id) })
		if err := e.copyRows(stored.openCursor(merged, 0, false), writer, needsTombstone); err != nil {
			return err
		}
		// Ranges are cleared one at a time, and only whole sstables are deleted.
		if writer.tables.fileBytes >= separateFileBytes {
			if err := writer.finishFile(); err != nil {
				return err
			}
		}
	}
	return writer.finishFile()
}

func (e *Engine) copyRows(rows *storedCursor, writer *runWriter, needsTombstone func(key []byte) (bool, error)) error {
	defer rows.closeCursor()
	for ; rows.isValid(); rows.advanceRow() {
		value := rows.getValue()
		if value == nil {
			if isNeeded, err := needsTombstone(rows.getKey()); err != nil {
				return err
			} else if !isNeeded {
				continue
			}
		}
		if writer.tables.isFileFull() && e.isClosing() {
			return errClosing
		}
		if err := writer.addRow(rows.getKey(), value); err != nil {
			return err
		}
	}
	return rows.err
}
