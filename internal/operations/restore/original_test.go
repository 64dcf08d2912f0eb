package restore_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

func TestBackupOfFormat1NeedsMoved(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	options := cluster.NewRestoreOptions(t, cluster.WriteBackup(t))
	backuptest.ConvertToFormat1(t, options.Store)
	for _, options.ReleasedCheckpoint = range [][]byte{nil, cluster.SignCheckpoint()} {
		backuptest.RequireRefusal(t.Context(), t, options, "--moved")
	}
	options.IsMoved = true
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
}

// newRestoreOfOldCopy returns the options for a copy of format 1 that lacks a released transfer, with a checkpoint of its own age.
func newRestoreOfOldCopy(t *testing.T, age time.Duration) backuptest.RestoreOptions {
	cluster := backuptest.NewClusterAt(3, time.Now().Add(-age))
	original := cluster.WriteBackup(t)
	backuptest.ConvertToFormat1(t, original)
	options := cluster.NewRestoreOptions(t, backuptest.CopyBackup(t, original))
	options.ReleasedCheckpoint = cluster.SignCheckpoint()
	cluster.AddTransfers(1)
	cluster.Epoch = 1
	require.NoError(t, cluster.RunRound(t.Context(), original))
	require.NotEqual(t, string(options.ReleasedCheckpoint), cluster.ReleasedCheckpoint)
	return options
}

func TestOldCopyOfFormat1IsRefusedDespiteAnOldCheckpoint(t *testing.T) {
	laterCopy, copyWithTimes, remoteCopy := newRestoreOfOldCopy(t, time.Minute), newRestoreOfOldCopy(t, 0), newRestoreOfOldCopy(t, 0)
	require.NoError(t, os.Chtimes(fmt.Sprint(copyWithTimes.Store, "/manifest"), time.Time{}, time.Now().Add(-time.Minute)))
	remoteCopy.Store = backuptest.HookedStore{Store: remoteCopy.Store, BeforeWrite: func(string) error { return nil }}
	// An existing copy has been overwritten with the times of a later round.
	refreshedCopy := newRestoreOfOldCopy(t, 0)
	require.NoError(t, os.Chtimes(fmt.Sprint(refreshedCopy.Store, "/manifest"), time.Time{}, time.Now().Add(time.Minute)))
	for _, options := range []backuptest.RestoreOptions{newRestoreOfOldCopy(t, 0), laterCopy, copyWithTimes, remoteCopy, refreshedCopy} {
		backuptest.RequireRefusal(t.Context(), t, options, "it may be an old copy")
		options.IsMoved = true
		_, err := backuptest.RunRestore(t.Context(), options)
		require.NoError(t, err)
	}
}

func TestOldCopyOverTheOriginalIsRefused(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	oldCopy := backuptest.CopyBackup(t, store)
	cluster.AddTransfers(1)
	require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error { return cluster.RunRound(t.Context(), locked) }))
	for _, path := range backuptest.ListFiles(t, oldCopy) {
		content, err := oldCopy.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, store.WriteFile(path, content))
	}
	backuptest.RequireRefusal(t.Context(), t, cluster.NewRestoreOptions(t, store), "written over it")
}
