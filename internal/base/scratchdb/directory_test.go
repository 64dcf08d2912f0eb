package scratchdb

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAbandonedDirectoriesAreRemoved(t *testing.T) {
	parent := t.TempDir()
	createDirectory := func(prefix string) *Directory {
		created, err := CreateDirectory(parent, prefix)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(created.Path, "download"), nil, 0o600))
		return created
	}
	held, abandoned, foreign := createDirectory("job-"), createDirectory("job-"), createDirectory("other-")
	require.NoError(t, abandoned.lock.Close())
	require.NoError(t, foreign.lock.Close())
	next := createDirectory("job-")
	require.NoDirExists(t, abandoned.Path)
	require.DirExists(t, foreign.Path)
	for _, directory := range []*Directory{held, next} {
		require.FileExists(t, filepath.Join(directory.Path, "download"))
		require.NoError(t, directory.Remove())
		require.NoDirExists(t, directory.Path)
	}
}
