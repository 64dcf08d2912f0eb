//go:build cluster

package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/operations/audit"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

func TestSearchesAndTheirAudit(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, cluster.GetClusterFile())
	api := devclustertest.OpenClient(t, cluster)
	createHold := func() string {
		return runKaldenJSON(t, "hold", "create", "deposit:1", "cash", "10", "EUR", "--expires-in=1h")["transfer_id"].(string)
	}
	runKalden(t, "account", "open", "cash", "--currency=EUR", "--allow-negative")
	for _, accountID := range []string{"deposit:1", "deposit:2", "deposit:3"} {
		runKalden(t, "account", "open", accountID, "--currency=EUR", "--owner-id=customer")
	}
	transferID := runKaldenJSON(t, "transfer", "cash", "deposit:1", "100", "EUR", "--external-id=Rechnung ü/1")["transfer_id"].(string)
	var transfers []*kaldenv1.TransferRequest
	for index := range search.TotalsInterval {
		transfers = append(transfers, &kaldenv1.TransferRequest{RequestKey: fmt.Sprint(index), Postings: []*kaldenv1.Posting{
			{DebitAccountId: "cash", CreditAccountId: "deposit:1", Amount: 1, Currency: "EUR"},
		}})
	}
	for _, result := range api.PostTransfers(t.Context(), transfers) {
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
	}
	keptID, changedID := createHold(), createHold()
	runKalden(t, "hold", "capture", keptID, "--amount=4", "--final-capture=false")
	runKalden(t, "account", "update", "deposit:2", "--status=frozen")
	runKalden(t, "account", "update", "deposit:3", "--status=frozen")
	checkpoint, err := api.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(t, err)

	// The audit of that checkpoint must ignore these.
	runKalden(t, "hold", "void", changedID)
	createHold()
	runKalden(t, "account", "update", "deposit:3", "--status=open")
	runKalden(t, "transfer", "deposit:1", "cash", "2", "EUR", "--external-id=later")
	require.NoError(t, wait.PollUntilSuccess(t.Context(), time.Millisecond, time.Minute, func() error {
		_, err := api.Search.GetTrialBalance(t.Context(), &kaldenv1.GetTrialBalanceRequest{})
		return err
	}))

	require.Equal(t, "class,currency,balance,debits,credits\n,EUR,-2142,2148,6\ndeposit,EUR,2142,6,2148\n", runKalden(t, "trial-balance", "--csv", "--allow-stale"))
	require.Regexp(t, `deposit +EUR +2144 +4 +2148`, runKalden(t, "trial-balance", fmt.Sprint("--timestamp=", checkpoint.Timestamp)))
	require.Empty(t, runKaldenJSON(t, "trial-balance", "--date=1969-12-30", "--time-zone=Europe/Berlin")["rows"])
	page := runKaldenJSON(t, "search", "accounts", "--owner-id=customer", "--page-size=2", "--allow-stale")
	require.Len(t, page["accounts"], 2)
	require.Contains(t, runKalden(t, "search", "accounts", "--owner-id=customer", fmt.Sprint("--page-token=", page["next_page_token"])), "deposit:3")
	require.Len(t, runKaldenJSON(t, "search", "accounts", "--status=frozen", "--allow-stale")["accounts"], 1)
	require.Contains(t, runKalden(t, "search", "transfers", "Rechnung ü/1", "--allow-stale"), transferID)
	require.Regexp(t, `(?s)`+keptID+` +cash +10 +4 .*Held: 16`, runKalden(t, "search", "holds", "deposit:1", "--allow-stale"))
	requireKaldenFailure(t, "was not issued for this search", "search", "accounts", "--owner-id=other", fmt.Sprint("--page-token=", page["next_page_token"]))
	requireKaldenFailure(t, "status=OPEN must be", "search", "accounts", "--status=open")
	requireKaldenFailure(t, "exactly one of owner_id", "search", "accounts")
	requireKaldenFailure(t, `id="absent" does not exist`, "search", "holds", "absent", "--allow-stale")
	requireKaldenFailure(t, "page_size=101", "search", "transfers", "later", "--page-size=101")
	requireKaldenFailure(t, `--date="2200-01-01" has not ended`, "trial-balance", "--date=2200-01-01")

	testAuditOfIndex(t, api, cluster, checkpoint)
	runKalden(t, "search", "rebuild")
	require.NoError(t, wait.PollUntilSuccess(t.Context(), time.Millisecond, time.Minute, func() error {
		if report := runKaldenJSON(t, "audit"); report["index_row_count"] != 15.0 {
			return fmt.Errorf("report=%v has another index_row_count than 15", report)
		}
		return nil
	}))
}

// alteredIndex changes each page of ScanIndex.
type alteredIndex struct {
	kaldenv1.SearchClient
	alterPage func(*kaldenv1.ScanIndexResponse) error
}

func (a alteredIndex) ScanIndex(ctx context.Context, request *kaldenv1.ScanIndexRequest, _ ...grpc.CallOption) (*kaldenv1.ScanIndexResponse, error) {
	page, err := a.SearchClient.ScanIndex(ctx, request)
	if err != nil {
		return nil, err
	}
	return page, a.alterPage(page)
}

func testAuditOfIndex(t *testing.T, api *client.Client, cluster *devcluster.Cluster, checkpoint *kaldenv1.SignedCheckpoint) {
	settings, err := config.LoadCluster(cluster.GetClusterFile())
	require.NoError(t, err)
	rootKey, err := evidence.ReadPublicKey(settings.EvidenceKeyFile)
	require.NoError(t, err)
	allowsUncheckedIndex := false
	runAudit := func(alterPage func(*kaldenv1.ScanIndexResponse) error) *audit.Report {
		report, err := audit.Run(t.Context(), audit.Options{
			Client: api.Evidence, Search: alteredIndex{api.Search, alterPage}, RootKey: rootKey, SignedCheckpoint: []byte(checkpoint.Checkpoint), RowsPerSecond: 10_000_000, Concurrency: 2,
			AllowsUncheckedIndex: allowsUncheckedIndex,
		})
		require.NoError(t, err)
		return report
	}
	require.Empty(t, runAudit(func(*kaldenv1.ScanIndexResponse) error { return nil }).Problems)
	unchecked := runAudit(func(*kaldenv1.ScanIndexResponse) error { return status.Error(codes.FailedPrecondition, "no index") })
	require.Equal(t, []any{false, "no index"}, []any{unchecked.IsConsistent, unchecked.IndexError})
	require.Len(t, unchecked.Problems, 1)
	allowsUncheckedIndex = true
	require.True(t, runAudit(func(*kaldenv1.ScanIndexResponse) error { return status.Error(codes.Unavailable, "it is being built") }).IsConsistent)

	missing := runAudit(func(page *kaldenv1.ScanIndexResponse) error {
		page.Rows = slices.DeleteFunc(page.Rows, func(row *kaldenv1.IndexRow) bool {
			return row.CommitTimestamp != 0 && row.CommitTimestamp <= checkpoint.Timestamp
		})
		return nil
	})
	altered := runAudit(func(page *kaldenv1.ScanIndexResponse) error {
		for _, row := range page.Rows {
			if row.Subject += "x"; row.RecordCount > 0 {
				row.Totals[0].Debits += "0"
			}
		}
		return nil
	})
	for kind := kaldenv1.IndexRow_TOTALS; kind <= kaldenv1.IndexRow_HOLD_CHANGE; kind++ {
		require.Regexp(t, "the row "+kind.String()+" with .* is missing", strings.Join(missing.Problems, "\n"))
		require.Regexp(t, "the row "+kind.String()+` with subject="[^"]*x" .* is not in the log`, strings.Join(altered.Problems, "\n"))
	}
	require.Contains(t, strings.Join(altered.Problems, "\n"), `the log's debits of class="" currency="EUR" in the 2048 records from index 0 differ`)
}
