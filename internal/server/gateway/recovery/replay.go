package recovery

import (
	"errors"
	"fmt"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// outcomeReconciler makes the request table and the evidence table agree on every attempt of its scope,
// and then derives the accounts and the archive from the evidence table.
type outcomeReconciler struct {
	client  *rangeClient
	request *kaldenv1.RecoverRangesRequest
	// backup may be nil.
	backup *BackupState
	scope  replayScope
	facts  *decision.Facts
	// warnings is that of the report.
	warnings []string
}

func (r *recoveryRequest) replayOutcomes(request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	if err := r.loadRanges(protocol.StageMeasured); err != nil {
		return nil, err
	} else if len(r.client.ranges) == 0 {
		return &kaldenv1.RecoverRangesResponse{IsCompleted: true}, nil
	}
	report, err := r.replayLoadedRanges(request)
	if errors.Is(err, errUnfenced) && r.client.waitForFenceVersion() {
		return r.replayOutcomes(request)
	}
	if errors.Is(err, ErrRefused) || err == nil && !report.IsCompleted {
		if changeErr := r.client.requireUnchangedRanges(); changeErr != nil {
			return nil, changeErr
		}
	}
	return report, err
}

// requireUnchangedRanges fails if another command has released or forced one of c.ranges. The checks of a replay prove nothing then,
// because a range that serves has rows after the replay's bound.
func (c *rangeClient) requireUnchangedRanges() error {
	for _, target := range c.ranges {
		if current, err := c.describeRange(target.StartKey); err != nil {
			return fmt.Errorf("describe range %d after an incomplete replay: %w; repeat the command", target.ID, err)
		} else if !current.IsIncomplete() || current.Epoch != target.Epoch {
			return fmt.Errorf("%w: another recovery has changed range %d during the replay; repeat the command", ErrRefused, target.ID)
		}
	}
	return nil
}

func (r *recoveryRequest) replayLoadedRanges(request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	collector := r.newFactCollector(request)
	scope, facts, err := collector.collectFacts()
	hasSupplied := false
	if err == nil {
		hasSupplied, err = collector.supplyCertificateCopies()
	}
	if err == nil && hasSupplied {
		collector = r.newFactCollector(request)
		scope, facts, err = collector.collectFacts()
	}
	if err != nil {
		return nil, err
	}
	return (&outcomeReconciler{client: r.client, request: request, backup: r.sources.Backup, scope: scope, facts: facts}).reconcileOutcomes()
}

func (r *recoveryRequest) newFactCollector(request *kaldenv1.RecoverRangesRequest) *factCollector {
	collector := &factCollector{rangeClient: r.client, sources: r.sources, registry: r.surveyor.gateways, isWithoutBackup: request.WithoutBackup}
	collector.sources.Gateways = slices.Clone(r.sources.Gateways)
	return collector
}

func (r *outcomeReconciler) reconcileOutcomes() (*kaldenv1.RecoverRangesResponse, error) {
	plan, missing, err := r.findCheckedPlan()
	var attachment *sealer.Attachment
	if err == nil && len(missing) == 0 {
		attachment, err = r.chooseAttachment()
	}
	if err != nil {
		return nil, err
	}
	report := (&reportBuilder{ranges: r.client.ranges, scope: r.scope, plan: plan, missing: missing}).buildReport(r.request)
	if !report.IsCompleted {
		return report, nil
	}
	if err := r.requireFence(plan); err != nil {
		return nil, err
	}
	report.Warnings = r.warnings
	return report, (&planApplier{rangeClient: r.client, scope: r.scope, plan: plan, attachment: attachment, hasLoss: report.LossId != ""}).applyPlan()
}

// findCheckedPlan returns a plan that has passed all checks, unless records are missing.
func (r *outcomeReconciler) findCheckedPlan() (*decision.Plan, missingRecords, error) {
	plan, err := r.decidePlan()
	if err != nil {
		return nil, nil, err
	}
	checker := &planChecker{r.client, r.scope, plan, r.facts.HasAttempt}
	missing, err := checker.checkLog()
	if errors.Is(err, errFork) && len(plan.ListSealedCandidates()) > 0 && r.facts.SealedLog == nil {
		if r.facts.SealedLog, err = r.readSealedLog(plan); err != nil {
			return nil, nil, err
		}
		return r.findCheckedPlan()
	}
	if err == nil && len(missing) == 0 && !r.scope.isDecided {
		err = runPhases(checker.checkPurgedRows, checker.checkPurgedStates, checker.checkAccounts)
	}
	return plan, missing, err
}

// decidePlan extends the facts until they suffice.
func (r *outcomeReconciler) decidePlan() (plan *decision.Plan, err error) {
	for {
		var query *decision.Query
		if r.client.task.RunBlocking(func() { plan, query, err = decision.Decide(r.facts) }); err != nil {
			return nil, fmt.Errorf("%w: %w; restore a backup", ErrRefused, err)
		} else if query == nil {
			return plan, nil
		}
		if err := r.answerQuery(query); err != nil {
			return nil, err
		}
	}
}

// chooseAttachment returns the attachment that must replace that of the journal's survivor, or nil.
//
// A gateway reads each attachment and release before anyone relies on it. The gateways therefore know the newest one,
// if all have run since the survivor's head.
func (r *outcomeReconciler) chooseAttachment() (*sealer.Attachment, error) {
	target, backup, chosen := r.client.ranges.findRange(sealer.GetAttachmentKey()), r.backup, r.scope.journal.newest.Attachment
	if target == nil {
		return nil, nil
	}
	var watermark uint64
	if target.ContainsKey(sealer.GetJournalKey()) {
		watermark = r.scope.journal.stored.Head.Timestamp
	}
	isKnown := !slices.ContainsFunc(r.facts.MemoryGaps, func(gap decision.MemoryGap) bool { return gap.ProcessTimestamp > watermark })
	switch {
	case isKnown:
	case backup.replacesAttachment(chosen):
		chosen.BackupID, chosen.Release, chosen.MinReleaseTimestamp = backup.ID, backup.Release, r.scope.bound
		return &chosen, nil
	case !backup.settlesAttachment(chosen) && !r.request.WithoutBackup && isUnfinished(target):
		return nil, errNeedsAttachedBackup
	case chosen.BackupID != 0:
		// WithoutBackup ends no attachment: the cluster would release checkpoints that a restore of an unavailable backup lacks.
		// A detachment with --lost leaves the manifest attached, so that does not refute WithoutBackup.
		if chosen.MinReleaseTimestamp = r.scope.bound; r.request.WithoutBackup || !backup.settlesAttachment(chosen) {
			r.warnings = append(r.warnings, describeUnconfirmedAttachment(chosen.BackupID))
		}
		return &chosen, nil
	}
	if r.scope.journal.newest.AttachmentVersion == r.scope.journal.stored.AttachmentVersion {
		return nil, nil
	}
	return &chosen, nil
}
