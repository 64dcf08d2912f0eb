package storage

import (
	"bytes"
	"errors"
	"fmt"
)

var errIngestionEnded = errors.New("ingestion was committed or aborted")

// Ingestion stages a snapshot in temporary files. One goroutine at a time may use it.
//
// Each sstable carries a range deletion for its share of the span. Pebble gives all keys of an
// ingested sstable one sequence number, so the deletion hides only the older rows.
type Ingestion struct {
	chunkReader
	writer tableWriter
	// The current sstable holds column from fileStartKey.
	column       Column
	fileStartKey []byte
	failure      error
}

// NewIngestion starts staging a replacement for [startKey, endKey). It does no I/O.
func (e *Engine) NewIngestion(startKey, endKey []byte) *Ingestion {
	ingestion := &Ingestion{
		writer: tableWriter{engine: e}, chunkReader: chunkReader{startKey: bytes.Clone(startKey), endKey: bytes.Clone(endKey)}, column: ColumnData,
	}
	ingestion.fileStartKey = ingestion.startKey
	e.resources.Store(ingestion, func() {
		ingestion.writer.removeFiles()
		ingestion.failure = errIngestionEnded
	})
	return ingestion
}

// AddChunk stages the output of Snapshot.AppendChunk. Chunks must be added in order. After an
// error, Commit fails.
func (i *Ingestion) AddChunk(chunk []byte) error {
	if i.failure == nil {
		i.failure = i.readChunk(chunk, i.addRow)
	}
	if i.failure != nil {
		return fmt.Errorf("stage snapshot startKey=%x endKey=%x: %w", i.startKey, i.endKey, i.failure)
	}
	return nil
}

func (i *Ingestion) addRow(column Column, pebbleKey, value []byte) error {
	if err := i.advanceToColumn(column); err != nil {
		return err
	}
	if i.writer.isFileFull() {
		if err := i.finishFile(pebbleKey[1:]); err != nil {
			return err
		}
	}
	return i.writer.addRow(pebbleKey, value)
}

// finishFile ends the current sstable, whose share of the span ends at endKey.
func (i *Ingestion) finishFile(endKey []byte) error {
	if err := i.writer.deleteRange(i.column, i.fileStartKey, endKey); err != nil {
		return err
	}
	i.fileStartKey = bytes.Clone(endKey)
	return i.writer.finishFile()
}

func (i *Ingestion) advanceToColumn(column Column) error {
	for ; i.column < column; i.column, i.fileStartKey = i.column+1, i.startKey {
		if i.column == columnMetadata {
			continue
		}
		if err := i.finishFile(i.endKey); err != nil {
			return err
		}
	}
	return nil
}

// Commit atomically replaces the span in all columns and writes metadata. Open a new Range after
// it. A Flush that holds rows of the span must be written before it.
func (i *Ingestion) Commit(metadata []MetadataWrite) error {
	defer i.Abort()
	if err := i.ingestFiles(metadata); err != nil {
		return fmt.Errorf("replace startKey=%x endKey=%x: %w", i.startKey, i.endKey, err)
	}
	i.writer.paths = nil // Pebble has removed them.
	return nil
}

func (i *Ingestion) ingestFiles(metadata []MetadataWrite) error {
	if i.failure != nil {
		return i.failure
	}
	if err := i.advanceToColumn(columnLimit); err != nil {
		return err
	}
	engine := i.writer.engine
	return engine.writeFiles(i.writer.paths, metadata, engine.maskSpans(Span{StartKey: i.startKey, EndKey: i.endKey}))
}

// Abort deletes the staged files. It does nothing after Commit.
func (i *Ingestion) Abort() { i.writer.engine.releaseResource(i) }
