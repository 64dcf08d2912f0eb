// Package rowpage encodes a few KiB of ascending rows as one value, a page. Runs store pages, and an archive
// pass sends them, so a cold range writes the bytes that it has received.
//
// A page is an S2 block. Each row in it has these fields, relative to the previous row:
//
//	uvarint  length of the key's suffix, above flagBitCount flags
//	uvarint  length of the key, if flagKeyLength
//	uvarint  length of the value plus one, or zero for a tombstone, if flagValueLength
//	byte     length of the shared prefix of the value, if flagValuePrefix
//	bytes    suffix of the key, then suffix of the value
package rowpage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/kalden/kalden/internal/base/codec"
)

const (
	flagKeyLength = 1 << iota
	flagValueLength
	flagValuePrefix
	flagBitCount = iota
)

// maxDecodedBytes bounds the memory that a malformed page can claim. It exceeds the largest operation.
const maxDecodedBytes = 256 << 20

// Builder builds one page at a time. The zero value is empty.
type Builder struct {
	rows, lastKey []byte
	valueCode     int
	// valuePrefix has the first 8 bytes of the last value, if it is that long.
	valuePrefix uint64
}

// GetSize returns the size of the rows before compression.
func (b *Builder) GetSize() int { return len(b.rows) }

// GetLastKey returns the key of the page's last row. It is valid until the next call.
func (b *Builder) GetLastKey() []byte { return b.lastKey }

func measureSharedPrefix(first, second []byte) (length int) {
	limit := min(len(first), len(second))
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(first[length:]) ^ binary.LittleEndian.Uint64(second[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && first[length] == second[length] {
		length++
	}
	return length
}

// AddRow copies a row whose key exceeds the previous one. A nil value is a tombstone.
func (b *Builder) AddRow(key, value []byte) {
	sharedLength, valueCode := measureSharedPrefix(b.lastKey, key), 0
	if value != nil {
		valueCode = len(value) + 1
	}
	flagOffset := len(b.rows)
	rows := binary.AppendUvarint(b.rows, uint64(len(key)-sharedLength)<<flagBitCount)
	if len(key) != len(b.lastKey) {
		rows = binary.AppendUvarint(rows, uint64(len(key)))
		rows[flagOffset] |= flagKeyLength
	}
	if valueCode != b.valueCode {
		rows = binary.AppendUvarint(rows, uint64(valueCode))
		rows[flagOffset] |= flagValueLength
	}
	if len(value) >= 8 {
		prefix := binary.LittleEndian.Uint64(value)
		if length := bits.TrailingZeros64(prefix^b.valuePrefix) / 8; length > 1 && b.valueCode > 8 {
			rows, value = append(rows, byte(length)), value[length:]
			rows[flagOffset] |= flagValuePrefix
		}
		b.valuePrefix = prefix
	}
	b.rows = append(append(rows, key[sharedLength:]...), value...)
	b.lastKey, b.valueCode = append(b.lastKey[:0], key...), valueCode
}

// FinishPage appends the page to buffer, and empties b.
func (b *Builder) FinishPage(buffer []byte) []byte {
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(b.rows)))
	buffer = buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], b.rows))]
	*b = Builder{rows: b.rows[:0], lastKey: b.lastKey[:0]}
	return buffer
}

// Reader decodes one page at a time, into memory that it reuses. The zero value has no rows.
type Reader struct {
	// Key and Value are the current row, and are valid until the next call. Value is nil for a tombstone.
	Key, Value []byte
	// rows is the decompressed page, whose next row is at offset.
	rows      []byte
	offset    int
	valueCode int
	// valuePrefix is that of the Builder.
	valuePrefix uint64
	valueBuffer []byte
	isMalformed bool
}

// OpenPage positions r before the first row of page, which it does not retain.
func (r *Reader) OpenPage(page []byte) {
	r.ClosePage()
	size, err := s2.DecodedLen(page)
	if err == nil && size <= maxDecodedBytes {
		buffer := slices.Grow(r.rows, size+size/4)
		r.rows, err = s2.Decode(buffer[:cap(buffer)], page)
	}
	r.isMalformed = err != nil || size > maxDecodedBytes
}

// ClosePage discards the remaining rows.
func (r *Reader) ClosePage() {
	*r = Reader{Key: r.Key[:0], rows: r.rows[:0], valueBuffer: r.valueBuffer}
}

// Err returns codec.ErrMalformed if ReadRow has stopped before the end of the page.
func (r *Reader) Err() error {
	if r.isMalformed {
		return fmt.Errorf("%w: page with decoded size=%d", codec.ErrMalformed, len(r.rows))
	}
	return nil
}

// readNumber returns an offset beyond rows if the number is malformed.
func readNumber(rows []byte, offset int) (number, nextOffset int) {
	for shift := 0; offset < len(rows) && shift < 35; shift += 7 {
		digit := rows[offset]
		if number, offset = number|int(digit&0x7f)<<shift, offset+1; digit < 0x80 {
			return number, offset
		}
	}
	return 0, len(rows) + 1
}

// ReadRow advances to the next row. It returns false at the end of the page, and at a malformed row.
func (r *Reader) ReadRow() bool { return r.SeekRow(nil) }

// SeekRow is ReadRow that skips the rows below minKey without copying them. Unless minKey is nil, no row must have been read.
func (r *Reader) SeekRow(minKey []byte) bool {
	// The previous key starts with knownPrefix. If it was skipped, it has no more in common with minKey.
	rows, offset, knownPrefix, keyLength := r.rows, r.offset, r.Key, len(r.Key)
	for offset < len(rows) {
		var header, sharedValueLength int
		if header, offset = readNumber(rows, offset); header&flagKeyLength != 0 {
			keyLength, offset = readNumber(rows, offset)
		}
		if header&flagValueLength != 0 {
			r.valueCode, offset = readNumber(rows, offset)
		}
		if header&flagValuePrefix != 0 {
			sharedValueLength, offset = readNumber(rows, offset)
		}
		sharedKeyLength, valueOffset := keyLength-header>>flagBitCount, offset+header>>flagBitCount
		end := valueOffset + max(r.valueCode-1, 0) - sharedValueLength
		if sharedKeyLength < 0 || end > len(rows) || sharedValueLength > 0 && (sharedValueLength > min(8, valueOffset) || r.valueCode <= 8) {
			break
		}
		if r.valueCode > 8 {
			sharedMask := uint64(1)<<(8*uint(sharedValueLength)) - 1
			r.valuePrefix = r.valuePrefix&sharedMask | binary.LittleEndian.Uint64(rows[valueOffset-sharedValueLength:])&^sharedMask
		}
		suffix := rows[offset:valueOffset]
		if offset = end; minKey != nil {
			if r.offset = end; sharedKeyLength > len(knownPrefix) {
				continue
			}
			if rest := minKey[sharedKeyLength:]; bytes.Compare(suffix, rest) < 0 {
				knownPrefix = minKey[:sharedKeyLength+measureSharedPrefix(suffix, rest)]
				continue
			}
			r.Key = append(r.Key[:0], knownPrefix...)
		}
		if sharedKeyLength > len(r.Key) {
			break
		}
		r.Key, r.offset = append(r.Key[:sharedKeyLength], suffix...), end
		r.setValue(sharedValueLength, rows[valueOffset:end:end])
		return true
	}
	r.isMalformed = r.isMalformed || r.offset < len(rows)
	r.offset = len(rows)
	return false
}

func (r *Reader) setValue(sharedLength int, suffix []byte) {
	switch {
	case r.valueCode == 0:
		r.Value = nil
	case sharedLength == 0:
		r.Value = suffix
	default:
		r.valueBuffer = append(binary.LittleEndian.AppendUint64(r.valueBuffer[:0], r.valuePrefix)[:sharedLength], suffix...)
		r.Value = slices.Clip(r.valueBuffer)
	}
}
