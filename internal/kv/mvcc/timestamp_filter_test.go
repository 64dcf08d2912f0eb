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
		filter.addTimestamp(timestamp)
		added = append(added, timestamp)
		require.False(t, filter.mayContain(timestamp+1))
	}
	for _, timestamp := range added {
		require.True(t, filter.mayContain(timestamp), "timestamp=%d", timestamp)
	}
	require.NotZero(t, filter.floor)
}
