package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVolatileFileIsPrivateAndLastsAsLongAsItsDataDirectory(t *testing.T) {
	parent, err := os.MkdirTemp(sharedMemoryDirectory, "kalden-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(parent)) })
	keptDirectory, deletedDirectory, paths := t.TempDir(), t.TempDir(), map[string]string{}
	for _, directory := range []string{keptDirectory, deletedDirectory} {
		paths[directory], err = createVolatileFile(parent, directory)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(paths[directory], []byte(directory), 0o600))
		require.NoError(t, os.Chtimes(paths[directory], time.Time{}, time.Now().Add(-2*orphanedFileAge)))
	}
	require.NoError(t, os.Remove(deletedDirectory))

	path, err := createVolatileFile(parent, keptDirectory)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, keptDirectory, string(content))
	require.NoFileExists(t, paths[deletedDirectory])

	require.NoError(t, os.Chmod(filepath.Dir(path), 0o777))
	_, err = createVolatileFile(parent, keptDirectory)
	require.ErrorContains(t, err, "mode")
	_, err = createVolatileFile("/proc", keptDirectory)
	require.ErrorContains(t, err, "not on a tmpfs")
}
