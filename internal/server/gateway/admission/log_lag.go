package admission

import "time"

const (
	// Bulk writes are slowed once a new record would reach the backup or the index after minLagTickCount ticks,
	// and run at minBulkWriteRate from maxLagTickCount on.
	minLagTickCount, maxLagTickCount = 70, 150
	// minBulkWriteRate, in postings per second and gateway, lets a full batch finish within the default deadline.
	minBulkWriteRate = 2_500
	// A reader's rate is measured over progressSampleCount samples, which cover several rounds of the backup.
	progressSampleCount = 6
	// A reader's backlog predicts at most maxLagGrowth times its present lag, because its rate is still unknown when a job begins.
	maxLagGrowth = 2
)

// LogPosition is the end of the sealed log, or what a reader has processed of it.
type LogPosition struct {
	RecordCount uint64
	// Timestamp is in nanoseconds.
	Timestamp uint64
}

// ReaderProgress follows the backup or the search index. The zero value has no sample.
type ReaderProgress struct {
	sampleTimes  []time.Duration
	recordCounts []uint64
}

// PredictLag takes about one sample per second, and returns the time in which the reader will reach sealed. Its present lag would
// show an excess only seconds after that was written. The result is zero for a reader that has stopped, which no lower rate would help.
func (p *ReaderProgress) PredictLag(now time.Duration, reader, sealed LogPosition) time.Duration {
	if last := len(p.recordCounts) - 1; last >= 0 && reader.RecordCount < p.recordCounts[last] {
		*p = ReaderProgress{}
	}
	first := max(len(p.sampleTimes)-progressSampleCount+1, 0)
	p.sampleTimes, p.recordCounts = append(p.sampleTimes[first:], now), append(p.recordCounts[first:], reader.RecordCount)
	processedCount := reader.RecordCount - p.recordCounts[0]
	if processedCount == 0 || reader.RecordCount >= sealed.RecordCount || reader.Timestamp >= sealed.Timestamp {
		return 0
	}
	backlogDuration := float64(now-p.sampleTimes[0]) * float64(sealed.RecordCount-reader.RecordCount) / float64(processedCount)
	return time.Duration(min(backlogDuration, maxLagGrowth*float64(sealed.Timestamp-reader.Timestamp)))
}

// bulkWriteLimit paces the bulk writes of all identities.
type bulkWriteLimit struct {
	// rate is zero without a limit. fullRate is the highest one at which they were served before it.
	rate, fullRate float64
	nextStartTime  time.Duration
}

// HasBulkWrites reports whether bulk writes have recently arrived, so that SetLogLag has an effect.
func (s *Scheduler[I]) HasBulkWrites() bool {
	for _, current := range s.flows {
		if current.Kind == KindBulkWrite {
			return true
		}
	}
	return false
}

// SetLogLag takes the highest result of PredictLag. The rate of bulk writes falls in proportion to it, so it settles where the readers keep up.
func (s *Scheduler[I]) SetLogLag(lag time.Duration) {
	limit, servedRate := &s.bulkWrites, 0.0
	for _, current := range s.flows {
		if current.Kind == KindBulkWrite {
			servedRate += current.getServedRate()
		}
	}
	if limit.rate == 0 {
		limit.fullRate = max(servedRate, limit.fullRate/2)
	}
	share := (maxLagTickCount - float64(lag)/float64(s.tickInterval)) / (maxLagTickCount - minLagTickCount)
	if limit.rate = max(share*limit.fullRate, minBulkWriteRate); share >= 1 {
		limit.rate = 0
	}
}

func (l *bulkWriteLimit) recordStart(cost int, now, tickInterval time.Duration) {
	if l.rate > 0 {
		l.nextStartTime = max(l.nextStartTime, now-tickInterval) + time.Duration(float64(cost)/l.rate*float64(time.Second))
	}
}
