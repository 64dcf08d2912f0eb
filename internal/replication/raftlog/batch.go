package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// layoutBytes is the encoded size of a batchLayout.
const layoutBytes = 8

// batchLayout locates the parts of a batch in the concatenated content of its sectors: layout,
// manifest, body, zero padding, manifest, layout. Either end can be decoded without the other.
type batchLayout struct{ manifestBytes, bodyBytes int }

func countBytes(parts [][]byte) (byteCount int) {
	for _, part := range parts {
		byteCount += len(part)
	}
	return byteCount
}

// countPages returns the smallest size at which the two manifests share no page.
func (l batchLayout) countPages() int {
	toPages := func(byteCount int) int { return (byteCount + pageContentBytes - 1) / pageContentBytes }
	copyBytes := layoutBytes + l.manifestBytes
	return max(2*toPages(copyBytes), toPages(2*copyBytes+l.bodyBytes))
}

// encodeContent fills the content of the sectors of output, and returns its checksum.
func (l batchLayout) encodeContent(output []byte, manifest, body [][]byte) (checksum uint32) {
	layout := [][]byte{binary.BigEndian.AppendUint64(nil, uint64(l.manifestBytes)<<32|uint64(l.bodyBytes))}
	writer := contentWriter{output: output}
	for _, parts := range [...][][]byte{layout, manifest, body} {
		writer.writeParts(parts)
		for _, part := range parts {
			checksum = crc32.Update(checksum, castagnoliTable, part)
		}
	}
	clear(output[writer.offset:])
	writer.seekTo(l.countPages()*pageContentBytes - l.manifestBytes - layoutBytes)
	writer.writeParts(manifest)
	writer.writeParts(layout)
	return checksum
}

// contentWriter writes to output at offset, and skips the stamps.
type contentWriter struct {
	output []byte
	offset int
}

func (w *contentWriter) seekTo(contentOffset int) {
	w.offset = contentOffset/sectorContentBytes*sectorBytes + contentOffset%sectorContentBytes
}

func (w *contentWriter) writeParts(parts [][]byte) {
	for _, part := range parts {
		for len(part) > 0 {
			contentEnd := w.offset&^(sectorBytes-1) + sectorContentBytes
			count := copy(w.output[w.offset:contentEnd], part)
			if part, w.offset = part[count:], w.offset+count; w.offset == contentEnd {
				w.offset += sectorBytes - sectorContentBytes
			}
		}
	}
}

// Batch is a replayed batch.
type Batch struct {
	// Manifest is always intact.
	Manifest []byte
	// content ends with the body, which starts at bodyOffset.
	content      []byte
	bodyOffset   int
	isSectorLost []bool
}

// IsDamaged reports whether any sector of the batch is lost, even one that holds none of the body.
func (b Batch) IsDamaged() bool { return slices.Contains(b.isSectorLost, true) }

// GetBodyBytes returns the size of the body.
func (b Batch) GetBodyBytes() int { return len(b.content) - b.bodyOffset }

// ReadBody returns length bytes at offset, which must be within the body, unless any of them is lost.
func (b Batch) ReadBody(offset, length int) (data []byte, isIntact bool) {
	return b.readContent(b.bodyOffset+offset, length)
}

func (b Batch) readContent(offset, length int) (data []byte, isIntact bool) {
	end := offset + length
	if length > 0 && slices.Contains(b.isSectorLost[offset/sectorContentBytes:(end-1)/sectorContentBytes+1], true) {
		return nil, false
	}
	return b.content[offset:end:end], true
}

// batchImage is the sectors at an offset where a batch can start.
type batchImage struct {
	segment uint64
	offset  int
	data    []byte
	// stamp is zero if no sector belongs to a batch at this offset.
	stamp stamp
	// A sector is lost if it is invalid or stale. A stale one has the valid stamp of another write.
	isSectorLost   []bool
	hasStaleSector bool
}

func (s segmentImage) scanBatch(start int) (batchImage, error) {
	batch, end := batchImage{segment: s.number, offset: start}, start+minBatchBytes
	for offset := start; offset < min(end, len(s.data)); offset += sectorBytes {
		if found, isValid := decodeStamp(s.data, offset); isValid && found.segment == uint32(s.number) && int(found.firstPage)*pageBytes == start {
			batch.stamp, end = found, max(end, start+int(found.pageCount)*pageBytes)
			break
		}
	}
	if end > len(s.data) {
		return batch, s.newTruncationError(start)
	}
	batch.data, batch.isSectorLost = s.data[start:end], make([]bool, (end-start)/sectorBytes)
	for index := range batch.isSectorLost {
		found, isValid := decodeStamp(s.data, start+index*sectorBytes)
		isStale := isValid && (found != batch.stamp || found == stamp{})
		batch.isSectorLost[index], batch.hasStaleSector = !isValid || isStale, batch.hasStaleSector || isStale
	}
	return batch, nil
}

func (s segmentImage) newTruncationError(start int) error {
	return fmt.Errorf("%w: segment=%d is truncated to size=%d at the batch at offset=%d", ErrCorrupt, s.number, len(s.data), start)
}

func (b batchImage) decodeBatch() (Batch, error) {
	batch := Batch{content: make([]byte, 0, len(b.isSectorLost)*sectorContentBytes), isSectorLost: b.isSectorLost}
	for sector := range slices.Chunk(b.data, sectorBytes) {
		batch.content = append(batch.content, sector[:sectorContentBytes]...)
	}
	for _, layoutOffset := range [...]int{0, len(batch.content) - layoutBytes} {
		encoded, isIntact := batch.readContent(layoutOffset, layoutBytes)
		if !isIntact {
			continue
		}
		layout := batchLayout{int(binary.BigEndian.Uint32(encoded)), int(binary.BigEndian.Uint32(encoded[4:]))}
		if layout.countPages()*pageBytes != len(b.data) {
			return Batch{}, fmt.Errorf("%w: batch of size=%d has layout=%+v", ErrCorrupt, len(b.data), layout)
		}
		manifestOffset := max(layoutBytes, layoutOffset-layout.manifestBytes)
		if batch.Manifest, isIntact = batch.readContent(manifestOffset, layout.manifestBytes); isIntact {
			// The clone omits the padding, which a caller that retains the body would keep in memory.
			batch.bodyOffset = layoutBytes + layout.manifestBytes
			batch.content = slices.Clone(batch.content[:batch.bodyOffset+layout.bodyBytes])
			return batch, nil
		}
	}
	return Batch{}, fmt.Errorf("%w: both manifests of the batch are lost", ErrCorrupt)
}
