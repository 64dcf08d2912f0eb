package mvcc

import (
	"bytes"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
)

// Leaf is what the sealed log needs of a committed evidence row. The leader of the tail computes it,
// so that hashing grows with the number of tails and the sealer receives a seventh of the bytes.
type Leaf struct {
	StartTimestamp, CommitTimestamp uint64
	Hash                            tlog.Hash
	// KeyChange is nil unless the record is one.
	KeyChange *evidence.KeyChange
}

// ComputeLeaf returns the leaf that a scan yields for e.
func (e Evidence) ComputeLeaf() Leaf {
	return Leaf{e.StartTimestamp, e.CommitTimestamp, evidence.HashStored(e.CommitTimestamp, e.Value), parseKeyChange(e.Value)}
}

// parseKeyChange returns nil also for a malformed record. That has committed like any other, so it
// is sealed, and the verifier reports it.
func parseKeyChange(stored []byte) *evidence.KeyChange {
	if evidence.IsKeyChange(stored) {
		if _, record, err := evidence.ParseStored(bytes.Clone(stored)); err == nil {
			return record.KeyChange
		}
	}
	return nil
}

// leafEncoder encodes each leaf of a scan as two timestamp differences, its hash, and its record if that is a key change.
type leafEncoder struct {
	encoded       []byte
	previousStart uint64
}

func (e *leafEncoder) selectRow(s *scanner, key, row []byte) bool {
	if start := GetEvidenceTimestamp(key); isUncommittedRow(row) || start < s.MinTimestamp || start > s.MaxTimestamp {
		return true
	}
	record, err := DecodeEvidence(key, row)
	assertRowDecoded(err, key)
	hash := evidence.HashStored(record.CommitTimestamp, record.Value)
	if !evidence.IsKeyChange(record.Value) {
		record.Value = nil
	}
	e.encoded = codec.AppendUvarint(e.encoded, record.StartTimestamp-e.previousStart)
	e.encoded = codec.AppendUvarint(e.encoded, record.CommitTimestamp-record.StartTimestamp)
	e.encoded, e.previousStart = codec.AppendBytes(append(e.encoded, hash[:]...), record.Value), record.StartTimestamp
	return true
}

// scanLeaves returns the result of a ScanEvidence or ScanClosedEvidence over the rows that visitRows yields.
func (m *Machine) scanLeaves(scan Scan, visitRows func(visit func(key, row []byte) bool)) []byte {
	var encoder leafEncoder
	s := m.newScanner(scan, nil, encoder.selectRow)
	visitRows(s.visitRow)
	s.result = codec.AppendBytes(codec.AppendUvarint(s.result, s.scannedRowCount), encoder.encoded)
	return s.finishResult()
}

// LeafPage is the result of a ScanEvidence or ScanClosedEvidence.
type LeafPage struct {
	// Leaves is in start timestamp order.
	Leaves []Leaf
	// ScannedRowCount includes refusals and cancellations, and is at most MaxScannedRowCount.
	ScannedRowCount int
}

// DecodeLeafPage also returns the start key of the remaining rows, which is empty at the end of the
// scan. Only that key aliases payload.
func DecodeLeafPage(payload []byte) (page LeafPage, resumeKey []byte, err error) {
	reader := codec.NewReader(payload)
	page.ScannedRowCount = int(min(reader.ReadUvarint(), MaxScannedRowCount))
	leaves := codec.NewReader(reader.ReadBytes())
	if reader.ReadUint8() != 0 || reader.Err() != nil {
		return LeafPage{}, nil, codec.ErrMalformed
	}
	page.Leaves = make([]Leaf, 0, page.ScannedRowCount)
	var leaf Leaf
	for leaves.Len() > 0 {
		leaf.StartTimestamp += leaves.ReadUvarint()
		leaf.CommitTimestamp = leaf.StartTimestamp + leaves.ReadUvarint()
		copy(leaf.Hash[:], leaves.ReadFixed(tlog.HashSize))
		leaf.KeyChange = parseKeyChange(leaves.ReadBytes())
		page.Leaves = append(page.Leaves, leaf)
	}
	return page, reader.ReadRest(), leaves.Err()
}
