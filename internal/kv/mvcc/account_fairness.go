package mvcc

import (
	"maps"
	"time"
)

// An Add that meets the lock of an update leaves no reservation, so consecutive updates could overtake it without end.
// The range remembers the oldest such retry, and asks younger updates to wait for it. That is advice in the answer to
// a read: no write depends on it, so it is neither stored nor equal on all replicas.

// maxOvertakenAge ends the wait for an Add whose coordinator has stopped.
const maxOvertakenAge = 500 * time.Millisecond

type overtakenAdd struct {
	firstTimestamp uint64
	expiryTime     time.Duration
}

// observeRetry follows the prewrite of a retry, also of an update.
func (t *accountTable) observeRetry(target *account, firstTimestamp uint64) {
	oldest, isKnown := t.overtakenAdds[string(target.key)]
	if target.modified.updateCount == 0 && target.modified.barrierCount == 0 && oldest.firstTimestamp != firstTimestamp {
		return
	}
	now := t.host.GetTime()
	if t.overtakenAdds == nil {
		t.overtakenAdds = map[string]overtakenAdd{}
	} else if !isKnown {
		maps.DeleteFunc(t.overtakenAdds, func(_ string, other overtakenAdd) bool { return other.expiryTime <= now })
	}
	if oldest.expiryTime <= now || firstTimestamp <= oldest.firstTimestamp {
		t.overtakenAdds[string(target.key)] = overtakenAdd{firstTimestamp: firstTimestamp, expiryTime: now + maxOvertakenAge}
	}
}

// observeCommit ends the wait for a retry. An admission does not, because another account can reject the same attempt.
func (t *accountTable) observeCommit(committed *lock) {
	if committed.priority != 0 && t.overtakenAdds[string(committed.key)].firstTimestamp == committed.priority {
		delete(t.overtakenAdds, string(committed.key))
	}
}

// shouldUpdateYield is true behind a lock in doubt, where a barrier would stop the account and drain nothing. Otherwise
// it is false for an update with a barrier, behind which the Add waits.
func (t *accountTable) shouldUpdateYield(target *account, firstTimestamp uint64) bool {
	if held := target.locks.oldest; held != nil && (held.kind == lockSpill || held.kind != lockReservation && held.checkCount > 0) {
		return true
	}
	oldest := t.overtakenAdds[string(target.key)]
	return t.host.GetTime() < oldest.expiryTime && oldest.firstTimestamp < firstTimestamp && t.findSecondaryLock(target.key, firstTimestamp) == nil
}
