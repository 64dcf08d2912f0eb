package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

// storedTransfer is a record and its reversals.
type storedTransfer struct {
	// record is nil if none has committed.
	record          *evidence.Record
	commitTimestamp uint64
	// reversals is the zero value unless the record is reversible.
	reversals reversalState
}

func (t *storedTransfer) isReversible() bool {
	return t.record != nil && t.record.Type == evidence.TypeTransfer && t.record.Transfer.Reverses == 0
}

func readTransfer(client *txn.Client, transferID uint64, deadline time.Duration, done func(storedTransfer, error)) {
	readRecord(client, transferID, deadline, func(record *evidence.Record, commitTimestamp uint64, err error) {
		stored := storedTransfer{record: record, commitTimestamp: commitTimestamp}
		if err != nil || !stored.isReversible() {
			done(stored, err)
			return
		}
		readReversals(client, record, deadline, func(reversals reversalState, err error) {
			stored.reversals = reversals
			done(stored, err)
		})
	})
}

// listReversedAmounts returns nil if the record has no reversal.
func (t *storedTransfer) listReversedAmounts() (amounts []int64) {
	if t.reversals.count > 0 {
		for index, posting := range t.record.Transfer.Postings {
			amounts = append(amounts, posting.Amount-t.reversals.remaining[index])
		}
	}
	return amounts
}

// NewReverseTransferCall prepares a reversal by the client identity caller, who must be allowed request.Force.
// Without amounts it reverses all that remains, so the API applies RestrictToReplay unless request.AllRemaining is set.
func NewReverseTransferCall(caller string, request *kaldenv1.ReverseTransferRequest) Call[*kaldenv1.TransferResult] {
	err := cmp.Or(validateRequestKey(request.GetRequestKey()), validateRecordID("transfer_id", request.GetTransferId()), validateReference(request.GetReference()),
		validateReversalAmounts(request.GetAmounts(), request.GetAllRemaining()), validateValueDate(request.GetValueDate()), ValidateValueYear(request.GetValueDate()))
	if err != nil {
		return newInvalidCall(caller, request.GetRequestKey(), err)
	}
	requested := evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{
		Reverses: request.TransferId, Force: request.Force, Reference: request.Reference, ValueDate: request.ValueDate,
	}}
	setReversal(&requested.Transfer, evidence.Reversal{Amounts: slices.Clone(request.Amounts), HasValueDate: request.ValueDate != ""})
	return newRecordCall(caller, request.RequestKey, &requested, func(client *txn.Client, deadline time.Duration, done func(draft, error)) {
		readTransfer(client, requested.Transfer.Reverses, deadline, func(original storedTransfer, err error) {
			if err != nil {
				done(draft{}, err)
				return
			}
			done(draftReversal(requested, &original))
		})
	})
}

func validateReversalAmounts(amounts evidence.Amounts, isAllRemaining bool) error {
	if isAllRemaining && len(amounts) > 0 {
		return newFieldError("all_remaining=true excludes amounts, which has %d items", len(amounts))
	}
	if len(amounts) > MaxPostingCount {
		return newFieldError("amounts has %d items, expected one per posting and at most %d", len(amounts), MaxPostingCount)
	}
	if index := slices.IndexFunc(amounts, func(amount int64) bool { return amount < 0 }); index >= 0 {
		return newFieldError("amounts[%d]=%d must not be negative", index, amounts[index])
	}
	if len(amounts) > 0 && amounts.IsZero() {
		return newFieldError("amounts=%v must have a positive item; to reverse all that remains, set all_remaining instead", amounts)
	}
	return nil
}

func setReversal(transfer *evidence.Transfer, reversal evidence.Reversal) {
	if !reversal.IsZero() {
		transfer.Reversal = &reversal
	}
}

func draftReversal(record evidence.Record, original *storedTransfer) (draft, error) {
	transfer, remaining := &record.Transfer, original.reversals.remaining
	amounts, refusal := transfer.GetReversal().Amounts, &txn.Refusal{Subject: strconv.FormatUint(transfer.Reverses, 10)}
	switch {
	case original.record == nil:
		refusal.Reason = reasonTransferNotFound
	case !original.isReversible():
		refusal.Reason = reasonNotReversible
	case len(amounts) > 0 && len(amounts) != len(remaining):
		return draft{}, newFieldError("amounts has %d items, expected %d: one per posting of transfer_id=%d", len(amounts), len(remaining), transfer.Reverses)
	case len(amounts) == 0 && remaining.IsZero():
		refusal.Reason = reasonAlreadyReversed
	default:
		for index, amount := range amounts {
			if amount > remaining[index] {
				refusal.Reason = reasonReversalExceedsAmount
				refusal.Subject = fmt.Sprintf("amounts[%d]=%d > %d", index, amount, remaining[index])
				return draft{refusal: refusal}, nil
			}
		}
		original.completeReversal(transfer)
		return draft{record: &record, absenceBound: original.reversals.absenceBound}, nil
	}
	return draft{refusal: refusal}, nil
}

// completeReversal sets the fields of transfer that depend on t. None of its amounts may exceed what remains.
func (t *storedTransfer) completeReversal(transfer *evidence.Transfer) {
	reversal, remaining := transfer.GetReversal(), slices.Clone(t.reversals.remaining)
	for index, posting := range t.record.Transfer.Postings {
		if posting.Amount = remaining[index]; len(reversal.Amounts) > 0 {
			posting.Amount = reversal.Amounts[index]
		}
		if remaining[index] -= posting.Amount; posting.Amount > 0 {
			posting.DebitAccountID, posting.CreditAccountID = posting.CreditAccountID, posting.DebitAccountID
			transfer.Postings = append(transfer.Postings, posting)
		}
	}
	if reversal.Index, reversal.PreviousID = t.reversals.count, t.reversals.lastID; !remaining.IsZero() {
		reversal.Remaining = remaining
	}
	transfer.ValueDate = cmp.Or(transfer.ValueDate, t.record.Transfer.ValueDate)
	setReversal(transfer, reversal)
}

// NewGetTransferCall prepares the read of a transfer, a capture or a reversal.
func NewGetTransferCall(request *kaldenv1.GetTransferRequest) Call[*kaldenv1.Transfer] {
	transferID := request.GetTransferId()
	return &queryCall[storedTransfer, *kaldenv1.Transfer]{
		query: func(client *txn.Client, deadline time.Duration, done func(storedTransfer, error)) {
			readTransfer(client, transferID, deadline, done)
		},
		convert: func(stored storedTransfer, err error) (*kaldenv1.Transfer, error) {
			switch {
			case err != nil:
				return nil, convertError(err)
			case stored.record == nil:
				return nil, status.Errorf(codes.NotFound, "transfer_id=%d does not identify a committed transfer", transferID)
			case stored.record.Type != evidence.TypeTransfer:
				return nil, status.Errorf(codes.NotFound, "transfer_id=%d identifies a record of type %s, not a transfer", transferID, stored.record.Type)
			}
			return convertTransfer(&stored), nil
		},
	}
}

func convertTransfer(stored *storedTransfer) *kaldenv1.Transfer {
	body := &stored.record.Transfer
	transfer := &kaldenv1.Transfer{
		TransferId: stored.record.TransferID, Postings: convertPostings(body.Postings), Reference: body.Reference, ValueDate: body.ValueDate,
		CommitTimestamp: stored.commitTimestamp, CommitTime: FormatTimestamp(stored.commitTimestamp), Identity: stored.record.Caller,
		Reverses: body.Reverses, ReversedBy: stored.reversals.lastID, Force: body.Force, OriginalTime: body.OriginalTime,
		ExternalId: body.ExternalID, SourceId: body.SourceID, PreviousReversalId: body.GetReversal().PreviousID, ReversedAmounts: stored.listReversedAmounts(),
	}
	if body.Capture != nil {
		transfer.HoldId = body.Capture.HoldID
	}
	return transfer
}
