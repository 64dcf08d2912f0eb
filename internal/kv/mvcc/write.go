package mvcc

import (
	"encoding/binary"
	"errors"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/tagged"
	"github.com/kalden/kalden/internal/network/protocol"
)

// writeFields is a set of the leading arguments of a write. They are encoded in the order of these constants.
type writeFields uint8

const (
	fieldStart writeFields = 1 << iota
	fieldPrimary
	fieldOwner
	// fieldAmount includes the tagged fields that follow it.
	fieldAmount
	fieldCommit

	attemptFields    = fieldStart | fieldPrimary | fieldOwner
	resolutionFields = fieldStart | fieldCommit
)

// fieldsByCode is zero for the writes that decode all their arguments themselves.
var fieldsByCode = [256]writeFields{
	codePrewriteRequest: fieldStart | fieldOwner,

	codePrewriteAdd: attemptFields | fieldAmount, codePrewriteModified: attemptFields | fieldAmount, codePrewriteAddFormat1: attemptFields | fieldAmount,
	codePrewritePut: attemptFields, codePrewriteCell: attemptFields, codePrewriteNextVersion: attemptFields, codePrewriteEvidence: attemptFields,

	codeCommitRequest: resolutionFields, codeCommitInChain: resolutionFields, codeRefuseRequest: resolutionFields,
	codeResolveLock: resolutionFields, codeReleaseDebit: resolutionFields, codeDropReservation: resolutionFields,
}

// write is the form in which the tables apply an operation. It comes from parseOperation, or directly from the
// fields of a log entry, and aliases that source.
type write struct {
	code code
	// isMalformed means that a field is truncated or out of range. isUnknown means that the code or a tag belongs to a later release.
	isMalformed, isUnknown bool
	// isCanonical means that appendOperation repeats the input of parseOperation.
	isCanonical bool
	key         []byte
	// The next four are valid as far as fieldsByCode lists them. In a rollback, commit equals the start timestamp.
	Attempt
	commit  uint64
	amount  int64
	details []byte
	// arguments follow those fields.
	arguments []byte
	// keyHash is hashKey(key), and lockHash the hash of the write's lock. Machine.hashWrite sets both.
	keyHash, lockHash uint64
}

func (w *write) parseOperation(operation []byte) {
	reader := codec.NewReader(operation)
	w.code, w.key = code(reader.ReadUint8()), reader.ReadBytes()
	w.isUnknown, w.isCanonical = w.code >= codeLimit, 2+len(w.key)+reader.Len() == len(operation)
	fields := fieldsByCode[w.code]
	if fields&fieldStart != 0 {
		w.StartTimestamp = reader.ReadUint64()
	}
	if fields&fieldPrimary != 0 {
		w.readPrimary(&reader)
	}
	if fields&fieldOwner != 0 {
		w.Owner = protocol.OwnerID(reader.ReadUint64())
	}
	if fields&(fieldAmount|fieldCommit) != 0 {
		size := reader.Len()
		value := reader.ReadUvarint()
		w.amount, w.commit = int64(value>>1)^-int64(value&1), w.StartTimestamp+value
		w.isCanonical = w.isCanonical && (size-reader.Len() == 1 || operation[len(operation)-reader.Len()-1] != 0)
	}
	w.arguments, w.isMalformed = reader.ReadRest(), reader.Err() != nil
	if w.checkTimestamps(fields); fields&fieldAmount != 0 {
		w.cutTaggedFields()
	}
}

func (w *write) readPrimary(reader *codec.Reader) {
	if digest := reader.ReadFixed(keyspace.DigestSize); len(digest) == keyspace.DigestSize {
		w.Primary = Digest(digest)
	}
}

func (w *write) checkTimestamps(fields writeFields) {
	if fields&fieldStart != 0 && w.StartTimestamp-1 >= maxTimestamp || fields&fieldCommit != 0 && (w.commit < w.StartTimestamp || w.commit > maxTimestamp) {
		w.isMalformed = true
	}
}

// cutTaggedFields moves the details out of the arguments of an Add, and looks for unknown tags.
func (w *write) cutTaggedFields() {
	fields, err := tagged.NewReader(w.arguments), error(nil)
	w.details = fields.ReadString(tagDetails)
	if w.arguments, err = fields.FinishBlock(); err == nil && w.code == codePrewriteModified {
		reader := codec.NewReader(w.arguments)
		_, _ = reader.ReadUvarint(), reader.ReadUint8()
		fields = reader.BeginFields()
		new(Modifiers).readFields(&fields)
		_, err = fields.FinishBlock()
	}
	if err != nil || len(w.details) > MaxDetailsSize {
		w.isMalformed, w.isUnknown = true, errors.Is(err, tagged.ErrUnknownTag)
	}
}

// appendOperation is the inverse of parseOperation.
func (w *write) appendOperation(buffer []byte) []byte {
	buffer, fields := beginOperation(buffer, w.code, w.key), fieldsByCode[w.code]
	if fields&fieldStart != 0 {
		buffer = codec.AppendUint64(buffer, w.StartTimestamp)
	}
	if fields&fieldPrimary != 0 {
		buffer = append(buffer, w.Primary[:]...)
	}
	if fields&fieldOwner != 0 {
		buffer = codec.AppendUint64(buffer, w.Owner)
	}
	if fields&fieldAmount != 0 {
		buffer = appendAddFields(binary.AppendVarint(buffer, w.amount), w.details)
	}
	if fields&fieldCommit != 0 {
		buffer = codec.AppendUvarint(buffer, w.commit-w.StartTimestamp)
	}
	return append(buffer, w.arguments...)
}
