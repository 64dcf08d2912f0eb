package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
)

// The operations of an archive pass on a hot range, in order. Each names its period, and yields StatusOK,
// or StatusRejected if the range is not at that step. They are therefore safe to repeat, delay and interleave.

// MaxPageRowCount bounds the rows of one page. After minLargePageRowCount of them, a read allocates the memory for all.
const MaxPageRowCount, minLargePageRowCount = 16384, 256

// AppendFreezePeriod encodes the write that freezes period, which must be active and follow a purged one.
// timestamp must be fresh. The payload is for DecodePeriodID, and the later steps name the period by that ID.
func AppendFreezePeriod(buffer, key []byte, period, timestamp uint64) []byte {
	return codec.AppendUint64(codec.AppendUvarint(beginOperation(buffer, codeFreezePeriod, key), period), timestamp)
}

// DecodePeriodID decodes the payload of a freeze.
func DecodePeriodID(payload []byte) (uint64, error) {
	reader := codec.NewReader(payload)
	periodID := reader.ReadUvarint()
	return periodID, reader.Finish()
}

// AppendReadFrozenRows encodes a read of the rows to archive among the next rowCount rows of periodID in
// [startKey, endKey). Its payload is for DecodeRows.
func AppendReadFrozenRows(buffer, startKey, endKey []byte, periodID uint64, rowCount int) []byte {
	buffer = codec.AppendUvarint(beginOperation(buffer, codeReadFrozenRows, startKey), periodID)
	return append(codec.AppendUvarint(buffer, rowCount), endKey...)
}

// AppendAdvanceCursor encodes the write that records that the archive has the rows of periodID in [startKey, endKey).
func AppendAdvanceCursor(buffer, startKey, endKey []byte, periodID uint64) []byte {
	return append(codec.AppendUvarint(beginOperation(buffer, codeAdvanceCursor, startKey), periodID), endKey...)
}

// AppendPurgePeriod encodes the write that drops the rows of periodID once the cursor has passed all of them.
// bound must have been issued after the freeze was applied, so that it exceeds the timestamps of those rows.
func AppendPurgePeriod(buffer, key []byte, periodID, bound uint64) []byte {
	return codec.AppendUint64(codec.AppendUvarint(beginOperation(buffer, codePurgePeriod, key), periodID), bound)
}

// appendPurgedID ends an operation or a result. It appends nothing if the archive can have no row.
func appendPurgedID(buffer []byte, purgedID uint64) []byte {
	if purgedID == 0 {
		return buffer
	}
	return codec.AppendUvarint(buffer, purgedID)
}

func readPurgedID(reader *codec.Reader) uint64 {
	if reader.Len() == 0 {
		return 0
	}
	return reader.ReadUvarint()
}

// DecodePurgedID returns the ID of the period up to which the archive must be searched for a request row.
// isAbsent means that the leader's key index has made that search unnecessary.
func DecodePurgedID(payload []byte) (purgedID uint64, isAbsent bool, err error) {
	reader := codec.NewReader(payload)
	purgedID = readPurgedID(&reader)
	isAbsent = reader.Len() > 0 && reader.ReadBool()
	return purgedID, isAbsent, reader.Finish()
}

// CutPurgedID splits the payload of a scan into the ID of the period up to which the archive must be
// scanned too, and a payload for DecodeRows.
func CutPurgedID(payload []byte) (purgedID uint64, rest []byte, err error) {
	reader := codec.NewReader(payload)
	purgedID, rest = reader.ReadUvarint(), reader.ReadRest()
	return purgedID, rest, reader.Err()
}

func (p *Periods) isFrozen(periodID uint64) bool {
	return p.HasFrozen() && periodID == p.History.GetNewestID()
}

func (m *Machine) applyPassStep(operationCode code, key, arguments, result []byte) []byte {
	reader := codec.NewReader(arguments)
	periodOrID := reader.ReadUvarint()
	archived, isArchived := m.table.(archivedTable)
	if !isArchived || reader.Err() != nil {
		return appendStatus(result, StatusMalformed)
	}
	if operationCode == codeAdvanceCursor {
		return appendStatus(result, m.advanceCursor(archived, periodOrID, key, reader.ReadRest()))
	}
	timestamp := readTimestamp(&reader)
	switch {
	case reader.Finish() != nil:
		return appendStatus(result, StatusMalformed)
	case operationCode == codeFreezePeriod:
		return m.freezePeriod(periodOrID, timestamp, result)
	default:
		return appendStatus(result, m.purgePeriod(periodOrID, timestamp))
	}
}

func (m *Machine) freezePeriod(period, timestamp uint64, result []byte) []byte {
	p := &m.periods
	if period != p.PurgedCount {
		return appendStatus(result, StatusRejected)
	}
	if !p.HasFrozen() {
		p.Active, p.ActiveBytes, p.History = period+1, 0, p.History.AddPeriod(timestamp)
		m.updateKeyIndex()
	}
	return codec.AppendUvarint(appendStatus(result, StatusOK), p.History.GetNewestID())
}

func (m *Machine) advanceCursor(archived archivedTable, periodID uint64, startKey, endKey []byte) Status {
	cursor, endKey := getHigherKey(m.periods.Cursor, m.span.StartKey), getLowerKey(endKey, m.span.EndKey)
	if !m.periods.isFrozen(periodID) || bytes.Compare(startKey, cursor) > 0 {
		return StatusRejected
	}
	if bytes.Compare(cursor, endKey) < 0 {
		archived.retainRows(periodID, cursor, endKey)
		m.periods.Cursor = bytes.Clone(endKey)
	}
	return StatusOK
}

func (m *Machine) purgePeriod(periodID, bound uint64) Status {
	p := &m.periods
	if periodID <= p.GetPurgedID() {
		return StatusOK
	}
	if !p.isFrozen(periodID) || bytes.Compare(p.Cursor, m.span.EndKey) < 0 {
		return StatusRejected
	}
	m.rows.ClearColumn(getPeriodColumn(p.PurgedCount))
	p.PurgedCount, p.PurgedBound, p.Cursor = p.Active, max(p.PurgedBound, bound), nil
	m.updateKeyIndex()
	return StatusOK
}

func (m *Machine) readFrozenRows(key, arguments, result []byte) []byte {
	reader := codec.NewReader(arguments)
	periodID, rowCount, endKey := reader.ReadUvarint(), reader.ReadUvarint(), bytes.Clone(reader.ReadRest())
	archived, isArchived := m.table.(archivedTable)
	if !isArchived || reader.Err() != nil || rowCount == 0 || bytes.Compare(key, endKey) >= 0 {
		return appendStatus(result, StatusMalformed)
	}
	if !m.periods.isFrozen(periodID) {
		return appendStatus(result, StatusRejected)
	}
	var digest RowDigest
	s := m.newScanner(Scan{EndKey: endKey}, nil, func(s *scanner, key, row []byte) bool {
		if row = archived.getArchivedRow(key, row, &s.rowBuffer); row != nil {
			s.addRow(0, key, row)
			digest.AddRow(key, row)
		}
		return true
	})
	s.rowLimit, endKey = int(min(rowCount, MaxPageRowCount)), getLowerKey(endKey, m.span.EndKey)
	getEndKey := func() []byte {
		if s.resumeKey != nil {
			return s.resumeKey
		}
		return endKey
	}
	frozen, startKey := m.rows.NewFrozenSnapshot(getPeriodColumn(m.periods.PurgedCount), key, nil), bytes.Clone(key)
	m.detached.Rows, m.detached.Compute = frozen, func() []byte {
		archived.scanPage(frozen, periodID, startKey, getEndKey, func(key, row []byte) bool {
			if s.scannedRowCount == minLargePageRowCount {
				s.result = slices.Grow(s.result, min(len(s.result)*s.rowLimit/minLargePageRowCount, maxScanResultBytes))
			}
			return bytes.Compare(key, endKey) < 0 && s.visitRow(key, row)
		})
		m.lastReadPage.Store(&readPage{newPageID(periodID, startKey, getEndKey()), digest})
		return s.finishResult()
	}
	return result
}

func getLowerKey(first, second []byte) []byte {
	if bytes.Compare(first, second) < 0 {
		return first
	}
	return second
}

func getHigherKey(first, second []byte) []byte {
	if bytes.Compare(first, second) > 0 {
		return first
	}
	return second
}
