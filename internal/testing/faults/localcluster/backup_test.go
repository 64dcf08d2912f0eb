package localcluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
)

func TestCopyOfBackupHasItsOwnLock(t *testing.T) {
	runLocked := func(directory string, body func() error) error {
		store, err := backup.OpenStore(t.Context(), directory, backup.S3Options{})
		require.NoError(t, err)
		return backup.RunAsOnlyWriter(store, func(backup.Store) error { return body() })
	}
	source, destination := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	require.NoError(t, runLocked(source, func() error {
		require.NoError(t, copyBackup(source, destination))
		return runLocked(destination, func() error { return nil })
	}))
}
