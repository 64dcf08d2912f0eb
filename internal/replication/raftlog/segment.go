package raftlog

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".log"
	// markerSuffix names an empty file. The highest one holds the number of the first segment.
	markerSuffix    = ".first"
	temporarySuffix = ".tmp"

	zeroFillStepBytes = 1 << 20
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
	salt      uint64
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

func formatName(number uint64, suffix string) string { return fmt.Sprintf("%016d%s", number, suffix) }

func (l *Log) getPath(name string) string { return l.options.FS.PathJoin(l.options.Directory, name) }

func (l *Log) openSegment(name string, number, salt uint64) (*segment, error) {
	file, err := l.options.FS.OpenReadWrite(l.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{file: file, number: number, salt: salt, fileBytes: info.Size()}, nil
}

func (l *Log) createEmptySegment(number uint64) (*segment, error) {
	return l.createSegment(formatName(number, temporarySuffix), number, 0)
}

func (l *Log) createPreallocatedSegment(number uint64) (*segment, error) {
	name := formatName(number, temporarySuffix)
	if len(l.spareNames) > 0 {
		name, l.spareNames = l.spareNames[0], l.spareNames[1:]
	}
	return l.createSegment(name, number, l.options.SegmentBytes)
}

// createSegment turns sourceName, a new or spare file, into a durable segment of at least
// minBytes. The file gets its final name only after its header is durable.
func (l *Log) createSegment(sourceName string, number uint64, minBytes int64) (_ *segment, err error) {
	var random [8]byte
	_, _ = rand.Read(random[:]) // Never fails.
	// The salt is nonzero, so that zeros are not a batch header.
	created, err := l.openSegment(sourceName, number, binary.BigEndian.Uint64(random[:])|1)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, created.file.Close())
		}
	}()
	var zeros pageBuffer
	for created.fileBytes < minBytes {
		// Small synced steps keep the device queue short for concurrent appends.
		step := roundUpToPage(int(min(zeroFillStepBytes, minBytes-created.fileBytes)))
		if err := created.writeAndSync(zeros.getPages(step), created.fileBytes&^(pageBytes-1)); err != nil {
			return nil, err
		}
	}
	header := zeros.getPages(2 * pageBytes) // The second page is that of reserveSpace.
	encodeSegmentHeader(header, number, created.salt)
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
