package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// archiveTable is a cold range: copies of hot rows under their archive keys. It has no locks, and its rows
// never change. A read names the newest period that it needs, so its result is valid on any replica.
type archiveTable struct {
	baseTable
	coverage coverage
	// watermarks maps each key to the highest Machine.MeasurePeriodWatermark of the periods that the range has.
	watermarks coverage
}

// AllowsReplicaReads implements multiraft.ReplicaReader.
func (m *Machine) AllowsReplicaReads(operations []byte) bool {
	_, isCold := m.table.(*archiveTable)
	reader := codec.NewReader(operations)
	firstCode, _, _ := cutOperation(reader.ReadBytes())
	return isCold || firstCode == codeDigestFrozenRows && reader.Len() == 0 || readsOnlyKeyIndex(operations)
}

// AppendArchiveRows encodes the write of all rows of periodID in the span [startKey, endKey) of archive keys,
// in ascending order of their hot keys. It yields StatusOK with the archive key up to which the range has stored them.
func AppendArchiveRows(buffer, startKey, endKey []byte, periodID uint64, rows []Row) []byte {
	buffer = codec.AppendBytes(codec.AppendUvarint(beginOperation(buffer, codeArchiveRows, startKey), periodID), endKey)
	var previousKey []byte
	for _, row := range rows {
		sharedLength := 0
		for sharedLength < min(len(previousKey), len(row.Key)) && previousKey[sharedLength] == row.Key[sharedLength] {
			sharedLength++
		}
		buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendUvarint(buffer, sharedLength), row.Key[sharedLength:]), row.Value)
		previousKey = row.Key
	}
	return buffer
}

// AppendArchivePages is AppendArchiveRows with the rows in the pages that the range will store.
// It yields StatusRejected unless the range has the preceding period purgedID, whose loss a higher coverage would hide.
// watermark is a result of Machine.MeasurePeriodWatermark for periodID, or zero.
func AppendArchivePages(buffer, startKey, endKey []byte, periodID, purgedID, watermark uint64, rows []Row) []byte {
	var encoder storage.PageEncoder
	var key []byte
	for _, row := range rows {
		key = keyspace.AppendArchiveKey(key[:0], row.Key)
		encoder.AddRow(key, row.Value)
	}
	buffer = codec.AppendBytes(codec.AppendUvarint(beginOperation(buffer, codeArchivePages, startKey), periodID), endKey)
	return append(codec.AppendUvarint(codec.AppendUvarint(buffer, purgedID), watermark), encoder.FinishPages()...)
}

// AppendReadArchived encodes read, whose key is an archive key, such that it yields StatusRejected unless
// the range has the periods up to purgedID. read is the output of AppendReadRequest, AppendReadCell, AppendReadEntries or Scan.AppendTo.
func AppendReadArchived(buffer, read []byte, purgedID uint64) []byte {
	_, key, _ := cutOperation(read)
	return append(codec.AppendUvarint(beginOperation(buffer, codeReadArchived, key), purgedID), read...)
}

// visitArchivedRows decodes the rows of a write, until visit returns false.
func (t *archiveTable) visitArchivedRows(encoded []byte, visit func(key, row []byte) bool) (isComplete bool) {
	reader, key := codec.NewReader(encoded), keyspace.AppendArchiveKey(t.keyBuffer[:0], nil)
	for prefixLength := len(key); reader.Len() > 0; t.keyBuffer = key {
		sharedLength, suffix, row := reader.ReadUvarint(), reader.ReadBytes(), reader.ReadBytes()
		if reader.Err() != nil || sharedLength > uint64(len(key)-prefixLength) {
			return false
		}
		if key = append(key[:prefixLength+int(sharedLength)], suffix...); !visit(key, row) {
			return false
		}
	}
	return true
}

// getArchivedTimestamp returns the timestamp by which scans select a row, and false if it is malformed.
func getArchivedTimestamp(hotKey, row []byte) (timestamp uint64, isValid bool) {
	if len(hotKey) == requestKeySize && keyspace.GetTable(hotKey) == keyspace.TableRequest {
		request, err := DecodeRequest(row)
		return request.Timestamp, err == nil && request.State.IsFinal()
	}
	if _, isCell := keyspace.ParseCellKey(hotKey); isCell || keyspace.IsReplacedVersionKey(hotKey) {
		cell, err := DecodeCell(row)
		return cell.CommitTimestamp, err == nil && cell.IsFinal
	}
	_, entry, err := DecodeEntry(hotKey, row)
	return entry.CommitTimestamp, err == nil && keyspace.GetTable(hotKey) == keyspace.TableAccount
}

// storeRows stores the rows of a write that are inside the span, unless any of its rows is invalid.
func (t *archiveTable) storeRows(operationCode code, encoded []byte, isValidRow func(key, row []byte) bool) (isStored bool) {
	if operationCode == codeArchivePages {
		batch := storage.DecodePages(encoded, isValidRow)
		if batch != nil {
			t.rows.SetPages(storage.ColumnData, batch)
		}
		return batch != nil
	}
	return operationCode == codeArchiveRows && t.visitArchivedRows(encoded, isValidRow) && t.visitArchivedRows(encoded, func(key, row []byte) bool {
		if t.span.ContainsKey(key) {
			t.rows.Set(storage.ColumnData, key, row)
		}
		return true
	})
}

func (t *archiveTable) applyWrite(w *write, result []byte) []byte {
	operationCode, startKey, arguments := w.code, w.key, w.arguments
	reader := codec.NewReader(arguments)
	periodID, endKey := reader.ReadUvarint(), reader.ReadBytes()
	var purgedID, watermark uint64
	if operationCode == codeArchivePages {
		purgedID, watermark = reader.ReadUvarint(), reader.ReadUvarint()
	}
	if t.coverage.getLowestID(startKey, endKey) < purgedID {
		return appendStatus(result, StatusRejected)
	}
	isValidRow := func(key, row []byte) bool {
		_, isValid := getArchivedTimestamp(keyspace.GetHotKey(key), row)
		return isValid && bytes.Compare(startKey, key) <= 0 && bytes.Compare(key, endKey) < 0
	}
	if reader.Err() != nil || bytes.Compare(startKey, endKey) >= 0 || !t.storeRows(operationCode, reader.ReadRest(), isValidRow) {
		return appendStatus(result, StatusMalformed)
	}
	endKey = getLowerKey(endKey, t.span.EndKey)
	t.coverage = t.coverage.raiseID(startKey, endKey, periodID).clipTo(t.span)
	t.watermarks = t.watermarks.raiseID(startKey, endKey, watermark).clipTo(t.span)
	return append(appendStatus(result, StatusOK), endKey...)
}

func (t *archiveTable) executeQuery(operationCode code, key, arguments, result []byte, _ *lockWait) []byte {
	if operationCode == codeReadCoverage {
		return t.host.GetDescriptor().AppendTo(codec.AppendUvarint(appendStatus(result, StatusOK), t.coverage.getLowestID(key, arguments)))
	}
	reader := codec.NewReader(arguments)
	purgedID := reader.ReadUvarint()
	readCode, readKey, readArguments := cutOperation(reader.ReadRest())
	if operationCode != codeReadArchived || !bytes.Equal(readKey, key) {
		return appendStatus(result, StatusMalformed)
	}
	reader = codec.NewReader(readArguments)
	switch readCode {
	case codeReadRequest:
		return t.readArchivedRow(key, purgedID, StatusFinal, result)
	case codeReadCell:
		return t.readArchivedRow(key, purgedID, StatusOK, result)
	case codeReadEntries:
		return t.readArchivedEntries(key, purgedID, &reader, result)
	case codeScan:
		return t.scanArchivedRows(key, purgedID, &reader, result)
	default:
		return appendStatus(result, StatusMalformed)
	}
}

func (t *archiveTable) readArchivedRow(key []byte, purgedID uint64, foundStatus Status, result []byte) []byte {
	if t.coverage.getID(key) < purgedID {
		return appendStatus(result, StatusRejected)
	}
	if row, found := t.rows.Get(storage.ColumnData, key); found {
		return append(appendStatus(result, foundStatus), row...)
	}
	if id, isCell := keyspace.ParseCellKey(keyspace.GetHotKey(key)); isCell {
		return t.appendAbsence(result, id.RecordID)
	}
	if row, found := t.findLostRequest(key); found && foundStatus == StatusFinal {
		return append(appendStatus(result, StatusFinal), row...)
	}
	return t.appendAbsence(result, 0)
}

// scanArchivedRows returns rows under their hot keys. Only the key that resumes the scan is an archive key.
func (t *archiveTable) scanArchivedRows(key []byte, purgedID uint64, reader *codec.Reader, result []byte) []byte {
	scan, isValid := t.decodeScan(key, reader)
	if !isValid {
		return appendStatus(result, StatusMalformed)
	}
	if t.coverage.getLowestID(key, scan.EndKey) < purgedID {
		return appendStatus(result, StatusRejected)
	}
	// A scan of cells ignores its timestamps.
	if t.missing.MayLack(scan.MinTimestamp) || scan.Kind == ScanCells && t.missing.MayLack(0) {
		return appendMissingHistory(result, t.missing.Bound)
	}
	scan.StartKey, scan.EndKey = nil, bytes.Clone(scan.EndKey)
	t.detachScanner(t.newScanner(scan, nil, selectArchivedRow), storage.ColumnData, key)
	return result
}

func selectArchivedRow(s *scanner, key, row []byte) bool {
	hotKey := keyspace.GetHotKey(key)
	timestamp, _ := getArchivedTimestamp(hotKey, row)
	switch {
	case keyspace.GetTable(hotKey) != s.Kind.GetTable():
	case s.Kind == ScanCells:
		s.addCell(hotKey, row)
	case s.Kind == ScanEntries && (keyspace.IsInCellShard(hotKey) || isHiddenRow(row)):
	case s.Kind != ScanUncommittedByDigest || RequestState(row[0]) != RequestCommitted:
		s.addRow(timestamp, hotKey, row)
	}
	return true
}
