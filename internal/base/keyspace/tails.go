package keyspace

import "slices"

// MaxTailCount is the number of values of the tail index byte.
const MaxTailCount = 1 << 8

// TailChange sets the number of evidence tails for the start timestamps from MinTimestamp on.
type TailChange struct {
	MinTimestamp uint64
	TailCount    int
	// IsAutomatic is false for a change by an operator.
	IsAutomatic bool
}

// TailSchedule maps each start timestamp to the number of evidence tails.
type TailSchedule struct {
	// InitialCount applies below the first change.
	InitialCount int
	// Changes is ordered by MinTimestamp. Of two with the same, the later one applies.
	Changes []TailChange
}

// GetMaxCount returns the highest count of any timestamp in [minTimestamp, maxTimestamp].
func (s TailSchedule) GetMaxCount(minTimestamp, maxTimestamp uint64) (maxCount int) {
	for index := len(s.Changes) - 1; index >= 0; index-- {
		if change := s.Changes[index]; change.MinTimestamp <= maxTimestamp {
			if maxCount = max(maxCount, change.TailCount); change.MinTimestamp <= minTimestamp {
				return maxCount
			}
			maxTimestamp = change.MinTimestamp - 1
		}
	}
	return max(maxCount, s.InitialCount)
}

// GetLatestCount returns the count of the last change, which may not be in effect yet.
func (s TailSchedule) GetLatestCount() int { return s.GetMaxCount(^uint64(0), ^uint64(0)) }

// GetConfiguredCount returns the count of the last change by an operator, or InitialCount.
func (s TailSchedule) GetConfiguredCount() int {
	for _, change := range slices.Backward(s.Changes) {
		if !change.IsAutomatic {
			return change.TailCount
		}
	}
	return s.InitialCount
}
