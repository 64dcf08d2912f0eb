//go:build cluster

package restore_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/audit"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/restore"
)

// The ranges are so small that they divide one account's archived entries, each tail and the journal.
func TestRestoredClusterContinuesALedgerFromTheFuture(t *testing.T) {
	t.Parallel()
	for _, isParallel := range []bool{false, true} {
		for _, fromSnapshot := range []bool{false, true} {
			t.Run(fmt.Sprint("is_parallel=", isParallel, ",from_snapshot=", fromSnapshot), func(t *testing.T) {
				t.Parallel()
				testRestoredCluster(t, isParallel, fromSnapshot)
			})
		}
	}
}

func testRestoredCluster(t *testing.T, isParallel, fromSnapshot bool) {
	old := backuptest.NewCluster(50)
	for range 3 {
		if fromSnapshot {
			old.AddStateRoot()
		}
		old.AddTransfers(1200)
	}
	old.AddCancellation("cancelled")
	options := old.NewRestoreOptions(t, old.WriteBackup(t))
	if options.FromSnapshot = fromSnapshot; fromSnapshot {
		writeSnapshots(t, old, options.Store)
	}
	topology, releasePorts := reserveTopology(t)
	options.Topology, options.RangeBytes, options.MemoryBytes = topology, 8<<10, 4<<20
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
	transfer := &kaldenv1.TransferRequest{RequestKey: "cancelled", Postings: []*kaldenv1.Posting{
		{DebitAccountId: backuptest.GetAccountID(1), CreditAccountId: backuptest.GetAccountID(0), Amount: 5, Currency: "EUR"},
	}}
	require.Equal(t, kaldenv1.Outcome_CANCELLED, cluster.PostTransfer(t.Context(), transfer).Outcome)
	transfer.RequestKey = "new"
	result := cluster.PostTransfer(t.Context(), transfer)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
	require.Greater(t, result.TransferId, old.Timestamp)
	if fromSnapshot {
		_, err := restore.AttachHistory(t.Context(), restore.HistoryOptions{
			VerifyOptions: old.NewVerifyOptions(options.Store), Service: kaldenv1.NewHistoryClient(cluster), TemporaryDirectory: t.TempDir(),
			WorkerCount: 3, ShardCount: 1, MemoryBytes: 48 << 20, BytesPerSecond: 1 << 30, RetryTimeout: time.Minute, Logger: slog.Default(),
		})
		require.NoError(t, err)
	}
	statement, err := cluster.Ledger.ListEntries(t.Context(), &kaldenv1.ListEntriesRequest{Id: backuptest.GetAccountID(0), PageSize: 1000})
	require.NoError(t, err)
	require.Len(t, statement.Entries, 901)
	require.EqualValues(t, 905, statement.Entries[900].Balance)

	rootKey := evidence.GetPublicKey(old.RootKey)
	for index := 0; index < len(old.Leaves); index += 400 {
		leaf, err := evidence.ParseLeaf(old.Leaves[index])
		require.NoError(t, err)
		response, err := cluster.Evidence.GetReceipt(t.Context(), &kaldenv1.GetReceiptRequest{TransferId: leaf.TransferID})
		require.NoError(t, err)
		receipt, err := evidence.OpenReceipt([]byte(response.Receipt), rootKey)
		require.NoError(t, err)
		require.EqualValues(t, index, receipt.Index)
	}
	checkpoint, err := cluster.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(t, err)
	require.NoError(t, wait.PollUntilSuccess(t.Context(), time.Millisecond, time.Minute, func() error {
		_, err := cluster.Search.GetTrialBalance(t.Context(), &kaldenv1.GetTrialBalanceRequest{Timestamp: checkpoint.Timestamp})
		return err
	}))
	report, err := audit.Run(t.Context(), audit.Options{
		Client: cluster.Evidence, Search: cluster.Search, RootKey: rootKey, SignedCheckpoint: []byte(checkpoint.Checkpoint), RowsPerSecond: 1_000_000, Concurrency: 7,
	})
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.Greater(t, report.IndexRowCount, uint64(1), report.IndexError)
	require.EqualValues(t, 7202, report.EntryCount)
	if fromSnapshot {
		return // The ranges of the history split only at the size that placement has.
	}
	status, err := cluster.Admin.GetStatus(t.Context(), &kaldenv1.GetStatusRequest{})
	require.NoError(t, err)
	require.Greater(t, status.RangeCount, uint32(100))
	page, err := cluster.Admin.ListRanges(t.Context(), &kaldenv1.ListRangesRequest{PageSize: 1000})
	require.NoError(t, err)
	rangeCounts := map[string]int{}
	for _, info := range page.Ranges {
		rangeCounts[info.Table]++
	}
	require.Equal(t, 4, rangeCounts["request"], "history must not add hot ranges")
	require.Equal(t, 4, rangeCounts["account"])
	require.Greater(t, rangeCounts["archive"], 10)
}
