package mvcc

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/kalden/kalden/internal/base/codec"
)

// RowDigest identifies a sequence of rows. It detects accidents, not attacks.
type RowDigest struct{ RowCount, Hash uint64 }

// AddRow extends the sequence.
func (d *RowDigest) AddRow(key, row []byte) {
	const multiplier = 0x9e3779b97f4a7c15
	d.RowCount, d.Hash = d.RowCount+1, (d.Hash*multiplier+xxhash.Sum64(key))*multiplier+xxhash.Sum64(row)
}

// AppendDigestFrozenRows encodes a read of the digest of the rows that AppendReadFrozenRows returns for [startKey, endKey).
// Any replica answers it from its own rows. Its payload is for DecodeRowDigest.
func AppendDigestFrozenRows(buffer, startKey, endKey []byte, periodID uint64) []byte {
	return append(codec.AppendUvarint(beginOperation(buffer, codeDigestFrozenRows, startKey), periodID), endKey...)
}

// DecodeRowDigest decodes the payload of AppendDigestFrozenRows.
func DecodeRowDigest(payload []byte) (RowDigest, error) {
	reader := codec.NewReader(payload)
	digest := RowDigest{reader.ReadUvarint(), reader.ReadUint64()}
	return digest, reader.Finish()
}

func (d *RowDigest) appendResult(result []byte) []byte {
	return codec.AppendUint64(codec.AppendUvarint(appendStatus(result, StatusOK), d.RowCount), d.Hash)
}

// pageID identifies the frozen rows of a period in [startKey, endKey).
type pageID struct {
	periodID         uint64
	startKey, endKey string
}

func newPageID(periodID uint64, startKey, endKey []byte) pageID {
	return pageID{periodID, string(startKey), string(endKey)}
}

// readPage spares the replica that has just returned a page a second scan for its digest.
type readPage struct {
	pageID
	digest RowDigest
}

func (m *Machine) digestFrozenRows(key, arguments, result []byte) []byte {
	reader := codec.NewReader(arguments)
	periodID, endKey := reader.ReadUvarint(), reader.ReadRest()
	archived, isArchived := m.table.(archivedTable)
	if !isArchived || reader.Err() != nil || bytes.Compare(key, endKey) >= 0 {
		return appendStatus(result, StatusMalformed)
	}
	if !m.periods.isFrozen(periodID) || bytes.Compare(endKey, m.span.EndKey) > 0 {
		return appendStatus(result, StatusRejected)
	}
	if read := m.lastReadPage.Swap(nil); read != nil && read.pageID == newPageID(periodID, key, endKey) {
		return read.digest.appendResult(result)
	}
	frozen, startKey, endKey := m.rows.NewFrozenSnapshot(getPeriodColumn(m.periods.PurgedCount), key, nil), bytes.Clone(key), bytes.Clone(endKey)
	m.detached.Rows, m.detached.Compute = frozen, func() []byte {
		var digest RowDigest
		var scratch []byte
		archived.scanPage(frozen, periodID, startKey, func() []byte { return endKey }, func(key, row []byte) bool {
			if bytes.Compare(key, endKey) >= 0 {
				return false
			}
			if row = archived.getArchivedRow(key, row, &scratch); row != nil {
				digest.AddRow(key, row)
			}
			return true
		})
		return digest.appendResult(nil)
	}
	return result
}
