package keyindex

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// The benchmarks hold 1/1024 of the keys and of the index memory of a hot node with 8 GiB, in one of 8
// copysets, at the density of 1.1e12 keys in ten years.
const (
	sliceWidth       = prefixLimit / 8 / 1024
	sliceMemoryBytes = 8 << 30 / 4 / 1024
	dailyKeyCount    = 1.1e12 / 3650 / 8 / 1024
)

type agedIndex struct {
	*Index
	world   *simworld.World
	replica *Replica
	random  *rand.Rand
	history History
}

func newAgedIndex(b *testing.B, dayCount int) *agedIndex {
	a := &agedIndex{world: simworld.New(1), random: newRandom(1)}
	loop := a.world.NewProcess("node")
	a.Index = Open(Options{
		Loop: loop, Pacer: background.NewPacer(loop), Logger: slog.Default(), FS: vfs.Default, Directory: b.TempDir(), MemoryBytes: sliceMemoryBytes,
		ListPeers: func(protocol.RangeID) ([]string, bool) { return nil, true },
	})
	b.Cleanup(a.Close)
	a.maxPartitionBlockCount = 32 << 20 / blockSize
	const partitionCount = 8
	for index := range uint64(partitionCount) {
		a.replica = a.AddReplica(&protocol.Descriptor{
			StartKey: GetLowestKey(index * sliceWidth / partitionCount), EndKey: GetLowestKey((index + 1) * sliceWidth / partitionCount),
		})
		a.history = History{}
		a.addPeriod(dayCount)
		a.replica.Close()
	}
	a.replica = a.AddReplica(&protocol.Descriptor{StartKey: GetLowestKey(0), EndKey: GetLowestKey(sliceWidth)})
	a.replica.SetPeriods(a.history, 0)
	return a
}

// addPeriod stores the keys of dayCount days as a further period.
func (a *agedIndex) addPeriod(dayCount int) {
	a.history = a.history.AddPeriod(1)
	a.replica.SetPeriods(a.history, 0)
	addKey, finish := a.replica.BeginScan()
	meanGap, inner := sliceWidth/(dailyKeyCount*float64(dayCount)), a.replica.span
	for position := float64(inner.start); position < float64(inner.end); position += a.random.ExpFloat64() * meanGap {
		addKey(GetLowestKey(uint64(position)))
	}
	finish(true)
	a.world.RunFor(time.Minute)
}

func (a *agedIndex) runDays(dayCount int) {
	for range dayCount {
		a.addPeriod(1)
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// reportLookups looks up new keys in batches, and may empty the page cache before every few.
func (a *agedIndex) reportLookups(b *testing.B, name string, batchSize int, isUncached bool) {
	const batchCount, evictionInterval = 5000, 50
	lookups, before := make([]Lookup, batchSize), a.GetStatistics()
	var durations []time.Duration
	var cpuTime time.Duration
	for range batchCount / evictionInterval {
		for _, member := range a.getPartitions() {
			if isUncached {
				require.NoError(b, unix.Fadvise(int(member[0].file.handle.Fd()), 0, 0, unix.FADV_DONTNEED))
			}
		}
		startCPUTime := getCPUTime(b)
		for range evictionInterval {
			startTime := time.Now()
			for index := range lookups {
				lookups[index] = Lookup{prefix: a.random.Uint64N(sliceWidth)}
			}
			a.RunLookups(lookups)
			for _, lookup := range lookups {
				a.replica.ProveAbsence(lookup, a.history.GetNewestID())
			}
			durations = append(durations, time.Since(startTime))
		}
		cpuTime += getCPUTime(b) - startCPUTime
	}
	slices.Sort(durations)
	after, lookupCount := a.GetStatistics(), float64(batchCount*batchSize)
	require.Zero(b, after.UncoveredCount)
	b.Logf("%s: batch_size=%d cpu_per_key=%s batch_p50=%s batch_p99=%s reads_per_key=%.3f match_percent=%.3f", name, batchSize,
		cpuTime/time.Duration(lookupCount), durations[batchCount/2], durations[batchCount*99/100],
		float64(after.ReadCount-before.ReadCount)/lookupCount, 100*float64(after.MatchCount-before.MatchCount)/lookupCount)
}

func BenchmarkAgedIndex(b *testing.B) {
	for _, age := range []struct {
		name     string
		dayCount int
	}{{"OneYear", 365}, {"TenYears", 3650}} {
		b.Run(age.name, func(b *testing.B) {
			const warmUpDayCount, measuredDayCount = 60, 120
			a := newAgedIndex(b, age.dayCount-warmUpDayCount-measuredDayCount/2)
			a.runDays(warmUpDayCount)
			before, startCPUTime := a.GetStatistics(), getCPUTime(b)
			a.runDays(measuredDayCount)
			after, addedCount := a.GetStatistics(), measuredDayCount*dailyKeyCount
			require.LessOrEqual(b, after.ResidentBytes, int64(sliceMemoryBytes))
			b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/addedCount, "written-bytes/key")
			b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/addedCount, "merge-ns/key")
			b.ReportMetric(8*float64(after.StoredBytes)/(float64(age.dayCount+measuredDayCount/2)*dailyKeyCount), "stored-bits/key")
			a.reportLookups(b, "page cache", 16, false)
			a.reportLookups(b, "disk", 1, true)
			a.reportLookups(b, "disk", 16, true)
		})
	}
}

func BenchmarkResidentLookup(b *testing.B) {
	a := newAgedIndex(b, 1)
	a.options.MemoryBytes = 1 << 30
	a.runDays(365)
	require.True(b, a.IsResident())
	for b.Loop() {
		a.RunLookups([]Lookup{{prefix: a.random.Uint64N(sliceWidth)}})
	}
}
