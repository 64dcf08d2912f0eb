package apiserver

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/slowtrace"
)

// startTracing adds slow calls and the pauses of loop to the router's trace.
func (s *Server) startTracing(loop *eventloop.Runner) {
	s.scheduler.OnItemEnd = s.traceCall
	loop.ReportPauses(func(pause eventloop.Pause) {
		event := slowtrace.Event{Kind: slowtrace.KindPause, StartTime: pause.StartTime, Duration: pause.Duration}
		s.core.Router.GetTrace().RecordEvent(event, func(event *slowtrace.Event) { event.Detail = pause.String() })
	})
}

func (s *Server) traceCall(ended *item, isBulk bool, times slowtrace.CallTimes) {
	if !isBulk {
		ended.sealTimeline(times)
	}
	if times.End-times.Arrival >= slowtrace.MinCallDuration {
		s.traceSlowCall(ended, times.Arrival, times.Start, times.End)
	}
}

// traceSlowCall records no account or request key, because the role monitor reads the trace.
func (s *Server) traceSlowCall(ended *item, arrivalTime, startTime, endTime time.Duration) {
	trace := s.core.Router.GetTrace()
	trace.RecordEvent(slowtrace.Event{Kind: slowtrace.KindCall, StartTime: arrivalTime, Duration: endTime - arrivalTime}, func(event *slowtrace.Event) {
		event.Steps = []slowtrace.Step{{Name: "admission", Duration: startTime - arrivalTime}}
		if write, isWrite := ended.call.(timedCall); isWrite && ended.kind.IsWrite() {
			event.Detail, event.Steps = "write", append(event.Steps, write.GetTimeline().ListSteps(trace)...)
		} else {
			event.Detail, event.Steps = "query", append(event.Steps, slowtrace.Step{Name: "query", Duration: endTime - startTime, Address: trace.GetSourceAddress()})
		}
	})
}
