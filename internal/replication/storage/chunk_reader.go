package storage

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
)

// chunkReader decodes and validates the successive outputs of Snapshot.AppendChunk for one span.
type chunkReader struct {
	startKey, endKey []byte
	hasVersion       bool
	// lastKey is the Pebble key of the latest row.
	lastKey []byte
}

// readChunk calls visit for each row. pebbleKey is valid during the call.
func (c *chunkReader) readChunk(chunk []byte, visit func(column Column, pebbleKey, value []byte) error) error {
	reader := codec.NewReader(chunk)
	if !c.hasVersion && reader.Len() > 0 {
		if version := reader.ReadUint8(); version != snapshotVersion {
			return fmt.Errorf("unsupported version=%d, expected %d", version, snapshotVersion)
		}
		c.hasVersion = true
	}
	for reader.Len() > 0 {
		column, key, value := Column(reader.ReadUint8()), reader.ReadBytes(), reader.ReadBytes()
		if err := reader.Err(); err != nil {
			return err
		}
		isAscending := c.lastKey == nil || column > Column(c.lastKey[0]) || column == Column(c.lastKey[0]) && bytes.Compare(key, c.lastKey[1:]) > 0
		if !isAscending || !slices.Contains(rangeColumns[:], column) || bytes.Compare(key, c.startKey) < 0 || bytes.Compare(key, c.endKey) >= 0 {
			return fmt.Errorf("%w: column=%d key=%x is out of order or outside the span", codec.ErrMalformed, column, key)
		}
		c.lastKey = appendPebbleKey(c.lastKey[:0], column, key)
		if err := visit(column, c.lastKey, value); err != nil {
			return err
		}
	}
	return nil
}
