//go:build cluster

package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestTrialBalanceWithImportedHistoryAndManyClasses(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, cluster.GetClusterFile())
	api := devclustertest.OpenClient(t, cluster)
	runKalden(t, "account", "open", "cash", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "loan:1", "--currency=EUR")
	runKalden(t, "import", writeTemporaryFile(t, "debit_account_id,credit_account_id,amount,currency,original_time\ncash,loan:1,5,EUR,2019-03-01T10:00:00Z\n"))
	var accounts []*kaldenv1.OpenAccountRequest
	var transfers []*kaldenv1.TransferRequest
	for index := range search.MaxTotalCount + 100 {
		accounts = append(accounts, &kaldenv1.OpenAccountRequest{Id: fmt.Sprint(index, ":savings"), Currency: "EUR"})
		transfers = append(transfers, &kaldenv1.TransferRequest{RequestKey: fmt.Sprint(index), Postings: []*kaldenv1.Posting{
			{DebitAccountId: "cash", CreditAccountId: accounts[index].Id, Amount: 1, Currency: "EUR"},
		}})
	}
	for batch := range slices.Chunk(accounts, 500) {
		_, err := api.Ledger.BatchOpenAccounts(t.Context(), &kaldenv1.BatchOpenAccountsRequest{Accounts: batch})
		require.NoError(t, err)
	}
	for _, result := range api.PostTransfers(t.Context(), transfers) {
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
	}
	require.NoError(t, wait.PollUntilSuccess(t.Context(), time.Millisecond, time.Minute, func() error {
		_, err := api.Search.GetTrialBalance(t.Context(), &kaldenv1.GetTrialBalanceRequest{})
		return err
	}))
	require.Contains(t, runKalden(t, "trial-balance", "--csv", "--allow-stale"), "\n*,EUR,102,0,102\n")
	require.Empty(t, runKaldenJSON(t, "trial-balance", "--date=2019-02-28")["rows"])
	requireKaldenFailure(t, "that were imported later", "trial-balance", "--date=2019-12-31")
	checkpoint, err := api.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{})
	require.NoError(t, err)
	page, err := api.Search.ScanIndex(t.Context(), &kaldenv1.ScanIndexRequest{Timestamp: checkpoint.Timestamp})
	require.NoError(t, err)
	require.True(t, page.Rows[0].ExceedsLimit, "the audit of an earlier release would take the row * for damage")
	require.Len(t, page.Rows[0].Totals, search.MaxTotalCount+1)
	report := runKaldenJSON(t, "audit")
	require.Equal(t, []any{true, 2.0}, []any{report["consistent"], report["index_row_count"]}, report)
}
