package apiserver

import (
	"context"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

func TestWaitingReceiptsLeaveMemoryForTransfersOfTheirIdentity(t *testing.T) {
	server, ctx := newTestServer(t, config.RoleRead, config.RolePost)
	server.roles = maps.Clone(ledgerRoles)
	maps.Copy(server.roles, evidenceRoles)
	// No reservation is released, as if every call were still waiting.
	countStartedCalls := func(method string, request proto.Message) (startedCount int) {
		for range 20_000 {
			call := &unaryCall{Server: server, reservation: server.newReservation(ctx)}
			_, _ = call.executeCall(ctx, request, method, func(context.Context, any) (any, error) {
				startedCount++
				return request, nil
			})
		}
		return startedCount
	}
	require.Less(t, countStartedCalls(kaldenv1.Evidence_GetReceipt_FullMethodName, &kaldenv1.GetReceiptRequest{}), 20_000)
	require.Equal(t, 20_000, countStartedCalls(kaldenv1.Ledger_PostTransfer_FullMethodName, &kaldenv1.TransferRequest{}))
}
