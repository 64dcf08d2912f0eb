package checker

import (
	"time"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// OperationKind selects the request of a Body.
type OperationKind uint8

// Kinds of operations. Only a transfer and a hold have postings.
const (
	KindTransfer OperationKind = iota
	KindHold
	KindCapture
	KindVoid
	KindReversal
	KindUpdate
	KindHoldUpdate
)

// Operation holds the fields of a request that a plain transfer lacks.
type Operation struct {
	// TargetID is the hold of a capture, a void or a hold update, or the transfer of a reversal.
	TargetID uint64
	// Amount is that of a capture or a hold update, or the overdraft limit of an account update, if HasAmount.
	Amount int64
	// Blocked is the blocked amount of an account update, if HasBlocked.
	Blocked int64
	// The first AmountCount of Amounts are those of a reversal.
	Amounts                  [2]int64
	AmountCount              uint8
	HasBlocked, HasValueDate bool
	// Seconds is the timeout of a hold or, unless it is zero, the original time of a transfer.
	Seconds                      uint32
	Account                      uint32
	Status                       kaldenv1.Account_Status
	Kind                         OperationKind
	HasAmount, IsForced, IsFinal bool
}

// LinkCall is a GetHold or GetTransfer call.
type LinkCall struct {
	Call
	ID     uint64
	IsHold bool
	Link
}

// Link is what can change of a hold or a transfer.
type Link struct {
	State                          kaldenv1.Hold_State
	Amount, Captured               int64
	ReversedBy, PreviousReversalID uint64
	// ReversedDigest is the result of hashAmounts.
	ReversedDigest uint64
}

func (h *History) getOperation(body Body) Operation {
	if body.OperationNumber == 0 {
		return Operation{}
	}
	return *h.Operations.GetRow(body.OperationNumber - 1)
}

func (o *Operation) getAmount() *int64 {
	if !o.HasAmount {
		return nil
	}
	return new(o.Amount)
}

func (o *Operation) listAmounts() []int64 { return o.Amounts[:o.AmountCount] }

// buildUpdate gives reference only to an update with a blocked amount.
func (o *Operation) buildUpdate(reference string) *evidence.AccountUpdate {
	update := &evidence.AccountUpdate{AccountID: formatAccountID(o.Account), Status: evidence.AccountStatus(o.Status), OverdraftLimit: o.getAmount()}
	if o.HasBlocked {
		update.BlockedAmount, update.Reference = new(o.Blocked), reference
	}
	return update
}

// getValueDate returns the one that a reversal names.
func (o *Operation) getValueDate() string {
	if !o.HasValueDate {
		return ""
	}
	return "2027-02-28"
}

func hashAmounts(amounts []int64) (digest uint64) {
	for _, amount := range amounts {
		digest = addDetails(digest, uint64(amount)+1)
	}
	return digest
}

func (o *Operation) formatOriginalTime() string {
	if o.Seconds == 0 {
		return ""
	}
	return formatTimestamp(uint64(o.Seconds) * uint64(time.Second))
}

func formatTimestamp(timestamp uint64) string {
	return time.Unix(0, int64(timestamp)).UTC().Format("2006-01-02T15:04:05.000000000Z")
}

func (h *History) buildOperationRequest(key uint32, body Body) proto.Message {
	transfer, operation := h.buildRequest(key, body), h.getOperation(body)
	switch requestKey := transfer.RequestKey; operation.Kind {
	case KindHold:
		posting := transfer.Postings[0]
		return &kaldenv1.CreateHoldRequest{
			RequestKey: requestKey, DebitAccountId: posting.DebitAccountId, CreditAccountId: posting.CreditAccountId, Amount: posting.Amount,
			Currency: posting.Currency, TimeoutSeconds: operation.Seconds, Reference: transfer.Reference, ExternalId: transfer.ExternalId,
		}
	case KindCapture:
		return &kaldenv1.CaptureHoldRequest{RequestKey: requestKey, HoldId: operation.TargetID, Amount: operation.getAmount(), FinalCapture: new(operation.IsFinal)}
	case KindHoldUpdate:
		return &kaldenv1.UpdateHoldRequest{RequestKey: requestKey, HoldId: operation.TargetID, Amount: operation.Amount}
	case KindVoid:
		return &kaldenv1.VoidHoldRequest{RequestKey: requestKey, HoldId: operation.TargetID}
	case KindReversal:
		return &kaldenv1.ReverseTransferRequest{
			RequestKey: requestKey, TransferId: operation.TargetID, Force: operation.IsForced, Reference: transfer.Reference,
			Amounts: operation.listAmounts(), AllRemaining: len(operation.listAmounts()) == 0, ValueDate: operation.getValueDate(),
		}
	case KindUpdate:
		update := operation.buildUpdate(transfer.Reference)
		return &kaldenv1.UpdateAccountRequest{
			RequestKey: requestKey, Id: update.AccountID, OverdraftLimit: update.OverdraftLimit, Status: operation.Status, BlockedAmount: update.BlockedAmount, Reference: update.Reference,
		}
	default:
		transfer.Force, transfer.OriginalTime = operation.IsForced, operation.formatOriginalTime()
		return transfer
	}
}

func (h *History) computeDigest(key uint32) [evidence.DigestSize]byte {
	return evidence.ComputeRequestDigest(h.Callers[h.getCallerIndex(key)], h.formatRequestKey(key))
}

func (r *recorder) readHold(holdID uint64, done func(LinkCall)) {
	sendRequest(r, 0, &kaldenv1.GetHoldRequest{HoldId: holdID}, func(call Call, response *kaldenv1.Hold) {
		if expireTimestamp := holdID + uint64(response.GetTimeoutSeconds())*uint64(time.Second); response != nil && response.ExpireTime != formatTimestamp(expireTimestamp) {
			r.addMalformed("the read of hold_id=%d returned {%v}", holdID, response)
		}
		row := LinkCall{Call: call, ID: holdID, IsHold: true, Link: Link{State: response.GetState(), Amount: response.GetAmount(), Captured: response.GetCapturedAmount()}}
		r.history.LinkCalls.Append(row)
		done(row)
	})
}

func (r *recorder) readTransfer(transferID uint64, done func(LinkCall)) {
	sendRequest(r, 0, &kaldenv1.GetTransferRequest{TransferId: transferID}, func(call Call, response *kaldenv1.Transfer) {
		row := LinkCall{Call: call, ID: transferID, Link: Link{
			ReversedBy: response.GetReversedBy(), PreviousReversalID: response.GetPreviousReversalId(), ReversedDigest: hashAmounts(response.GetReversedAmounts()),
		}}
		r.history.LinkCalls.Append(row)
		done(row)
	})
}
