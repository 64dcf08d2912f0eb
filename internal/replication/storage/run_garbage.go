package storage

import (
	"bytes"
	"slices"
)

// startCollection deletes, in the background, the sstables of runs that hold no visible row. It never
// rewrites one: the masked rows in the others remain until a merge.
func (e *Engine) startCollection() {
	e.commitMutex.Lock()
	isDue := e.merger.hasGarbage && !e.merger.isCollecting && !e.isClosing()
	if isDue {
		e.merger.hasGarbage, e.merger.isCollecting = false, true
	}
	e.commitMutex.Unlock()
	if !isDue {
		return
	}
	e.runInBackground(func() {
		isDone, err := e.collectGarbage()
		e.checkBackgroundError("delete obsolete runs", err)
		e.commitMutex.Lock()
		e.merger.hasGarbage, e.merger.isCollecting = e.merger.hasGarbage || !isDone, false
		e.commitMutex.Unlock()
		if isDone {
			e.startCollection()
		}
	})
}

// isVisible reports whether a read can use any row of a run in keys.
func (l *runList) isVisible(id familyID, runID uint64, keys keyInterval) bool {
	return slices.ContainsFunc(l.appendSegments(nil, id.column, keys.start, keys.end), func(s segment) bool { return containsRun(s.runs, runID) })
}

// collectGarbage returns isDone false if damage has postponed a part of its work.
func (e *Engine) collectGarbage() (isDone bool, err error) {
	e.commitMutex.Lock()
	list, tables := e.runs.Load(), e.ListTables()
	e.commitMutex.Unlock()
	familyIDs := map[uint64]familyID{}
	for id, f := range list.iterateFamilies {
		for _, r := range f.runs {
			familyIDs[r.id] = id
		}
	}
	slices.SortFunc(tables, func(a, b Table) int { return bytes.Compare(a.bounds.start, b.bounds.start) })
	var garbage []keyInterval
	hasRows, isDone := map[uint64]bool{}, true
	for _, table := range tables {
		bounds := table.bounds.alignToPrefixes()
		runID, keys, isInOneRun := cutRunInterval(bounds)
		id, isListed := familyIDs[runID]
		switch {
		case !isInOneRun:
			// Only ingestMerged writes an sstable of several runs, and a compaction divides it.
			isDone = isDone && !bounds.overlapsRuns()
		case !isListed:
			garbage = append(garbage, keyInterval{appendRunKey(nil, runID, nil), appendRunKey(nil, runID, []byte{0xff})})
		case list.isVisible(id, runID, keys):
			hasRows[runID] = true
		default:
			garbage = append(garbage, bounds)
		}
	}
	if isDone {
		if err := e.commitFiles(nil, nil, func(current *runList) bool { return e.removeEmptyRuns(list, current, hasRows) }); err != nil {
			return false, err
		}
	}
	isExcised, err := e.exciseIntervals(mergeIntervals(garbage))
	return isDone && isExcised, err
}

// removeEmptyRuns removes from current the runs of examined without rows. The inputs of a merge stay,
// because they keep the masks that its output needs.
func (e *Engine) removeEmptyRuns(examined, current *runList, hasRows map[uint64]bool) (isChanged bool) {
	for id, f := range examined.iterateFamilies {
		isNeeded := func(r run) bool { return hasRows[r.id] || e.merger.isMerging(r) || e.mayHaveLostRows(examined, id, r) }
		if empty := slices.DeleteFunc(slices.Clone(f.runs), isNeeded); len(empty) > 0 {
			current.getFamily(id).replaceRuns(empty)
			isChanged = true
		}
	}
	return isChanged
}

func (i keyInterval) overlapsRuns() bool {
	return i.overlapsInterval(keyInterval{[]byte{runColumn}, []byte{runColumn + 1}})
}
