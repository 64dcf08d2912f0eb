package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func TestEstimateMedianKeyNeedsManySSTables(t *testing.T) {
	for _, table := range []keyspace.Table{keyspace.TableEvidence, keyspace.TableRequest} {
		engine, random := openEngine(t, vfs.NewMem(), false), rand.NewChaCha8([32]byte{})
		rows := openTable(engine, table)
		const flushCount = minEstimateKeyCount + 4
		for flushIndex := range byte(flushCount) {
			if flushIndex == minEstimateKeyCount/2 {
				require.Nil(t, engine.EstimateMedianKey(table.GetStartKey(), table.GetEndKey()))
			}
			for rowIndex := range byte(100) {
				value := make([]byte, 1000)
				_, _ = random.Read(value)
				rows.Set(ColumnData, append(table.GetStartKey(), flushIndex, rowIndex), value)
			}
			flushRanges(t, engine, nil, rows)
		}
		median := engine.EstimateMedianKey(table.GetStartKey(), table.GetEndKey())
		require.Len(t, median, 3, "table=%d", table)
		require.InDelta(t, flushCount/2, median[1], 1)
		require.NoError(t, engine.Close())
	}
}
