package restore_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/restore"
)

func TestRangeSizeFollowsPlacementSettings(t *testing.T) {
	old := backuptest.NewCluster(10)
	old.AddTransfers(1000)
	listSplitKeys := func(rangeBytes int, settings placement.Settings) (splitKeys [][]byte) {
		options := old.NewRestoreOptions(t, old.WriteBackup(t)).Options
		options.RangeBytes = rangeBytes
		_, err := restore.CreateCluster(t.Context(), options, restore.Target{
			RestoreID: "range size", WorkDirectory: t.TempDir(), RowsFS: vfs.NewMem(), Placement: settings,
			WriteCluster: func(content restore.Content) error {
				splitKeys = content.SplitKeys
				return nil
			},
			PublishCluster: func() error { return nil },
		})
		require.NoError(t, err)
		return splitKeys
	}
	expectedKeys := listSplitKeys(16<<10, placement.Settings{})
	require.Greater(t, len(expectedKeys), 10)
	require.Equal(t, expectedKeys, listSplitKeys(0, placement.Settings{MaxRangeBytes: 32 << 10}))
	require.Empty(t, listSplitKeys(0, placement.Settings{}))
}
