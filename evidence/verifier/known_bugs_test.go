//go:build knownbugs

package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
	"github.com/kalden/kalden/internal/testing/testlog"
)

// Only a running cluster or a restore can add an endorsement, and without one the log equals that of a forgery.
func TestKnownBugClockJumpInvalidatesARecordOfTheFirstRelease(t *testing.T) {
	knownbug.ExpectFailure(t, "a record of the first release that committed after its key's revocation and a clock jump of 26 hours fails verification until it is endorsed", `revoked over 25 hours before`, func(t *testing.T) {
		_, err := verifyLog(t, newLogWithClockJump(1, (*testlog.Log).AddDelayedRevocation), Options{})
		require.NoError(t, err)
	})
}
