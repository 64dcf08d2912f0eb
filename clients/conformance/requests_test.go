//go:build clients

package conformance

import (
	"context"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

func TestRequestThatEncodingWouldAlterIsNotSent(t *testing.T) {
	for language, program := range map[string]string{"java": "InvalidRequests.java", "typescript": "invalid-requests.mjs"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			gateway, clusterFile := &mockGateway{reactions: []any{committed}}, filepath.Join(t.TempDir(), "cluster.json")
			require.NoError(t, config.WriteJSON(clusterFile, startMockGateways(t, gateway), config.SecretMode))
			command := driverCommands[language]
			arguments := slices.Concat(command[1:len(command)-1], []string{program, clusterFile})
			output, err := exec.CommandContext(t.Context(), command[0], arguments...).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.EqualValues(t, 1, gateway.itemCount.Load())
		})
	}
}

// BatchOpenAccounts fails the accounts "unavailable" and "overloaded" in the first call, and "down" and "duplicate" in every call.
func (g *mockGateway) BatchOpenAccounts(_ context.Context, request *kaldenv1.BatchOpenAccountsRequest) (*kaldenv1.BatchOpenAccountsResponse, error) {
	errorsByID := map[string]*kaldenv1.Error{"down": {Code: int32(codes.Unavailable)}, "duplicate": {Code: int32(codes.AlreadyExists)}}
	if g.messageCount.Add(1) == 1 {
		errorsByID["unavailable"], errorsByID["overloaded"] = errorsByID["down"], &kaldenv1.Error{Code: int32(codes.ResourceExhausted)}
	}
	response := new(kaldenv1.BatchOpenAccountsResponse)
	for _, account := range request.Accounts {
		result := &kaldenv1.OpenAccountResult{Error: errorsByID[account.Id]}
		if result.Error == nil {
			result.Account = &kaldenv1.Account{Id: account.Id}
		}
		if account.Id != "down" {
			g.itemCount.Add(1)
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

func TestTransientItemErrorsOfAnAccountBatchAreRetried(t *testing.T) {
	for lastID, expectedCode := range map[string]codes.Code{"duplicate": codes.AlreadyExists, "down": codes.Unavailable} {
		t.Run(lastID, func(t *testing.T) {
			t.Parallel()
			runForEachClient(t, func(t *testing.T, open openFunc) {
				gateway := new(mockGateway)
				ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway)))
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				accounts := []*kaldenv1.OpenAccountRequest{{Id: "valid"}, {Id: "unavailable"}, {Id: "overloaded"}, {Id: lastID}}
				response, err := ledger.BatchOpenAccounts(ctx, &kaldenv1.BatchOpenAccountsRequest{Accounts: accounts})
				require.NoError(t, err)
				require.Len(t, response.Results, len(accounts))
				for index, account := range accounts[:3] {
					require.Equal(t, account.Id, response.Results[index].GetAccount().GetId())
				}
				require.EqualValues(t, expectedCode, response.Results[3].GetError().GetCode())
				require.Equal(t, map[string]int64{"duplicate": 6, "down": 5}[lastID], gateway.itemCount.Load(), "only transient errors are retried")
			})
		})
	}
}

// StreamReads sends heartbeats, without which a client makes no unary call. It answers GetHold, reads nothing after
// a ListEntries or ReadBalances, as a gateway does behind large results, and denies any other read.
func (g *mockGateway) StreamReads(stream kaldenv1.Ledger_StreamReadsServer) error {
	if g.answersReads {
		return g.answerReads(stream)
	}
	items := make(chan *kaldenv1.ReadItem, maxPendingCalls)
	go func() {
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			for _, item := range message.Items {
				if item.GetListEntries() != nil || item.GetReadBalances() != nil {
					g.itemCount.Add(1)
					return
				}
				items <- item
			}
		}
	}()
	for {
		response := new(kaldenv1.StreamReadsResponse)
		select {
		case <-time.After(50 * time.Millisecond):
			if g.isCongested() && stream.Context().Err() == nil {
				continue
			}
		case item := <-items:
			if item.GetGetHold() == nil {
				return status.Error(codes.PermissionDenied, "injected")
			}
			response.Results = []*kaldenv1.ReadItemResult{{ItemId: item.ItemId, Response: &kaldenv1.ReadItemResult_Hold{Hold: new(kaldenv1.Hold)}}}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func TestSmallReadDoesNotWaitBehindALargeOne(t *testing.T) {
	for method, request := range map[string]proto.Message{
		kaldenv1.Ledger_ListEntries_FullMethodName:  &kaldenv1.ListEntriesRequest{PageSize: 1000},
		kaldenv1.Ledger_ReadBalances_FullMethodName: &kaldenv1.ReadBalancesRequest{AccountIds: slices.Repeat([]string{"a"}, 1000)},
	} {
		t.Run(path.Base(method), func(t *testing.T) {
			t.Parallel()
			runForEachClient(t, func(t *testing.T, open openFunc) {
				gateway := new(mockGateway)
				connection := open(startMockGateways(t, gateway))
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				go func() { _ = connection.Invoke(ctx, method, request, new(emptypb.Empty)) }()
				require.Eventually(t, func() bool { return gateway.itemCount.Load() > 0 }, defaultTimeout, time.Millisecond)
				// Enough reads to reach each stream of a client.
				for range 200 {
					_, err := kaldenv1.NewLedgerClient(connection).GetHold(t.Context(), new(kaldenv1.GetHoldRequest))
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestOversizedUnaryRequestIsInvalid(t *testing.T) {
	t.Parallel()
	runForEachClient(t, func(t *testing.T, open openFunc) {
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, new(mockGateway))))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := ledger.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 32<<20)})
		require.Equal(t, codes.InvalidArgument, status.Code(err), err)
	})
}

func TestAllRemainingIsOmittedOnlyForAGatewayThatImpliesIt(t *testing.T) {
	for _, acceptsAllRemaining := range []bool{false, true} {
		runForEachClient(t, func(t *testing.T, open openFunc) {
			gateway := &mockGateway{reactions: []any{committed}, acceptsAllRemaining: acceptsAllRemaining}
			ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway)))
			hasSentField := func(request *kaldenv1.ReverseTransferRequest) bool {
				gateway.allRemainingCount.Store(0)
				expectOutcome(t, kaldenv1.Outcome_COMMITTED)(ledger.ReverseTransfer(t.Context(), request))
				return gateway.allRemainingCount.Load() > 0
			}
			require.False(t, hasSentField(&kaldenv1.ReverseTransferRequest{Amounts: []int64{}}))
			require.Equal(t, acceptsAllRemaining, hasSentField(&kaldenv1.ReverseTransferRequest{AllRemaining: true}))
			require.True(t, hasSentField(&kaldenv1.ReverseTransferRequest{AllRemaining: true, Amounts: []int64{1}}), "a gateway must see the contradiction")
		})
	}
}

func TestEmptyAmountsAreNoWholeReversalAtAnOlderGateway(t *testing.T) {
	// A newer gateway needs the unchanged request to replay its key.
	for acceptsAllRemaining, expectedAmounts := range map[bool][]int64{false: {0}, true: nil} {
		runForEachClient(t, func(t *testing.T, open openFunc) {
			gateway := &mockGateway{reactions: []any{committed}, acceptsAllRemaining: acceptsAllRemaining}
			ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway)))
			readSentAmounts := func(request *kaldenv1.ReverseTransferRequest) []int64 {
				expectOutcome(t, kaldenv1.Outcome_COMMITTED)(ledger.ReverseTransfer(t.Context(), request))
				return gateway.lastReversal.Load().Amounts
			}
			require.Equal(t, expectedAmounts, readSentAmounts(&kaldenv1.ReverseTransferRequest{Amounts: []int64{}}))
			require.Empty(t, readSentAmounts(&kaldenv1.ReverseTransferRequest{AllRemaining: true}))
			require.Equal(t, []int64{5}, readSentAmounts(&kaldenv1.ReverseTransferRequest{Amounts: []int64{5}}))
		})
	}
}
