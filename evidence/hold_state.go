package evidence

import (
	"cmp"
	"fmt"
)

// GetHoldChange returns the hold change of a capture, a void, an expiry or a hold update, and otherwise nil.
func (r *Record) GetHoldChange() *HoldChange {
	switch {
	case r.Release != nil:
		return &r.Release.HoldChange
	case r.HoldUpdate != nil:
		return &r.HoldUpdate.HoldChange
	case r.Transfer.Capture != nil:
		return &r.Transfer.Capture.HoldChange
	}
	return nil
}

// HoldState is a hold after a prefix of the log.
type HoldState struct {
	// Hold.Amount follows the updates.
	Hold
	ID uint64
	// LastID is the transfer ID of the hold's newest record.
	LastID uint64
	// Remaining is zero once the hold is captured, voided or expired.
	Remaining, Captured int64
	// UpdatedAmount is zero until the first update, and then Hold.Amount.
	UpdatedAmount int64
}

// NewHoldState returns the hold that a record of TypeHold creates.
func NewHoldState(record *Record) *HoldState {
	return &HoldState{Hold: *record.Hold, ID: record.TransferID, LastID: record.TransferID, Remaining: record.Hold.Amount}
}

// ApplyRecord advances the hold by its next record in commit order, which must have a hold change.
// If that breaks rule 11 of docs/reference/evidence-format.md, it returns an error and leaves the hold unchanged.
func (h *HoldState) ApplyRecord(record *Record) error {
	expected := HoldChange{
		HoldID: h.ID, ExpireTimestamp: h.GetExpireTimestamp(h.ID), PreviousID: h.LastID, Released: h.Remaining, Captured: h.Captured, UpdatedAmount: h.UpdatedAmount,
	}
	var err error
	switch {
	case h.Remaining == 0:
		return fmt.Errorf("hold %d was already closed by transfer %d", h.ID, h.LastID)
	case (record.Type == TypeExpiry) != (record.TransferID >= expected.ExpireTimestamp):
		return fmt.Errorf("hold %d expires at timestamp %d, so it admits no %s with this transfer ID", h.ID, expected.ExpireTimestamp, record.Type)
	case record.HoldUpdate != nil:
		update := record.HoldUpdate
		expected.UpdatedAmount, expected.Remaining = update.UpdatedAmount, update.UpdatedAmount-h.Captured
		expected.Released, err = h.Remaining-expected.Remaining, h.checkDebitAccount(update.DebitAccountID)
	case record.Release == nil:
		err = h.computeCapture(&record.Transfer, &expected)
	default:
		err = h.checkDebitAccount(record.Release.DebitAccountID)
	}
	if actual := *record.GetHoldChange(); err != nil || actual != expected {
		return cmp.Or(err, fmt.Errorf("it changes hold %d by %+v, expected %+v", h.ID, actual, expected))
	}
	h.LastID, h.Remaining, h.Captured = record.TransferID, expected.Remaining, expected.Captured
	h.UpdatedAmount, h.Amount = expected.UpdatedAmount, cmp.Or(expected.UpdatedAmount, h.Amount)
	return nil
}

func (h *HoldState) checkDebitAccount(accountID string) error {
	if accountID != h.DebitAccountID {
		return fmt.Errorf("hold %d debits account %q, not %q", h.ID, h.DebitAccountID, accountID)
	}
	return nil
}

// computeCapture changes expected from a release of the remainder to the change that transfer must have.
func (h *HoldState) computeCapture(transfer *Transfer, expected *HoldChange) error {
	posting, amount := h.Posting, transfer.Postings[0].Amount
	if posting.Amount = h.Remaining; !transfer.Capture.IsRemainder {
		posting.Amount = amount
	}
	if transfer.Postings[0] != posting || transfer.Reference != h.Reference || transfer.ExternalID != h.ExternalID {
		return fmt.Errorf("a capture of hold %d must have the posting %+v and reference %q, with external_id=%q", h.ID, posting, h.Reference, h.ExternalID)
	}
	if amount < h.Remaining && !transfer.Capture.IsFinal {
		expected.Released, expected.Remaining = amount, h.Remaining-amount
	}
	expected.Captured += amount // No decoded change equals a sum that has overflowed.
	return nil
}
