//go:build cluster

package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestRestoreIsRefusedUntilTheLastOldGatewayHasStopped(t *testing.T) {
	t.Parallel()
	old, location := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 2}), t.TempDir()
	selectCluster(t, old.GetClusterFile())
	startBackup(t, []string{location})()
	arguments := buildRestoreArguments(t, old, location)
	for _, gateway := range old.Gateways {
		requireKaldenFailure(t, "the old cluster may still post transfers", arguments...)
		gateway.Kill()
	}
	runKalden(t, arguments...)
}

func TestSecondCopyReleasesNothingBeforeOrAfterARestore(t *testing.T) {
	t.Parallel()
	old, location, secondCopy := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}), t.TempDir(), t.TempDir()
	selectCluster(t, old.GetClusterFile())
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	startBackup(t, []string{location})()
	require.NoError(t, os.CopyFS(secondCopy, os.DirFS(location)))
	cluster := devclustertest.OpenClient(t, old)
	requireCopiedButNotReleased := func(requestKey string) {
		result := cluster.PostTransfer(t.Context(), newPostingRequest(requestKey, "funding", "alice", 1))
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
		runKalden(t, "backup", "run", secondCopy, "--no-attach", "--once")
		requireNoRelease(t, cluster, result.TransferId)
	}
	requireCopiedButNotReleased("after-copy")
	runKalden(t, append(buildRestoreArguments(t, old, location), "--skip-gateway-check")...)
	requireCopiedButNotReleased("after-restore")
}

func TestOldClusterStopsPostingOnceItsWriterHasSeenTheRestore(t *testing.T) {
	t.Parallel()
	old, location, canCommit := restoreBesideOldCluster(t)
	requireKaldenFailure(t, "a cluster has been restored from this backup", "backup", "run", location)
	waitUntil(t, "the gateway has read the notice", func() bool {
		return strings.Contains(readTextFile(t, old.Gateways[0].LogFile), "another cluster has been restored")
	})
	require.False(t, canCommit())
	runKalden(t, "backup", "detach", "--lost")
	waitUntil(t, "the old cluster posts again", canCommit)
}

// restoreBesideOldCluster restores the backup of a cluster that keeps running, after a wrong --skip-gateway-check. canCommit posts a transfer to that cluster.
func restoreBesideOldCluster(t *testing.T) (old *devcluster.Cluster, location string, canCommit func() bool) {
	old, location = devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}), t.TempDir()
	selectCluster(t, old.GetClusterFile())
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	startBackup(t, []string{location})()
	runKalden(t, append(buildRestoreArguments(t, old, location), "--skip-gateway-check")...)
	cluster, requestCount := devclustertest.OpenClient(t, old), 0
	return old, location, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		requestCount++
		return cluster.PostTransfer(ctx, newPostingRequest(fmt.Sprint("key-", requestCount), "funding", "alice", 1)).Outcome == kaldenv1.Outcome_COMMITTED
	}
}
