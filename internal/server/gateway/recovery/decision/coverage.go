package decision

import (
	"cmp"
	"math"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// A source covers an attempt if it would have any acknowledged outcome of that attempt. A source that is silent or has
// restarted covers nothing of that time.

// Window holds the start timestamps in (Low, High].
type Window struct{ Low, High uint64 }

// EvidenceWindow is a Window of one tail.
type EvidenceWindow struct {
	Window
	TailIndex int
}

// BackupCoverage is the zero value without a backup.
type BackupCoverage struct {
	// The backup has each record that committed by CheckpointTimestamp. An outcome that it lacks has its final timestamp after RecoveryPoint.
	CheckpointTimestamp, RecoveryPoint uint64
	// It covers the attempts that started by CoveredStart, except those of UndecidedStarts.
	CoveredStart    uint64
	UndecidedStarts []uint64
}

// CoversAttempt reports whether the backup has any outcome of the attempt that started at startTimestamp.
func (b BackupCoverage) CoversAttempt(startTimestamp uint64) bool {
	return startTimestamp <= b.CoveredStart && !slices.Contains(b.UndecidedStarts, startTimestamp)
}

// GatewayReads is what the reads through one gateway have shown of the unanswered commits.
type GatewayReads struct {
	Name string
	// UnreadTransferIDs has those that no read has shown, in order.
	UnreadTransferIDs []uint64
	// Observations has, by account ID, the result of the last read of the accounts of the others.
	Observations map[string]txn.Observation
}

// MemoryGap is a time of which one gateway may have forgotten answers.
type MemoryGap struct {
	// ProcessTimestamp follows the answers of earlier processes. It is the highest timestamp for a silent gateway.
	ProcessTimestamp uint64
	// EvictedTimestamps is by tail index.
	EvictedTimestamps [keyspace.MaxTailCount]uint64
	// LockCoverage may be nil.
	LockCoverage *txn.LockCoverage
	// Name is empty for the removed gateways.
	Name string
	// IsBeforeUpgrade marks the time in which placement has recorded no removal.
	IsBeforeUpgrade bool
	// IsUndescribed marks a gateway of an earlier release that has yet to supply its outcomes.
	IsUndescribed bool
}

func (g *MemoryGap) getTimestamp(tailIndex int) uint64 {
	return max(g.ProcessTimestamp, g.EvictedTimestamps[tailIndex])
}

// getLockTimestamp is getTimestamp for an attempt whose lock a complete tail has, and so has acknowledged no resolution.
// checkUnread covers the lookups of an unanswered commit. No gateway lists an unanswered refusal or cancellation.
func (g *MemoryGap) getLockTimestamp(tailIndex int, locked *Attempt) uint64 {
	if g.LockCoverage == nil {
		return g.getTimestamp(tailIndex)
	}
	evicted := g.LockCoverage.EvictedTimestamp
	if locked.SentCommit == 0 {
		evicted = max(evicted, g.LockCoverage.GetLookupTimestamp(locked.Digest))
	}
	return min(g.getTimestamp(tailIndex), max(g.ProcessTimestamp, evicted))
}

// checkGatewayCoverage reports whether every gateway remembers the outcomes in a tail from finalTimestamp on. It adds each that does not to the loss reasons.
func (d decider) checkGatewayCoverage(tailIndex int, finalTimestamp uint64) bool {
	return d.checkMemoryGaps(finalTimestamp, func(gap *MemoryGap) uint64 { return gap.getTimestamp(tailIndex) })
}

// checkAttemptCoverage is checkGatewayCoverage for one attempt.
func (d decider) checkAttemptCoverage(a *Attempt) bool {
	tailIndex, finalTimestamp := a.TailIndex, max(a.StartTimestamp, a.GetSentCommit())
	if !a.IsLocked || !a.IsEvidenceComplete {
		return d.checkGatewayCoverage(tailIndex, finalTimestamp)
	}
	return d.checkMemoryGaps(finalTimestamp, func(gap *MemoryGap) uint64 { return gap.getLockTimestamp(tailIndex, a) })
}

func (d decider) checkMemoryGaps(finalTimestamp uint64, getTimestamp func(*MemoryGap) uint64) (isCovered bool) {
	isCovered = true
	for index := range d.facts.MemoryGaps {
		switch gap := &d.facts.MemoryGaps[index]; {
		case finalTimestamp > getTimestamp(gap):
			continue
		case gap.IsBeforeUpgrade:
			if isCovered { // This gap is the last. A new or restored cluster also has it, up to about the start of its gateways.
				d.plan.addLossReason("the cluster has not recorded whether a gateway has been removed before the end of its upgrade, and may have answered until then")
			}
		case gap.IsUndescribed:
			d.plan.addLossReason("gateway %s runs an earlier release, which does not tell beforehand whether it has forgotten answers", gap.Name)
		case gap.Name == "":
			d.plan.addLossReason("a gateway that has been removed may have answered until timestamp=%d", gap.ProcessTimestamp)
		case gap.ProcessTimestamp == math.MaxUint64:
			d.plan.addLossReason("gateway %s has not answered: if it runs, make it reachable; otherwise make sure that its process has ended", gap.Name)
		case finalTimestamp <= gap.ProcessTimestamp:
			d.plan.addLossReason("gateway %s has restarted, and has forgotten its earlier answers", gap.Name)
		default:
			d.plan.addLossReason("gateway %s has dropped its oldest answers", gap.Name)
		}
		isCovered = false
	}
	return isCovered
}

// checkUnread reports whether no read has shown an attempt. It adds each gateway that may have served one to the loss reasons.
func (d decider) checkUnread(sent *Attempt) (isUnread bool) {
	isUnread = true
	for _, reads := range d.facts.GatewayReads {
		if _, isListed := slices.BinarySearch(reads.UnreadTransferIDs, sent.StartTimestamp); sent.SentCommit != 0 && !isListed {
			d.plan.addLossReason("a read through gateway %s may have shown a commit whose call ended UNKNOWN", reads.Name)
			isUnread = false
		}
	}
	return isUnread
}

// Format1LossReason explains Facts.LacksFormat1Source.
const Format1LossReason = "a survivor may lack refusals and cancellations of storage format 1, which only a backup from after that upgrade has"

// FindUntracedLoss returns the part of a plan that depends on no attempt: its UnverifiedTimestamp, and the reasons.
func FindUntracedLoss(facts *Facts) *Plan {
	d := decider{facts, &Plan{}}
	d.findUntracedLoss()
	return d.plan
}

// findUntracedLoss looks for attempts whose evidence row and request row may both be lost, and that no source covers.
func (d decider) findUntracedLoss() {
	backup, requests := d.facts.Backup, d.facts.RequestWindow
	for _, window := range d.facts.EvidenceWindows {
		low := max(window.Low, requests.Low, backup.CoveredStart, 1)
		if low < min(window.High, requests.High) && !d.checkGatewayCoverage(window.TailIndex, max(low, backup.RecoveryPoint)+1) {
			d.plan.UnverifiedTimestamp = min(low, cmp.Or(d.plan.UnverifiedTimestamp, low))
		}
	}
	if d.facts.LacksFormat1Source {
		d.plan.addLossReason(Format1LossReason)
	}
}
