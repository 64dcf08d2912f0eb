package apiserver

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/server/gateway/admission"
)

// timedCall is a ledger call that records its phases.
type timedCall interface{ GetTimeline() *slowtrace.Timeline }

// sealTimeline runs on the loop when a started item ends. It selects the online transfers and statement pages for profileCalls.
func (i *item) sealTimeline(times slowtrace.CallTimes) {
	if call, isTimed := i.call.(timedCall); isTimed && (i.kind == admission.KindPage || i.requestKey != "") {
		i.timeline, i.times = call.GetTimeline(), times
		i.timeline.Seal()
	}
}

// profileCalls records finished items whose responses are ready, outside the loop.
func (s *Server) profileCalls(items []*item) {
	now := s.core.Loop.Now()
	for _, finished := range items {
		if finished.timeline == nil {
			continue
		}
		kind := slowtrace.CallTransfer
		if finished.kind == admission.KindPage {
			kind = slowtrace.CallPage
		}
		s.profile.RecordCall(kind, finished.timeline, finished.times, now)
		finished.timeline = nil // It would keep the call in memory.
	}
}

// CopyCallProfile implements admin.API.
func (s *Server) CopyCallProfile() *slowtrace.Histograms { return s.profile.CopyHistograms() }

var (
	phaseDescription = prometheus.NewDesc("kalden_gateway_call_phase_seconds",
		"Phases of online transfers and statement pages. The phase total is the whole call.", []string{"call", "phase"}, nil)
	slowPhaseDescription = prometheus.NewDesc("kalden_gateway_slow_call_phase_seconds_total",
		"Time that the calls of about 50 ms or more have spent in each phase.", []string{"call", "phase"}, nil)
	slowCallDescription = prometheus.NewDesc("kalden_gateway_slow_calls_total",
		"Those calls, by their longest phase and the address of the node whose response ended it, if any.", []string{"call", "phase", "node"}, nil)
)

// minExportedBound omits the buckets below the precision of the event loop.
const minExportedBound = 250 * time.Microsecond

// profileCollector exports the Profile with one bucket for each power of two.
type profileCollector struct{ *Server }

// Describe implements prometheus.Collector.
func (profileCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- phaseDescription
	descriptions <- slowPhaseDescription
	descriptions <- slowCallDescription
}

// Collect implements prometheus.Collector.
func (c profileCollector) Collect(metrics chan<- prometheus.Metric) {
	histograms, firstSlowBucket := c.CopyCallProfile(), slowtrace.FindBucket(slowtrace.MinCallDuration)
	for kind := range slowtrace.CallKindCount {
		rows := histograms.Rows[kind][:]
		for _, phase := range kind.ListPhases() {
			counts, seconds := sumRows(rows, phase)
			buckets, totalCount := map[float64]uint64{}, uint64(0)
			for bucket, count := range counts {
				totalCount += count
				if bound := slowtrace.GetBucketBound(bucket); (bucket+1)%slowtrace.BucketsPerOctave == 0 && bound >= minExportedBound && bucket+1 < len(counts) {
					buckets[bound.Seconds()] = totalCount
				}
			}
			metrics <- prometheus.MustNewConstHistogram(phaseDescription, totalCount, seconds, buckets, kind.String(), phase.String())
			_, seconds = sumRows(rows[firstSlowBucket:], phase)
			metrics <- prometheus.MustNewConstMetric(slowPhaseDescription, prometheus.CounterValue, seconds, kind.String(), phase.String())
		}
	}
	slowCounts := map[[3]string]uint64{}
	for kind := range slowtrace.CallKindCount {
		slowCounts[[...]string{kind.String(), kind.ListPhases()[0].String(), ""}] = 0 // The metric exists before the first slow call.
	}
	for longest, count := range histograms.LongestCounts {
		if int(longest.Bucket) >= firstSlowBucket {
			slowCounts[[...]string{longest.Call.String(), longest.Phase.String(), c.core.Router.GetTrace().GetAddress(longest.Node)}] += count
		}
	}
	for labels, count := range slowCounts {
		metrics <- prometheus.MustNewConstMetric(slowCallDescription, prometheus.CounterValue, float64(count), labels[:]...)
	}
}

func sumRows(rows []*slowtrace.Row, phase slowtrace.Phase) (counts [slowtrace.BucketCount]uint64, seconds float64) {
	for _, row := range rows {
		if row != nil {
			for bucket, count := range row[phase].Counts {
				counts[bucket] += count
			}
			seconds += float64(row[phase].SumMicroseconds) / 1e6
		}
	}
	return counts, seconds
}
