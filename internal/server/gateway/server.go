// Package gateway serves the public API over gRPC and HTTP/JSON. It authenticates clients, admits
// their calls to the event loop, and coordinates transactions there (Core). It has no durable state.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/monitoring"
)

const (
	// drainTimeout is how long calls in progress may take to finish at shutdown.
	drainTimeout = 2 * time.Second
	// secondaryCommitDelay lets the commits of acknowledged transfers' secondary locks leave before
	// the process exits, so that no node has to resolve them.
	secondaryCommitDelay = 50 * time.Millisecond
	// flowControlBytes is the HTTP/2 window of a gRPC stream. A fixed window disables bandwidth probes.
	flowControlBytes = 1 << 20
	// A gateway's live heap is a few megabytes, so the garbage collector would run many times a
	// second. The ballast, whose pages are never touched, makes it run once per 128 MiB allocated.
	ballastBytes = 64 << 20
	gcPercent    = 200
	// From busyCost in flight on, the loop's batches are intervalPerCost times that cost apart, up to
	// maxBatchInterval. Fewer frames then reach the nodes (journal/latency.md).
	busyCost         = 1024
	intervalPerCost  = 250 * time.Nanosecond
	maxBatchInterval = time.Millisecond
)

// server is the state that the handlers share.
type server struct {
	settings      *config.Gateway
	credentials   *config.Credentials
	roles         map[string]config.Role
	metrics       *metrics
	requestBudget *semaphore.Weighted
	isDraining    atomic.Bool
	loop          eventloop.Loop

	// These fields are used only on the loop. Writes and reads are admitted separately: reads wait
	// for locks and are cheaper, so neither says anything about the capacity for the other.
	core   *Core
	writes *admissionQueue
	reads  *admissionQueue
}

// Run serves the API until ctx is done, lets calls in progress finish, and returns nil.
func Run(ctx context.Context, settings *config.Gateway) error {
	clusterTLS, clusterErr := settings.LoadClusterTLS()
	apiTLS, apiErr := settings.LoadAPITLS()
	clientCredentials, credentialsErr := config.OpenCredentials(settings.CredentialsFile)
	recordSigner, checkpointSigner, signersErr := settings.ReadSigners()
	loop, loopErr := settings.NewLoop()
	if err := errors.Join(loopErr, clusterErr, apiErr, credentialsErr, signersErr); err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen on listen_address=%q: %w", settings.ListenAddress, err)
	}
	defer listener.Close()
	debug.SetGCPercent(gcPercent)
	defer runtime.KeepAlive(make([]byte, ballastBytes))

	timing := settings.GetTiming()
	network := transport.New(transport.Options{Loop: loop, Timing: timing, TLS: clusterTLS, Name: settings.Name})
	s := &server{
		settings:      settings,
		credentials:   clientCredentials,
		roles:         map[string]config.Role{},
		metrics:       newMetrics(monitoring.NewRegistry(map[string]*tls.Config{"cluster": clusterTLS, "api": apiTLS})),
		requestBudget: semaphore.NewWeighted(requestBudgetBytes),
		loop:          loop,
		core: NewCore(CoreOptions{
			Loop: loop, Network: network, Timing: timing, Seeds: settings.Seeds, Logger: slog.Default(),
			TailCount: settings.EvidenceTailCount, RecordSigner: recordSigner, CheckpointSigner: checkpointSigner,
			SignatureBatchSize: settings.SignatureBatchSize,
		}),
	}
	s.writes, s.reads = newAdmissionQueues(loop, timing)
	s.adaptBatchInterval(loop)
	s.metrics.sampleQueue("writes", s.writes)
	s.metrics.sampleQueue("reads", s.reads)
	s.metrics.registry.MustRegister(statusCollector{&adminService{server: s}})

	// The loop and the network outlive ctx, until the API has drained.
	coreCtx, stopCore := context.WithCancel(context.WithoutCancel(ctx))
	group, apiCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return network.Run(coreCtx, s.core) })
	group.Go(func() error {
		defer stopCore()
		return s.serveAPI(apiCtx, listener, apiTLS)
	})
	loop.Run(coreCtx)
	return group.Wait()
}

// adaptBatchInterval spaces the loop's batches while many calls are in flight.
func (s *server) adaptBatchInterval(loop *eventloop.Runner) {
	eventloop.Repeat(loop, admissionTickInterval, func() {
		if cost := s.writes.active.total + s.reads.active.total; cost >= busyCost {
			loop.SetMinBatchInterval(min(time.Duration(cost)*intervalPerCost, maxBatchInterval))
		} else {
			loop.SetMinBatchInterval(0)
		}
	})
}

func (s *server) serveAPI(ctx context.Context, listener net.Listener, apiTLS *tls.Config) error {
	services := s.listServices()
	grpcServer := s.newGRPCServer()
	for _, registered := range services {
		grpcServer.RegisterService(registered.descriptor, registered.implementation)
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

func (s *server) newGRPCServer() *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(establishedTLS{credentials.NewTLS(nil)}),
		grpc.InTapHandle(s.authenticateGRPC),
		grpc.UnaryInterceptor(s.interceptUnary),
		grpc.ForceServerCodecV2(kaldenv1.Codec{}),
		grpc.MaxRecvMsgSize(maxRequestBytes),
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
		Handler:           handler,
		Protocols:         &protocols,
		ConnContext:       storeTLSState,
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       messageTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
}

// checkReadiness runs on the loop, and returns why the gateway cannot post transfers.
func (s *server) checkReadiness() error {
	switch {
	case s.isDraining.Load():
		return errShuttingDown
	case !s.core.Sealer.IsReady():
		return errors.New("the gateway's signing key is not yet in the evidence log, or is revoked")
	case s.core.Oracle.IsUnavailable():
		return errors.New("the oracle is unreachable")
	default:
		return nil
	}
}
