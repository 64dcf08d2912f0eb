package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// indexTable is a range of the search index.
//
// Invariant: its rows are the result of exactly the first position.RecordCount records of the log. Each write covers
// the whole span and continues from the position, which both sides of a split inherit.
type indexTable struct {
	baseTable
	position IndexPosition
}

// IndexPosition is how far one build of the index has come. A range that was never written has the zero value.
type IndexPosition struct {
	// Generation identifies the build. A later one has a higher value.
	Generation  uint64 `json:"generation"`
	RecordCount uint64 `json:"record_count"`
}

func (p IndexPosition) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, p.Generation), p.RecordCount)
}

func readIndexPosition(reader *codec.Reader) IndexPosition {
	return IndexPosition{Generation: reader.ReadUvarint(), RecordCount: reader.ReadUvarint()}
}

// IndexRange is the state of one range of the index. EndName is empty in the last.
type IndexRange struct {
	StartName, EndName []byte
	IndexPosition
}

func (r *IndexRange) appendTo(buffer []byte) []byte {
	return r.IndexPosition.appendTo(codec.AppendBytes(codec.AppendBytes(buffer, r.StartName), r.EndName))
}

// CutIndexRange decodes the IndexRange that starts the payload of each result. The results alias payload.
func CutIndexRange(payload []byte) (state IndexRange, rest []byte, err error) {
	reader := codec.NewReader(payload)
	return IndexRange{reader.ReadBytes(), reader.ReadBytes(), readIndexPosition(&reader)}, reader.ReadRest(), reader.Err()
}

// IndexChange sets or deletes one row.
type IndexChange struct {
	Name, Value []byte
	IsDeletion  bool
}

// AppendTo adds the change to the result of AppendWriteIndex.
func (c *IndexChange) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendBytes(codec.AppendBytes(buffer, c.Name), c.Value), c.IsDeletion)
}

// AppendWriteIndex starts the write that advances a range from the state expected to next. A higher generation first
// deletes all rows. It yields StatusOK, or StatusRejected if the range has another state.
func AppendWriteIndex(buffer []byte, expected *IndexRange, next IndexPosition) []byte {
	buffer = beginOperation(buffer, codeWriteIndex, keyspace.AppendIndexKey(nil, expected.StartName))
	return next.appendTo(codec.AppendBytes(buffer, expected.appendTo(nil)))
}

// AppendScanIndex encodes the read of up to rowLimit rows of one range in [startKey, endKey). It yields StatusOK, with the
// IndexRange and a payload for DecodeRows.
func AppendScanIndex(buffer, startKey, endKey []byte, rowLimit int) []byte {
	return append(codec.AppendUvarint(beginOperation(buffer, codeScanIndex, startKey), rowLimit), endKey...)
}

func (t *indexTable) appendState(buffer []byte) []byte {
	return (&IndexRange{keyspace.GetIndexName(t.span.StartKey), keyspace.GetIndexName(t.span.EndKey), t.position}).appendTo(buffer)
}

func (t *indexTable) applyWrite(w *write, result []byte) []byte {
	reader := codec.NewReader(w.arguments)
	expected, next, changes := reader.ReadBytes(), readIndexPosition(&reader), reader.ReadRest()
	switch {
	case w.code != codeWriteIndex || reader.Err() != nil || !t.visitChanges(changes, func([]byte, IndexChange) {}):
		return appendStatus(result, StatusMalformed)
	case !bytes.Equal(expected, t.appendState(nil)) || next.Generation < t.position.Generation:
		return t.appendState(appendStatus(result, StatusRejected))
	case next.Generation > t.position.Generation:
		t.rows.ClearColumn(storage.ColumnData)
	}
	t.visitChanges(changes, func(key []byte, change IndexChange) {
		switch {
		case !t.containsKey(key):
		case change.IsDeletion:
			t.rows.Delete(storage.ColumnData, key)
		default:
			t.rows.Set(storage.ColumnData, key, change.Value)
		}
	})
	t.position = next
	return t.appendState(appendStatus(result, StatusOK))
}

func (t *indexTable) visitChanges(encoded []byte, visit func(key []byte, change IndexChange)) (isValid bool) {
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 {
		change := IndexChange{reader.ReadBytes(), reader.ReadBytes(), reader.ReadBool()}
		t.keyBuffer = keyspace.AppendIndexKey(t.keyBuffer[:0], change.Name)
		visit(t.keyBuffer, change)
	}
	return reader.Err() == nil
}

func (t *indexTable) executeQuery(operationCode code, key, arguments, result []byte, _ *lockWait) []byte {
	reader := codec.NewReader(arguments)
	rowLimit, endKey := reader.ReadUvarint(), bytes.Clone(reader.ReadRest())
	if operationCode != codeScanIndex || bytes.Compare(key, endKey) >= 0 {
		return appendStatus(result, StatusMalformed)
	}
	s := t.newScanner(Scan{EndKey: endKey}, nil, func(s *scanner, key, row []byte) bool {
		s.addRow(0, key, row)
		return true
	})
	s.result, s.rowLimit = t.appendState(s.result), int(min(rowLimit, MaxScannedRowCount))
	t.detachScanner(s, storage.ColumnData, key)
	return result
}
