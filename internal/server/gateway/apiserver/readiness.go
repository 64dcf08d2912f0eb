package apiserver

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/monitoring"
)

const (
	credentialsSampleInterval = 250 * time.Millisecond
	// isolatedRank is the gateway_rank of a gateway that reaches no node. During an outage all gateways are unready,
	// and the Go client then sends administrative calls to the lowest rank.
	isolatedRank = math.MaxInt32
)

// checkReadiness runs on the loop, and returns why clients should use another gateway.
func (s *Server) checkReadiness() error {
	if s.credentialsErr != nil {
		return s.credentialsErr
	}
	return s.checkLoopReadiness()
}

// checkCredentials reads a file, so it does not run on the loop.
func (s *Server) checkCredentials() error {
	if _, err := s.credentials.ListCredentials(); err != nil {
		return authentication.ErrCredentialsUnavailable
	}
	return nil
}

// sampleCredentials keeps s.credentialsErr current.
func (s *Server) sampleCredentials() {
	var err error
	s.core.Loop.Go(func() { err = s.checkCredentials() }, func() {
		s.credentialsErr = err
		s.core.Loop.After(credentialsSampleInterval, s.sampleCredentials)
	})
}

// checkLoopReadiness is checkReadiness without the credentials.
func (s *Server) checkLoopReadiness() error {
	if s.isDraining.Load() {
		return errShuttingDown
	}
	return s.core.CheckReadiness()
}

// probeLoop succeeds if the loop responds within a second and check, which runs on it, passes.
func (s *Server) probeLoop(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := core.CallLoop(ctx, s.core, func(_ time.Duration, done func(struct{}, error)) { done(struct{}{}, check()) })
	return err
}

// probeReadiness answers /readyz and gRPC health checks. It reads a file, so it does not run on the loop.
func (s *Server) probeReadiness(ctx context.Context) error {
	if err := s.checkCredentials(); err != nil {
		return err
	}
	return s.probeLoop(ctx, s.checkLoopReadiness)
}

// publishReadiness samples the readiness for the streams, and the health for the metrics.
func (s *Server) publishReadiness(registry *prometheus.Registry) {
	s.core.Loop.Post(s.sampleCredentials)
	var latestCause atomic.Value
	eventloop.Repeat(s.core.Loop, heartbeatInterval, func() {
		s.isUnready.Store(s.checkReadiness() != nil)
		rank := s.admin.GetGatewayRank()
		if s.core.Health.ReachesNoNode() {
			rank = isolatedRank
		}
		s.gatewayRank.Store(rank)
		latestCause.Store(s.core.Health.GetCause())
	})
	for _, cause := range health.GatewayCauses {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kalden_gateway_degraded", Help: "1 while the gateway sends its clients away for this cause.", ConstLabels: prometheus.Labels{"cause": string(cause)},
		}, func() float64 { return monitoring.ConvertBool(latestCause.Load() == cause) }))
	}
}
