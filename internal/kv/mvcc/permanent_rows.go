package mvcc

import (
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// SelectPermanentRows implements multiraft.RowKeeper. Outside a recovery, only a purge, the end of a cell and the indexer delete rows.
func (m *Machine) SelectPermanentRows(newerState []byte) func(storage.Column, []byte) bool {
	if _, isArchived := m.table.(archivedTable); !isArchived {
		_, isIndex := m.table.(*indexTable)
		return func(storage.Column, []byte) bool { return !isIndex }
	}
	newer := Machine{span: m.span}
	_, archiveState, _ := newer.readState(newerState)
	newer.restoreArchiveState(archiveState, nil)
	isKept := map[storage.Column]bool{}
	for period := max(m.periods.PurgedCount, newer.periods.PurgedCount); period <= m.periods.Active; period++ {
		isKept[getPeriodColumn(period)] = true
	}
	return func(column storage.Column, key []byte) bool {
		return isKept[column] || column == storage.ColumnRetained && !keyspace.IsInCellShard(key)
	}
}
