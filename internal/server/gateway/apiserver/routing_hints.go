package apiserver

import (
	"github.com/prometheus/client_golang/prometheus"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
)

func (s *Server) publishRoutingHints(loop *eventloop.Runner, registry *prometheus.Registry) {
	s.routing = s.core.StartRoutingHints(loop)
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kalden_gateway_routing_claim", Help: "The share of its node's operations, plus that of its reads, for which the gateway asks its clients.",
	}, s.routing.GetClaim))
}

// hintCursor remembers the routing hint that a stream has sent last.
type hintCursor struct {
	identity   string
	sentBounds *[]uint32
}

// takeChangedHint returns nil if the stream has sent bounds already.
func (c *hintCursor) takeChangedHint(bounds *[]uint32) *kaldenv1.RoutingHint {
	if bounds == c.sentBounds {
		return nil
	}
	c.sentBounds = bounds
	return &kaldenv1.RoutingHint{HashBounds: *bounds, Identity: c.identity}
}
