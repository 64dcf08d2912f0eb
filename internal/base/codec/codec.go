// Package codec holds the binary primitives of the wire and storage formats. Encoders append to a
// slice, with encoding/binary for integers; Reader decodes without allocating or copying.
package codec

import (
	"encoding/binary"
	"errors"

	"github.com/kalden/kalden/internal/base/tagged"
)

// ErrMalformed reports input that is truncated or has an invalid length or trailing bytes.
var ErrMalformed = errors.New("malformed binary encoding")

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendUint64 appends value as 8 big-endian bytes.
func AppendUint64[T ~uint64](buffer []byte, value T) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}

// AppendUvarint appends value as a uvarint.
func AppendUvarint[T ~uint64 | ~uint32 | ~int](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// BeginBytes reserves the length prefix of a value that the caller appends in place. Pass the
// returned offset to EndBytes. The result is identical to that of AppendBytes.
func BeginBytes(buffer []byte) (extended []byte, offset int) {
	return append(buffer, 0), len(buffer) + 1
}

// EndBytes writes the length prefix of the value buffer[offset:].
func EndBytes(buffer []byte, offset int) []byte {
	length := len(buffer) - offset
	if length < 0x80 {
		buffer[offset-1] = byte(length)
		return buffer
	}
	var prefix [binary.MaxVarintLen64]byte
	prefixLength := binary.PutUvarint(prefix[:], uint64(length))
	buffer = append(buffer, prefix[1:prefixLength]...)
	copy(buffer[offset+prefixLength-1:], buffer[offset:offset+length])
	copy(buffer[offset-1:], prefix[:prefixLength])
	return buffer
}

// Reader decodes a byte slice. After the first failure every method returns a zero value and Err
// returns ErrMalformed, so a decoder checks once, at its end. Returned slices alias the input.
type Reader struct {
	data      []byte
	hasFailed bool
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes, which is zero after a failure.
func (r *Reader) Len() int { return len(r.data) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.hasFailed = nil, true }

// Err returns ErrMalformed if a read has failed.
func (r *Reader) Err() error {
	if r.hasFailed {
		return ErrMalformed
	}
	return nil
}

// Finish returns ErrMalformed if a read has failed or unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail()
	}
	return r.Err()
}

// ReadFixed returns the next length bytes.
func (r *Reader) ReadFixed(length int) []byte {
	if length > len(r.data) {
		r.Fail()
		return nil
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}

// ReadRest returns all unread bytes.
func (r *Reader) ReadRest() []byte { return r.ReadFixed(len(r.data)) }

// ReadUint8 returns the next byte.
func (r *Reader) ReadUint8() byte {
	if value := r.ReadFixed(1); len(value) == 1 {
		return value[0]
	}
	return 0
}

// PeekUint8 returns the next byte without consuming it, or zero at the end.
func (r *Reader) PeekUint8() byte {
	if len(r.data) == 0 {
		return 0
	}
	return r.data[0]
}

// ReadBool decodes the output of AppendBool.
func (r *Reader) ReadBool() bool { return r.ReadUint8() != 0 }

// ReadUint64 decodes the output of AppendUint64.
func (r *Reader) ReadUint64() uint64 {
	if value := r.ReadFixed(8); len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// ReadUvarint decodes the output of AppendUvarint.
func (r *Reader) ReadUvarint() uint64 {
	if len(r.data) > 0 && r.data[0] < 0x80 {
		value := r.data[0]
		r.data = r.data[1:]
		return uint64(value)
	}
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[length:]
	return value
}

// ReadVarint decodes the output of binary.AppendVarint.
func (r *Reader) ReadVarint() int64 {
	value := r.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount decodes a uvarint count of items that take at least one byte each. It fails if the
// count exceeds the unread bytes, so the result is safe as an allocation size.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(len(r.data)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes decodes the output of AppendBytes.
func (r *Reader) ReadBytes() []byte {
	if data := r.data; len(data) > 0 && data[0] < 0x80 && int(data[0]) < len(data) {
		end := 1 + int(data[0])
		r.data = data[end:]
		return data[1:end:end]
	}
	return r.ReadFixed(r.ReadCount())
}

// BeginFields returns the reader of the tagged fields that may follow. Pass it to EndFields.
func (r *Reader) BeginFields() tagged.Reader[[]byte] { return tagged.NewReader(r.data) }

// EndFields continues after the tagged fields. It fails if one is malformed or has not been read.
func (r *Reader) EndFields(fields *tagged.Reader[[]byte]) {
	var err error
	if r.data, err = fields.FinishBlock(); err != nil {
		r.Fail()
	}
}
