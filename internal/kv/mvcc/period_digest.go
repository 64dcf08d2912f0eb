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
	frozen := m.rows.NewScanSnapshot(getPeriodColumn(m.periods.PurgedCount), key, endKey)
	m.detachedRows, m.detachedScan = frozen, func() []byte {
		var digest RowDigest
		frozen.Scan(func(key, row []byte) bool {
			if row = archived.getArchivedRow(key, row); row != nil {
				digest.AddRow(key, row)
			}
			return true
		})
		return codec.AppendUint64(codec.AppendUvarint(appendStatus(nil, StatusOK), digest.RowCount), digest.Hash)
	}
	return result
}
