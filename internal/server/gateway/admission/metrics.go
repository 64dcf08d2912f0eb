package admission

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kalden/kalden/internal/base/eventloop"
)

const queueSampleInterval = 250 * time.Millisecond

// PublishMetrics publishes the state of s from its loop.
func (s *Scheduler[I]) PublishMetrics(registry prometheus.Registerer) {
	s.publishPool(registry, "writes", &s.writes)
	s.publishPool(registry, "reads", &s.reads)
}

func (s *Scheduler[I]) publishPool(registry prometheus.Registerer, name string, published *pool) {
	newGauge := func(suffix, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{
			Name: "kalden_gateway_admission_" + suffix, Help: help, ConstLabels: prometheus.Labels{"queue": name},
		})
	}
	queued := newGauge("queued", "Work waiting for admission; a simple transfer or read counts 1.")
	inFlight := newGauge("in_flight", "Work started and not finished, stalled work included.")
	stalled := newGauge("stalled", "Work in flight for more than 500 ms, or behind such work on the same account.")
	window := newGauge("window", "The sum of the limits of work in flight, over identities and kinds of call.")
	yielding := newGauge("yielding", "The number of identities' online kinds of call that exceed the capacity, and yield to others.")
	eventloop.Repeat(s.loop, queueSampleInterval, func() {
		var activeCost, limitCost, yieldingCount int
		for _, current := range s.flows {
			if current.pool != published {
				continue
			}
			if activeCost, limitCost = activeCost+current.active.total, limitCost+current.limitCost; current.isYielding && !current.Kind.IsBulk() {
				yieldingCount++
			}
		}
		queued.Set(float64(published.queuedCost))
		inFlight.Set(float64(published.inFlightCost))
		stalled.Set(float64(published.inFlightCost - activeCost))
		window.Set(float64(max(limitCost, minLimitCost)))
		yielding.Set(float64(yieldingCount))
	})
}
