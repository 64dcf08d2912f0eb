package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
)

// The operations of an archive pass on a hot range, in order. Each names its period, and yields StatusOK,
// or StatusRejected if the range is not at that step. They are therefore safe to repeat, delay and interleave.

// AppendFreezePeriod encodes the write that freezes period, which must be active and follow a purged one.
// timestamp is recent, and only tells the age of the next period.
func AppendFreezePeriod(buffer, key []byte, period, timestamp uint64) []byte {
	return codec.AppendUint64(codec.AppendUvarint(beginOperation(buffer, codeFreezePeriod, key), period), timestamp)
}

// AppendReadFrozenRows encodes a read of the rows to archive among the next rowCount rows of period in
// [startKey, endKey). Its payload is for DecodeRows.
func AppendReadFrozenRows(buffer, startKey, endKey []byte, period uint64, rowCount int) []byte {
	buffer = codec.AppendUvarint(beginOperation(buffer, codeReadFrozenRows, startKey), period)
	return append(codec.AppendUvarint(buffer, rowCount), endKey...)
}

// AppendAdvanceCursor encodes the write that records that the archive has the rows of period in [startKey, endKey).
func AppendAdvanceCursor(buffer, startKey, endKey []byte, period uint64) []byte {
	return append(codec.AppendUvarint(beginOperation(buffer, codeAdvanceCursor, startKey), period), endKey...)
}

// AppendPurgePeriod encodes the write that drops the rows of period once the cursor has passed all of them.
// bound must have been issued after the freeze was applied, so that it exceeds the timestamps of those rows.
func AppendPurgePeriod(buffer, key []byte, period, bound uint64) []byte {
	return codec.AppendUint64(codec.AppendUvarint(beginOperation(buffer, codePurgePeriod, key), period), bound)
}

// appendPurgedCount ends an operation or a result. It appends nothing if the archive can have no row.
func appendPurgedCount(buffer []byte, purgedCount uint64) []byte {
	if purgedCount == 0 {
		return buffer
	}
	return codec.AppendUvarint(buffer, purgedCount)
}

func readPurgedCount(reader *codec.Reader) uint64 {
	if reader.Len() == 0 {
		return 0
	}
	return reader.ReadUvarint()
}

// DecodePurgedCount returns the number of periods in which the archive must be searched for a request row.
// isAbsent means that the leader's key index has made that search unnecessary.
func DecodePurgedCount(payload []byte) (purgedCount uint64, isAbsent bool, err error) {
	reader := codec.NewReader(payload)
	purgedCount = readPurgedCount(&reader)
	isAbsent = reader.Len() > 0 && reader.ReadBool()
	return purgedCount, isAbsent, reader.Finish()
}

// CutPurgedCount splits the payload of a scan into the number of periods in which the archive must be
// scanned too, and a payload for DecodeRows.
func CutPurgedCount(payload []byte) (purgedCount uint64, rest []byte, err error) {
	reader := codec.NewReader(payload)
	purgedCount, rest = reader.ReadUvarint(), reader.ReadRest()
	return purgedCount, rest, reader.Err()
}

func (p *Periods) isFrozen(period uint64) bool { return p.HasFrozen() && period == p.PurgedCount }

func (m *Machine) applyPassStep(operationCode code, key, arguments []byte) Status {
	reader := codec.NewReader(arguments)
	period := reader.ReadUvarint()
	archived, isArchived := m.table.(archivedTable)
	if !isArchived || reader.Err() != nil {
		return StatusMalformed
	}
	if operationCode == codeAdvanceCursor {
		return m.advanceCursor(archived, period, key, reader.ReadRest())
	}
	timestamp := readTimestamp(&reader)
	switch {
	case reader.Finish() != nil:
		return StatusMalformed
	case operationCode == codeFreezePeriod:
		return m.freezePeriod(period, timestamp)
	default:
		return m.purgePeriod(period, timestamp)
	}
}

func (m *Machine) freezePeriod(period, timestamp uint64) Status {
	p := &m.periods
	if period != p.PurgedCount {
		return StatusRejected
	}
	if !p.HasFrozen() {
		p.Active, p.FreezeTimestamp, p.ActiveBytes = period+1, timestamp, 0
		m.updateKeyIndex()
	}
	return StatusOK
}

func (m *Machine) advanceCursor(archived archivedTable, period uint64, startKey, endKey []byte) Status {
	cursor, endKey := getHigherKey(m.periods.Cursor, m.span.StartKey), getLowerKey(endKey, m.span.EndKey)
	if !m.periods.isFrozen(period) || bytes.Compare(startKey, cursor) > 0 {
		return StatusRejected
	}
	if bytes.Compare(cursor, endKey) < 0 {
		archived.retainRows(cursor, endKey)
		m.periods.Cursor = bytes.Clone(endKey)
	}
	return StatusOK
}

func (m *Machine) purgePeriod(period, bound uint64) Status {
	p := &m.periods
	if period < p.PurgedCount {
		return StatusOK
	}
	if !p.isFrozen(period) || bytes.Compare(p.Cursor, m.span.EndKey) < 0 {
		return StatusRejected
	}
	m.rows.ClearColumn(getPeriodColumn(period))
	p.PurgedCount, p.PurgedBound, p.Cursor = period+1, max(p.PurgedBound, bound), nil
	m.updateKeyIndex()
	return StatusOK
}

func (m *Machine) readFrozenRows(key, arguments, result []byte) []byte {
	reader := codec.NewReader(arguments)
	period, rowCount, endKey := reader.ReadUvarint(), reader.ReadUvarint(), bytes.Clone(reader.ReadRest())
	archived, isArchived := m.table.(archivedTable)
	if !isArchived || reader.Err() != nil || rowCount == 0 || bytes.Compare(key, endKey) >= 0 {
		return appendStatus(result, StatusMalformed)
	}
	if !m.periods.isFrozen(period) {
		return appendStatus(result, StatusRejected)
	}
	s := m.newScanner(Scan{EndKey: endKey}, nil, func(s *scanner, key, row []byte) bool {
		if row = archived.getArchivedRow(key, row); row != nil {
			s.addRow(0, key, row)
		}
		return true
	})
	s.rowLimit = int(min(rowCount, MaxScannedRowCount))
	m.detachScanner(s, getPeriodColumn(period), key)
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
