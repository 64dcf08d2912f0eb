package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func openTable(engine *Engine, table keyspace.Table) *Range {
	return engine.OpenRange(table.GetStartKey(), table.GetEndKey())
}

// setRandomRows writes rowCount incompressible rows with random keys, and records them in rows.
func setRandomRows(target *Range, rows rowModel, random *rand.ChaCha8, rowCount int) {
	for range rowCount {
		row := make([]byte, 64)
		_, _ = random.Read(row)
		row[0] = target.startKey[0]
		target.Set(ColumnData, row[:16], row[16:])
		rows[string(appendPebbleKey(nil, ColumnData, row[:16]))] = string(row[16:])
	}
}

func listRuns(engine *Engine, table keyspace.Table) []run {
	region, _ := findRegion(ColumnData, table.GetStartKey())
	return engine.runs.Load().families[ColumnData][region].runs
}

func countRunTables(engine *Engine) (tableCount int) {
	for _, table := range engine.ListTables() {
		if table.bounds.overlapsRuns() {
			tableCount++
		}
	}
	return tableCount
}

func TestRowsAreWrittenOncePerTierAndNeverCompacted(t *testing.T) {
	engine, random, expected := openEngine(t, vfs.NewMem(), true), rand.NewChaCha8([32]byte{}), rowModel{}
	rows := openTable(engine, keyspace.TableRequest)
	const flushCount, rowCount = deterministicMergeFanIn * deterministicMergeFanIn * deterministicMergeFanIn, 1000
	for range flushCount {
		setRandomRows(rows, expected, random, rowCount)
		flushRanges(t, engine, nil, rows)
	}
	runs := listRuns(engine, keyspace.TableRequest)
	require.Len(t, runs, 1)
	require.EqualValues(t, 3, runs[0].tier)
	require.Equal(t, 1, countRunTables(engine))
	total := engine.database.Metrics().Total()
	require.InEpsilon(t, 4*runs[0].byteCount, total.TableBytesIngested, 0.1)
	require.Less(t, total.TableBytesCompacted, runs[0].byteCount/100)
	require.InEpsilon(t, runs[0].byteCount, rows.EstimateBytes(), 0.1)
	require.True(t, maps.Equal(expected, readAllRows(t, engine)))
	require.NoError(t, engine.Close())
}

func TestClearingAColumnDeletesItsTablesAndRewritesNone(t *testing.T) {
	engine, random := openEngine(t, vfs.NewMem(), true), rand.NewChaCha8([32]byte{})
	left := openTable(engine, keyspace.TableRequest)
	setRandomRows(left, rowModel{}, random, 4*separateFileBytes/100)
	right := left.Split([]byte{byte(keyspace.TableRequest), 0x80})
	flushRanges(t, engine, nil, left, right)
	ingestedBytes := engine.database.Metrics().Total().TableBytesIngested
	for index, cleared := range []*Range{left, right} {
		cleared.ClearColumn(ColumnData)
		flushRanges(t, engine, nil, cleared)
		require.Equal(t, 1-index, countRunTables(engine))
	}
	require.Less(t, engine.database.Metrics().Total().TableBytesIngested-ingestedBytes, uint64(16<<10))
	require.Empty(t, listRuns(engine, keyspace.TableRequest))
	require.Empty(t, engine.runs.Load().families[ColumnData][1].masks)
	require.NoError(t, engine.Close())
}

func TestSpanThatIsClearedDuringAMergeStaysEmpty(t *testing.T) {
	engine, random := openEngine(t, vfs.NewMem(), false), rand.NewChaCha8([32]byte{})
	rows := openTable(engine, keyspace.TableRequest)
	// A registered merge of tier 0 keeps the engine from starting its own.
	running := &merge{family: familyID{ColumnData, 1}, inputs: []run{{}}}
	engine.merger.merges = []*merge{running}
	for range 2 {
		setRandomRows(rows, rowModel{}, random, 10)
		flushRanges(t, engine, nil, rows)
	}
	engine.commitMutex.Lock()
	running.inputs = listRuns(engine, keyspace.TableRequest)
	engine.commitMutex.Unlock()
	output := run{id: engine.lastRunID.Add(1), sequence: running.inputs[0].sequence}
	writer := engine.newRunWriter(output.id, filterPolicy)
	require.NoError(t, engine.writeMergedRun(running, writer))

	rows.ClearColumn(ColumnData)
	flushRanges(t, engine, nil, rows)
	_, err := engine.collectGarbage()
	require.NoError(t, err)
	require.NoError(t, engine.commitFiles(writer.tables.paths, nil, func(list *runList) bool {
		list.getFamily(running.family).replaceRuns(running.inputs, output)
		return true
	}))
	require.Empty(t, readAllRows(t, engine))
	require.NoError(t, engine.Close())
}

// A store of format 1 has all rows in the base and no run list, as a snapshot leaves them.
func TestBaseRowsSurviveACrashAtEveryWriteOfFlushesMergesAndDeletions(t *testing.T) {
	memory, random, expected := newCrashableFS(), rand.NewChaCha8([32]byte{}), rowModel{}
	source := openEngine(t, vfs.NewMem(), true)
	rows, target := openTable(source, keyspace.TableRequest), openEngine(t, memory, true)
	setRandomRows(rows, expected, random, 20)
	require.NoError(t, stageSnapshot(t, rows.NewSnapshot(), target, 100).Commit(nil))
	require.Zero(t, *target.runs.Load())
	require.NoError(t, source.Close())
	require.NoError(t, target.Close())

	var mutex sync.Mutex
	var clones []*vfs.MemFS
	engine := openEngine(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			clones = append(clones, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(clones) % 3), RNG: rand.New(random)}))
		}
		return nil
	})), true)
	rows = openTable(engine, keyspace.TableRequest)
	for flushIndex := range deterministicMergeFanIn + 1 {
		before := maps.Clone(expected)
		if flushIndex == deterministicMergeFanIn {
			rows.ClearColumn(ColumnData)
			clear(expected)
		}
		setRandomRows(rows, expected, random, 5)
		flushRanges(t, engine, nil, rows)
		clones = append(clones, memory.CrashClone(vfs.CrashCloneCfg{}))
		for index, clone := range clones {
			recovered := openEngine(t, clone, true)
			found := readAllRows(t, recovered)
			require.True(t, maps.Equal(found, expected) || index < len(clones)-1 && maps.Equal(found, before), "flush=%d crash_point=%d", flushIndex, index)
			flushRanges(t, recovered, nil)
			require.Equal(t, len(listRuns(recovered, keyspace.TableRequest)), countRunTables(recovered), "obsolete runs are deleted after a restart")
			require.Equal(t, found, readAllRows(t, recovered))
			require.NoError(t, recovered.Close())
		}
		clones = nil
	}
	require.NoError(t, engine.Close())
}

func TestScanPrependedReadsOnlyTheNewestRunOfAnAccount(t *testing.T) {
	var readCount atomic.Int64
	engine, err := Open(Options{FS: newReadCountingFS(&readCount), Directory: "rows", CacheBytes: 1 << 20})
	require.NoError(t, err)
	rows := openTable(engine, keyspace.TableAccount)
	getKey := func(account int, timestamp uint64) []byte {
		return keyspace.AppendDescending(keyspace.AppendAccountKey(nil, fmt.Sprint(account)), timestamp)
	}
	const flushCount = 10
	for timestamp := uint64(1); timestamp <= flushCount; timestamp++ {
		for account := range 1000 {
			if account != 7 || timestamp <= 3 {
				rows.Set(ColumnData, getKey(account, timestamp), fmt.Append(nil, timestamp))
			}
		}
		flushRanges(t, engine, nil, rows)
	}
	readEntries := func(limit int) (values []string) {
		rows.ScanPrepended(ColumnData, getKey(7, 100), getKey(7, 0), func(_, value []byte) bool {
			values = append(values, string(value))
			return len(values) < limit
		})
		return values
	}
	// Pebble reads blocks for its statistics in the background.
	require.Eventually(t, func() bool {
		tables := engine.database.Metrics().Table
		return tables.InitialStatsCollectionComplete && tables.PendingStatsCollectionCount == 0
	}, time.Minute, time.Millisecond)
	engine.updateResidentTables()
	require.Equal(t, []string{"3", "2", "1"}, readEntries(10))
	countReads := func() int64 {
		readCount.Store(0)
		require.Equal(t, []string{"3"}, readEntries(1))
		return readCount.Load()
	}
	require.EqualValues(t, 1, countReads())

	// Filters leave memory before indexes do, and nothing reads one that is not resident.
	engine.LimitRunFilters(8 << 10)
	engine.updateResidentTables()
	filterCount := 0
	for _, r := range listRuns(engine, keyspace.TableAccount) {
		if r.tables[0].resident.Load().filter != nil {
			filterCount++
		}
	}
	require.Equal(t, 3, filterCount)
	require.LessOrEqual(t, countReads(), int64(flushCount-2))
	require.Equal(t, []string{"3", "2", "1"}, readEntries(10))
	require.NoError(t, engine.Close())
}

func newReadCountingFS(readCount *atomic.Int64) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
}

func TestDamageInARunIsLimitedToItsRangeAndBlocksNoLaterMerge(t *testing.T) {
	f := damageFixture{files: vfs.NewCrashableMem()}
	engine := f.openEngine(t)
	left := openTable(engine, keyspace.TableAccount)
	right := left.Split([]byte{byte(keyspace.TableAccount), 0x80})
	flushEntries := func(timestamp uint64) {
		for account := range 400 {
			key := keyspace.AppendDescending(keyspace.AppendAccountKey(nil, fmt.Sprint(account)), timestamp)
			_, value := newDamageRow(account, account>>8)
			[]*Range{left, right}[key[1]>>7].Set(ColumnData, key, value)
		}
		flushRanges(t, engine, nil, left, right)
	}
	flushEntries(1)
	for _, table := range engine.ListTables() {
		if table.bounds.overlapsRuns() {
			f.flipBit(t, table.path, 20_000)
		}
	}
	countRows := func(source *Range) (rowCount int) {
		source.Scan(ColumnData, nil, nil, func(_, _ []byte) bool { rowCount++; return true })
		return rowCount
	}
	rightCount := countRows(right)
	for timestamp := range uint64(deterministicMergeFanIn - 1) {
		flushEntries(timestamp + 2)
	}
	damage, err := engine.LocateDamage()
	require.NoError(t, err)
	require.True(t, damage.Overlaps(left.startKey, left.endKey), "the merge has found the damage")
	require.False(t, damage.Overlaps(right.startKey, right.endKey))
	require.NoError(t, engine.LinkSpan("/damaged", left.startKey, left.endKey))
	require.Len(t, listFiles(t, f.files, "/damaged", ".sst"), len(engine.ListTables()))
	require.NoError(t, engine.ReplaceSpans([]Span{{StartKey: left.startKey, EndKey: left.endKey}}, nil))
	isDone, err := engine.ExciseDamage(damage)
	require.True(t, isDone && err == nil, "error=%v", err)
	require.Len(t, listRuns(engine, keyspace.TableAccount), 1)
	require.Zero(t, countRows(left))
	require.Equal(t, deterministicMergeFanIn*rightCount, countRows(right))
	require.NoError(t, engine.Close())
}

func TestMergesRespectTheSizeLimit(t *testing.T) {
	for _, test := range []struct {
		column Column
		// Sizes are newest first.
		sizes, expected string
	}{
		{ColumnData, "1 1", ""}, {ColumnData, "1 2 3 4", "2 3 4"}, {ColumnData, "40 40 40", "40 40"}, {ColumnData, "1 1 60", ""},
		{ColumnRetained, "5 5 5 5", "5 5 5 5"},
	} {
		var runs []run
		for field := range strings.FieldsSeq(test.sizes) {
			var added run
			_, _ = fmt.Sscan(field, &added.byteCount)
			runs = append(runs, added)
		}
		var sizes []string
		if candidates := listCandidates(test.column, runs, 3, 3, 100); len(candidates) > 0 {
			for _, input := range candidates[0] {
				sizes = append(sizes, fmt.Sprint(input.byteCount))
			}
		}
		require.Equal(t, test.expected, strings.Join(sizes, " "), test.sizes)
	}
}

func TestFlushedRunsOfTheArchiveMergeOnlyOnceTheyOverlap(t *testing.T) {
	for spanCount, expectedCount := range map[int]int{1: 10, 3: 28, 100: maxFlushedFanIn} {
		runs := []run{{tier: 1, tables: []*runTable{{keys: keyInterval{nil, []byte{0xff}}}}}}
		for index := range 80 {
			span := byte(index % spanCount)
			runs = slices.Insert(runs, 0, run{tables: []*runTable{{keys: keyInterval{[]byte{span}, []byte{span + 1}}}}})
		}
		require.Equal(t, expectedCount, countRunsUntilOverlap(runs, 10), "span_count=%d", spanCount)
		require.Len(t, listCandidates(ColumnData, runs, expectedCount, 10, 100)[0], expectedCount)
		require.Empty(t, listCandidates(ColumnData, runs[len(runs)-expectedCount:], expectedCount, 10, 100))
	}
}

func TestSnapshotIgnoresFiltersOfALaterSetOfTables(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), true)
	left := openTable(engine, keyspace.TableAccount)
	right := left.Split([]byte{byte(keyspace.TableAccount), 0x80})
	getKey := func(hash byte, timestamp uint64) []byte {
		return keyspace.AppendDescending([]byte{byte(keyspace.TableAccount), hash, 1, 1, 1, 'a', 0}, timestamp)
	}
	left.Set(ColumnData, getKey(1, 5), make([]byte, separateFileBytes))
	right.Set(ColumnData, getKey(0x81, 5), make([]byte, separateFileBytes))
	flushRanges(t, engine, nil, left, right)
	snapshot := left.NewScanSnapshot(ColumnData, getKey(1, 9), getKey(1, 0))
	left.ClearColumn(ColumnData)
	flushRanges(t, engine, nil, left)
	listRuns(engine, keyspace.TableAccount)[0].tables[0].isUnlocated.Store(true)
	right.Set(ColumnData, getKey(0x81, 6), nil)
	flushRanges(t, engine, nil, right)
	require.Len(t, listRuns(engine, keyspace.TableAccount)[1].tables, 1)
	rowCount := 0
	snapshot.Scan(func(_, _ []byte) bool { rowCount++; return true })
	require.Equal(t, 1, rowCount)
	require.NoError(t, engine.Close())
}

func TestLimitCacheEvictsBlocks(t *testing.T) {
	const cacheBytes = 64 << 20
	engine, err := Open(Options{FS: vfs.NewMem(), Directory: "rows", CacheBytes: cacheBytes, IsDeterministic: true})
	require.NoError(t, err)
	rows := openTable(engine, keyspace.TableRequest)
	setRandomRows(rows, rowModel{}, rand.NewChaCha8([32]byte{}), 100_000)
	flushRanges(t, engine, nil, rows)
	for _, limitBytes := range []int64{cacheBytes, 2 << 20, cacheBytes} {
		engine.LimitCache(limitBytes)
		rows.ScanReverse(ColumnData, nil, nil, func(_, _ []byte) bool { return true })
		require.Equal(t, limitBytes == cacheBytes, engine.database.Metrics().BlockCache.Size > 4<<20, "limit_bytes=%d", limitBytes)
	}
	require.NoError(t, engine.Close())
}

func TestBackgroundMergesKeepAllRowsReadable(t *testing.T) {
	engine, random, expected := openEngine(t, vfs.NewMem(), false), rand.NewChaCha8([32]byte{}), rowModel{}
	rows := openTable(engine, keyspace.TableRequest)
	for range periodMergeFanIn + 10 {
		setRandomRows(rows, expected, random, 10)
		flushRanges(t, engine, nil, rows)
		require.True(t, maps.Equal(expected, readAllRows(t, engine)))
	}
	require.Eventually(t, func() bool { return countRunTables(engine) == 11 }, time.Minute, time.Millisecond)
	require.Len(t, listRuns(engine, keyspace.TableRequest), 11)
	require.True(t, maps.Equal(expected, readAllRows(t, engine)))
	require.NoError(t, engine.Close())
}

func TestLocksShareNoTableWithTheJournal(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), true)
	journal, requests := openTable(engine, keyspace.TableJournal), openTable(engine, keyspace.TableRequest)
	journal.Set(ColumnData, keyspace.AppendJournalKey(nil, 0), []byte("head"))
	requests.Set(ColumnLock, requests.startKey, []byte("lock"))
	flushRanges(t, engine, nil, journal, requests)
	require.Len(t, engine.ListTables(), 2)
	require.NoError(t, engine.Close())
}

// A run has other keys, blocks and filters than the base, which TestBitFlipAnywhereInTableIsFoundAndExcised covers.
func TestBitFlipAnywhereInRunIsFoundAndExcised(t *testing.T) {
	const accountCount = damageRangeCount * damageRowCount
	table := keyspace.TableAccount
	getRow := func(account int) (key, value []byte) {
		_, value = newDamageRow(account, account>>8)
		return keyspace.AppendDescending(keyspace.AppendAccountKey(nil, fmt.Sprint(account)), 1), value
	}
	getSpan := func(hashByte byte) (startKey, endKey []byte) {
		return []byte{byte(table), hashByte & 0xe0}, []byte{byte(table), hashByte | 0x1f, 0xff, 0xff, 0xff, 0xff}
	}
	intact := damageFixture{files: vfs.NewCrashableMem()}
	engine := intact.openEngine(t)
	rows := openTable(engine, table)
	for account := range accountCount {
		key, value := getRow(account)
		rows.Set(ColumnData, key, value)
	}
	flushRanges(t, engine, nil, rows)
	intact.table = slices.MaxFunc(engine.ListTables(), func(a, b Table) int { return int(a.SizeBytes) - int(b.SizeBytes) })
	require.True(t, intact.table.bounds.overlapsRuns())
	require.NoError(t, engine.Close())

	// countDamagedRows requires each row of the other ranges.
	countDamagedRows := func(engine *Engine, damage Damage) (damagedCount int) {
		for account := range accountCount {
			if key, expected := getRow(account); damage.Overlaps(getSpan(key[1])) {
				damagedCount++
			} else {
				value, _ := engine.OpenRange(getSpan(key[1])).Get(ColumnData, key)
				require.Equal(t, expected, value, "account=%d", account)
			}
		}
		return damagedCount
	}
	const footerBytes = 53
	for offset, end := int64(0), int64(len(intact.readTable(t)))-footerBytes; offset < end; offset += 1 + (end-offset)/3 {
		f := intact.cloneFiles()
		f.flipBit(t, f.table.path, offset)
		engine := f.openEngine(t)
		scrubTables(engine)
		damage, err := engine.LocateDamage()
		require.NoError(t, err)
		damagedCount := countDamagedRows(engine, damage)
		require.Positive(t, damagedCount, "offset=%d", offset)
		if offset < accountCount*500 {
			require.Less(t, damagedCount, 3*damageRowCount, "offset=%d", offset)
		}
		isDone, err := engine.ExciseDamage(damage)
		require.True(t, isDone && err == nil, "offset=%d error=%v", offset, err)
		scrubTables(engine)
		require.False(t, engine.HasSuspectTables(), "offset=%d", offset)
		countDamagedRows(engine, damage)
		require.NoError(t, engine.Close())
	}
}

func TestMergeOfTheOldestRetainedRunDropsTombstones(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), true)
	rows, keptKey := openTable(engine, keyspace.TableAccount), keyspace.AppendAccountKey(nil, "kept")
	rows.Set(ColumnRetained, keptKey, []byte("value"))
	for flushIndex := range deterministicMergeFanIn {
		for index := range 5000 {
			if key := keyspace.AppendAccountKey(nil, strconv.Itoa(index)); flushIndex == 0 {
				rows.Set(ColumnRetained, key, key)
			} else {
				rows.Delete(ColumnRetained, key)
			}
		}
		flushRanges(t, engine, nil, rows)
	}
	runs := engine.runs.Load().getFamily(familyID{ColumnRetained, accountRegion}).runs
	require.Len(t, runs, 1)
	require.Less(t, runs[0].byteCount, uint64(4<<10))
	require.Equal(t, rowModel{string(appendPebbleKey(nil, ColumnRetained, keptKey)): "value"}, readAllRows(t, engine))
	require.NoError(t, engine.Close())
}
