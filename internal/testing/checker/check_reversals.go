package checker

import (
	"cmp"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

func (c *checker) planReversal(p *plan, operation Operation, timestamp uint64) {
	original := c.ledger.records[operation.TargetID]
	switch previous := original.findVersion(timestamp); {
	case previous == nil:
		p.reason = kaldenv1.Reason_TRANSFER_NOT_FOUND
	case original.isHold() || len(original.postings) == 0:
		p.reason = kaldenv1.Reason_NOT_REVERSIBLE
	default:
		planReversedPostings(p, operation, original, previous)
	}
}

// planReversedPostings sums the reversals and compares them with the original, where the ledger subtracts each from a remainder.
func planReversedPostings(p *plan, operation Operation, original *recordModel, previous *recordVersion) {
	reversal := evidence.Reversal{Amounts: operation.listAmounts(), Index: previous.reversalCount, PreviousID: previous.ReversedBy, HasValueDate: operation.HasValueDate}
	sums := make([]int64, len(original.postings))
	copy(sums, previous.reversedAmounts)
	var postings []Posting
	for index, posting := range original.postings {
		amount := posting.Amount - sums[index]
		if len(reversal.Amounts) > 0 {
			amount = reversal.Amounts[index]
		}
		if sums[index] += amount; sums[index] > posting.Amount {
			p.reason = kaldenv1.Reason_REVERSAL_EXCEEDS_AMOUNT
			return
		}
		if reversal.Remaining = append(reversal.Remaining, posting.Amount-sums[index]); amount > 0 {
			postings = append(postings, Posting{Debit: posting.Credit, Credit: posting.Debit, Amount: amount, Currency: posting.Currency})
		}
	}
	if len(postings) == 0 {
		p.reason = kaldenv1.Reason_ALREADY_REVERSED
		return
	}
	if reversal.Remaining.IsZero() {
		reversal.Remaining = nil
	}
	transfer := convertTransfer(formatPostings(postings), cmp.Or(operation.getValueDate(), original.valueDate), p.record.Transfer.Reference)
	transfer.Reverses, transfer.Force, transfer.Reversal = operation.TargetID, operation.IsForced, &reversal
	p.record.Transfer, p.target, p.changes = transfer, original, netPostings(postings, operation)
	p.version = recordVersion{Link: Link{ReversedDigest: hashAmounts(sums)}, reversedAmounts: sums, reversalCount: previous.reversalCount + 1}
}
