package apiserver

import (
	"fmt"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const streamReadsMethod = "StreamReads"

var latencyBuckets = []float64{0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5}

// metrics are recorded outside the loop. The series of the transfer path are resolved in advance.
type metrics struct {
	registry                                 *prometheus.Registry
	callDuration                             *prometheus.HistogramVec
	streamReadDuration, postTransferDuration prometheus.Observer
	transferDurationByOutcome                []prometheus.Observer
	streamCount                              prometheus.Gauge
	authenticationFailureCount, denialCount  prometheus.Counter
}

func newMetrics(registry *prometheus.Registry) *metrics {
	m := &metrics{registry: registry}
	factory := promauto.With(m.registry)
	m.callDuration = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "kalden_gateway_call_duration_seconds", Help: "Unary calls and streamed reads, by method and gRPC status code.", Buckets: latencyBuckets,
	}, []string{"method", "code"})
	m.streamReadDuration = m.callDuration.WithLabelValues(streamReadsMethod, codes.OK.String())
	m.postTransferDuration = m.callDuration.WithLabelValues(path.Base(kaldenv1.Ledger_PostTransfer_FullMethodName), codes.OK.String())
	transferDuration := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "kalden_gateway_transfer_duration_seconds", Help: "Transfers from arrival to result, by outcome.", Buckets: latencyBuckets,
	}, []string{"outcome"})
	m.transferDurationByOutcome = make([]prometheus.Observer, kaldenv1.Outcome_UNKNOWN+1)
	for outcome := kaldenv1.Outcome_COMMITTED; outcome <= kaldenv1.Outcome_UNKNOWN; outcome++ {
		m.transferDurationByOutcome[outcome] = transferDuration.WithLabelValues(outcome.String())
	}
	m.streamCount = factory.NewGauge(prometheus.GaugeOpts{Name: "kalden_gateway_open_streams", Help: "Open streaming calls."})
	m.authenticationFailureCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "kalden_gateway_authentication_failures_total", Help: "Calls without a valid credential.",
	})
	m.denialCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "kalden_gateway_denied_calls_total", Help: "Calls and stream items that were answered with PERMISSION_DENIED.",
	})
	return m
}

func (m *metrics) recordCall(fullMethod string, code codes.Code, latency time.Duration) {
	if code == codes.OK && fullMethod == kaldenv1.Ledger_PostTransfer_FullMethodName {
		m.postTransferDuration.Observe(latency.Seconds())
		return
	}
	m.callDuration.WithLabelValues(path.Base(fullMethod), code.String()).Observe(latency.Seconds())
}

func (m *metrics) recordTransfer(outcome kaldenv1.Outcome, latency time.Duration) {
	m.transferDurationByOutcome[outcome].Observe(latency.Seconds())
}

// ReadTransferStatistics implements admin.API. It returns what recordTransfer has recorded.
func (s *Server) ReadTransferStatistics() (all []*kaldenv1.OutcomeStatistics, err error) {
	for outcome := kaldenv1.Outcome_COMMITTED; outcome <= kaldenv1.Outcome_UNKNOWN; outcome++ {
		var series dto.Metric
		if err := s.metrics.transferDurationByOutcome[outcome].(prometheus.Metric).Write(&series); err != nil {
			return nil, fmt.Errorf("read the histogram of outcome=%s: %w", outcome, err)
		}
		statistics := &kaldenv1.OutcomeStatistics{Outcome: outcome, TransferCount: series.Histogram.GetSampleCount()}
		for _, bucket := range series.Histogram.Bucket {
			statistics.LatencyBuckets = append(statistics.LatencyBuckets,
				&kaldenv1.LatencyBucket{UpperBoundMs: 1000 * bucket.GetUpperBound(), CumulativeCount: bucket.GetCumulativeCount()})
		}
		all = append(all, statistics)
	}
	return all, nil
}

func (m *metrics) recordStreamRead(err error, latency time.Duration) {
	if err != nil {
		m.recordCall(streamReadsMethod, status.Code(err), latency)
		return
	}
	m.streamReadDuration.Observe(latency.Seconds())
}
