//go:build cluster || s3

package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

// checkStateSnapshots kills the writer between two state roots, of which the second follows changes of records before the first.
func checkStateSnapshots(t *testing.T, location ...string) {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, cluster.GetClusterFile())
	settings, err := config.LoadCluster(cluster.GetClusterFile())
	require.NoError(t, err)
	killBackup := startBackup(t, location)
	waitForSnapshot := func() (cutoff any) {
		cutoff = runKaldenJSON(t, "evidence", "publish-state")["cutoff_timestamp"]
		require.NotNil(t, cutoff)
		waitUntil(t, "the status shows the snapshot", func() bool { return runKaldenJSON(t, "status")["backup_snapshot_timestamp"] == cutoff })
		return cutoff
	}
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR", "--owner-id=customer-1")
	transferID := runKaldenJSON(t, "transfer", "funding", "alice", "5", "EUR", "--external-id=invoice-1")["transfer_id"].(string)
	holdID := runKaldenJSON(t, "hold", "create", "funding", "alice", "10", "EUR", "--expires-in=1h")["transfer_id"].(string)
	runKalden(t, "hold", "update", holdID, "--amount=12")
	runKalden(t, "transfer", "reverse", transferID, "--amounts=2")
	runKalden(t, "account", "update", "alice", "--blocked-amount=1")
	waitForSnapshot()
	killBackup()
	runKalden(t, "hold", "capture", holdID)
	runKalden(t, "transfer", "reverse", transferID)
	defer startBackup(t, location)()
	cutoff := waitForSnapshot()
	require.Subset(t, runKaldenJSON(t, append([]string{"backup", "verify", "--key", settings.EvidenceKeyFile}, location...)...), map[string]any{"snapshot_timestamp": cutoff, "transfer_count": 4.0})
}
