package mvcc

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

type entryDecoder struct {
	entryState
	fields, text codec.Reader
	textBuffer   []byte
	records      recordDecoder
}

var entryDecoders = sync.Pool{New: func() any { return new(entryDecoder) }}

// DecodeOperations implements multiraft.OperationCodec.
func (*Machine) DecodeOperations(buffer, encoded []byte) (_ []byte, err error) {
	d := entryDecoders.Get().(*entryDecoder)
	defer entryDecoders.Put(d)
	reader := codec.NewReader(encoded)
	d.entryState, d.fields, d.text = entryState{accountID: d.accountID[:0]}, codec.NewReader(reader.ReadBytes()), codec.Reader{}
	if d.records.members = d.records.members[:0]; reader.Len() > 0 {
		if d.textBuffer, err = s2.Decode(d.textBuffer[:cap(d.textBuffer)], reader.ReadRest()); err != nil {
			return nil, err
		}
		d.text = codec.NewReader(d.textBuffer)
	}
	for d.fields.Len() > 0 {
		buffer = d.appendOperation(buffer)
	}
	if len(d.records.members) > 0 {
		d.text.Fail()
	}
	return buffer, errors.Join(reader.Err(), d.fields.Err(), d.text.Finish())
}

func (d *entryDecoder) readDifference(previous *uint64, isNext bool) uint64 {
	if isNext {
		*previous++
	} else {
		*previous += uint64(d.fields.ReadVarint())
	}
	return *previous
}

// appendOperation appends the next operation with its length prefix.
func (d *entryDecoder) appendOperation(buffer []byte) []byte {
	tag := d.fields.ReadUint8()
	if tag == 0 {
		return codec.AppendBytes(buffer, d.text.ReadBytes())
	}
	if index := int(tag & layoutMask); index == 0 || index >= len(operationLayouts) {
		d.fields.Fail()
		return buffer
	}
	layout, start := &operationLayouts[tag&layoutMask], d.readDifference(&d.start, tag&flagNextStart != 0)
	buffer, offset := codec.BeginBytes(buffer)
	buffer = codec.AppendUint64(d.appendKey(append(buffer, byte(layout.code)), layout.table), start)
	var primary []byte
	if layout.hasPrimary {
		primary = d.fields.ReadFixed(keyspace.DigestSize)
		buffer = append(buffer, primary...)
	}
	if layout.hasOwner {
		if tag&flagSameOwner == 0 {
			d.owner = d.fields.ReadUint64()
		}
		buffer = codec.AppendUint64(buffer, d.owner)
	}
	if layout.hasCommit {
		buffer = binary.AppendUvarint(buffer, d.readDifference(&d.commit, tag&flagNextCommit != 0)-start)
	}
	for hasMore := layout.hasAmount; hasMore; hasMore = buffer[len(buffer)-1] >= 0x80 {
		buffer = append(buffer, d.fields.ReadUint8())
	}
	if layout.hasDetails {
		buffer = appendAddFields(buffer, d.text.ReadBytes())
	}
	switch {
	case layout.code == codePrewriteEvidence:
		return d.records.finishOperation(buffer, offset, &d.text, start, primary)
	case layout.hasCommit && tag&flagSameRest == 0:
		buffer = append(buffer, d.fields.ReadBytes()...)
	case !layout.hasCommit:
		if tag&flagSameRest == 0 {
			d.rest = d.fields.ReadBytes()
		}
		buffer = append(buffer, d.rest...)
	}
	return codec.EndBytes(buffer, offset)
}

// appendKey appends the operation's key with its length prefix, which has one byte.
func (d *entryDecoder) appendKey(buffer []byte, table keyspace.Table) []byte {
	buffer = append(buffer, 0)
	offset := len(buffer)
	switch table {
	case keyspace.TableAccount:
		d.accountID = readAccountID(&d.fields, d.accountID)
		buffer = keyspace.AppendAccountKey(buffer, d.accountID)
	case keyspace.TableEvidence:
		buffer = keyspace.AppendEvidenceKey(buffer, d.text.ReadUint8(), d.start)
	default:
		buffer = append(append(buffer, byte(table)), d.fields.ReadFixed(keyspace.DigestSize)...)
	}
	buffer[offset-1] = byte(len(buffer) - offset)
	return buffer
}

// readAccountID is the inverse of appendAccountID. It overwrites previous.
func readAccountID(reader *codec.Reader, previous []byte) []byte {
	sharedLength, header := reader.ReadUvarint(), reader.ReadUvarint()
	if sharedLength > uint64(len(previous)) || header/4 > uint64(reader.Len()) {
		reader.Fail()
		return previous
	}
	id, length := previous[:sharedLength], int(header/2)
	if header%2 == 0 {
		return append(id, reader.ReadFixed(length)...)
	}
	for _, pair := range reader.ReadFixed((length + 1) / 2) {
		id = append(id, '0'|pair>>4, '0'|pair&0x0f)
	}
	return id[:min(len(id), int(sharedLength)+length)]
}
