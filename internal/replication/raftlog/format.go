package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// docs/storage.md describes the format. The segment header and each batch start on a page
// boundary and are padded to one, so a write never touches a page of an earlier batch.
const (
	formatVersion = 1
	pageBytes     = 4096

	segmentMagic       = "KALDENRL"
	segmentHeaderBytes = 32
	batchHeaderBytes   = 21

	// MaxBatchBytes is the limit on the size of one batch.
	MaxBatchBytes = 1 << 30
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func roundUpToPage(size int) int { return (size + pageBytes - 1) &^ (pageBytes - 1) }

// encodeSegmentHeader fills page, which must be zero.
func encodeSegmentHeader(page []byte, number, salt uint64) {
	copy(page, segmentMagic)
	binary.BigEndian.PutUint32(page[8:], formatVersion)
	binary.BigEndian.PutUint64(page[12:], number)
	binary.BigEndian.PutUint64(page[20:], salt)
	binary.BigEndian.PutUint32(page[28:], crc32.Checksum(page[:28], castagnoliTable))
}

func decodeSegmentHeader(data []byte, number uint64) (salt uint64, err error) {
	if len(data) < segmentHeaderBytes || string(data[:8]) != segmentMagic ||
		binary.BigEndian.Uint32(data[28:]) != crc32.Checksum(data[:28], castagnoliTable) {
		return 0, fmt.Errorf("%w: segment=%d has an invalid header", ErrCorrupt, number)
	}
	if version := binary.BigEndian.Uint32(data[8:]); version != formatVersion {
		return 0, fmt.Errorf("segment=%d has unsupported format version=%d, expected %d", number, version, formatVersion)
	}
	if actual := binary.BigEndian.Uint64(data[12:]); actual != number {
		return 0, fmt.Errorf("%w: file of segment=%d holds segment=%d", ErrCorrupt, number, actual)
	}
	return binary.BigEndian.Uint64(data[20:]), nil
}

// encodeBatch fills output, which must be large enough, with a batch and zero padding.
func encodeBatch(output []byte, salt uint64, offset int64, endsSegment bool, parts [][]byte) {
	end := batchHeaderBytes
	for _, part := range parts {
		end += copy(output[end:], part)
	}
	clear(output[end:])
	binary.BigEndian.PutUint64(output, salt)
	binary.BigEndian.PutUint32(output[12:], uint32(offset/pageBytes))
	binary.BigEndian.PutUint32(output[16:], uint32(end-batchHeaderBytes))
	output[20] = 0
	if endsSegment {
		output[20] = 1
	}
	binary.BigEndian.PutUint32(output[8:], crc32.Checksum(output[12:end], castagnoliTable))
}

// decodeBatch decodes the batch at offset of a segment's data. payload aliases data.
func decodeBatch(data []byte, salt uint64, offset int) (payload []byte, endsSegment, ok bool) {
	if len(data)-offset < batchHeaderBytes {
		return nil, false, false
	}
	data = data[offset:]
	end := batchHeaderBytes + int64(binary.BigEndian.Uint32(data[16:]))
	if binary.BigEndian.Uint64(data) != salt || binary.BigEndian.Uint32(data[12:]) != uint32(offset/pageBytes) ||
		end > int64(len(data)) || binary.BigEndian.Uint32(data[8:]) != crc32.Checksum(data[12:end], castagnoliTable) {
		return nil, false, false
	}
	return data[batchHeaderBytes:end], data[20] != 0, true
}

// isTruncated reports whether data ends in the page at offset, or inside the batch that starts there.
func isTruncated(data []byte, salt uint64, offset int) bool {
	if len(data)-offset < pageBytes {
		return true
	}
	data = data[offset:]
	return binary.BigEndian.Uint64(data) == salt && batchHeaderBytes+int64(binary.BigEndian.Uint32(data[16:])) > int64(len(data))
}

// containsBatchHeader reports whether a page at or after offset starts with salt. The salt is
// random and never leaves the file, so neither a payload nor recycled data contains it.
func containsBatchHeader(data []byte, salt uint64, offset int) bool {
	for ; offset+8 <= len(data); offset += pageBytes {
		if binary.BigEndian.Uint64(data[offset:]) == salt {
			return true
		}
	}
	return false
}
