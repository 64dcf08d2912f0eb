package ledger

import (
	"slices"
	"strings"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/kv/txn"
)

// The details of an entry are what a statement shows of its record (journal/decisions/details-in-entries.md). They are:
//
//  1. If the transfer has any optional field, a byte with detailsHasFlags and the flag of each, and then those fields in flag order.
//  2. Up to the end, each counterparty: the length of the prefix that it shares with the entry's account as one byte, and the rest as a text.
//
// A text is a uvarint of twice its length, and its bytes. If all are in packedAlphabet, the uvarint is odd and each takes four bits.
const (
	detailsHasReference = 1 << iota
	detailsHasValueDate
	detailsHasOriginalTime
	detailsHasReverses
	detailsHasHoldID
	detailsHasExternalID
	// detailsHasMoreFlags is a field that consists of a uvarint of further flags, and their fields in flag order.
	detailsHasMoreFlags
	detailsHasFlags
)

// The further flags.
const detailsHasSourceID = 1

// packedAlphabet covers account numbers, dates and times.
const packedAlphabet = "0123456789-:._TZ"

// packedCodes has the index in packedAlphabet of each byte, or 0xff.
var packedCodes = func() (codes [256]byte) {
	for character := range codes {
		codes[character] = byte(strings.IndexByte(packedAlphabet, byte(character)))
	}
	return codes
}()

// maxDetailsTextSize bounds the sum of the texts in an entry's details. Beyond it the entry has none, and a statement reads
// its record. It admits four of the longest account IDs beside the longest other fields, and keeps a page within one message.
const maxDetailsTextSize = 1024

// setDetails sets the Details of the adds of transfer, using the capacity of buffer.
func setDetails(adds []txn.Add, buffer []byte, transfer *evidence.Transfer) {
	buffer = buffer[:0]
	if len(adds) > 2 || transfer.Reference != "" || transfer.ExternalID != "" {
		buffer = slices.Grow(buffer, len(adds)*(len(transfer.Reference)+len(transfer.ExternalID)+len(adds[0].AccountID)))
	}
	for index := range adds {
		offset := len(buffer)
		buffer = appendDetails(buffer, adds[index].AccountID, transfer)
		adds[index].Details = slices.Clip(buffer[offset:])
	}
}

// appendDetails appends nothing beyond maxDetailsTextSize.
func appendDetails(buffer []byte, accountID string, transfer *evidence.Transfer) []byte {
	counterpartyIDs := transfer.AppendCounterparties(make([]string, 0, 4), accountID)
	textSize := len(transfer.Reference) + len(transfer.ValueDate) + len(transfer.OriginalTime) + len(transfer.ExternalID) + len(transfer.SourceID)
	for _, counterpartyID := range counterpartyIDs {
		textSize += len(counterpartyID)
	}
	if textSize > maxDetailsTextSize {
		return buffer
	}
	buffer = appendOptionalDetails(buffer, transfer)
	for _, counterpartyID := range counterpartyIDs {
		sharedLength := 0
		for sharedLength < min(len(counterpartyID), len(accountID), detailsHasFlags-1) && counterpartyID[sharedLength] == accountID[sharedLength] {
			sharedLength++
		}
		buffer = appendText(append(buffer, byte(sharedLength)), counterpartyID[sharedLength:])
	}
	return buffer
}

func appendOptionalDetails(buffer []byte, transfer *evidence.Transfer) []byte {
	flagOffset, flags := len(buffer), byte(0)
	buffer = append(buffer, 0)
	for index, text := range [...]string{transfer.Reference, transfer.ValueDate, transfer.OriginalTime} {
		if text != "" {
			buffer, flags = appendText(buffer, text), flags|detailsHasReference<<index
		}
	}
	for index, id := range [...]uint64{transfer.Reverses, getHoldID(transfer)} {
		if id != 0 {
			buffer, flags = codec.AppendUint64(buffer, id), flags|detailsHasReverses<<index
		}
	}
	if transfer.ExternalID != "" {
		buffer, flags = appendText(buffer, transfer.ExternalID), flags|detailsHasExternalID
	}
	if transfer.SourceID != "" {
		buffer, flags = appendText(append(buffer, detailsHasSourceID), transfer.SourceID), flags|detailsHasMoreFlags
	}
	if buffer[flagOffset] = flags | detailsHasFlags; flags == 0 {
		return buffer[:flagOffset]
	}
	return buffer
}

func getHoldID(transfer *evidence.Transfer) uint64 {
	if transfer.Capture == nil {
		return 0
	}
	return transfer.Capture.HoldID
}

func appendText(buffer []byte, text string) []byte {
	for index := range len(text) {
		if packedCodes[text[index]] > 0x0f {
			return append(codec.AppendUvarint(buffer, 2*len(text)), text...)
		}
	}
	for buffer = codec.AppendUvarint(buffer, 2*len(text)+1); len(text) > 1; text = text[2:] {
		buffer = append(buffer, packedCodes[text[0]]<<4|packedCodes[text[1]])
	}
	if len(text) == 1 {
		buffer = append(buffer, packedCodes[text[0]]<<4)
	}
	return buffer
}

// detailsDecoder gives the texts of all entries that it decodes one allocation, and their lists of counterparties another.
type detailsDecoder struct {
	text            strings.Builder
	counterpartyIDs []string
	// formatted is the latest result of formatTimestamp, and day its number of days since 1970.
	formatted [formattedTimeLength]byte
	day       uint64
}

// decodeDetails sets the fields of entry from CounterpartyAccountIds on.
func (d *detailsDecoder) decodeDetails(entry *kaldenv1.Entry, accountID string, details []byte) error {
	reader := codec.NewReader(details)
	if reader.PeekUint8()&detailsHasFlags != 0 {
		d.readOptionalDetails(entry, &reader)
	}
	firstIndex := len(d.counterpartyIDs)
	for reader.Len() > 0 {
		sharedLength := int(reader.ReadUint8())
		if sharedLength > len(accountID) {
			return codec.ErrMalformed
		}
		d.counterpartyIDs = append(d.counterpartyIDs, d.readText(&reader, accountID[:sharedLength]))
	}
	entry.CounterpartyAccountIds = slices.Clip(d.counterpartyIDs[firstIndex:])
	return reader.Err()
}

func (d *detailsDecoder) readOptionalDetails(entry *kaldenv1.Entry, reader *codec.Reader) {
	flags := reader.ReadUint8()
	if flags&detailsHasReference != 0 {
		entry.Reference = d.readText(reader, "")
	}
	if flags&detailsHasValueDate != 0 {
		entry.ValueDate = d.readText(reader, "")
	}
	if flags&detailsHasOriginalTime != 0 {
		entry.OriginalTime = d.readText(reader, "")
	}
	if flags&detailsHasReverses != 0 {
		entry.Reverses = reader.ReadUint64()
	}
	if flags&detailsHasHoldID != 0 {
		entry.HoldId = reader.ReadUint64()
	}
	if flags&detailsHasExternalID != 0 {
		entry.ExternalId = d.readText(reader, "")
	}
	if flags&detailsHasMoreFlags != 0 {
		if reader.ReadUvarint() != detailsHasSourceID {
			reader.Fail()
		}
		entry.SourceId = d.readText(reader, "")
	}
}

// readText returns prefix followed by the input of appendText.
func (d *detailsDecoder) readText(reader *codec.Reader, prefix string) string {
	header, offset := reader.ReadUvarint(), d.text.Len()
	if header/2 > maxDetailsTextSize {
		reader.Fail()
		return ""
	}
	d.text.WriteString(prefix)
	if length := int(header / 2); header%2 == 0 {
		d.text.Write(reader.ReadFixed(length))
	} else if pairs := reader.ReadFixed((length + 1) / 2); len(pairs) > 0 {
		for index := range length {
			d.text.WriteByte(packedAlphabet[pairs[index/2]>>(4-index%2*4)&0x0f])
		}
	}
	return d.text.String()[offset:]
}

// formatTimestamp is FormatTimestamp. It reuses the date of the previous call.
func (d *detailsDecoder) formatTimestamp(timestamp uint64) string {
	const second, secondsPerDay, dateLength = uint64(time.Second), 24 * 60 * 60, len("2006-01-02T")
	if day := timestamp / second / secondsPerDay; day != d.day || d.formatted[0] == 0 {
		d.day = day
		copy(d.formatted[:], appendTimestamp(make([]byte, 0, 32), timestamp))
	}
	seconds, clock := timestamp/second%secondsPerDay, d.formatted[dateLength:]
	putDigits(clock[0:2], seconds/3600)
	putDigits(clock[3:5], seconds/60%60)
	putDigits(clock[6:8], seconds%60)
	putDigits(clock[9:18], timestamp%second)
	d.text.Write(d.formatted[:])
	return d.text.String()[d.text.Len()-formattedTimeLength:]
}

func putDigits(digits []byte, value uint64) {
	for index := len(digits) - 1; index >= 0; index-- {
		digits[index], value = '0'+byte(value%10), value/10
	}
}

// copyDetails is decodeDetails for an entry without stored details. A substring would keep the whole record in memory.
func copyDetails(entry *kaldenv1.Entry, accountID string, transfer *evidence.Transfer) {
	entry.Reference, entry.ValueDate, entry.OriginalTime = strings.Clone(transfer.Reference), strings.Clone(transfer.ValueDate), strings.Clone(transfer.OriginalTime)
	entry.ExternalId, entry.SourceId = strings.Clone(transfer.ExternalID), strings.Clone(transfer.SourceID)
	entry.Reverses, entry.HoldId, entry.CounterpartyAccountIds = transfer.Reverses, getHoldID(transfer), transfer.ListCounterparties(accountID)
	for index, counterpartyID := range entry.CounterpartyAccountIds {
		entry.CounterpartyAccountIds[index] = strings.Clone(counterpartyID)
	}
}
