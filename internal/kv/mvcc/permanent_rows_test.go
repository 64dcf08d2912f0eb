package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/replication/storage"
)

func TestRowsOfAPeriodArePermanentUntilItsPurge(t *testing.T) {
	f, table := newFixture(t), keyspace.TableRequest
	older, startKey := newFixture(t).GetMachine(requestKey), table.GetStartKey()
	isPermanent := func(column storage.Column) bool {
		return older.SelectPermanentRows(f.GetMachine(requestKey).Save())(column, requestKey)
	}
	for period := range uint64(2) {
		periodID := 10 * (period + 1)
		f.requireStatus(mvcc.StatusOK, startKey, mvcc.AppendFreezePeriod(nil, startKey, period, periodID))
		require.Equal(t, period == 0, isPermanent(storage.ColumnData))
		f.requireStatus(mvcc.StatusOK, startKey, mvcc.AppendAdvanceCursor(nil, startKey, table.GetEndKey(), periodID))
		f.requireStatus(mvcc.StatusOK, startKey, mvcc.AppendPurgePeriod(nil, startKey, periodID, periodID))
		require.False(t, isPermanent(storage.ColumnData))
	}
	require.True(t, f.GetMachine(getEvidenceKey(1)).SelectPermanentRows(nil)(storage.ColumnData, getEvidenceKey(1)))
	indexKey := f.Split(keyspace.AppendIndexKey(nil, nil))
	require.False(t, f.GetMachine(indexKey).SelectPermanentRows(nil)(storage.ColumnData, indexKey))
}
