//go:build cluster

package main

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

func TestEvidenceCommands(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 3, GatewayCount: 1, EvidenceTailCount: 2})
	selectCluster(t, cluster.GetClusterFile())
	settings, err := config.LoadCluster(cluster.GetClusterFile())
	require.NoError(t, err)
	keyFlag, rootKeyFlag, exportDirectory := "--key="+settings.EvidenceKeyFile, "--root-key="+settings.EvidenceRootKeyFile, t.TempDir()
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	transferID := runKaldenJSON(t, "transfer", "funding", "alice", "1250", "EUR", "--reference=Miete März")["transfer_id"].(string)

	receipt := runKalden(t, "evidence", "receipt", transferID)
	receiptJSON, err := json.Marshal(map[string]string{"receipt": receipt})
	require.NoError(t, err)
	for _, saved := range []string{receipt, receipt + "\n", strings.ReplaceAll(receipt, "\n", "\r\n"), string(receiptJSON)} {
		require.Contains(t, runKalden(t, "verify", writeTemporaryFile(t, saved), keyFlag), `1250 minor units of "EUR" from "funding" to "alice"`)
	}
	requireKaldenFailure(t, "NOT VERIFIED: record 3", "verify", writeTemporaryFile(t, strings.Replace(receipt, "index 4", "index 3", 1)), keyFlag)
	requireKaldenFailure(t, "transfer_id=17", "evidence", "receipt", "17")
	checkpointPath := writeTemporaryFile(t, runKalden(t, "evidence", "checkpoint", "--no-wait"))
	require.Equal(t, "5", runKaldenJSON(t, "evidence", "export", "--no-wait", "--output", exportDirectory)["tree_size"])

	requireKaldenFailure(t, "tail_count=257 must be from 1 to 256", "evidence", "set-tails", "257")
	require.EqualValues(t, 3, runKaldenJSON(t, "evidence", "set-tails", "3")["tail_count"])

	var previousKeyIDs []string
	for _, name := range []string{"signing.key", "checkpoint.key"} {
		keyPath := filepath.Join(filepath.Dir(cluster.GetClusterFile()), "gateways", "gateway-1", name)
		previousKeyIDs = append(previousKeyIDs, runKaldenJSON(t, "evidence", "rotate-key", keyPath, rootKeyFlag)["previous_key_id"].(string))
	}
	requireKaldenFailure(t, "is in use by gateway", "evidence", "revoke-key", previousKeyIDs[0], rootKeyFlag)
	require.NoError(t, cluster.Gateways[0].Restart())
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	runKalden(t, "transfer", "alice", "funding", "250", "EUR")
	for _, keyID := range previousKeyIDs {
		runKalden(t, "evidence", "revoke-key", keyID, rootKeyFlag)
	}

	// Both calls of set-tails and all three of revoke-key have a record, although two were refused.
	waitUntil(t, "all administrative actions have committed", func() bool { return len(runKaldenJSON(t, "evidence", "actions")["actions"].([]any)) >= 5 })
	require.Regexp(t, `^NUMBER .*\n4 .* gateway-1 +RevokeSigningKey .*\n5 .*\n$`, runKalden(t, "evidence", "actions", "--from-number=4"))
	require.Regexp(t, `\n1 .* SetEvidenceTailCount +{"tail_count":257}\n2 `, runKalden(t, "evidence", "actions"))
	require.EqualValues(t, 5+5, runKaldenJSON(t, "evidence", "export", "--output", exportDirectory)["new_record_count"])
	summary := runKalden(t, "verify", exportDirectory, keyFlag, "--checkpoint", checkpointPath, "--account=alice")
	for _, expected := range []string{"2 transfers, 2 account openings and 6 key changes", "administrative action (5)", "first 5 records", "a balance of 1000", `"Miete März"`} {
		require.Contains(t, summary, expected)
	}
	report := runKaldenJSON(t, "audit", "--no-wait")
	require.Equal(t, true, report["consistent"])
	require.EqualValues(t, 4, report["entry_count"])
	require.EqualValues(t, 3*report["range_count"].(float64), report["replica_count"])
	for _, concurrency := range []string{"3", "256"} {
		require.Subset(t, runKaldenJSON(t, "audit", "--no-wait", "--concurrency", concurrency),
			map[string]any{"consistent": true, "record_count": 15.0, "account_count": 2.0, "entry_count": 4.0})
	}

	service := devclustertest.OpenClient(t, cluster).Evidence
	checkEvidenceService(t, service)
	checkLogSource(t, client.LogSource{Evidence: service}, exportDirectory, settings.EvidenceKeyFile)

	requireKaldenFailure(t, "endorsed_timestamp=0 is outside", "evidence", "revoke-key", previousKeyIDs[0], rootKeyFlag, "--endorse-until=0")
	requireKaldenFailure(t, "needs purpose=records", "evidence", "revoke-key", previousKeyIDs[1], rootKeyFlag, "--endorse-until="+transferID)
	require.Contains(t, runKalden(t, "evidence", "revoke-key", previousKeyIDs[0], rootKeyFlag, "--endorse-until="+transferID), "endorsed")
	runKalden(t, "evidence", "export", "--output", exportDirectory)
	require.Contains(t, runKalden(t, "verify", exportDirectory, keyFlag), "7 key changes")
	require.Equal(t, true, runKaldenJSON(t, "audit", "--no-wait")["consistent"])
}

// checkLogSource continues in the cluster at a cursor from its export of 15 records.
func checkLogSource(t *testing.T, source logreader.Source, exportDirectory, keyPath string) {
	rootKey, err := evidence.ReadPublicKey(keyPath)
	require.NoError(t, err)
	snapshot, err := tiles.OpenSnapshot(tiles.Directory(exportDirectory), rootKey)
	require.NoError(t, err)
	reader, err := logreader.NewExport(snapshot).NewReader(3)
	require.NoError(t, err)
	reader.Source, reader.PageSize = source, 2
	var records []evidence.Leaf
	require.NoError(t, logreader.ReadPages(t.Context(), reader, 15, logreader.Page.ParseLeaves, func(page []evidence.Leaf, _ logreader.Cursor) error {
		records = append(records, page...)
		return nil
	}))
	require.Len(t, records, 12)
	require.Equal(t, "Miete März", records[1].Transfer.Reference)
	_, err = source.ReadLeaves(t.Context(), 14, 2)
	require.ErrorContains(t, err, "no record at index 15")
}

func checkEvidenceService(t *testing.T, service kaldenv1.EvidenceClient) {
	page, err := service.ListSealedRecords(t.Context(), &kaldenv1.ListSealedRecordsRequest{StartIndex: 3, PageSize: 2})
	require.NoError(t, err)
	require.EqualValues(t, 5, page.NextIndex)
	require.Equal(t, "alice", page.Records[0].Account.Id)
	require.EqualValues(t, 1250, page.Records[1].Postings[0].Amount)
	page, err = service.ListSealedRecords(t.Context(), &kaldenv1.ListSealedRecordsRequest{StartIndex: 15})
	require.NoError(t, err)
	require.Empty(t, page.Records)

	requireInvalid := func(_ any, err error) {
		t.Helper()
		require.Equal(t, codes.InvalidArgument, status.Code(err), "error: %v", err)
	}
	requireInvalid(service.ListSealedRecords(t.Context(), &kaldenv1.ListSealedRecordsRequest{StartIndex: 16}))
	requireInvalid(service.ListSealedRecords(t.Context(), &kaldenv1.ListSealedRecordsRequest{StartIndex: 1<<64 - 1}))
	requireInvalid(service.GetConsistencyProof(t.Context(), &kaldenv1.GetConsistencyProofRequest{OldTreeSize: 5, NewTreeSize: 16}))
	requireInvalid(service.GetConsistencyProof(t.Context(), &kaldenv1.GetConsistencyProofRequest{OldTreeSize: 5, NewTreeSize: 4}))
	requireInvalid(service.RevokeSigningKey(t.Context(), &kaldenv1.RevokeSigningKeyRequest{Revocation: []byte{2}}))
	requireInvalid(service.ScanEntries(t.Context(), &kaldenv1.AuditScanRequest{Timestamp: 1<<63 - 1}))
	requireInvalid(service.ScanEntries(t.Context(), &kaldenv1.AuditScanRequest{Timestamp: 1, PageToken: []byte{9}}))
	requireInvalid(service.ScanEntries(t.Context(), &kaldenv1.AuditScanRequest{Timestamp: 1, SegmentCount: 257}))
	requireInvalid(service.ScanEntries(t.Context(), &kaldenv1.AuditScanRequest{Timestamp: 1, SegmentIndex: 1}))
	tokenOfSecondSegment := append(keyspace.TableAccount.GetStartKey(), 128)
	requireInvalid(service.ScanEntries(t.Context(), &kaldenv1.AuditScanRequest{Timestamp: 1, SegmentCount: 2, PageToken: tokenOfSecondSegment}))
}
