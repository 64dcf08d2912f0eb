package calls

import (
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

const (
	batchSize = 10_000
	// statementAccountID receives -entries transfers before the measurements, and none after.
	statementAccountID = "merchant"
)

var entryCount = flag.Int("entries", 100_000, "length of the long statement; a multiple of 10,000")

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

func getCustomerID(index int) string { return fmt.Sprint("customer-", index) }

// newTransfers returns transfers of 1 from different customers to creditAccountID.
func newTransfers(count int, creditAccountID string) (transfers []*kaldenv1.TransferRequest) {
	for index := range count {
		transfers = append(transfers, &kaldenv1.TransferRequest{RequestKey: rand.Text(), Postings: []*kaldenv1.Posting{
			{DebitAccountId: getCustomerID(index), CreditAccountId: creditAccountID, Amount: 1, Currency: "EUR"},
		}})
	}
	return transfers
}

func newOpenings(getID func(index int) string) *kaldenv1.BatchOpenAccountsRequest {
	request := &kaldenv1.BatchOpenAccountsRequest{}
	for index := range batchSize {
		request.Accounts = append(request.Accounts, &kaldenv1.OpenAccountRequest{Id: getID(index), Currency: "EUR", AllowNegative: true})
	}
	return request
}

func isUncommitted(result *kaldenv1.TransferResult) bool {
	return result.Outcome != kaldenv1.Outcome_COMMITTED
}

// fillLedger opens the accounts, posts the long statement, and returns one sealed transfer.
func fillLedger(b *testing.B, goClient *client.Client) *kaldenv1.TransferResult {
	_, err := goClient.Ledger.BatchOpenAccounts(b.Context(), newOpenings(getCustomerID))
	require.NoError(b, err)
	for _, id := range []string{statementAccountID, "shop"} {
		_, err = goClient.Ledger.OpenAccount(b.Context(), &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR"})
		require.NoError(b, err)
	}
	sealed := goClient.PostTransfer(b.Context(), newTransfers(1, "shop")[0])
	var group errgroup.Group
	group.SetLimit(2)
	for range *entryCount / batchSize {
		group.Go(func() error {
			results := goClient.PostTransfers(b.Context(), newTransfers(batchSize, statementAccountID))
			if index := slices.IndexFunc(results, isUncommitted); index >= 0 {
				return fmt.Errorf("post the long statement: %v", results[index])
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	_, err = goClient.Evidence.GetCheckpoint(b.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(b, err)
	return sealed
}

func newStatementCall(pageSize int32, pageToken string) apiCall {
	return apiCall{
		kaldenv1.Ledger_ListEntries_FullMethodName,
		&kaldenv1.ListEntriesRequest{Id: statementAccountID, PageSize: pageSize, PageToken: pageToken}, &kaldenv1.ListEntriesResponse{},
		fmt.Sprintf("GET /v1/accounts/%s/entries?page_size=%d&page_token=%s", statementAccountID, pageSize, pageToken),
		[]string{"account", "entries", statementAccountID, "--page-size", fmt.Sprint(pageSize), "--page-token", pageToken},
	}
}

func newBalancesCall(accountCount int) apiCall {
	var ids []string
	for index := range accountCount {
		ids = append(ids, getCustomerID(index))
	}
	return apiCall{
		kaldenv1.Ledger_ReadBalances_FullMethodName, &kaldenv1.ReadBalancesRequest{AccountIds: ids}, &kaldenv1.ReadBalancesResponse{},
		"POST /v1/balances:read", append([]string{"account", "balances"}, ids...),
	}
}

type namedCall struct {
	name    string
	newCall func() apiCall
}

func listCalls(sealed *kaldenv1.TransferResult) []namedCall {
	return []namedCall{
		{"balance", func() apiCall { return newBalancesCall(1) }},
		{"balances_10000", func() apiCall { return newBalancesCall(batchSize) }},
		{"lookup", func() apiCall {
			return apiCall{
				kaldenv1.Ledger_GetRequest_FullMethodName, &kaldenv1.GetRequestRequest{RequestKey: sealed.RequestKey}, &kaldenv1.TransferResult{},
				"GET /v1/requests/" + sealed.RequestKey, []string{"request", "show", sealed.RequestKey},
			}
		}},
		{"entries_10", func() apiCall { return newStatementCall(10, "") }},
		{"entries_1000", func() apiCall { return newStatementCall(1000, "") }},
		{"receipt", func() apiCall {
			return apiCall{
				kaldenv1.Evidence_GetReceipt_FullMethodName, &kaldenv1.GetReceiptRequest{TransferId: sealed.TransferId}, &kaldenv1.TransferReceipt{},
				fmt.Sprintf("GET /v1/transfers/%d/receipt", sealed.TransferId), []string{"evidence", "receipt", fmt.Sprint(sealed.TransferId)},
			}
		}},
		{"opening", func() apiCall {
			id := rand.Text()
			return apiCall{
				kaldenv1.Ledger_OpenAccount_FullMethodName, &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR"}, &kaldenv1.Account{},
				"POST /v1/accounts", []string{"account", "open", id, "--currency", "EUR"},
			}
		}},
		{"transfer", func() apiCall {
			return apiCall{
				kaldenv1.Ledger_PostTransfer_FullMethodName, newTransfers(1, "shop")[0], &kaldenv1.TransferResult{},
				"POST /v1/transfers", []string{"transfer", getCustomerID(0), "shop", "1", "EUR"},
			}
		}},
		{"openings_10000", func() apiCall {
			return apiCall{
				kaldenv1.Ledger_BatchOpenAccounts_FullMethodName, newOpenings(func(int) string { return rand.Text() }),
				&kaldenv1.BatchOpenAccountsResponse{}, "POST /v1/accounts:batch", nil,
			}
		}},
		{"transfers_10000", func() apiCall {
			return apiCall{
				kaldenv1.Ledger_BatchPostTransfers_FullMethodName, &kaldenv1.BatchPostTransfersRequest{Transfers: newTransfers(batchSize, "shop")},
				&kaldenv1.BatchPostTransfersResponse{}, "POST /v1/transfers:batch", nil,
			}
		}},
	}
}

// requireSuccess checks the responses that can report a failure without an error.
func requireSuccess(b *testing.B, call apiCall) {
	switch response := call.response.(type) {
	case *kaldenv1.TransferResult:
		require.False(b, isUncommitted(response), "%v", response)
	case *kaldenv1.BatchPostTransfersResponse:
		require.Len(b, slices.DeleteFunc(response.Results, isUncommitted), batchSize)
	case *kaldenv1.BatchOpenAccountsResponse:
		require.Len(b, slices.DeleteFunc(response.Results, func(result *kaldenv1.OpenAccountResult) bool { return result.Error != nil }), batchSize)
	}
}

// runTimed reports the median and the maximum of the latencies that execute returns.
func runTimed(b *testing.B, name string, execute func(b *testing.B) time.Duration) {
	b.Run(name, func(b *testing.B) {
		var latencies []time.Duration
		for b.Loop() {
			latencies = append(latencies, execute(b))
		}
		reportLatencies(b, latencies)
	})
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1000*latencies[len(latencies)/2].Seconds(), "median-ms")
	b.ReportMetric(1000*latencies[len(latencies)-1].Seconds(), "max-ms")
}

func readWholeStatement(b *testing.B, through apiInterface) (total time.Duration) {
	var sequenceNumber uint64
	for pageToken := ""; sequenceNumber == 0 || pageToken != ""; {
		call := newStatementCall(1000, pageToken)
		total += through.executeCall(b, call)
		page := call.response.(*kaldenv1.ListEntriesResponse)
		require.Equal(b, sequenceNumber+1, page.Entries[0].SequenceNumber)
		sequenceNumber, pageToken = sequenceNumber+uint64(len(page.Entries)), page.NextPageToken
	}
	require.EqualValues(b, *entryCount, sequenceNumber)
	return total
}

// BenchmarkCalls sends one call at a time to an otherwise idle cluster.
func BenchmarkCalls(b *testing.B) {
	cluster := devclustertest.Start(b, devcluster.Options{NodeCount: 3, GatewayCount: 1, Resources: devcluster.Resources{MemoryMiB: 1024}})
	goClient := devclustertest.OpenClient(b, cluster)
	sealed := fillLedger(b, goClient)
	interfaces := openInterfaces(b, cluster, goClient)
	runTimed(b, "audit/cli", func(b *testing.B) time.Duration {
		_, latency := runCommand(b, cluster, "audit", "--no-wait", "--rate", "100000000")
		return latency
	})
	for _, through := range interfaces {
		if through.name != commandLineName {
			runTimed(b, "statement/"+through.name, func(b *testing.B) time.Duration { return readWholeStatement(b, through) })
		}
	}
	for _, named := range append(listCalls(sealed), listOperationCalls(b, goClient, sealed)...) {
		for _, through := range interfaces {
			if through.name != commandLineName || named.newCall().arguments != nil {
				runTimed(b, named.name+"/"+through.name, func(b *testing.B) time.Duration {
					call := named.newCall()
					defer requireSuccess(b, call)
					return through.executeCall(b, call)
				})
			}
		}
	}
	// From SIGKILL of every process to the first committed transfer.
	runTimed(b, "restart/client", func(b *testing.B) time.Duration {
		devcluster.KillProcesses(cluster.ListProcesses())
		return measureDuration(func() {
			require.NoError(b, devcluster.StartProcesses(cluster.ListProcesses()))
			require.NoError(b, cluster.WaitUntilReady(b.Context()))
			result := goClient.PostTransfer(b.Context(), newTransfers(1, "shop")[0])
			require.False(b, isUncommitted(result), "%v", result)
		})
	})
}
