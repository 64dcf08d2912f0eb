package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopSpinsOnlyBetweenFrequentShortBatches(t *testing.T) {
	const short, long = 50 * time.Microsecond, 50 * time.Millisecond
	for name, scenario := range map[string]struct {
		batchDuration time.Duration
		waitDurations []time.Duration
		isSpinning    bool
	}{
		"busy":                 {short, []time.Duration{short}, true},
		"idle":                 {short, []time.Duration{long}, false},
		"bursts of heartbeats": {short, []time.Duration{long, short, short, short, short}, false},
		"saturated":            {10 * short, []time.Duration{short}, false},
	} {
		t.Run(name, func(t *testing.T) {
			policy := spinPolicy{isAllowed: true}
			for range 1000 {
				for _, waitDuration := range scenario.waitDurations {
					policy.recordCycle(scenario.batchDuration, waitDuration)
				}
			}
			require.Equal(t, scenario.isSpinning, policy.shouldSpin(0))
			require.False(t, policy.shouldSpin(maxSpinDuration))
		})
	}
}
