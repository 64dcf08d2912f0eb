package slowtrace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketsCoverAllDurations(t *testing.T) {
	lowerBound := time.Duration(0)
	for bucket := range BucketCount {
		bound := GetBucketBound(bucket)
		require.Equal(t, bucket, FindBucket(lowerBound))
		require.Equal(t, bucket, FindBucket(bound-1))
		if bucket >= BucketsPerOctave {
			require.LessOrEqual(t, bound-lowerBound, lowerBound/4)
		}
		lowerBound = bound
	}
	require.Zero(t, FindBucket(-time.Second))
	require.Equal(t, BucketCount-1, FindBucket(100*time.Hour))
}

// runTransfer takes 3 ms to start, 1 ms to sign, 30 ms for its slower account, and 5 ms to commit.
func runTransfer(trace *Trace, fastID, slowID NodeID) (timeline Timeline, times CallTimes) {
	const ms = time.Millisecond
	timeline.StartPhases(3 * ms)
	timeline.EndSigning(4 * ms)
	trace.SetSource(9*ms, fastID)
	timeline.EndLock(trace, PhaseRequestLock)
	timeline.EndLock(trace, PhaseEvidenceLock)
	timeline.EndLock(trace, PhaseAccountLocks)
	trace.SetSource(33*ms, slowID)
	timeline.EndLock(trace, PhaseAccountLocks)
	timeline.EndPhase(trace, PhaseLocks)
	trace.SetSource(38*ms, fastID)
	timeline.EndPhase(trace, PhaseCommit)
	timeline.Seal()
	return timeline, CallTimes{Submission: 2 * ms, Start: 3 * ms, End: 42 * ms}
}

func TestProfileSplitsACall(t *testing.T) {
	var trace Trace
	var profile Profile
	fastID, slowID := trace.RegisterNode("fast"), trace.RegisterNode("slow")
	timeline, times := runTransfer(&trace, fastID, slowID)
	trace.SetSource(time.Second, fastID)
	timeline.EndPhase(&trace, PhaseConflict)
	timeline.EndLock(&trace, PhaseRequestLock)
	profile.RecordCall(CallTransfer, &timeline, times, 49*time.Millisecond)
	histograms, bucket := profile.CopyHistograms(), FindBucket(49*time.Millisecond)
	profile.RecordCall(CallTransfer, &timeline, times, 49*time.Millisecond)

	milliseconds := map[string]uint64{}
	for _, phase := range CallTransfer.ListPhases() {
		histogram := &histograms.Rows[CallTransfer][bucket][phase]
		require.EqualValues(t, 1, histogram.Counts[findBucket(uint32(histogram.SumMicroseconds))], phase)
		milliseconds[phase.String()] = histogram.SumMicroseconds / 1000
	}
	require.Equal(t, map[string]uint64{
		"cohort": 2, "admission": 1, "start_timestamp": 0, "locks": 30, "signing": 1, "request_lock": 6, "account_locks": 30, "evidence_lock": 5,
		"commit_timestamp": 0, "commit": 5, "conflict": 0, "other": 4, "response": 7, "total": 49,
	}, milliseconds)
	require.Equal(t, map[LongestPhase]uint64{{Node: slowID, Call: CallTransfer, Bucket: uint8(bucket), Phase: PhaseAccountLocks}: 1}, histograms.LongestCounts)
	require.Equal(t, []Step{{"locks", 30 * time.Millisecond, "slow"}, {"commit", 5 * time.Millisecond, "fast"}}, timeline.ListSteps(&trace))
}

// BenchmarkProfile measures the timeline of a transfer, which the event loop writes, and its record, which another goroutine adds.
func BenchmarkProfile(b *testing.B) {
	var trace Trace
	var profile Profile
	timeline, times := runTransfer(&trace, 1, 2)
	b.Run("timeline", func(b *testing.B) {
		for b.Loop() {
			runTransfer(&trace, 1, 2)
		}
	})
	b.Run("record", func(b *testing.B) {
		b.ReportAllocs()
		for index := 0; b.Loop(); index++ {
			profile.RecordCall(CallTransfer, &timeline, times, times.End+time.Duration(index%4096)*20*time.Microsecond)
		}
	})
}
