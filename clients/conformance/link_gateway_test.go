//go:build clients

package conformance

import (
	"cmp"
	"context"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

// linkGateway is a mock that reports received_bytes, and whose link and flow control are not those of package http.
type linkGateway struct {
	kaldenv1.UnimplementedLedgerServer
	kaldenv1.UnimplementedEvidenceServer
	uploadTimePerByte time.Duration
	// A new fault affects the read streams that are open.
	fault                              atomic.Pointer[streamFault]
	receiptCallCount, endedStreamCount atomic.Int64
	retryCount                         atomic.Int64
	receiptErrors                      chan error
	failedTransferIDs                  sync.Map
	// requestKeys maps each received key to the itemCount after its arrival.
	requestKeys, connectionsByAddress sync.Map
	itemCount                         atomic.Int64
	// receivedBytesOverride, unless nil, is reported instead of the connection's received_bytes.
	receivedBytesOverride atomic.Pointer[uint64]
	rank                  uint32
	// With endsAfterFirstMessage, the gateway shuts down once it has answered one message of transfers.
	endsAfterFirstMessage bool
	// streamWindowBytes is the flow control window of a stream, unless it is 0.
	streamWindowBytes int32
	// While isLinkPaused, no connection is read. While isStreamPaused, no stream of transfers is.
	isLinkPaused, isStreamPaused atomic.Bool
	// While isReadOpeningPaused, a new stream of reads gets no message.
	isReadOpeningPaused atomic.Bool
	// receiptHeaderCount also counts the calls of GetReceipt that are reset before their handler runs.
	receiptHeaderCount atomic.Int64
	waitingCallCount   atomic.Int64
}

// streamFault ends a stream with err, or silences it if err is nil.
type streamFault struct{ err error }

type linkListener struct {
	net.Listener
	gateway *linkGateway
}

type linkConnection struct {
	net.Conn
	uploadTimePerByte time.Duration
	receivedBytes     atomic.Uint64
	isPaused          *atomic.Bool
}

func waitWhilePaused(isPaused *atomic.Bool) {
	for isPaused.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (l linkListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &linkConnection{Conn: accepted, uploadTimePerByte: l.gateway.uploadTimePerByte, isPaused: &l.gateway.isLinkPaused}
	l.gateway.connectionsByAddress.Store(accepted.RemoteAddr().String(), connection)
	return connection, nil
}

func (c *linkConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	waitWhilePaused(c.isPaused)
	time.Sleep(time.Duration(byteCount) * c.uploadTimePerByte)
	c.receivedBytes.Add(uint64(byteCount))
	return byteCount, err
}

func (g *linkGateway) startServer(t *testing.T) *config.Cluster {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	const maxBytes = 32 << 20
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&certificateSource.TLS.Certificates[0])), grpc.MaxConcurrentStreams(1024),
		grpc.MaxRecvMsgSize(maxBytes), grpc.StaticStreamWindowSize(cmp.Or(g.streamWindowBytes, maxBytes)), grpc.StaticConnWindowSize(maxBytes),
		grpc.InTapHandle(g.countHeader), grpc.UnknownServiceHandler(g.waitForCancellation),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Millisecond, PermitWithoutStream: true}))
	kaldenv1.RegisterLedgerServer(server, g)
	kaldenv1.RegisterEvidenceServer(server, g)
	go func() { _ = server.Serve(linkListener{listener, g}) }()
	t.Cleanup(func() {
		g.isLinkPaused.Store(false)
		g.isStreamPaused.Store(false)
		g.isReadOpeningPaused.Store(false)
		server.Stop()
	})
	cluster := &config.Cluster{CAFile: filepath.Join(t.TempDir(), "ca.crt"), Token: "token", Gateways: []config.ClusterGateway{{URL: "https://" + listener.Addr().String()}}}
	require.NoError(t, os.WriteFile(cluster.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}), 0o600))
	return cluster
}

func (g *linkGateway) countHeader(ctx context.Context, info *tap.Info) (context.Context, error) {
	if info.FullMethodName == kaldenv1.Evidence_GetReceipt_FullMethodName {
		g.receiptHeaderCount.Add(1)
	}
	return ctx, nil
}

// waitForCancellation serves the services that are not registered. It answers only a health check.
func (g *linkGateway) waitForCancellation(_ any, stream grpc.ServerStream) error {
	if method, _ := grpc.MethodFromServerStream(stream); method != grpc_health_v1.Health_Check_FullMethodName {
		g.waitingCallCount.Add(1)
		<-stream.Context().Done()
	}
	return status.Error(codes.NotFound, "injected")
}

func (g *linkGateway) getReceivedBytes(ctx context.Context) uint64 {
	if override := g.receivedBytesOverride.Load(); override != nil {
		return *override
	}
	client, _ := peer.FromContext(ctx)
	connection, _ := g.connectionsByAddress.Load(client.Addr.String())
	return connection.(*linkConnection).receivedBytes.Load()
}

// StreamTransfers commits every transfer.
func (g *linkGateway) StreamTransfers(stream kaldenv1.Ledger_StreamTransfersServer) error {
	if g.endsAfterFirstMessage && g.itemCount.Load() > 0 {
		return status.Error(codes.Unavailable, "injected outage")
	}
	results := make(chan []*kaldenv1.TransferItemResult, maxPendingCalls)
	go func() {
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			waitWhilePaused(&g.isStreamPaused)
			var batch []*kaldenv1.TransferItemResult
			for _, item := range message.Items {
				g.requestKeys.Store(item.Transfer.RequestKey, g.itemCount.Add(1))
				batch = append(batch, &kaldenv1.TransferItemResult{ItemId: item.ItemId, Result: committed})
			}
			if results <- batch; g.endsAfterFirstMessage {
				return
			}
		}
	}()
	for {
		response := &kaldenv1.StreamTransfersResponse{GatewayRank: g.rank}
		select {
		case <-time.After(50 * time.Millisecond):
		case response.Results = <-results:
		}
		if g.endsAfterFirstMessage && len(response.Results) > 0 {
			return sendLastResults(stream, response.Results)
		}
		response.ReceivedBytes = g.getReceivedBytes(stream.Context())
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// sendLastResults sends each result in a message of its own, directly before the status.
func sendLastResults(stream kaldenv1.Ledger_StreamTransfersServer, results []*kaldenv1.TransferItemResult) error {
	for result := range slices.Chunk(results, 1) {
		if err := stream.Send(&kaldenv1.StreamTransfersResponse{Results: result}); err != nil {
			return err
		}
	}
	stream.SetTrailer(metadata.Pairs("kalden-result-count", strconv.Itoa(len(results))))
	return status.Error(codes.Aborted, "injected shutdown")
}

// StreamReads answers one read every 50 ms, in order and whatever its timeout, as a link does that large results fill.
func (g *linkGateway) StreamReads(stream kaldenv1.Ledger_StreamReadsServer) error {
	defer g.endedStreamCount.Add(1)
	waitWhilePaused(&g.isReadOpeningPaused)
	itemIDs := make(chan uint64, 10*maxPendingCalls)
	go func() {
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			for _, item := range message.Items {
				itemIDs <- item.ItemId
			}
		}
	}()
	for earlierFault := g.fault.Load(); g.fault.Load() == earlierFault; time.Sleep(50 * time.Millisecond) {
		response := &kaldenv1.StreamReadsResponse{ReceivedBytes: g.getReceivedBytes(stream.Context())}
		if len(itemIDs) > 0 {
			response.Results = []*kaldenv1.ReadItemResult{{ItemId: <-itemIDs, Response: &kaldenv1.ReadItemResult_Hold{Hold: new(kaldenv1.Hold)}}}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	if err := g.fault.Load().err; err != nil {
		return err
	}
	<-stream.Context().Done()
	return nil
}

func (*linkGateway) OpenAccount(context.Context, *kaldenv1.OpenAccountRequest) (*kaldenv1.Account, error) {
	return new(kaldenv1.Account), nil
}

// GetReceipt waits until its caller leaves, or until it gets one of receiptErrors. It answers a transfer_id whose call has failed so.
func (g *linkGateway) GetReceipt(ctx context.Context, request *kaldenv1.GetReceiptRequest) (*kaldenv1.TransferReceipt, error) {
	g.receiptCallCount.Add(1)
	if _, hasFailed := g.failedTransferIDs.Load(request.TransferId); hasFailed {
		g.retryCount.Add(1)
		return new(kaldenv1.TransferReceipt), nil
	}
	select {
	case err := <-g.receiptErrors:
		g.failedTransferIDs.Store(request.TransferId, true)
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
