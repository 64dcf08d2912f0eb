package mvcc

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// Sizes of fixed-length keys and key parts.
const (
	timestampSize   = 8
	requestKeySize  = 1 + keyspace.DigestSize
	evidenceKeySize = 2 + timestampSize
	journalKeySize  = 2
)

// assertRowDecoded panics if a row that this package wrote is malformed. Storage checksums and the
// format version exclude every cause but a programming error.
func assertRowDecoded(err error, key []byte) {
	if err != nil {
		invariant.Failf("decode stored row: key=%x: %v", key, err)
	}
}

// getDescending decodes the suffix that keyspace.AppendDescending wrote at the end of key.
func getDescending(key []byte) uint64 { return ^binary.BigEndian.Uint64(key[len(key)-timestampSize:]) }

func (r *Request) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint64(append(buffer, byte(r.State)), r.StartTimestamp)
	if !r.State.IsFinal() {
		return buffer
	}
	buffer = codec.AppendUvarint(buffer, r.Timestamp-r.StartTimestamp)
	return append(codec.AppendBytes(buffer, r.Fingerprint), r.Reason...)
}

// EncodeRow is the inverse of DecodeRequest.
func (r *Request) EncodeRow() []byte { return r.appendTo(nil) }

// CompareRequestRows orders well-formed request rows by their start timestamps.
func CompareRequestRows(first, second []byte) int { return bytes.Compare(first[1:], second[1:]) }

// DecodeRequest decodes a request row. The result aliases row.
func DecodeRequest(row []byte) (Request, error) {
	reader := codec.NewReader(row)
	request := Request{State: RequestState(reader.ReadUint8()), StartTimestamp: readTimestamp(&reader)}
	if request.State.IsFinal() {
		request.Timestamp = readLaterTimestamp(&reader, request.StartTimestamp)
		request.Fingerprint, request.Reason = reader.ReadBytes(), reader.ReadRest()
	}
	if request.State > RequestCancelled {
		reader.Fail()
	}
	return request, reader.Finish()
}

// profile is what the opening of an account has set. Its Terms follow it.
type profile struct {
	openTimestamp uint64
	minimum       int64
	guard         []byte
}

// appendTo rotates the magnitude of minimum, so that math.MinInt64 is as short as a small one.
func (p *profile) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(buffer, p.openTimestamp), bits.RotateLeft64(uint64(-p.minimum), 1))
	return codec.AppendBytes(buffer, p.guard)
}

func readProfile(reader *codec.Reader) profile {
	return profile{openTimestamp: reader.ReadUint64(), minimum: -int64(bits.RotateLeft64(reader.ReadUvarint(), -1)), guard: reader.ReadBytes()}
}

// appendFormat1 appends the account row of period 0.
func (p *profile) appendFormat1(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(buffer, p.openTimestamp), bits.Reverse64(uint64(p.minimum)))
	return append(buffer, p.guard...)
}

// upgradeProfile appends the profile of an account row of period 0.
func upgradeProfile(buffer, key, row []byte) []byte {
	reader := codec.NewReader(row)
	stored := profile{openTimestamp: reader.ReadUint64(), minimum: int64(bits.Reverse64(reader.ReadUvarint())), guard: reader.ReadRest()}
	assertRowDecoded(reader.Err(), key)
	return stored.appendTo(buffer)
}

// appendAccountState appends all state of an account without locks. row is empty if it does not exist.
func appendAccountState(buffer []byte, newest head, row []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, newest.commitTimestamp), newest.sequenceNumber)
	return append(binary.AppendVarint(buffer, newest.balance), row...)
}

func readHead(reader *codec.Reader) head {
	return head{commitTimestamp: reader.ReadUvarint(), sequenceNumber: reader.ReadUvarint(), balance: reader.ReadVarint()}
}

// Account is the result of a read of an account.
type Account struct {
	OpenTimestamp uint64
	// Minimum is that of the opening.
	Minimum int64
	Guard   []byte
	// NeedsHistory reports that the entry that holds Balance, EntryCount and Terms may be in another range.
	NeedsHistory bool
	Balance      int64
	EntryCount   uint64
	Terms        Terms
}

// DecodeAccount decodes the payload of a read of an account. The result aliases payload.
func DecodeAccount(payload []byte) (Account, error) {
	reader := codec.NewReader(payload)
	result := Account{NeedsHistory: reader.ReadBool(), Balance: reader.ReadVarint(), EntryCount: reader.ReadUvarint()}
	row := readProfile(&reader)
	result.OpenTimestamp, result.Minimum, result.Guard, result.Terms = row.openTimestamp, row.minimum, row.guard, readTerms(&reader)
	return result, reader.Finish()
}

// appendRow appends the value of the entry's row. The key holds the commit timestamp. A hidden version
// starts with a zero byte, which no difference of timestamps does.
func (e *Entry) appendRow(buffer []byte) []byte {
	if e.IsHidden {
		buffer = append(buffer, 0)
	}
	buffer = binary.AppendVarint(codec.AppendUvarint(buffer, e.CommitTimestamp-e.StartTimestamp), e.Amount)
	return appendRowDetails(binary.AppendVarint(codec.AppendUvarint(buffer, e.SequenceNumber), e.Balance), e.Details)
}

func readEntry(reader *codec.Reader, commitTimestamp uint64) Entry {
	distance := reader.ReadUvarint()
	isHidden := distance == 0
	if isHidden {
		distance = reader.ReadUvarint()
	}
	return Entry{
		IsHidden:        isHidden,
		CommitTimestamp: commitTimestamp,
		StartTimestamp:  commitTimestamp - distance,
		Amount:          reader.ReadVarint(),
		SequenceNumber:  reader.ReadUvarint(),
		Balance:         reader.ReadVarint(),
		Details:         readRowDetails(reader),
	}
}

// DecodeEntry decodes an entry row.
func DecodeEntry(key, row []byte) (accountKey []byte, entry Entry, err error) {
	accountKey, suffix, ok := keyspace.CutAccountKey(key)
	if !ok || len(suffix) != timestampSize {
		return nil, Entry{}, codec.ErrMalformed
	}
	reader := codec.NewReader(row)
	entry = readEntry(&reader, getDescending(key))
	readTerms(&reader)
	return accountKey, entry, reader.Finish()
}

// GetEvidenceTimestamp returns the lowest start timestamp whose evidence key is at or after key, in
// the tail of key. A key shorter than an evidence key is padded with zeros.
func GetEvidenceTimestamp(key []byte) uint64 {
	var padded [evidenceKeySize]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[2:])
}

// DecodeEvidence decodes an evidence row. The result aliases row.
func DecodeEvidence(key, row []byte) (Evidence, error) {
	reader := codec.NewReader(row)
	start := GetEvidenceTimestamp(key)
	evidence := Evidence{StartTimestamp: start, CommitTimestamp: readLaterTimestamp(&reader, start), Value: reader.ReadRest()}
	return evidence, reader.Err()
}

func (h *JournalHead) appendRow(buffer []byte, writeID uint64) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(buffer, writeID), h.Version)
	return append(codec.AppendUvarint(buffer, h.ItemCount), h.Value...)
}

// DecodeJournalHead decodes the head row of a journal. The result aliases row.
func DecodeJournalHead(row []byte) (head JournalHead, writeID uint64, err error) {
	reader := codec.NewReader(row)
	writeID = reader.ReadUint64()
	head = JournalHead{Version: reader.ReadUvarint(), ItemCount: reader.ReadUvarint(), Value: reader.ReadRest()}
	return head, writeID, reader.Err()
}

// DecodeRows calls visit for each row in the payload of a scan, and returns the start key of the
// remaining rows, which is empty at the end of the scan. All slices alias payload.
func DecodeRows(payload []byte, visit func(key, row []byte) error) (resumeKey []byte, err error) {
	reader := codec.NewReader(payload)
	for {
		key := reader.ReadBytes()
		if len(key) == 0 {
			resumeKey = reader.ReadRest()
			return resumeKey, reader.Err()
		}
		row := reader.ReadBytes()
		if err := reader.Err(); err != nil {
			return nil, err
		}
		if err := visit(key, row); err != nil {
			return nil, err
		}
	}
}

// Row is a row of a scan.
type Row struct{ Key, Value []byte }

// ListRows is DecodeRows into a slice.
func ListRows(payload []byte) (rows []Row, resumeKey []byte, err error) {
	resumeKey, err = DecodeRows(payload, func(key, row []byte) error {
		rows = append(rows, Row{key, row})
		return nil
	})
	return rows, resumeKey, err
}
