package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/internal/testlog"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// A gateway of the first release checked only the start timestamp against a revocation.
func TestKnownBugClockJumpInvalidatesARecordOfTheFirstRelease(t *testing.T) {
	knownbug.ExpectFailure(t, "a record of the first release that was signed before its key's revocation, and committed after a clock jump of 26 hours, never verifies", func(t *testing.T) {
		log := newFilledLog(10)
		record := log.SignTransfer("before the revocation", testlog.NewTransfer("funding", "bob", 1))
		log.AddDelayedRevocation()
		log.Timestamp += uint64(26 * time.Hour)
		log.Leaves = append(log.Leaves, evidence.AppendLeaf(nil, log.Timestamp, record))
		_, err := verifyLog(t, log, Options{})
		require.NoError(t, err)
	})
}
