package client

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// testTimeout bounds calls that are expected to succeed.
const testTimeout = 30 * time.Second

// getTestCertificate returns the certificate of package httptest, which is valid for 127.0.0.1.
var getTestCertificate = sync.OnceValue(func() tls.Certificate {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.TLS.Certificates[0]
})

// mockGateway answers transfers with answerTransfer. A nil result leaves the item unanswered, and
// an error ends the stream.
type mockGateway struct {
	receivedBytes atomic.Uint64
	kaldenv1.UnimplementedLedgerServer
	admin               kaldenv1.AdminServer
	answerTransfer      func(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error)
	openAccounts        func(context.Context, *kaldenv1.BatchOpenAccountsRequest) *kaldenv1.BatchOpenAccountsResponse
	answerReads         func(*kaldenv1.StreamReadsRequest) *kaldenv1.StreamReadsResponse
	failOpenAccount     func(context.Context) error
	interceptStream     grpc.StreamServerInterceptor
	handleUnknownMethod grpc.StreamHandler
	isSilent, isUnready atomic.Bool
	rank, retryDelayMs  atomic.Uint32
	withheldCount       atomic.Int64
	hint                atomic.Pointer[kaldenv1.RoutingHint]
	itemCount           atomic.Int64
	messageCount        atomic.Int64
	bulkItemCount       atomic.Int64
	address             string
	server              *grpc.Server
}

func answerWith(outcome kaldenv1.Outcome, reason kaldenv1.Reason) func(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
	return func(transfer *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
		return &kaldenv1.TransferResult{RequestKey: transfer.RequestKey, Outcome: outcome, Reason: reason}, nil
	}
}

var commitTransfer = answerWith(kaldenv1.Outcome_COMMITTED, 0)

func (g *mockGateway) startServer(t testing.TB) *mockGateway {
	if g.address == "" {
		g.address = "127.0.0.1:0"
	}
	listener, err := net.Listen("tcp", g.address)
	require.NoError(t, err)
	g.address = listener.Addr().String()
	certificate := getTestCertificate()
	options := []grpc.ServerOption{grpc.Creds(credentials.NewServerTLSFromCert(&certificate)), grpc.ForceServerCodecV2(kaldenv1.Codec{}), grpc.MaxConcurrentStreams(maxConnectionCallCount),
		grpc.StreamInterceptor(g.interceptStream)}
	if g.handleUnknownMethod != nil {
		options = append(options, grpc.UnknownServiceHandler(g.handleUnknownMethod))
	}
	server := grpc.NewServer(options...)
	kaldenv1.RegisterLedgerServer(server, g)
	if g.admin != nil {
		kaldenv1.RegisterAdminServer(server, g.admin)
	}
	go func() { _ = server.Serve(listener) }()
	g.server = server
	t.Cleanup(server.Stop)
	return g
}

func serveMockStream[Request, Response any](g *mockGateway, rpc grpc.BidiStreamingServer[Request, Response], answer func(*Request) (*Response, error)) error {
	responses, failure := make(chan *Response), make(chan error, 1)
	go func() {
		for {
			request, err := rpc.Recv()
			var response *Response
			if err == nil {
				response, err = answer(request)
			}
			if err != nil {
				failure <- err
				return
			}
			select {
			case responses <- response:
			case <-rpc.Context().Done():
			}
		}
	}()
	heartbeat := time.NewTicker(10 * time.Millisecond)
	defer heartbeat.Stop()
	for {
		response := new(Response)
		select {
		case response = <-responses:
		case <-heartbeat.C:
		case err := <-failure:
			return err
		}
		if transfers, isTransferStream := any(response).(*kaldenv1.StreamTransfersResponse); isTransferStream {
			transfers.GatewayRank, transfers.RoutingHint = g.rank.Load(), g.hint.Load()
			transfers.IsGatewayUnready, transfers.ReceivedBytes = g.isUnready.Load(), g.receivedBytes.Load()
		}
		if reads, isReadStream := any(response).(*kaldenv1.StreamReadsResponse); isReadStream {
			reads.GatewayRank, reads.RoutingHint = g.rank.Load(), g.hint.Load()
			reads.IsGatewayUnready, reads.ReceivedBytes = g.isUnready.Load(), g.receivedBytes.Load()
		}
		if !g.isSilent.Load() {
			_ = rpc.Send(response) // A failure also ends Recv.
		}
	}
}

func (g *mockGateway) StreamTransfers(rpc grpc.BidiStreamingServer[kaldenv1.StreamTransfersRequest, kaldenv1.StreamTransfersResponse]) error {
	return serveMockStream(g, rpc, func(request *kaldenv1.StreamTransfersRequest) (*kaldenv1.StreamTransfersResponse, error) {
		if g.messageCount.Add(1); request.IsBulk {
			g.bulkItemCount.Add(int64(len(request.Items)))
		}
		g.itemCount.Add(int64(len(request.Items)))
		g.withheldCount.Add(int64(request.WithheldCount))
		response := &kaldenv1.StreamTransfersResponse{RetryDelayMs: g.retryDelayMs.Load()}
		for _, item := range request.Items {
			result, err := g.answerTransfer(item.Transfer)
			if err != nil {
				return nil, err
			} else if result != nil {
				response.Results = append(response.Results, &kaldenv1.TransferItemResult{ItemId: item.ItemId, Result: result})
			}
		}
		return response, nil
	})
}

func (g *mockGateway) StreamReads(rpc grpc.BidiStreamingServer[kaldenv1.StreamReadsRequest, kaldenv1.StreamReadsResponse]) error {
	return serveMockStream(g, rpc, func(request *kaldenv1.StreamReadsRequest) (*kaldenv1.StreamReadsResponse, error) {
		if g.answerReads != nil {
			return g.answerReads(request), nil
		}
		return &kaldenv1.StreamReadsResponse{}, nil
	})
}

func (g *mockGateway) BatchOpenAccounts(ctx context.Context, request *kaldenv1.BatchOpenAccountsRequest) (*kaldenv1.BatchOpenAccountsResponse, error) {
	return g.openAccounts(ctx, request), nil
}

func (g *mockGateway) OpenAccount(ctx context.Context, _ *kaldenv1.OpenAccountRequest) (*kaldenv1.Account, error) {
	return nil, g.failOpenAccount(ctx)
}

func createClient(t testing.TB, options Options, gateways ...*mockGateway) *Client {
	options.Token, options.CAFile = "token", filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(options.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: getTestCertificate().Certificate[0]}), 0o600))
	for _, gateway := range gateways {
		options.URLs = append(options.URLs, "https://"+gateway.address)
	}
	if options.Timeout == 0 {
		options.Timeout = testTimeout
	}
	c, err := New(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

// connectClient returns a client whose streams to all gateways are open.
func connectClient(t testing.TB, options Options, gateways ...*mockGateway) *Client {
	c := createClient(t, options, gateways...)
	bulk := c.selectDispatcher(buildTransfers(maxOnlinePostingCount + 1))
	for index := range gateways {
		waitUntil(t, func() bool {
			return bulk.streams[index].isOpen.Load() && c.transfers.streams[index].isOpen.Load() && c.reads.streams[index].isOpen.Load()
		})
	}
	return c
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}
