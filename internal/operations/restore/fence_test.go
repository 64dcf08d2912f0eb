package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

func TestRestoreIsRefusedWhileAWriterHoldsTheLock(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	require.NoError(t, objectstore.RunAsOnlyWriter(store, func(objectstore.Store) error {
		backuptest.RequireRefusal(t.Context(), t, cluster.NewRestoreOptions(t, store), "still running")
		return nil
	}))

	options := cluster.NewRestoreOptions(t, store)
	startWriter := sync.OnceValues(tiles.Directory(fmt.Sprint(store)).AcquireLock)
	options.ReportProgress = func(string, int64, int64) { _, _ = startWriter() }
	backuptest.RequireRefusal(t.Context(), t, options, "still running")
	lock, err := startWriter()
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}

func TestBackupIsRestoredOnlyOnce(t *testing.T) {
	old := backuptest.NewCluster(3)
	store := old.WriteBackup(t)
	_, err := backuptest.RunRestore(t.Context(), old.NewRestoreOptions(t, store))
	require.NoError(t, err)
	options := old.NewRestoreOptions(t, store)
	backuptest.RequireRefusal(t.Context(), t, options, backupformat.ErrRestored.Error())
	options.AllowsFork = true
	_, err = backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
}

func TestRoundThatOverlapsARestoreReleasesNothing(t *testing.T) {
	old := backuptest.NewCluster(3)
	store := old.WriteBackup(t)
	released := old.ReleasedCheckpoint
	old.AddTransfers(1)
	err := old.RunRound(t.Context(), backuptest.HookedStore{Store: store, BeforeWrite: func(path string) (err error) {
		if path == tiles.CheckpointPath {
			_, err = backuptest.RunRestore(t.Context(), old.NewRestoreOptions(t, store))
		}
		return err
	}})
	require.ErrorIs(t, err, backupformat.ErrRestored)
	require.Equal(t, released, old.ReleasedCheckpoint)
}

func TestRestoreThatOverlapsARoundCreatesNothing(t *testing.T) {
	old := backuptest.NewCluster(3)
	store := old.WriteBackup(t)
	old.AddTransfers(1)
	options := old.NewRestoreOptions(t, backuptest.HookedStore{Store: store, BeforeWrite: func(path string) (err error) {
		if path == "restored" {
			err = old.RunRound(t.Context(), store)
		}
		return err
	}})
	_, err := backuptest.RunRestore(t.Context(), options)
	require.ErrorContains(t, err, "still running")
	require.NoDirExists(t, string(options.Layout))
}

func TestOnlyOneOfTwoOverlappingRestoresCreatesACluster(t *testing.T) {
	old := backuptest.NewCluster(3)
	store := old.WriteBackup(t)
	options := old.NewRestoreOptions(t, backuptest.HookedStore{Store: store, BeforeWrite: func(path string) (err error) {
		if path == "restored" {
			_, err = backuptest.RunRestore(t.Context(), old.NewRestoreOptions(t, store))
		}
		return err
	}})
	_, err := backuptest.RunRestore(t.Context(), options)
	require.ErrorIs(t, err, backupformat.ErrRestored)
	require.NoDirExists(t, string(options.Layout))
}

func TestDetachThatOverlapsARestoreDetachesNothing(t *testing.T) {
	old := backuptest.NewCluster(3)
	store := old.WriteBackup(t)
	require.ErrorIs(t, backup.Detach(t.Context(), backuptest.HookedStore{Store: store, BeforeWrite: func(string) error {
		_, err := backuptest.RunRestore(t.Context(), old.NewRestoreOptions(t, store))
		return err
	}}, old), backupformat.ErrRestored)
}

func TestRestoreThatIsKilledAfterItsMarkerCanBeRepeated(t *testing.T) {
	old := backuptest.NewCluster(3)
	store, killedDirectory := old.WriteBackup(t), filepath.Join(t.TempDir(), "killed")
	options := old.NewRestoreOptions(t, store)
	workDirectory := string(options.Layout) + ".restoring"
	options.Store = backuptest.HookedStore{Store: store, BeforeWrite: func(path string) error {
		if path == "restored" {
			return os.CopyFS(killedDirectory, os.DirFS(workDirectory))
		}
		return nil
	}}
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(string(options.Layout)))
	options.Store = store
	backuptest.RequireRefusal(t.Context(), t, options, backupformat.ErrRestored.Error())

	require.NoError(t, os.Rename(killedDirectory, workDirectory))
	_, err = backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.NoDirExists(t, workDirectory)
}
