//go:build knownbugs

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugMissingRecordsShowOnlyAfterTheExclusion(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery finds a missing record only after it has excluded the disks that have it", `the lost stores are excluded`, func(t *testing.T) {
		c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
		c.separateRanges(keyspace.TableEvidence.GetStartKey())
		c.killNode(c.survivor, true)
		c.postTransfer("lost", 7)
		c.World.RunFor(time.Second)
		c.loseDisks()
		c.restartGateways()
		_, err := c.runCommand()
		require.ErrorContains(t, err, "lack their signed record")
		require.Empty(t, c.survivor.GetStore().ListAbandonedStores(), "the lost stores are excluded")
	})
}

// The backup has no attestation, so no source describes the changes.
func TestKnownBugSeveralMissedTailChangesBlockRecovery(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery is refused if the oracle's survivor has missed several changes of the tails that no source describes", `the recovery is refused.*restore a backup`, func(t *testing.T) {
		c := startFirstTailLossTest(t)
		c.missTailChanges()
		c.takeBackup()
		c.loseDisks()
		c.restartGateways()
		c.requireRecoveredTransfers(20)
	})
}

func TestKnownBugManyPurgedUnansweredCommitsBlockRecovery(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery is refused if an account has purged only some of many unanswered commits, and the archive and their request range have lost them",
		`the records of all sources do not yield that version`, func(t *testing.T) {
			checkPurgedHalfOfCommits(t, keyspace.TableRequest.GetStartKey())
		})
}
