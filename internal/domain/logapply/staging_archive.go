package logapply

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// DetachRead implements multiraft.Host.
func (t *stagedTable) DetachRead(_ multiraft.ReadTicket, read multiraft.DetachedRead) {
	defer read.Rows.Close()
	t.detachedResult = read.Compute()
}

// execute returns the payload of a write that must succeed.
func (t *stagedTable) execute(operation []byte) ([]byte, error) {
	return cutSuccess(operation, t.machine.Apply(operation, nil))
}

func cutSuccess(operation, result []byte) ([]byte, error) {
	status, payload := mvcc.CutStatus(result)
	if status != mvcc.StatusOK {
		return nil, fmt.Errorf("operation %.48x has status=%d", operation, status)
	}
	return payload, nil
}

// ArchiveHistory runs one archive pass on each hot table above rangeBytes. Ranges never merge, so history that
// was divided among hot ranges would leave them behind for good. bound must be at least all staged timestamps.
func (s *Staging) ArchiveHistory(ctx context.Context, rangeBytes int, bound uint64) error {
	return s.ArchiveTables(ctx, bound, func(_ []byte, activeBytes uint64) bool { return activeBytes > uint64(rangeBytes) })
}

// ArchiveTables runs one archive pass on each hot table that isSelected.
func (s *Staging) ArchiveTables(ctx context.Context, bound uint64, isSelected func(startKey []byte, activeBytes uint64) bool) error {
	for _, table := range s.tables {
		periods, isHot := table.machine.GetPeriods()
		if isHot && periods.Active == 0 {
			periods.ActiveBytes = uint64(table.rows.EstimateBytes()) // The machine has only started its estimate.
		}
		if isHot && isSelected(table.descriptor.StartKey, periods.ActiveBytes) {
			if err := s.archiveTable(ctx, table, bound); err != nil {
				return fmt.Errorf("archive table=%s: %w", table.getTable(), err)
			}
			table.isArchived = true
		}
	}
	return nil
}

// archiveTable freezes the active period at bound, which is therefore its ID.
func (s *Staging) archiveTable(ctx context.Context, hot *stagedTable, bound uint64) error {
	startKey := hot.descriptor.StartKey
	periods, _ := hot.machine.GetPeriods()
	_, err := hot.execute(mvcc.AppendFreezePeriod(nil, startKey, periods.Active, bound))
	for cursor := startKey; err == nil && !bytes.Equal(cursor, hot.descriptor.EndKey); {
		if cursor, err = s.archivePage(hot, bound, cursor); err == nil {
			err = cmp.Or(s.flushFullBuffers(), ctx.Err())
		}
	}
	if err == nil {
		_, err = hot.execute(mvcc.AppendPurgePeriod(nil, startKey, bound, bound))
	}
	return err
}

// archivePage returns the key at which the next page starts.
func (s *Staging) archivePage(hot *stagedTable, periodID uint64, startKey []byte) ([]byte, error) {
	read := mvcc.AppendReadFrozenRows(nil, startKey, hot.descriptor.EndKey, periodID, mvcc.MaxScannedRowCount)
	result := hot.machine.Read(read, nil, multiraft.ReadTicket{})
	if len(result) == 0 {
		result = hot.detachedResult
	}
	payload, err := cutSuccess(read, result)
	if err != nil {
		return nil, err
	}
	rows, endKey, err := mvcc.ListRows(payload)
	if len(endKey) == 0 {
		endKey = hot.descriptor.EndKey
	}
	if err == nil {
		// The new cluster starts above periodID, which is therefore the watermark too.
		_, err = s.archive.execute(mvcc.AppendArchivePages(nil, keyspace.AppendArchiveKey(nil, startKey), keyspace.AppendArchiveKey(nil, endKey), periodID, 0, periodID, rows))
	}
	if err == nil {
		_, err = hot.execute(mvcc.AppendAdvanceCursor(nil, startKey, endKey, periodID))
	}
	return endKey, err
}
