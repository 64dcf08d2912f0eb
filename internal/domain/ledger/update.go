package ledger

import (
	"cmp"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// NewUpdateAccountCall prepares a change of an account's overdraft limit, status or blocked amount by the client identity caller.
func NewUpdateAccountCall(caller string, request *kaldenv1.UpdateAccountRequest) Call[*kaldenv1.TransferResult] {
	err := cmp.Or(validateRequestKey(request.GetRequestKey()), ValidateAccountID("id", request.GetId()), validateOverdraftLimit(request.GetOverdraftLimit()),
		validateReference(request.GetReference()))
	switch {
	case err != nil:
	case request.Status < kaldenv1.Account_STATUS_UNSPECIFIED || request.Status > kaldenv1.Account_CLOSED:
		err = newFieldError("status=%d must be OPEN, DEBITS_FROZEN, FROZEN or CLOSED", request.Status)
	case request.Status == kaldenv1.Account_STATUS_UNSPECIFIED && request.OverdraftLimit == nil && request.BlockedAmount == nil:
		err = newFieldError("status and overdraft_limit are both omitted, and so is blocked_amount: expected at least one")
	case request.GetBlockedAmount() < 0:
		err = newFieldError("blocked_amount=%d must not be negative", *request.BlockedAmount)
	}
	if err != nil {
		return newInvalidCall(caller, request.GetRequestKey(), err)
	}
	update := &evidence.AccountUpdate{AccountID: request.Id, Status: evidence.AccountStatus(request.Status), Reference: request.Reference}
	if request.BlockedAmount != nil {
		update.BlockedAmount = new(*request.BlockedAmount)
	}
	if request.OverdraftLimit != nil {
		update.OverdraftLimit = new(*request.OverdraftLimit)
	}
	return newCompleteRecordCall(caller, request.RequestKey, &evidence.Record{Type: evidence.TypeAccountUpdate, Update: update})
}
