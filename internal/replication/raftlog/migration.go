package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
)

const (
	// A migration writes the directory with temporarySuffix, and commits by renaming it to migratedSuffix.
	migratedSuffix = ".migrated"
	// format1HeaderBytes covers salt (8), checksum (4), page index (4), length (4) and the ends-segment flag.
	format1HeaderBytes = 21
)

// Converter writes the batches of a log of format 1, which have no manifest, to a new log.
type Converter interface {
	ConvertBatch(payload []byte, target *Log) error
	// FlushBatches appends what ConvertBatch has buffered.
	FlushBatches(target *Log) error
}

// MigrateFormat1 atomically replaces a log of format 1 with the output of converter, or completes an
// interrupted replacement. It leaves any other log as it is. Call it before Open.
func MigrateFormat1(options Options, converter Converter) error {
	fileSystem, migrated := options.FS, options.Directory+migratedSuffix
	_, err := fileSystem.Stat(migrated)
	if errors.Is(err, fs.ErrNotExist) {
		var isConverted bool
		if isConverted, err = convertFormat1(options, converter); err == nil && !isConverted {
			return nil
		}
	}
	parent := fileSystem.PathDir(options.Directory)
	if err == nil {
		err = syncDirectory(fileSystem, parent) // The commit is durable before the source is removed.
	}
	if err == nil {
		err = fileSystem.RemoveAll(options.Directory)
	}
	if err == nil {
		err = errors.Join(fileSystem.Rename(migrated, options.Directory), syncDirectory(fileSystem, parent))
	}
	if err != nil {
		return fmt.Errorf("migrate raft log directory=%q from format 1: %w", options.Directory, err)
	}
	return nil
}

func convertFormat1(options Options, converter Converter) (isConverted bool, err error) {
	source := &Log{options: options}
	last, err := source.scanDirectory(func(string) error { return nil })
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || last == 0 {
		return false, err
	}
	if first, err := source.readSegmentPrefix(source.first, firstBatchOffset); err != nil || first.version != 1 {
		return false, err
	}
	options.Directory += temporarySuffix
	if err := options.FS.RemoveAll(options.Directory); err != nil {
		return false, err
	}
	target, err := Open(options, nil)
	if err != nil {
		return false, err
	}
	if err = source.replayFormat1(last, func(payload []byte) error { return converter.ConvertBatch(payload, target) }); err == nil {
		err = converter.FlushBatches(target)
	}
	if err := errors.Join(err, target.Close()); err != nil {
		return false, err
	}
	return true, options.FS.Rename(options.Directory, source.options.Directory+migratedSuffix)
}

// replayFormat1 drops an invalid last batch: format 1 cannot show whether it was synced.
func (l *Log) replayFormat1(last uint64, replay func(payload []byte) error) error {
	for number := l.first; ; number++ {
		image, err := l.readSegment(number, 1)
		if err != nil {
			return err
		}
		for offset, endsSegment := pageBytes, false; !endsSegment; {
			data, end := image.data[min(offset, len(image.data)):], 0
			if len(data) >= pageBytes && binary.BigEndian.Uint64(data) == image.salt {
				end = format1HeaderBytes + int(binary.BigEndian.Uint32(data[16:]))
			}
			if len(data) < max(end, pageBytes) {
				return image.newTruncationError(offset)
			}
			if end == 0 || binary.BigEndian.Uint32(data[12:]) != uint32(offset/pageBytes) ||
				binary.BigEndian.Uint32(data[8:]) != crc32.Checksum(data[12:end], castagnoliTable) {
				return l.checkFormat1End(image, offset, last)
			}
			if err := replay(data[format1HeaderBytes:end]); err != nil {
				return fmt.Errorf("convert segment=%d offset=%d: %w", number, offset, err)
			}
			offset, endsSegment = offset+roundUpToPage(end), data[20] != 0
		}
	}
}

// checkFormat1End fails if a batch follows the invalid one at offset of image.
func (l *Log) checkFormat1End(image segmentImage, offset int, last uint64) error {
	hasLaterBatch := last > image.number+1 || image.hasFormat1BatchFrom(offset+pageBytes)
	if last == image.number+1 {
		next, err := l.readSegment(last, 1)
		if err != nil {
			return err
		}
		hasLaterBatch = hasLaterBatch || next.hasFormat1BatchFrom(pageBytes)
	}
	if hasLaterBatch {
		return fmt.Errorf("%w: batch at segment=%d offset=%d is invalid and is not the last", ErrCorrupt, image.number, offset)
	}
	return nil
}

func (s segmentImage) hasFormat1BatchFrom(offset int) bool {
	for ; offset+8 <= len(s.data); offset += pageBytes {
		if binary.BigEndian.Uint64(s.data[offset:]) == s.salt {
			return true
		}
	}
	return false
}
