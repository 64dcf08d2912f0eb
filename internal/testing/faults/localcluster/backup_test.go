package localcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfBackupHasItsOwnLockFile(t *testing.T) {
	source, destination := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.WriteFile(filepath.Join(source, "lock"), nil, 0o600))
	require.NoError(t, copyBackup(source, destination))
	original, err := os.Stat(filepath.Join(source, "lock"))
	require.NoError(t, err)
	copied, err := os.Stat(filepath.Join(destination, "lock"))
	require.NoError(t, err)
	require.False(t, os.SameFile(original, copied))
}
