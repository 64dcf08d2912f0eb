// Package tagged encodes the optional fields of range descriptors, operations and evidence records.
//
// A block is the marker, one or more fields by ascending tag, and a zero byte. A field is its tag as one byte,
// and then a uvarint, or a string with a uvarint length. These invariants hold:
//
//  1. A field with the zero value is omitted, and so is a block without fields. Adding a tag therefore changes no
//     existing encoding, signature or fingerprint.
//  2. The marker is a uvarint that is not minimal, and as a timestamp it exceeds 2^63 - 1. A block can thus be inserted
//     before any varint, length or timestamp of an existing encoding, without a flag.
//  3. Each value has one encoding, and Reader accepts no other.
//  4. An unknown tag is an error, because a replica or a verifier that skipped it would compute another result.
//     A process may therefore set a field only while the cluster version that introduced its tag is active.
package tagged

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Tag identifies a field within one kind of block. It is not zero, and is never reused.
type Tag uint8

const marker = "\x80\x00"

var (
	// ErrUnknownTag reports a field that the caller of Reader has not read.
	ErrUnknownTag = errors.New("is not supported: a newer kalden may have written it")
	// ErrMalformed reports a block that is truncated or not canonical.
	ErrMalformed = errors.New("malformed tagged fields")
)

// HasBlock reports whether data starts with a block.
func HasBlock[T ~string | ~[]byte](data T) bool {
	return len(data) >= len(marker) && data[0] == marker[0] && data[1] == marker[1]
}

// Writer appends one block. Its methods must be called by ascending tag.
type Writer struct {
	buffer  []byte
	lastTag Tag
}

// NewWriter returns a Writer that appends to buffer.
func NewWriter(buffer []byte) Writer { return Writer{buffer: buffer} }

func (w Writer) addTag(tag Tag) Writer {
	if tag <= w.lastTag {
		panic(fmt.Sprintf("tag=%d must exceed the previous tag=%d", tag, w.lastTag))
	}
	if w.lastTag == 0 {
		w.buffer = append(w.buffer, marker...)
	}
	return Writer{append(w.buffer, byte(tag)), tag}
}

// AddUint adds a field unless value is zero.
func (w Writer) AddUint(tag Tag, value uint64) Writer {
	if value == 0 {
		return w
	}
	return Writer{binary.AppendUvarint(w.addTag(tag).buffer, value), tag}
}

// AddString adds a field unless value is empty.
func (w Writer) AddString(tag Tag, value string) Writer {
	w = w.AddUint(tag, uint64(len(value)))
	return Writer{append(w.buffer, value...), w.lastTag}
}

// AddBytes is AddString for a byte slice.
func (w Writer) AddBytes(tag Tag, value []byte) Writer {
	w = w.AddUint(tag, uint64(len(value)))
	return Writer{append(w.buffer, value...), w.lastTag}
}

// FinishBlock returns the extended buffer.
func (w Writer) FinishBlock() []byte {
	if w.lastTag == 0 {
		return w.buffer
	}
	return append(w.buffer, 0)
}

// Reader decodes one block without allocating. Its caller reads every tag that it knows, in ascending order.
// An absent field, and each one after a failure, has the zero value.
type Reader[T ~string | ~[]byte] struct {
	rest                          T
	hasBlock, hasField, hasFailed bool
}

// NewReader returns a Reader of the block at the start of data, which need not have one.
func NewReader[T ~string | ~[]byte](data T) Reader[T] {
	if HasBlock(data) {
		return Reader[T]{rest: data[len(marker):], hasBlock: true}
	}
	return Reader[T]{rest: data}
}

// ReadUint decodes the output of Writer.AddUint.
func (r *Reader[T]) ReadUint(tag Tag) uint64 {
	if !r.hasBlock || r.hasFailed || len(r.rest) == 0 || Tag(r.rest[0]) != tag {
		return 0
	}
	value, length := binary.Uvarint([]byte(r.rest[1:min(len(r.rest), 1+binary.MaxVarintLen64)]))
	// The last byte is zero both in the value zero and in a uvarint that is not minimal.
	if r.hasFailed = length <= 0 || r.rest[length] == 0; r.hasFailed {
		return 0
	}
	r.rest, r.hasField = r.rest[1+length:], true
	return value
}

// ReadString decodes the output of Writer.AddString. The result aliases the input.
func (r *Reader[T]) ReadString(tag Tag) (value T) {
	length := r.ReadUint(tag)
	if length > uint64(len(r.rest)) {
		r.hasFailed = true
	} else if length > 0 {
		value, r.rest = r.rest[:length], r.rest[length:]
	}
	return value
}

// FinishBlock returns the data after the block.
func (r *Reader[T]) FinishBlock() (rest T, err error) {
	switch {
	case !r.hasBlock:
		return r.rest, nil
	case r.hasFailed || len(r.rest) == 0 || r.rest[0] == 0 && !r.hasField:
		return rest, ErrMalformed
	case r.rest[0] != 0:
		return rest, fmt.Errorf("the field with tag=%d %w", r.rest[0], ErrUnknownTag)
	default:
		return r.rest[1:], nil
	}
}
