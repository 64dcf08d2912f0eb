package mvcc

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/s2"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// entryDecoder yields the writes of an entry. They stay valid until the next call of openEntry.
type entryDecoder struct {
	entryState
	fields, text codec.Reader
	// buffer holds the keys and the signed records.
	textBuffer, buffer []byte
	records            recordDecoder
}

// DecodeOperations implements multiraft.BatchMachine.
func (*Machine) DecodeOperations(buffer, encoded []byte) ([]byte, error) {
	b := writeBatches.Get().(*writeBatch)
	defer writeBatches.Put(b)
	for b.decoder.openEntry(encoded); b.decoder.hasWrite(); {
		if b.decoder.fields.PeekUint8() == 0 {
			buffer = codec.AppendBytes(buffer, b.decoder.readCopiedOperation())
			continue
		}
		count := 0
		for ; count == 0 || count < ringSize && b.decoder.hasWrite() && b.decoder.lacksProofs(); count++ {
			b.decoder.readWrite(&b.writes[count])
		}
		for index := range count {
			extended, offset := codec.BeginBytes(buffer)
			buffer = codec.EndBytes(b.writes[index].appendOperation(extended), offset)
		}
	}
	return buffer, b.decoder.finishEntry()
}

func (d *entryDecoder) openEntry(encoded []byte) {
	reader := codec.NewReader(encoded)
	d.entryState, d.fields, d.text = entryState{}, codec.NewReader(reader.ReadBytes()), codec.Reader{}
	d.buffer, d.records.members = d.buffer[:0], d.records.members[:0]
	err := reader.Err()
	if reader.Len() > 0 {
		d.textBuffer, err = s2.Decode(d.textBuffer[:cap(d.textBuffer)], reader.ReadRest())
		d.text = codec.NewReader(d.textBuffer)
	}
	if err != nil {
		d.fields.Fail()
	}
}

func (d *entryDecoder) hasWrite() bool { return d.fields.Len() > 0 }

// lacksProofs reports whether the latest writes are incomplete until the rest of their signed batch has been read.
func (d *entryDecoder) lacksProofs() bool { return len(d.records.members) > 0 }

// finishEntry follows the last write, and reports whether the entry was malformed.
func (d *entryDecoder) finishEntry() error {
	if d.lacksProofs() {
		d.text.Fail()
	}
	return errors.Join(d.fields.Err(), d.text.Finish())
}

func (d *entryDecoder) readDifference(previous *uint64, isNext bool) uint64 {
	if isNext {
		*previous++
	} else {
		*previous += uint64(d.fields.ReadVarint())
	}
	return *previous
}

func (d *entryDecoder) readCopiedOperation() []byte {
	d.fields.ReadUint8()
	return d.text.ReadBytes()
}

// readWrite sets w as parseOperation would for the next operation. It requires hasWrite.
func (d *entryDecoder) readWrite(w *write) {
	if d.fields.PeekUint8() == 0 {
		w.parseOperation(d.readCopiedOperation())
		return
	}
	tag := d.fields.ReadUint8()
	layout := operationLayouts[tag&layoutMask]
	if layout.code == 0 {
		d.fields.Fail()
	}
	fields := fieldsByCode[layout.code]
	w.code, w.isMalformed, w.isUnknown = layout.code, false, false
	w.StartTimestamp = d.readDifference(&d.start, tag&flagNextStart != 0)
	if d.readKey(w, layout.table); fields&fieldPrimary != 0 {
		w.readPrimary(&d.fields)
	}
	if fields&fieldOwner != 0 && tag&flagSameOwner == 0 {
		d.owner = protocol.OwnerID(d.fields.ReadUint64())
	}
	if w.Owner = d.owner; fields&fieldAmount != 0 {
		d.readAmount(w, tag&layoutMask == detailedAddLayout)
	}
	switch {
	case layout.code == codePrewriteEvidence:
		d.buffer, w.arguments = d.records.appendSigned(d.buffer, &d.text, &w.Attempt)
	case fields&fieldCommit == 0:
		if tag&flagSameRest == 0 {
			d.rest = d.fields.ReadBytes()
		}
		w.arguments = d.rest
	default:
		if w.commit, w.arguments = d.readDifference(&d.commit, tag&flagNextCommit != 0), nil; tag&flagSameRest == 0 {
			w.arguments = d.fields.ReadBytes()
		}
	}
	w.checkTimestamps(fields)
}

// readAmount accepts a varint of any length, because the leaders of wire version 4 copy it unchecked.
func (d *entryDecoder) readAmount(w *write, hasDetails bool) {
	unread, length := d.fields.ReadRest(), 1
	for length < len(unread) && unread[length-1] >= 0x80 {
		length++
	}
	d.fields = codec.NewReader(unread)
	amount, size := binary.Varint(d.fields.ReadFixed(length))
	if w.amount, w.isMalformed, w.details = amount, size <= 0, nil; hasDetails {
		w.details = d.text.ReadBytes()
	}
}

func (d *entryDecoder) readKey(w *write, table keyspace.Table) {
	buffer, offset := d.buffer, len(d.buffer)
	switch table {
	case keyspace.TableAccount:
		buffer = keyspace.EndAccountKey(d.appendAccountID(keyspace.BeginAccountKey(buffer)), offset)
		d.accountID = keyspace.GetAccountIDBytes(buffer[offset:])
	case keyspace.TableEvidence:
		buffer = keyspace.AppendEvidenceKey(buffer, d.text.ReadUint8(), d.start)
	default:
		buffer = append(append(buffer, byte(table)), d.fields.ReadFixed(keyspace.DigestSize)...)
	}
	d.buffer, w.key = buffer, buffer[offset:len(buffer):len(buffer)]
}

// appendAccountID is the inverse of the encoder's appendAccountID.
func (d *entryDecoder) appendAccountID(buffer []byte) []byte {
	sharedLength, header := d.fields.ReadUvarint(), d.fields.ReadUvarint()
	if sharedLength > uint64(len(d.accountID)) || header/4 > uint64(d.fields.Len()) {
		d.fields.Fail()
		return buffer
	}
	buffer, length := append(buffer, d.accountID[:sharedLength]...), int(header/2)
	if header%2 == 0 {
		return append(buffer, d.fields.ReadFixed(length)...)
	}
	endOffset := len(buffer) + length
	for _, pair := range d.fields.ReadFixed((length + 1) / 2) {
		buffer = append(buffer, '0'|pair>>4, '0'|pair&0x0f)
	}
	return buffer[:min(len(buffer), endOffset)]
}
