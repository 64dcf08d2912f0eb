package main

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

// buildRestoreArguments describes a new cluster that is never started, so nothing binds its addresses.
func buildRestoreArguments(t *testing.T, old *devcluster.Cluster, location string) []string {
	return []string{
		"restore", location, "--root-key", old.GetLayout().GetRootKeyFile(), "--directory", filepath.Join(t.TempDir(), "restored"),
		"--node=node-1,a,127.0.0.1:7401", "--gateway=gateway-1,127.0.0.1:7400",
	}
}

// restoreBesideOldCluster restores the backup of a cluster that keeps running, as if it were unreachable. canCommit posts a transfer to that cluster.
func restoreBesideOldCluster(t *testing.T) (old *devcluster.Cluster, location string, canCommit func() bool) {
	old, location = devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}), t.TempDir()
	selectCluster(t, old.GetClusterFile())
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	startBackup(t, []string{location})()
	runKalden(t, append(buildRestoreArguments(t, old, location), "--assume-stopped")...)
	cluster, requestCount := devclustertest.OpenClient(t, old), 0
	return old, location, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		requestCount++
		return cluster.PostTransfer(ctx, newPostingRequest(fmt.Sprint("key-", requestCount), "funding", "alice", 1)).Outcome == kaldenv1.Outcome_COMMITTED
	}
}
