package search

import (
	"time"

	"github.com/kalden/kalden/internal/domain/sealer"
)

// An indexer that is more than maxSilentLag behind the released log says why, once in lagReportInterval.
const maxSilentLag, lagReportInterval = 10 * time.Second, 10 * time.Second

// lagReport divides the indexer's time since startTime, when the index had startCount records. startTime is zero while the index is current.
type lagReport struct {
	startTime                                   time.Duration
	startCount                                  uint64
	readDuration, deriveDuration, writeDuration time.Duration
}

func (r *lagReport) logIfBehind(options Options, batch *derivation, release sealer.Release, pacing sealer.Pacing) {
	now, lag := options.Loop.Now(), time.Duration(release.Timestamp-batch.lastTimestamp)
	switch elapsed := now - r.startTime; {
	case batch.RecordCount >= release.TreeSize || lag <= maxSilentLag:
		*r = lagReport{}
	case r.startTime == 0 || batch.RecordCount < r.startCount:
		*r = lagReport{startTime: now, startCount: batch.RecordCount}
	case elapsed >= lagReportInterval:
		computePercent := func(duration time.Duration) int { return int(100 * duration / elapsed) }
		options.Logger.Warn("the search index is behind", "lag", lag.Round(time.Second).String(), "record_count", batch.RecordCount, "released_count", release.TreeSize,
			"records_per_second", int(float64(batch.RecordCount-r.startCount)/elapsed.Seconds()), "yields_to_transfers", bool(pacing),
			"reading_percent", computePercent(r.readDuration), "deriving_percent", computePercent(r.deriveDuration), "writing_percent", computePercent(r.writeDuration))
		*r = lagReport{startTime: now, startCount: batch.RecordCount}
	}
}
