package slowtrace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTraceKeepsTheLongestEventOfAnInterval(t *testing.T) {
	var trace Trace
	describedCount := 0
	for _, duration := range []time.Duration{60, 90, 70} {
		trace.RecordEvent(Event{Duration: duration * time.Millisecond}, func(*Event) { describedCount++ })
	}
	require.Equal(t, []Event{{Duration: 90 * time.Millisecond, MergedCount: 3}}, trace.ListEvents(0))
	require.Equal(t, 2, describedCount)
	require.Empty(t, trace.ListEvents(91*time.Millisecond))
}

func TestTraceBoundsEachKindSeparately(t *testing.T) {
	var trace Trace
	trace.RecordEvent(Event{Kind: KindPause, Duration: time.Second}, func(*Event) {})
	for index := range 3 * MaxEventCount {
		trace.RecordEvent(Event{StartTime: time.Duration(1+index) * time.Second, Duration: time.Second}, func(*Event) {})
	}
	events := trace.ListEvents(0)
	require.Len(t, events, 1+MaxEventCount)
	require.Equal(t, KindPause, events[0].Kind)
	require.Equal(t, (2*MaxEventCount+1)*time.Second, events[1].StartTime)
}

func TestTimelineAttributesPhasesWithoutAllocation(t *testing.T) {
	var trace Trace
	var timeline Timeline
	first, second := trace.RegisterNode("first"), trace.RegisterNode("second")
	require.Zero(t, testing.AllocsPerRun(1, func() {
		timeline = Timeline{}
		trace.SetSource(time.Millisecond, first)
		timeline.StartPhases(2 * time.Millisecond)
		timeline.EndPhase(&trace, PhaseStartTimestamp)
		trace.SetSource(82*time.Millisecond, second)
		timeline.EndPhase(&trace, PhaseLocks)
		trace.SetSource(83*time.Millisecond, first)
		timeline.EndPhase(&trace, PhaseLocks)
		trace.SetSource(85*time.Millisecond, first)
		timeline.EndPhase(&trace, PhaseCommit)
	}))
	require.Equal(t, []Step{{"locks", 81 * time.Millisecond, "second"}, {"commit", 2 * time.Millisecond, "first"}}, timeline.ListSteps(&trace))
}
