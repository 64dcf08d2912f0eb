//go:build cluster

package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockStepNeedsThePresentTime(t *testing.T) {
	t.Parallel()
	startAdminCluster(t, 3)
	requireKaldenFailure(t, `current_time="" must be an RFC 3339 time`, "clock", "step")
	requireKaldenFailure(t, `current_time="2027-01-15T09:30:00" must be`, "clock", "step", "--current-time", "2027-01-15T09:30:00")
	for _, wrongTime := range []string{"0001-01-01T00:00:00Z", time.Now().Add(time.Hour).Format(time.RFC3339), "9999-01-01T00:00:00Z"} {
		requireKaldenFailure(t, "the ledger clock was not stepped", "clock", "step", "--current-time", wrongTime)
	}
	clock := runKaldenJSON(t, "clock", "step", "--current-time", time.Now().Format(time.RFC3339))
	require.Equal(t, true, clock["is_set"])
	require.Regexp(t, `Ledger time +\d{4}-.*\nClock skew +.* node-\d`, runKalden(t, "status"))
}
