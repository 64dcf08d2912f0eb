//go:build knownbugs

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// The command and each repetition fail, but the account range that has kept its majority serves the part.
func TestKnownBugCommitDuringItsRollbackAppliesAPartOfATransfer(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery detects a delayed commit that arrives during its rollback, but does not undo it", partialTransferMessage, func(t *testing.T) {
		c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2)
		staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey())
		c.commitDuringRollback(staged, staged.secondaryKeys[0])
		_, err := c.runCommand()
		require.ErrorContains(t, err, partialCommitMessage)
		c.World.RunFor(recoveryDuration)
		c.requireZeroBalanceSum()
	})
}

// Both messages of the crashed gateway arrive after the release, and before a resolver has found the new lock.
func TestKnownBugDelayedPrewriteAndCommitApplyAPartOfATransfer(t *testing.T) {
	knownbug.ExpectFailure(t, "a delayed copy of a prewrite creates a lock again that a range recovery has removed", partialTransferMessage, func(t *testing.T) {
		c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
		staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey())
		_, err := c.runCommand()
		require.NoError(t, err)
		c.sendWrites(staged.secondaryPrewrites[0])
		c.commitFirstSecondary(staged)
		c.World.RunFor(recoveryDuration)
		c.requireZeroBalanceSum()
	})
}
