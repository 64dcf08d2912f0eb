// Package evidence defines the signed records of the ledger, the keys that sign them, and the
// checkpoints and receipts that prove that they committed. docs/evidence-format.md is the
// specification. The package and its subpackages import nothing from the database.
package evidence

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// RecordVersion is the first byte of every record.
const RecordVersion = 1

// DigestSize is the length of a request digest.
const DigestSize = 16

// RecordType is the second byte of a record. It selects the body.
type RecordType byte

// Record types. Other values are reserved for holds, reversals, freezing and closing.
const (
	TypeTransfer  RecordType = 1
	TypeOpening   RecordType = 2
	TypeKeyChange RecordType = 3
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
	// Caller is the identity of the client.
	Caller string
}

// Posting subtracts Amount, which is positive, from one account and adds it to another.
type Posting struct {
	DebitAccountID  string `json:"debit_account_id"`
	CreditAccountID string `json:"credit_account_id"`
	Amount          int64  `json:"amount,string"`
	Currency        string `json:"currency"`
}

// Transfer is the body of a TypeTransfer record. ValueDate and Reference may be empty.
type Transfer struct {
	Postings  []Posting `json:"postings"`
	ValueDate string    `json:"value_date"`
	Reference string    `json:"reference"`
}

// Opening is the body of a TypeOpening record.
type Opening struct {
	AccountID     string `json:"id"`
	Currency      string `json:"currency"`
	AllowNegative bool   `json:"allow_negative"`
}

// Record is a decoded record. Only the body that Type selects is set.
type Record struct {
	Header
	Type      RecordType
	Transfer  Transfer
	Opening   Opening
	KeyChange *KeyChange
}

// ComputeRequestDigest returns the digest of a transfer that caller submitted with requestKey.
func ComputeRequestDigest(caller, requestKey string) [DigestSize]byte {
	return computeDigest(TypeTransfer, caller, requestKey)
}

// ComputeOpeningDigest returns the request digest of the opening of accountID, for any caller.
func ComputeOpeningDigest(accountID string) [DigestSize]byte {
	return computeDigest(TypeOpening, "", accountID)
}

func computeDigest(recordType RecordType, scope, name string) [DigestSize]byte {
	input := append(make([]byte, 0, 320), "kalden request v1\n"...)
	digest := sha256.Sum256(appendString(appendString(append(input, byte(recordType)), scope), name))
	return [DigestSize]byte(digest[:])
}

// AppendTransfer appends a TypeTransfer record. It allocates only to grow buffer.
func AppendTransfer(buffer []byte, header *Header, transfer *Transfer) []byte {
	return transfer.AppendBody(header.appendTo(buffer, TypeTransfer))
}

// AppendOpening appends a TypeOpening record. It allocates only to grow buffer.
func AppendOpening(buffer []byte, header *Header, opening *Opening) []byte {
	return opening.AppendBody(header.appendTo(buffer, TypeOpening))
}

func (h *Header) appendTo(buffer []byte, recordType RecordType) []byte {
	buffer = append(buffer, RecordVersion, byte(recordType))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.KeyID))
	buffer = binary.BigEndian.AppendUint64(buffer, h.TransferID)
	return appendString(append(buffer, h.RequestDigest[:]...), h.Caller)
}

// AppendBody appends the canonical encoding of the transfer, which is equal for all attempts of a
// request and therefore a suitable input for its fingerprint.
func (t *Transfer) AppendBody(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(t.Postings)))
	for index := range t.Postings {
		posting := &t.Postings[index]
		buffer = appendString(appendString(buffer, posting.DebitAccountID), posting.CreditAccountID)
		buffer = appendString(binary.AppendUvarint(buffer, uint64(posting.Amount)), posting.Currency)
	}
	return appendString(appendString(buffer, t.ValueDate), t.Reference)
}

// AppendBody appends the canonical encoding of the opening.
func (o *Opening) AppendBody(buffer []byte) []byte {
	buffer = appendString(appendString(buffer, o.AccountID), o.Currency)
	if o.AllowNegative {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// ParseRecord decodes a record. It accepts only the canonical encoding and checks no signature.
// The result does not alias data.
func ParseRecord(data []byte) (Record, error) {
	input := decoder{rest: string(data)}
	if version := input.readByte("version"); input.err == nil && version != RecordVersion {
		return Record{}, fmt.Errorf("record version=%d is not supported, expected %d", version, RecordVersion)
	}
	record := Record{Type: RecordType(input.readByte("type"))}
	record.KeyID = KeyID(input.readUint64("key_id"))
	record.TransferID = input.readUint64("transfer_id")
	copy(record.RequestDigest[:], input.readFixed("request_digest", DigestSize))
	record.Caller = input.readString("caller")
	switch record.Type {
	case TypeTransfer:
		record.Transfer = readTransfer(&input)
	case TypeOpening:
		record.Opening = Opening{AccountID: input.readString("account_id"), Currency: input.readString("currency")}
		record.Opening.AllowNegative = input.readBoundedUvarint("allow_negative", 0, 1) == 1
	case TypeKeyChange:
		record.KeyChange = readKeyChange(&input)
	default:
		input.setError("type=%d is not supported", record.Type)
	}
	if err := input.finishDecoding(); err != nil {
		return Record{}, fmt.Errorf("malformed record: %w", err)
	}
	return record, nil
}

func readTransfer(input *decoder) Transfer {
	const minimumPostingSize, maximumAmount = 4, 1<<63 - 1
	postings := make([]Posting, input.readBoundedUvarint("posting_count", 1, uint64(len(input.rest)/minimumPostingSize)))
	for index := range postings {
		postings[index] = Posting{
			DebitAccountID:  input.readString("debit_account_id"),
			CreditAccountID: input.readString("credit_account_id"),
			Amount:          int64(input.readBoundedUvarint("amount", 1, maximumAmount)),
			Currency:        input.readString("currency"),
		}
	}
	return Transfer{Postings: postings, ValueDate: input.readString("value_date"), Reference: input.readString("reference")}
}
