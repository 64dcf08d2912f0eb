//go:build cluster

package restore_test

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/audit"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

func TestHistoryIsAttachedDespiteDamagedDerivedFiles(t *testing.T) {
	t.Parallel()
	isSnapshotFile := func(path string, _ []byte) bool { return strings.HasPrefix(path, statesnapshot.PathPrefix) }
	for name, isDamaged := range map[string]func(path string, content []byte) bool{
		"accounts of the snapshots": func(path string, content []byte) bool {
			return isSnapshotFile(path, content) && bytes.Contains(content, []byte(backuptest.GetAccountID(0)))
		},
		"catalog and snapshots": isSnapshotFile,
		"hash tiles": func(path string, _ []byte) bool {
			return strings.HasPrefix(path, "tile/0/") || strings.HasPrefix(path, "tile/1/")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testHistoryAfterDamage(t, isDamaged, func(entries []statesnapshot.Entry) []statesnapshot.Entry { return entries })
		})
	}
}

func TestHistoryIsAttachedDespiteForgedEntriesOfTheCatalog(t *testing.T) {
	t.Parallel()
	testHistoryAfterDamage(t, func(string, []byte) bool { return false }, func(entries []statesnapshot.Entry) []statesnapshot.Entry {
		entries[0].AccountCount++
		return append(entries, entries[0], statesnapshot.Entry{CutoffTimestamp: math.MaxInt64, TreeSize: math.MaxInt64})
	})
}

// forgedOriginClient changes the snapshots that the restore has stored in the cluster.
type forgedOriginClient struct {
	kaldenv1.HistoryClient
	forgeEntries func([]statesnapshot.Entry) []statesnapshot.Entry
}

func (c forgedOriginClient) GetHistory(ctx context.Context, request *kaldenv1.GetHistoryRequest, _ ...grpc.CallOption) (*kaldenv1.GetHistoryResponse, error) {
	response, err := c.HistoryClient.GetHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	var fields map[string]json.RawMessage
	var entries []statesnapshot.Entry
	if err = json.Unmarshal(response.Origin, &fields); err == nil {
		err = json.Unmarshal(fields["snapshots"], &entries)
	}
	if err == nil {
		fields["snapshots"] = protocol.EncodeJSON(c.forgeEntries(entries))
		response.Origin = protocol.EncodeJSON(fields)
	}
	return response, err
}

func testHistoryAfterDamage(t *testing.T, isDamaged func(path string, content []byte) bool, forgeEntries func([]statesnapshot.Entry) []statesnapshot.Entry) {
	old := backuptest.NewCluster(10)
	for range 3 {
		old.AddTransfers(400)
		old.AddStateRoot()
	}
	options := old.NewRestoreOptions(t, old.WriteBackup(t))
	writeSnapshots(t, old, options.Store)
	topology, releasePorts := reserveTopology(t)
	options.Topology, options.FromSnapshot = topology, true
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	for _, path := range backuptest.ListFiles(t, options.Store) {
		content, err := options.Store.ReadFile(path)
		if require.NoError(t, err); isDamaged(path, content) {
			backuptest.FlipBit(t, options.Store, path, 0)
		}
	}

	releasePorts()
	restored := devclustertest.Start(t, devcluster.Options{Directory: string(options.Layout)})
	require.NoError(t, restored.WaitUntilHealthy(t.Context()))
	cluster := devclustertest.OpenClient(t, restored)
	var progress *kaldenv1.HistoryStatus
	// The first shard has only the middle interval, which no range can serve before the second has run.
	for _, shardIndex := range []int{1, 0} {
		progress, err = restore.AttachHistory(t.Context(), restore.HistoryOptions{
			VerifyOptions: old.NewVerifyOptions(options.Store), Service: forgedOriginClient{kaldenv1.NewHistoryClient(cluster), forgeEntries}, TemporaryDirectory: t.TempDir(), WorkerCount: 2,
			ShardIndex: shardIndex, ShardCount: 2, MemoryBytes: 32 << 20, BytesPerSecond: 1 << 30, RetryTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
	}
	require.Equal(t, progress.RecordCount, progress.AttachedRecordCount)
	statement, err := cluster.Ledger.ListEntries(t.Context(), &kaldenv1.ListEntriesRequest{Id: backuptest.GetAccountID(0), PageSize: 1000})
	require.NoError(t, err)
	require.Len(t, statement.Entries, 300)

	checkpoint, err := cluster.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(t, err)
	require.NoError(t, wait.PollUntilSuccess(t.Context(), time.Millisecond, time.Minute, func() error {
		_, err := cluster.Search.GetTrialBalance(t.Context(), &kaldenv1.GetTrialBalanceRequest{Timestamp: checkpoint.Timestamp})
		return err
	}))
	report, err := audit.Run(t.Context(), audit.Options{
		Client: cluster.Evidence, Search: cluster.Search, RootKey: evidence.GetPublicKey(old.RootKey), SignedCheckpoint: []byte(checkpoint.Checkpoint),
		RowsPerSecond: 1_000_000, Concurrency: 4,
	})
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.EqualValues(t, 2400, report.EntryCount)
}
