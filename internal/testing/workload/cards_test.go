package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestCardPaymentCountsOnceWithTheLatencyOfItsSlowerCall(t *testing.T) {
	for _, latencies := range [][2]time.Duration{{30 * time.Millisecond, 10 * time.Millisecond}, {10 * time.Millisecond, 30 * time.Millisecond}} {
		// Payments do not overlap, so each hold gets an odd transfer ID and its capture the next.
		report, recorded := runFakeLoad(t, "cards", Load{Rate: 10, Duration: time.Second}, func(_ time.Duration, result *kaldenv1.TransferResult) time.Duration {
			return latencies[1-result.TransferId%2]
		})
		require.Empty(t, recorded.violations)
		require.EqualValues(t, 10, recorded.committedCount)
		require.InDelta(t, 30, report.P50, 0.3)
		require.InDelta(t, 30, report.Max, 0.3)
		for _, committed := range recorded.getSample() {
			require.Zero(t, committed.transferID%2, "the sample holds a hold instead of its capture")
		}
	}
}
