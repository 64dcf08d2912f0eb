package decision

import (
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

// Plan has the outcome of each attempt, and the loss that the operator must accept before those are stored.
type Plan struct {
	// Verdicts corresponds to Facts.Attempts.
	Verdicts []*Verdict
	// After UnverifiedTimestamp, unless it is zero, an acknowledged outcome may have left no trace.
	UnverifiedTimestamp uint64
	// LacksFormat1Source is that of Facts.
	LacksFormat1Source bool
	// LossReasons explains the loss, if there is one.
	LossReasons []string
	// hasFailedSearch reports that no set of commits was found with which the accounts admit every record.
	hasFailedSearch bool
}

// Verdict is the decision about one attempt.
type Verdict struct {
	// Attempt is a copy. It has no Record if an account disproves the commit, and no Stored if a sealed commit lacks its timestamp.
	Attempt
	// Outcome is the zero value for a rollback.
	Outcome mvcc.Request
	// IsUndecided marks an attempt that the third or the fourth rule has decided. MayBeAcknowledged makes it part of the loss.
	IsUndecided, MayBeAcknowledged bool

	isDisproved bool
	// mayBeSealed marks an attempt that only a checkpoint past its commit disproves, provided that this lacks it.
	mayBeSealed bool
	// openTimestamp is that of an account that this attempt, or an equal one, has opened.
	openTimestamp uint64
}

func (v *Verdict) isOpen() bool { return !v.isDisproved && !v.Outcome.State.IsFinal() }

func (v *Verdict) commitAt(timestamp uint64) {
	v.Outcome = mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: v.StartTimestamp, Timestamp: timestamp}
}

// LacksRecord reports whether the attempt has committed, but cannot become a leaf of the log.
func (v *Verdict) LacksRecord() bool {
	return v.Outcome.State == mvcc.RequestCommitted && len(v.Stored) == 0
}

// MayLackCommit reports whether a stored record can depend on a commit that the plan does not have.
func (p *Plan) MayLackCommit() bool {
	return p.UnverifiedTimestamp != 0 || p.hasFailedSearch || slices.ContainsFunc(p.Verdicts, func(verdict *Verdict) bool { return verdict.MayBeAcknowledged })
}

// ListCommittedRecords returns the records that the plan adds to the evidence table.
func (p *Plan) ListCommittedRecords() (records []mvcc.Evidence) {
	for _, verdict := range p.Verdicts {
		if verdict.Outcome.State == mvcc.RequestCommitted && !verdict.LacksRecord() {
			records = append(records, mvcc.Evidence{StartTimestamp: verdict.StartTimestamp, CommitTimestamp: verdict.Outcome.Timestamp, Value: verdict.Stored})
		}
	}
	return records
}

// listCandidates selects among the attempts whose record and commit timestamp are known, but not whether they have committed.
func (p *Plan) listCandidates(isSelected func(*Verdict) bool) []*Verdict {
	return slices.DeleteFunc(slices.Clone(p.Verdicts), func(verdict *Verdict) bool {
		return verdict.Outcome.State.IsFinal() || verdict.Record == nil || verdict.GetSentCommit() == 0 || !isSelected(verdict)
	})
}

func (p *Plan) addLossReason(format string, arguments ...any) {
	if reason := fmt.Sprintf(format, arguments...); !slices.Contains(p.LossReasons, reason) {
		p.LossReasons = append(p.LossReasons, reason)
	}
}
