//go:build knownbugs

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// A hold needs an opening whose commit timestamp only the victims have.
func TestKnownBugFailedCheckShowsOnlyAfterTheExclusion(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery finds a failed check only after it has excluded the disks that would pass it", `the lost stores are excluded`, func(t *testing.T) {
		c := loseOpeningOfCreditAccount(t, hotTableKeys)
		c.restartGateways()
		_, err := c.runCommandOnce(c.newCommand())
		require.ErrorIs(t, err, recovery.ErrRefused)
		require.Empty(t, c.survivor.GetStore().ListAbandonedStores(), "the lost stores are excluded")
	})
}

func TestKnownBugManyPurgedUnansweredCommitsBlockRecovery(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery is refused if an account has purged only some of many unanswered commits, and the archive and their request range have lost them",
		`the records of all sources do not yield that version`, func(t *testing.T) {
			checkPurgedHalfOfCommits(t, keyspace.TableRequest.GetStartKey())
		})
}

// The one survivor has the accounts' cold range and the evidence. The other hot ranges keep their majority and have the period.
func TestKnownBugSurvivorWithoutHistoryAndAPeriodIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t, "a recovery is refused if the survivors of the archive and of the evidence have missed restore-history, and the former a later period", `cannot derive them without the history`, func(t *testing.T) {
		c := startRestoredLossTest(t, 6, immediateArchiving)
		c.loss.separateRanges(keyspace.AppendArchiveKey(nil, keyspace.AppendAccountKey(nil, "payee")), keyspace.TableEvidence.GetStartKey())
		c.loss.lostKeys = nil // Placement may move other cold ranges to the victims.
		c.killNode(c.loss.survivor, true)
		c.attachAllHistory(c.original)
		c.loss.postTransfer("missed", 10)
		c.loseDisks()
		c.requireRecovery()
	})
}

func TestKnownBugRecoveryWithoutSurvivorNamesFirstCommitOfRepeatedKey(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery without a survivor gives a repeated key its first commit, although a restore from a snapshot has kept another outcome", `the key names another transfer`, func(t *testing.T) {
		checkLaterCommitOfRestoredKey(t, keyspace.GetArchiveStartKey())
	})
}
