package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/replication/storage"
)

// DerivedRow is a row of which only the highest version is kept, so its writes commute and may be repeated.
type DerivedRow struct {
	// Version is a timestamp. It is zero if the row does not exist.
	Version uint64
	Value   []byte
}

// AppendPutDerivedRow encodes the write that stores row unless the stored version is at least row.Version.
// It yields StatusOK. AppendReadJournal reads the row, with a payload for DecodeDerivedRow.
func AppendPutDerivedRow(buffer, key []byte, row DerivedRow) []byte {
	return append(codec.AppendUint64(beginOperation(buffer, codePutDerivedRow, key), row.Version), row.Value...)
}

// DecodeDerivedRow returns a row that aliases encoded.
func DecodeDerivedRow(encoded []byte) (DerivedRow, error) {
	reader := codec.NewReader(encoded)
	return DerivedRow{Version: readTimestamp(&reader), Value: reader.ReadRest()}, reader.Err()
}

func (t *journalTable) putDerivedRow(key, arguments, result []byte) []byte {
	row, err := DecodeDerivedRow(arguments)
	if err != nil {
		return appendStatus(result, StatusMalformed)
	}
	var stored DerivedRow
	if encoded, found := t.rows.Get(storage.ColumnData, key); found {
		stored, err = DecodeDerivedRow(encoded)
		assertRowDecoded(err, key)
	}
	if row.Version > stored.Version {
		t.rows.Set(storage.ColumnData, key, arguments)
	}
	return appendStatus(result, StatusOK)
}
