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

// findFirstLostTail returns the lowest index of a lost tail, or keyspace.MaxTailCount.
func (s rangeSet) findFirstLostTail() (tailIndex int) {
	for tailIndex < keyspace.MaxTailCount && s.findTail(tailIndex) == nil {
		tailIndex++
	}
	return tailIndex
}

// planIncreaseToLostTail returns nil unless the lowest lost tail is one that schedule does not use. The survivor may then have
// missed an increase that no row of a complete tail shows, and the recovery would look for no record. The change selects that tail
// from as early as keys, which are in order, allow.
func (s rangeSet) planIncreaseToLostTail(schedule keyspace.TailSchedule, knownTimestamp uint64, keys [][]byte) (best *keyspace.TailChange) {
	lostIndex := s.findFirstLostTail()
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

// timestampSampler keeps an even sample of the timestamps from minTimestamp on.
type timestampSampler struct {
	minTimestamp uint64
	samples      []uint64
	// Of addedCount timestamps, samples has one in 1<<strideShift.
	addedCount, strideShift int
}

func (s *timestampSampler) addTimestamp(timestamp uint64) {
	const maxSampleCount = 1 << 15
	if timestamp < s.minTimestamp {
		return
	}
	if s.addedCount++; s.addedCount%(1<<s.strideShift) == 0 {
		s.samples = append(s.samples, timestamp)
	}
	if len(s.samples) == maxSampleCount {
		for index := range maxSampleCount / 2 {
			s.samples[index] = s.samples[2*index+1]
		}
		s.samples, s.strideShift = s.samples[:maxSampleCount/2], s.strideShift+1
	}
}

// tailHint is a start timestamp whose tail is known to be one that isValidTail accepts.
type tailHint struct {
	timestamp   uint64
	isValidTail func(tailIndex byte) bool
	// isSample marks an outcome that no range has. Others may be near it, of which no hint tells.
	isSample bool
}

func (h tailHint) isExplainedBy(tailCount int) bool {
	return h.isValidTail(keyspace.GetTailIndex(h.timestamp, tailCount))
}

// listSampleHints returns a hint for each of transferIDs after knownTimestamp that has none of keys. Its tail must be lost.
func (s rangeSet) listSampleHints(transferIDs []uint64, knownTimestamp uint64, keys [][]byte) (hints []tailHint) {
	hasRow := map[uint64]bool{}
	for index := 0; index < len(keys) && len(transferIDs) > 0; index++ {
		hasRow[mvcc.GetEvidenceTimestamp(keys[index])] = true
	}
	for _, transferID := range transferIDs {
		if transferID > knownTimestamp && !hasRow[transferID] {
			hints = append(hints, tailHint{transferID, func(tailIndex byte) bool { return s.isInWindow(tailIndex, transferID) }, true})
		}
	}
	return hints
}

// inferTailChanges returns the changes of schedule, and further ones such that each of keys is in the tail of its timestamp, and samples hold.
// For those rows any such schedule is as good as the lost one, which no process remembers. It sorts keys, which follow knownTimestamp.
func inferTailChanges(schedule keyspace.TailSchedule, knownTimestamp uint64, keys [][]byte, samples []tailHint) []keyspace.TailChange {
	slices.SortFunc(keys, func(first, second []byte) int {
		return cmp.Compare(mvcc.GetEvidenceTimestamp(first), mvcc.GetEvidenceTimestamp(second))
	})
	hints := slices.Clone(samples)
	for _, key := range keys {
		hints = append(hints, tailHint{timestamp: mvcc.GetEvidenceTimestamp(key), isValidTail: func(tailIndex byte) bool { return tailIndex == key[1] }})
	}
	slices.SortStableFunc(hints, func(first, second tailHint) int { return cmp.Compare(first.timestamp, second.timestamp) })
	findUnexplained := func(index int, getTailCount func(timestamp uint64) int) int {
		for index < len(hints) && hints[index].isExplainedBy(getTailCount(hints[index].timestamp)) {
			index++
		}
		return index
	}
	changes := slices.Clone(schedule.Changes)
	for index := findUnexplained(0, func(timestamp uint64) int { return schedule.GetMaxCount(timestamp, timestamp) }); index < len(hints); {
		best, endIndex := keyspace.TailChange{MinTimestamp: hints[index].timestamp, TailCount: keyspace.MaxTailCount}, index
		for tailCount := 1; tailCount <= keyspace.MaxTailCount; tailCount++ {
			if next := findUnexplained(index, func(uint64) int { return tailCount }); next > endIndex {
				best.TailCount, endIndex = tailCount, next
			}
		}
		if hints[index].isSample && endIndex > index {
			best.MinTimestamp, best.IsAutomatic = min(best.MinTimestamp, findEarliestStart(hints[:index], best.TailCount, knownTimestamp, changes)), true
		}
		if !hints[index].isSample || endIndex > index { // No count puts any other sample in a lost tail, and the replay refuses that.
			changes = append(changes, best)
		}
		index = max(endIndex, index+1)
	}
	return changes
}

// findEarliestStart returns the lowest timestamp from which tailCount can follow changes and explains hints.
func findEarliestStart(hints []tailHint, tailCount int, knownTimestamp uint64, changes []keyspace.TailChange) uint64 {
	start := knownTimestamp + 1
	if len(changes) > 0 {
		start = max(start, changes[len(changes)-1].MinTimestamp)
	}
	for _, hint := range slices.Backward(hints) {
		if !hint.isExplainedBy(tailCount) {
			return max(start, hint.timestamp+1)
		}
	}
	return start
}
