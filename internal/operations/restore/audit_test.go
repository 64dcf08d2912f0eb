//go:build cluster

package restore_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/operations/audit"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A restored store has no Raft log yet, so a row that is deleted from it stays lost.
func TestAuditFindsLostRequestRowsOfARunningCluster(t *testing.T) {
	old := backuptest.NewCluster(3)
	old.AddTransfers(2)
	old.AddCancellation("lost")
	old.AddCancellation("kept")
	options := old.NewRestoreOptions(t, old.WriteBackup(t))
	template := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1, EvidenceTailCount: 2})
	template.Stop()
	var err error
	options.Topology, err = provision.Layout(filepath.Dir(template.GetClusterFile())).ReadTopology()
	require.NoError(t, err)
	options.Topology.Seeds = nil
	_, err = backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)

	rowsDirectory := filepath.Join(options.Layout.GetNodeDirectory(options.Topology.Nodes[0].Name), "data", "store", "rows")
	engine, err := storage.Open(storage.Options{FS: vfs.Default, Directory: rowsDirectory, CacheBytes: 1 << 20})
	require.NoError(t, err)
	rows, lostKeys := engine.OpenRange(keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey()), []string{"key-4", "lost"}
	for _, requestKey := range lostKeys {
		rows.Delete(storage.ColumnData, keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest(provision.AdminCredential, requestKey)))
	}
	flush := engine.BeginFlush([]*storage.Range{rows}, nil)
	require.NoError(t, flush.Write())
	flush.Finish()
	require.NoError(t, engine.Close())

	cluster := devclustertest.OpenClient(t, devclustertest.Start(t, devcluster.Options{Directory: string(options.Layout)}))
	refused := &kaldenv1.TransferRequest{RequestKey: "refused", Postings: []*kaldenv1.Posting{
		{DebitAccountId: "absent", CreditAccountId: backuptest.GetAccountID(0), Amount: 5, Currency: "EUR"},
	}}
	require.Equal(t, kaldenv1.Outcome_REFUSED, cluster.PostTransfer(t.Context(), refused).Outcome)
	_, err = cluster.Ledger.CancelRequest(t.Context(), &kaldenv1.CancelRequestRequest{RequestKey: "cancelled"})
	require.NoError(t, err)
	checkpoint, err := cluster.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(t, err)
	var restored *kaldenv1.ScanEntriesResponse
	for restored == nil || len(restored.Entries) == 0 && len(restored.NextPageToken) > 0 {
		restored, err = cluster.Evidence.ScanEntries(t.Context(), &kaldenv1.AuditScanRequest{Timestamp: checkpoint.Timestamp, PageToken: restored.GetNextPageToken()})
		require.NoError(t, err)
	}
	require.NotEmpty(t, restored.Entries[0].Details.GetCounterpartyAccountIds())
	for _, concurrency := range []int{1, 7} {
		report, err := audit.Run(t.Context(), audit.Options{
			Client: cluster.Evidence, RootKey: options.RootKey, SignedCheckpoint: []byte(checkpoint.Checkpoint), RowsPerSecond: 1_000_000, Concurrency: concurrency,
		})
		require.NoError(t, err)
		require.Len(t, report.Problems, len(lostKeys))
		require.Equal(t, report.RecordCount-1+3, report.RequestCount)
		for _, requestKey := range lostKeys {
			pattern := fmt.Sprintf("%x: .* but not in the request table", evidence.ComputeRequestDigest(provision.AdminCredential, requestKey))
			require.Regexp(t, pattern, strings.Join(report.Problems, "\n"))
		}
	}
}
