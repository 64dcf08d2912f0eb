package mvcc

import (
	"bytes"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Under overload most locks exceed BlockerAgeLimit, and searching them at every tick would occupy the loop. A search that visits
// minLongSearchLockCount locks and finds no orphan therefore postpones the next by searchIntervalPerLock for each, unless an owner is down.
const (
	minLongSearchLockCount = 4096
	searchIntervalPerLock  = 10 * time.Microsecond
)

// OrphanPolicy decides which locks a range leader hands to the resolver. It affects latency only:
// checking the primary of any lock is safe.
type OrphanPolicy struct {
	IsOwnerAlive func(owner protocol.OwnerID) bool
	// ElectionGrace is the time that owners get to connect to a new leader.
	ElectionGrace time.Duration
	// AgeLimit is the age at which the lock of a live owner becomes an orphan.
	AgeLimit time.Duration
	// ReservationAgeLimit is AgeLimit for a reservation. It is at most AgeLimit.
	ReservationAgeLimit time.Duration
	// BlockerAgeLimit is the age at which the primary of a lock that blocks a read is read, once. It is at most ReservationAgeLimit.
	BlockerAgeLimit time.Duration
	// RetryInterval is the time after which a lock that is still present is returned again.
	RetryInterval time.Duration
	// ReadTimeout is the time after which a waiting read gets StatusExpired. It exceeds AgeLimit.
	ReadTimeout time.Duration
	SpillBudget SpillBudget
}

// Orphan is a lock whose primary should be checked.
type Orphan struct {
	Attempt
	// Key is nil for a primary lock, which the check itself removes.
	Key []byte
	// IsReservation means that the lock can be dropped without a check.
	IsReservation bool
	// MayCommit means that the owner is alive and the lock is young, so its primary must only be read.
	MayCommit bool
	// FencingToken, unless it is zero, is the token with which an outcome that is read from now on passes the fence.
	FencingToken uint64
	// SpillWrite, if set, is a write to Key that spills its account or continues its numbering. No primary is checked.
	SpillWrite []byte
}

// CollectOrphans appends the orphan locks of the range to orphans, oldest first, until it has
// maxCount elements, and expires the reads that have waited too long. If all owners are alive and
// no lock is old, its cost does not depend on the number of locks. Call it on the leader's loop.
func (m *Machine) CollectOrphans(orphans []Orphan, maxCount int, now time.Duration, policy *OrphanPolicy) []Orphan {
	var deadOwners []protocol.OwnerID
	if now-m.electedAt >= policy.ElectionGrace {
		for _, counter := range m.owners {
			if !policy.IsOwnerAlive(counter.owner) {
				deadOwners = append(deadOwners, counter.owner)
			}
		}
	}
	if now < m.nextOrphanSearchTime && len(deadOwners) == 0 {
		return orphans
	}
	firstIndex, visitedCount := len(orphans), 0
	for held := m.locks.oldest; held != nil; held, visitedCount = held.links[scopeRange].newer, visitedCount+1 {
		age, isReservation := now-held.createdAt, held.kind == lockReservation
		if age < policy.BlockerAgeLimit && len(deadOwners) == 0 {
			break
		}
		isOld := age >= policy.AgeLimit || isReservation && age >= policy.ReservationAgeLimit
		if isOld {
			m.expireReads(held, now-policy.ReadTimeout)
		}
		if write := findSpillWrite(held, &policy.SpillBudget); write != nil && len(orphans) < maxCount {
			orphans = append(orphans, Orphan{Key: bytes.Clone(held.key), SpillWrite: write})
		}
		switch {
		case held.kind == lockSpill || len(orphans) >= maxCount || now < held.retryAt:
		case isOld || slices.Contains(deadOwners, held.Owner):
			held.retryAt, held.checkCount = now+policy.RetryInterval, min(held.checkCount+1, 2)
			orphan := Orphan{Attempt: held.Attempt, IsReservation: isReservation, FencingToken: m.fence.getToken(held.StartTimestamp)}
			if held.kind != lockPrimary {
				orphan.Key = bytes.Clone(held.key)
			}
			orphans = append(orphans, orphan)
		case age >= policy.BlockerAgeLimit && len(held.reads) > 0 && !held.wasPrimaryRead && held.kind != lockPrimary:
			// A delayed copy of a prewrite leaves a lock that its owner never resolves.
			held.wasPrimaryRead = true
			orphans = append(orphans, Orphan{Attempt: held.Attempt, Key: bytes.Clone(held.key), MayCommit: true, FencingToken: m.fence.getToken(held.StartTimestamp)})
		}
	}
	if len(orphans) == firstIndex && visitedCount >= minLongSearchLockCount {
		m.nextOrphanSearchTime = now + min(time.Duration(visitedCount)*searchIntervalPerLock, policy.BlockerAgeLimit)
	}
	return orphans
}

// expireReads answers the reads that wait for held and arrived at or before cutoff.
func (m *Machine) expireReads(held *lock, cutoff time.Duration) {
	held.reads = slices.DeleteFunc(held.reads, func(read *deferredRead) bool {
		if read.arrivedAt > cutoff {
			return false
		}
		m.deferredCount--
		m.host.CompleteRead(read.ticket, appendStatus(nil, StatusExpired))
		return true
	})
}

// LockStatus describes the locks of one or more ranges.
type LockStatus struct {
	Count int `json:"count"`
	// The other fields describe the oldest lock. Its age restarts when its state machine is opened.
	OldestAge     time.Duration `json:"oldest_age"`
	OldestKey     []byte        `json:"oldest_key"`
	OldestAttempt Attempt       `json:"oldest_attempt"`
}

// Merge adds the locks of other to s.
func (s *LockStatus) Merge(other LockStatus) {
	count := s.Count + other.Count
	if s.Count == 0 || other.OldestAge > s.OldestAge {
		*s = other
	}
	s.Count = count
}

// GetLockStatus describes the locks of the range.
func (m *Machine) GetLockStatus(now time.Duration) LockStatus {
	oldest := m.locks.oldest
	for oldest != nil && oldest.kind == lockSpill {
		oldest = oldest.links[scopeRange].newer
	}
	if oldest == nil {
		return LockStatus{}
	}
	return LockStatus{Count: m.index.count, OldestAge: now - oldest.createdAt, OldestKey: bytes.Clone(oldest.key), OldestAttempt: oldest.Attempt}
}
