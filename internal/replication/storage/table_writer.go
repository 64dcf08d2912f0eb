package storage

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBufferBytes lets the kernel allocate and write large folios. Pebble's own buffer has 4 KiB.
const writeBufferBytes = 256 << 10

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// bufferedWritable implements objstorage.Writable.
type bufferedWritable struct {
	file         vfs.File
	buffer       *bufio.Writer
	isRarelyRead bool
}

func newBufferedWritable(file vfs.File, isRarelyRead bool) *bufferedWritable {
	buffer := writeBuffers.Get().(*bufio.Writer)
	buffer.Reset(file)
	return &bufferedWritable{file, buffer, isRarelyRead}
}

func (w *bufferedWritable) Write(block []byte) error {
	yieldToJobs()
	_, err := w.buffer.Write(block)
	return err
}

func (w *bufferedWritable) Finish() error {
	err := w.buffer.Flush()
	if writeBuffers.Put(w.buffer); err == nil {
		err = w.file.Sync()
	}
	if w.isRarelyRead {
		evictPages(w.file)
	}
	return errors.Join(err, w.file.Close())
}

func (w *bufferedWritable) Abort() { _ = w.file.Close() }

// tableWriter stages ascending rows in a sequence of sstables.
type tableWriter struct {
	engine  *Engine
	options sstable.WriterOptions
	// isRarelyRead keeps the sstables out of the page cache. There they would displace the runs of
	// accounts, and make a virtual machine touch new memory at the rate of its writes.
	isRarelyRead bool
	paths        []string
	// file is nil between sstables. fileBytes is the uncompressed size of its rows.
	file      *sstable.Writer
	fileBytes int
	// writtenBytes is the size of the finished sstables.
	writtenBytes uint64
	// pebbleKey is reused between rows.
	pebbleKey []byte
}

func (e *Engine) newTableWriter() tableWriter {
	return tableWriter{engine: e, options: e.writerOptions}
}

func (w *tableWriter) ensureFile() error {
	if w.file != nil {
		return nil
	}
	options := &w.engine.options
	path := options.FS.PathJoin(options.Directory, stagingDirectoryName, fmt.Sprintf("%d.sst", w.engine.stagedFileCount.Add(1)))
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.paths = append(w.paths, path)
	// Incremental writeback keeps the final sync from delaying the Raft log's.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	w.file = sstable.NewWriter(newBufferedWritable(file, w.isRarelyRead), w.options)
	return nil
}

// addRow adds a row, or a tombstone if value is nil.
func (w *tableWriter) addRow(pebbleKey, value []byte) error {
	if err := w.ensureFile(); err != nil {
		return err
	}
	w.fileBytes += len(pebbleKey) + len(value)
	if value == nil {
		return w.file.Delete(pebbleKey)
	}
	return w.file.Set(pebbleKey, value)
}

// deleteRange hides the rows of [startKey, endKey) in column that precede the ingestion.
func (w *tableWriter) deleteRange(column Column, startKey, endKey []byte) error {
	if err := w.ensureFile(); err != nil {
		return err
	}
	return w.file.DeleteRange(appendPebbleKey(nil, column, startKey), appendPebbleKey(nil, column, endKey))
}

func (w *tableWriter) isFileFull() bool { return w.fileBytes >= targetFileBytes }

// finishFile syncs and closes the current sstable, if any.
func (w *tableWriter) finishFile() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file, w.fileBytes = nil, 0
	if err := file.Close(); err != nil {
		return err
	}
	properties, err := file.Metadata()
	if err == nil {
		w.writtenBytes += properties.Size
	}
	return err
}

// addMetadata adds the writes as an sstable of their own, because damage to it retires the store.
func (w *tableWriter) addMetadata(metadata []MetadataWrite) error {
	metadata = slices.Clone(metadata)
	slices.SortStableFunc(metadata, func(a, b MetadataWrite) int { return bytes.Compare(a.Key, b.Key) })
	var pebbleKey []byte
	for index, write := range metadata {
		if index+1 < len(metadata) && bytes.Equal(write.Key, metadata[index+1].Key) {
			continue
		}
		pebbleKey = appendPebbleKey(pebbleKey[:0], columnMetadata, write.Key)
		if err := w.addRow(pebbleKey, write.Value); err != nil {
			return err
		}
	}
	return w.finishFile()
}

// removeFiles deletes the staged files.
func (w *tableWriter) removeFiles() {
	_ = w.finishFile() // The content is being discarded.
	w.engine.removeFiles(w.paths)
	w.paths = nil
}
