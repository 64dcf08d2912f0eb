//go:build knownbugs

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugRecoveryKeepsADetachedBackup(t *testing.T) {
	const message = "the detached backup is attached again"
	knownbug.ExpectFailure(t, "the manifest of a detached backup does not prove that none is attached", message, func(t *testing.T) {
		c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
		c.separateRanges(keyspace.AppendJournalKey(nil, 0))
		c.replaceAttachment(detachedBackupID)
		c.killNode(c.survivor, true)
		c.postTransfer("before-detachment", 1)
		c.takeBackup()
		c.replaceAttachment(0)
		c.command.Backup.ID, c.command.Backup.IsAttached = detachedBackupID, false
		c.loseDisks()
		c.restartGateways()
		c.requireRecovery(false)
		require.Zero(t, c.readAttachedBackupID(), message)
	})
}
