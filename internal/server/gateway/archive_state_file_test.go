package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/txn"
)

func TestArchiveStateIsLoadedOnlyFromAnIntactFileOfTheCluster(t *testing.T) {
	file := archiveStateFile{filepath.Join(t.TempDir(), "archive-state"), "first"}
	require.Equal(t, txn.ArchiveUnknown, file.loadState())
	for state := range txn.ArchiveUnknown {
		file.saveState(state)
		require.Equal(t, state, file.loadState())
	}
	require.Equal(t, txn.ArchiveUnknown, archiveStateFile{file.path, "second"}.loadState())
	require.NoError(t, os.WriteFile(file.path, []byte("cluster_id=first state=compl"), 0o600))
	require.Equal(t, txn.ArchiveUnknown, file.loadState())
}
