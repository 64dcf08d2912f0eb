package mvcc

import (
	"bytes"
	"crypto/ed25519"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
)

// The first byte of a signed record in the text of an entry gives its form. All forms but recordCopied
// omit the transfer ID and the request digest, which the operation has too.
const (
	recordCopied byte = iota
	// recordWithProof has its scheme, signature and proof.
	recordWithProof
	// recordFirstOfBatch has the size and the signature of a batch whose other records follow directly, in
	// the form recordInBatch. The decoder computes their proofs again.
	recordFirstOfBatch
	recordInBatch
)

type recordEncoder struct {
	// remainingCount is the number of records of the current batch that are yet to be appended.
	remainingCount int
	records        [][]byte
	proof          []byte
	tree           evidence.BatchTree
}

// parseOwnRecord reports whether o is a prewrite of a signed record that repeats its start timestamp and primary.
func parseOwnRecord(o *parsedOperation) (signed evidence.Signed, isOwn bool) {
	if operationLayouts[o.layoutIndex].code != codePrewriteEvidence {
		return signed, false
	}
	signed, err := evidence.ParseSigned(o.rest)
	return signed, err == nil && isRecordOf(signed.Record, o.start, o.primary)
}

// startsWithBatch reports whether operations start with all records of the batch of first, in order and with correct proofs.
func (e *recordEncoder) startsWithBatch(first evidence.Signed, operations []parsedOperation) bool {
	if first.Scheme != evidence.SchemeBatch || first.BatchProof[1] != 0 || int(first.BatchProof[0]) > len(operations) {
		return false
	}
	operations, e.records = operations[:first.BatchProof[0]], e.records[:0]
	for index := range operations {
		signed, isOwn := parseOwnRecord(&operations[index])
		if !isOwn || signed.Scheme != evidence.SchemeBatch || !bytes.Equal(signed.Signature, first.Signature) {
			return false
		}
		e.records = append(e.records, signed.Record)
	}
	e.tree.SetRecords(e.records)
	for index, record := range e.records {
		stored := operations[index].rest
		if e.proof = e.tree.AppendProof(e.proof[:0], index); !bytes.Equal(e.proof, stored[1+ed25519.SignatureSize:len(stored)-len(record)]) {
			return false
		}
	}
	return true
}

// appendRecord appends the record of the first of operations.
func (e *recordEncoder) appendRecord(text []byte, operations []parsedOperation) []byte {
	var record []byte
	if stored := operations[0].rest; e.remainingCount > 0 {
		text, record = append(text, recordInBatch), e.records[len(e.records)-e.remainingCount]
		e.remainingCount--
	} else if signed, isOwn := parseOwnRecord(&operations[0]); !isOwn {
		return codec.AppendBytes(append(text, recordCopied), stored)
	} else if record = signed.Record; e.startsWithBatch(signed, operations) {
		text, e.remainingCount = append(append(text, recordFirstOfBatch, byte(len(e.records))), signed.Signature...), len(e.records)-1
	} else {
		text = codec.AppendBytes(append(text, recordWithProof), stored[:len(stored)-len(record)])
	}
	return codec.AppendBytes(append(text, record[:transferIDOffset]...), record[recordCallerOffset:])
}

// batchMember locates, in the decoder's output, a record and the room for its proof before it.
type batchMember struct{ proofOffset, recordOffset, endOffset int }

type recordDecoder struct {
	// members is the records of the current batch so far.
	members   []batchMember
	batchSize int
	signature []byte
	records   [][]byte
	tree      evidence.BatchTree
}

// finishOperation appends the signed record to the operation that codec.BeginBytes has started at offset, and ends it.
func (d *recordDecoder) finishOperation(buffer []byte, offset int, text *codec.Reader, start uint64, primary []byte) []byte {
	form, proofSize := text.ReadUint8(), 0
	if form == recordFirstOfBatch {
		d.batchSize, d.signature = int(text.ReadUint8()), text.ReadFixed(ed25519.SignatureSize)
	}
	switch {
	case form > recordInBatch || (form == recordInBatch) != (len(d.members) > 0) || form == recordFirstOfBatch && d.batchSize < 2:
		text.Fail()
		return buffer
	case form == recordCopied:
		return codec.EndBytes(append(buffer, text.ReadBytes()...), offset)
	case form == recordWithProof:
		buffer = append(buffer, text.ReadBytes()...)
	default:
		proofSize = evidence.MeasureBatchProof(d.batchSize, len(d.members))
		buffer = append(append(append(buffer, byte(evidence.SchemeBatch)), d.signature...), make([]byte, proofSize)...)
	}
	recordOffset := len(buffer)
	buffer = append(codec.AppendUint64(append(buffer, text.ReadFixed(transferIDOffset)...), start), primary...)
	buffer = append(buffer, text.ReadBytes()...)
	recordSize := len(buffer) - recordOffset
	if buffer = codec.EndBytes(buffer, offset); proofSize > 0 {
		d.members = append(d.members, batchMember{len(buffer) - recordSize - proofSize, len(buffer) - recordSize, len(buffer)})
		if len(d.members) == d.batchSize {
			d.fillProofs(buffer)
		}
	}
	return buffer
}

func (d *recordDecoder) fillProofs(buffer []byte) {
	d.records = d.records[:0]
	for _, member := range d.members {
		d.records = append(d.records, buffer[member.recordOffset:member.endOffset])
	}
	d.tree.SetRecords(d.records)
	for index, member := range d.members {
		d.tree.AppendProof(buffer[:member.proofOffset], index)
	}
	d.members = d.members[:0]
}
