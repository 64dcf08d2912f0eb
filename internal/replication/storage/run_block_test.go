package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

const blockTestAccountCount = 3000

func getBlockTestKey(account int, timestamp uint64) []byte {
	return keyspace.AppendDescending(keyspace.AppendAccountKey(nil, fmt.Sprint("account-", account)), timestamp)
}

// flushBlockTestRuns writes three runs with tombstones, empty values, values that start with a zero byte, and an
// account that spans several blocks. It returns the expected values of each account, newest first.
func flushBlockTestRuns(t *testing.T, engine *Engine, rows *Range) (expected [blockTestAccountCount][]string) {
	for runIndex := range 3 {
		for account := range blockTestAccountCount {
			entryCount := (account + runIndex) % 3
			if account == 7 {
				entryCount = 300
			}
			if runIndex == 2 && account%5 == 0 && len(expected[account]) > 0 {
				rows.Delete(ColumnData, getBlockTestKey(account, uint64(len(expected[account]))))
				expected[account] = expected[account][1:]
				continue
			}
			for range entryCount {
				timestamp := len(expected[account]) + 1
				value := []string{"", "\x00zero", fmt.Sprintf("%0*d", 20+account%200, timestamp)}[(account/3+timestamp)%3]
				rows.Set(ColumnData, getBlockTestKey(account, uint64(timestamp)), []byte(value))
				expected[account] = slices.Insert(expected[account], 0, value)
			}
		}
		flushRanges(t, engine, nil, rows)
	}
	engine.updateResidentTables()
	return expected
}

func requireAccountValues(t *testing.T, rows *Range, expected [blockTestAccountCount][]string) {
	for account, expectedValues := range expected {
		values := []string{}
		rows.ScanPrepended(ColumnData, getBlockTestKey(account, 10_000), getBlockTestKey(account, 0), func(_, value []byte) bool {
			values = append(values, string(value))
			return true
		})
		require.Equal(t, append([]string{}, expectedValues...), values, "account=%d", account)
		for index, expectedValue := range expectedValues {
			value, found := rows.Get(ColumnData, getBlockTestKey(account, uint64(len(expectedValues)-index)))
			require.True(t, found && bytes.Equal(value, []byte(expectedValue)), "account=%d index=%d found=%t value=%q", account, index, found, value)
		}
		_, found := rows.Get(ColumnData, getBlockTestKey(account, uint64(len(expectedValues)+1)))
		require.False(t, found, "account=%d", account)
	}
}

func TestAccountReadsBypassTheBlockCacheUntilTheirReadersAreClosed(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), false)
	rows := openTable(engine, keyspace.TableAccount)
	expected := flushBlockTestRuns(t, engine, rows)
	countCacheLookups := func() int64 {
		before := engine.database.Metrics().BlockCache
		requireAccountValues(t, rows, expected)
		after := engine.database.Metrics().BlockCache
		return after.Hits + after.Misses - before.Hits - before.Misses
	}
	directCount := countCacheLookups()
	for path := range engine.files.readers.Range {
		engine.files.closeReader(path)
	}
	require.Less(t, 4*directCount, countCacheLookups())
	require.NoError(t, engine.Close())
}

func TestRemovalOfARunClosesItsReaders(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), true)
	rows := openTable(engine, keyspace.TableAccount)
	countReaders := func() (readerCount int) {
		for range engine.files.readers.Range {
			readerCount++
		}
		return readerCount
	}
	flushBlockTestRuns(t, engine, rows)
	require.Equal(t, 1, countReaders(), "a merge has replaced the three runs")
	rows.ClearColumn(ColumnData)
	flushRanges(t, engine, nil, rows)
	require.Zero(t, countReaders())
	requireAccountValues(t, rows, [blockTestAccountCount][]string{})
	require.NoError(t, engine.Close())
}

func TestSnapshotOfAccountsBecomesTheNewestRun(t *testing.T) {
	fileSystem := vfs.NewMem()
	source, target := openEngine(t, vfs.NewMem(), false), openEngine(t, fileSystem, false)
	rows := openTable(source, keyspace.TableAccount)
	expected := flushBlockTestRuns(t, source, rows)
	rows.Set(ColumnLock, getBlockTestKey(1, 1), []byte("lock"))
	rows.Set(ColumnRetained, getBlockTestKey(2, 1), []byte("row"))
	outdated := openTable(target, keyspace.TableAccount)
	outdated.Set(ColumnData, getBlockTestKey(1, 5000), []byte("in the base"))
	chunk, _, err := outdated.NewSnapshot().AppendChunk(nil, 1<<20)
	require.NoError(t, err)
	require.NoError(t, target.ReplaceSpans([]Span{{outdated.startKey, outdated.endKey, [][]byte{chunk}}}, nil))

	ingestion := stageSnapshot(t, rows.NewSnapshot(), target, 4<<10)
	outdated.Set(ColumnData, getBlockTestKey(2, 5000), []byte("flushed during the staging"))
	flushRanges(t, target, nil, outdated)
	require.NoError(t, ingestion.Commit(nil))
	installed := openTable(target, keyspace.TableAccount)
	installed.Set(ColumnData, getBlockTestKey(7, uint64(len(expected[7]))), []byte("later"))
	expected[7][0] = "later"
	flushRanges(t, target, nil, installed)
	require.NoError(t, errors.Join(source.Close(), target.Close()))

	target = openEngine(t, fileSystem, false)
	installed = openTable(target, keyspace.TableAccount)
	_, hasLock := installed.Get(ColumnLock, getBlockTestKey(1, 1))
	_, hasRow := installed.Get(ColumnRetained, getBlockTestKey(2, 1))
	require.True(t, hasLock && hasRow)
	stored := target.newView()
	for _, column := range dataColumns {
		require.False(t, stored.mayHaveBaseRow(column, getBlockTestKey(1, 1)), "column=%d", column)
	}
	stored.closeView()
	requireAccountValues(t, installed, expected)
	require.NoError(t, target.Close())
}
