package backup_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

// restoredCluster lacks the bundles before base until hasHistory is set.
type restoredCluster struct {
	*backuptest.Cluster
	base       backupformat.BaseExport
	hasHistory bool
}

func newRestoredCluster(t *testing.T, baseTransferCount int) *restoredCluster {
	c := &restoredCluster{Cluster: backuptest.NewCluster(3)}
	c.AddTransfers(baseTransferCount)
	c.base = backupformat.BaseExport{Base: backupformat.Base{Timestamp: c.Timestamp, TreeSize: c.Tree.Size}, SignedCheckpoint: c.SignCheckpoint()}
	old := c.WriteBackup(t)
	for _, tile := range tiles.ListPartialTiles(c.Tree.Size) {
		content, err := old.ReadFile(tile.GetPath())
		require.NoError(t, err)
		c.base.PartialTiles = append(c.base.PartialTiles, content)
	}
	c.AttachedID = 0
	c.AddTransfers(600)
	return c
}

func (c *restoredCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	prepared, err := c.Cluster.PrepareBackup(ctx, request)
	if !c.hasHistory {
		prepared.Base = protocol.EncodeJSON(c.base)
	}
	return prepared, err
}

func (c *restoredCluster) ReadBackupLeaves(ctx context.Context, request *kaldenv1.ReadBackupLeavesRequest, _ ...grpc.CallOption) (*kaldenv1.ReadBackupLeavesResponse, error) {
	if !c.hasHistory && request.StartIndex/evidence.BundleSize < c.base.TreeSize/evidence.BundleSize {
		return nil, errors.New("the history is not attached")
	}
	return c.Cluster.ReadBackupLeaves(ctx, request)
}

func (c *restoredCluster) requireRelease(t *testing.T, writer *backup.Writer) {
	t.Helper()
	c.AddTransfers(1)
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
	require.NoError(t, err)
	require.Equal(t, string(c.SignCheckpoint()), c.ReleasedCheckpoint)
}

func (c *restoredCluster) attachWriter(t *testing.T, store objectstore.Store) *backup.Writer {
	t.Helper()
	writer := c.NewWriter(store)
	writer.Service = c
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	c.requireRelease(t, writer)
	return writer
}

func TestPartialBackupAttachesOnS3(t *testing.T) {
	cluster := newRestoredCluster(t, 1000)
	require.NoError(t, objectstore.RunAsOnlyWriter(backuptest.OpenMemoryS3Store(t), func(store objectstore.Store) error {
		cluster.attachWriter(t, store)
		return nil
	}))
}

func TestPartialBackupRepairsHashTilesWithoutHistory(t *testing.T) {
	cluster, store := newRestoredCluster(t, 1000), backuptest.NewStore(t)
	writer := cluster.attachWriter(t, store)
	path := tiles.ListPartialTiles(cluster.Tree.Size)[1].GetPath()
	expected, err := store.ReadFile(path)
	require.NoError(t, err)
	for _, damageFiles := range []func(){
		func() { backuptest.FlipBit(t, store, path, 0) },
		func() { backuptest.FlipBit(t, store, path, len(expected)-1) },
		func() { require.NoError(t, store.RemoveAll(path)) },
		func() {
			require.NoError(t, errors.Join(store.RemoveAll("tile"), store.RemoveAll("checkpoint"), store.RemoveAll("manifest")))
		},
	} {
		damageFiles()
		cluster.requireRelease(t, writer)
		actual, err := store.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestNewManifestConfirmsNothingUntilTheExportIsWhole(t *testing.T) {
	t.Parallel()
	cluster, partial := newRestoredCluster(t, 70*evidence.BundleSize), backuptest.NewStore(t)
	cluster.attachWriter(t, partial)
	cluster.hasHistory = true
	damaged := cluster.WriteBackup(t)
	require.NoError(t, damaged.RemoveAll("tile/entries/068"))
	for name, store := range map[string]objectstore.Store{"partial": partial, "damaged": damaged} {
		require.NoError(t, store.RemoveAll("manifest"))
		cluster.attachWriter(t, store)
		report, err := restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
		require.NoError(t, err, name)
		require.Equal(t, cluster.Tree.Size, report.TreeSize, name)
	}
}
