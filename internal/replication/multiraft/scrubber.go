package multiraft

import (
	"time"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	// scrubBytesPerSecond covers 1 TB in 33 hours.
	scrubBytesPerSecond = 8 << 20
	// minScrubCostBytes is the least that an sstable counts for, because opening it costs several reads.
	minScrubCostBytes = 64 << 10
	// firstScrubDelay leaves the disk to the catch-up after a restart. scrubPassDelay separates two passes.
	firstScrubDelay = 10 * time.Second
	scrubPassDelay  = time.Minute
)

// scrubber reads the MANIFEST and all sstables in passes, so that damage to rows that nothing reads is repaired
// before the other replicas of those rows are damaged too.
type scrubber struct {
	store *Store
	// remaining is the rest of the current pass.
	remaining []storage.Table
}

// startPass shuffles the sstables, so that frequent restarts do not always skip the same ones.
func (sc *scrubber) startPass() {
	loop := sc.store.options.Loop
	var tables []storage.Table
	loop.Go(func() {
		sc.store.engine.ScrubManifest()
		tables = sc.store.engine.ListTables()
	}, func() {
		loop.GetRandom().Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
		sc.remaining = tables
		sc.scrubNextTable()
	})
}

func (sc *scrubber) scrubNextTable() {
	s, loop := sc.store, sc.store.options.Loop
	if len(sc.remaining) == 0 {
		s.statistics.ScrubPassCount++
		loop.After(scrubPassDelay, sc.startPass)
		return
	}
	table := sc.remaining[0]
	sc.remaining = sc.remaining[1:]
	nextTime := loop.Now() + time.Duration(max(table.SizeBytes, minScrubCostBytes))*time.Second/scrubBytesPerSecond
	s.verificationJobs.EnqueueJob(background.Job{Work: func() int {
		s.engine.ScrubTable(table)
		return int(table.SizeBytes / scrubCostDivisor)
	}, Done: func() {
		s.statistics.ScrubbedBytes += table.SizeBytes
		loop.After(max(nextTime-loop.Now(), 0), sc.scrubNextTable)
	}})
}
