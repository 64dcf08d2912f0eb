package storage

import (
	"bytes"
	"fmt"
	"slices"
)

// Span is the new content of [StartKey, EndKey): the outputs of Snapshot.AppendChunk, or none.
type Span struct {
	StartKey, EndKey []byte
	Chunks           [][]byte
}

// ReplaceSpans atomically replaces disjoint spans in all columns, and writes metadata. All spans share
// one sstable per column, so the number of syncs does not depend on their number. The rules of
// Ingestion.Commit apply.
func (e *Engine) ReplaceSpans(spans []Span, metadata []MetadataWrite) error {
	var writers [columnLimit]tableWriter
	for index := range writers {
		writers[index] = e.newTableWriter()
	}
	if err := e.ingestSpans(&writers, spans, metadata); err != nil {
		for index := range writers {
			writers[index].removeFiles()
		}
		return fmt.Errorf("replace spanCount=%d: %w", len(spans), err)
	}
	return nil
}

// ingestSpans takes a writer for each column.
func (e *Engine) ingestSpans(writers *[columnLimit]tableWriter, spans []Span, metadata []MetadataWrite) error {
	counts := countChange{changes: rowCounts{}}
	for _, span := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return bytes.Compare(a.StartKey, b.StartKey) }) {
		counts.cleared = append(counts.cleared, keyInterval{span.StartKey, span.EndKey})
		if err := writeSpan(writers[:], span, &counts); err != nil {
			return fmt.Errorf("startKey=%x endKey=%x: %w", span.StartKey, span.EndKey, err)
		}
	}
	var paths []string
	for index := range writers {
		if err := writers[index].finishFile(); err != nil {
			return err
		}
		paths = append(paths, writers[index].paths...)
	}
	return e.writeFiles(paths, metadata, counts, e.maskSpans(spans...))
}

func writeSpan(writers []tableWriter, span Span, counts *countChange) error {
	counts.base.beginSnapshot(keyInterval{span.StartKey, span.EndKey})
	for _, column := range rangeColumns {
		if err := writers[column].deleteRange(column, span.StartKey, span.EndKey); err != nil {
			return err
		}
	}
	reader := chunkReader{startKey: span.StartKey, endKey: span.EndKey}
	for _, chunk := range span.Chunks {
		if err := reader.readChunk(chunk, func(column Column, pebbleKey, value []byte) error {
			counts.changes.addRow(column, pebbleKey[1:])
			counts.base.addRow(column, pebbleKey[1:])
			return writers[column].addRow(pebbleKey, value)
		}); err != nil {
			return err
		}
	}
	return nil
}
