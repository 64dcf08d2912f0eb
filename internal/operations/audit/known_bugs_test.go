//go:build knownbugs

package audit

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugIncrementalAuditsSkipUnchangedOpenHolds(t *testing.T) {
	knownbug.ExpectFailure(t, "no incremental audit checks the row of an open hold again while the hold has no new record", `two whole cycles have missed the damaged hold`, func(t *testing.T) {
		cluster, options := startIncrementalAudits(t)
		require.Empty(t, runAudits(t, options, testCycleLength))
		cluster.cells[pendingCell].RemainingAmount++
		report, err := Run(t.Context(), options.Options)
		require.NoError(t, err)
		require.Contains(t, strings.Join(report.Problems, "\n"), "hold 69", "a full audit must find the damaged hold")
		require.NotEmpty(t, runAudits(t, options, 2*testCycleLength), "two whole cycles have missed the damaged hold")
	})
}
