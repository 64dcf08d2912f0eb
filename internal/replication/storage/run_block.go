package storage

import (
	"bytes"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// This file reads the blocks of a run's sstables without the block cache. Whatever fails here is repeated
// through Pebble, which reports any damage.

// sharedReader keeps an sstable open until its file is removed or the Engine is closed.
type sharedReader struct {
	mutex sync.RWMutex
	// reader is nil while the file is closed.
	reader *sstable.Reader
	file   vfs.File
}

// openSharedReader registers the reader before it opens path, so that a concurrent removal closes it.
func (e *Engine) openSharedReader(path string) (shared *sharedReader, err error) {
	shared = &sharedReader{}
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if existing, exists := e.files.readers.LoadOrStore(path, shared); exists {
		return existing.(*sharedReader), nil
	}
	if shared.file, err = e.options.FS.Open(path, vfs.RandomReadsOption); err == nil {
		shared.reader, err = e.newTableReader(shared.file)
	}
	if err != nil {
		e.files.readers.Delete(path)
	}
	return shared, err
}

func (f *retainingFS) closeReader(path any) {
	if removed, exists := f.readers.LoadAndDelete(path); exists {
		shared := removed.(*sharedReader)
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		if shared.reader != nil {
			_ = shared.reader.Close() // The file was only read.
			shared.reader = nil
		}
	}
}

// readBlocks returns the stored bytes of consecutive blocks, in buffer if it is large enough.
func (s *sharedReader) readBlocks(buffer []byte, blocks []indexEntry) ([]byte, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.reader == nil {
		return buffer, fs.ErrClosed
	}
	offset, byteCount := locateBlocks(blocks)
	buffer = slices.Grow(buffer[:0], int(byteCount))[:byteCount]
	_, err := s.file.ReadAt(buffer, offset)
	return buffer, err
}

func (s *sharedReader) prefetchBlocks(blocks []indexEntry) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.reader != nil {
		_ = s.file.Prefetch(locateBlocks(blocks)) // The read reports any failure.
	}
}

func locateBlocks(blocks []indexEntry) (offset, byteCount int64) {
	last := blocks[len(blocks)-1]
	return int64(blocks[0].offset), int64(last.offset-blocks[0].offset) + int64(last.length) + block.TrailerLen
}

// decodeBlock verifies the block with which stored starts, and returns its content, which aliases stored or scratch.
func decodeBlock(stored []byte, location indexEntry, scratch *[]byte) (content []byte, err error) {
	if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, stored, block.Handle{Offset: uint64(location.offset), Length: uint64(location.length)}); err != nil {
		return nil, err
	}
	switch compression := block.CompressionIndicator(stored[location.length]); compression {
	case block.NoCompressionIndicator:
		return stored[:location.length], nil
	case block.SnappyCompressionIndicator:
		*scratch, err = s2.Decode((*scratch)[:cap(*scratch)], stored[:location.length])
		return *scratch, err
	default:
		return nil, fmt.Errorf("block at offset=%d has compression=%d", location.offset, compression)
	}
}

// readBlock allocates the result.
func (s *sharedReader) readBlock(handle block.Handle) ([]byte, error) {
	location := indexEntry{offset: uint32(handle.Offset), length: uint32(handle.Length)}
	stored, err := s.readBlocks(nil, []indexEntry{location})
	if err != nil {
		return nil, err
	}
	return decodeBlock(stored, location, new([]byte))
}

func (s *sharedReader) readLayout() (*sstable.Layout, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.reader == nil {
		return nil, fs.ErrClosed
	}
	return s.reader.Layout()
}

// indexEntry locates a data block. The keyspace.GetKeyPrefix of its rows is at most separator, and that of later rows at least.
type indexEntry struct {
	separator      uint64
	offset, length uint32
}

const indexEntryBytes = 16

// loadIndex returns a residentTable without its filter.
func (e *Engine) loadIndex(runID uint64, path string) (*residentTable, error) {
	reader, err := e.openSharedReader(path)
	if err != nil {
		return nil, err
	}
	layout, err := reader.readLayout()
	if err != nil {
		return nil, err
	}
	if layout.Footer.Offset > math.MaxUint32 {
		return nil, fmt.Errorf("path=%q has size=%d, which exceeds the offsets of an index", path, layout.Footer.Offset)
	}
	table := &residentTable{reader: reader, index: make([]indexEntry, 0, len(layout.Data))}
	table.filterHandle, _ = layout.FilterByName(getFilterBlockName(runID))
	for _, indexHandle := range layout.Index {
		var entries rowblk.Iter
		content, err := reader.readBlock(indexHandle)
		if err == nil {
			err = initBlockIterator(&entries, content)
		}
		if err != nil {
			return nil, err
		}
		for entry := entries.First(); entry != nil; entry = entries.Next() {
			handle, _ := block.DecodeHandle(entry.InPlaceValue())
			table.index = append(table.index, indexEntry{abbreviateKey(runID, entry.K.UserKey), uint32(handle.Offset), uint32(handle.Length)})
		}
	}
	return table, nil
}

// abbreviateKey maps Pebble keys to integers in the same order. Within the run that is the prefix of the row's key.
func abbreviateKey(runID uint64, pebbleKey []byte) uint64 {
	if keyRunID, key, _ := cutRunKey(pebbleKey); keyRunID == runID {
		return keyspace.GetKeyPrefix(key)
	}
	if bytes.Compare(pebbleKey, appendRunKey(nil, runID, nil)) < 0 {
		return 0
	}
	return math.MaxUint64
}

var blockComparer = newComparer()

func initBlockIterator(values *rowblk.Iter, content []byte) error {
	return values.Init(blockComparer.Compare, blockComparer.ComparePointSuffixes, blockComparer.Split, content, sstable.NoTransforms)
}
