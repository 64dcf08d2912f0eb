package raftlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".log"
	// markerSuffix names an empty file. The highest one holds the number of the first segment.
	markerSuffix    = ".first"
	temporarySuffix = ".tmp"

	fillerStepBytes = 1 << 20
)

// pageBuffer is reusable memory for writes.
type pageBuffer []byte

// getPages returns size bytes with unspecified content.
func (b *pageBuffer) getPages(size int) []byte {
	if size > len(*b) {
		*b = make([]byte, size+size/4)
	}
	return (*b)[:size]
}

// segment is a segment file that is open for writing.
type segment struct {
	file      vfs.File
	number    uint64
	fileBytes int64
}

func (s *segment) writeAndSync(data []byte, offset int64) error {
	if _, err := s.file.WriteAt(data, offset); err != nil {
		return fmt.Errorf("write segment=%d offset=%d: %w", s.number, offset, err)
	}
	s.fileBytes = max(s.fileBytes, offset+int64(len(data)))
	if err := s.file.SyncData(); err != nil {
		return fmt.Errorf("sync segment=%d offset=%d: %w", s.number, offset, err)
	}
	return nil
}

// writeFiller durably overwrites the pages that overlap the bytes from start up to end.
func (s *segment) writeFiller(buffer *pageBuffer, start, end int64) error {
	start &^= pageBytes - 1
	output := buffer.getPages(roundUpToPage(int(end - start)))
	clear(output)
	stamp{}.stampSectors(output, start)
	return s.writeAndSync(output, start)
}

func formatName(number uint64, suffix string) string { return fmt.Sprintf("%016d%s", number, suffix) }

func (l *Log) getPath(name string) string { return l.options.FS.PathJoin(l.options.Directory, name) }

func (l *Log) openSegment(name string, number uint64) (*segment, error) {
	file, err := l.options.FS.OpenReadWrite(l.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{file: file, number: number, fileBytes: info.Size()}, nil
}

func (l *Log) createEmptySegment(number uint64) (*segment, error) {
	return l.createSegment(formatName(number, temporarySuffix), number, 0)
}

func (l *Log) createPreallocatedSegment(number uint64) (*segment, error) {
	name := formatName(number, temporarySuffix)
	if len(l.spareNames) > 0 {
		// A power loss can leave a hole in a spare that is being extended. Under this name, Open deletes it.
		if err := l.options.FS.Rename(l.getPath(l.spareNames[0]), l.getPath(name)); err != nil {
			return nil, err
		}
		l.spareNames = l.spareNames[1:]
		if err := l.directory.Sync(); err != nil {
			return nil, err
		}
	}
	return l.createSegment(name, number, l.options.getEndOffset()+minBatchBytes)
}

// createSegment turns sourceName, a new or spare file, into a durable segment of at least
// minBytes. The file gets its final name only after its header is durable. The old sectors of a
// spare serve as filler.
func (l *Log) createSegment(sourceName string, number uint64, minBytes int64) (_ *segment, err error) {
	created, err := l.openSegment(sourceName, number)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, created.file.Close())
		}
	}()
	var buffer pageBuffer
	for created.fileBytes < minBytes {
		// Small synced steps keep the device queue short for concurrent appends.
		if err := created.writeFiller(&buffer, created.fileBytes, min(created.fileBytes+fillerStepBytes, minBytes)); err != nil {
			return nil, err
		}
	}
	header := make([]byte, firstBatchOffset+minBatchBytes)
	for offset := 0; offset < firstBatchOffset; offset += pageBytes {
		segmentHeader{version: formatVersion, number: number}.encodeTo(header[offset:])
	}
	stamp{}.stampSectors(header[firstBatchOffset:], firstBatchOffset) // The invariant of reserveSpace.
	if err := created.writeAndSync(header, 0); err != nil {
		return nil, err
	}
	if err := l.options.FS.Rename(l.getPath(sourceName), l.getPath(formatName(number, segmentSuffix))); err != nil {
		return nil, err
	}
	if err := l.directory.Sync(); err != nil {
		return nil, err
	}
	return created, nil
}

// releaseSegments durably records first as the first segment, and makes the lower ones spares.
func (l *Log) releaseSegments(first uint64) error {
	previous := l.durableFirst
	if first == previous {
		return nil
	}
	marker, err := l.options.FS.Create(l.getPath(formatName(first, markerSuffix)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(marker.Sync(), marker.Close(), l.directory.Sync()); err != nil {
		return err
	}
	for ; l.durableFirst < first; l.durableFirst++ {
		l.spareNames = append(l.spareNames, formatName(l.durableFirst, segmentSuffix))
	}
	if previous == initialSegment {
		return nil
	}
	return l.options.FS.Remove(l.getPath(formatName(previous, markerSuffix)))
}

func (l *Log) removeExcessSpares() error {
	for ; len(l.spareNames) > maxSpareSegments; l.spareNames = l.spareNames[1:] {
		if err := l.options.FS.Remove(l.getPath(l.spareNames[0])); err != nil {
			return err
		}
	}
	return nil
}
