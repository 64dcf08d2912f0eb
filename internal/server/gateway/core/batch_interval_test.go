package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIntervalFollowsConcurrency(t *testing.T) {
	var policy batchIntervalPolicy
	addSamples := func(activeCost int) (interval time.Duration) {
		for range 2 * intervalSampleCount {
			interval = policy.addSample(activeCost)
		}
		return interval
	}
	require.Zero(t, addSamples(fullCohortCost))
	require.InDelta(t, maxBatchInterval/2, addSamples(fullCohortCost+350), float64(maxBatchInterval/4))
	require.Equal(t, maxBatchInterval, addSamples(100_000))
	require.Zero(t, addSamples(1), "a past overload must not delay a single caller")
}
