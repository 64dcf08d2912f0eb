package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// initialSegment is the first segment of a log that has no marker file.
const initialSegment = 1

// Open opens or creates the log and calls replay for each batch, in order. replay owns batch.
// A torn last batch is dropped; every replayed batch is durable when Open returns. The caller
// must exclude other processes from the directory.
func Open(options Options, replay func(batch []byte) error) (*Log, error) {
	if options.SegmentBytes <= 0 {
		return nil, fmt.Errorf("open raft log: SegmentBytes=%d must be positive", options.SegmentBytes)
	}
	log := &Log{options: options}
	if err := log.recoverState(replay); err != nil {
		return nil, fmt.Errorf("open raft log directory=%q: %w", options.Directory, errors.Join(err, log.Close()))
	}
	return log, nil
}

// createDirectory creates directory and its missing ancestors durably.
func createDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != directory {
		if err := createDirectory(fileSystem, parent); err != nil {
			return err
		}
	} else if err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := fileSystem.OpenDir(parent)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (l *Log) recoverState(replay func(batch []byte) error) error {
	if err := createDirectory(l.options.FS, l.options.Directory); err != nil {
		return err
	}
	directory, err := l.options.FS.OpenDir(l.options.Directory)
	if err != nil {
		return err
	}
	l.directory = directory
	// A killed process may have left unsynced names, on which recovery is about to depend.
	if err := directory.Sync(); err != nil {
		return err
	}
	last, err := l.scanDirectory()
	if err != nil {
		return err
	}
	if last == 0 && l.first == initialSegment {
		l.offset = pageBytes
		l.current, err = l.createEmptySegment(initialSegment)
		return err
	}
	if err := l.replaySegments(last, replay); err != nil {
		return err
	}
	return l.removeExcessSpares()
}

// scanDirectory finds the first segment and the spares, and removes leftover files. It returns
// the highest segment number, or zero.
func (l *Log) scanDirectory() (last uint64, err error) {
	names, err := l.options.FS.List(l.options.Directory)
	if err != nil {
		return 0, err
	}
	// In descending order the valid marker precedes older markers and released segments.
	slices.Sort(names)
	l.first = initialSegment
	for _, name := range slices.Backward(names) {
		suffix := path.Ext(name)
		number, parseErr := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		switch {
		case parseErr != nil || name != formatName(number, suffix):
		case suffix == segmentSuffix && number < l.first:
			l.spareNames = append(l.spareNames, name)
		case suffix == segmentSuffix:
			last = max(last, number)
		case suffix == markerSuffix && number > l.first:
			l.first = number
		case suffix == markerSuffix || suffix == temporarySuffix:
			if err := l.options.FS.Remove(l.getPath(name)); err != nil {
				return 0, err
			}
		}
	}
	l.durableFirst, l.preparedFirst = l.first, l.first
	return last, nil
}

func (l *Log) readSegment(number uint64) (data []byte, salt uint64, err error) {
	file, err := l.options.FS.Open(l.getPath(formatName(number, segmentSuffix)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, fmt.Errorf("%w: segment=%d is missing", ErrCorrupt, number)
	} else if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil {
		data = make([]byte, info.Size())
		_, err = io.ReadFull(file, data)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, 0, fmt.Errorf("read segment=%d: %w", number, err)
	}
	salt, err = decodeSegmentHeader(data, number)
	return data, salt, err
}

// batchLocation is an encoded batch and its position in the log.
type batchLocation struct {
	segment uint64
	offset  int
	encoded []byte
}

func (l *Log) replaySegments(last uint64, replay func(batch []byte) error) error {
	var lastBatch batchLocation
	for number := l.first; ; number++ {
		data, salt, err := l.readSegment(number)
		if err != nil {
			return err
		}
		for offset, endsSegment := pageBytes, false; !endsSegment; {
			var payload []byte
			var ok bool
			if payload, endsSegment, ok = decodeBatch(data, salt, offset); !ok {
				if isTruncated(data, salt, offset) {
					return fmt.Errorf("%w: segment=%d is truncated to size=%d at the batch at offset=%d", ErrCorrupt, number, len(data), offset)
				}
				// A batch is written only after its predecessor is durable.
				if last > number+1 || containsBatchHeader(data, salt, offset+pageBytes) {
					return newDamageError(number, offset)
				}
				return l.openTail(number, salt, offset, last > number, lastBatch)
			}
			if err := replay(bytes.Clone(payload)); err != nil {
				return fmt.Errorf("replay segment=%d offset=%d: %w", number, offset, err)
			}
			lastBatch = batchLocation{number, offset, data[offset : offset+batchHeaderBytes+len(payload)]}
			offset += roundUpToPage(len(lastBatch.encoded))
		}
	}
}

func newDamageError(number uint64, offset int) error {
	return fmt.Errorf("%w: batch at segment=%d offset=%d is invalid and is not the last", ErrCorrupt, number, offset)
}

// openTail makes the log ready to append at offset of segment number.
func (l *Log) openTail(number, salt uint64, offset int, hasNext bool, lastBatch batchLocation) (err error) {
	if hasNext {
		data, nextSalt, err := l.readSegment(number + 1)
		if err != nil {
			return err
		}
		if containsBatchHeader(data, nextSalt, pageBytes) {
			return newDamageError(number, offset)
		}
		if l.next, err = l.openSegment(formatName(number+1, segmentSuffix), number+1, nextSalt); err != nil {
			return err
		}
	}
	if l.current, err = l.openSegment(formatName(number, segmentSuffix), number, salt); err != nil {
		return err
	}
	l.offset = int64(offset)
	if err := l.rewriteBatch(lastBatch); err != nil {
		return err
	}
	// Erasing the header of a torn batch keeps a later torn write from completing it.
	var zeros pageBuffer
	return l.current.writeAndSync(zeros.getPages(pageBytes), l.offset)
}

// rewriteBatch makes the last batch durable. A sync is not enough: after a failed sync, Linux
// keeps the unwritten pages readable but marks them clean.
func (l *Log) rewriteBatch(batch batchLocation) error {
	if batch.encoded == nil {
		return nil
	}
	target, err := l.openSegment(formatName(batch.segment, segmentSuffix), batch.segment, 0)
	if err != nil {
		return err
	}
	var buffer pageBuffer
	pages := buffer.getPages(roundUpToPage(len(batch.encoded)))
	copy(pages, batch.encoded)
	return errors.Join(target.writeAndSync(pages, int64(batch.offset)), target.file.Close())
}
