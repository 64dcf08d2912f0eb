package restore_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup/backuptest"
)

// planRestore runs the coordinator until it waits for the nodes.
func planRestore(t *testing.T, options backuptest.RestoreOptions) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.IsParallel, options.Logger = true, slog.New(backuptest.LogHook(func(slog.Record) { cancel() }))
	if _, err := backuptest.RunRestore(ctx, options); ctx.Err() == nil {
		return err
	}
	return nil
}

func TestPlanIsReusedOnlyForItsBackup(t *testing.T) {
	old := backuptest.NewCluster(3)
	options := old.NewRestoreOptions(t, old.WriteBackup(t))
	options.AllowsFork = true
	for range 2 {
		require.NoError(t, planRestore(t, options))
	}
	old.AddTransfers(1)
	require.NoError(t, old.RunRound(t.Context(), options.Store))
	require.ErrorContains(t, planRestore(t, options), "--keep-plan")
	options.KeepsPlan = true
	require.NoError(t, planRestore(t, options))
	options.Store = old.WriteBackup(t)
	require.ErrorContains(t, planRestore(t, options), "differ from those of the unfinished restore")
}
