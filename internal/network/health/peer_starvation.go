package health

// The peers count as starved from degradedScore on, with the scores of hysteresis. That lasts for up to maxStarvationScore
// periods, because a saturated cluster has quiet seconds too.
const maxStarvationScore = 40

// peerStarvation detects that the peers lack CPU time too. The busiest node is then always an outlier, and its handover
// only adds hundreds of elections to the overload (journal/bugs/overload-outlasts-restart.md).
type peerStarvation struct{ score int }

// addPeriod counts a period in which half of the peers have paused. Of two peers both must have, or the
// jitter of one would keep the leaders from the other.
func (s *peerStarvation) addPeriod(peers []*link) (isStarved bool) {
	pausedCount := 0
	for _, peer := range peers {
		if peer.latest.hasPaused {
			pausedCount++
		}
	}
	if len(peers) > 0 && 2*pausedCount >= len(peers) && pausedCount >= min(2, len(peers)) {
		s.score = min(s.score+outlierScore, degradedScore+maxStarvationScore)
	} else {
		s.score = max(s.score-1, 0)
	}
	return s.score >= degradedScore
}

// findOnlyUnpausedPeer returns the other of two peers if exactly one has paused, and else nil. The upper median of two
// is the worse, so that pause would hide a starvation.
func findOnlyUnpausedPeer(peers []*link) *link {
	switch {
	case len(peers) != 2 || peers[0].latest.hasPaused == peers[1].latest.hasPaused:
		return nil
	case peers[0].latest.hasPaused:
		return peers[1]
	default:
		return peers[0]
	}
}
