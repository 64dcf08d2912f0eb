package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

var errIngestionEnded = errors.New("ingestion was committed or aborted")

// Ingestion stages a snapshot in temporary files. One goroutine at a time may use it.
//
// Each sstable carries a range deletion for its share of the span. Pebble gives all keys of an
// ingested sstable one sequence number, so the deletion hides only the older rows.
//
// The rows of hot accounts become one run per column instead. In the base they would have no resident filters and indexes.
type Ingestion struct {
	chunkReader
	writer tableWriter
	// The current sstable holds column from fileStartKey.
	column       Column
	fileStartKey []byte
	failure      error
	// runs is in key order.
	runs         []stagedRun
	baseSuffixes suffixBounds
	counts       rowCounts
	base         baseChange
}

type stagedRun struct {
	*runWriter
	family familyID
}

// NewIngestion starts staging a replacement for [startKey, endKey). It does no I/O.
func (e *Engine) NewIngestion(startKey, endKey []byte) *Ingestion {
	ingestion := &Ingestion{
		writer: e.newTableWriter(), chunkReader: chunkReader{startKey: bytes.Clone(startKey), endKey: bytes.Clone(endKey)}, column: ColumnData, counts: rowCounts{},
	}
	ingestion.fileStartKey = ingestion.startKey
	ingestion.base.beginSnapshot(keyInterval{ingestion.startKey, ingestion.endKey})
	e.resources.Store(ingestion, func() {
		ingestion.writer.removeFiles()
		for _, staged := range ingestion.runs {
			staged.tables.removeFiles()
		}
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
	key := pebbleKey[1:]
	i.counts.addRow(column, key)
	switch region, _ := findRegion(column, key); region {
	case accountRegion:
		return i.addRunRow(familyID{column, region}, key, value)
	case archivedAccountRegion:
		i.baseSuffixes.addKey(key, measureAccountKey(key))
	}
	if i.base.addRow(column, key); i.writer.isFileFull() {
		if err := i.finishFile(key); err != nil {
			return err
		}
	}
	return i.writer.addRow(pebbleKey, value)
}

func (i *Ingestion) addRunRow(id familyID, key, value []byte) error {
	if engine := i.writer.engine; len(i.runs) == 0 || i.runs[len(i.runs)-1].family != id {
		i.runs = append(i.runs, stagedRun{engine.newRunWriter(engine.lastRunID.Add(1), filterPolicy), id})
	}
	return i.runs[len(i.runs)-1].addRow(key, value)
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
	i.writer.paths, i.runs = nil, nil // Pebble has removed the files.
	return nil
}

func (i *Ingestion) ingestFiles(metadata []MetadataWrite) error {
	if i.failure != nil {
		return i.failure
	}
	if err := i.advanceToColumn(columnLimit); err != nil {
		return err
	}
	paths := slices.Clone(i.writer.paths)
	for _, staged := range i.runs {
		if err := staged.finishFile(); err != nil {
			return err
		}
		paths = append(paths, staged.tables.paths...)
	}
	return i.writer.engine.writeFiles(paths, metadata, countChange{[]keyInterval{{i.startKey, i.endKey}}, i.counts, i.base}, i.changeRuns)
}

// changeRuns masks the span, and then adds the new runs. Runs with higher IDs may have been flushed while they were staged.
func (i *Ingestion) changeRuns(list *runList) bool {
	engine := i.writer.engine
	isChanged := engine.maskSpans(Span{StartKey: i.startKey, EndKey: i.endKey})(list)
	for _, staged := range i.runs {
		added := run{id: staged.runID, sequence: engine.lastRunID.Add(1)}
		added.addOutput(staged.runWriter)
		list.getFamily(staged.family).replaceRuns(nil, added)
	}
	if i.baseSuffixes != (suffixBounds{}) && i.baseSuffixes != unknownSuffixBounds {
		list.baseSpans.addSpan(baseSpan{keyInterval{i.startKey, i.endKey}, i.baseSuffixes})
		isChanged = true
	}
	return isChanged || len(i.runs) > 0
}

// Abort deletes the staged files. It does nothing after Commit.
func (i *Ingestion) Abort() { i.writer.engine.releaseResource(i) }
