package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

// backupLedger posts requests whose results it keeps, to compare them after a restore.
type backupLedger struct {
	t        *testing.T
	cluster  *client.Client
	requests []*kaldenv1.TransferRequest
	results  []*kaldenv1.TransferResult
}

func newPostingRequest(requestKey, debitAccountID, creditAccountID string, amount int64) *kaldenv1.TransferRequest {
	return &kaldenv1.TransferRequest{RequestKey: requestKey, Reference: "Miete März", Postings: []*kaldenv1.Posting{
		{DebitAccountId: debitAccountID, CreditAccountId: creditAccountID, Amount: amount, Currency: "EUR"},
	}}
}

// postRequests posts 300 concurrent transfers, one whose net amounts are zero, two that are refused
// and one that is cancelled.
func (l *backupLedger) postRequests() {
	getKey := func(name any) string { return fmt.Sprint("key-", len(l.requests), "-", name) }
	_, err := l.cluster.Ledger.CancelRequest(l.t.Context(), &kaldenv1.CancelRequestRequest{RequestKey: getKey("cancelled")})
	require.NoError(l.t, err)
	requests := []*kaldenv1.TransferRequest{
		newPostingRequest(getKey("cancelled"), "funding", "alice", 1), newPostingRequest(getKey("overdraft"), "alice", "funding", 1_000_000),
		newPostingRequest(getKey("missing"), "funding", "carol", 1), newPostingRequest(getKey("zero"), "funding", "alice", 7),
	}
	requests[3].Postings = append(requests[3].Postings, newPostingRequest("", "alice", "funding", 7).Postings...)
	for index := range 300 {
		requests = append(requests, newPostingRequest(getKey(index), "funding", "alice", int64(1+index)))
	}
	results := l.cluster.PostTransfers(l.t.Context(), requests)
	for index, result := range results {
		expected := []kaldenv1.Outcome{kaldenv1.Outcome_CANCELLED, kaldenv1.Outcome_REFUSED, kaldenv1.Outcome_REFUSED, kaldenv1.Outcome_COMMITTED}[min(index, 3)]
		require.Equal(l.t, expected, result.Outcome, "%v", result)
	}
	l.requests, l.results = append(l.requests, requests...), append(l.results, results...)
}

// readState returns what a restore must preserve, in the snapshot at timestamp.
func (l *backupLedger) readState(timestamp uint64) (state []proto.Message) {
	addResponse := func(response proto.Message, err error) {
		require.NoError(l.t, err)
		state = append(state, response)
	}
	ctx, service := l.t.Context(), l.cluster.Ledger
	addResponse(service.ReadBalances(ctx, &kaldenv1.ReadBalancesRequest{AccountIds: []string{"funding", "alice"}, Timestamp: timestamp}))
	statement, err := service.ListEntries(ctx, &kaldenv1.ListEntriesRequest{Id: "alice", PageSize: 1000, MaxTimestamp: timestamp})
	require.Len(l.t, statement.GetEntries(), 602)
	addResponse(&kaldenv1.ListEntriesResponse{Entries: statement.Entries}, err)
	addResponse(service.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: "funding", Currency: "EUR", AllowNegative: true}))
	addResponse(service.GetEvidence(ctx, &kaldenv1.GetEvidenceRequest{TransferId: l.results[3].TransferId}))
	for _, result := range l.cluster.PostTransfers(ctx, l.requests) {
		state = append(state, result)
	}
	return append(state, l.cluster.PostTransfer(ctx, newPostingRequest(l.requests[1].RequestKey, "funding", "alice", 2)))
}

// startBackup runs `kalden backup run` until it is attached, and returns the function that kills it.
func startBackup(t *testing.T, location []string) (killBackup func()) {
	command := newKaldenCommand(t, append([]string{"backup", "run", "--interval=50ms"}, location...)...)
	log, err := os.Create(filepath.Join(t.TempDir(), "backup.log"))
	require.NoError(t, err)
	defer log.Close()
	command.Stderr = log
	require.NoError(t, command.Start())
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		content, err := os.ReadFile(log.Name())
		require.NoError(t, err)
		if bytes.Contains(content, []byte(`"is_attached":true`)) {
			break
		}
		require.True(t, time.Now().Before(deadline), "the backup did not attach:\n%s", content)
	}
	return func() {
		require.NoError(t, command.Process.Signal(syscall.SIGKILL))
		require.EqualError(t, command.Wait(), "signal: killed")
	}
}

// requireNoRelease requires that the cluster seals transferID, but releases no checkpoint that holds it.
func requireNoRelease(t *testing.T, cluster *client.Client, transferID uint64) {
	sealed, err := kaldenv1.NewBackupClient(cluster).PrepareBackup(t.Context(), &kaldenv1.PrepareBackupRequest{BackupId: 2, Wait: true})
	require.NoError(t, err)
	released, err := cluster.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{})
	require.NoError(t, err)
	require.Less(t, released.TreeSize, sealed.Checkpoint.TreeSize)
	page, err := cluster.Evidence.ListSealedRecords(t.Context(), &kaldenv1.ListSealedRecordsRequest{StartIndex: released.TreeSize})
	require.NoError(t, err)
	require.Empty(t, page.Records)
	require.Equal(t, released.TreeSize, page.Checkpoint.TreeSize)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err = cluster.Evidence.GetReceipt(ctx, &kaldenv1.GetReceiptRequest{TransferId: transferID})
	require.Error(t, err)
}

// checkBackupAndRestore takes the arguments that select an empty backup location.
func checkBackupAndRestore(t *testing.T, location ...string) {
	old := devclustertest.Start(t, devcluster.Options{NodeCount: 3, GatewayCount: 1, EvidenceTailCount: 2})
	oldDirectory := filepath.Dir(old.GetClusterFile())
	selectCluster(t, old.GetClusterFile())
	settings, err := config.LoadCluster(old.GetClusterFile())
	require.NoError(t, err)
	keyFlag := "--key=" + writeTemporaryFile(t, readTextFile(t, settings.EvidenceKeyFile))
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	ledger := &backupLedger{t: t, cluster: devclustertest.OpenClient(t, old)}
	ledger.postRequests()
	startBackup(t, location)()
	killBackup := startBackup(t, location)
	requireKaldenFailure(t, "writing", append([]string{"backup", "run", "--once"}, location...)...)
	ledger.postRequests()
	checkpoint, err := ledger.cluster.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(t, err)
	checkpointFlag := "--checkpoint=" + writeTemporaryFile(t, checkpoint.Checkpoint)
	expectedState := ledger.readState(checkpoint.Timestamp)
	killBackup()
	lost := ledger.cluster.PostTransfer(t.Context(), newPostingRequest("lost", "funding", "alice", 9))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, lost.Outcome)

	report := runKaldenJSON(t, slices.Concat([]string{"backup", "verify", keyFlag, checkpointFlag}, location)...)
	require.Subset(t, report, map[string]any{"transfer_count": 602.0, "refusal_count": 4.0, "cancellation_count": 2.0, "is_attached": true})
	restoreArgs := append([]string{"restore", checkpointFlag, "--root-key=" + settings.EvidenceRootKeyFile}, location...)
	for _, node := range old.Nodes {
		restoreArgs = append(restoreArgs, fmt.Sprintf("--node=%s,%s,%s", node.Name, node.Rack, node.Address))
	}
	restoreArgs = append(restoreArgs, "--gateway=gateway-1,"+old.Gateways[0].Address, "--assume-stopped", "--skip-gateway-check")
	requireKaldenFailure(t, "only creates a new one", append(restoreArgs, "--directory", oldDirectory)...)
	newDirectory := filepath.Join(t.TempDir(), "restored")
	require.Contains(t, runKalden(t, append(restoreArgs, "--directory", newDirectory)...), "602 transfers, 2 accounts, 4 refusals and 2 cancellations")

	// The old cluster still runs, but is fenced.
	const restoredMessage = "a cluster has been restored from this backup"
	requireKaldenFailure(t, restoredMessage, append([]string{"backup", "run"}, location...)...)
	requireKaldenFailure(t, restoredMessage, append([]string{"backup", "detach"}, location...)...)
	requireKaldenFailure(t, restoredMessage, append(restoreArgs, "--directory", newDirectory+"-2")...)
	requireNoRelease(t, ledger.cluster, lost.TransferId)
	devcluster.KillProcesses(old.ListProcesses())
	old.Stop()
	require.NoError(t, os.RemoveAll(oldDirectory))

	restored := devclustertest.Start(t, devcluster.Options{Directory: newDirectory})
	selectCluster(t, restored.GetClusterFile())
	ledger.cluster = devclustertest.OpenClient(t, restored)
	// Both refused transfers would now succeed, if their refusals were lost.
	runKalden(t, "account", "open", "carol", "--currency=EUR")
	runKalden(t, "transfer", "funding", "alice", "5000000", "EUR")
	for index, actual := range ledger.readState(checkpoint.Timestamp) {
		require.True(t, proto.Equal(expectedState[index], actual), "expected %v, actual %v", expectedState[index], actual)
	}
	repeated := ledger.cluster.PostTransfer(t.Context(), newPostingRequest("lost", "funding", "alice", 9))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, repeated.Outcome)
	require.False(t, repeated.Replayed)
	for _, transferID := range []uint64{ledger.results[3].TransferId, repeated.TransferId} {
		runKalden(t, "verify", writeTemporaryFile(t, runKalden(t, "evidence", "receipt", fmt.Sprint(transferID))), keyFlag)
	}
	require.Subset(t, runKaldenJSON(t, "audit"), map[string]any{"consistent": true, "entry_count": 2 * 604.0})
	exportDirectory := t.TempDir()
	runKalden(t, "evidence", "export", "--no-wait", "--output", exportDirectory)
	require.Contains(t, runKalden(t, "verify", exportDirectory, keyFlag, checkpointFlag), "604 transfers, 3 account openings")
}

func readTextFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}
