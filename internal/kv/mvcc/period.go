package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/replication/storage"
)

// mergeBatchSize is the number of frozen rows that scanPeriods holds in memory.
const mergeBatchSize = 128

// archivedTable is a table whose history moves to cold ranges (docs/internals/archive.md). It stores its rows with
// setPeriodRow. A row that is archived must never change.
type archivedTable interface {
	// getArchivedRow returns the copy of a frozen row, which aliases row or scratch, or nil to omit it. It runs outside the range's own work.
	getArchivedRow(key, row []byte, scratch *[]byte) []byte
	// retainRows runs on every replica, once the archive has the frozen rows in [startKey, endKey). It writes
	// what must outlive them to storage.ColumnRetained. The spans of one period are ascending and adjacent.
	retainRows(periodID uint64, startKey, endKey []byte)
	// scanPage calls visit for the frozen rows from startKey on, until it returns false at the first row of the next page. Meanwhile
	// it may prepare the retainRows of that page. getEndKey returns the end of the page, or of the range while that is
	// unknown. It runs on each voter, outside the range's own work. frozen has the rows from startKey to the end of the range.
	scanPage(frozen *storage.Snapshot, periodID uint64, startKey []byte, getEndKey func() []byte, visit func(key, row []byte) bool)
}

// Periods is the replicated archive state of a hot range. Both sides of a split inherit it.
//
// Rows belong to the period that was active when they were written. Invariant: a row of an archivedTable
// that the range no longer has is in the archive, unless getArchivedRow omits it, and its timestamp is at most PurgedBound.
type Periods struct {
	// Active is the number of the period that takes writes. It equals PurgedCount, or is one higher while the
	// period with the number PurgedCount is frozen.
	Active, PurgedCount uint64
	PurgedBound         uint64
	// History has the IDs of the latest periods before the active one. The ID of a period is the timestamp of its
	// freeze. Unlike its number, that is not used again after an operator has accepted the loss of the freeze.
	History keyindex.History
	// ActiveBytes counts the writes of the active period, from period 1 on: replicas of storage format 1 begin
	// period 0 at different log indexes. A split does not divide it.
	ActiveBytes uint64
	// Cursor is the key below which the archive has all frozen rows. It can lie outside the span.
	Cursor []byte
}

// HasFrozen reports whether a period waits for its purge.
func (p *Periods) HasFrozen() bool { return p.Active > p.PurgedCount }

func getPeriodColumn(period uint64) storage.Column {
	if period%2 == 0 {
		return storage.ColumnData
	}
	return storage.ColumnOdd
}

func (p *Periods) getActiveColumn() storage.Column { return getPeriodColumn(p.Active) }

func (p *Periods) getFrozenColumn() (column storage.Column, exists bool) {
	return getPeriodColumn(p.PurgedCount), p.HasFrozen()
}

// GetFreezeTimestamp tells about when the active period began. It is zero in period 0.
func (p *Periods) GetFreezeTimestamp() uint64 { return p.History.GetNewestID() }

// GetPurgedID returns the ID of the newest purged period, or 0.
func (p *Periods) GetPurgedID() uint64 { return p.History.GetID(p.PurgedCount) }

// getPurgedIDSince returns GetPurgedID, or 0 if no purged row has a timestamp of at least minTimestamp.
func (p *Periods) getPurgedIDSince(minTimestamp uint64) uint64 {
	if minTimestamp > p.PurgedBound {
		return 0
	}
	return p.GetPurgedID()
}

// appendArchiveState appends nothing for a range that no pass has visited, as in storage format 1.
func (m *Machine) appendArchiveState(state []byte) []byte {
	if cold, isCold := m.table.(*archiveTable); isCold {
		return cold.coverage.appendTo(state)
	}
	if index, isIndex := m.table.(*indexTable); isIndex {
		return index.position.appendTo(state)
	}
	if p := &m.periods; p.Active > 0 {
		for _, field := range []uint64{p.Active, p.PurgedCount, p.PurgedBound, p.ActiveBytes} {
			state = codec.AppendUvarint(state, field)
		}
		return append(p.History.AppendTo(state), p.Cursor...)
	}
	return state
}

func (m *Machine) restoreArchiveState(state, watermarks []byte) {
	reader := codec.NewReader(state)
	if cold, isCold := m.table.(*archiveTable); isCold {
		cold.coverage, cold.watermarks = readCoverage(&reader, m.span), readCoverage(new(codec.NewReader(watermarks)), m.span)
	} else if index, isIndex := m.table.(*indexTable); isIndex && len(state) > 0 {
		index.position = readIndexPosition(&reader)
	} else if len(state) > 0 {
		m.periods = Periods{
			Active: reader.ReadUvarint(), PurgedCount: reader.ReadUvarint(), PurgedBound: reader.ReadUvarint(),
			ActiveBytes: reader.ReadUvarint(), History: keyindex.ReadHistory(&reader), Cursor: bytes.Clone(reader.ReadRest()),
		}
	}
	assertRowDecoded(reader.Finish(), m.span.StartKey)
}

// getPeriodRow is storage.Range.Get in the active period, and then in the frozen one.
func (m *Machine) getPeriodRow(key []byte) (row []byte, found bool) {
	row, found = m.rows.Get(m.periods.getActiveColumn(), key)
	if column, exists := m.periods.getFrozenColumn(); exists && !found {
		return m.rows.Get(column, key)
	}
	return row, found
}

func (m *Machine) setPeriodRow(key, row []byte) {
	if m.periods.Active > 0 {
		m.periods.ActiveBytes += uint64(len(key) + len(row))
	}
	m.rows.Set(m.periods.getActiveColumn(), key, row)
}

// scanPeriods is storage.Range.Scan of both periods. An active row hides the frozen row of its key.
func (m *Machine) scanPeriods(startKey, endKey []byte, visit func(key, row []byte) bool) {
	if frozenColumn, hasFrozen := m.periods.getFrozenColumn(); hasFrozen {
		m.mergeColumns(frozenColumn, m.periods.getActiveColumn(), startKey, endKey, visit)
	} else {
		m.rows.Scan(m.periods.getActiveColumn(), startKey, endKey, visit)
	}
}

// mergeColumns is storage.Range.Scan of two columns. A row of newerColumn hides the frozen row of its key.
func (m *Machine) mergeColumns(frozenColumn, newerColumn storage.Column, startKey, endKey []byte, visit func(key, row []byte) bool) {
	// A visitor must not use the rows, so the two columns take turns. Many scans end after a row or two.
	for batchSize, needsMore := 2, true; needsMore && startKey != nil; batchSize = min(4*batchSize, mergeBatchSize) {
		var frozen []storedRow
		var nextKey []byte
		batchEndKey := endKey
		m.rows.Scan(frozenColumn, startKey, endKey, func(key, row []byte) bool {
			if len(frozen) == batchSize {
				nextKey = bytes.Clone(key)
				batchEndKey = nextKey
				return false
			}
			frozen = append(frozen, storedRow{bytes.Clone(key), bytes.Clone(row)})
			return true
		})
		m.rows.Scan(newerColumn, startKey, batchEndKey, func(key, row []byte) bool {
			for ; needsMore && len(frozen) > 0 && bytes.Compare(frozen[0].key, key) <= 0; frozen = frozen[1:] {
				needsMore = bytes.Equal(frozen[0].key, key) || visit(frozen[0].key, frozen[0].value)
			}
			needsMore = needsMore && visit(key, row)
			return needsMore
		})
		for ; needsMore && len(frozen) > 0; frozen = frozen[1:] {
			needsMore = visit(frozen[0].key, frozen[0].value)
		}
		startKey = nextKey
	}
}

// GetPeriods returns the archive state, in which ActiveBytes is, during period 0, the estimate that
// the previous call started. It returns false if the table is not archived.
func (m *Machine) GetPeriods() (Periods, bool) {
	_, isArchived := m.table.(archivedTable)
	periods := m.periods
	if isArchived && periods.Active == 0 {
		// An estimate can read from disk, so an idle range keeps its last one.
		if count := m.load.operationCount + 1; count != m.estimateOperationCount {
			m.estimateOperationCount = count
			m.host.RunOffLoop(func() { m.rows.EstimateBytesInBackground(&m.estimatedBytes) })
		}
		periods.ActiveBytes = uint64(m.estimatedBytes.Load())
	}
	return periods, isArchived
}
