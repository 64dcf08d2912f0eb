package storage

import (
	"bytes"
	"errors"
	"fmt"
)

// ErrRowMissing reports a snapshot that lacks a permanent row of an older state of its range.
var ErrRowMissing = errors.New("the snapshot lacks a row that no operation deletes")

// RowChecker compares the chunks of a snapshot with older rows of the range. One goroutine at a time may use it, outside the loop.
type RowChecker struct {
	older       *Snapshot
	isPermanent func(column Column, key []byte) bool
	chunks      chunkReader
	// nextKey is the lowest Pebble key that is not checked.
	nextKey []byte
}

// NewRowChecker returns a checker of a snapshot with the span [startKey, endKey), against the present rows of r.
func (r *Range) NewRowChecker(startKey, endKey []byte, isPermanent func(column Column, key []byte) bool) *RowChecker {
	lowerKey, upperKey := r.clipBounds(startKey, endKey)
	return &RowChecker{
		older: r.newSnapshot(rangeColumns[:], lowerKey, upperKey, (*buffer).newView), isPermanent: isPermanent, chunks: chunkReader{startKey: startKey, endKey: endKey},
	}
}

// CheckChunk takes the next output of Snapshot.AppendChunk. It fails with ErrRowMissing, or with the error of a read.
func (c *RowChecker) CheckChunk(chunk []byte, isLast bool) error {
	received := map[string]bool{}
	if err := c.chunks.readChunk(chunk, func(_ Column, pebbleKey, _ []byte) error {
		received[string(pebbleKey)] = true
		return nil
	}); err != nil {
		return err
	}
	checked := keyInterval{c.nextKey, getSuccessor(c.chunks.lastKey)}
	if c.nextKey = checked.end; isLast {
		checked.end = []byte{byte(columnLimit)}
	}
	var pebbleKey []byte
	var missingErr error
	for _, column := range dataColumns {
		keys := checked.clipTo(keyInterval{appendPebbleKey(nil, column, c.older.startKey), appendPebbleKey(nil, column, c.older.endKey)})
		if bytes.Compare(keys.start, keys.end) >= 0 {
			continue
		}
		err := c.older.scanRows(column, keys.start[1:], func(key, _ []byte) bool {
			pebbleKey = appendPebbleKey(pebbleKey[:0], column, key)
			if keys.containsKey(pebbleKey) && !received[string(pebbleKey)] && c.isPermanent(column, key) {
				missingErr = fmt.Errorf("%w: column=%d key=%x", ErrRowMissing, column, key)
			}
			return missingErr == nil && keys.containsKey(pebbleKey)
		})
		if err != nil || missingErr != nil {
			return errors.Join(err, missingErr)
		}
	}
	return nil
}

// Close releases the older rows.
func (c *RowChecker) Close() { c.older.Close() }
