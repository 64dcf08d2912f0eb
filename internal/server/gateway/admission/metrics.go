package admission

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kalden/kalden/internal/base/eventloop"
)

const queueSampleInterval = 250 * time.Millisecond

// PublishMetrics publishes the state of q from its loop.
func (q *Queue[I]) PublishMetrics(registry prometheus.Registerer, name string) {
	newGauge := func(suffix, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{
			Name: "kalden_gateway_admission_" + suffix, Help: help, ConstLabels: prometheus.Labels{"queue": name},
		})
	}
	queued := newGauge("queued", "Work waiting for admission; a simple transfer or read counts 1.")
	inFlight := newGauge("in_flight", "Work started and not finished, stalled work included.")
	stalled := newGauge("stalled", "Work in flight for more than twice the target latency.")
	window := newGauge("window", "The current limit of work in flight.")
	surges := promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "kalden_gateway_admission_surges_total", Help: "How often the online reads of an identity began to yield to transfers.", ConstLabels: prometheus.Labels{"queue": name},
	})
	eventloop.Repeat(q.loop, queueSampleInterval, func() {
		surges.Add(float64(q.surgeCount))
		q.surgeCount = 0
		queued.Set(float64(q.queuedCost))
		inFlight.Set(float64(q.inFlightCost))
		stalled.Set(float64(q.inFlightCost - q.active.total))
		window.Set(float64(q.window.getCost()))
	})
}
