package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Damage is a sorted list of disjoint key intervals that cover damaged blocks.
type Damage []keyInterval

// Overlaps reports whether the range with the span [startKey, endKey) has lost rows.
func (d Damage) Overlaps(startKey, endKey []byte) bool {
	return slices.ContainsFunc(getColumnIntervals(startKey, endKey), d.overlapsInterval) || slices.ContainsFunc(d, func(damaged keyInterval) bool {
		if _, keys, isInOneRun := cutRunInterval(damaged); isInOneRun {
			return keys.overlapsInterval(keyInterval{startKey, endKey})
		}
		return damaged.overlapsRuns()
	})
}

func (d Damage) overlapsInterval(other keyInterval) bool {
	return slices.ContainsFunc(d, other.overlapsInterval)
}

func (i keyInterval) overlapsInterval(other keyInterval) bool {
	return bytes.Compare(i.start, other.end) < 0 && bytes.Compare(other.start, i.end) < 0
}

func getColumnIntervals(startKey, endKey []byte) (intervals []keyInterval) {
	for _, column := range rangeColumns {
		intervals = append(intervals, keyInterval{appendPebbleKey(nil, column, startKey), appendPebbleKey(nil, column, endKey)})
	}
	return intervals
}

func mergeIntervals(intervals []keyInterval) (merged Damage) {
	slices.SortFunc(intervals, func(a, b keyInterval) int { return bytes.Compare(a.start, b.start) })
	for _, next := range intervals {
		if last := len(merged) - 1; last < 0 || bytes.Compare(next.start, merged[last].end) > 0 {
			merged = append(merged, next)
		} else if bytes.Compare(next.end, merged[last].end) > 0 {
			merged[last].end = next.end
		}
	}
	return merged
}

// corruptRead is the panic value of a read that has no error result and finds damage.
type corruptRead struct{ error }

// CatchCorruption runs read, and returns the ErrCorrupt that ends it, or nil. After an error the
// caller must discard all state that read may have changed.
func CatchCorruption(read func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case corruptRead:
			err = value.error
		default:
			panic(value)
		}
	}()
	read()
	return nil
}

// abortRead does not return. Damage unwinds to CatchCorruption, and any other error stops the process.
func (e *Engine) abortRead(err error) {
	if pebble.IsCorruptionError(err) {
		panic(corruptRead{classifyError(err)})
	}
	e.reportFailure(err)
}

// HasSuspectTables reports whether a read, a compaction or ScrubTable has failed on an sstable
// that LocateDamage has not examined since.
func (e *Engine) HasSuspectTables() bool {
	for range e.suspectPaths.Range {
		return true
	}
	return false
}

// ScrubTable verifies the checksums of table, which may have been compacted away. It blocks.
func (e *Engine) ScrubTable(table Table) {
	if _, err := e.findDamagedInterval(table); err != nil {
		e.suspectPaths.Store(table.path, nil)
	}
}

// LocateDamage examines the suspect sstables, and returns their damage together with known. It
// blocks. It returns ErrCorrupt if a file is missing or the metadata is damaged.
func (e *Engine) LocateDamage(known Damage) (Damage, error) {
	isSuspect := map[any]bool{}
	for path := range e.suspectPaths.Range {
		isSuspect[path] = true
		e.suspectPaths.Delete(path)
	}
	intervals := slices.Clone(known)
	for _, table := range e.ListTables() {
		if !isSuspect[table.path] {
			continue
		}
		switch damaged, err := e.findDamagedInterval(table); {
		case isDamage(err):
			e.options.Logger.Error("sstable is damaged", "path", table.path, "error", err)
			intervals = append(intervals, damaged.alignToPrefixes())
		case err != nil && !e.wasCompacted(table, err):
			return nil, classifyOpenError(err)
		}
	}
	damage := mergeIntervals(intervals)
	if damage.overlapsInterval(keyInterval{[]byte{byte(columnMetadata)}, []byte{byte(columnMetadata + 1)}}) {
		return nil, fmt.Errorf("%w: the damage includes the store's metadata", ErrCorrupt)
	}
	return damage, nil
}

// wasCompacted reports whether readErr only means that a compaction has deleted the file of table.
func (e *Engine) wasCompacted(table Table, readErr error) bool {
	return errors.Is(readErr, fs.ErrNotExist) && !slices.ContainsFunc(e.ListTables(), func(live Table) bool { return live.path == table.path })
}

// ExciseDamage deletes all rows in damage without reading them. A range deletion would leave the
// damaged blocks for compactions to fail on. The rules of ReplaceSpans apply.
//
// Pebble drops the rest of an sstable, without an error, if the block at which it cuts is damaged.
// In that case nothing is deleted, isDone is false, and LocateDamage will return wider intervals.
func (e *Engine) ExciseDamage(damage Damage) (isDone bool, err error) {
	return e.exciseIntervals(damage)
}

func (e *Engine) exciseIntervals(intervals []keyInterval) (isDone bool, err error) {
	if len(intervals) == 0 {
		return true, nil
	}
	for _, table := range e.ListTables() {
		for _, excised := range intervals {
			if e.checkBoundary(table, excised.start, true) != nil || e.checkBoundary(table, excised.end, false) != nil {
				e.suspectPaths.Store(table.path, nil)
				return false, nil
			}
		}
	}
	defer e.waitForFileDeletions()
	defer e.invalidateViews()
	for _, excised := range intervals {
		if err := e.database.Excise(context.Background(), pebble.KeyRange{Start: excised.start, End: excised.end}); pebble.IsCorruptionError(err) {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("excise start=%x end=%x: %w", excised.start, excised.end, err)
		}
	}
	return true, nil
}

// LinkSpan makes directory a database of hard links to the sstables that overlap [startKey, endKey).
// It blocks.
func (e *Engine) LinkSpan(directory string, startKey, endKey []byte) error {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	spans := []pebble.CheckpointSpan{{Start: []byte{byte(columnMetadata)}, End: []byte{byte(columnMetadata + 1)}}}
	intervals := getColumnIntervals(startKey, endKey)
	for _, f := range e.runs.Load().iterateFamilies {
		for _, r := range f.runs {
			intervals = append(intervals, keyInterval{appendRunKey(nil, r.id, startKey), appendRunKey(nil, r.id, endKey)})
		}
	}
	for _, interval := range intervals {
		spans = append(spans, pebble.CheckpointSpan{Start: interval.start, End: interval.end})
	}
	defer e.waitForFileDeletions()
	if err := errors.Join(e.options.FS.RemoveAll(directory), e.database.Checkpoint(directory, pebble.WithRestrictToSpans(spans))); err != nil {
		return fmt.Errorf("link sstables into directory=%q: %w", directory, classifyOpenError(err))
	}
	return nil
}
