// Package apiserver serves the public API over gRPC and HTTP/JSON on one port. It implements the
// Ledger, Evidence and Backup services.
package apiserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
	// drainTimeout is how long calls in progress may take to finish at shutdown.
	drainTimeout = 2 * time.Second
	// secondaryCommitDelay lets the commits of acknowledged transfers' secondary locks leave before
	// the process exits, so that no node has to resolve them.
	secondaryCommitDelay = 50 * time.Millisecond
	// flowControlBytes is the HTTP/2 window of a gRPC stream. A fixed window disables bandwidth probes.
	flowControlBytes = 1 << 20
	// maxCallsPerConnection also bounds the finished gRPC calls whose responses a client has not read.
	maxCallsPerConnection = 1 << 14
	// From busyCost in flight on, the loop's batches are intervalPerCost times that cost apart, up to
	// maxBatchInterval. Fewer frames then reach the nodes (journal/latency.md).
	busyCost         = 1024
	intervalPerCost  = 250 * time.Nanosecond
	maxBatchInterval = time.Millisecond
)

// Server is the state that the handlers share.
type Server struct {
	credentials *config.Credentials
	roles       map[string]config.Role
	metrics     *metrics
	memory      *admission.MemoryBudget
	isDraining  atomic.Bool
	admin       *admin.Service

	// These fields are used only on the loop. Writes and reads are admitted separately: reads wait
	// for locks and are cheaper, so neither says anything about the capacity for the other.
	core   *core.Core
	writes *admission.Queue[*item]
	reads  *admission.Queue[*item]

	credentialsFile string
	watchdog        loopWatchdog
}

// Options configures a Server.
type Options struct {
	Settings    *config.Gateway
	Credentials *config.Credentials
	Registry    *prometheus.Registry
	// Loop is the loop of Core.
	Loop *eventloop.Runner
	Core *core.Core
}

// New returns a Server. Call it before the loop runs.
func New(options Options) *Server {
	s := &Server{
		credentials: options.Credentials,
		roles:       map[string]config.Role{},
		metrics:     newMetrics(options.Registry),
		memory:      admission.NewMemoryBudget(memoryBudgetBytes),
		core:        options.Core,
	}
	s.credentialsFile = options.Settings.CredentialsFile
	s.admin = admin.NewService(s.core, options.Settings, s)
	s.admin.StartAnnouncements(s.checkReadiness)
	s.writes, s.reads = admission.NewQueues[*item](s.core.Loop, s.core.Timing)
	s.adaptBatchInterval(options.Loop)
	s.watchdog.post = options.Loop.Post
	s.memory.PublishMetrics(options.Registry)
	s.writes.PublishMetrics(options.Registry, "writes")
	s.reads.PublishMetrics(options.Registry, "reads")
	options.Registry.MustRegister(admin.StatusCollector{Service: s.admin, Credentials: s.credentials, CheckReadiness: s.checkReadiness})
	return s
}

// adaptBatchInterval spaces the loop's batches while many calls are in flight.
func (s *Server) adaptBatchInterval(loop *eventloop.Runner) {
	eventloop.Repeat(loop, admission.TickInterval, func() {
		if cost := s.writes.GetActiveCost() + s.reads.GetActiveCost(); cost >= busyCost {
			loop.SetMinBatchInterval(min(time.Duration(cost)*intervalPerCost, maxBatchInterval))
		} else {
			loop.SetMinBatchInterval(0)
		}
	})
}

// ServeAPI serves until ctx is done, and lets calls in progress finish.
func (s *Server) ServeAPI(ctx context.Context, listener net.Listener, apiTLS *tls.Config) error {
	services := s.listServices()
	grpcServer := s.newGRPCServer()
	for _, registered := range services {
		grpcServer.RegisterService(s.wrapUnaryMethods(*registered.descriptor), registered.implementation)
		maps.Copy(s.roles, registered.roles)
	}
	handler, err := s.newHTTPHandler(services)
	if err != nil {
		return err
	}
	httpServer := newHTTPServer(handler)

	// Both servers return only when they are stopped: a connectionQueue has no other error.
	grpcQueue, httpQueue := newConnectionQueue(listener.Addr()), newConnectionQueue(listener.Addr())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { _ = grpcServer.Serve(grpcQueue) })
	goroutines.Go(func() { _ = httpServer.Serve(httpQueue) })
	goroutines.Go(func() { splitConnections(ctx, listener, apiTLS, grpcQueue, httpQueue) })
	slog.Info("gateway is listening", "address", listener.Addr().String())

	<-ctx.Done()
	s.isDraining.Store(true)
	_ = listener.Close()
	drainCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	context.AfterFunc(drainCtx, grpcServer.Stop)
	goroutines.Go(grpcServer.GracefulStop)
	if httpServer.Shutdown(drainCtx) != nil {
		_ = httpServer.Close()
	}
	goroutines.Wait()
	time.Sleep(secondaryCommitDelay)
	return nil
}

func (s *Server) newGRPCServer() *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(establishedTLS{credentials.NewTLS(nil)}),
		grpc.InTapHandle(s.authenticateGRPC),
		grpc.ForceServerCodecV2(encodedResponseCodec{}),
		grpc.MaxSendMsgSize(maxResponseBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.StaticStreamWindowSize(flowControlBytes),
		grpc.StaticConnWindowSize(8*flowControlBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: 30 * time.Second, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
}

func newHTTPServer(handler http.Handler) *http.Server {
	// An apiConnection is already decrypted, so net/http sees its HTTP/2 as unencrypted.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		// A few bytes of HTTP/2 start a request, whose goroutine stays while the client does not read.
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			getConnection(request.Context()).socket.ChargeBytes(streamOverheadBytes)
			handler.ServeHTTP(writer, request)
		}),
		ConnState: func(connection net.Conn, state http.ConnState) {
			if established, isEstablished := connection.(*apiConnection); isEstablished && state == http.StateIdle {
				established.socket.ClearCharge()
			}
		},
		Protocols:         &protocols,
		ConnContext:       storeConnection,
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       messageTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
}

// checkReadiness runs on the loop, and returns why the gateway cannot post transfers.
func (s *Server) checkReadiness() error {
	switch {
	case s.isDraining.Load():
		return errShuttingDown
	case s.core.Oracle.CheckClock() != nil:
		return s.core.Oracle.CheckClock()
	case !s.core.Sealer.IsReady():
		return errors.New("the gateway's signing key is not yet in the evidence log, or is revoked")
	case s.core.Sealer.HasRevokedCheckpointKey():
		return errors.New("the gateway's checkpoint key is revoked, so it cannot seal")
	case s.core.Oracle.IsUnavailable():
		return errors.New("the oracle is unreachable")
	default:
		return nil
	}
}
