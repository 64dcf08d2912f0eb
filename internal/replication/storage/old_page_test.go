package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

const (
	// An account gets pageEntryCount entries a week on average.
	pageEntryCount = 25
	hotRangeCount  = 4
	// A node gives a fifth of its memory to the block cache, and as much to filters and indexes. It has ten times as much data.
	dataBytesPerCacheByte = 5 * 10
)

// agingStore receives the rows of a node that has both hot and cold ranges. In each step one hot range archives its period.
type agingStore struct {
	engine    *Engine
	hot       [hotRangeCount]*Range
	cold      *Range
	random    *rand.Rand
	readCount atomic.Int64
	// archiveReadCount counts the file reads of readPage in the cold range.
	archiveReadCount uint64
	// accountKeys is parallel to timestamps, which has the commit timestamps of each account in ascending order.
	accountKeys   [][]byte
	timestamps    [][]uint64
	lastTimestamp uint64
}

func newAgingStore(t testing.TB, accountCount int) *agingStore {
	s := &agingStore{random: rand.New(rand.NewPCG(1, 2)), accountKeys: listAccountKeys(accountCount), timestamps: make([][]uint64, accountCount)}
	var err error
	s.engine, err = Open(Options{Directory: "rows", CacheBytes: 64 << 20, FS: newReadCountingFS(&s.readCount)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.engine.Close()) })
	s.hot[0], s.cold = openTable(s.engine, keyspace.TableAccount), s.engine.OpenRange(keyspace.GetArchiveStartKey(), keyspace.TableJournal.GetEndKey())
	for index := 1; index < hotRangeCount; index++ {
		s.hot[index] = s.hot[index-1].Split([]byte{byte(keyspace.TableAccount), byte(index * 256 / hotRangeCount)})
	}
	return s
}

func (s *agingStore) getHotRange(accountKey []byte) *Range {
	return s.hot[int(accountKey[1])*hotRangeCount/256]
}

func (s *agingStore) runStep(t testing.TB, stepIndex, entryCount int) {
	for range entryCount {
		account := s.random.IntN(len(s.accountKeys))
		s.lastTimestamp += 1 + s.random.Uint64N(1e6)
		s.timestamps[account] = append(s.timestamps[account], s.lastTimestamp)
		value := fmt.Appendf(nil, "%x account-%d invoice %d", s.random.Uint64(), s.random.IntN(len(s.accountKeys)), s.random.Uint64())
		s.getHotRange(s.accountKeys[account]).Set(ColumnOdd, keyspace.AppendDescending(s.accountKeys[account], s.lastTimestamp), value)
	}
	archived := s.hot[stepIndex%hotRangeCount]
	frozen := archived.NewScanSnapshot(ColumnOdd, nil, nil)
	frozen.Scan(func(key, value []byte) bool {
		s.cold.Set(ColumnData, keyspace.AppendArchiveKey(nil, key), value)
		archived.Set(ColumnRetained, key[:len(key)-8], value[:16])
		return true
	})
	frozen.Close()
	archived.ClearColumn(ColumnOdd)
	flushRanges(t, s.engine, nil, append(s.hot[:], s.cold)...)
	s.waitUntilIdle()
}

func (s *agingStore) waitUntilIdle() {
	for isBusy := true; isBusy; time.Sleep(100 * time.Microsecond) {
		s.engine.commitMutex.Lock()
		isBusy = len(s.engine.merger.merges) > 0 || s.engine.merger.isCollecting
		s.engine.commitMutex.Unlock()
	}
}

// readPage makes the reads of an uncached account's state and of its newest entries.
func (s *agingStore) readPage(t testing.TB) {
	account := s.random.IntN(len(s.accountKeys))
	accountKey, remaining := s.accountKeys[account], s.timestamps[account]
	remaining = remaining[max(0, len(remaining)-pageEntryCount):]
	high := s.lastTimestamp + 1
	visit := func(key, _ []byte) bool {
		high, remaining = remaining[len(remaining)-1], remaining[:len(remaining)-1]
		require.Equal(t, ^high, keyspace.GetKeyPrefix(key[len(key)-8:]))
		return len(remaining) > 0
	}
	hot, endKey := s.getHotRange(accountKey), keyspace.AppendDescending(accountKey, 0)
	if hot.ScanPrepended(ColumnOdd, keyspace.AppendDescending(accountKey, high), endKey, visit); high > s.lastTimestamp {
		hot.Get(ColumnRetained, accountKey)
	}
	if len(remaining) > 0 {
		startKey, endKey := keyspace.AppendArchiveKey(nil, keyspace.AppendDescending(accountKey, high-1)), keyspace.AppendArchiveKey(nil, endKey)
		snapshot := s.cold.NewAccountSnapshot(keyspace.AppendArchiveKey(nil, accountKey), startKey, endKey)
		snapshot.ScanArchivedEntries(startKey, endKey, false, visit)
		s.archiveReadCount += snapshot.CountFileReads()
		snapshot.Close()
	}
	require.Empty(t, remaining)
}

// measureOldPages returns the file reads per page at 48 ages from half of weekCount on, because they vary with the
// phase of the merges. Each read counts, also one that the kernel's page cache would serve.
func measureOldPages(t testing.TB, accountCount, periodsPerWeek, weekCount int) (meanCount, highestCount float64, s *agingStore) {
	const sampleCount, pageCount = 48, 200
	s = newAgingStore(t, accountCount)
	stepCount := weekCount * periodsPerWeek * hotRangeCount
	sampledSteps := s.random.Perm(stepCount / 2)[:sampleCount]
	for stepIndex := range stepCount {
		if s.runStep(t, stepIndex, accountCount*pageEntryCount/periodsPerWeek/hotRangeCount); !slices.Contains(sampledSteps, stepCount-1-stepIndex) {
			continue
		}
		cacheBytes := s.cold.EstimateBytes() / dataBytesPerCacheByte
		s.engine.LimitCache(cacheBytes)
		s.engine.LimitRunFilters(cacheBytes)
		s.engine.updateResidentTables()
		for pageIndex := range 2 * pageCount {
			if pageIndex == pageCount { // The first half has filled the block cache.
				s.readCount.Store(0)
			}
			s.readPage(t)
		}
		readCount := float64(s.readCount.Load()) / pageCount
		meanCount, highestCount = meanCount+readCount/sampleCount, max(highestCount, readCount)
	}
	return meanCount, highestCount, s
}

func TestOldPageTakesAtMostEightReads(t *testing.T) {
	meanCount, _, _ := measureOldPages(t, 2000, 21, 8)
	t.Logf("reads_per_page=%.1f", meanCount)
	require.LessOrEqual(t, meanCount, 8.0)
}

// BenchmarkOldPage counts the file reads for the newest 25 entries of an account, which span a week.
func BenchmarkOldPage(b *testing.B) {
	for _, periodsPerWeek := range []int{7, 21, 84} {
		b.Run(fmt.Sprint("periods_per_week=", periodsPerWeek), func(b *testing.B) {
			for b.Loop() {
				meanCount, highestCount, s := measureOldPages(b, 10_000, periodsPerWeek, 16)
				b.ReportMetric(meanCount, "reads/page")
				b.ReportMetric(highestCount, "reads/page-at-worst-age")
				b.ReportMetric(float64(s.engine.database.Metrics().Total().TableBytesIngested)/(10_000*pageEntryCount*16), "written-bytes/entry")
			}
		})
	}
}
