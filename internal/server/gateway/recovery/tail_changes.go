package recovery

import (
	"cmp"
	"math"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// extendTailChanges returns stored if that continues changes, which has every one up to knownTimestamp, and otherwise changes.
// A stored list can be of a history that an earlier recovery has replaced.
func extendTailChanges(changes []keyspace.TailChange, knownTimestamp uint64, stored []keyspace.TailChange) []keyspace.TailChange {
	if count := len(changes); len(stored) > count && slices.Equal(stored[:count], changes) && stored[count].MinTimestamp > knownTimestamp {
		return stored
	}
	return changes
}

// selectAllLostTails returns the changes of schedule, and further ones that select every lost tail for the single timestamp unissued.
// The survivor may have missed all changes that used such a tail, and the replay checks only those that the changes select.
func (s rangeSet) selectAllLostTails(schedule keyspace.TailSchedule, unissued uint64) []keyspace.TailChange {
	tailCount := 0
	for index := range keyspace.MaxTailCount {
		if tail := s.findTail(index); tail != nil && (index == 0 || tail != s.findTail(index-1)) && schedule.GetMaxCount(tail.Recovery.GetWatermark()+1, math.MaxUint64) <= index {
			tailCount = index + 1
		}
	}
	if tailCount == 0 {
		return schedule.Changes
	}
	for _, earlier := range schedule.Changes {
		unissued = max(unissued, earlier.MinTimestamp)
	}
	return append(slices.Clip(schedule.Changes),
		keyspace.TailChange{MinTimestamp: unissued, TailCount: tailCount, IsAutomatic: true},
		keyspace.TailChange{MinTimestamp: unissued + 1, TailCount: schedule.GetLatestCount(), IsAutomatic: true})
}

// planReturnToFirstTail returns a change to one tail, or nil. After explainedTimestamp no row shows the number of tails, so the
// survivor may have missed a decrease. The records of that time would then select a complete tail, which accepts none.
func (s rangeSet) planReturnToFirstTail(schedule keyspace.TailSchedule, explainedTimestamp uint64) *keyspace.TailChange {
	first, hasCompleteTail := s.findTail(0), false
	for tailIndex := range schedule.GetLatestCount() {
		hasCompleteTail = hasCompleteTail || s.findTail(tailIndex) == nil
	}
	if first == nil || !hasCompleteTail {
		return nil
	}
	startKey := getHigherKey(first.StartKey, keyspace.AppendEvidenceKey(nil, 0, max(explainedTimestamp, first.Recovery.GetWatermark())+1))
	return &keyspace.TailChange{MinTimestamp: mvcc.GetEvidenceTimestamp(startKey), TailCount: 1, IsAutomatic: true}
}

// planIncreaseToLostTail returns nil unless the lowest lost tail is one that schedule does not use. The survivor may then have
// missed an increase that no row of a complete tail shows, and the recovery would look for no record. The change selects that tail
// from as early as keys, which are in order, allow.
func (s rangeSet) planIncreaseToLostTail(schedule keyspace.TailSchedule, knownTimestamp uint64, keys [][]byte) (best *keyspace.TailChange) {
	lostIndex := 0
	for lostIndex < keyspace.MaxTailCount && s.findTail(lostIndex) == nil {
		lostIndex++
	}
	for tailCount := lostIndex + 1; lostIndex >= schedule.GetLatestCount() && tailCount <= keyspace.MaxTailCount; tailCount++ {
		change := &keyspace.TailChange{MinTimestamp: knownTimestamp + 1, TailCount: tailCount, IsAutomatic: true}
		for _, key := range slices.Backward(keys) {
			if timestamp := mvcc.GetEvidenceTimestamp(key); keyspace.GetTailIndex(timestamp, tailCount) != key[1] {
				change.MinTimestamp = timestamp + 1
				break
			}
		}
		if best == nil || change.MinTimestamp < best.MinTimestamp {
			best = change
		}
	}
	return best
}

// inferTailChanges returns the changes of schedule, and further ones such that each of keys is in the tail of its timestamp.
// For those rows any such schedule is as good as the lost one, which no process remembers.
func inferTailChanges(schedule keyspace.TailSchedule, keys [][]byte) []keyspace.TailChange {
	slices.SortFunc(keys, func(first, second []byte) int {
		return cmp.Compare(mvcc.GetEvidenceTimestamp(first), mvcc.GetEvidenceTimestamp(second))
	})
	countExplained := func(getTailCount func(timestamp uint64) int) int {
		for index, key := range keys {
			if timestamp := mvcc.GetEvidenceTimestamp(key); keyspace.GetTailIndex(timestamp, getTailCount(timestamp)) != key[1] {
				return index
			}
		}
		return len(keys)
	}
	changes := slices.Clone(schedule.Changes)
	for keys = keys[countExplained(func(timestamp uint64) int { return schedule.GetMaxCount(timestamp, timestamp) }):]; len(keys) > 0; {
		best, explainedCount := keyspace.TailChange{MinTimestamp: mvcc.GetEvidenceTimestamp(keys[0]), TailCount: keyspace.MaxTailCount}, 0
		for tailCount := 1; tailCount <= keyspace.MaxTailCount; tailCount++ {
			if count := countExplained(func(uint64) int { return tailCount }); count > explainedCount {
				best.TailCount, explainedCount = tailCount, count
			}
		}
		changes, keys = append(changes, best), keys[max(explainedCount, 1):]
	}
	return changes
}
