package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

func TestForkOfAnIdleLedgerStartsAtThePresentTime(t *testing.T) {
	c := backuptest.NewCluster(3)
	store, getTime := c.WriteBackup(t), func() time.Time { return backupformat.ConvertTimestamp(c.Timestamp) }
	writer := c.NewWriter(store)
	writer.GetWallTime = getTime
	var status backupformat.Status
	for roundCount := 0; status.ReleaseLimit < c.Timestamp+uint64(30*time.Second); roundCount++ {
		require.Less(t, roundCount, 200)
		backuptest.RunIdleRounds(t, c, writer, 1)
		status, _ = backupformat.ReadStatus(store)
	}
	options := c.NewRestoreOptions(t, store)
	options.AllowsFork, options.GetWallTime = true, getTime
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.WithinRange(t, backupformat.ConvertTimestamp(report.StartTimestamp), getTime(), getTime().Add(5*time.Second))
}
