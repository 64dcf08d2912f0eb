package txn

import (
	"bytes"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// CellWrite changes a cell by compare-and-set. If the cell is locked or has changed, the transaction ends
// with OutcomeConflict. A refusal is stored only while the cell is as expected.
type CellWrite struct {
	ID keyspace.CellID
	// Timeout, unless it is zero, creates the cell of the transaction's own record, which is due that long
	// after the start timestamp. ID and AbsenceBound are then unused.
	Timeout time.Duration
	mvcc.CellWrite
}

// GetID returns the cell that the attempt with startTimestamp writes.
func (w *CellWrite) GetID(startTimestamp uint64) keyspace.CellID {
	if w.Timeout == 0 {
		return w.ID
	}
	return keyspace.CellID{DueTimestamp: startTimestamp + uint64(w.Timeout), RecordID: startTimestamp}
}

func (w *CellWrite) appendPrewrite(buffer, key []byte, holder *attempt) []byte {
	write := w.CellWrite
	if w.Timeout != 0 {
		write.AbsenceBound = holder.identity.StartTimestamp
	}
	return mvcc.AppendPrewriteCell(buffer, key, &holder.identity, &write)
}

// CellRow is a cell with its ID.
type CellRow struct {
	ID keyspace.CellID
	mvcc.Cell
	// AbsenceBound is, if ReadCell has found no cell, that of a CellWrite.
	AbsenceBound uint64
}

// ReadCell reads the latest version of a cell, after its present lock is resolved.
func (c *Reader) ReadCell(id keyspace.CellID, deadline time.Duration, done func(CellRow, error)) {
	key, row := keyspace.AppendCellKey(make([]byte, 0, keyspace.CellKeySize), id), CellRow{ID: id}
	finishRead := func(answer reply) {
		if answer.status == mvcc.StatusOK {
			row.Cell, answer.err = mvcc.DecodeCell(bytes.Clone(answer.payload))
			c.outcomes.rememberRead(key, row.CommitTimestamp)
		}
		done(row, answer.err)
	}
	c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadCell(newOperationBuffer(key), key), func(answer reply) {
		var purgedID uint64
		if answer.status == mvcc.StatusNotFound {
			purgedID, row.AbsenceBound, answer.err = mvcc.DecodeCellAbsence(answer.payload)
		}
		if answer.err != nil || purgedID == 0 {
			finishRead(answer)
			return
		}
		coldKey := keyspace.AppendArchiveKey(nil, key)
		readArchive(c.options.Sender, deadline, coldKey, mvcc.AppendReadCell(nil, coldKey), purgedID, finishRead)
	})
}

// decodeCellRow yields the zero Cell for a locked key.
func decodeCellRow(key, row []byte) (decoded CellRow, err error) {
	id, isValid := keyspace.ParseCellKey(key)
	if decoded.ID = id; !isValid {
		return decoded, codec.ErrMalformed
	}
	if len(row) > 0 {
		decoded.Cell, err = mvcc.DecodeCell(bytes.Clone(row))
	}
	return decoded, err
}

// ScanCells reads a page of all cells. It has each one that was written by scan.Timestamp, in that version
// or a later one. scan.StartKey and scan.EndKey must be nil at first.
func (c *Reader) ScanCells(scan Scan, deadline time.Duration, done func(Page[CellRow], error)) {
	if len(scan.StartKey) < 2 {
		scan.StartKey = keyspace.AppendCellBound(nil, 0, 0)
	}
	shard, endKey := keyspace.GetCellShard(scan.StartKey)
	scan.EndKey = endKey
	scanPage(c, mvcc.ScanCells, scan, deadline, decodeCellRow, func(page Page[CellRow], err error) {
		if err == nil && page.Next == nil && shard+1 < keyspace.CellShardCount {
			scan.StartKey, page.Next = keyspace.AppendCellBound(nil, shard+1, 0), &scan
		}
		done(page, err)
	})
}

// ScanOpenCells reads a page of the open cells in a span of one shard. It waits for no lock, and yields the
// zero Cell for each locked one.
func (c *Reader) ScanOpenCells(scan Scan, deadline time.Duration, done func(Page[CellRow], error)) {
	scanPage(c, mvcc.ScanOpenCells, scan, deadline, decodeCellRow, done)
}
