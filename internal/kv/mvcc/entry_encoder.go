package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/tagged"
)

// An encoded entry is the length-prefixed fields, which do not compress, and then an S2 block of the text,
// if there is any. The fields of each operation start with a tag. The encoding is lossless: an operation
// that fits no layout is copied to the text.
const (
	// layoutMask selects the index in operationLayouts, which is zero for a copied operation.
	layoutMask = 0x0f
	// These flags mark a field that follows from the previous one of its kind, and is omitted.
	flagNextStart  = 0x10
	flagNextCommit = 0x20
	flagSameOwner  = 0x40
	flagSameRest   = 0x80
)

// operationLayout lists the arguments that follow the start timestamp, in their order. The rest is opaque.
type operationLayout struct {
	code                                                   code
	table                                                  keyspace.Table
	hasPrimary, hasOwner, hasAmount, hasDetails, hasCommit bool
}

// operationLayouts is part of the format of the Raft log: append to it only.
var operationLayouts = [...]operationLayout{
	1: {code: codePrewriteRequest, table: keyspace.TableRequest, hasOwner: true},
	2: {code: codeCommitRequest, table: keyspace.TableRequest, hasCommit: true},
	3: {code: codePrewriteAdd, table: keyspace.TableAccount, hasPrimary: true, hasOwner: true, hasAmount: true},
	4: {code: codePrewritePut, table: keyspace.TableAccount, hasPrimary: true, hasOwner: true},
	5: {code: codeResolveLock, table: keyspace.TableAccount, hasCommit: true},
	6: {code: codePrewriteEvidence, table: keyspace.TableEvidence, hasPrimary: true, hasOwner: true},
	7: {code: codeResolveLock, table: keyspace.TableEvidence, hasCommit: true},

	detailedAddLayout: {code: codePrewriteAdd, table: keyspace.TableAccount, hasPrimary: true, hasOwner: true, hasAmount: true, hasDetails: true},
}

// detailedAddLayout has its details in the text, where references that are alike compress.
const detailedAddLayout = 8

// entryState is the previous value of each field, which the encoder and the decoder both track.
type entryState struct {
	start, commit, owner uint64
	accountID, rest      []byte
}

// parsedOperation aliases an operation. Only encoded is valid if layoutIndex is zero.
type parsedOperation struct {
	layoutIndex                                  byte
	start, commit, owner                         uint64
	encoded, key, primary, amount, details, rest []byte
}

type entryEncoder struct {
	entryState
	operations   []parsedOperation
	fields, text []byte
	records      recordEncoder
}

var entryEncoders = sync.Pool{New: func() any { return new(entryEncoder) }}

// EncodeOperations implements multiraft.OperationCodec.
func (*Machine) EncodeOperations(buffer, operations []byte) []byte {
	e := entryEncoders.Get().(*entryEncoder)
	defer entryEncoders.Put(e)
	e.entryState, e.fields, e.text, e.operations = entryState{}, e.fields[:0], e.text[:0], e.operations[:0]
	for reader := codec.NewReader(operations); reader.Len() > 0; {
		e.operations = append(e.operations, parsedOperation{encoded: reader.ReadBytes()})
		e.operations[len(e.operations)-1].parseFields()
	}
	for index := range e.operations {
		e.encodeOperation(e.operations[index:])
	}
	if buffer = codec.AppendBytes(buffer, e.fields); len(e.text) == 0 {
		return buffer
	}
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(e.text)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], e.text))]
}

// cutVarint returns the varint at the start of data, or nil if it is truncated.
func cutVarint(data []byte) (varint, rest []byte) {
	length := slices.IndexFunc(data, func(value byte) bool { return value < 0x80 }) + 1
	if length == 0 {
		return nil, data
	}
	return data[:length], data[length:]
}

// parseFields sets layoutIndex only if the decoder will restore each byte of the operation.
func (o *parsedOperation) parseFields() {
	operationCode, key, arguments := cutOperation(o.encoded)
	if len(key) == 0 || 2+len(key)+len(arguments) != len(o.encoded) {
		return
	}
	index := 1
	for index < len(operationLayouts) && (operationLayouts[index].code != operationCode || operationLayouts[index].table != keyspace.GetTable(key)) {
		index++
	}
	if index == len(operationLayouts) {
		return
	}
	layout, reader := &operationLayouts[index], codec.NewReader(arguments)
	if o.key, o.start = key, reader.ReadUint64(); layout.hasPrimary {
		o.primary = reader.ReadFixed(keyspace.DigestSize)
	}
	if layout.hasOwner {
		o.owner = reader.ReadUint64()
	}
	if o.rest = reader.ReadRest(); layout.hasAmount || layout.hasCommit {
		if o.amount, o.rest = cutVarint(o.rest); o.amount == nil {
			return
		}
	}
	if operationCode == codePrewriteAdd && tagged.HasBlock(o.rest) {
		reader = codec.NewReader(o.rest)
		o.details, o.rest, index = readAddFields(&reader), reader.ReadRest(), detailedAddLayout
	}
	if layout.hasCommit {
		distance, size := binary.Uvarint(o.amount)
		if o.commit = o.start + distance; size <= 0 || size > 1 && o.amount[size-1] == 0 {
			return
		}
	}
	if reader.Err() == nil && isRegularKey(key, o.start) {
		o.layoutIndex = byte(index)
	}
}

func isRegularKey(key []byte, start uint64) bool {
	switch keyspace.GetTable(key) {
	case keyspace.TableAccount:
		return keyspace.IsAccountKey(key)
	case keyspace.TableEvidence:
		return len(key) == evidenceKeySize && binary.BigEndian.Uint64(key[2:]) == start
	default:
		return len(key) == requestKeySize
	}
}

// appendDifference returns flag, and appends nothing, if value is the successor of *previous.
func (e *entryEncoder) appendDifference(value uint64, previous *uint64, flag byte) byte {
	difference := int64(value - *previous)
	if *previous = value; difference == 1 {
		return flag
	}
	e.fields = binary.AppendVarint(e.fields, difference)
	return 0
}

// encodeOperation encodes the first of operations.
func (e *entryEncoder) encodeOperation(operations []parsedOperation) {
	o, tagOffset := &operations[0], len(e.fields)
	if e.fields = append(e.fields, 0); o.layoutIndex == 0 {
		e.text = codec.AppendBytes(e.text, o.encoded)
		return
	}
	layout := &operationLayouts[o.layoutIndex]
	tag := o.layoutIndex | e.appendDifference(o.start, &e.start, flagNextStart)
	switch layout.table {
	case keyspace.TableAccount:
		accountID := keyspace.GetAccountIDBytes(o.key)
		e.fields, e.accountID = appendAccountID(e.fields, accountID, e.accountID), accountID
	case keyspace.TableEvidence:
		e.text = append(e.text, o.key[1])
	default:
		e.fields = append(e.fields, o.key[1:]...)
	}
	if e.fields = append(e.fields, o.primary...); layout.hasOwner && o.owner == e.owner {
		tag |= flagSameOwner
	} else if layout.hasOwner {
		e.fields, e.owner = codec.AppendUint64(e.fields, o.owner), o.owner
	}
	if layout.hasCommit {
		tag |= e.appendDifference(o.commit, &e.commit, flagNextCommit)
	} else {
		e.fields = append(e.fields, o.amount...)
	}
	if layout.hasDetails {
		e.text = codec.AppendBytes(e.text, o.details)
	}
	switch {
	case layout.code == codePrewriteEvidence:
		e.text = e.records.appendRecord(e.text, operations)
	case layout.hasCommit && len(o.rest) == 0, !layout.hasCommit && bytes.Equal(o.rest, e.rest):
		tag |= flagSameRest // A commit's rest is compared with the empty one.
	default:
		if e.fields = codec.AppendBytes(e.fields, o.rest); !layout.hasCommit {
			e.rest = o.rest
		}
	}
	e.fields[tagOffset] = tag
}

// appendAccountID appends the length of the prefix that id shares with previous, and the rest. If that has
// only decimal digits, as most account numbers do, it takes four bits for each.
func appendAccountID(buffer, id, previous []byte) []byte {
	sharedLength := 0
	for sharedLength < min(len(id), len(previous)) && id[sharedLength] == previous[sharedLength] {
		sharedLength++
	}
	buffer, id = codec.AppendUvarint(buffer, sharedLength), id[sharedLength:]
	if slices.ContainsFunc(id, func(character byte) bool { return character-'0' > 9 }) {
		return append(codec.AppendUvarint(buffer, 2*len(id)), id...)
	}
	for buffer = codec.AppendUvarint(buffer, 2*len(id)+1); len(id) > 1; id = id[2:] {
		buffer = append(buffer, id[0]<<4|id[1]&0x0f)
	}
	if len(id) == 1 {
		buffer = append(buffer, id[0]<<4)
	}
	return buffer
}
