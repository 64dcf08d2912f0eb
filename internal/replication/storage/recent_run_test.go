package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// measureRecentRun ages a store whose pages span 42 periods, and reads pagesPerTransfer pages for every two entries.
// Its memory holds the indexes, the filters and memoryPeriodCount periods.
// It returns the file reads per archived page in the second half, and the bytes that all merges have written per byte of the archive.
func measureRecentRun(t testing.TB, periodCount, memoryPeriodCount int, pagesPerTransfer float64) (readsPerPage, mergedPerStoredByte float64) {
	const accountCount, sampledPageCount = 2000, 200
	const entryCount = accountCount * pageEntryCount / 42 / hotRangeCount
	const storedEntryBytes = 50
	s := newAgingStore(t, accountCount)
	s.engine.residency.updateMutex.Lock()
	s.engine.options.CacheBytes = int64(smallRunDivisor * memoryPeriodCount * hotRangeCount * entryCount * storedEntryBytes)
	s.engine.LimitRunFilters(64 << 20)
	s.engine.residency.updateMutex.Unlock()
	mergedBytes, seenRuns := uint64(0), map[uint64]bool{}
	var pageCount int
	for stepIndex := range periodCount * hotRangeCount {
		if stepIndex == periodCount*hotRangeCount/2 {
			s.archiveReadCount, pageCount = 0, 0
		}
		s.runStep(t, stepIndex, entryCount)
		s.engine.updateResidentTables()
		for range int(pagesPerTransfer * entryCount / 2) {
			s.readPage(t)
			pageCount++
		}
		for _, r := range s.engine.runs.Load().getFamily(archivedAccounts).runs {
			if r.tier > 0 && !seenRuns[r.id] {
				mergedBytes, seenRuns[r.id] = mergedBytes+r.byteCount, true
			}
		}
	}
	for ; pageCount < sampledPageCount; pageCount++ {
		s.readPage(t)
	}
	return float64(s.archiveReadCount) / float64(pageCount), float64(mergedBytes) / float64(s.engine.EstimateBytes(keyspace.GetArchiveStartKey(), keyspace.TableJournal.GetEndKey()))
}

func TestRecentRunFormsOnlyWherePagesAreRead(t *testing.T) {
	readsPerPage, mergedPerStoredByte := measureRecentRun(t, 100, 4, 1)
	require.Less(t, readsPerPage, 2.0)
	require.Less(t, mergedPerStoredByte, 40.0)
	readsPerPage, mergedPerStoredByte = measureRecentRun(t, 100, 0, 0)
	require.Greater(t, readsPerPage, 2.0)
	require.Less(t, mergedPerStoredByte, 2.0)
}

func BenchmarkRecentRun(b *testing.B) {
	for _, pagesPerTransfer := range []float64{0, 0.33, 1} {
		for _, memoryPeriodCount := range []int{0, 2, 6} {
			b.Run(fmt.Sprintf("pages_per_transfer=%g/memory_periods=%d", pagesPerTransfer, memoryPeriodCount), func(b *testing.B) {
				for b.Loop() {
					readsPerPage, mergedPerStoredByte := measureRecentRun(b, 400, memoryPeriodCount, pagesPerTransfer)
					b.ReportMetric(readsPerPage, "reads/page")
					b.ReportMetric(mergedPerStoredByte, "merged-bytes/stored-byte")
				}
			})
		}
	}
}
