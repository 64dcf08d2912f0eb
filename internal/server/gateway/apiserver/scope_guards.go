package apiserver

import (
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/config"
)

// holdOperation is any operation on an existing hold.
type holdOperation interface {
	kaldenv1.Operation
	GetHoldId() uint64
}

// findRecordGuard returns the guard that credential needs for the record that request names, or nil. A missing record
// gets the same error as one of other accounts, so the error does not reveal which IDs exist.
func findRecordGuard(credential *config.Credential, request any) *ledger.Guard {
	newGuard := func(isRequired bool, recordID uint64, isPermitted func(*evidence.Record) bool, format string) *ledger.Guard {
		if !isRequired {
			return nil
		}
		return &ledger.Guard{
			RecordID: recordID, IsPermitted: isPermitted, IsVisible: credential.CanReadRefusal,
			NewDenial: func() error { return newScopeDenial(credential, fmt.Errorf(format, recordID)) },
		}
	}
	switch request := request.(type) {
	case holdOperation:
		return newGuard(credential.IsLimited(), request.GetHoldId(), credential.CanChangeHold,
			"hold_id=%d identifies no hold within its debit_prefixes and credit_prefixes")
	case *kaldenv1.ReverseTransferRequest:
		return newGuard(credential.IsLimited(), request.GetTransferId(), credential.CanReverse,
			"transfer_id=%d identifies no transfer whose inverse is within its debit_prefixes and credit_prefixes")
	case *kaldenv1.GetHoldRequest:
		return newGuard(credential.LimitsReads(), request.GetHoldId(), credential.CanReadRecord, "hold_id=%d identifies no hold within its read_prefixes")
	case *kaldenv1.GetTransferRequest, *kaldenv1.GetEvidenceRequest, *kaldenv1.GetReceiptRequest:
		transferID := request.(interface{ GetTransferId() uint64 }).GetTransferId()
		guard := newGuard(credential.LimitsReads(), transferID, credential.CanReadRecord, "transfer_id=%d identifies no record within its read_prefixes")
		if _, omitsRecord := request.(*kaldenv1.GetTransferRequest); guard != nil && !omitsRecord {
			guard.FindLinkedID = findRevealedTransfer
		}
		return guard
	}
	return nil
}

// findRevealedTransfer returns the transfer that record reverses, if record lists amounts of postings that it does not have itself.
func findRevealedTransfer(record *evidence.Record) uint64 {
	if reversal := record.Transfer.GetReversal(); max(len(reversal.Amounts), len(reversal.Remaining)) > len(record.Transfer.Postings) {
		return record.Transfer.Reverses
	}
	return 0
}

// applyScope limits the call that i has prepared for request to the prefixes of credential.
func (i *item) applyScope(credential *config.Credential, request any) {
	if !credential.IsLimited() || i.call == nil {
		return
	}
	switch request.(type) {
	case *kaldenv1.GetRequestRequest, *kaldenv1.CancelRequestRequest:
		ledger.RedactRefusal(i.call.(ledger.Call[*kaldenv1.TransferResult]), credential.CanReadRefusal)
	}
	guard := findRecordGuard(credential, request)
	if guard == nil {
		return
	}
	switch call := i.call.(type) {
	case ledger.Call[*kaldenv1.TransferResult]:
		i.call = ledger.GuardOperation(credential.Identity, i.requestKey, call, *guard)
	case ledger.Call[*kaldenv1.Hold]:
		i.call = ledger.GuardRead(call, *guard)
	case ledger.Call[*kaldenv1.Transfer]:
		i.call = ledger.GuardRead(call, *guard)
	case ledger.Call[*kaldenv1.TransferEvidence]:
		i.call = ledger.GuardRead(call, *guard)
	default:
		i.call, i.err = nil, newScopeDenial(credential, errNoScopeRule)
	}
}
