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
