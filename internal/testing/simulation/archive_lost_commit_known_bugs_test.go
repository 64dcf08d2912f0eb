//go:build knownbugs

package simulation

import (
	"testing"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugCommitThatOnlyALostRequestRowHadIsRolledBack(t *testing.T) {
	knownbug.ExpectFailure(t, "only the deleted request row had the outcome and the commit timestamp", "the balances differ from the outcome of the transfer", func(t *testing.T) {
		c := startLostRowTest(t, func(c *rangeLossTest, staged *stagedAttempt) { c.sendWrites(staged.encodeCommit()) })
		c.repairArchive()
		c.requireSealedTransfer(100)
	})
}
