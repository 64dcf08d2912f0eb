//go:build cluster || s3

package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

// checkRestoreFromSnapshot takes the arguments that select an empty backup location.
func checkRestoreFromSnapshot(t *testing.T, location ...string) {
	old := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, old.GetClusterFile())
	settings, err := config.LoadCluster(old.GetClusterFile())
	require.NoError(t, err)
	requireKaldenFailure(t, "was not restored from a snapshot", append([]string{"restore-history"}, location...)...)
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	ledger := &backupLedger{t: t, cluster: devclustertest.OpenClient(t, old)}
	ledger.postRequests()
	runKalden(t, "evidence", "publish-state")
	ledger.postRequests()
	checkpoint, err := ledger.cluster.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(t, err)
	expectedState := ledger.readState(checkpoint.Timestamp)
	runKalden(t, append([]string{"backup", "run", "--once"}, location...)...)
	report := runKaldenJSON(t, append([]string{"backup", "verify", "--from-snapshot", "--key", settings.EvidenceKeyFile}, location...)...)
	require.Subset(t, report, map[string]any{"transfer_count": 602.0, "refusal_count": 4.0, "from_snapshot_timestamp": report["snapshot_timestamp"]})
	require.NotEmpty(t, report["verified_snapshots"])
	old.Stop()

	directory := filepath.Join(t.TempDir(), "restored")
	runKalden(t, slices.Concat([]string{
		"restore", "--from-snapshot", "--allow-fork", "--root-key", settings.EvidenceRootKeyFile, "--directory", directory,
		"--verified-snapshots", writeTemporaryFile(t, string(protocol.EncodeJSON(report))),
		"--node=node-1,a," + old.Nodes[0].Address, "--gateway=gateway-1," + old.Gateways[0].Address,
	}, location)...)
	restored := devclustertest.Start(t, devcluster.Options{Directory: directory})
	selectCluster(t, restored.GetClusterFile())
	ledger.cluster = devclustertest.OpenClient(t, restored)
	posted := runKaldenJSON(t, "transfer", "funding", "alice", "5000000", "EUR")
	runKalden(t, "verify", writeTemporaryFile(t, runKalden(t, "evidence", "receipt", fmt.Sprint(posted["transfer_id"]))), "--key", settings.EvidenceKeyFile)
	// These were cancelled, refused and committed before the snapshot.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for _, result := range ledger.cluster.PostTransfers(ctx, ledger.requests[:5]) {
		require.False(t, result.IsFinal, "%v", result)
	}
	require.Regexp(t, `History +0 of the`, runKalden(t, "status"))
	require.Contains(t, runKalden(t, "evidence", "actions"), "PublishState")

	requireKaldenFailure(t, "restore-history", "trial-balance", "--allow-stale", "--timeout=1s")
	requireKaldenFailure(t, "belongs to another restore", append([]string{"restore-history", "--history-key", settings.EvidenceRootKeyFile}, location...)...)
	progress := runKaldenJSON(t, append([]string{"restore-history", "--temporary-directory", t.TempDir()}, location...)...)
	require.Equal(t, progress["record_count"], progress["attached_record_count"])
	waitUntil(t, "the attachment is recorded", func() bool { return strings.Contains(runKalden(t, "evidence", "actions"), "ConfirmHistory") })
	require.Equal(t, 1, strings.Count(runKalden(t, "evidence", "actions"), "AttachHistory"))
	for index, actual := range ledger.readState(checkpoint.Timestamp) {
		require.True(t, proto.Equal(expectedState[index], actual), "expected %v, actual %v", expectedState[index], actual)
	}
	require.NotEmpty(t, runKaldenJSON(t, "trial-balance", "--timeout=1m")["rows"])
	require.Subset(t, runKaldenJSON(t, "audit"), map[string]any{"consistent": true, "entry_count": 2 * 603.0})
}
