package kaldenv1

import "google.golang.org/protobuf/encoding/protowire"

// The generated code takes about five allocations for each entry of a statement. The decoders in this file take four for a page, whose
// entries and strings share their memory. They pass every field that they do not know to the generated code, which merges it.

// Field numbers of ledger.proto.
const (
	resultsNumber = 1 // StreamReadsResponse.results
	pageNumber    = 5 // ReadItemResult.entries
	entriesNumber = 1 // ListEntriesResponse.entries
)

// wireField is one field of an encoded message.
type wireField struct {
	number protowire.Number
	kind   protowire.Type
	// encoded includes the tag. content is set for BytesType, and integer for VarintType.
	encoded, content []byte
	integer          uint64
}

func (f *wireField) hasBytes(number protowire.Number) bool {
	return f.number == number && f.kind == protowire.BytesType
}

// readFrom returns the rest of data, which is empty after an error.
func (f *wireField) readFrom(data []byte) (rest []byte, _ error) {
	var tagSize, size int
	if f.number, f.kind, tagSize = protowire.ConsumeTag(data); tagSize < 0 {
		return nil, protowire.ParseError(tagSize)
	}
	switch f.kind {
	case protowire.VarintType:
		f.integer, size = protowire.ConsumeVarint(data[tagSize:])
	case protowire.BytesType:
		f.content, size = protowire.ConsumeBytes(data[tagSize:])
	default:
		size = protowire.ConsumeFieldValue(f.number, f.kind, data[tagSize:])
	}
	if size < 0 {
		return nil, protowire.ParseError(size)
	}
	f.encoded = data[:tagSize+size]
	return data[tagSize+size:], nil
}

// countBytesFields stops at a malformed field.
func countBytesFields(data []byte, number protowire.Number) (count int) {
	var field wireField
	for err := error(nil); len(data) > 0; {
		if data, err = field.readFrom(data); err == nil && field.hasBytes(number) {
			count++
		}
	}
	return count
}

// decodeResults is UnmarshalVT for an empty message.
func (x *StreamReadsResponse) decodeResults(data []byte) (err error) {
	var field wireField
	for len(data) > 0 && err == nil {
		switch data, err = field.readFrom(data); {
		case err != nil:
		case field.hasBytes(resultsNumber):
			result := new(ReadItemResult)
			x.Results, err = append(x.Results, result), result.decodeResult(field.content)
		default:
			err = x.UnmarshalVT(field.encoded)
		}
	}
	return err
}

func (x *ReadItemResult) decodeResult(data []byte) (err error) {
	var field wireField
	for len(data) > 0 && err == nil {
		switch data, err = field.readFrom(data); {
		case err != nil:
		case field.hasBytes(pageNumber) && x.Response == nil:
			page := new(ListEntriesResponse)
			x.Response, err = &ReadItemResult_Entries{Entries: page}, page.decodePage(field.content)
		default:
			err = x.UnmarshalVT(field.encoded)
		}
	}
	return err
}

func (x *ListEntriesResponse) decodePage(data []byte) (err error) {
	entries := make([]Entry, countBytesFields(data, entriesNumber))
	text, counterpartyIDs := string(data), make([]string, len(entries))
	x.Entries = make([]*Entry, 0, len(entries))
	var field wireField
	for len(data) > 0 && err == nil {
		switch data, err = field.readFrom(data); {
		case err != nil:
		case field.hasBytes(entriesNumber):
			index := len(x.Entries)
			x.Entries = append(x.Entries, &entries[index])
			err = entries[index].decodeEntry(field.content, text[:len(text)-len(data)], counterpartyIDs[index:index:index+1])
		default:
			err = x.UnmarshalVT(field.encoded)
		}
	}
	return err
}

// decodeEntry takes its strings from text, which ends with a copy of data. counterpartyIDs is empty, with room for one ID.
func (x *Entry) decodeEntry(data []byte, text string, counterpartyIDs []string) (err error) {
	var field wireField
	for len(data) > 0 && err == nil {
		if data, err = field.readFrom(data); err != nil {
			return err
		}
		switch endOffset := len(text) - len(data); {
		case field.kind == protowire.VarintType && x.setInteger(field.number, field.integer):
		case field.kind == protowire.BytesType && x.setString(field.number, text[endOffset-len(field.content):endOffset], counterpartyIDs):
		default:
			err = x.UnmarshalVT(field.encoded)
		}
	}
	return err
}

func (x *Entry) setInteger(number protowire.Number, value uint64) (isKnown bool) {
	switch number {
	case 1:
		x.SequenceNumber = value
	case 2:
		x.TransferId = value
	case 3:
		x.CommitTimestamp = value
	case 4:
		x.Amount = int64(value)
	case 5:
		x.Balance = int64(value)
	default:
		return false
	}
	return true
}

func (x *Entry) setString(number protowire.Number, value string, counterpartyIDs []string) (isKnown bool) {
	switch number {
	case 6:
		x.CommitTime = value
	case 7:
		if x.CounterpartyAccountIds == nil {
			x.CounterpartyAccountIds = counterpartyIDs
		}
		x.CounterpartyAccountIds = append(x.CounterpartyAccountIds, value)
	case 8:
		x.Reference = value
	case 9:
		x.ValueDate = value
	default:
		return false
	}
	return true
}
