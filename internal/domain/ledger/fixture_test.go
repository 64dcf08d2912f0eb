package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

const caller = "payments"

// fixture is a cluster with the EUR accounts bank (which may be negative), alice and bob. Calls
// alternate between the gateways, so every test also checks that they keep no state of their own.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	callCount int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, 1), t: t}
	f.openAccount("bank", "EUR", true)
	f.openAccount("alice", "EUR", false)
	f.openAccount("bob", "EUR", false)
	return f
}

func (f *fixture) pickGateway() *testcluster.Gateway {
	f.callCount++
	return f.Gateways[f.callCount%len(f.Gateways)]
}

func requireResponse[R any](f *fixture, call ledger.Call[R]) R {
	f.t.Helper()
	response, err := testcluster.RunCall(f.pickGateway(), call)
	require.NoError(f.t, err)
	return response
}

func requireError[R any](f *fixture, call ledger.Call[R], code codes.Code, messagePart string) {
	f.t.Helper()
	_, err := testcluster.RunCall(f.pickGateway(), call)
	require.Equal(f.t, code, status.Code(err), "%v", err)
	require.Contains(f.t, ledger.NewError(err).Message, messagePart)
}

func requireEqualMessages(t *testing.T, expected, actual proto.Message) {
	t.Helper()
	require.True(t, proto.Equal(expected, actual), "expected: %v\nactual: %v", expected, actual)
}

func newPosting(debitAccountID, creditAccountID string, amount int64, currency string) *kaldenv1.Posting {
	return &kaldenv1.Posting{DebitAccountId: debitAccountID, CreditAccountId: creditAccountID, Amount: amount, Currency: currency}
}

func newTransfer(requestKey string, postings ...*kaldenv1.Posting) *kaldenv1.TransferRequest {
	return &kaldenv1.TransferRequest{RequestKey: requestKey, Postings: postings}
}

func (f *fixture) openAccount(id, currency string, allowNegative bool) *kaldenv1.Account {
	f.t.Helper()
	return requireResponse(f, ledger.NewOpenAccountCall(caller, &kaldenv1.OpenAccountRequest{Id: id, Currency: currency, AllowNegative: allowNegative}))
}

func (f *fixture) postTransfer(request *kaldenv1.TransferRequest, expected kaldenv1.Outcome) *kaldenv1.TransferResult {
	f.t.Helper()
	result := requireResponse(f, ledger.NewTransferCall(caller, request))
	require.Equal(f.t, expected, result.Outcome, "%v", result)
	return result
}

// commitTransfer commits one EUR posting under a new request key.
func (f *fixture) commitTransfer(debitAccountID, creditAccountID string, amount int64) *kaldenv1.TransferResult {
	f.t.Helper()
	request := newTransfer(fmt.Sprintf("generated-%d", f.callCount), newPosting(debitAccountID, creditAccountID, amount, "EUR"))
	return f.postTransfer(request, kaldenv1.Outcome_COMMITTED)
}

func (f *fixture) lookUpRequest(requestKey string) *kaldenv1.TransferResult {
	f.t.Helper()
	return requireResponse(f, ledger.NewGetRequestCall(caller, &kaldenv1.GetRequestRequest{RequestKey: requestKey}))
}

func (f *fixture) cancelRequest(requestKey string) *kaldenv1.TransferResult {
	f.t.Helper()
	return requireResponse(f, ledger.NewCancelRequestCall(caller, &kaldenv1.CancelRequestRequest{RequestKey: requestKey}))
}

func (f *fixture) readBalances(timestamp uint64, accountIDs ...string) []int64 {
	f.t.Helper()
	response := requireResponse(f, ledger.NewReadBalancesCall(&kaldenv1.ReadBalancesRequest{AccountIds: accountIDs, Timestamp: timestamp}))
	var balances []int64
	for index, balance := range response.Balances {
		require.Equal(f.t, accountIDs[index], balance.AccountId)
		balances = append(balances, balance.Balance)
	}
	return balances
}

func (f *fixture) listEntries(request *kaldenv1.ListEntriesRequest) *kaldenv1.ListEntriesResponse {
	f.t.Helper()
	return requireResponse(f, ledger.NewListEntriesCall(request))
}
