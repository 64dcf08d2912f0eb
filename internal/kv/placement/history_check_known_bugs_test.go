//go:build knownbugs

package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

// No history has been attached here, so the voter has all that its range ever had. The check does not read that progress.
func TestKnownBugHistoryRangeWaitsUntilItsHistoryIsAttached(t *testing.T) {
	knownbug.ExpectFailure(t, "no voter of a range without its history counts as complete", `it lacks the history`, func(t *testing.T) {
		require.NoError(t, checkVoterWithBound(t, 5))
	})
}
