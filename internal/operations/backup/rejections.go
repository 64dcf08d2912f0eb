package backup

import (
	"errors"
	"time"

	"github.com/kalden/kalden/internal/operations/objectstore"
)

// rejectionTracker measures for how long the store has rejected consecutive rounds, or consecutive steps of the scan.
type rejectionTracker struct {
	// startTime is the end of the first rejected attempt, or zero.
	startTime time.Time
}

// recordAttempt follows an attempt that began at attemptStartTime and returned err.
func (r *rejectionTracker) recordAttempt(err error, attemptStartTime time.Time) (isRejectionFinal bool) {
	switch {
	case !errors.Is(err, objectstore.ErrRejected):
		r.startTime = time.Time{}
		return false
	case r.startTime.IsZero():
		r.startTime = time.Now()
	default:
		// A long attempt may have waited through an outage, so it counts as at most a second of rejections.
		r.startTime = r.startTime.Add(max(0, time.Since(attemptStartTime)-time.Second))
	}
	return objectstore.IsRejectionFinal(err, r.startTime)
}
