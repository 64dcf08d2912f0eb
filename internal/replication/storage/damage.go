package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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
	e.invalidateViews() // An iterator repeats its error in later reads, also those of other ranges.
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

// LocateDamage reads the suspect sstables, and again those that the previous call found damaged, because read
// errors can end. It returns the damage of the rows. If the metadata or the MANIFEST is damaged, it also returns
// ErrCorrupt: the Engine still works, but cannot be opened again. It blocks, and its calls must not overlap.
func (e *Engine) LocateDamage() (_ Damage, storeErr error) {
	wasDamaged := e.damagedPaths
	isSuspect := maps.Clone(wasDamaged)
	for path := range e.suspectPaths.Range {
		isSuspect[path.(string)] = true
		e.suspectPaths.Delete(path)
	}
	e.damagedPaths = map[string]bool{}
	if isSuspect[manifestPrefix] {
		storeErr = e.manifests.checkManifest()
		e.damagedPaths[manifestPrefix] = storeErr != nil
	}
	var intervals []keyInterval
	for _, table := range e.ListTables() {
		if !isSuspect[table.path] {
			continue
		}
		damaged, err := e.findDamagedInterval(table)
		switch {
		case err == nil || e.wasCompacted(table, err):
			continue
		case !isDamage(err):
			return nil, err
		case damaged.overlapsInterval(metadataKeys):
			storeErr = fmt.Errorf("%w: the damage includes the store's metadata: %w", ErrCorrupt, err)
		default:
			intervals = append(intervals, damaged.alignToPrefixes())
		}
		if e.damagedPaths[table.path] = true; !wasDamaged[table.path] {
			e.options.Logger.Error("sstable is damaged", "path", table.path, "error", err)
		}
	}
	return mergeIntervals(intervals), storeErr
}

var metadataKeys = keyInterval{[]byte{byte(columnMetadata)}, []byte{byte(columnMetadata + 1)}}

// checkMetadataSectors returns ErrUnreadable if LocateDamage would, also for a block that ScanMetadata does not read.
func (e *Engine) checkMetadataSectors() error {
	for _, table := range e.ListTables() {
		if !table.bounds.overlapsInterval(metadataKeys) {
			continue
		}
		if damaged, err := e.findDamagedInterval(table); errors.Is(err, ErrUnreadable) && damaged.overlapsInterval(metadataKeys) {
			return classifyError(err)
		}
	}
	return nil
}

// wasCompacted reports whether readErr only means that a compaction has deleted the file of table.
func (e *Engine) wasCompacted(table Table, readErr error) bool {
	return errors.Is(readErr, fs.ErrNotExist) && !slices.ContainsFunc(e.ListTables(), func(live Table) bool { return live.path == table.path })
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
