package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// HistoryInterval is the records that committed in (Low, High], and the refusals and cancellations that started in it.
type HistoryInterval struct{ Low, High uint64 }

// MissingHistory is the replicated state of an evidence, journal or cold range of a cluster that was restored from a
// snapshot. Both sides of a split inherit it. The zero value is a range with all its rows.
//
// Invariant: the range has every row of an outcome after Bound. It lowers Bound only over intervals of which it has
// applied the rows of its whole span itself, so a replica that has lost a page never claims it.
type MissingHistory struct {
	Bound uint64 `json:",omitempty"`
	// Attachments has the intervals below Bound that the range has begun.
	Attachments []HistoryAttachment `json:",omitempty"`
}

// HistoryAttachment states that a range has the rows of an interval below Cursor, which can lie outside its span.
type HistoryAttachment struct {
	HistoryInterval
	Cursor []byte
}

// MayLack reports whether the range may lack a row with a timestamp of at least minTimestamp.
func (h *MissingHistory) MayLack(minTimestamp uint64) bool {
	return h.Bound != 0 && minTimestamp <= h.Bound
}

func (h *MissingHistory) findAttachment(interval HistoryInterval) int {
	return slices.IndexFunc(h.Attachments, func(begun HistoryAttachment) bool { return begun.HistoryInterval == interval })
}

// GetNextKey returns the key from which the range with the span [startKey, endKey) lacks interval, or endKey.
func (h *MissingHistory) GetNextKey(interval HistoryInterval, startKey, endKey []byte) []byte {
	if interval.Low >= h.Bound {
		return endKey
	}
	if index := h.findAttachment(interval); index >= 0 {
		return getLowerKey(getHigherKey(h.Attachments[index].Cursor, startKey), endKey)
	}
	return startKey
}

// lowerBound also follows a split, after which an attachment can be complete for the smaller span.
func (h *MissingHistory) lowerBound(span *protocol.Descriptor) {
	isAdjacent := func(begun HistoryAttachment) bool {
		return begun.Low < h.Bound && h.Bound <= begun.High && bytes.Compare(begun.Cursor, span.EndKey) >= 0
	}
	for index := slices.IndexFunc(h.Attachments, isAdjacent); index >= 0; index = slices.IndexFunc(h.Attachments, isAdjacent) {
		h.Bound = h.Attachments[index].Low
	}
	if keyspace.GetTable(span.StartKey) == keyspace.TableEvidence && GetEvidenceTimestamp(span.StartKey) > h.Bound {
		h.Bound = 0
	}
	h.Attachments = slices.DeleteFunc(h.Attachments, func(begun HistoryAttachment) bool { return begun.Low >= h.Bound })
}

// encodeState returns nil for the zero value.
func (h *MissingHistory) encodeState() (encoded []byte) {
	if h.Bound != 0 {
		encoded = codec.AppendUvarint(encoded, h.Bound)
	}
	for _, begun := range h.Attachments {
		encoded = codec.AppendBytes(begun.appendTo(encoded), begun.Cursor)
	}
	return encoded
}

func decodeMissingHistory(encoded []byte, span *protocol.Descriptor) (h MissingHistory) {
	if len(encoded) == 0 {
		return h
	}
	reader := codec.NewReader(encoded)
	for h.Bound = reader.ReadUvarint(); reader.Len() > 0; {
		h.Attachments = append(h.Attachments, HistoryAttachment{readHistoryInterval(&reader), bytes.Clone(reader.ReadBytes())})
	}
	assertRowDecoded(reader.Finish(), span.StartKey)
	h.lowerBound(span)
	return h
}

func (i HistoryInterval) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, i.Low), i.High)
}

func readHistoryInterval(reader *codec.Reader) HistoryInterval {
	return HistoryInterval{Low: reader.ReadUvarint(), High: reader.ReadUvarint()}
}

func appendMissingHistory(result []byte, bound uint64) []byte {
	return codec.AppendUint64(appendStatus(result, StatusMissingHistory), bound)
}

// DecodeMissingBound decodes the payload of StatusMissingHistory.
func DecodeMissingBound(payload []byte) uint64 { return keyspace.GetKeyPrefix(payload) }

// appendAbsence answers a read that has found no row, whose timestamp would be at least minTimestamp.
func (m *Machine) appendAbsence(result []byte, minTimestamp uint64) []byte {
	if m.missing.MayLack(minTimestamp) {
		return appendMissingHistory(result, m.missing.Bound)
	}
	return appendStatus(result, StatusNotFound)
}

// AppendAttachHistory encodes the write of all rows of interval in [startKey, endKey), in ascending order. In a cold
// range their keys are archive keys. It yields StatusOK with the next key that the range needs, or its end. The range
// ignores rows that it has, or that would leave a gap.
func AppendAttachHistory(buffer, startKey, endKey []byte, interval HistoryInterval, rows []Row) []byte {
	buffer = codec.AppendBytes(interval.appendTo(beginOperation(buffer, codeAttachHistory, startKey)), endKey)
	if keyspace.IsArchiveKey(startKey) {
		var encoder storage.PageEncoder
		for _, row := range rows {
			encoder.AddRow(row.Key, row.Value)
		}
		return append(buffer, encoder.FinishPages()...)
	}
	for _, row := range rows {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, row.Key), row.Value)
	}
	return append(buffer, 0)
}

func (m *Machine) attachHistory(startKey, arguments, result []byte) []byte {
	reader := codec.NewReader(arguments)
	interval, endKey, encodedRows := readHistoryInterval(&reader), reader.ReadBytes(), reader.ReadRest()
	if reader.Err() != nil || interval.Low >= interval.High {
		return appendStatus(result, StatusMalformed)
	}
	nextKey := m.missing.GetNextKey(interval, m.span.StartKey, m.span.EndKey)
	if bytes.Compare(startKey, nextKey) <= 0 && bytes.Compare(nextKey, getLowerKey(endKey, m.span.EndKey)) < 0 {
		isValidRow := func(key, row []byte) bool {
			return bytes.Compare(startKey, key) <= 0 && bytes.Compare(key, endKey) < 0 && interval.ContainsRow(key, row)
		}
		if !m.storeHistoryRows(encodedRows, isValidRow) {
			return appendStatus(result, StatusMalformed)
		}
		if nextKey = bytes.Clone(getLowerKey(endKey, m.span.EndKey)); m.missing.findAttachment(interval) < 0 {
			m.missing.Attachments = append(m.missing.Attachments, HistoryAttachment{HistoryInterval: interval})
		}
		m.missing.Attachments[m.missing.findAttachment(interval)].Cursor = nextKey
		m.missing.lowerBound(m.span)
	}
	return append(appendStatus(result, StatusOK), nextKey...)
}

// storeHistoryRows stores the rows that are inside the span, unless any row is invalid.
func (m *Machine) storeHistoryRows(encoded []byte, isValidRow func(key, row []byte) bool) (isStored bool) {
	if cold, isCold := m.table.(*archiveTable); isCold {
		return cold.storeRows(codeArchivePages, encoded, isValidRow)
	}
	rows, _, err := ListRows(encoded)
	if err != nil || slices.ContainsFunc(rows, func(row Row) bool { return !isValidRow(row.Key, row.Value) }) {
		return false
	}
	for _, row := range rows {
		if m.span.ContainsKey(row.Key) {
			m.rows.Set(storage.ColumnData, row.Key, row.Value)
		}
	}
	return true
}

// isLogItemKey reports whether key is that of an item of the first journal, which holds the sealed log. A restore keeps no other.
func isLogItemKey(key []byte) bool {
	return len(key) == journalKeySize+timestampSize && keyspace.GetTable(key) == keyspace.TableJournal && key[1] == 0
}

// getHistoryTimestamp returns the timestamp that assigns an evidence row or an archived row to an interval, or 0 for any other.
func getHistoryTimestamp(key, row []byte) uint64 {
	switch {
	case len(row) == 0:
	case keyspace.IsArchiveKey(key):
		hotKey := keyspace.GetHotKey(key)
		if timestamp, isValid := getArchivedTimestamp(hotKey, row); isValid && (keyspace.GetTable(hotKey) != keyspace.TableRequest || RequestState(row[0]) == RequestCommitted) {
			return timestamp
		} else if isValid {
			request, _ := DecodeRequest(row)
			return request.StartTimestamp
		}
	case len(key) == evidenceKeySize && keyspace.GetTable(key) == keyspace.TableEvidence && !isGroupRow(row):
		if attempt, err := DecodeAttemptRow(key, row); err == nil && attempt.Committed != nil {
			return attempt.Committed.CommitTimestamp
		} else if err == nil {
			return attempt.StartTimestamp
		}
	}
	return 0
}

// ContainsRow reports whether a row of an evidence, journal or cold range is well-formed, and can belong to the interval.
func (i HistoryInterval) ContainsRow(key, row []byte) bool {
	timestamp := getHistoryTimestamp(key, row)
	return i.Low < timestamp && timestamp <= i.High || isLogItemKey(key) && len(row) > 0
}

// FollowsRow reports whether a row is well-formed, and belongs to an earlier interval.
func (i HistoryInterval) FollowsRow(key, row []byte) bool {
	timestamp := getHistoryTimestamp(key, row)
	return timestamp != 0 && timestamp <= i.Low
}
