package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io/fs"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file reads the block of an account from a run into a reused buffer. A Pebble iterator would also load an
// index block, and allocate both for the block cache (journal/account-misses.md). Whatever fails here is repeated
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

// readBlock allocates the result if buffers is nil. The caller must release it.
func (s *sharedReader) readBlock(handle block.Handle, kind block.Kind, buffers *block.BufferPool) (block.BufferHandle, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.reader == nil {
		return block.BufferHandle{}, fs.ErrClosed
	}
	return s.reader.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: buffers}, nil, handle, kind, func(*block.Metadata, []byte) error { return nil })
}

func (s *sharedReader) readLayout() (*sstable.Layout, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.reader == nil {
		return nil, fs.ErrClosed
	}
	return s.reader.Layout()
}

// indexEntry locates a data block. Its keys abbreviate to at most separator, and those of later blocks to at least that.
type indexEntry struct {
	separator      uint64
	offset, length uint32
}

const indexEntryBytes = 16

func (e indexEntry) getHandle() block.Handle {
	return block.Handle{Offset: uint64(e.offset), Length: uint64(e.length)}
}

// abbreviateKey maps Pebble keys to integers in the same order. Within the run that is the first 8 bytes of the row's key.
func abbreviateKey(runID uint64, pebbleKey []byte) uint64 {
	var buffer [runPrefixBytes]byte
	runPrefix := appendRunKey(buffer[:0], runID, nil)
	if key, isInRun := bytes.CutPrefix(pebbleKey, runPrefix); isInRun {
		var padded [8]byte
		copy(padded[:], key)
		return binary.BigEndian.Uint64(padded[:])
	}
	if bytes.Compare(pebbleKey, runPrefix) < 0 {
		return 0
	}
	return math.MaxUint64
}

// readIndex returns nil for an sstable whose offsets exceed an indexEntry.
func (s *sharedReader) readIndex(runID uint64, layout *sstable.Layout) ([]indexEntry, error) {
	entries := make([]indexEntry, 0, len(layout.Data))
	for _, indexHandle := range layout.Index {
		buffer, err := s.readBlock(indexHandle, blockkind.SSTableIndex, nil)
		if err != nil {
			return nil, err
		}
		var rows rowblk.Iter
		if err = initBlockIterator(&rows, buffer); err == nil {
			for row := rows.First(); row != nil; row = rows.Next() {
				handle, _ := block.DecodeHandle(row.InPlaceValue())
				entries = append(entries, indexEntry{abbreviateKey(runID, row.K.UserKey), uint32(handle.Offset), uint32(handle.Length)})
			}
		}
		if buffer.Release(); err != nil {
			return nil, err
		}
	}
	if layout.Footer.Offset > math.MaxUint32 {
		return nil, nil
	}
	return entries, nil
}

var blockComparer = newComparer()

func initBlockIterator(rows *rowblk.Iter, buffer block.BufferHandle) error {
	return rows.Init(blockComparer.Compare, blockComparer.ComparePointSuffixes, blockComparer.Split, buffer.BlockData(), sstable.NoTransforms)
}

// findBlock returns the only block that can hold rows of the account of pebbleKey. It fails if several can.
func (t *tableFilter) findBlock(runID uint64, pebbleKey []byte) (handle block.Handle, isUnique bool) {
	index, isSeparator := slices.BinarySearchFunc(t.index, abbreviateKey(runID, pebbleKey), func(entry indexEntry, key uint64) int {
		return cmp.Compare(entry.separator, key)
	})
	if isSeparator || index == len(t.index) || measureFilterPrefix(pebbleKey) < runPrefixBytes+8 {
		return block.Handle{}, false
	}
	return t.index[index].getHandle(), true
}

// blockScanner holds the memory that the scans of a view reuse.
type blockScanner struct {
	buffers block.BufferPool
	rows    rowblk.Iter
}

// blockBufferCount covers a compressed and a decompressed block. Larger blocks replace the buffers.
const blockBufferCount = 2

// scanAccount calls visit for the rows of a run in [lower, upper), which are Pebble keys of one account, until it
// returns false. The value of a tombstone is nil. If isComplete is false, it has visited nothing, and Pebble has to read the run.
func (v *view) scanAccount(runID uint64, lower, upper []byte, visit func(key, value []byte) bool) (isComplete bool) {
	verdict, table := v.filters.findTable(runID, lower)
	if table == nil {
		return verdict == verdictAbsent
	}
	handle, isUnique := table.findBlock(runID, lower)
	if !isUnique {
		return false
	}
	buffer, err := table.reader.readBlock(handle, blockkind.SSTableData, &v.scanner.buffers)
	if err != nil {
		return false
	}
	defer buffer.Release()
	rows := &v.scanner.rows
	if initBlockIterator(rows, buffer) != nil {
		return false
	}
	rows.SetHasValuePrefix(true)
	for row := rows.SeekGE(lower, 0); row != nil && bytes.Compare(row.K.UserKey, upper) < 0; row = rows.Next() {
		if !visit(row.K.UserKey[runPrefixBytes:], decodeRunValue(row.InPlaceValue())) {
			break
		}
	}
	return true
}
