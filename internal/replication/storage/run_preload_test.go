package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func listAccountKeys(count int) (keys [][]byte) {
	for index := range count {
		keys = append(keys, slices.Clip(keyspace.AppendAccountKey(nil, fmt.Sprint("account-", index))))
	}
	return keys
}

func TestPreloadedAccountsAreReadWithoutTheDisk(t *testing.T) {
	readCount := 0
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount++
		}
		return nil
	}))
	engine := openEngine(t, fileSystem, true)
	rows, keys := openTable(engine, keyspace.TableAccount), listAccountKeys(3000)
	for timestamp := range uint64(2) {
		for index, key := range keys {
			if rows.Set(ColumnRetained, key, fmt.Append(nil, "row ", timestamp)); uint64(index%4) == timestamp {
				rows.Set(ColumnOdd, keyspace.AppendDescending(key, timestamp+1), fmt.Append(nil, "entry ", timestamp))
			}
		}
		flushRanges(t, engine, nil, rows)
	}
	readNewest := func(key []byte) (newest string) {
		rows.ScanPrepended(ColumnOdd, keyspace.AppendDescending(key, 9), keyspace.AppendDescending(key, 0), func(_, value []byte) bool {
			newest = string(value)
			return false
		})
		if newest == "" {
			value, _ := rows.Get(ColumnRetained, key)
			newest = string(value)
		}
		return newest
	}
	laterReadCount := 0
	for batch := range slices.Chunk(keys, 4) {
		rows.PreloadAccounts(batch)
		readCount = 0
		for index, expected := range []string{"entry 0", "entry 1", "row 1", "row 1"} {
			require.Equal(t, expected, readNewest(batch[index]))
		}
		laterReadCount += readCount
	}
	require.Less(t, laterReadCount, len(keys)/50, "only the accounts at the ends of blocks need Pebble")

	rows.PreloadAccounts(keys[:3])
	rows.ClearColumn(ColumnOdd)
	rows.Set(ColumnRetained, keys[2], []byte("later"))
	for range 2 {
		require.Equal(t, []string{"row 1", "row 1", "later"}, []string{readNewest(keys[0]), readNewest(keys[1]), readNewest(keys[2])})
		flushRanges(t, engine, nil, rows)
	}
	require.NoError(t, engine.Close())
}

func TestPreloadChangesNoResult(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), false)
	rows := openTable(engine, keyspace.TableAccount)
	expected := flushBlockTestRuns(t, engine, rows)
	rows.PreloadAccounts(listAccountKeys(blockTestAccountCount + 100))
	requireAccountValues(t, rows, expected)
	for account, values := range expected {
		var older []string
		rows.ScanPrepended(ColumnData, getBlockTestKey(account, 1), getBlockTestKey(account, 0), func(_, value []byte) bool {
			older = append(older, string(value))
			return true
		})
		require.ElementsMatch(t, values[max(0, len(values)-1):], older, "account=%d", account)
	}
	require.NoError(t, engine.Close())
}
