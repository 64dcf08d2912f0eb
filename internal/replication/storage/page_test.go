package storage

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

func openArchive(engine *Engine) *Range {
	return engine.OpenRange(keyspace.GetArchiveStartKey(), keyspace.TableJournal.GetEndKey())
}

func TestDamageCoversEachRowOfTheExcisedPages(t *testing.T) {
	f, expected := damageFixture{files: vfs.NewCrashableMem()}, rowModel{}
	engine := f.openEngine(t)
	rows := openTable(engine, keyspace.TableRequest)
	setRandomRows(rows, expected, rand.NewChaCha8([32]byte{}), 1000)
	flushRanges(t, engine, nil, rows)
	f.flipBit(t, listRuns(engine, keyspace.TableRequest)[0].tables[0].path, 30_000)
	scrubTables(engine)
	damage, err := engine.LocateDamage()
	require.NoError(t, err)
	maps.DeleteFunc(expected, func(key, _ string) bool { return damage.Overlaps([]byte(key[1:]), []byte(key[1:]+"\x00")) })
	require.InDelta(t, 800, len(expected), 50, "the damaged page and its two neighbours have about 200 rows")
	isDone, err := engine.ExciseDamage(damage)
	require.True(t, isDone && err == nil, "error=%v", err)
	require.NoError(t, engine.Close())

	engine = f.openEngine(t)
	require.Len(t, listRuns(engine, keyspace.TableRequest)[0].tables, 2)
	require.True(t, maps.Equal(expected, readAllRows(t, engine)))
	require.NoError(t, engine.Close())
}

func TestRowsAreFoundAfterACompactionHasRewrittenTheirPages(t *testing.T) {
	files, expected := vfs.NewMem(), rowModel{}
	engine := openEngine(t, files, true)
	rows := openTable(engine, keyspace.TableRequest)
	setRandomRows(rows, expected, rand.NewChaCha8([32]byte{}), 1000)
	flushRanges(t, engine, nil, rows)
	flushedPath := listRuns(engine, keyspace.TableRequest)[0].tables[0].path
	require.NoError(t, engine.ingestMerged(nil))
	requireRows := func() {
		for key, expectedValue := range expected {
			value, _ := rows.Get(ColumnData, []byte(key[1:]))
			require.Equal(t, expectedValue, string(value))
		}
	}
	for range 2 {
		require.NoError(t, engine.Close())
		engine = openEngine(t, files, true)
		rows = openTable(engine, keyspace.TableRequest)
		requireRows()
		require.NoError(t, engine.database.Compact(context.Background(), []byte{0}, []byte{0xff}, false))
		requireRows()
	}
	rewritten := listRuns(engine, keyspace.TableRequest)[0].tables[0]
	require.NotEqual(t, flushedPath, rewritten.path)
	require.NotNil(t, rewritten.resident.Load())
	require.NoError(t, engine.Close())
}

func TestScanOfAnAccountReadsOnlyTheRunsThatItReaches(t *testing.T) {
	const accountCount = 300
	getKey := func(account int, timestamp uint64) []byte {
		return keyspace.AppendArchiveKey(nil, getBlockTestKey(account, timestamp))
	}
	var readCount atomic.Int64
	files := newReadCountingFS(&readCount)
	engine := openEngine(t, files, true)
	for timestamp := range uint64(3) {
		rows := openArchive(engine)
		for account := range accountCount {
			rows.Set(ColumnData, getKey(account, timestamp+1), []byte{byte(timestamp + 1)})
		}
		if timestamp == 0 {
			require.NoError(t, stageSnapshot(t, rows.NewSnapshot(), engine, 1<<20).Commit(nil))
		} else {
			flushRanges(t, engine, nil, rows)
		}
	}
	require.NoError(t, engine.Close())

	engine = openEngine(t, files, true)
	rows := openArchive(engine)
	for _, expected := range []string{"\x03", "\x03\x02", "\x02", "\x03\x02\x01"} {
		var values []byte
		readCount.Store(0)
		rows.Scan(ColumnData, getKey(7, uint64(expected[0])), getKey(7, 0), func(_, value []byte) bool {
			values = append(values, value...)
			return len(values) < len(expected)
		})
		require.Equal(t, expected, string(values))
		if readsBase := slices.Contains(values, 1); !readsBase {
			require.EqualValues(t, len(expected), readCount.Load())
		}
	}
	require.NoError(t, engine.Close())
}

func TestDecodePagesRejectsInvalidRows(t *testing.T) {
	encodePage := func(value []byte, keys ...string) []byte {
		var encoder PageEncoder
		for _, key := range keys {
			encoder.AddRow([]byte(key), value)
		}
		return encoder.FinishPages()
	}
	const first, second = "\x06\xff1", "\x06\xff2"
	valid, isValidRow := []byte("valid"), func(_, value []byte) bool { return string(value) != "invalid" }
	require.NotNil(t, DecodePages(slices.Concat(encodePage(valid, first), encodePage(valid, second)), isValidRow))
	for name, encoded := range map[string][]byte{
		"descending rows":  encodePage(valid, second, first),
		"repeated row":     slices.Concat(encodePage(valid, first), encodePage(valid, first)),
		"hot key":          encodePage(valid, "\x05"),
		"tombstone":        encodePage(nil, first),
		"invalid value":    encodePage([]byte("invalid"), first),
		"truncated":        encodePage(valid, first)[:5],
		"page has no rows": codec.AppendBytes(nil, []byte{0}),
	} {
		require.Nil(t, DecodePages(encoded, isValidRow), name)
	}
}

func TestScansOfAFrozenColumnAndItsFlushShareOneSort(t *testing.T) {
	engine, expected, random := openEngine(t, vfs.NewMem(), false), rowModel{}, rand.NewChaCha8([32]byte{})
	rows := openTable(engine, keyspace.TableRequest)
	setRandomRows(rows, expected, random, 1)
	rows.NewFrozenSnapshot(ColumnData, nil, nil).Close()
	setRandomRows(rows, expected, random, 10_000)
	var scans sync.WaitGroup
	var scanned [3]rowModel
	for index := range scanned {
		frozen := rows.NewFrozenSnapshot(ColumnData, nil, nil)
		require.Same(t, rows.columns[ColumnData].active.sharedView, frozen.columns[ColumnData].active)
		scanned[index] = rowModel{}
		scans.Go(func() {
			frozen.Scan(func(key, value []byte) bool {
				scanned[index][string(appendPebbleKey(nil, ColumnData, key))] = string(value)
				return true
			})
		})
	}
	require.False(t, rows.columns[ColumnData].active.isOrdered())
	flushRanges(t, engine, nil, rows)
	scans.Wait()
	for _, actual := range append(scanned[:], readAllRows(t, engine)) {
		require.True(t, maps.Equal(expected, actual))
	}
	require.NoError(t, engine.Close())
}
