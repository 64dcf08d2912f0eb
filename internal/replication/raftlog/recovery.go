package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// initialSegment is the first segment of a log that has no marker file.
const initialSegment = 1

// Open opens or creates the log and calls replay for each batch, in order. replay owns its argument.
// A torn last batch is dropped, and a damaged batch is replayed. Every replayed batch is durable when
// Open returns. The caller must exclude other processes from the directory.
func Open(options Options, replay func(Batch) error) (*Log, error) {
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
	return syncDirectory(fileSystem, parent)
}

func syncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (l *Log) recoverState(replay func(Batch) error) error {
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
	last, err := l.scanDirectory(l.options.FS.Remove)
	if err != nil {
		return err
	}
	if last == 0 && l.first == initialSegment {
		l.offset = firstBatchOffset
		l.current, err = l.createEmptySegment(initialSegment)
		return err
	}
	if err := l.replaySegments(last, replay); err != nil {
		return err
	}
	return l.removeExcessSpares()
}

// scanDirectory finds the first segment and the spares, and visits leftover files. It returns
// the highest segment number, or zero.
func (l *Log) scanDirectory(visitLeftover func(path string) error) (last uint64, err error) {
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
			if err := visitLeftover(l.getPath(name)); err != nil {
				return 0, err
			}
		}
	}
	l.durableFirst, l.preparedFirst = l.first, l.first
	return last, nil
}

// segmentImage is the content of a segment file.
type segmentImage struct {
	segmentHeader
	data []byte
}

// readSegmentPrefix reads up to maxBytes of a segment of any format version.
func (l *Log) readSegmentPrefix(number uint64, maxBytes int64) (image segmentImage, err error) {
	file, err := l.options.FS.Open(l.getPath(formatName(number, segmentSuffix)))
	if errors.Is(err, fs.ErrNotExist) {
		return image, fmt.Errorf("%w: segment=%d is missing", ErrCorrupt, number)
	} else if err != nil {
		return image, err
	}
	info, err := file.Stat()
	if err == nil {
		image.data = make([]byte, min(info.Size(), maxBytes))
		err = readPages(file, image.data)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return image, fmt.Errorf("read segment=%d: %w", number, err)
	}
	image.segmentHeader, err = decodeSegmentHeader(image.data, number)
	return image, err
}

// readPages fills data from the start of file. A page that the disk cannot read becomes zeros, and so
// damage. Two consecutive ones are an error instead, because the whole device may be failing temporarily.
func readPages(file vfs.File, data []byte) error {
	if _, err := io.ReadFull(file, data); !errors.Is(err, syscall.EIO) {
		return err
	}
	var previousErr error
	for offset := 0; offset < len(data); offset += pageBytes {
		page := data[offset:min(offset+pageBytes, len(data))]
		_, err := file.ReadAt(page, int64(offset))
		if err != nil && (previousErr != nil || !errors.Is(err, syscall.EIO)) {
			return err
		}
		if previousErr = err; err != nil {
			clear(page)
		}
	}
	return nil
}

func (l *Log) readSegment(number uint64, version uint32) (segmentImage, error) {
	image, err := l.readSegmentPrefix(number, math.MaxInt64)
	if err == nil && image.version != version {
		err = fmt.Errorf("segment=%d has unsupported format version=%d, expected %d", number, image.version, version)
	}
	return image, err
}

// hasBatchFrom reports whether any sector belongs to a batch that starts at or after start.
func (s segmentImage) hasBatchFrom(start int) bool {
	for offset := start; offset < len(s.data); offset += sectorBytes {
		if found, isValid := decodeStamp(s.data, offset); isValid && found.segment == uint32(s.number) && int(found.firstPage)*pageBytes >= start {
			return true
		}
	}
	return false
}

// isLastWrite reports whether no batch follows the one at offset of image. last is the highest segment.
func (l *Log) isLastWrite(image segmentImage, offset int, last uint64) (bool, error) {
	if last > image.number+1 || image.hasBatchFrom(offset+pageBytes) {
		return false, nil
	}
	if last == image.number {
		return true, nil
	}
	next, err := l.readSegment(last, formatVersion)
	return !next.hasBatchFrom(firstBatchOffset), err
}

// replaySegments ends the log only where a stale sector proves that no sync of a batch at that offset
// has returned. Invalid sectors prove nothing, so a batch that has only those may be acknowledged.
func (l *Log) replaySegments(last uint64, replay func(Batch) error) error {
	var previous batchImage
	for number := l.first; ; number++ {
		image, err := l.readSegment(number, formatVersion)
		if err != nil {
			return err
		}
		for offset, endsSegment := firstBatchOffset, false; !endsSegment; {
			current, err := image.scanBatch(offset)
			if err != nil {
				return err
			}
			if current.hasStaleSector {
				// A batch is written only after its predecessor is durable. Before another batch, a
				// stale sector is therefore a write that the disk has lost, which is damage.
				if isLast, err := l.isLastWrite(image, offset, last); err != nil {
					return err
				} else if isLast {
					return l.openTail(image, offset, last > number, previous)
				}
			}
			batch, err := current.decodeBatch()
			if err == nil {
				err = replay(batch)
			}
			if err != nil {
				return fmt.Errorf("replay segment=%d offset=%d: %w", number, offset, err)
			}
			previous, offset, endsSegment = current, offset+len(current.data), current.stamp.endsSegment
		}
	}
}

// openTail makes the log ready to append at offset of image.
func (l *Log) openTail(image segmentImage, offset int, hasNext bool, lastBatch batchImage) (err error) {
	if hasNext {
		if l.next, err = l.openSegment(formatName(image.number+1, segmentSuffix), image.number+1); err != nil {
			return err
		}
	}
	if l.current, err = l.openSegment(formatName(image.number, segmentSuffix), image.number); err != nil {
		return err
	}
	l.offset = int64(offset)
	if err := l.rewriteBatch(lastBatch); err != nil {
		return err
	}
	// Filler replaces the latest growth, whose sync may have failed, the holes of an interrupted
	// growth, and a torn batch, which a later torn write could otherwise complete.
	end := min(len(image.data), offset+minBatchBytes+maxGrowthBytes)
	for sectorOffset := end; sectorOffset < len(image.data); sectorOffset += sectorBytes {
		if found, isValid := decodeStamp(image.data, sectorOffset); !isValid || found.segment == uint32(image.number) {
			end = sectorOffset + sectorBytes
		}
	}
	return l.current.writeFiller(new(pageBuffer), l.offset, int64(end))
}

// rewriteBatch makes the last batch durable. A sync is not enough: after a failed sync, Linux
// keeps the unwritten pages readable but marks them clean.
func (l *Log) rewriteBatch(batch batchImage) error {
	if batch.data == nil {
		return nil
	}
	target, err := l.openSegment(formatName(batch.segment, segmentSuffix), batch.segment)
	if err != nil {
		return err
	}
	return errors.Join(target.writeAndSync(batch.data, int64(batch.offset)), target.file.Close())
}
