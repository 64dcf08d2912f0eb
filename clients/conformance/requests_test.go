//go:build clients

package conformance

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// StreamReads sends only heartbeats, without which a client makes no unary call, and denies any read.
func (*mockGateway) StreamReads(stream kaldenv1.Ledger_StreamReadsServer) error {
	var hasRead atomic.Bool
	go func() {
		_, err := stream.Recv()
		hasRead.Store(err == nil)
	}()
	for !hasRead.Load() {
		if err := stream.Send(new(kaldenv1.StreamReadsResponse)); err != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
	return status.Error(codes.PermissionDenied, "injected")
}
