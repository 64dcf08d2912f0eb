package storage

import (
	"bytes"
	"slices"
)

const maxScanCredit = 2

// layers is the buffers of one column of a range. Rows in active hide those in frozen. Then follow activePages,
// frozenPages and the rows in Pebble.
type layers struct {
	active, frozen           *buffer
	activePages, frozenPages pageBatches
	// scanCredit is the number of further flushes after which active is ordered with each write.
	// A range that is being scanned would otherwise stall for a large catch-up.
	scanCredit int
	// needsClear means that the next flush deletes the rows in Pebble. hidesStored is set until it has.
	needsClear, hidesStored bool
}

func (l *layers) hasPages() bool { return len(l.activePages)+len(l.frozenPages) > 0 }

// getActiveBytes returns the memory of the rows that the next flush writes.
func (l *layers) getActiveBytes() (byteCount int) {
	if l.active != nil {
		byteCount = l.active.byteCount
	}
	return byteCount + l.activePages.sumBytes()
}

// getUnbufferedValue is view.getValue of the pages and of the rows in Pebble.
func (l *layers) getUnbufferedValue(stored *view, column Column, key []byte) ([]byte, error) {
	if l.hasPages() {
		keys := stored.copyPointKeys(key)
		for _, batches := range [...]pageBatches{l.activePages, l.frozenPages} {
			if value, found, err := stored.readFirstValue(batches.newSource(keys, false)); found || err != nil {
				return value, err
			}
		}
	}
	if l.hidesStored {
		return nil, nil
	}
	return stored.getValue(column, key)
}

// scanRows merges the layers with stored over [startKey, endKey) of column. stored may be nil.
func (l *layers) scanRows(stored *view, column Column, startKey, endKey []byte, isReverse bool, visit func(key, value []byte) bool) error {
	if stored == nil {
		_, err := l.scanSegment(&storedCursor{}, startKey, endKey, isReverse, visit)
		return err
	}
	segments := stored.runs.appendSegments(make([]segment, 0, 2), column, startKey, endKey)
	if l.hidesStored {
		segments, column = append(segments[:0], segment{keyInterval: keyInterval{startKey, endKey}}), 0
	}
	if isReverse {
		slices.Reverse(segments)
	}
	for _, scanned := range segments {
		rows := stored.openCursor(scanned, column, isReverse, l.activePages.newSource(scanned.keyInterval, isReverse), l.frozenPages.newSource(scanned.keyInterval, isReverse))
		if needsMore, err := l.scanSegment(rows, scanned.start, scanned.end, isReverse, visit); !needsMore {
			return err
		}
	}
	return nil
}

// scanPrepended requires that the buffers have no row in [startKey, endKey). It reads one run at a time,
// the newest first, and each from beyond the last key of the previous one.
func (l *layers) scanPrepended(stored *view, column Column, startKey, endKey []byte, visit func(key, value []byte) bool) error {
	runs, limit := stored.runs.findRuns(column, startKey)
	if l.hidesStored || l.hasPages() || len(runs) == 0 || !bytes.Equal(limitKey(endKey, limit), endKey) {
		return l.scanRows(stored, column, startKey, endKey, false, visit)
	}
	stored.resumeKey = append(stored.resumeKey[:0], startKey...)
	needsMore := true
	visitRow := func(key, value []byte) bool {
		stored.resumeKey = append(append(stored.resumeKey[:0], key...), 0)
		needsMore = value == nil || visit(key, value)
		return needsMore
	}
	isOneAccount := isInOneAccount(startKey, endKey)
	if isOneAccount {
		stored.probe.setKey(startKey)
		preloaded := stored.findPreloaded(column, startKey)
		runs = runs[min(preloaded.absentCount, len(runs)):]
		if len(runs) > 0 && bytes.Compare(startKey, preloaded.key) <= 0 && bytes.Compare(preloaded.key, endKey) < 0 {
			visitRow(preloaded.key, preloaded.value)
		}
	}
	for index := 0; needsMore && index <= len(runs) && bytes.Compare(stored.resumeKey, endKey) < 0; index++ {
		stored.rowKeys = append(stored.rowKeys[:0], stored.resumeKey...)
		var rows *source
		if keys := (keyInterval{stored.rowKeys, endKey}); index < len(runs) && isOneAccount {
			rows = stored.newAccountSource(&runs[index], keys)
		} else if index < len(runs) {
			rows = stored.newRunSource(&runs[index], keys, nil, false)
		} else if stored.mayHaveBaseRow(column, startKey) {
			rows = stored.newBaseSource(column, keys, false)
		}
		if err := rows.visitRows(visitRow); err != nil {
			return err
		}
	}
	return nil
}

// scanSegment closes stored. needsMore is false if visit has ended the scan, or after an error.
func (l *layers) scanSegment(stored *storedCursor, startKey, endKey []byte, isReverse bool, visit func(key, value []byte) bool) (needsMore bool, err error) {
	defer stored.closeCursor()
	seekKey, direction := startKey, 1
	if isReverse {
		seekKey, direction = endKey, -1
	}
	// The cursors are in ascending order of precedence.
	cursors := [...]cursor{l.frozen.seekCursor(seekKey, isReverse), l.active.seekCursor(seekKey, isReverse)}
	for {
		var key, value []byte
		// sources has a bit for each source that is positioned at key.
		const storedSource = 1 << len(cursors)
		sources := 0
		if stored.isValid() {
			key, sources = stored.getKey(), storedSource
		} else if stored.err != nil {
			return false, stored.err
		}
		for index := range cursors {
			if !cursors[index].isValid() {
				continue
			}
			bufferedKey, bufferedValue := cursors[index].readRow()
			if order := direction * bytes.Compare(bufferedKey, key); sources == 0 || order < 0 {
				key, value, sources = bufferedKey, bufferedValue, 1<<index
			} else if order == 0 {
				value, sources = bufferedValue, sources|1<<index
			}
		}

		if sources == storedSource {
			value = stored.getValue()
		} else if sources == 0 || isReverse && bytes.Compare(key, startKey) < 0 || !isReverse && bytes.Compare(key, endKey) >= 0 {
			return true, nil
		}
		if value != nil && !visit(key, value) {
			return false, nil
		}

		for index := range cursors {
			if sources&(1<<index) != 0 {
				cursors[index].advanceItem(isReverse)
			}
		}
		if sources&storedSource != 0 {
			stored.advanceRow()
		}
	}
}
