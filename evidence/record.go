// Package evidence defines the signed records of the ledger, the keys that sign them, and the
// checkpoints and receipts that prove that they committed. docs/reference/evidence-format.md is the
// specification. The package and its subpackages import nothing from the database.
package evidence

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/kalden/kalden/internal/base/tagged"
)

// The first byte of a record is its version.
const (
	// RecordVersion is the version of a record without a salt.
	RecordVersion = 1
	// SaltedRecordVersion differs from it only by Header.Salt.
	SaltedRecordVersion = 2
	// ImmediateRevocationVersion has the fields of RecordVersion, and marks Record.IsImmediate.
	ImmediateRevocationVersion = 3
	// TaggedRecordVersion is SaltedRecordVersion for a body that starts with tagged fields, so that a request's fingerprint
	// covers them.
	TaggedRecordVersion = 4
)

// SaltSize is the length of a salt.
const SaltSize = 16

// DigestSize is the length of a request digest.
const DigestSize = 16

// RecordType is the second byte of a record. It selects the body.
type RecordType byte

// Record types. Only a TypeTransfer changes balances; captures and reversals are transfers.
const (
	TypeTransfer      RecordType = 1
	TypeOpening       RecordType = 2
	TypeKeyChange     RecordType = 3
	TypeHold          RecordType = 4
	TypeVoid          RecordType = 5
	TypeExpiry        RecordType = 6
	TypeAccountUpdate RecordType = 7
	// TypeStateSecret has no body. Its Header.Salt is a secret from which salts of statement proofs derive.
	TypeStateSecret RecordType = 8
	TypeStateRoot   RecordType = 9
	TypeHoldUpdate  RecordType = 10
	TypeAdminAction RecordType = 11
)

// String returns the name of the type in the API.
func (t RecordType) String() string {
	switch t {
	case TypeTransfer:
		return "transfer"
	case TypeOpening:
		return "account_opening"
	case TypeKeyChange:
		return "key_change"
	case TypeHold:
		return "hold"
	case TypeVoid:
		return "hold_void"
	case TypeExpiry:
		return "hold_expiry"
	case TypeAccountUpdate:
		return "account_update"
	case TypeStateSecret:
		return "state_secret"
	case TypeStateRoot:
		return "state_root"
	case TypeHoldUpdate:
		return "hold_update"
	case TypeAdminAction:
		return "admin_action"
	}
	return fmt.Sprintf("unknown(%d)", byte(t))
}

// Header holds the fields that every record has.
type Header struct {
	// KeyID names the signing key or, in a key change, the key that changes.
	KeyID KeyID
	// TransferID is the start timestamp of the transaction that wrote the record.
	TransferID uint64
	// RequestDigest is the key of the request row. It occurs once in the log.
	RequestDigest [DigestSize]byte
	// Salt is random, so that a hash of the record confirms no guess of its content. It is zero in version 1.
	Salt [SaltSize]byte
	// Caller is the identity of the client. It is empty in an expiry.
	Caller string
}

// Record is a decoded record. Only the body that Type selects is set.
type Record struct {
	Header
	Type      RecordType
	Transfer  Transfer
	Opening   Opening
	KeyChange *KeyChange
	// IsImmediate is set in the revocation of a key for records if no later record of that key is valid.
	IsImmediate bool
	Hold        *Hold
	// Release is the body of a void or an expiry.
	Release     *Release
	HoldUpdate  *HoldUpdate
	Update      *AccountUpdate
	StateRoot   *StateRoot
	AdminAction *AdminAction
}

// HasRequestKey reports whether RequestDigest derives from Caller and a request key of that identity.
func (r *Record) HasRequestKey() bool {
	return r.Caller != "" && r.Type != TypeOpening && r.Type != TypeKeyChange && r.Type != TypeExpiry && r.Type != TypeAdminAction
}

// ComputeRequestDigest returns the digest of the request that caller submitted with requestKey.
func ComputeRequestDigest(caller, requestKey string) [DigestSize]byte {
	return computeDigest(TypeTransfer, caller, requestKey)
}

// ComputeOpeningDigest returns the request digest of the opening of accountID, for any caller.
func ComputeOpeningDigest(accountID string) [DigestSize]byte {
	return computeDigest(TypeOpening, "", accountID)
}

// ComputeExpiryDigest returns the request digest of the expiry of holdID.
func ComputeExpiryDigest(holdID uint64) [DigestSize]byte {
	return computeDigest(TypeExpiry, "", strconv.FormatUint(holdID, 10))
}

func computeDigest(recordType RecordType, scope, name string) [DigestSize]byte {
	input := append(make([]byte, 0, 320), "kalden request v1\n"...)
	digest := sha256.Sum256(appendString(appendString(append(input, byte(recordType)), scope), name))
	return [DigestSize]byte(digest[:])
}

// AppendTransfer appends a TypeTransfer record. It allocates only to grow buffer.
func AppendTransfer(buffer []byte, header *Header, transfer *Transfer) []byte {
	prefix := header.appendTo(buffer, TypeTransfer)
	return markTaggedRecord(transfer.AppendBody(prefix), len(buffer), len(prefix))
}

// AppendOpening appends a TypeOpening record. It allocates only to grow buffer.
func AppendOpening(buffer []byte, header *Header, opening *Opening) []byte {
	prefix := header.appendTo(buffer, TypeOpening)
	return markTaggedRecord(opening.AppendBody(prefix), len(buffer), len(prefix))
}

// AppendRecord appends a record of any type but TypeKeyChange.
func AppendRecord(buffer []byte, record *Record) []byte {
	header := record.Header
	if record.Type == TypeStateRoot {
		header.Caller = record.StateRoot.FormatCallerField()
	}
	prefix := header.appendTo(buffer, record.Type)
	return markTaggedRecord(record.AppendBody(prefix), len(buffer), len(prefix))
}

// markTaggedRecord sets the version of a salted record whose body has tagged fields. An earlier verifier then names the
// version, instead of reporting a malformed body.
func markTaggedRecord(buffer []byte, recordOffset, bodyOffset int) []byte {
	if tagged.HasBlock(buffer[bodyOffset:]) {
		buffer[recordOffset] = TaggedRecordVersion
	}
	return buffer
}

// AppendBody appends the canonical encoding of the body that Type selects. It appends nothing for a key change.
func (r *Record) AppendBody(buffer []byte) []byte {
	switch r.Type {
	case TypeTransfer:
		return r.Transfer.AppendBody(buffer)
	case TypeOpening:
		return r.Opening.AppendBody(buffer)
	case TypeHold:
		return r.Hold.appendTo(buffer)
	case TypeVoid, TypeExpiry:
		return r.Release.appendBody(buffer, r.Release.DebitAccountID)
	case TypeHoldUpdate:
		return r.HoldUpdate.appendBody(buffer, r.HoldUpdate.DebitAccountID)
	case TypeAccountUpdate:
		return r.Update.appendTo(buffer)
	case TypeStateRoot:
		return r.StateRoot.appendTo(buffer)
	case TypeAdminAction:
		return r.AdminAction.appendTo(buffer)
	default:
		return buffer
	}
}

func (h *Header) appendTo(buffer []byte, recordType RecordType) []byte {
	version, salt := byte(SaltedRecordVersion), h.Salt[:]
	if h.Salt == [SaltSize]byte{} {
		version, salt = RecordVersion, nil
	}
	buffer = append(buffer, version, byte(recordType))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.KeyID))
	buffer = binary.BigEndian.AppendUint64(buffer, h.TransferID)
	return appendString(append(append(buffer, h.RequestDigest[:]...), salt...), h.Caller)
}

// ParseRecord decodes a record. It accepts only the canonical encoding and checks no signature.
// The result does not alias data.
func ParseRecord(data []byte) (Record, error) {
	input := decoder{rest: string(data)}
	version := input.readByte("version")
	if input.err == nil && (version < RecordVersion || version > TaggedRecordVersion) {
		return Record{}, fmt.Errorf("record version=%d is not supported, expected %d to %d", version, RecordVersion, TaggedRecordVersion)
	}
	record := Record{Type: RecordType(input.readByte("type")), IsImmediate: version == ImmediateRevocationVersion}
	record.KeyID = KeyID(input.readUint64("key_id"))
	record.TransferID = input.readUint64("transfer_id")
	copy(record.RequestDigest[:], input.readFixed("request_digest", DigestSize))
	if version == SaltedRecordVersion || version == TaggedRecordVersion {
		if copy(record.Salt[:], input.readFixed("salt", SaltSize)); record.Salt == [SaltSize]byte{} || record.Type == TypeKeyChange {
			input.setError("salt=%x is not valid in a record of type=%d", record.Salt, record.Type)
		}
	}
	record.Caller = input.readString("caller")
	var fields taggedFields
	if version == TaggedRecordVersion {
		fields = input.readTaggedFields(record.Type)
	}
	switch record.Type {
	case TypeTransfer:
		record.Transfer = readTransfer(&input, fields)
	case TypeOpening:
		record.Opening = readOpening(&input, fields)
	case TypeHold:
		record.Hold = readHold(&input, fields)
	case TypeVoid, TypeExpiry:
		record.Release = readRelease(&input, fields.updatedAmount)
	case TypeHoldUpdate:
		record.HoldUpdate = readHoldUpdate(&input, fields.updatedAmount)
	case TypeAccountUpdate:
		record.Update = readAccountUpdate(&input, fields)
	case TypeStateSecret:
	case TypeStateRoot:
		record.StateRoot, record.Caller = readStateRoot(&input, record.Caller), ""
	case TypeAdminAction:
		record.AdminAction = readAdminAction(&input)
	case TypeKeyChange:
		record.KeyChange = readKeyChange(&input)
	default:
		input.setError("type=%d is not supported", record.Type)
	}
	if record.IsImmediate && (record.KeyChange == nil || !record.KeyChange.RevokesRecordKey()) {
		input.setError("version=%d is valid only in the revocation of a key for records", version)
	}
	if err := input.finishDecoding(); err != nil {
		return Record{}, fmt.Errorf("malformed record: %w", err)
	}
	return record, nil
}
