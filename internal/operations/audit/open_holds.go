package audit

import (
	"context"
	"fmt"
	"sync"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
)

// laterCheckpointTimeout allows for a backup that lags.
const laterCheckpointTimeout = 10 * time.Minute

// newOpenHoldFact has only what the next record of a pending hold repeats, so that this record alone can cancel the fact.
// An updated amount is always the sum of the remaining and the captured one.
func newOpenHoldFact(cell *kaldenv1.AuditCell) fact {
	_, open := newCellFacts(cell)
	if open.kind, open.position = factOpenHold, 0; cell.UpdatedAmount == cell.RemainingAmount+cell.CapturedAmount {
		open.cell.updatedAmount = 0
	}
	return open
}

// deriveReplacedHold returns the version of a hold that leaf replaces, or nil.
func deriveReplacedHold(leaf *evidence.Leaf) *kaldenv1.AuditCell {
	change := leaf.GetHoldChange()
	if change == nil {
		return nil
	}
	replaced := &kaldenv1.AuditCell{
		RecordId: change.HoldID, ExpireTimestamp: change.ExpireTimestamp, TransferId: change.PreviousID, State: kaldenv1.Hold_PENDING,
		DebitAccountId: getHeldAccountID(leaf), RemainingAmount: change.Remaining + change.Released, CapturedAmount: change.Captured,
	}
	if leaf.Transfer.Capture != nil {
		replaced.CapturedAmount -= leaf.Transfer.Postings[0].Amount
	}
	return replaced
}

// addHoldRecord keeps sumOpenHolds at the holds that are pending after leaf. The order of the records does not matter.
func (s *factSums) addHoldRecord(leaf *evidence.Leaf, effects []evidence.Effect) {
	if cell, _ := deriveCell(leaf, effects); cell.GetState() == kaldenv1.Hold_PENDING {
		s.addFact(newOpenHoldFact(cell), 1)
	}
	if replaced := deriveReplacedHold(leaf); replaced != nil {
		s.addFact(newOpenHoldFact(replaced), -1)
	}
}

// readReplacedHolds returns the version at the snapshot of each hold that was pending then, and has changed before this call.
// The tables have only the latest version, so it reads the log after the snapshot.
func (a *auditor) readReplacedHolds(ctx context.Context, report *Report) ([]*kaldenv1.AuditCell, error) {
	callCtx, cancel := context.WithTimeout(ctx, laterCheckpointTimeout)
	defer cancel()
	signed, err := a.Client.GetCheckpoint(callCtx, &kaldenv1.GetCheckpointRequest{Wait: true})
	if err != nil {
		return nil, fmt.Errorf("get a checkpoint with the holds that have changed during the audit: %w", err)
	}
	options := a.Options
	options.SignedCheckpoint = []byte(signed.Checkpoint)
	later, err := newAuditor(options)
	if err != nil {
		return nil, err
	}
	type firstChange struct {
		commitTimestamp uint64
		replaced        *kaldenv1.AuditCell
	}
	var mutex sync.Mutex
	var laterReport Report
	changes := map[uint64]firstChange{}
	endIndex := max(later.checkpoint.TreeSize, a.checkpoint.TreeSize)
	err = later.readLog(ctx, a.checkpoint.TreeSize, endIndex, &laterReport, func(_ context.Context, page logreader.Page, report *Report) error {
		return visitRecords(page, report, func(leaf *evidence.Leaf, effects []evidence.Effect) error {
			if cell, _ := deriveCell(leaf, effects); cell.GetExpireTimestamp() != 0 && cell.RecordId <= a.checkpoint.Timestamp {
				mutex.Lock()
				defer mutex.Unlock()
				if first, isKnown := changes[cell.RecordId]; !isKnown || leaf.CommitTimestamp < first.commitTimestamp {
					changes[cell.RecordId] = firstChange{leaf.CommitTimestamp, deriveReplacedHold(leaf)}
				}
			}
			return nil
		})
	})
	report.addProblems(&laterReport)
	var holds []*kaldenv1.AuditCell
	for _, first := range changes {
		if first.replaced != nil {
			holds = append(holds, first.replaced)
		}
	}
	return holds, err
}

// sumCells adds the cells of scans, as they were at the snapshot, to stored.
func (a *auditor) sumCells(ctx context.Context, scans []*kaldenv1.AuditScanRequest, report *Report, stored *factSums) error {
	isChanged := map[uint64]bool{}
	err := scanSegments(ctx, a, scans, a.Client.ScanCells, (*kaldenv1.ScanCellsResponse).GetCells, func(_ int, cell *kaldenv1.AuditCell) {
		if cell.CommitTimestamp > a.checkpoint.Timestamp {
			if cell.ExpireTimestamp != 0 && cell.RecordId <= a.checkpoint.Timestamp {
				isChanged[cell.RecordId] = true
			}
			return
		}
		report.CellCount++
		if _, content := newCellFacts(cell); content.isPermanent() {
			stored.addFact(content, 1)
		} else {
			stored.addFact(newOpenHoldFact(cell), 1)
		}
	})
	if err != nil || len(isChanged) == 0 {
		return err
	}
	replacedHolds, err := a.readReplacedHolds(ctx, report)
	for _, replaced := range replacedHolds {
		if isChanged[replaced.RecordId] {
			stored.addFact(newOpenHoldFact(replaced), 1)
		}
	}
	return err
}
