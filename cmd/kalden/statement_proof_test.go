//go:build cluster

package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

func TestStatementProofsAcrossARestore(t *testing.T) {
	runWithEachRestore(t, checkStatementProofsAcrossRestore)
}

func checkStatementProofsAcrossRestore(t *testing.T, restore restoreFunction) {
	old := devclustertest.Start(t, devcluster.Options{NodeCount: 3, GatewayCount: 2})
	clusterFlag := "--cluster=" + old.GetClusterFile()
	settings, err := config.LoadCluster(old.GetClusterFile())
	require.NoError(t, err)
	keyFlag, proofPath, cluster := "--key="+writeTemporaryFile(t, readTextFile(t, settings.EvidenceKeyFile)), filepath.Join(t.TempDir(), "proof"), devclustertest.OpenClient(t, old)
	proveStatement := func(args ...string) map[string]any {
		runKalden(t, append([]string{"statement", clusterFlag, "--proof", proofPath}, args...)...)
		return runKaldenJSON(t, "verify", proofPath, keyFlag)
	}
	runKalden(t, "account", "open", clusterFlag, "funding", "--currency=EUR", "--allow-negative")
	for _, accountID := range []string{"alice", "colleague", "unused"} {
		runKalden(t, "account", "open", clusterFlag, accountID, "--currency=EUR")
	}
	var requests []*kaldenv1.TransferRequest
	for index := range 1100 {
		requests = append(requests, newPostingRequest(fmt.Sprint(index), "funding", "alice", 1))
	}
	cluster.PostTransfers(t.Context(), requests)
	payroll := newPostingRequest("payroll", "funding", "alice", 5000)
	payroll.Postings = append(payroll.Postings, newPostingRequest("", "funding", "colleague", 7000).Postings...)
	salary := cluster.PostTransfer(t.Context(), payroll)
	transferFlag, day := fmt.Sprint("--transfer=", salary.TransferId), formatTimestamp(salary.CommitTimestamp)[:len("2027-01-31")]

	runKalden(t, "import", clusterFlag, writeTemporaryFile(t, buildHistory(3)))
	runKalden(t, "evidence", "publish-state", clusterFlag)
	lateTime := runKaldenJSON(t, "transfer", clusterFlag, "alice", "funding", "100", "EUR")["commit_time"].(string)
	require.Subset(t, proveStatement("alice"), map[string]any{"entry_count": "1101", "opening_balance": "0", "closing_balance": "6100"})
	require.Subset(t, proveStatement("colleague", "--from", day, "--to", day), map[string]any{"entry_count": "1", "closing_balance": "7000"})
	require.Subset(t, proveStatement("alice", "--to=1999-12-31"), map[string]any{"entry_count": "0", "max_timestamp": "946684799999999999", "closing_balance": "0"})
	require.Subset(t, proveStatement("shop"), map[string]any{"entry_count": "3"})
	require.Contains(t, runKalden(t, "verify", proofPath, keyFlag), "1999-12-31T23:58:")
	require.Subset(t, proveStatement("shop", "--from=1999-12-31T23:58:01Z", "--to=1999-12-31"), map[string]any{"entry_count": "2", "opening_balance": "100"})
	require.Subset(t, proveStatement("shop", "--from", day), map[string]any{"entry_count": "0", "opening_balance": "101"})
	requireKaldenFailure(t, "were imported", "statement", clusterFlag, "shop", "--to=1998-12-31", "--proof", proofPath)
	require.Subset(t, proveStatement("alice", transferFlag), map[string]any{"entry_count": "1", "opening_balance": "1100"})
	proof := readTextFile(t, proofPath)
	require.NotContains(t, proof, "colleague")
	require.Contains(t, runKalden(t, "verify", writeTemporaryFile(t, "\ufeff"+strings.ReplaceAll(proof, "\n", "\r\n")), keyFlag), "+5000")
	requireKaldenFailure(t, "NOT VERIFIED", "verify", writeTemporaryFile(t, strings.Replace(proof, `"funding"`, `"employer"`, 1)), keyFlag)
	requireKaldenFailure(t, "publish-state", "statement", clusterFlag, "alice", "--to", lateTime, "--proof", proofPath)
	runKalden(t, "import", clusterFlag, writeTemporaryFile(t, buildHistory(4)))
	requireKaldenFailure(t, "imported after the newest state root", "statement", clusterFlag, "shop", "--proof", proofPath)
	requireKaldenFailure(t, "imported after the newest state root", "statement", clusterFlag, "shop", "--to=2200-01-01", "--proof", proofPath)
	requireKaldenFailure(t, `account "carol"`, "statement", clusterFlag, "carol", "--proof", proofPath)
	requireKaldenFailure(t, "has no posting that names", "statement", clusterFlag, "unused", transferFlag, "--proof", proofPath)
	require.Equal(t, proof, readTextFile(t, proofPath))
	_, err = cluster.Proofs.ProveStatement(t.Context(), &kaldenv1.ProveStatementRequest{Id: "alice", PageToken: "7-x"})
	require.ErrorContains(t, err, `page_token="7-x"`)
	page, err := cluster.Evidence.ListSealedRecords(t.Context(), &kaldenv1.ListSealedRecordsRequest{PageSize: 4096})
	require.NoError(t, err)
	secretIndex := slices.IndexFunc(page.Records, func(record *kaldenv1.SealedRecord) bool { return record.Type == "state_secret" })
	requireKaldenFailure(t, "has no receipt", "evidence", "receipt", clusterFlag, fmt.Sprint(page.Records[secretIndex].TransferId))
	_, err = cluster.Ledger.GetEvidence(t.Context(), &kaldenv1.GetEvidenceRequest{TransferId: page.Records[secretIndex].TransferId})
	require.ErrorContains(t, err, "record of type state_secret")

	backupDirectory, newDirectory := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	runKalden(t, "backup", "run", clusterFlag, "--once", backupDirectory)
	runKalden(t, "backup", "verify", backupDirectory, keyFlag)
	devcluster.KillProcesses(old.ListProcesses())
	old.Stop()
	restore(t, old, backupDirectory, newDirectory)
	clusterFlag = "--cluster=" + devclustertest.Start(t, devcluster.Options{Directory: newDirectory}).GetClusterFile()
	require.Subset(t, proveStatement("alice", "--to", lateTime, "--timeout=1m"), map[string]any{"entry_count": "1102", "closing_balance": "6000"})
	require.Equal(t, true, runKaldenJSON(t, "audit", clusterFlag)["consistent"])
	exportDirectory := t.TempDir()
	runKalden(t, "evidence", "export", clusterFlag, "--no-wait", "--output", exportDirectory)
	require.GreaterOrEqual(t, runKaldenJSON(t, "verify", exportDirectory, keyFlag)["state_root_count"], 2.0)
}
