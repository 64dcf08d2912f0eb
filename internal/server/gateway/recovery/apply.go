package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// planApplier stores a plan that has been checked, and whose loss has been accepted.
type planApplier struct {
	*rangeClient
	scope replayScope
	plan  *decision.Plan
	// attachment, unless it is nil, replaces that of the journal's survivor.
	attachment *sealer.Attachment
	hasLoss    bool
}

func (a *planApplier) applyPlan() error {
	return runPhases(
		a.checkEarlierRollbacks,
		a.discardStateRows, a.restartArchiveRepair, a.storeDecisions, a.verifyRollbacks, func() error { return a.verifyRanges(a.ranges.listRanges(keyspace.TableRequest)) },
		// From here on no source can add an outcome: the accounts could not take one before those that they have.
		func() error { return a.markReplayed(a.ranges.listDecidingRanges()) },
		a.replayCommits, a.restoreJournal, func() error { return a.markReplayed(a.ranges) },
	)
}

func (a *planApplier) restartArchiveRepair() error {
	if !slices.ContainsFunc(a.ranges, func(target *incompleteRange) bool { return keyspace.IsArchiveKey(target.StartKey) }) {
		return nil
	}
	return a.completeCall(func(time.Duration) error {
		return archiverepair.RestartRepair(a.task, a.transactions, a.gateway.Timing)
	})
}

func (a *planApplier) markReplayed(ranges []*incompleteRange) (err error) {
	for index := 0; index < len(ranges) && err == nil; index++ {
		err = a.setStage(ranges[index], protocol.StageReplayed)
	}
	return err
}

// discardStateRows keeps the records of an accepted loss out of the search index and later state roots. Those under a known checkpoint are not lost.
func (a *planApplier) discardStateRows() error {
	if !a.hasLoss {
		return nil
	}
	safeTimestamp := a.scope.journal.sealedTimestamp
	if a.ranges.findRange(proofs.GetHeadKey()) != nil {
		safeTimestamp = 0 // Other ranges can have the rows of roots that this survivor has missed.
	}
	return a.completeCall(func(deadline time.Duration) error {
		if err := a.gateway.Search.RebuildIndex(a.task, a.transactions, deadline); err != nil {
			return err
		}
		return a.gateway.Proofs.PrepareForLoss(a.task, a.transactions, safeTimestamp, deadline)
	})
}

// storeDecisions leaves the locks of the attempts that it rolls back to the resolvers, which wait for the release,
// so that a repeated step reports the same attempts.
func (a *planApplier) storeDecisions() error {
	var decided []*decision.Verdict
	for _, verdict := range a.plan.Verdicts {
		if verdict.Outcome.State.IsFinal() {
			decided = append(decided, verdict)
		} else if verdict.HasOwnRow() {
			a.addRequestSteps(&mvcc.UncommittedRequest{Digest: verdict.Digest, Request: mvcc.Request{StartTimestamp: verdict.StartTimestamp}})
		}
	}
	if err := a.flushSteps(0, a.ranges...); err != nil {
		return err
	}
	// An interruption must leave a prefix of each chain.
	slices.SortStableFunc(decided, func(first, second *decision.Verdict) int {
		return cmp.Compare(first.Outcome.Timestamp, second.Outcome.Timestamp)
	})
	for _, verdict := range decided {
		if err := a.storeOutcome(verdict); err != nil {
			return err
		}
	}
	return a.flushSteps(0, a.ranges...)
}

func (a *planApplier) storeOutcome(verdict *decision.Verdict) (err error) {
	decided := &outcome{mvcc.UncommittedRequest{Digest: verdict.Digest, Request: verdict.Outcome}, verdict.Stored}
	if verdict.IsLocked {
		_, err = a.executeOperation(protocol.KindWrite, a.encodeResolution(decided, a.scope.bound))
	} else {
		err = a.addEvidenceStep(decided.getAttemptRow())
	}
	if err != nil {
		return err
	}
	request, _, err := deriveRequest(decided.getAttemptRow())
	if err != nil {
		return err
	}
	a.addRequestSteps(request)
	return a.flushSteps(maxStepBytes, a.ranges...)
}

func (a *planApplier) restoreJournal() error {
	ranges := a.ranges.listRanges(keyspace.TableJournal)
	if len(ranges) == 0 {
		return nil
	}
	if err := a.completeCall(func(deadline time.Duration) error {
		return a.gateway.Sealer.RestoreReleases(a.task, a.transactions, a.attachment, deadline)
	}); err != nil {
		return err
	}
	if a.ranges.findRange(proofs.GetHeadKey()) != nil {
		if err := a.completeCall(func(deadline time.Duration) error {
			return a.gateway.Proofs.RequestLostRoot(a.task, a.transactions, deadline)
		}); err != nil {
			return err
		}
	}
	for _, target := range ranges {
		if err := a.raiseJournalVersions(target); err != nil {
			return err
		}
	}
	return nil
}
