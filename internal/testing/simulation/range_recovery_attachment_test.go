package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
)

const detachedBackupID, attachedBackupID = 7, 9

// replaceAttachment only detaches if backupID is 0.
func (c *rangeLossTest) replaceAttachment(backupID uint64) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		current, err := g.Sealer.ReadAttachment(admin.Task, admin.Deadline)
		if err == nil {
			_, err = g.Backup.DetachBackup(admin.Task, &kaldenv1.DetachBackupRequest{Epoch: current.Epoch}, admin.Deadline)
		}
		if err == nil && backupID != 0 {
			_, err = g.Backup.PrepareBackup(admin.Task, &kaldenv1.PrepareBackupRequest{BackupId: backupID, Attach: true, Epoch: current.Epoch + 1}, admin.Deadline)
		}
		return err
	}))
	c.World.RunFor(time.Second)
	require.Equal(c.t, backupID, c.readAttachedBackupID())
}

func (c *rangeLossTest) readAttachedBackupID() (backupID uint64) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		current, err := g.Sealer.ReadAttachment(admin.Task, admin.Deadline)
		backupID = current.BackupID
		return err
	}))
	return backupID
}

// startMovedBackupTest has the survivor of the journal miss the replacement of the attached backup, and the gateway forget it.
func startMovedBackupTest(t *testing.T) *rangeLossTest {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.AppendJournalKey(nil, 0))
	c.replaceAttachment(detachedBackupID)
	c.killNode(c.survivor, true)
	c.replaceAttachment(attachedBackupID)
	c.postTransfer("after-move", 1)
	c.takeBackup()
	c.loseDisks()
	c.restartGateways()
	return c
}

func TestRecoveryAsksForBackupIfSurvivorHasAnAttachment(t *testing.T) {
	c := startMovedBackupTest(t)
	backup := c.command.Backup
	c.command.IsWithoutBackup, c.command.Backup = false, nil
	c.requireWarningAndRefusal("may have missed the attachment of a backup")

	c.command.Backup, backup.ID = backup, detachedBackupID
	c.requireWarningAndRefusal("may have missed the attachment of a backup")

	// This one was detached with --lost before either of the others was attached.
	outdated := *backup
	outdated.ID, outdated.IsAttached, outdated.Release.Timestamp, c.command.Backup = 5, true, 1, &outdated
	c.requireWarningAndRefusal("may have missed the attachment of a backup")

	c.command.Backup, backup.ID, backup.IsAttached = backup, attachedBackupID, true
	require.Empty(t, c.requireRecovery(false).Warnings)
	require.EqualValues(t, attachedBackupID, c.readAttachedBackupID())
}

// Without that attachment, the cluster could release receipts that a restore of an unavailable backup lacks.
func TestRecoveryWithoutBackupReportsTheAttachmentThatItKeeps(t *testing.T) {
	c := startMovedBackupTest(t)
	c.command.Backup = nil
	warnings := c.requireRecovery(false).Warnings
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "backup_id=7")
	require.EqualValues(t, detachedBackupID, c.readAttachedBackupID())
}

// The manifest of the detached backup does not show that another one, which is unavailable, has been attached since.
func TestRecoveryWithDetachedBackupKeepsAnAttachment(t *testing.T) {
	c := startMovedBackupTest(t)
	c.command.Backup.ID, c.command.Backup.IsAttached = detachedBackupID, false
	c.requireRecovery(false)
	require.NotZero(t, c.readAttachedBackupID(), "the cluster releases checkpoints that the attached backup lacks")
}

// `kalden backup detach --lost` leaves the manifest attached.
func TestRecoveryWithoutBackupReportsAttachmentThatOnlyItsManifestConfirms(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.AppendJournalKey(nil, 0))
	c.takeBackup()
	c.command.Backup.ID, c.command.Backup.IsAttached, c.command.IsWithoutBackup = detachedBackupID, true, true
	c.postTransfer("after-backup", 1)
	c.World.RunFor(5 * time.Second)
	c.replaceAttachment(detachedBackupID)
	c.killNode(c.survivor, true)
	c.replaceAttachment(0)
	c.loseDisks()
	c.restartGateways()
	warnings := c.requireRecovery(false).Warnings
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "backup_id=7")
}
