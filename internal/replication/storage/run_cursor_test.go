package storage

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func TestScansOfRunsBypassTheBlockCacheAndSurviveClosedReaders(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), false)
	rows := openTable(engine, keyspace.TableAccount)
	flushBlockTestRuns(t, engine, rows)
	// Only Pebble scans in reverse.
	var expected [][2]string
	rows.ScanReverse(ColumnData, nil, nil, func(key, value []byte) bool {
		expected = append(expected, [2]string{string(key), string(value)})
		return true
	})
	slices.Reverse(expected)
	requireRows := func(startIndex, endIndex, closeIndex int) {
		index := startIndex
		rows.Scan(ColumnData, []byte(expected[startIndex][0]), []byte(expected[endIndex][0]), func(key, value []byte) bool {
			require.Equal(t, expected[index], [2]string{string(key), string(value)})
			if index++; index == closeIndex {
				for path := range engine.files.readers.Range {
					engine.files.closeReader(path)
				}
			}
			return true
		})
		require.Equal(t, endIndex, index)
	}
	lastIndex, before := len(expected)-1, engine.database.Metrics().BlockCache
	requireRows(0, lastIndex, 0)
	after := engine.database.Metrics().BlockCache
	require.Equal(t, before.Hits+before.Misses, after.Hits+after.Misses)

	// The entries of account 7 span several blocks.
	largeIndex := slices.IndexFunc(expected, func(row [2]string) bool { return row[0] == string(getBlockTestKey(7, 900)) })
	for startIndex := largeIndex; startIndex < largeIndex+900; startIndex += 7 {
		requireRows(startIndex, min(startIndex+100, lastIndex), 0)
	}
	requireRows(0, lastIndex, lastIndex/2)
	requireRows(1, lastIndex, 0)
	require.NoError(t, engine.Close())
}
