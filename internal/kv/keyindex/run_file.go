package keyindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
)

// A run file holds the blocks, the fences and a footer: eight fields of 8 bytes (version, store ID, checksum
// seed, coverage and period ID), then the checksum of fences and fields. The file's size gives the number of blocks.
const (
	formatVersion = 1
	// rebuiltVersion has the same layout, and marks a run with isRebuilt.
	rebuiltVersion = 2
	fenceSize      = 4
	footerSize     = 8*8 + 4
	// syncBlockCount bounds the unsynced blocks of a file, which would delay the syncs of the Raft log.
	syncBlockCount = 256
)

var errDamaged = errors.New("key index file is damaged")

// runFile is the file of a run. All its methods are safe on any goroutine.
type runFile struct {
	path string
	// seed plus a block's index seeds the checksum of that block.
	seed      uint32
	isDamaged atomic.Bool

	mutex sync.RWMutex
	// handle is open only for the base of a partition, because other runs are always resident.
	handle vfs.File
}

// readBlock marks the file as damaged after any error but fs.ErrClosed.
func (f *runFile) readBlock(index int, buffer *block) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.handle == nil {
		return fs.ErrClosed
	}
	_, err := f.handle.ReadAt(buffer[:], int64(index)*blockSize)
	if err == nil && buffer.hasValidChecksum(f.seed+uint32(index)) {
		return nil
	}
	f.isDamaged.Store(true)
	return fmt.Errorf("read path=%q block_index=%d: %w", f.path, index, cmp.Or(err, errDamaged))
}

// prefetchBlocks starts to read blocks, so that several reads are in flight without a thread each.
func (f *runFile) prefetchBlocks(index, count int) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.handle != nil {
		_ = f.handle.Prefetch(int64(index)*blockSize, int64(count)*blockSize) // readBlock reports a failure.
	}
}

func (f *runFile) closeHandle() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.handle != nil {
		_ = f.handle.Close() // The handle is read-only.
		f.handle = nil
	}
}

// directory holds the run files of one store. Its methods block.
type directory struct {
	fs      vfs.FS
	path    string
	storeID uint64
}

func (d directory) syncPath(path string) error {
	handle, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// removeFiles deletes the files of runs, in order.
func (d directory) removeFiles(runs []*run) (err error) {
	for _, removed := range runs {
		removed.file.closeHandle()
		if removeErr := d.fs.Remove(removed.file.path); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return errors.Join(err, d.syncPath(d.path))
}

// openRun returns the run at path, with an open handle and without resident blocks.
func (d directory) openRun(path string) (_ *run, err error) {
	handle, err := d.fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("open path=%q: %w", path, errors.Join(err, handle.Close()))
		}
	}()
	info, err := handle.Stat()
	if err != nil {
		return nil, err
	}
	blockCount := (info.Size() - footerSize) / (blockSize + fenceSize)
	if info.Size() != blockCount*(blockSize+fenceSize)+footerSize {
		return nil, errDamaged
	}
	tail := make([]byte, blockCount*fenceSize+footerSize)
	if _, err := handle.ReadAt(tail, blockCount*blockSize); err != nil {
		return nil, err
	}
	opened := &run{fences: make([]uint32, blockCount), file: &runFile{path: path, handle: handle}}
	for index := range opened.fences {
		opened.fences[index] = binary.BigEndian.Uint32(tail[index*fenceSize:])
	}
	footer := codec.NewReader(tail[blockCount*fenceSize:])
	version, storeID := footer.ReadUint64(), footer.ReadUint64()
	opened.file.seed = uint32(footer.ReadUint64())
	opened.coverage = coverage{span{footer.ReadUint64(), footer.ReadUint64()}, footer.ReadUint64(), footer.ReadUint64()}
	opened.periodID = footer.ReadUint64()
	if binary.BigEndian.Uint32(footer.ReadRest()) != crc32.Checksum(tail[:len(tail)-4], castagnoliTable) {
		return nil, errDamaged
	}
	if opened.isRebuilt = version == rebuiltVersion; opened.isRebuilt {
		version = formatVersion
	}
	if version != formatVersion || storeID != d.storeID {
		return nil, fmt.Errorf("%w: it has version=%d store_id=%d", errDamaged, version, storeID)
	}
	return opened, nil
}

// loadBlocks makes a result of openRun resident.
func (r *run) loadBlocks() error {
	r.file.prefetchBlocks(0, len(r.fences))
	blocks := make([]*block, len(r.fences))
	for index := range blocks {
		blocks[index] = new(block)
		if err := r.file.readBlock(index, blocks[index]); err != nil {
			return err
		}
	}
	r.blocks = blocks
	return nil
}

// runWriter writes one run file. Its methods block.
type runWriter struct {
	directory directory
	file      *runFile
	output    vfs.File
	encoder   runEncoder
	// residentBlocks collects the written blocks if keepsBlocks is set.
	keepsBlocks    bool
	residentBlocks []*block
	blockCount     int
	buffer         []byte
	isRebuilt      bool
}

func (d directory) newRunWriter(fileID uint64, keepsBlocks bool) *runWriter {
	file := &runFile{path: d.fs.PathJoin(d.path, fmt.Sprintf("%016x.run", fileID)), seed: uint32(fileID)}
	return &runWriter{directory: d, file: file, keepsBlocks: keepsBlocks}
}

func (w *runWriter) createFile() (err error) {
	d := w.directory
	if err := errors.Join(d.fs.MkdirAll(d.path, 0o700), d.syncPath(d.fs.PathDir(d.path))); err != nil {
		return err
	}
	w.output, err = d.fs.Create(w.file.path, vfs.WriteCategoryUnspecified)
	return err
}

func (w *runWriter) writePrefixes(prefixes []uint64) error {
	w.encoder.addPrefixes(prefixes...)
	eventloop.YieldToJobs()
	return w.writeBlocks()
}

func (w *runWriter) writeBlocks() error {
	previousCount := w.blockCount
	w.buffer = w.buffer[:0]
	for _, encoded := range w.encoder.blocks {
		encoded.setChecksum(w.file.seed + uint32(w.blockCount))
		if w.buffer, w.blockCount = append(w.buffer, encoded[:]...), w.blockCount+1; w.keepsBlocks {
			w.residentBlocks = append(w.residentBlocks, encoded)
		}
	}
	w.encoder.blocks = nil
	if _, err := w.output.Write(w.buffer); err != nil || w.blockCount/syncBlockCount == previousCount/syncBlockCount {
		return err
	}
	return w.output.SyncData()
}

// finishFile makes the file durable. A file without its footer is deleted at the next start.
func (w *runWriter) finishFile(covered coverage, periodID uint64) (*run, error) {
	finished := w.encoder.finishRun(covered)
	if err := w.writeBlocks(); err != nil {
		return nil, err
	}
	finished.blocks, finished.file, finished.periodID = w.residentBlocks, w.file, periodID
	var tail []byte
	for _, fence := range finished.fences {
		tail = binary.BigEndian.AppendUint32(tail, fence)
	}
	d, version := w.directory, uint64(formatVersion)
	if finished.isRebuilt = w.isRebuilt; w.isRebuilt {
		version = rebuiltVersion
	}
	for _, field := range []uint64{version, d.storeID, uint64(w.file.seed), covered.start, covered.end, covered.firstPeriod, covered.periodCount, periodID} {
		tail = codec.AppendUint64(tail, field)
	}
	_, err := w.output.Write(binary.BigEndian.AppendUint32(tail, crc32.Checksum(tail, castagnoliTable)))
	err = errors.Join(err, w.output.Sync(), w.output.Close(), d.syncPath(d.path))
	if w.output = nil; err == nil && covered.firstPeriod == 0 {
		w.file.handle, err = d.fs.Open(w.file.path, vfs.RandomReadsOption)
	}
	return finished, err
}

func (w *runWriter) discardFile() (err error) {
	if w.output != nil {
		err = w.output.Close()
	}
	return errors.Join(err, w.directory.removeFiles([]*run{{file: w.file}}))
}
