package multiraft

import "time"

// The jobs of online reads share the disk with the Raft log, and with the accounts that transfers load. Each job has one
// file read in flight, so their number bounds the disk's queue in front of a transfer (journal/decisions/detached-pages.md).
const (
	// maxReadSlotCount exceeds the number of processors, because these reads often wait for the disk.
	minReadSlotCount, maxReadSlotCount = 3, 16
	// The limit changes once per slotInterval.
	slotInterval = 100 * time.Millisecond
	// A log write is late if it exceeds its normal duration by half, and by lateWriteMargin more.
	lateWriteMargin = 250 * time.Microsecond
	// Reads whose mean duration is below diskReadDuration do not wait for the disk, and so do not delay the log.
	diskReadDuration = 300 * time.Microsecond
	// meanDivisor is the inverse weight of a sample in a mean duration.
	meanDivisor = 16
)

// readSlots limits those jobs. The limit falls by a third after an interval in which reads have waited for the
// disk and most log writes were late, and otherwise rises by one.
type readSlots struct {
	usedCount, withheldCount int
	// normalWriteDuration is the mean of the log writes that ended beside at most minReadSlotCount jobs.
	normalWriteDuration, meanReadDuration time.Duration
	// These describe the interval that ends at endTime.
	endTime                    time.Duration
	writeCount, lateWriteCount int
}

// getLimit leaves a slot to each job that loads the accounts of transfers.
func (s *readSlots) getLimit(prefetchJobCount int) int {
	return max(maxReadSlotCount-s.withheldCount-prefetchJobCount, minReadSlotCount)
}

func (s *readSlots) recordRead(duration time.Duration) {
	s.meanReadDuration += (duration - s.meanReadDuration) / meanDivisor
}

func (s *readSlots) recordLogWrite(now, duration time.Duration) {
	switch s.writeCount++; {
	case s.normalWriteDuration == 0:
		s.normalWriteDuration = duration
	case s.usedCount <= minReadSlotCount:
		s.normalWriteDuration += min(duration-s.normalWriteDuration, s.normalWriteDuration) / meanDivisor // A stall must not become normal.
	case duration > s.normalWriteDuration*3/2+lateWriteMargin:
		s.lateWriteCount++
	}
	s.updateLimit(now)
}

func (s *readSlots) updateLimit(now time.Duration) {
	if now < s.endTime {
		return
	}
	if 2*s.lateWriteCount > s.writeCount && s.meanReadDuration >= diskReadDuration {
		s.withheldCount = maxReadSlotCount - max(s.getLimit(0)*2/3, minReadSlotCount)
	} else {
		s.withheldCount = max(s.withheldCount-1, 0)
	}
	s.endTime, s.writeCount, s.lateWriteCount = now+slotInterval, 0, 0
}
