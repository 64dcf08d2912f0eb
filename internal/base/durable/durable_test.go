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
	for index, change := range changes {
		require.ErrorIs(t, change(), syscall.EIO, "change=%d", index)
	}
}
