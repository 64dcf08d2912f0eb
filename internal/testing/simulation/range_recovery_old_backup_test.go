package simulation

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// A cancellation adds no record, so the checkpoints that the original backup confirms afterwards are under the copy's release limit.
func TestOldCopyOfIdleBackupCoversNoLaterCancellation(t *testing.T) {
	const manifestPath = "manifest"
	c := startTotalLossTest(t, 2)
	original := c.newLocation(map[string][]byte{})
	c.backup.primary = original
	writer := c.startWriter(original, false)
	for status := (backupformat.Status{}); status.ReleaseLimit < c.fetchTimestamp()+uint64(25*time.Second); {
		c.World.RunFor(time.Second)
		status, _ = backupformat.ReadStatus(storedLocation{location: original})
	}
	oldFiles := maps.Clone(original.files)
	c.killNode(c.survivor, true)
	c.World.RunFor(3 * time.Second)
	gateways := c.Gateways
	c.Gateways = gateways[:1]
	cancelled := callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.CancelRequestRequest{RequestKey: "cancelled"})
	require.Equal(t, kaldenv1.Outcome_CANCELLED, cancelled.Outcome)
	answerTimestamp := c.fetchTimestamp()
	c.restartGateways()
	c.Gateways = gateways
	c.World.RunFor(10 * time.Second)
	writer.Kill()
	c.loseDisks()

	// A mirror that is being updated has the manifest of one state, and the other files of another.
	openCopy := func(files map[string][]byte, manifest []byte) {
		require.NotEmpty(t, manifest)
		files = maps.Clone(files)
		files[manifestPath] = manifest
		c.openBackup(c.newLocation(files))
	}
	for _, files := range []map[string][]byte{oldFiles, original.files} {
		openCopy(files, oldFiles[manifestPath])
		report, err := c.runCommand()
		require.ErrorContains(t, err, "--accept-loss")
		require.NotZero(t, report.UnverifiedTimestamp)
		require.Less(t, report.UnverifiedTimestamp, answerTimestamp)
	}
	openCopy(oldFiles, original.files[manifestPath])
	_, err := c.runCommand()
	require.ErrorContains(t, err, "copy records from the backup")

	c.openBackup(original)
	c.requireRecovery(false)
	require.Equal(t, kaldenv1.Outcome_CANCELLED, callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer("cancelled", "payer", "payee", 7)).Outcome)
}
