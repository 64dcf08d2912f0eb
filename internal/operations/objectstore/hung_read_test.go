package objectstore

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A FIFO without a writer blocks each read, as a hung file server does.
func TestFileWhoseReadsHangCountsAsLost(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "hung")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	store, err := Open(t.Context(), directory, S3Options{})
	require.NoError(t, err)
	require.NoError(t, RunAsOnlyWriter(store, func(store Store) error {
		locked := store.(lockedDirectoryStore)
		locked.readTimeout = time.Second
		_, err := locked.ReadFile("hung")
		require.ErrorIs(t, err, errUnreadable)
		require.True(t, IsLost(err))
		return os.WriteFile(path, nil, 0o600)
	}))
}
