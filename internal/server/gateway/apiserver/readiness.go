package apiserver

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/server/monitoring"
)

// checkReadiness runs on the loop, and returns why clients should use another gateway.
func (s *Server) checkReadiness() error {
	if s.isDraining.Load() {
		return errShuttingDown
	}
	return s.core.CheckReadiness()
}

// publishReadiness samples the readiness for the streams, and the health for the metrics.
func (s *Server) publishReadiness(registry *prometheus.Registry) {
	var latestCause atomic.Value
	eventloop.Repeat(s.core.Loop, heartbeatInterval, func() {
		s.isUnready.Store(s.checkReadiness() != nil)
		latestCause.Store(s.core.Health.GetCause())
	})
	for _, cause := range health.GatewayCauses {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kalden_gateway_degraded", Help: "1 while the gateway sends its clients away for this cause.", ConstLabels: prometheus.Labels{"cause": string(cause)},
		}, func() float64 { return monitoring.ConvertBool(latestCause.Load() == cause) }))
	}
}
