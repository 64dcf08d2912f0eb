package simbench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kalden/kalden/internal/testing/workload"
)

// A read that also waited for later locks, or for commits to be applied, would take at least six.
func TestBusyAccountIsReadInFiveRoundTrips(t *testing.T) {
	t.Parallel()
	bench := startBench(t, Options{Hardware: Hardware{RoundTrip: stepTime}, NodeCount: 3, GatewayCount: 2, AccountCount: 1000, OmitsCohorts: true})
	report := runLoad(t, bench, workload.Load{Rate: 10_000, Warmup: 100 * time.Millisecond, Duration: 200 * time.Millisecond})
	for _, kind := range []string{"merchant_balance", "merchant_statement"} {
		assert.InDelta(t, 5, report.Calls[kind].P50/float64(stepTime.Milliseconds()), 0.3, kind)
	}
}
