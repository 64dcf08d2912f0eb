package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
)

func TestVolatileFileIsPrivateAndLastsAsLongAsItsDataDirectory(t *testing.T) {
	parent, err := os.MkdirTemp(sharedMemoryDirectory, "kalden-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(parent)) })
	keptDirectory, deletedDirectory, paths := t.TempDir(), t.TempDir(), map[string]string{}
	for _, directory := range []string{keptDirectory, deletedDirectory} {
		paths[directory], err = createVolatileFile(parent, directory, provenance.Owner{})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(paths[directory], []byte(directory), 0o600))
		require.NoError(t, os.Chtimes(paths[directory], time.Time{}, time.Now().Add(-2*orphanedFileAge)))
	}
	require.NoError(t, os.Remove(deletedDirectory))

	path, err := createVolatileFile(parent, keptDirectory, provenance.Owner{})
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, keptDirectory, string(content))
	require.NoFileExists(t, paths[deletedDirectory])

	require.NoError(t, os.Chmod(filepath.Dir(path), 0o777))
	_, err = createVolatileFile(parent, keptDirectory, provenance.Owner{})
	require.ErrorContains(t, err, "mode")
	_, err = createVolatileFile("/proc", keptDirectory, provenance.Owner{})
	require.ErrorContains(t, err, "not on a tmpfs")
}

// Containers can share /dev/shm, and have their data directories at one path.
func TestNodesWithOneDataDirectoryPathKeepTheirOwnCounters(t *testing.T) {
	parent, err := os.MkdirTemp(sharedMemoryDirectory, "kalden-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(parent)) })
	dataDirectory, anchors := t.TempDir(), map[protocol.StoreID]*provenance.VolatileAnchor{}
	owners := map[protocol.StoreID]provenance.Owner{1: {Cluster: "a", Name: "node-1"}, 2: {Cluster: "a", Name: "node-2"}, 3: {Cluster: "b", Name: "node-1"}}
	for storeID, owner := range owners {
		path, err := createVolatileFile(parent, dataDirectory, owner)
		require.NoError(t, err)
		anchors[storeID] = provenance.NewVolatileAnchor(provenance.Options{VolatileFS: vfs.Default, VolatileFile: path})
		t.Cleanup(func() { require.NoError(t, anchors[storeID].Close()) })
		require.NoError(t, anchors[storeID].WriteCounter(storeID, 7, true))
	}
	for storeID, anchor := range anchors {
		counter, found := anchor.ReadCounter(storeID)
		require.True(t, found, "owner=%v", owners[storeID])
		require.EqualValues(t, 7, counter)
	}

	// A deletion beside running nodes, as by RemoveIPC of logind, fails no write and leaves no outdated record.
	require.NoError(t, errors.Join(os.RemoveAll(parent), os.Mkdir(parent, 0o700)))
	for storeID, anchor := range anchors {
		require.NoError(t, anchor.WriteCounter(storeID, 8, true))
		_, err := createVolatileFile(parent, dataDirectory, owners[storeID])
		require.NoError(t, err)
		_, found := anchor.ReadCounter(storeID)
		require.False(t, found)
	}
}
