//go:build cluster

package main

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
)

func TestRestoreKeepsIdentitiesAndRefusesLostCursors(t *testing.T) {
	t.Parallel()
	old := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, old.GetClusterFile())
	oldDirectory, service := filepath.Dir(old.GetClusterFile()), devclustertest.OpenClient(t, old).Evidence
	readPage := func(cursor string) *kaldenv1.ListSealedRecordsResponse {
		t.Helper()
		page, err := service.ListSealedRecords(t.Context(), &kaldenv1.ListSealedRecordsRequest{Cursor: cursor})
		require.NoError(t, err)
		return page
	}
	runKalden(t, "credential", "create", "retired", "--directory", oldDirectory, "--roles=read")
	runKalden(t, "credential", "revoke", "retired", "--directory", oldDirectory)
	oldFlag := "--cluster=" + runKaldenJSON(t, "credential", "create", "shop-1", "--directory", oldDirectory, "--identity=shop", "--roles=post")["cluster_file"].(string)
	waitUntil(t, "the credential is accepted", func() bool { return newKaldenCommand(t, "status", oldFlag).Run() == nil })
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	payment := []string{"transfer", "funding", "alice", "5", "EUR", "--request-key=invoice-1"}
	paid := runKaldenJSON(t, append(payment, oldFlag)...)

	location := t.TempDir()
	killBackup := startBackup(t, []string{location})
	runKalden(t, "evidence", "checkpoint")
	killBackup()
	stored := readPage("")
	require.Equal(t, "shop", stored.Records[len(stored.Records)-1].Caller)

	// The second copy proves that the record is sealed. The attached backup lacks it.
	runKalden(t, "transfer", "funding", "alice", "7", "EUR")
	runKalden(t, "backup", "run", "--once", t.TempDir())
	withheld := readPage(stored.NextCursor)
	require.Empty(t, withheld.Records)
	require.Equal(t, stored.NextCursor, withheld.NextCursor)
	require.Len(t, readPage("").Records, len(stored.Records))
	_, err := service.GetConsistencyProof(t.Context(), &kaldenv1.GetConsistencyProofRequest{OldTreeSize: 1, NewTreeSize: stored.NextIndex + 1})
	require.Equal(t, codes.InvalidArgument, status.Code(err), "error: %v", err)
	runKalden(t, "backup", "detach", location)
	lost := readPage(stored.NextCursor)
	require.Len(t, lost.Records, 1)
	old.Stop()

	directory := filepath.Join(t.TempDir(), "restored")
	runKalden(t, "restore", location, "--allow-fork", "--root-key", provision.Layout(oldDirectory).GetRootKeyFile(), "--directory", directory,
		"--node=node-1,a,"+old.Nodes[0].Address, "--gateway=gateway-1,"+old.Gateways[0].Address)
	restored := devclustertest.Start(t, devcluster.Options{Directory: directory})
	selectCluster(t, restored.GetClusterFile())
	require.Equal(t, []any{"admin", "retired", "shop"}, runKaldenJSON(t, "credential", "list", "--directory", directory)["identities"])
	newFlag := "--cluster=" + provision.Layout(directory).GetClusterFile("shop-1")
	require.Subset(t, runKaldenJSON(t, append(payment, newFlag)...), map[string]any{"identity": "shop", "replayed": true, "transfer_id": paid["transfer_id"]})
	requireKaldenFailure(t, "PermissionDenied", "account", "show", "alice", newFlag)

	runKalden(t, "transfer", "funding", "alice", "9", "EUR")
	runKalden(t, "evidence", "checkpoint")
	service = devclustertest.OpenClient(t, restored).Evidence
	resumed := readPage(stored.NextCursor).Records
	require.Equal(t, stored.NextIndex, resumed[0].Index)
	require.True(t, slices.ContainsFunc(resumed, func(record *kaldenv1.SealedRecord) bool { return record.Type == "transfer" }))
	_, err = service.ListSealedRecords(t.Context(), &kaldenv1.ListSealedRecordsRequest{Cursor: lost.NextCursor})
	require.Equal(t, codes.FailedPrecondition, status.Code(err), "error: %v", err)
}
