package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// A cell, the row of a hold or of a reversal, has only its latest version. Each record adds a
// factCellVersion and cancels its predecessor's, which leaves the one that must be stored. A record does not show
// whether it is the last of a pending hold, so scanCells runs first and notes those versions in auditor.cells.

// laterVersion stands in auditor.cells for any version that committed after the snapshot.
const laterVersion = 0

// cellFact is the part of a fact that only cells have.
type cellFact struct {
	recordID, expireTimestamp, reversalIndex uint64
	state                                    kaldenv1.Hold_State
	capturedAmount, updatedAmount            int64
	// remainingAmounts is empty unless a reversal has left some.
	remainingAmounts string
}

func newCellFacts(cell *kaldenv1.AuditCell) (version, content fact) {
	version = fact{kind: factCellVersion, cell: cellFact{recordID: cell.RecordId, expireTimestamp: cell.ExpireTimestamp, reversalIndex: cell.ReversalIndex}, transferID: cell.TransferId}
	content = version
	content.kind, content.position, content.accountID, content.amount = factCellContent, cell.CommitTimestamp, cell.DebitAccountId, cell.RemainingAmount
	content.cell.state, content.cell.capturedAmount, content.cell.updatedAmount = cell.State, cell.CapturedAmount, cell.UpdatedAmount
	if len(cell.RemainingAmounts) > 0 {
		content.cell.remainingAmounts = fmt.Sprint(cell.RemainingAmounts)
	}
	return version, content
}

func (f fact) describeCell() string {
	subject := "hold"
	if f.cell.expireTimestamp == 0 {
		subject = "the reversal of transfer"
	}
	if f.cell.reversalIndex != 0 {
		subject = fmt.Sprintf("the reversal with index=%d of transfer", f.cell.reversalIndex)
	}
	if f.kind == factCellVersion {
		return fmt.Sprintf("%s %d: the newest record transfer_id=%d", subject, f.cell.recordID, f.transferID)
	}
	text := fmt.Sprintf("%s %d: state=%s remaining_amount=%d captured_amount=%d debit_account_id=%q of transfer_id=%d commit_timestamp=%d",
		subject, f.cell.recordID, f.cell.state, f.amount, f.cell.capturedAmount, f.accountID, f.transferID, f.position)
	if f.cell.updatedAmount != 0 {
		text += fmt.Sprintf(" with updated_amount=%d", f.cell.updatedAmount)
	}
	if f.cell.remainingAmounts != "" {
		text += " with remaining_amounts=" + f.cell.remainingAmounts
	}
	return text
}

// getCellPosition distinguishes the cells of one record: a hold has one, and a transfer has one per reversal.
func getCellPosition(cell *kaldenv1.AuditCell) uint64 {
	return cmp.Or(cell.ExpireTimestamp, cell.ReversalIndex)
}

func getCellKey(cell *kaldenv1.AuditCell) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), cell.RecordId), getCellPosition(cell))
}

func (a *auditor) scanCells(ctx context.Context, report *Report, visit func(fact, int)) error {
	var writeErr error
	err := scanSegments(ctx, a, a.listWholeScans(), a.Client.ScanCells, (*kaldenv1.ScanCellsResponse).GetCells, func(_ int, cell *kaldenv1.AuditCell) {
		notedVersion := uint64(laterVersion)
		if cell.CommitTimestamp <= a.checkpoint.Timestamp {
			report.CellCount++
			version, content := newCellFacts(cell)
			visit(version, storedWeight)
			visit(content, storedWeight)
			if notedVersion = cell.TransferId; cell.State != kaldenv1.Hold_PENDING {
				return
			}
		}
		writeErr = cmp.Or(writeErr, a.cells.Set(getCellKey(cell), binary.BigEndian.AppendUint64(nil, notedVersion), pebble.NoSync))
	})
	return cmp.Or(err, writeErr)
}

// deriveCell returns the cell that leaf writes, or nil, and the transfer ID of the version that it replaces, or 0.
func deriveCell(leaf *evidence.Leaf, effects []evidence.Effect) (cell *kaldenv1.AuditCell, previousID uint64) {
	switch change := leaf.GetHoldChange(); {
	case leaf.Hold != nil:
		cell = &kaldenv1.AuditCell{RecordId: leaf.TransferID, ExpireTimestamp: leaf.Hold.GetExpireTimestamp(leaf.TransferID), RemainingAmount: leaf.Hold.Amount}
	case change != nil:
		cell = &kaldenv1.AuditCell{RecordId: change.HoldID, ExpireTimestamp: change.ExpireTimestamp, RemainingAmount: change.Remaining, CapturedAmount: change.Captured}
		cell.State, cell.UpdatedAmount, previousID = finalStates[leaf.Type], change.UpdatedAmount, change.PreviousID
	case leaf.Transfer.Reverses != 0:
		reversal := leaf.Transfer.GetReversal()
		cell = &kaldenv1.AuditCell{RecordId: leaf.Transfer.Reverses, ReversalIndex: reversal.Index, RemainingAmounts: reversal.Remaining}
	default:
		return nil, 0
	}
	if cell.TransferId, cell.CommitTimestamp = leaf.TransferID, leaf.CommitTimestamp; cell.RemainingAmount > 0 {
		cell.State, cell.DebitAccountId = kaldenv1.Hold_PENDING, effects[0].AccountID
	}
	return cell, previousID
}

var finalStates = map[evidence.RecordType]kaldenv1.Hold_State{
	evidence.TypeTransfer: kaldenv1.Hold_CAPTURED, evidence.TypeVoid: kaldenv1.Hold_VOIDED, evidence.TypeExpiry: kaldenv1.Hold_EXPIRED,
}

// visitCell takes the results of deriveCell.
func (a *auditor) visitCell(cell *kaldenv1.AuditCell, previousID uint64, visit func(fact, int)) error {
	version, content := newCellFacts(cell)
	isLatest := cell.State != kaldenv1.Hold_PENDING
	// No version can follow a final one, so that is expected whatever has been noted.
	if !isLatest {
		switch value, closer, err := a.cells.Get(getCellKey(cell)); {
		case err == nil:
			defer closer.Close()
			if binary.BigEndian.Uint64(value) == laterVersion {
				return nil
			}
			isLatest = binary.BigEndian.Uint64(value) == cell.TransferId
		case !errors.Is(err, pebble.ErrNotFound):
			return err
		}
	}
	if visit(version, expectedWeight); isLatest {
		visit(content, expectedWeight)
	}
	if version.transferID = previousID; previousID != 0 {
		visit(version, -expectedWeight)
	}
	return nil
}
