package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMaxCountCoversEveryTimestampOfTheInterval(t *testing.T) {
	schedule := TailSchedule{InitialCount: 3, Changes: []TailChange{{2, 1, false}, {4, 9, true}, {4, 2, false}, {5, 4, true}, {7, 1, true}}}
	expectedCounts := []int{3, 3, 1, 1, 2, 4, 4, 1, 1}
	for minTimestamp := range expectedCounts {
		expected := 0
		for maxTimestamp := minTimestamp; maxTimestamp < len(expectedCounts); maxTimestamp++ {
			expected = max(expected, expectedCounts[maxTimestamp])
			require.Equal(t, expected, schedule.GetMaxCount(uint64(minTimestamp), uint64(maxTimestamp)), "interval=[%d, %d]", minTimestamp, maxTimestamp)
		}
	}
	require.Equal(t, 1, schedule.GetLatestCount())
}
