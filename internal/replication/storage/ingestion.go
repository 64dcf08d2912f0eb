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
//
// The rows of accounts become one run per column instead. In the base they would have no resident filters and indexes.
type Ingestion struct {
	chunkReader
	writer tableWriter
	// The current sstable holds column from fileStartKey.
	column       Column
	fileStartKey []byte
	failure      error
	// runs has an ID for each column that becomes a run.
	runs [columnLimit]run
}

// NewIngestion starts staging a replacement for [startKey, endKey). It does no I/O.
func (e *Engine) NewIngestion(startKey, endKey []byte) *Ingestion {
	ingestion := &Ingestion{
		writer: tableWriter{engine: e}, chunkReader: chunkReader{startKey: bytes.Clone(startKey), endKey: bytes.Clone(endKey)}, column: ColumnData,
	}
	ingestion.fileStartKey = ingestion.startKey
	if region, regionEnd := findRegion(ColumnData, startKey); region == accountRegion && bytes.Compare(endKey, regionEnd) <= 0 {
		for _, column := range dataColumns {
			ingestion.runs[column].id = e.lastRunID.Add(1)
		}
	}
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
	if i.writer.isRun = i.runs[column].id != 0; i.writer.isRun {
		return i.addRunRow(pebbleKey[1:], value)
	}
	if i.writer.isFileFull() {
		if err := i.finishFile(pebbleKey[1:]); err != nil {
			return err
		}
	}
	return i.writer.addRow(pebbleKey, value)
}

func (i *Ingestion) addRunRow(key, value []byte) error {
	if i.writer.isFileFull() {
		if err := i.finishRunFile(); err != nil {
			return err
		}
	}
	return i.writer.addRunRow(i.runs[i.column].id, key, value)
}

func (i *Ingestion) finishRunFile() error {
	previousBytes := i.writer.writtenBytes
	err := i.writer.finishFile()
	i.runs[i.column].byteCount += i.writer.writtenBytes - previousBytes
	return err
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
		if i.runs[i.column].id != 0 {
			if err := i.finishRunFile(); err != nil {
				return err
			}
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
	return i.writer.engine.writeFiles(i.writer.paths, metadata, i.changeRuns)
}

// changeRuns masks the span, and then adds the new runs. Runs with higher IDs may have been flushed while they were staged.
func (i *Ingestion) changeRuns(list *runList) bool {
	engine := i.writer.engine
	isChanged := engine.maskSpans(Span{StartKey: i.startKey, EndKey: i.endKey})(list)
	for _, column := range dataColumns {
		if added := i.runs[column]; added.byteCount > 0 {
			added.sequence, isChanged = engine.lastRunID.Add(1), true
			list.getFamily(familyID{column, accountRegion}).replaceRuns(nil, added)
		}
	}
	return isChanged
}

// Abort deletes the staged files. It does nothing after Commit.
func (i *Ingestion) Abort() { i.writer.engine.releaseResource(i) }
