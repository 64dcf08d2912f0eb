package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
)

func flushRanges(t testing.TB, engine *Engine, metadata []MetadataWrite, ranges ...*Range) {
	flush := engine.BeginFlush(ranges, metadata)
	require.NoError(t, flush.Write())
	flush.Finish()
}

// fillRange writes rowCount rows with ascending keys to both columns, and records them in rows.
func fillRange(target *Range, rows rowModel, rowCount int, value string) {
	for index := range rowCount {
		key, column := binary.BigEndian.AppendUint32(bytes.Clone(target.startKey), uint32(index)), ColumnData
		if index%100 == 99 {
			column = ColumnLock
		}
		target.Set(column, key, []byte(value))
		rows[string(appendPebbleKey(nil, column, key))] = value
	}
}

func listFiles(t *testing.T, fileSystem vfs.FS, directory, suffix string) []string {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func TestBufferOrdersManyKeys(t *testing.T) {
	random, rows, expected := rand.New(rand.NewPCG(1, 0)), &buffer{}, map[string]string{}
	for index := range 60_000 {
		key := fmt.Sprintf("%0*d", 1+random.IntN(12), random.IntN(5000))
		expected[key] = fmt.Sprint(index)
		rows.putRow([]byte(key), []byte(expected[key]), false)
		if index%1000 == 0 { // The indexes catch up both by insertion and by rebuilding.
			rows.seekCursor(nil, false)
			rows.getValue(nil)
		}
	}
	keys := slices.Sorted(maps.Keys(expected))
	require.Len(t, rows.sortItems(), len(keys))
	forward, backward := rows.seekCursor(nil, false), rows.seekCursor([]byte("x"), true)
	for index, expectedKey := range keys {
		key, _ := forward.readRow()
		require.Equal(t, expectedKey, string(key))
		value, _ := rows.getValue(key)
		require.Equal(t, expected[expectedKey], string(value))
		key, _ = backward.readRow()
		require.Equal(t, keys[len(keys)-1-index], string(key))
		forward.advanceItem(false)
		backward.advanceItem(true)
	}
	require.False(t, forward.isValid() || backward.isValid())
}

func TestWritesAreAtomicAtEveryCrashPoint(t *testing.T) {
	memory, random := newCrashableFS(), rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var clones []*vfs.MemFS
	engine := openEngine(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			clones = append(clones, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	})), true)
	checkAtomicity := func(before, after rowModel) {
		clones = append(clones, memory.CrashClone(vfs.CrashCloneCfg{}))
		for index, clone := range clones {
			recovered := openEngine(t, clone, true)
			rows := readAllRows(t, recovered)
			require.True(t, maps.Equal(rows, after) || index < len(clones)-1 && maps.Equal(rows, before), "crash point=%d", index)
			require.Empty(t, listFiles(t, clone, "store/rows/staging", ""))
			require.NoError(t, recovered.Close())
		}
		clones = nil
	}
	checkAtomicity(rowModel{}, rowModel{})

	large, small, flushed := engine.OpenRange([]byte{1}, []byte{2}), engine.OpenRange([]byte{2}, []byte{3}), rowModel{}
	fillRange(large, flushed, 3, "old")
	snapshot, restored := large.NewSnapshot(), maps.Clone(flushed)
	fillRange(large, flushed, 120, strings.Repeat("v", separateFileBytes/100))
	fillRange(small, flushed, 120, "small")
	metadata := []MetadataWrite{{Key: []byte("applied"), Value: []byte("1")}}
	flushed.applyMetadata(metadata)
	flushRanges(t, engine, metadata, large, small)
	checkAtomicity(rowModel{}, flushed)

	restored.replaceSpan(flushed, small.startKey, small.endKey)
	require.NoError(t, stageSnapshot(t, snapshot, engine, 10).Commit([]MetadataWrite{{Key: []byte("applied")}}))
	checkAtomicity(flushed, restored)
	require.NoError(t, engine.Compact())
	checkAtomicity(restored, restored)
	require.NoError(t, engine.Close())
}

func TestSnapshotOfSeveralFilesReplacesSpan(t *testing.T) {
	source, target := openEngine(t, vfs.NewMem(), false), openEngine(t, vfs.NewMem(), false)
	expected, sourceRange := rowModel{}, source.OpenRange([]byte{1}, []byte{2})
	fillRange(sourceRange, expected, 2500, strings.Repeat("v", targetFileBytes/1000))
	flushRanges(t, source, nil, sourceRange)
	stale, neighbor := target.OpenRange([]byte{1}, []byte{2}), target.OpenRange([]byte{2}, []byte{3})
	for index := range uint32(3000) {
		stale.Set(ColumnData, append(binary.BigEndian.AppendUint32([]byte{1}, index), 0), []byte("stale"))
	}
	fillRange(neighbor, expected, 200, "neighbor")
	flushRanges(t, target, nil, stale, neighbor)

	ingestion := stageSnapshot(t, sourceRange.NewSnapshot(), target, 1<<20)
	require.Len(t, ingestion.writer.paths, 4)
	require.NoError(t, ingestion.Commit(nil))
	require.True(t, maps.Equal(expected, readAllRows(t, target)))
	require.Greater(t, target.EstimateBytes([]byte{1}, []byte{2}), target.EstimateBytes([]byte{2}, []byte{3}))
	require.NoError(t, errors.Join(source.Close(), target.Close()))
}

func TestReplaceSpansKeepsRowsBetweenSpans(t *testing.T) {
	source, target := openEngine(t, vfs.NewMem(), false), openEngine(t, vfs.NewMem(), false)
	expected, sourceRows := rowModel{}, rowModel{}
	var spans []Span
	for _, prefix := range []byte{3, 2, 1} {
		stale := target.OpenRange([]byte{prefix}, []byte{prefix + 1})
		fillRange(stale, expected, 50, "stale")
		flushRanges(t, target, nil, stale)
		if prefix == 2 {
			continue
		}
		rows, span := source.OpenRange(stale.startKey, stale.endKey), Span{StartKey: stale.startKey, EndKey: stale.endKey}
		fillRange(rows, sourceRows, 20, "new")
		for snapshot, isLast := rows.NewSnapshot(), false; !isLast; {
			chunk, isLastChunk, err := snapshot.AppendChunk(nil, 100)
			require.NoError(t, err)
			span.Chunks, isLast = append(span.Chunks, chunk), isLastChunk
		}
		expected.replaceSpan(sourceRows, span.StartKey, span.EndKey)
		spans = append(spans, span)
	}
	require.NoError(t, target.ReplaceSpans(spans, nil))
	require.Equal(t, expected, readAllRows(t, target))
	require.NoError(t, errors.Join(source.Close(), target.Close()))
}

func TestIngestionRejectsInvalidChunks(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := openEngine(t, fileSystem, true)
	encodeRow := func(column Column, key string) string {
		return string(codec.AppendBytes(codec.AppendBytes([]byte{byte(column)}, key), "value"))
	}
	valid := "\x01" + encodeRow(ColumnData, "c")
	for name, chunk := range map[string]string{
		"unknown version":  "\x02",
		"truncated row":    valid[:len(valid)-1],
		"duplicate key":    valid + encodeRow(ColumnData, "c"),
		"key below span":   valid + encodeRow(ColumnLock, "a"),
		"key above span":   valid + encodeRow(ColumnData, "x"),
		"metadata column":  valid + encodeRow(columnMetadata, "d"),
		"columns reversed": valid + encodeRow(ColumnLock, "c") + encodeRow(ColumnData, "d"),
	} {
		ingestion := engine.NewIngestion([]byte("b"), []byte("x"))
		require.Error(t, ingestion.AddChunk([]byte(chunk)), name)
		require.Error(t, ingestion.Commit(nil), name)
		require.Error(t, engine.ReplaceSpans([]Span{{StartKey: []byte("b"), EndKey: []byte("x"), Chunks: [][]byte{[]byte(chunk)}}}, nil), name)
		require.Empty(t, listFiles(t, fileSystem, "store/rows/staging", ""), name)
	}
	require.Empty(t, readAllRows(t, engine))
	require.NoError(t, engine.Close())
}

func TestFindMedianKey(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), true)
	rows := engine.OpenRange([]byte("a"), []byte("z"))
	for _, step := range []struct {
		key        string
		valueBytes int
		expected   string
	}{{"b", 1, ""}, {"c", 100, "c"}, {"d", 1, "d"}, {"a", 1000, "b"}} {
		rows.Set(ColumnData, []byte(step.key), make([]byte, step.valueBytes))
		median, err := rows.NewSnapshot().FindMedianKey()
		require.NoError(t, err)
		require.Equal(t, step.expected, string(median))
	}
	require.NoError(t, engine.Close())
}

func TestShortLivedRowsNeverReachPebble(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := openEngine(t, fileSystem, true)
	rows := engine.OpenRange([]byte("a"), []byte("z"))
	rows.Set(ColumnLock, []byte("b"), []byte("lock"))
	rows.Delete(ColumnLock, []byte("b"))
	flushRanges(t, engine, nil, rows)
	require.Empty(t, listFiles(t, fileSystem, "store/rows", ".sst"))
	require.NoError(t, engine.Close())
}

// createStore returns a closed store, and the path of the sstable of its ColumnData.
func createStore(t *testing.T) (fileSystem vfs.FS, tablePath string) {
	fileSystem = vfs.NewMem()
	engine := openEngine(t, fileSystem, true)
	rows := engine.OpenRange([]byte{1}, []byte{2})
	fillRange(rows, rowModel{}, 5000, "value")
	flushRanges(t, engine, nil, rows)
	require.NoError(t, engine.Close())
	return fileSystem, "store/rows/" + slices.Min(listFiles(t, fileSystem, "store/rows", ".sst"))
}

func overwriteBytes(t *testing.T, fileSystem vfs.FS, path string, offset int64) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestOpenReportsDamagedFiles(t *testing.T) {
	for name, damage := range map[string]func(fileSystem vfs.FS, tablePath string){
		"missing manifest": func(fileSystem vfs.FS, _ string) {
			require.NoError(t, fileSystem.Remove("store/rows/MANIFEST-000001"))
		},
		"damaged manifest": func(fileSystem vfs.FS, _ string) { overwriteBytes(t, fileSystem, "store/rows/MANIFEST-000001", 12) },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, tablePath := createStore(t)
			damage(fileSystem, tablePath)
			_, err := Open(Options{FS: fileSystem, Directory: "store/rows"})
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

func TestReadsReportDamagedBlock(t *testing.T) {
	fileSystem, tablePath := createStore(t)
	overwriteBytes(t, fileSystem, tablePath, 20)
	engine, err := Open(Options{FS: fileSystem, Directory: "store/rows", IsDeterministic: true})
	require.NoError(t, err)
	rows := engine.OpenRange([]byte{1}, []byte{2})
	getErr := CatchCorruption(func() { rows.Get(ColumnData, []byte{1, 0, 0, 0, 0}) })
	scanErr := CatchCorruption(func() { rows.Scan(ColumnData, nil, nil, func(_, _ []byte) bool { return true }) })
	_, _, err = rows.NewSnapshot().AppendChunk(nil, 1<<20)
	for _, failure := range []error{getErr, scanErr, err} {
		require.ErrorIs(t, failure, ErrCorrupt)
	}
	require.NoError(t, engine.Close())
}

func TestFailedSyncIsReportedAndIsNotCorruption(t *testing.T) {
	var isFailing atomic.Bool
	engine := openEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			return errorfs.ErrInjected
		}
		return nil
	})), true)
	rows := engine.OpenRange([]byte{1}, []byte{2})
	fillRange(rows, rowModel{}, 10, "value")
	isFailing.Store(true)
	for _, err := range []error{engine.BeginFlush([]*Range{rows}, nil).Write(), engine.ReplaceSpans([]Span{{StartKey: []byte{2}, EndKey: []byte{3}}}, nil)} {
		require.ErrorIs(t, err, errorfs.ErrInjected)
		require.NotErrorIs(t, err, ErrCorrupt)
	}
	isFailing.Store(false)
	require.Empty(t, readAllRows(t, engine))
	require.NoError(t, engine.Close())
}

func TestReadsDuringConcurrentFlushes(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), false)
	rows := engine.OpenRange([]byte{1}, []byte{2})
	for round := range byte(60) {
		for index := range byte(100) {
			rows.Set(ColumnData, []byte{1, index}, []byte{round})
		}
		flush, written := engine.BeginFlush([]*Range{rows}, nil), make(chan error, 1)
		go func() { written <- flush.Write() }()
		for index, isFinished := byte(0), false; !isFinished; index++ {
			select {
			case err := <-written:
				require.NoError(t, err)
				flush.Finish()
				isFinished = true
			default:
			}
			_, found := rows.Get(ColumnData, []byte{1, 200})
			require.False(t, found)
			value, _ := rows.Get(ColumnData, []byte{1, index % 100})
			require.Equal(t, []byte{round}, value)
		}
	}
	require.NoError(t, engine.Close())
}

func TestDeterministicEngineRepeatsItsWrites(t *testing.T) {
	recordWrites := func() (writes []string) {
		var mutex sync.Mutex
		engine := openEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
				mutex.Lock()
				defer mutex.Unlock()
				writes = append(writes, fmt.Sprint(operation.Kind, operation.Path))
			}
			return nil
		})), true)
		rows := engine.OpenRange([]byte{1}, []byte{2})
		for round := range 3 * deterministicCompactionInterval {
			fillRange(rows, rowModel{}, 200, fmt.Sprint(round))
			snapshot := rows.NewSnapshot()
			flushRanges(t, engine, nil, rows)
			snapshot.Close()
			mutex.Lock()
			writes = append(writes, "returned")
			mutex.Unlock()
		}
		require.NoError(t, engine.Close())
		return writes
	}
	require.Equal(t, recordWrites(), recordWrites())
}
