package decision

import (
	"fmt"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// decider is one call of Decide. It changes only plan.
type decider struct {
	facts *Facts
	plan  *Plan
}

// Decide returns either a plan, or a query for the facts that it lacks, or an error if the facts allow no plan.
func Decide(facts *Facts) (*Plan, *Query, error) {
	d := decider{facts, &Plan{LacksFormat1Source: facts.LacksFormat1Source}}
	d.findUntracedLoss()
	if query, err := d.decideAttempts(); query != nil || err != nil {
		return nil, query, err
	}
	if err := d.decideRequests(); err != nil {
		return nil, nil, err
	}
	d.decideOpenAttempts()
	candidates, segments := d.plan.listCandidates(func(verdict *Verdict) bool { return verdict.IsUndecided }), d.listSegments()
	if query := (&Query{Dependents: d.queryDependents(candidates), ChainPrefixes: d.listUnreadPrefixes(segments)}); query.Dependents != nil || len(query.ChainPrefixes) > 0 {
		return nil, query, nil
	}
	d.assumeNeededCommits(candidates)
	if query, err := d.decideChains(segments); query != nil || err != nil {
		return nil, query, err
	}
	d.commitSealedCandidates()
	if err := d.plan.checkDisclosure(); err != nil {
		return nil, nil, err
	}
	return d.plan, nil, nil
}

// checkDisclosure tests invariant 3. It does not panic, because the gateway's memory may have the only copy of a record.
func (p *Plan) checkDisclosure() error {
	for _, verdict := range p.Verdicts {
		if verdict.isOpen() && !verdict.IsUndecided && !verdict.MayBeAcknowledged {
			return fmt.Errorf("the attempt with start_timestamp=%d would be rolled back, but is neither disproved nor listed", verdict.StartTimestamp)
		}
	}
	return nil
}

func (d decider) decideAttempts() (*Query, error) {
	var uninspected []*Attempt
	for _, attempt := range d.facts.Attempts {
		if attempt.HasOwnRow() && attempt.IsRowTrusted && attempt.IsEvidenceComplete && !attempt.IsLocked {
			return nil, fmt.Errorf("request_digest=%x has an outcome with start_timestamp=%d, which a complete evidence range lacks", attempt.Digest, attempt.StartTimestamp)
		}
		verdict := &Verdict{Attempt: *attempt}
		if d.applyPrimarySources(verdict); verdict.isOpen() && verdict.Record != nil {
			if attempt.Secondaries == nil {
				uninspected = append(uninspected, attempt)
				continue
			}
			verdict.applySecondaries()
		}
		verdict.applySealedLog(d.facts.SealedTimestamp)
		d.plan.Verdicts = append(d.plan.Verdicts, verdict)
	}
	if len(uninspected) > 0 {
		return &Query{UninspectedAttempts: uninspected}, nil
	}
	return nil, nil
}

// applyPrimarySources applies the first two rules to the request row, the evidence lock, the gateways and the backup.
func (d decider) applyPrimarySources(v *Verdict) {
	switch commit := v.GetSentCommit(); {
	case v.SeenOutcome.State.IsFinal():
		v.Outcome = v.SeenOutcome
	case v.HasOwnRow() && v.IsRowTrusted:
		v.Outcome = v.Row
	case v.IsSealed && commit != 0:
		v.commitAt(commit)
	case v.Row.State.IsFinal() && !v.HasOwnRow() && (v.IsRowTrusted || v.IsOtherOutcomeTrusted),
		v.IsRowTrusted && !v.MayHaveLostRow,
		v.IsEvidenceComplete && !v.IsLocked,
		d.facts.Backup.CoversAttempt(v.StartTimestamp),
		commit != 0 && commit <= d.facts.Backup.CheckpointTimestamp:
		v.isDisproved = true
	}
}

func (v *Verdict) applySecondaries() {
	switch commit := v.Secondaries.CommitTimestamp; {
	case commit != 0 && v.Record.Type == evidence.TypeOpening && !v.IsSealed && v.SentCommit == 0:
		v.openTimestamp = commit
	case commit != 0:
		v.commitAt(commit)
	case v.Secondaries.HasReleasedLock:
		v.Record = nil // It can at most have been refused.
	}
}

func (v *Verdict) applySealedLog(sealedTimestamp uint64) {
	if v.IsSealed && !v.Outcome.State.IsFinal() {
		v.Stored = nil // A record without its commit timestamp is no leaf.
		v.commitAt(0)
	}
	// A checkpoint that has this commit fails the check of the log.
	if commit := v.GetSentCommit(); v.isOpen() && v.openTimestamp == 0 && commit != 0 {
		v.mayBeSealed = commit <= sealedTimestamp
		v.isDisproved = v.mayBeSealed || (v.IsLocked || v.SentCommit != 0) && v.Record == nil
	}
}

func (d decider) decideRequests() error {
	byDigest := map[mvcc.Digest][]*Verdict{}
	for _, verdict := range d.plan.Verdicts {
		if verdict.Digest != (mvcc.Digest{}) {
			byDigest[verdict.Digest] = append(byDigest[verdict.Digest], verdict)
		}
	}
	for _, verdict := range d.plan.Verdicts {
		if rivals := byDigest[verdict.Digest]; len(rivals) > 0 && rivals[0] == verdict {
			if err := d.decideRequest(rivals); err != nil {
				return err
			}
		}
	}
	return nil
}

// decideRequest leaves at most one outcome among the attempts of one request, which are in order.
func (d decider) decideRequest(rivals []*Verdict) error {
	decided := slices.DeleteFunc(slices.Clone(rivals), func(rival *Verdict) bool { return !rival.Outcome.State.IsFinal() })
	if len(decided) > 1 {
		return fmt.Errorf("request_digest=%x has outcomes with start_timestamp=%d and start_timestamp=%d",
			decided[0].Digest, decided[0].StartTimestamp, decided[1].StartTimestamp)
	}
	// An account row does not name its attempt, but a request row with its timestamp does.
	openers := slices.DeleteFunc(slices.Clone(rivals), func(rival *Verdict) bool {
		return rival.openTimestamp == 0 || rival.Row.Timestamp == rival.openTimestamp != rival.HasOwnRow()
	})
	if len(decided) == 0 && len(openers) > 0 {
		last := openers[len(openers)-1]
		if last.commitAt(last.openTimestamp); len(openers) > 1 {
			last.MayBeAcknowledged = !d.checkGatewayCoverage(openers[0].TailIndex, openers[0].StartTimestamp)
		}
		decided = append(decided, last)
	}
	for _, rival := range rivals {
		if len(decided) > 0 && rival != decided[0] {
			rival.isDisproved, rival.mayBeSealed = true, false
		}
	}
	return nil
}

// decideOpenAttempts applies the third and the fourth rule.
func (d decider) decideOpenAttempts() {
	for _, v := range d.plan.Verdicts {
		if v.IsUndecided = v.isOpen(); !v.IsUndecided {
			continue
		}
		v.MayBeAcknowledged = !d.checkAttemptCoverage(&v.Attempt) || !d.checkUnread(&v.Attempt)
		if v.MayBeAcknowledged && v.HasOwnRow() && (v.Row.State != mvcc.RequestCommitted || v.Record != nil) {
			v.Outcome = v.Row
		}
	}
}
