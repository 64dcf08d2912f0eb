//go:build cluster

package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/operations/audit"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
)

func TestKeysThatTheArchiveRepairHasCancelledStayCancelledAfterARestore(t *testing.T) {
	t.Parallel()
	for _, isParallel := range []bool{false, true} {
		t.Run(fmt.Sprint("is_parallel=", isParallel), func(t *testing.T) {
			t.Parallel()
			old, lostKeys := backuptest.NewCluster(3), []string{"first", "second", "third"}
			old.AddTransfers(3)
			for _, requestKey := range lostKeys {
				row := mvcc.NewLostRequestRow(keyindex.GetPrefix(keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest(provision.AdminCredential, requestKey))))
				request, err := mvcc.DecodeRequest(row.Value)
				require.NoError(t, err)
				old.Requests = append(old.Requests, &kaldenv1.UncommittedRequest{RequestDigest: row.Key[1:], Cancelled: true, StartTimestamp: request.StartTimestamp, Timestamp: request.Timestamp})
			}
			options := old.NewRestoreOptions(t, old.WriteBackup(t))
			topology, releasePorts := reserveTopology(t)
			options.Topology = topology
			var err error
			if isParallel {
				_, err = runParallelRestore(t, options)
			} else {
				_, err = backuptest.RunRestore(t.Context(), options)
			}
			require.NoError(t, err)

			releasePorts()
			restored := devclustertest.Start(t, devcluster.Options{Directory: string(options.Layout)})
			require.NoError(t, restored.WaitUntilHealthy(t.Context()))
			cluster := devclustertest.OpenClient(t, restored)
			for _, requestKey := range lostKeys {
				result := cluster.PostTransfer(t.Context(), &kaldenv1.TransferRequest{RequestKey: requestKey, Postings: []*kaldenv1.Posting{
					{DebitAccountId: backuptest.GetAccountID(1), CreditAccountId: backuptest.GetAccountID(0), Amount: 5, Currency: "EUR"},
				}})
				require.Equal(t, kaldenv1.Outcome_CANCELLED, result.Outcome, requestKey)
			}
			// The next backup reads the copies in the evidence table, which the audit compares with the rows.
			checkpoint, err := cluster.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
			require.NoError(t, err)
			report, err := audit.Run(t.Context(), audit.Options{
				Client: cluster.Evidence, Search: cluster.Search, RootKey: evidence.GetPublicKey(old.RootKey), SignedCheckpoint: []byte(checkpoint.Checkpoint), RowsPerSecond: 1_000_000, Concurrency: 2,
			})
			require.NoError(t, err)
			require.Empty(t, report.Problems)
		})
	}
}
