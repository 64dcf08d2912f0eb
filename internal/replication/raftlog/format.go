package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// docs/internals/storage.md describes the format. A sector is the unit that a power loss keeps or drops, and a
// page the unit that one media error destroys. Each batch starts on a page boundary and is padded to
// one, so a write never touches a page of an earlier batch.
const (
	formatVersion = 2
	sectorBytes   = 512
	pageBytes     = 4096

	segmentMagic       = "KALDENRL"
	segmentHeaderBytes = 32
	// firstBatchOffset follows two pages, each with a copy of the segment header.
	firstBatchOffset = 2 * pageBytes
	// minBatchBytes holds two manifests in different pages.
	minBatchBytes = 2 * pageBytes

	// Each sector from firstBatchOffset on holds content, a stamp and a checksum.
	stampOffset        = sectorBytes - 20
	checksumOffset     = sectorBytes - 4
	sectorContentBytes = stampOffset
	pageContentBytes   = pageBytes / sectorBytes * sectorContentBytes
	endsSegmentFlag    = 1 << 31

	// MaxBatchBytes is the limit on the size of the manifest and the body of one batch.
	MaxBatchBytes = 1 << 30
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func roundUpToPage(size int) int { return (size + pageBytes - 1) &^ (pageBytes - 1) }

type segmentHeader struct {
	version uint32
	number  uint64
	// salt is zero except in format 1.
	salt uint64
}

func (h segmentHeader) encodeTo(page []byte) {
	copy(page, segmentMagic)
	binary.BigEndian.PutUint32(page[8:], h.version)
	binary.BigEndian.PutUint64(page[12:], h.number)
	binary.BigEndian.PutUint64(page[20:], h.salt)
	binary.BigEndian.PutUint32(page[28:], crc32.Checksum(page[:28], castagnoliTable))
}

// decodeSegmentHeader returns the first valid copy of the header in the data of segment number.
func decodeSegmentHeader(data []byte, number uint64) (segmentHeader, error) {
	for offset := 0; offset < firstBatchOffset && offset+segmentHeaderBytes <= len(data); offset += pageBytes {
		page := data[offset:]
		if string(page[:8]) != segmentMagic || binary.BigEndian.Uint32(page[28:]) != crc32.Checksum(page[:28], castagnoliTable) {
			continue
		}
		header := segmentHeader{binary.BigEndian.Uint32(page[8:]), binary.BigEndian.Uint64(page[12:]), binary.BigEndian.Uint64(page[20:])}
		if header.number != number {
			return header, fmt.Errorf("%w: file of segment=%d holds segment=%d", ErrCorrupt, number, header.number)
		}
		return header, nil
	}
	return segmentHeader{}, fmt.Errorf("%w: segment=%d has no valid header", ErrCorrupt, number)
}

// stamp identifies the write that produced a sector. All sectors of a batch have the same stamp, and
// filler has the zero stamp. Content never occupies the bytes of a stamp, so it cannot imitate one.
type stamp struct {
	// segment is the low half of the segment number. It differs in the old sectors of a recycled file.
	segment              uint32
	firstPage, pageCount uint32
	endsSegment          bool
	// contentChecksum distinguishes a batch from a torn one that was written at the same offset.
	contentChecksum uint32
}

// computeSectorChecksum is seeded by the offset in the file, so a misdirected write is invalid. It is
// never zero, so a sector of zeros is invalid too.
func computeSectorChecksum(sector []byte, offset int64) uint32 {
	return max(1, crc32.Update(uint32(offset/sectorBytes), castagnoliTable, sector[:checksumOffset]))
}

// stampSectors completes the sectors of output, which will be written at offset.
func (s stamp) stampSectors(output []byte, offset int64) {
	var encoded [checksumOffset - stampOffset]byte
	if s.endsSegment {
		s.pageCount |= endsSegmentFlag
	}
	for index, value := range [...]uint32{s.segment, s.firstPage, s.pageCount, s.contentChecksum} {
		binary.BigEndian.PutUint32(encoded[4*index:], value)
	}
	for ; len(output) > 0; output, offset = output[sectorBytes:], offset+sectorBytes {
		copy(output[stampOffset:], encoded[:])
		binary.BigEndian.PutUint32(output[checksumOffset:], computeSectorChecksum(output, offset))
	}
}

// decodeStamp returns the stamp of the sector at offset of a segment's data.
func decodeStamp(data []byte, offset int) (_ stamp, isValid bool) {
	sector := data[offset:]
	if len(sector) < sectorBytes || binary.BigEndian.Uint32(sector[checksumOffset:]) != computeSectorChecksum(sector, int64(offset)) {
		return stamp{}, false
	}
	readField := func(index int) uint32 { return binary.BigEndian.Uint32(sector[stampOffset+4*index:]) }
	return stamp{
		segment: readField(0), firstPage: readField(1), pageCount: readField(2) &^ endsSegmentFlag,
		endsSegment: readField(2)&endsSegmentFlag != 0, contentChecksum: readField(3),
	}, true
}
