package storage

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2"
)

// ErrExcisionAborted is passed to Options.Fail if a read has failed during an excision. The stored rows are unchanged.
var ErrExcisionAborted = errors.New("a read failed during an excision, which must not be committed")

// ExciseDamage deletes all rows in damage without reading them. A range deletion would leave the
// damaged blocks for compactions to fail on. The rules of ReplaceSpans apply.
//
// If a block at which Pebble would cut an sstable is damaged, isDone is false, and LocateDamage will
// return wider intervals. If that block fails only after this check, abortExcision stops the process.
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
	if err := e.dropExcisedSections(intervals); err != nil {
		return false, err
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

// cutFramePattern matches the stack frames in which Pebble seeks to a cut.
var cutFramePattern = regexp.MustCompile(`\.determine(Left|Right)TableBounds\(`)

// abortExcision does not return if the calling goroutine, whose read has failed with readErr, is cutting an sstable.
//
// Pebble 2.1.7 takes a failed seek at the cut for the end of the sstable, and would drop the rows beyond it without
// an error. No callback can fail the excision, so the process must stop before Pebble writes the MANIFEST. Only the
// call stack distinguishes this read from those of compactions, which fail on the same sstable at the same time.
func (e *Engine) abortExcision(readErr error) {
	if cutFramePattern.Match(debug.Stack()) {
		// The text is not wrapped, because ErrCorrupt would retire the store.
		e.reportFailure(fmt.Errorf("%w: %s", ErrExcisionAborted, readErr.Error()))
	}
}
