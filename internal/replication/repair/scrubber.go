package repair

import (
	"time"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	// scrubBytesPerSecond covers 1 TB in 33 hours.
	scrubBytesPerSecond = 8 << 20
	// minScrubCostBytes is the least that an sstable counts for, because opening it costs several reads.
	minScrubCostBytes = 64 << 10
	// scrubCostDivisor relates the cost for the pacer to that of a snapshot. Scrubbing neither decodes nor sends rows.
	scrubCostDivisor = 8
	// firstScrubDelay leaves the disk to the catch-up after a restart. scrubPassDelay separates two passes.
	firstScrubDelay = 10 * time.Second
	scrubPassDelay  = time.Minute
)

// Scrubber reads the MANIFEST and all sstables in passes, so that damage to rows that nothing reads is repaired
// before the other replicas of those rows are damaged too.
type Scrubber struct {
	loop                 eventloop.Loop
	engine               *storage.Engine
	jobs                 *background.JobQueue
	passCount, byteCount uint64
	// remaining is the rest of the current pass.
	remaining []storage.Table
}

// StartPasses makes a zero Scrubber read in jobs until the loop ends.
func (sc *Scrubber) StartPasses(loop eventloop.Loop, engine *storage.Engine, jobs *background.JobQueue) {
	sc.loop, sc.engine, sc.jobs = loop, engine, jobs
	loop.After(firstScrubDelay, sc.startPass)
}

// GetProgress returns the number of finished passes, and the bytes of all passes.
func (sc *Scrubber) GetProgress() (passCount, byteCount uint64) { return sc.passCount, sc.byteCount }

// startPass shuffles the sstables, so that frequent restarts do not always skip the same ones.
func (sc *Scrubber) startPass() {
	loop := sc.loop
	var tables []storage.Table
	loop.Go(func() {
		sc.engine.ScrubManifest()
		tables = sc.engine.ListTables()
	}, func() {
		loop.GetRandom().Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
		sc.remaining = tables
		sc.scrubNextTable()
	})
}

func (sc *Scrubber) scrubNextTable() {
	loop := sc.loop
	if len(sc.remaining) == 0 {
		sc.passCount++
		loop.After(scrubPassDelay, sc.startPass)
		return
	}
	table := sc.remaining[0]
	sc.remaining = sc.remaining[1:]
	nextTime := loop.Now() + time.Duration(max(table.SizeBytes, minScrubCostBytes))*time.Second/scrubBytesPerSecond
	sc.jobs.EnqueueJob(background.Job{Work: func() int {
		sc.engine.ScrubTable(table)
		return int(table.SizeBytes / scrubCostDivisor)
	}, Done: func() {
		sc.byteCount += table.SizeBytes
		loop.After(max(nextTime-loop.Now(), 0), sc.scrubNextTable)
	}})
}
