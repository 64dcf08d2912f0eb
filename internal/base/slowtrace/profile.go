package slowtrace

import (
	"maps"
	"math/bits"
	"sync"
	"time"
)

// CallKind selects the phases of a call.
type CallKind uint8

// Call kinds.
const (
	CallTransfer CallKind = iota
	CallPage
	CallKindCount
)

func (k CallKind) String() string { return [...]string{"transfer", "page"}[k] }

var phasesByCall = [CallKindCount][]Phase{
	CallTransfer: {
		phaseCohort, phaseAdmission, PhaseStartTimestamp, PhaseLocks, PhaseSigning, PhaseRequestLock, PhaseAccountLocks, PhaseEvidenceLock,
		PhaseCommitTimestamp, PhaseCommit, PhaseConflict, phaseOther, phaseResponse, phaseTotal,
	},
	CallPage: {phaseCohort, phaseAdmission, PhaseReadTimestamp, PhaseHotRead, PhaseArchiveRead, phaseOther, phaseResponse, phaseTotal},
}

// ListPhases returns the phases of the kind in order. The last is the whole call.
func (k CallKind) ListPhases() []Phase { return phasesByCall[k] }

// Buckets have four equal widths in each power of two from 32 µs to 33 s, and four below that. The last has all longer durations too.
const (
	BucketsPerOctave = 4
	BucketCount      = 21 * BucketsPerOctave
)

// FindBucket returns the bucket of duration.
func FindBucket(duration time.Duration) int { return findBucket(convertToMicroseconds(duration)) }

func findBucket(microseconds uint32) int {
	shift := max(bits.Len32(microseconds), 6) - 3
	return min((shift-3)*BucketsPerOctave+int(microseconds>>shift), BucketCount-1)
}

// GetBucketBound returns the exclusive upper bound of bucket.
func GetBucketBound(bucket int) time.Duration {
	octave := max(bucket/BucketsPerOctave-1, 0)
	return time.Duration(bucket+1-octave*BucketsPerOctave) << (octave + 3) * time.Microsecond
}

// CallTimes are the times at which a call reached the gateway, left its cohort, was started by admission control, and ended on the loop.
type CallTimes struct{ Arrival, Submission, Start, End time.Duration }

// Row has the histograms of the phases of those calls of one kind whose whole latency is in one bucket. It is indexed by Phase.
type Row [phaseCount]struct {
	Counts          [BucketCount]uint64
	SumMicroseconds uint64
}

// LongestPhase classifies a call by the phase in which it spent the most time, and the node whose response ended that.
type LongestPhase struct {
	Node NodeID
	Call CallKind
	// Bucket is that of the whole latency.
	Bucket uint8
	Phase  Phase
}

// Histograms count all calls since the start of the process. Any quantile of the latency selects rows, and so the phases of its calls.
type Histograms struct {
	// A row is nil until its first call.
	Rows          [CallKindCount][BucketCount]*Row
	LongestCounts map[LongestPhase]uint64
}

// Profile records the phases of all calls, outside the event loop. The zero value is empty, and it is safe for concurrent use.
type Profile struct {
	mutex      sync.Mutex
	histograms Histograms
}

// RecordCall adds a call whose response was encoded at responseTime. timeline must be sealed.
func (p *Profile) RecordCall(kind CallKind, timeline *Timeline, times CallTimes, responseTime time.Duration) {
	var microseconds [phaseCount]uint32
	copy(microseconds[:], timeline.microseconds[:])
	other := convertToMicroseconds(times.End - times.Start)
	for _, elapsed := range microseconds[:sequentialPhaseCount] {
		other -= min(other, elapsed)
	}
	microseconds[phaseCohort], microseconds[phaseAdmission] = convertToMicroseconds(times.Submission-times.Arrival), convertToMicroseconds(times.Start-times.Submission)
	microseconds[phaseOther], microseconds[phaseResponse] = other, convertToMicroseconds(responseTime-times.End)
	microseconds[phaseTotal] = convertToMicroseconds(responseTime - times.Arrival)
	longest := LongestPhase{Call: kind, Bucket: uint8(findBucket(microseconds[phaseTotal])), Phase: phaseCohort}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	row := p.histograms.getRow(kind, longest.Bucket)
	for _, phase := range phasesByCall[kind] {
		elapsed := microseconds[phase]
		row[phase].Counts[findBucket(elapsed)]++
		row[phase].SumMicroseconds += uint64(elapsed)
		if elapsed > microseconds[longest.Phase] && phase != PhaseLocks && phase != phaseTotal {
			longest.Phase = phase
		}
	}
	if longest.Phase < timelinePhaseCount {
		longest.Node = timeline.nodeIDs[longest.Phase]
	}
	p.histograms.LongestCounts[longest]++
}

func (h *Histograms) getRow(kind CallKind, bucket uint8) *Row {
	if h.Rows[kind][bucket] == nil {
		if h.Rows[kind][bucket] = new(Row); h.LongestCounts == nil {
			h.LongestCounts = make(map[LongestPhase]uint64)
		}
	}
	return h.Rows[kind][bucket]
}

// CopyHistograms returns a consistent copy.
func (p *Profile) CopyHistograms() *Histograms {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	copied := &Histograms{LongestCounts: maps.Clone(p.histograms.LongestCounts)}
	for kind := range p.histograms.Rows {
		for bucket, row := range p.histograms.Rows[kind] {
			if row != nil {
				copied.Rows[kind][bucket] = new(*row)
			}
		}
	}
	return copied
}
