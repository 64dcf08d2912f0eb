// Package raftlog is the append-only log that all Raft groups of a store share. It stores opaque
// batches in numbered, preallocated segment files, with one sync per batch. Recovery distinguishes
// a torn batch, which it drops, from a damaged one, of which it reports the lost bytes.
//
// # Invariants
//
//  1. A batch is written and synced before the next one starts, so only the last batch can be torn.
//  2. Valid sectors are synced two pages beyond a batch before it is written, so a power loss leaves no invalid sector.
//  3. A batch is dropped as torn only if one of its sectors has the valid stamp of another write. An invalid sector is damage.
//  4. The two manifests of a batch share no page.
package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt reports a loss of unknown extent: both manifests of a batch, both headers of a segment,
// or a missing or truncated segment.
var ErrCorrupt = errors.New("raft log is corrupt")

const (
	// maxSpareSegments bounds the released files that are kept for recycling.
	maxSpareSegments = 12
	// maxGrowthBytes bounds the filler that Append adds to a segment that was not preallocated.
	maxGrowthBytes = 512 << 10
	// maxRetainedBufferBytes bounds the write buffer that is kept between batches.
	maxRetainedBufferBytes = 8 << 20
)

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the total size of batches at which the log moves to a new segment. A batch may exceed it.
	SegmentBytes int64
}

func (o Options) getEndOffset() int64 { return firstBatchOffset + o.SegmentBytes }

// Log is not safe for concurrent use, except that Prepare may run beside the other methods.
type Log struct {
	options   Options
	directory vfs.File
	buffer    pageBuffer

	// Only Prepare uses these fields after Open. Segments below durableFirst are never replayed,
	// and spareNames are their files.
	durableFirst uint64
	spareNames   []string

	// mutex guards the fields below, and is never held during I/O. Only Append changes current
	// and offset, so it reads them without the mutex.
	mutex   sync.Mutex
	current *segment
	offset  int64
	// next, if not nil, is the durable and empty successor of current.
	next           *segment
	isCreatingNext bool
	// first is the argument of the latest Truncate, and preparedFirst its value at the latest Prepare.
	first, preparedFirst uint64
	failure              error
}

// Append writes one batch and syncs it. manifest and body are each the concatenation of their parts.
// The manifest is stored twice, so it survives the loss of any one page. After an error, every later
// call fails.
func (l *Log) Append(manifest, body [][]byte) error {
	layout := batchLayout{countBytes(manifest), countBytes(body)}
	if size := layout.manifestBytes + layout.bodyBytes; size > MaxBatchBytes {
		return l.recordFailure(fmt.Errorf("append batch: size=%d exceeds limit=%d", size, MaxBatchBytes))
	}
	if err := l.recordFailure(nil); err != nil {
		return err
	}
	writeBytes := layout.countPages() * pageBytes
	end := l.offset + int64(writeBytes)

	// The batch that ends a segment says so, and its successor is durable first. Recovery can
	// therefore detect a missing last segment. While Prepare is busy the segment just grows.
	var next *segment
	if end >= l.options.getEndOffset() {
		var err error
		if next, err = l.ensureNextSegment(l.createEmptySegment); err != nil {
			return err
		}
	}
	if err := l.reserveSpace(end); err != nil {
		return l.recordFailure(err)
	}

	output := l.buffer.getPages(writeBytes)
	stamp{
		segment: uint32(l.current.number), firstPage: uint32(l.offset / pageBytes), pageCount: uint32(layout.countPages()),
		endsSegment: next != nil, contentChecksum: layout.encodeContent(output, manifest, body),
	}.stampSectors(output, l.offset)
	err := l.current.writeAndSync(output, l.offset)
	if writeBytes > maxRetainedBufferBytes {
		l.buffer = nil
	}
	if err != nil {
		return l.recordFailure(err)
	}

	previous := l.current
	l.mutex.Lock()
	l.offset = end
	if next != nil {
		l.current, l.next, l.offset = next, nil, firstBatchOffset
	}
	l.mutex.Unlock()
	if next != nil {
		return l.recordFailure(previous.file.Close())
	}
	return nil
}

// reserveSpace makes durable, validly stamped sectors extend minBatchBytes beyond end before a batch
// is written up to end. A crash can then leave neither an invalid sector in or after the batch, nor a
// file that ends there, so recovery can take both for damage.
func (l *Log) reserveSpace(end int64) error {
	if end+minBatchBytes <= l.current.fileBytes {
		return nil
	}
	// Growing in steps spares most batches this second sync.
	stepBytes := max(0, min(l.offset, maxGrowthBytes, l.options.getEndOffset()-end))
	return l.current.writeFiller(&l.buffer, l.current.fileBytes, end+minBatchBytes+stepBytes)
}

// recordFailure keeps err if it is the first failure, and returns the first failure.
func (l *Log) recordFailure(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil && err != nil {
		l.failure = fmt.Errorf("raft log directory=%q: %w", l.options.Directory, err)
	}
	return l.failure
}

// ensureNextSegment returns the successor of the current segment, calling create if there is
// none. It returns nil if another goroutine is creating it.
func (l *Log) ensureNextSegment(create func(number uint64) (*segment, error)) (*segment, error) {
	l.mutex.Lock()
	next, number := l.next, l.current.number+1
	if next != nil || l.isCreatingNext {
		l.mutex.Unlock()
		return next, nil
	}
	l.isCreatingNext = true
	l.mutex.Unlock()

	next, err := create(number)
	if err != nil {
		// isCreatingNext stays set, because the file may exist and must not be created again.
		return nil, l.recordFailure(fmt.Errorf("create segment=%d: %w", number, err))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.next, l.isCreatingNext = next, false
	return next, nil
}

// GetSegment returns the number of the current segment. Later batches go to it or to higher ones.
func (l *Log) GetSegment() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current.number
}

// Truncate releases the segments below segment. It does no I/O; Prepare deletes or recycles their
// files. After a crash, a suffix of the released segments may be replayed again.
func (l *Log) Truncate(segment uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.first = max(l.first, min(segment, l.current.number))
}

// NeedsPrepare reports whether Prepare has work.
func (l *Log) NeedsPrepare() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure == nil && (l.first > l.preparedFirst || l.needsNextSegment())
}

// needsNextSegment waits for a half-full segment, so that an idle log stays small. The caller
// holds the mutex.
func (l *Log) needsNextSegment() bool {
	return l.next == nil && !l.isCreatingNext && l.offset >= l.options.getEndOffset()/2
}

// Prepare does the slow file work that keeps Append fast: it readies the next segment and disposes
// of released ones. Append works without it. One call at a time, and none during Close.
func (l *Log) Prepare() error {
	l.mutex.Lock()
	first, needsNext, err := l.first, l.needsNextSegment(), l.failure
	l.preparedFirst = first
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := l.releaseSegments(first); err != nil {
		return l.recordFailure(fmt.Errorf("release segments below segment=%d: %w", first, err))
	}
	if needsNext {
		if _, err := l.ensureNextSegment(l.createPreallocatedSegment); err != nil {
			return err
		}
	}
	return l.recordFailure(l.removeExcessSpares())
}

// Close closes the files. Later calls of Append and Prepare fail.
func (l *Log) Close() error {
	if l.directory == nil {
		return nil
	}
	_ = l.recordFailure(fs.ErrClosed)
	err := l.directory.Close()
	l.directory = nil
	for _, segment := range []*segment{l.current, l.next} {
		if segment != nil {
			err = errors.Join(err, segment.file.Close())
		}
	}
	return err
}
