// Package apiserver serves the public API over gRPC and HTTP/JSON. It implements the
// Ledger, Evidence and Backup services.
package apiserver

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/network/probe"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/gateway/pacing"
)

const (
	// drainTimeout is how long calls in progress may take to finish at shutdown.
	drainTimeout = 2 * time.Second
	// No queued item starts after the first drainAdmissionDuration of that time. The responses of the unary calls that
	// are unfinished at its end get drainResponseTimeout more.
	drainAdmissionDuration = 500 * time.Millisecond
	drainResponseTimeout   = 500 * time.Millisecond
	// secondaryCommitDelay lets the commits of acknowledged transfers' secondary locks leave before
	// the process exits, so that no node has to resolve them.
	secondaryCommitDelay = 50 * time.Millisecond
	// flowControlBytes is the HTTP/2 window of a stream of grpc-go. A fixed window disables bandwidth probes.
	flowControlBytes = 1 << 20
	// connectionWindowBytes is the HTTP/2 window of a connection. In net/http it bounds the unread input of all streams.
	connectionWindowBytes = 4<<20 - 1
	maxFrameBytes         = 16 << 10
	// A client holds back the calls beyond maxCallsPerConnection, which costs the gateway nothing. It
	// bounds the age of the calls in an unread socket, and the responses that a client has not read.
	maxCallsPerConnection     = 1024
	pingInterval, pingTimeout = 30 * time.Second, 20 * time.Second
)

// Server is the state that the handlers share.
type Server struct {
	credentials *config.Credentials
	roles       map[string]config.Role
	denials     *authentication.DenialLog
	metrics     *metrics
	profile     slowtrace.Profile
	memory      *admission.MemoryBudget
	pacer       *pacing.Pacer
	cohorts     *core.CohortScheduler
	routing     *core.RoutingHints
	isDraining  atomic.Bool
	// isAdmissionClosed is set after drainAdmissionDuration, and drainExpired closed after drainTimeout.
	isAdmissionClosed atomic.Bool
	drainExpired      chan struct{}
	// isUnready is the result of checkReadiness at the latest sample.
	isUnready atomic.Bool
	// gatewayRank is from the same sample.
	gatewayRank atomic.Uint32
	admin       *admin.Service
	actions     *actionInterceptor

	// These fields are used only on the loop.
	core      *core.Core
	scheduler *admission.Scheduler[*item]
	// credentialsErr is the latest result of checkCredentials.
	credentialsErr error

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
	// ActionRecorder runs on Loop.
	ActionRecorder *adminlog.Recorder
	Probes         *probe.Client
}

// New returns a Server. Call it before the loop runs.
func New(options Options) *Server {
	s := &Server{
		credentials:  options.Credentials,
		roles:        map[string]config.Role{},
		denials:      authentication.NewDenialLog(slog.Default()),
		metrics:      newMetrics(options.Registry),
		memory:       admission.NewMemoryBudget(memoryBudgetBytes),
		pacer:        pacing.NewPacer(),
		core:         options.Core,
		drainExpired: make(chan struct{}),
	}
	s.credentialsFile = options.Settings.CredentialsFile
	s.admin = admin.NewService(s.core, options.Settings, s)
	s.admin.SetProbeClient(options.Probes, options.Registry)
	s.actions = newActionInterceptor(s.core, options.ActionRecorder, options.Registry)
	s.admin.StartAnnouncements(s.checkReadiness)
	s.scheduler = admission.NewScheduler[*item](s.core.Loop, s.core.Timing, admissionPeers{s.core.Health, s.admin})
	s.scheduler.IsImmediateResult = s.core.Coordinators.IsImmediateResult
	s.core.Coordinators.AdaptShardCount(options.Loop, runtime.GOMAXPROCS(0))
	s.cohorts = core.NewCohortScheduler(s.core.Loop, s.scheduler.GetOnlineCost)
	core.AdaptBatchInterval(options.Loop, s.scheduler.GetOnlineCost)
	eventloop.Repeat(options.Loop, admission.TickInterval, func() { options.Loop.ShareProcessor(s.pacer.SampleLoad(admission.TickInterval)) })
	options.Loop.Post(func() { eventloop.Spawn(options.Loop, s.sampleLogLag) })
	s.startTracing(options.Loop)
	options.Registry.MustRegister(profileCollector{s})
	s.publishReadiness(options.Registry)
	s.publishRoutingHints(options.Loop, options.Registry)
	s.publishStateRootMetric(options.Registry)
	s.watchdog.post = options.Loop.Post
	s.memory.PublishMetrics(options.Registry)
	s.scheduler.PublishMetrics(options.Registry)
	options.Registry.MustRegister(admin.StatusCollector{Service: s.admin, Credentials: s.credentials, CheckReadiness: s.checkReadiness})
	return s
}

// ServeAPI serves until ctx is done, and lets calls in progress finish. Any connection of listener
// carries both protocols. grpcListener, which may be nil, serves only gRPC, with less CPU time per call.
func (s *Server) ServeAPI(ctx context.Context, listener, grpcListener net.Listener, apiTLS *tls.Config) error {
	services := s.listServices()
	for _, registered := range services {
		maps.Copy(s.roles, registered.roles)
	}
	handler, err := s.newHTTPHandler(services)
	if err != nil {
		return err
	}
	services = append(services, s.listStandardServices(services)...)
	httpServer, grpcServer := newHTTPServer(s.routeGRPC(services, handler)), s.newGRPCServer(services)

	// Both servers return only when they are stopped: a connectionQueue has no other error.
	connections := newAcceptor(listener.Addr(), apiTLS, s.pacer)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { s.sampleTransferRates(ctx) })
	goroutines.Go(func() { _ = httpServer.Serve(connections.httpQueue) })
	goroutines.Go(func() { _ = grpcServer.Serve(connections.grpcQueue) })
	for _, accepting := range []net.Listener{listener, grpcListener} {
		if accepting != nil {
			context.AfterFunc(ctx, func() { _ = accepting.Close() })
			goroutines.Go(func() { connections.acceptConnections(ctx, accepting, accepting == grpcListener) })
		}
	}
	slog.Info("gateway is listening", "address", listener.Addr().String())

	<-ctx.Done()
	s.beginDrain()
	drainCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout+drainResponseTimeout)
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

func (s *Server) beginDrain() {
	s.isDraining.Store(true)
	time.AfterFunc(drainAdmissionDuration, func() { s.isAdmissionClosed.Store(true) })
	time.AfterFunc(drainTimeout, func() { close(s.drainExpired) })
}
