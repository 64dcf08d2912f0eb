//go:build cluster

package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

// longPrefix gives account IDs of nearly the greatest length.
var longPrefix = strings.Repeat("l", 58)

// testResponseSizes reads the largest responses with a client that has gRPC's default limit.
func (f *fixture) testResponseSizes(t *testing.T) {
	newHTTPClient(t, f.admin).openAccounts(longPrefix)
	ctx, cancel := context.WithTimeout(attachToken(t.Context(), f.admin), testTimeout)
	defer cancel()
	ledger, badText := f.dialGRPC(t, f.admin), strings.Repeat("\x00", 1000)
	posted, err := ledger.BatchPostTransfers(ctx, &kaldenv1.BatchPostTransfersRequest{Transfers: slices.Repeat([]*kaldenv1.TransferRequest{{RequestKey: badText}}, 10_000)})
	require.NoError(t, err)
	require.Contains(t, posted.Results[9999].Message, "request_key=")
	opened, err := ledger.BatchOpenAccounts(ctx, &kaldenv1.BatchOpenAccountsRequest{Accounts: slices.Repeat([]*kaldenv1.OpenAccountRequest{{Id: badText}}, 10_000)})
	require.NoError(t, err)
	require.Contains(t, opened.Results[9999].Error.Message, "id=")
	result, err := ledger.PostTransfer(ctx, &kaldenv1.TransferRequest{RequestKey: strings.Repeat("k", 5<<20)})
	require.NoError(t, err)
	require.Equal(t, kaldenv1.Outcome_INVALID, result.Outcome)

	_, err = ledger.PostTransfer(ctx, &kaldenv1.TransferRequest{RequestKey: strings.Repeat("k", 32<<20)})
	requireCode(t, codes.ResourceExhausted, err)

	transfer := buildDeposit(longPrefix, "1", 1)
	transfer.Postings = slices.Repeat(transfer.Postings, 128)
	result, err = ledger.PostTransfer(ctx, transfer)
	require.NoError(t, err)
	stream, err := ledger.StreamReads(ctx)
	require.NoError(t, err)
	// These results exceed the backlog of a stream, so the later reads start only as the client receives.
	const readCount = 2000
	read := &kaldenv1.ReadItem{
		TimeoutMs: uint32(testTimeout.Milliseconds()), Request: &kaldenv1.ReadItem_GetEvidence{GetEvidence: &kaldenv1.GetEvidenceRequest{TransferId: result.TransferId}},
	}
	require.NoError(t, stream.Send(&kaldenv1.StreamReadsRequest{Items: slices.Repeat([]*kaldenv1.ReadItem{read}, readCount)}))
	for resultCount := 0; resultCount < readCount; {
		response, err := stream.Recv()
		require.NoError(t, err)
		for _, result := range response.Results {
			// On a slow machine, admission control refuses reads that have waited too long.
			if codes.Code(result.GetError().GetCode()) == codes.ResourceExhausted {
				require.Contains(t, result.GetError().Message, "overloaded")
				require.NoError(t, stream.Send(&kaldenv1.StreamReadsRequest{Items: []*kaldenv1.ReadItem{read}}))
				continue
			}
			require.Len(t, result.GetEvidence().GetPostings(), 128, result.GetError())
			resultCount++
		}
	}
}

// testMemoryShare has one identity leave results unread until it is refused.
func (f *fixture) testMemoryShare(t *testing.T) {
	options := f.createCredential(t, f.prefix+"not-reading", "not-reading", config.RoleRead, false)
	waitUntilAccepted(t, options)
	getReservedMiB := func() float64 {
		return getMetricValues(t, f.scrapeMetrics(t), "kalden_gateway_reserved_bytes")[0] / (1 << 20)
	}
	connection, err := grpc.NewClient(f.grpcAddress, grpc.WithTransportCredentials(credentials.NewTLS(loadTLS(t, options))), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer connection.Close()
	ctx, ledger := attachToken(t.Context(), options), kaldenv1.NewLedgerClient(connection)
	balances := &kaldenv1.ReadBalancesRequest{AccountIds: slices.Repeat([]string{longPrefix + "-alice"}, 10_000)}

	// A stream stops starting items, although its results would take 700 MB.
	streamCtx, cancelStream := context.WithCancel(ctx)
	defer cancelStream()
	stream, err := ledger.StreamReads(streamCtx)
	require.NoError(t, err)
	read := &kaldenv1.ReadItem{TimeoutMs: uint32(testTimeout.Milliseconds()), Request: &kaldenv1.ReadItem_ReadBalances{ReadBalances: balances}}
	message := &kaldenv1.StreamReadsRequest{Items: []*kaldenv1.ReadItem{read}}
	go func() {
		for index := 0; index < 1000 && stream.Send(message) == nil; {
			index++
		}
	}()
	waitUntil(t, func() bool { return getReservedMiB() > 64 })

	// Bodies that are announced and never sent fill the rest of the share, without using real memory.
	var uploads []*tls.Conn
	for length := 32 << 20; length > 64<<10; length /= 2 {
		for range 3 {
			upload, err := tls.Dial("tcp", f.cluster.Gateways[0].Address, loadTLS(t, options))
			require.NoError(t, err)
			uploads = append(uploads, upload)
			fmt.Fprintf(upload, "POST /v1/balances:read HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", options.Token, length)
		}
	}
	_, err = ledger.GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: strings.Repeat("x", 30<<20)})
	requireCode(t, codes.ResourceExhausted, err)
	require.Less(t, getReservedMiB(), 400.0)
	_, err = f.dialGRPC(t, f.admin).ReadBalances(attachToken(t.Context(), f.admin), balances)
	require.NoError(t, err, "another identity is served")
	for _, upload := range uploads {
		require.NoError(t, upload.Close())
	}
	waitUntil(t, func() bool { return getReservedMiB() < 100 })
	cancelStream()
	waitUntil(t, func() bool { return getReservedMiB() < 1.5 })

	// The response of a finished unary call counts until the call is cancelled or its connection closes.
	for _, closesConnection := range []bool{false, true} {
		callCtx, cancelCall := context.WithCancel(ctx)
		call, err := connection.NewStream(callCtx, &grpc.StreamDesc{}, kaldenv1.Ledger_ReadBalances_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, call.SendMsg(balances))
		_, err = call.Header()
		require.NoError(t, err)
		require.Greater(t, getReservedMiB(), 1.5)
		if closesConnection {
			require.NoError(t, connection.Close())
		}
		cancelCall()
		waitUntil(t, func() bool { return getReservedMiB() == 1 }) // The scrape itself.
	}
}

// testLargeStatementPages reads pages of 800 KB, which is six times their estimate, on one stream.
func (f *fixture) testLargeStatementPages(t *testing.T) {
	const pageCount = 32
	prefix, c := longPrefix[1:], openClient(t, f.admin)
	newHTTPClient(t, f.admin).openAccounts(prefix)
	var postings []*kaldenv1.Posting
	for index := range 128 {
		employee, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: fmt.Sprintf("%064d", index), Currency: "EUR"})
		require.NoError(t, err)
		postings = append(postings, &kaldenv1.Posting{DebitAccountId: prefix + "-bank", CreditAccountId: employee.Id, Amount: 1, Currency: "EUR"})
	}
	for index := range 100 {
		result := c.PostTransfer(t.Context(), &kaldenv1.TransferRequest{RequestKey: fmt.Sprint("payroll-", index), Postings: postings})
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)
	}
	stream, err := f.dialGRPC(t, f.admin).StreamReads(attachToken(t.Context(), f.admin))
	require.NoError(t, err)
	read := &kaldenv1.ReadItem{TimeoutMs: uint32(testTimeout.Milliseconds()), Request: &kaldenv1.ReadItem_ListEntries{ListEntries: &kaldenv1.ListEntriesRequest{Id: prefix + "-bank"}}}
	require.NoError(t, stream.Send(&kaldenv1.StreamReadsRequest{Items: slices.Repeat([]*kaldenv1.ReadItem{read}, pageCount)}))
	for resultCount := 0; resultCount < pageCount; {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Less(t, response.SizeVT(), 2<<20, "a message ends with the page that takes it past 1 MiB")
		resultCount += len(response.Results)
	}
}
