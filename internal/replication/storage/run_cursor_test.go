package storage

import (
	"bytes"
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

func TestArchivedAccountsAreReadFromMergedRunsWithoutTheBlockCache(t *testing.T) {
	// The runs of these flushes are in the tiers 0, 1 and 2, and the last tier has no Bloom filters.
	const flushCount, accountCount = 13, 200
	engine := openEngine(t, vfs.NewMem(), true)
	rows := engine.OpenRange(keyspace.GetArchiveStartKey(), keyspace.TableJournal.GetEndKey())
	getEntryKey := func(account int, timestamp uint64) []byte {
		return keyspace.AppendArchiveKey(nil, getBlockTestKey(account, timestamp))
	}
	var expected [accountCount][]byte
	for flushIndex := range flushCount {
		for account := range accountCount {
			if account%(flushIndex+2) == 0 {
				rows.Set(ColumnData, getEntryKey(account, uint64(flushIndex+1)), bytes.Repeat([]byte{byte(flushIndex + 1)}, 200))
				expected[account] = slices.Insert(expected[account], 0, byte(flushIndex+1))
			}
		}
		flushRanges(t, engine, nil, rows)
	}
	require.Len(t, engine.runs.Load().families[ColumnData][archivedAccountRegion].runs, 3)
	countCacheLookups := func() int64 {
		before := engine.database.Metrics().BlockCache
		for account := range accountCount {
			var values []byte
			rows.Scan(ColumnData, getEntryKey(account, flushCount), getEntryKey(account, 0), func(_, value []byte) bool {
				values = append(values, value[0])
				return true
			})
			require.Equal(t, expected[account], values, "account=%d", account)
		}
		after := engine.database.Metrics().BlockCache
		return after.Hits + after.Misses - before.Hits - before.Misses
	}
	require.Zero(t, countCacheLookups())
	engine.LimitRunFilters(0)
	engine.updateResidentTables()
	require.Positive(t, countCacheLookups())
	require.NoError(t, engine.Close())
}

func TestMergedRunsOfArchivedRequestsLeaveMemoryFirst(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), true)
	rows := engine.OpenRange(keyspace.GetArchiveStartKey(), keyspace.TableJournal.GetEndKey())
	var keys [][]byte
	for index := range byte(deterministicMergeFanIn) {
		keys = append(keys, keyspace.AppendArchiveKey(nil, append(keyspace.TableRequest.GetStartKey(), index)))
		rows.Set(ColumnData, keys[index], []byte{1})
		rows.Set(ColumnData, keyspace.AppendArchiveKey(nil, getBlockTestKey(1, uint64(index))), []byte{1})
		flushRanges(t, engine, nil, rows)
	}
	families := &engine.runs.Load().families[ColumnData]
	accounts, requests := families[archivedAccountRegion].runs[0].tables[0], families[archivedRequestRegion].runs[0].tables[0]
	require.NotNil(t, requests.resident.Load())
	engine.LimitRunFilters(int64(indexEntryBytes + len(accounts.resident.Load().filter)))
	engine.updateResidentTables()
	require.NotEmpty(t, accounts.resident.Load().filter)
	require.Nil(t, requests.resident.Load())
	var scannedKeys [][]byte
	rows.Scan(ColumnData, keys[0], nil, func(key, _ []byte) bool {
		scannedKeys = append(scannedKeys, bytes.Clone(key))
		return true
	})
	require.Equal(t, keys, scannedKeys)
	for _, key := range keys {
		_, found := rows.Get(ColumnData, key)
		require.True(t, found, "key=%x", key)
	}
	require.NoError(t, engine.Close())
}
