package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitPolicyFollowsTheLoad(t *testing.T) {
	const short, long = 50 * time.Microsecond, 50 * time.Millisecond
	for name, scenario := range map[string]struct {
		waitDurations          []time.Duration
		keepsProcessor, isBusy bool
	}{
		"busy":                 {[]time.Duration{short}, true, true},
		"low rate":             {[]time.Duration{10 * short}, true, false},
		"idle":                 {[]time.Duration{long}, false, false},
		"bursts of heartbeats": {[]time.Duration{long, short, short, short, short}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			policy := waitPolicy{canKeepProcessor: true, isActive: !scenario.keepsProcessor, isBusy: !scenario.isBusy}
			for range 2000 {
				for _, waitDuration := range scenario.waitDurations {
					policy.recordCycle(short, waitDuration)
				}
			}
			require.Equal(t, scenario.keepsProcessor, policy.shouldKeepProcessor(0))
			require.Equal(t, scenario.isBusy, policy.isBusy)
			require.False(t, policy.shouldKeepProcessor(maxKeptWaitDuration))
		})
	}
}

func TestBatchIntervalAppliesOnlyWhileTheLoopKeepsItsProcessor(t *testing.T) {
	policy := waitPolicy{canKeepProcessor: true, batchInterval: time.Millisecond}
	require.Zero(t, policy.getBatchDelay(0), "the loop is idle")
	policy.isActive = true
	require.Equal(t, 700*time.Microsecond, policy.getBatchDelay(300*time.Microsecond))
	require.Zero(t, policy.getBatchDelay(2*time.Millisecond))
	policy.isSharing = true
	require.Zero(t, policy.getBatchDelay(0))
}
