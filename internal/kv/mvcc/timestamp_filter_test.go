package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimestampFilterHasNoFalseNegativesAndIsExactForRecentTimestamps(t *testing.T) {
	var filter timestampFilter
	var added []uint64
	random := rand.New(rand.NewPCG(1, 1))
	for index := range uint64(5 * maxFilterWordCount) {
		timestamp := 2 * (100*index + random.Uint64N(1000) + 1)
		filter.addInterval(timestamp, timestamp)
		added = append(added, timestamp)
		require.False(t, filter.mayOverlap(timestamp+1, timestamp+1))
	}
	for _, timestamp := range added {
		require.True(t, filter.mayOverlap(timestamp, timestamp), "timestamp=%d", timestamp)
	}
	require.NotZero(t, filter.floor)
}

func TestTimestampFilterIsExactForIntervals(t *testing.T) {
	var filter timestampFilter
	filter.addInterval(100, 200)
	for first := uint64(1); first < 300; first++ {
		for last := first; last < 300; last++ {
			require.Equal(t, first <= 200 && last >= 100, filter.mayOverlap(first, last), "first=%d last=%d", first, last)
		}
	}
}
