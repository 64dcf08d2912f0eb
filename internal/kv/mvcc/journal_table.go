package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// journalTable holds append-only lists: a head row, followed by the items in descending order. It also holds the derived rows.
type journalTable struct{ baseTable }

func (t *journalTable) applyWrite(w *write, result []byte) []byte {
	operationCode, key, arguments := w.code, w.key, w.arguments
	if operationCode == codePutDerivedRow && keyspace.IsDerivedKey(key) {
		return t.putDerivedRow(key, arguments, result)
	}
	if operationCode != codeAppendJournal || len(key) != journalKeySize {
		return appendStatus(result, StatusMalformed)
	}
	reader := codec.NewReader(arguments)
	return t.appendJournal(key, &reader, result)
}

func (t *journalTable) executeQuery(operationCode code, key, arguments, result []byte, _ *lockWait) []byte {
	if operationCode != codeReadJournal {
		return appendStatus(result, StatusMalformed)
	}
	reader := codec.NewReader(arguments)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	row, found := t.rows.Get(storage.ColumnData, key)
	if !found && isLogItemKey(key) {
		return t.appendAbsence(result, 0)
	} else if !found {
		return appendStatus(result, StatusNotFound)
	}
	return append(appendStatus(result, StatusOK), row...)
}

// alignSplitKey never separates a journal's head from its future items.
func (t *journalTable) alignSplitKey(key []byte) []byte {
	if len(key) <= journalKeySize || keyspace.IsDerivedKey(key) {
		return key
	}
	headKey := key[:journalKeySize]
	return t.alignInSequence(key, headKey, 0, func() uint64 {
		stored, _ := t.loadJournalHead(headKey)
		return stored.ItemCount
	})
}

// loadJournalHead returns the head row of key, which is valid until the next use of t.rows.
func (t *journalTable) loadJournalHead(key []byte) (stored JournalHead, writeID uint64) {
	row, found := t.rows.Get(storage.ColumnData, key)
	if !found {
		return JournalHead{}, 0
	}
	stored, writeID, err := DecodeJournalHead(row)
	assertRowDecoded(err, key)
	return stored, writeID
}

// appendJournal writes items next to the head: their keys sort before those of all older items,
// and only the key of an existing item is a valid split key.
func (t *journalTable) appendJournal(key []byte, reader *codec.Reader, result []byte) []byte {
	writeID, expectedVersion, value := reader.ReadUint64(), reader.ReadUvarint(), reader.ReadBytes()
	items := make([][]byte, reader.ReadCount())
	for index := range items {
		items[index] = reader.ReadBytes()
	}
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	stored, storedWriteID := t.loadJournalHead(key)
	if stored.Version != expectedVersion {
		if stored.Version == expectedVersion+1 && storedWriteID == writeID {
			return stored.appendRow(appendStatus(result, StatusOK), writeID)
		}
		return appendStatus(result, StatusRejected)
	}
	updated := JournalHead{Version: stored.Version + 1, ItemCount: stored.ItemCount, Value: value}
	for _, item := range items {
		t.keyBuffer = keyspace.AppendDescending(append(t.keyBuffer[:0], key...), updated.ItemCount)
		t.rows.Set(storage.ColumnData, t.keyBuffer, item)
		updated.ItemCount++
	}
	t.valueBuffer = updated.appendRow(t.valueBuffer[:0], writeID)
	t.rows.Set(storage.ColumnData, key, t.valueBuffer)
	return append(appendStatus(result, StatusOK), t.valueBuffer...)
}

// EncodeJournalOffset returns the head row of a journal at version 0 whose next item has the index itemCount.
func EncodeJournalOffset(itemCount uint64) []byte {
	return (&JournalHead{ItemCount: itemCount}).appendRow(nil, 0)
}
