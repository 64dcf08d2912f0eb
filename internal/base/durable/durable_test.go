package durable

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var changes = []func() error{
	func() error { return MkdirAll("a/b/c/", 0o700) },
	func() error { return Mkdir("d", 0o700) },
	func() error { return WriteFile("a/b/c/key", []byte("secret"), 0o600) },
	func() error { return Rename("a/b/c/key", "d/key") },
	func() error { return Remove("d/key") },
}

func replaceSync(t *testing.T, sync func(*os.File) error) {
	t.Chdir(t.TempDir())
	syncFile = sync
	t.Cleanup(func() { syncFile = (*os.File).Sync })
}

// A power loss leaves each directory with the names that it had at its last sync.
func TestNamesSurvivePowerLoss(t *testing.T) {
	syncedPaths := map[string][]string{}
	replaceSync(t, func(directory *os.File) (err error) {
		syncedPaths[directory.Name()], err = filepath.Glob(filepath.Join(directory.Name(), "*"))
		return err
	})
	for index, change := range changes {
		require.NoError(t, change())
		require.NoError(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
			require.NoError(t, err)
			paths, err := filepath.Glob(filepath.Join(path, "*"))
			require.Equal(t, paths, syncedPaths[path], "change=%d directory=%s", index, path)
			return err
		}))
	}
	require.DirExists(t, "a/b/c")
}

func TestFailedSyncIsReturned(t *testing.T) {
	replaceSync(t, func(*os.File) error { return syscall.EIO })
	require.NoError(t, os.MkdirAll("a/b/c", 0o700)) // MkdirAll stops at its first failure.
	for index, change := range changes {
		require.ErrorIs(t, change(), syscall.EIO, "change=%d", index)
	}
}

func TestRepeatedMkdirAllSyncsWhatTheFailedCallCreated(t *testing.T) {
	for _, failingPath := range []string{".", "a", "a/b"} {
		isSynced, hasFailed := map[string]bool{}, false
		replaceSync(t, func(directory *os.File) error {
			names, err := directory.Readdirnames(0)
			if directory.Name() == failingPath && len(names) > 0 && !hasFailed {
				hasFailed = true
				return syscall.EIO
			}
			isSynced[directory.Name()] = len(names) > 0
			return err
		})
		require.ErrorIs(t, MkdirAll("a/b/c", 0o700), syscall.EIO)
		require.NoError(t, MkdirAll("a/b/c", 0o700))
		require.Equal(t, map[string]bool{".": true, "a": true, "a/b": true}, isSynced, "failing_path=%s", failingPath)
	}
}
