package mvcc

import (
	"bytes"
	"crypto/ed25519"

	"golang.org/x/mod/sumdb/tlog"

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
	// signed has the stored forms of records.
	records, signed [][]byte
	proof           []byte
	tree            evidence.BatchTree
}

// parseOwnRecord reports whether w is a prewrite of a signed record that repeats its start timestamp and primary.
func parseOwnRecord(w *write) (signed evidence.Signed, isOwn bool) {
	if w.code != codePrewriteEvidence || w.findLayout() == 0 {
		return signed, false
	}
	signed, err := evidence.ParseSigned(w.arguments)
	return signed, err == nil && isRecordOf(signed.Record, w.StartTimestamp, w.Primary[:])
}

// startsBatch reports whether w and the next operations in following are all records of the batch of first, in order and with correct proofs.
func (e *recordEncoder) startsBatch(first evidence.Signed, w write, following codec.Reader) bool {
	if first.Scheme != evidence.SchemeBatch || first.BatchProof[1] != 0 {
		return false
	}
	e.records, e.signed = append(e.records[:0], first.Record), append(e.signed[:0], w.arguments)
	for range first.BatchProof[0] - 1 {
		w.parseOperation(following.ReadBytes())
		signed, isOwn := parseOwnRecord(&w)
		if !isOwn || signed.Scheme != evidence.SchemeBatch || !bytes.Equal(signed.Signature, first.Signature) {
			return false
		}
		e.records, e.signed = append(e.records, signed.Record), append(e.signed, w.arguments)
	}
	e.tree.SetRecords(e.records)
	for index, stored := range e.signed {
		if e.proof = e.tree.AppendProof(e.proof[:0], index); !bytes.Equal(e.proof, stored[1+ed25519.SignatureSize:len(stored)-len(e.records[index])]) {
			return false
		}
	}
	return true
}

// appendRecord appends the record of w, which precedes the length-prefixed operations in following.
func (e *recordEncoder) appendRecord(text []byte, w *write, following codec.Reader) []byte {
	var record []byte
	if stored := w.arguments; e.remainingCount > 0 {
		text, record = append(text, recordInBatch), e.records[len(e.records)-e.remainingCount]
		e.remainingCount--
	} else if signed, isOwn := parseOwnRecord(w); !isOwn {
		return codec.AppendBytes(append(text, recordCopied), stored)
	} else if record = signed.Record; e.startsBatch(signed, *w, following) {
		text, e.remainingCount = append(append(text, recordFirstOfBatch, byte(len(e.records))), signed.Signature...), len(e.records)-1
	} else {
		text = codec.AppendBytes(append(text, recordWithProof), stored[:len(stored)-len(record)])
	}
	return codec.AppendBytes(append(text, record[:transferIDOffset]...), record[recordCallerOffset:])
}

// batchMember is a record in the decoder's output, and the room for its proof before it.
type batchMember struct{ proof, record []byte }

type recordDecoder struct {
	// members is the records of the current batch so far. Their proofs are missing until the batch is complete.
	members   []batchMember
	batchSize int
	signature []byte
	tree      evidence.BatchTree
}

// appendSigned appends the stored form of the record of attempt, and also returns it.
func (d *recordDecoder) appendSigned(buffer []byte, text *codec.Reader, attempt *Attempt) (extended, signed []byte) {
	form, offset, proofSize := text.ReadUint8(), len(buffer), 0
	if form == recordFirstOfBatch {
		d.batchSize, d.signature = int(text.ReadUint8()), text.ReadFixed(ed25519.SignatureSize)
	}
	switch {
	case form > recordInBatch || (form == recordInBatch) != (len(d.members) > 0) || form == recordFirstOfBatch && (d.batchSize < 2 || d.batchSize > evidence.MaxBatchSize):
		text.Fail()
		return buffer, nil
	case form == recordCopied:
		return buffer, text.ReadBytes()
	case form == recordWithProof:
		buffer = append(buffer, text.ReadBytes()...)
	default:
		proofSize = evidence.MeasureBatchProof(d.batchSize, len(d.members))
		buffer = append(append(append(buffer, byte(evidence.SchemeBatch)), d.signature...), make([]byte, proofSize)...)
	}
	recordOffset := len(buffer)
	buffer = append(codec.AppendUint64(append(buffer, text.ReadFixed(transferIDOffset)...), attempt.StartTimestamp), attempt.Primary[:]...)
	if buffer = append(buffer, text.ReadBytes()...); proofSize > 0 {
		if d.members = append(d.members, batchMember{buffer[recordOffset-proofSize : recordOffset], buffer[recordOffset:]}); len(d.members) == d.batchSize {
			d.fillProofs()
		}
	}
	return buffer, buffer[offset:len(buffer):len(buffer)]
}

func (d *recordDecoder) fillProofs() {
	d.tree.SetHashes(len(d.members), func(index int) tlog.Hash { return evidence.HashRecord(d.members[index].record) })
	for index, member := range d.members {
		d.tree.AppendProof(member.proof[:0], index)
	}
	d.members = d.members[:0]
}
