package storage

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// writeFormat3Runs stores rows, in which an empty value is a tombstone, as storage format 3 does: one
// unpacked run of hot accounts, and one of the whole archive. olderMasks precede the latter, so they hide no row.
func writeFormat3Runs(t *testing.T, engine *Engine, rows map[string]string, olderMasks ...keyInterval) {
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
	if len(olderMasks) > 0 {
		require.NoError(t, writer.addRow(appendRunKey(nil, 3, keyspace.AppendArchiveKey(nil, []byte{byte(keyspace.TableAccount), 0})), []byte{}))
		require.NoError(t, writer.finishFile())
	}
	const emptyFamily = "\x00\x00"
	masks := codec.AppendUvarint(nil, len(olderMasks))
	for _, masked := range olderMasks {
		masks = codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(masks, masked.start), masked.end), 1)
	}
	// An older run keeps the masks in the list. Its tier excludes it from merges.
	archiveRuns := []byte{1, 2, 2, 0, 1}
	if len(olderMasks) > 0 {
		archiveRuns = []byte{2, 2, 2, 0, 1, 3, 1, 1, 1}
	}
	list := slices.Concat([]byte{3}, []byte{1, 1, 1, 0, 1, 0}, []byte(emptyFamily), archiveRuns, masks, bytes.Repeat([]byte(emptyFamily), 6))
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

// Storage format 3 has one list of masks for the whole archive, so a mask of archived accounts can start or end among the requests.
func TestMasksOfStorageFormat3HideNoRowOfAnotherRegion(t *testing.T) {
	getArchiveKey := func(table keyspace.Table, hashByte byte) []byte {
		return keyspace.AppendArchiveKey(nil, []byte{byte(table), hashByte})
	}
	for name, masked := range map[string]keyInterval{
		"EndsAmongRequests":   {getArchiveKey(keyspace.TableAccount, 1), keyspace.TableJournal.GetEndKey()},
		"StartsAmongRequests": {getArchiveKey(keyspace.TableRequest, 0xf0), keyspace.TableJournal.GetEndKey()},
	} {
		t.Run(name, func(t *testing.T) {
			stored, expected := map[string]string{}, rowModel{}
			for _, key := range [][]byte{getArchiveKey(keyspace.TableAccount, 2), getArchiveKey(keyspace.TableRequest, 2)} {
				stored[string(key)], expected[string(appendPebbleKey(nil, ColumnData, key))] = "old", "old"
			}
			files := vfs.NewMem()
			engine := openEngine(t, files, true)
			writeFormat3Runs(t, engine, stored, masked)
			require.NoError(t, engine.Close())
			// The runs of archived accounts merge, while those of archived requests still include the run of format 3.
			for flushIndex := range byte(deterministicMergeFanIn) {
				engine = openEngine(t, files, true)
				rows, keys := engine.OpenRange([]byte{1}, []byte{7}), [][]byte{getArchiveKey(keyspace.TableAccount, 3+flushIndex)}
				if flushIndex == 0 {
					keys = append(keys, getArchiveKey(keyspace.TableRequest, 3))
				}
				for _, key := range keys {
					rows.Set(ColumnData, key, []byte("new"))
					expected[string(appendPebbleKey(nil, ColumnData, key))] = "new"
				}
				flushRanges(t, engine, nil, rows)
				for key, expectedValue := range expected {
					value, _ := rows.Get(ColumnData, []byte(key[1:]))
					assert.Equal(t, expectedValue, string(value), "lookup of key=%x after flush_index=%d", key, flushIndex)
				}
				assert.Equal(t, expected, readAllRows(t, engine), "scan after flush_index=%d", flushIndex)
				require.NoError(t, engine.Close())
			}
		})
	}
}
