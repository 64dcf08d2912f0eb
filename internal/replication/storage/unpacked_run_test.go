package storage

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// writeFormat3Runs stores rows, in which an empty value is a tombstone, as storage format 3 does: one
// unpacked run of hot accounts, and one of the whole archive.
func writeFormat3Runs(t *testing.T, engine *Engine, rows map[string]string) {
	writer := engine.newTableWriter()
	writer.options.BlockSize = 4 << 10
	for runID, table := range []keyspace.Table{1: keyspace.TableAccount, 2: keyspace.TableJournal} {
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			if keyspace.GetTable([]byte(key)) == table {
				require.NoError(t, writer.addRow(appendRunKey(nil, uint64(runID), []byte(key)), append([]byte{}, rows[key]...)))
			}
		}
		require.NoError(t, writer.finishFile())
	}
	const emptyFamily = "\x00\x00"
	list := slices.Concat([]byte{2}, []byte{1, 1, 1, 0, 1, 0}, []byte(emptyFamily), []byte{1, 2, 2, 0, 1, 0}, bytes.Repeat([]byte(emptyFamily), 6))
	require.NoError(t, writer.addMetadata([]MetadataWrite{{runListKey, list}}))
	require.NoError(t, engine.ingestFiles(writer.paths))
}

func TestRunsOfStorageFormat3AreReadWithTheirFiltersAndMerged(t *testing.T) {
	const accountCount = 1000
	stored, expected := map[string]string{}, rowModel{}
	for account := range accountCount {
		entryKey, requestKey := getBlockTestKey(account, 5), codec.AppendUint64(keyspace.TableRequest.GetStartKey(), uint64(account))
		for _, key := range [][]byte{entryKey, keyspace.AppendArchiveKey(nil, entryKey), keyspace.AppendArchiveKey(nil, requestKey)} {
			if stored[string(key)] = ""; account%10 > 0 {
				stored[string(key)], expected[string(appendPebbleKey(nil, ColumnData, key))] = fmt.Sprint("\x00\x00", account), fmt.Sprint("\x00", account)
			}
		}
	}
	var readCount atomic.Int64
	files := newReadCountingFS(&readCount)
	engine := openEngine(t, files, true)
	writeFormat3Runs(t, engine, stored)
	require.NoError(t, engine.Close())

	engine = openEngine(t, files, true)
	rows := engine.OpenRange([]byte{1}, []byte{7})
	readCount.Store(0)
	for account := range 10 * accountCount {
		value, _ := rows.Get(ColumnData, getBlockTestKey(account, 5))
		require.Equal(t, expected[string(appendPebbleKey(nil, ColumnData, getBlockTestKey(account, 5)))], string(value))
	}
	require.Less(t, readCount.Load(), int64(2*accountCount))
	for flushIndex := range deterministicMergeFanIn - 1 {
		descending := rowModel{}
		rows.ScanReverse(ColumnData, nil, nil, func(key, value []byte) bool {
			descending[string(appendPebbleKey(nil, ColumnData, key))] = string(value)
			return true
		})
		require.True(t, maps.Equal(expected, descending) && maps.Equal(expected, readAllRows(t, engine)))
		for index, key := range slices.Sorted(maps.Keys(expected)) {
			if index%100 == flushIndex {
				expected[key] = "newer"
				rows.Set(ColumnData, []byte(key[1:]), []byte("newer"))
			}
		}
		flushRanges(t, engine, nil, rows)
		require.NoError(t, engine.Close())
		engine = openEngine(t, files, true)
		rows = engine.OpenRange([]byte{1}, []byte{7})
	}
	require.True(t, maps.Equal(expected, readAllRows(t, engine)))
	require.Equal(t, 3, countRunTables(engine), "one merged run remains in each region")
	require.NoError(t, engine.Close())
}
