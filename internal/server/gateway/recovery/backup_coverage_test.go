package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupDoesNotCoverAnAttemptThatSpansItsCheckpoint(t *testing.T) {
	var current step
	current.sources.Backup = &BackupState{ID: 1, RecoveryPoint: 100, MinUncoveredTimestamp: 90}
	require.True(t, current.isCoveredByBackup(89))
	require.False(t, current.isCoveredByBackup(90))
}

func TestEarlierStateOfABackupDoesNotCoverALaterCancellation(t *testing.T) {
	var current step
	current.sources.Backup = &BackupState{ID: 1, RecoveryPoint: 100}
	attachment := &current.journal.newest.Attachment
	attachment.BackupID, attachment.Release.Timestamp, attachment.ConfirmedTimestamp = 1, 150, 150
	for changeTimestamp, isCovered := range map[uint64]bool{0: false, 100: true, 101: false} {
		attachment.ChangeTimestamp = changeTimestamp
		require.Equal(t, isCovered, current.isCoveredByBackup(101), "changeTimestamp=%d", changeTimestamp)
	}
}
