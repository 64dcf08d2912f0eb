package health

import "time"

// The peers count as starved from degradedScore on, with the scores of hysteresis. That lasts for up to maxStarvationScore
// periods, because a saturated cluster has quiet seconds too.
const maxStarvationScore = 40

// peerStarvation detects that the peers lack CPU time too. The busiest node is then always an outlier, and its handover
// only adds hundreds of elections to the overload (journal/overload-outlasts-restart.md).
type peerStarvation struct{ score int }

// addPeriod counts the peers whose peakDelay is at least minPauseDuration, which that of any late tick is.
func (s *peerStarvation) addPeriod(peers []measurements, minPauseDuration time.Duration) (isStarved bool) {
	if len(peers) > 0 && getUpperMedian(peers, func(peer measurements) time.Duration { return peer.peakDelay }) >= minPauseDuration {
		s.score = min(s.score+outlierScore, degradedScore+maxStarvationScore)
	} else {
		s.score = max(s.score-1, 0)
	}
	return s.score >= degradedScore
}
