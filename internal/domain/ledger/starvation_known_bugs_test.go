//go:build knownbugs

package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugContendedReversalNeedsTimeForTwoDrafts(t *testing.T) {
	knownbug.ExpectFailure(t, "a call claims its record only after its first draft has conflicted", `the slow reversal has not committed`, func(t *testing.T) {
		result, _ := newFixture(t).runDelayedReversal(130 * time.Millisecond)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, "the slow reversal has not committed")
	})
}
