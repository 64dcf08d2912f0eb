//go:build cluster

package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func requireCode(t *testing.T, expected codes.Code, err error) {
	t.Helper()
	require.Equal(t, expected, status.Code(err), "error: %v", err)
}

// testLedgerCalls makes every unary call of the Ledger service.
func testLedgerCalls(ctx context.Context, t *testing.T, prefix string, ledger kaldenv1.LedgerClient) {
	bankID, aliceID := prefix+"-bank", prefix+"-alice"
	_, err := ledger.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: bankID, Currency: "EUR", AllowNegative: true})
	require.NoError(t, err)
	opened, err := ledger.BatchOpenAccounts(ctx, &kaldenv1.BatchOpenAccountsRequest{Accounts: []*kaldenv1.OpenAccountRequest{
		{Id: aliceID, Currency: "EUR"}, {Id: bankID, Currency: "USD"},
	}})
	require.NoError(t, err)
	require.Equal(t, aliceID, opened.Results[0].GetAccount().GetId())
	require.EqualValues(t, codes.AlreadyExists, opened.Results[1].GetError().GetCode())

	first, err := ledger.PostTransfer(ctx, buildDeposit(prefix, "1", 100))
	require.NoError(t, err)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, first.Outcome, first.Message)
	cancelled, err := ledger.CancelRequest(ctx, &kaldenv1.CancelRequestRequest{RequestKey: prefix + "-2"})
	require.NoError(t, err)
	require.Equal(t, kaldenv1.Outcome_CANCELLED, cancelled.Outcome)
	withUnknownField := buildDeposit(prefix, "5", 1)
	withUnknownField.Postings[0].ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 77, protowire.VarintType), 1))
	batch, err := ledger.BatchPostTransfers(ctx, &kaldenv1.BatchPostTransfersRequest{Transfers: []*kaldenv1.TransferRequest{
		buildDeposit(prefix, "1", 100), buildDeposit(prefix, "2", 1), buildDeposit(prefix, "3", 20), buildDeposit(prefix, "3", 20),
		buildDeposit(prefix, "4", -1), withUnknownField,
	}})
	require.NoError(t, err)
	var outcomes []string
	for _, result := range batch.Results {
		outcomes = append(outcomes, result.Outcome.String())
	}
	require.Equal(t, []string{"COMMITTED", "CANCELLED", "COMMITTED", "COMMITTED", "INVALID", "INVALID"}, outcomes)
	require.Equal(t, batch.Results[2].TransferId, batch.Results[3].TransferId)
	require.Contains(t, batch.Results[4].Message, "amount=-1")
	require.Contains(t, batch.Results[5].Message, "Posting has the unknown field number 77")

	account, err := ledger.GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: aliceID})
	require.NoError(t, err)
	require.EqualValues(t, 120, account.Balance)
	balances, err := ledger.ReadBalances(ctx, &kaldenv1.ReadBalancesRequest{AccountIds: []string{bankID}, Timestamp: first.CommitTimestamp})
	require.NoError(t, err)
	require.EqualValues(t, -100, balances.Balances[0].Balance)
	statement, err := ledger.ListEntries(ctx, &kaldenv1.ListEntriesRequest{Id: aliceID})
	require.NoError(t, err)
	require.Len(t, statement.Entries, 2)
	found, err := ledger.GetRequest(ctx, &kaldenv1.GetRequestRequest{RequestKey: prefix + "-1"})
	require.NoError(t, err)
	require.Equal(t, first.TransferId, found.TransferId)
	record, err := ledger.GetEvidence(ctx, &kaldenv1.GetEvidenceRequest{TransferId: first.TransferId})
	require.NoError(t, err)
	require.Equal(t, first.CommitTimestamp, record.CommitTimestamp)

	_, err = ledger.GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: prefix + "-nobody"})
	requireCode(t, codes.NotFound, err)
	_, err = ledger.ListEntries(ctx, &kaldenv1.ListEntriesRequest{Id: aliceID, PageSize: -1})
	requireCode(t, codes.InvalidArgument, err)
	require.ErrorContains(t, err, "page_size")
}

// testStream checks that a stream that the client has half-closed answers every item and then ends.
func (f *fixture) testStream(t *testing.T) {
	newHTTPClient(t, f.admin).openAccounts("stream")
	stream, err := f.dialGRPC(t, f.admin).StreamTransfers(attachToken(t.Context(), f.admin))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&kaldenv1.StreamTransfersRequest{Items: []*kaldenv1.TransferItem{
		{ItemId: 7, Transfer: buildDeposit("stream", "1", 1)}, {ItemId: 8},
	}}))
	require.NoError(t, stream.CloseSend())
	outcomes := map[uint64]kaldenv1.Outcome{}
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		for _, item := range message.Results {
			outcomes[item.ItemId] = item.Result.Outcome
		}
	}
	require.Equal(t, map[uint64]kaldenv1.Outcome{7: kaldenv1.Outcome_COMMITTED, 8: kaldenv1.Outcome_INVALID}, outcomes)
}

// testReceivedBytes checks that both streams count the bytes of a unary call on their connection, and of no other connection.
func (f *fixture) testReceivedBytes(t *testing.T) {
	const requestBytes = 256 << 10
	ctx, ledger := attachToken(t.Context(), f.admin), f.dialGRPC(t, f.admin)
	for _, connection := range []kaldenv1.LedgerClient{ledger, f.dialGRPC(t, f.admin)} {
		_, err := connection.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", requestBytes)})
		requireCode(t, codes.InvalidArgument, err)
	}
	transfers, err := ledger.StreamTransfers(ctx)
	require.NoError(t, err)
	transferMessage, err := transfers.Recv()
	require.NoError(t, err)
	reads, err := ledger.StreamReads(ctx)
	require.NoError(t, err)
	readMessage, err := reads.Recv()
	require.NoError(t, err)
	for _, receivedBytes := range []uint64{transferMessage.ReceivedBytes, readMessage.ReceivedBytes} {
		require.Greater(t, receivedBytes, uint64(requestBytes))
		require.Less(t, receivedBytes, uint64(2*requestBytes))
	}
}

// testSlowReader leaves more results unread than flow control buffers, and checks that the gateway
// still serves other calls and loses none of the results.
func (f *fixture) testSlowReader(t *testing.T) {
	const messageCount, itemsPerMessage = 5, 10_000
	ctx, ledger := attachToken(t.Context(), f.admin), f.dialGRPC(t, f.admin)
	stream, err := ledger.StreamTransfers(ctx)
	require.NoError(t, err)
	message := &kaldenv1.StreamTransfersRequest{}
	for range itemsPerMessage {
		message.Items = append(message.Items, &kaldenv1.TransferItem{Transfer: &kaldenv1.TransferRequest{RequestKey: strings.Repeat("!", 128)}})
	}
	for range messageCount {
		require.NoError(t, stream.Send(message))
	}
	newHTTPClient(t, f.admin).openAccounts("slow-reader")
	for resultCount := 0; resultCount < messageCount*itemsPerMessage; {
		response, err := stream.Recv()
		require.NoError(t, err)
		resultCount += len(response.Results)
	}
	require.NoError(t, stream.CloseSend())
	for err == nil {
		_, err = stream.Recv()
	}
	require.Equal(t, []string{fmt.Sprint(messageCount * itemsPerMessage)}, stream.Trailer().Get("kalden-result-count"), "err=%v", err)
}
