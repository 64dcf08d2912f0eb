package apiserver

import (
	"context"
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/inbound"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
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

func TestUnreadJSONPagesAreReservedByTheirSize(t *testing.T) {
	server, ctx := newTestServer(t, config.RoleRead)
	page := &kaldenv1.ListEntriesResponse{Entries: []*kaldenv1.Entry{{CounterpartyAccountIds: []string{strings.Repeat("a", 1<<20)}}}}
	for pageCount := 0; ; pageCount++ {
		require.Less(t, pageCount*jsonExpansion*page.SizeVT(), memoryBudgetBytes)
		call := &unaryCall{Server: server, reservation: server.newReservation(ctx), isJSON: true}
		_, err := call.executeCall(ctx, &kaldenv1.ListEntriesRequest{}, kaldenv1.Ledger_ListEntries_FullMethodName, func(context.Context, any) (any, error) { return page, nil })
		if err != nil {
			require.ErrorIs(t, err, admission.ErrMemoryExhausted)
			return
		}
	}
}

// droppingStream never frees a message.
type droppingStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s droppingStream) Context() context.Context { return s.ctx }
func (droppingStream) SendMsg(any) error          { return nil }

func TestResponseToAResetStreamIsReleased(t *testing.T) {
	server, ctx := newTestServer(t, config.RoleRead)
	ctx, cancel := context.WithCancel(storeConnection(ctx, &apiConnection{socket: &inbound.Connection{Context: t.Context()}}))
	require.NoError(t, server.reserveResponse(ctx, make([]byte, 1<<20)).sendTo(droppingStream{ctx: ctx}))
	cancel()
	require.NoError(t, server.reserveResponse(ctx, make([]byte, 2<<20)).sendTo(droppingStream{ctx: ctx}))
	require.Equal(t, 1<<20, server.memory.GetReservedBytes(), "only the response that gRPC may still write counts")
}

// stalledTransport receives nothing until its context ends.
type stalledTransport struct {
	grpc.ServerTransportStream
	ctx context.Context
}

func (s stalledTransport) ReadMessageHeader([]byte) error {
	<-s.ctx.Done()
	return s.ctx.Err()
}

func TestIncompleteGRPCRequestEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, callerCtx := newTestServer(t, config.RoleRead)
		ctx, err := server.authenticateGRPC(peer.NewContext(callerCtx, &peer.Peer{AuthInfo: &apiConnection{}}), &tap.Info{FullMethodName: grpc_health_v1.Health_Check_FullMethodName})
		require.NoError(t, err)
		call, startTime := &unaryCall{Server: server, reservation: server.newReservation(callerCtx)}, time.Now()
		_, err = call.serveGRPC(grpc.NewContextWithServerTransportStream(ctx, stalledTransport{ctx: ctx}), nil,
			func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				require.NoError(t, decode(&kaldenv1.GetAccountRequest{}))
				return nil, call.receiveErr
			})
		require.ErrorIs(t, err, errIncompleteBody)
		require.Equal(t, messageTimeout, time.Since(startTime))
	})
}
