//go:build cluster

package restore_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

// manualRestore is a planned parallel restore whose commands a test starts one by one.
type manualRestore struct {
	t       *testing.T
	options backuptest.RestoreOptions
	servers string
}

func newManualRestore(t *testing.T, old *backuptest.Cluster, store objectstore.Store) *manualRestore {
	r := &manualRestore{t, old.NewRestoreOptions(t, store), t.TempDir()}
	r.options.Topology, _ = reserveTopology(t)
	r.options.IsParallel, r.options.Logger = true, slog.New(slog.DiscardHandler)
	require.NoError(t, planRestore(t, r.options))
	for index := range r.options.Topology.Nodes {
		r.copyNodeDirectory(index)
	}
	return r
}

func (r *manualRestore) getPlannedDirectory(index int) string {
	return filepath.Join(string(r.options.Layout)+".restoring", "nodes", r.options.Topology.Nodes[index].Name)
}

func (r *manualRestore) getNodeDirectory(index int) string {
	return filepath.Join(r.servers, fmt.Sprint(index))
}

func (r *manualRestore) copyNodeDirectory(index int) {
	require.NoError(r.t, os.RemoveAll(r.getNodeDirectory(index)))
	require.NoError(r.t, exec.CommandContext(r.t.Context(), "cp", "-Rp", r.getPlannedDirectory(index), r.getNodeDirectory(index)).Run())
}

// runningCommand sends its result to done.
type runningCommand struct {
	done   chan error
	cancel func()
}

func (r *manualRestore) startCommand(run func(context.Context) error) runningCommand {
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Minute)
	done := make(chan error, 1)
	go func() {
		defer close(done)
		done <- run(ctx)
	}()
	r.t.Cleanup(func() { r.t.Log("unread result of a command:", <-done) })
	return runningCommand{done, cancel}
}

func (r *manualRestore) startNode(directory string) runningCommand {
	return r.startCommand(func(ctx context.Context) error {
		return restore.RunNode(ctx, restore.NodeOptions{Store: r.options.Store, Directory: directory, MemoryBytes: 8 << 20, Logger: r.options.Logger})
	})
}

func (r *manualRestore) startCoordinator() runningCommand {
	return r.startCommand(func(ctx context.Context) error {
		_, err := backuptest.RunRestore(ctx, r.options)
		return err
	})
}

func (r *manualRestore) waitForTask(index int, name string) {
	require.Eventually(r.t, func() bool {
		_, err := os.Stat(filepath.Join(r.getNodeDirectory(index), "restore", name))
		return err == nil
	}, time.Minute, 5*time.Millisecond)
}

func TestParallelRestoreDestroysNoStore(t *testing.T) {
	t.Parallel()
	old := backuptest.NewCluster(3)
	r := newManualRestore(t, old, old.WriteBackup(t))
	require.ErrorContains(t, <-r.startNode(r.getPlannedDirectory(0)).done, "which `kalden restore` deletes")
	for index, path := range []string{"config.json", "data/store/log/segment", "data/bootstrap.json"} {
		directory := tiles.Directory(r.getNodeDirectory(index))
		require.NoError(t, directory.WriteFile(path, []byte("{}")))
		require.NoError(t, directory.WriteFile("data/store/rows/000001.sst", nil))
		require.ErrorContains(t, <-r.startNode(string(directory)).done, "to a path that does not exist")
		require.FileExists(t, string(directory)+"/data/store/rows/000001.sst")
	}

	// A node has completed its store through a bind mount, and the operator begins again.
	require.NoError(t, os.WriteFile(r.getPlannedDirectory(0)+"/config.json", nil, 0o600))
	require.NoError(t, os.Remove(string(r.options.Layout)+".restoring/plan.json"))
	require.ErrorContains(t, planRestore(t, r.options), "has the data of a node")
}

func TestParallelRestoreWaitsForANodeThatLostItsStore(t *testing.T) {
	t.Parallel()
	old := backuptest.NewCluster(3) // Its only shard is on the first node.
	r := newManualRestore(t, old, old.WriteBackup(t))
	coordinator, victim := r.startCoordinator(), r.startNode(r.getNodeDirectory(1))
	r.startNode(r.getNodeDirectory(0))
	r.startNode(r.getNodeDirectory(2))
	r.waitForTask(1, "store-1")
	time.Sleep(time.Second) // The coordinator fetches the summary.
	victim.cancel()
	require.ErrorIs(t, <-victim.done, context.Canceled)
	r.copyNodeDirectory(1)
	r.startNode(r.getNodeDirectory(3))
	select {
	case err := <-coordinator.done:
		require.Fail(t, "the restore has ended without the second node", err)
	case <-time.After(2 * time.Second):
	}
	require.NoError(t, <-r.startNode(r.getNodeDirectory(1)).done)
	require.NoError(t, <-coordinator.done)
}

func TestParallelRestoreFinishesAfterTheRepairOfAKeyRecord(t *testing.T) {
	t.Parallel()
	old := backuptest.NewCluster(300)
	store, path := old.WriteBackup(t), tiles.GetBundle(0, 300).GetPath()
	r := newManualRestore(t, old, store)
	backuptest.FlipBit(t, store, path, 100)
	for index := 1; index < len(r.options.Topology.Nodes); index++ {
		r.startNode(r.getNodeDirectory(index))
	}
	require.ErrorContains(t, <-r.startNode(r.getNodeDirectory(0)).done, path)
	backuptest.FlipBit(t, store, path, 100)
	coordinator := r.startCoordinator()
	require.NoError(t, <-r.startNode(r.getNodeDirectory(0)).done)
	require.NoError(t, <-coordinator.done)
}
