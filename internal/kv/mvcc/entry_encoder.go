package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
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

// operationLayout names an operation whose start timestamp, key and other writeFields are encoded as fields.
type operationLayout struct {
	code  code
	table keyspace.Table
}

// operationLayouts is part of the format of the Raft log: append to it only.
var operationLayouts = [layoutMask + 1]operationLayout{
	1: {codePrewriteRequest, keyspace.TableRequest},
	2: {codeCommitRequest, keyspace.TableRequest},
	3: {codePrewriteAdd, keyspace.TableAccount},
	4: {codePrewritePut, keyspace.TableAccount},
	5: {codeResolveLock, keyspace.TableAccount},
	6: {codePrewriteEvidence, keyspace.TableEvidence},
	7: {codeResolveLock, keyspace.TableEvidence},

	detailedAddLayout: {codePrewriteAdd, keyspace.TableAccount},
}

// detailedAddLayout has its details in the text, where references that are alike compress.
const detailedAddLayout = 8

// entryState is the previous value of each field, which the encoder and the decoder both track.
type entryState struct {
	start, commit   uint64
	owner           protocol.OwnerID
	accountID, rest []byte
}

type entryEncoder struct {
	entryState
	fields, text []byte
	records      recordEncoder
}

var entryEncoders = sync.Pool{New: func() any { return new(entryEncoder) }}

// EncodeOperations implements multiraft.BatchMachine.
func (*Machine) EncodeOperations(buffer, operations []byte) []byte {
	e := entryEncoders.Get().(*entryEncoder)
	defer entryEncoders.Put(e)
	e.entryState, e.fields, e.text = entryState{}, e.fields[:0], e.text[:0]
	var w write
	for remaining := codec.NewReader(operations); remaining.Len() > 0; {
		operation := remaining.ReadBytes()
		if w.parseOperation(operation); w.isUnknown {
			operation = nil
		}
		if layoutIndex := w.findLayout(); layoutIndex != 0 {
			e.encodeFields(&w, layoutIndex, remaining)
		} else {
			e.fields, e.text = append(e.fields, 0), codec.AppendBytes(e.text, operation)
		}
	}
	if buffer = codec.AppendBytes(buffer, e.fields); len(e.text) == 0 {
		return buffer
	}
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(e.text)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], e.text))]
}

// findLayout returns zero unless the decoder will restore each byte of the operation.
func (w *write) findLayout() byte {
	if w.isMalformed || !w.isCanonical || len(w.key) == 0 || w.code == 0 {
		return 0
	}
	switch index := slices.Index(operationLayouts[:detailedAddLayout], operationLayout{w.code, keyspace.GetTable(w.key)}); {
	case index < 0 || !isRegularKey(w.key, w.StartTimestamp):
		return 0
	case w.code == codePrewriteAdd && len(w.details) > 0:
		return detailedAddLayout
	default:
		return byte(index)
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

// appendDifference adds flag to *tag, and appends nothing, if value is the successor of *previous.
func appendDifference(buffer []byte, value uint64, previous *uint64, tag *byte, flag byte) []byte {
	difference := int64(value - *previous)
	if *previous = value; difference == 1 {
		*tag |= flag
		return buffer
	}
	return binary.AppendVarint(buffer, difference)
}

// encodeFields encodes w, which precedes the length-prefixed operations in following.
func (e *entryEncoder) encodeFields(w *write, tag byte, following codec.Reader) {
	tagOffset, fields := len(e.fields), fieldsByCode[w.code]
	buffer := appendDifference(append(e.fields, 0), w.StartTimestamp, &e.start, &tag, flagNextStart)
	switch keyspace.GetTable(w.key) {
	case keyspace.TableAccount:
		accountID := keyspace.GetAccountIDBytes(w.key)
		buffer, e.accountID = appendAccountID(buffer, accountID, e.accountID), accountID
	case keyspace.TableEvidence:
		e.text = append(e.text, w.key[1])
	default:
		buffer = append(buffer, w.key[1:]...)
	}
	if fields&fieldPrimary != 0 {
		buffer = append(buffer, w.Primary[:]...)
	}
	if fields&fieldOwner != 0 && w.Owner == e.owner {
		tag |= flagSameOwner
	} else if fields&fieldOwner != 0 {
		buffer, e.owner = codec.AppendUint64(buffer, w.Owner), w.Owner
	}
	hasCommit := fields&fieldCommit != 0
	if hasCommit {
		buffer = appendDifference(buffer, w.commit, &e.commit, &tag, flagNextCommit)
	} else if fields&fieldAmount != 0 {
		buffer = binary.AppendVarint(buffer, w.amount)
	}
	if tag&layoutMask == detailedAddLayout {
		e.text = codec.AppendBytes(e.text, w.details)
	}
	switch {
	case w.code == codePrewriteEvidence:
		e.text = e.records.appendRecord(e.text, w, following)
	case hasCommit && len(w.arguments) == 0, !hasCommit && bytes.Equal(w.arguments, e.rest):
		tag |= flagSameRest // A commit's rest is compared with the empty one.
	default:
		if buffer = codec.AppendBytes(buffer, w.arguments); !hasCommit {
			e.rest = w.arguments
		}
	}
	buffer[tagOffset], e.fields = tag, buffer
}

// appendAccountID appends the length of the prefix that id shares with previous, and the rest. If that has
// only decimal digits, as most account numbers do, it takes four bits for each.
func appendAccountID(buffer, id, previous []byte) []byte {
	sharedLength := 0
	for sharedLength+8 <= min(len(id), len(previous)) && [8]byte(id[sharedLength:]) == [8]byte(previous[sharedLength:]) {
		sharedLength += 8
	}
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
