package ledger

import (
	"cmp"
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// NewUpdateHoldCall prepares a change of a hold's total amount by the client identity caller.
func NewUpdateHoldCall(caller string, request *kaldenv1.UpdateHoldRequest) Call[*kaldenv1.TransferResult] {
	amount, err := request.GetAmount(), cmp.Or(validateRequestKey(request.GetRequestKey()), validateRecordID("hold_id", request.GetHoldId()))
	if err == nil && amount <= 0 {
		err = newFieldError("amount=%d must be positive: it is the new total, and a void releases the whole hold", amount)
	}
	if err != nil {
		return newInvalidCall(caller, request.GetRequestKey(), err)
	}
	requested := (&storedHold{id: keyspace.CellID{RecordID: request.HoldId}}).newUpdate(amount)
	return newRecordCall(caller, request.RequestKey, requested, newHoldDrafter(request.HoldId, false, func(hold *storedHold) draft {
		if amount <= hold.Captured {
			return draft{refusal: &txn.Refusal{Reason: reasonAmountAlreadyCaptured, Subject: fmt.Sprintf("amount=%d <= %d", amount, hold.Captured)}}
		}
		return draft{record: hold.newUpdate(amount)}
	}))
}

func (h *storedHold) newUpdate(amount int64) *evidence.Record {
	change := h.newChange(0, false)
	change.UpdatedAmount, change.Remaining = amount, amount-h.Captured
	change.Released = h.Remaining - change.Remaining
	return &evidence.Record{Type: evidence.TypeHoldUpdate, HoldUpdate: &evidence.HoldUpdate{HoldChange: change, DebitAccountID: h.DebitAccountID}}
}
