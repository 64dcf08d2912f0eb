package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

const maxScanCredit = 2

// layers is the buffers of one column of a range. Rows in active hide those in frozen, which hide
// those in Pebble.
type layers struct {
	active, frozen *buffer
	// scanCredit is the number of further flushes after which active is ordered with each write.
	// A range that is being scanned would otherwise stall for a large catch-up.
	scanCredit int
	// needsClear means that the next flush deletes the rows in Pebble. hidesStored is set until it has.
	needsClear, hidesStored bool
}

// scanRows merges the layers with iterator over [lower, upper), which are Pebble keys of one
// column. It passes keys without the column to visit. iterator may be nil.
func (l layers) scanRows(iterator *pebble.Iterator, lower, upper []byte, isReverse bool, visit func(key, value []byte) bool) error {
	startKey, endKey := lower[1:], upper[1:]
	seekKey, direction := startKey, 1
	var hasStoredRow bool
	if isReverse {
		seekKey, direction = endKey, -1
	}
	if l.hidesStored {
		iterator = nil
	}
	if iterator != nil {
		iterator.SetBounds(lower, upper)
		hasStoredRow = isReverse && iterator.Last() || !isReverse && iterator.First()
	}
	// The cursors are in ascending order of precedence.
	cursors := [...]cursor{l.frozen.seekCursor(seekKey, isReverse), l.active.seekCursor(seekKey, isReverse)}
	for {
		var key, value []byte
		// sources has a bit for each source that is positioned at key.
		const storedSource = 1 << len(cursors)
		sources := 0
		if hasStoredRow {
			key, sources = iterator.Key()[1:], storedSource
		} else if iterator != nil && iterator.Error() != nil {
			return iterator.Error()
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

		switch {
		case sources == storedSource:
			storedValue, err := iterator.ValueAndErr()
			if err != nil || !visit(key, storedValue) {
				return err
			}
		case sources == 0, isReverse && bytes.Compare(key, startKey) < 0, !isReverse && bytes.Compare(key, endKey) >= 0:
			return nil
		case value != nil && !visit(key, value):
			return nil
		}

		for index := range cursors {
			if sources&(1<<index) != 0 {
				cursors[index].advanceItem(isReverse)
			}
		}
		if sources&storedSource != 0 {
			if isReverse {
				hasStoredRow = iterator.Prev()
			} else {
				hasStoredRow = iterator.Next()
			}
		}
	}
}
