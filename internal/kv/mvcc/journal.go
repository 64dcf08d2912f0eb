package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// loadJournalHead returns the head row of key, which is valid until the next use of m.rows.
func (m *Machine) loadJournalHead(key []byte) (stored JournalHead, writeID uint64) {
	row, found := m.rows.Get(storage.ColumnData, key)
	if !found {
		return JournalHead{}, 0
	}
	stored, writeID, err := DecodeJournalHead(row)
	assertRowDecoded(err, key)
	return stored, writeID
}

// appendJournal writes items next to the head: their keys sort before those of all older items,
// and only the key of an existing item is a valid split key.
func (m *Machine) appendJournal(key []byte, reader *codec.Reader, result []byte) []byte {
	writeID, expectedVersion, value := reader.ReadUint64(), reader.ReadUvarint(), reader.ReadBytes()
	items := make([][]byte, reader.ReadCount())
	for index := range items {
		items[index] = reader.ReadBytes()
	}
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	stored, storedWriteID := m.loadJournalHead(key)
	if stored.Version != expectedVersion {
		if stored.Version == expectedVersion+1 && storedWriteID == writeID {
			return stored.appendRow(appendStatus(result, StatusOK), writeID)
		}
		return appendStatus(result, StatusRejected)
	}
	updated := JournalHead{Version: stored.Version + 1, ItemCount: stored.ItemCount, Value: value}
	for _, item := range items {
		m.keyBuffer = keyspace.AppendDescending(append(m.keyBuffer[:0], key...), updated.ItemCount)
		m.rows.Set(storage.ColumnData, m.keyBuffer, item)
		updated.ItemCount++
	}
	m.valueBuffer = updated.appendRow(m.valueBuffer[:0], writeID)
	m.rows.Set(storage.ColumnData, key, m.valueBuffer)
	return append(appendStatus(result, StatusOK), m.valueBuffer...)
}
