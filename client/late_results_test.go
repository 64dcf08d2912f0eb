package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAQueueOfExpiredResultsCountsAsLate(t *testing.T) {
	// Ten results arrive per second. queuedCount later items have been sent when one does.
	detectLateResults := func(queuedCount uint64, isExpired func(itemID uint64) bool) (isDetected bool) {
		var late lateResults
		for itemID := range uint64(100) {
			isDetected = late.recordResult(itemID, itemID+1+queuedCount, isExpired(itemID), time.Duration(itemID)*100*time.Millisecond) || isDetected
		}
		return isDetected
	}
	require.True(t, detectLateResults(50, func(uint64) bool { return true }))
	require.False(t, detectLateResults(2, func(uint64) bool { return true }), "timeouts below the round trip")
	require.False(t, detectLateResults(50, func(itemID uint64) bool { return itemID%5 != 0 }), "results that are still awaited")
}
