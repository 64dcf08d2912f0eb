package ledger

import (
	"errors"
	"fmt"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// NewNotAttemptedResult returns the result of a transfer that was turned away before it started.
func NewNotAttemptedResult(identity, requestKey string, reason kaldenv1.Reason, message string) *kaldenv1.TransferResult {
	return newRejection(identity, requestKey, kaldenv1.Outcome_NOT_ATTEMPTED, reason, message)
}

// newRejection takes a requestKey that has not passed validation. Invalid UTF-8 in it would make
// the whole response, with the other results of its batch, undecodable. So would its length; a key
// that is cut is still too long to be valid.
func newRejection(identity, requestKey string, outcome kaldenv1.Outcome, reason kaldenv1.Reason, message string) *kaldenv1.TransferResult {
	return &kaldenv1.TransferResult{Identity: identity, RequestKey: strings.ToValidUTF8(requestKey[:min(len(requestKey), maxQuotedLength)], "?"), Outcome: outcome, Reason: reason, Message: message}
}

// convertResult derives a final result only from stored fields, so that a replay, a lookup and a
// cancellation all repeat the original reason and message.
func convertResult(identity, requestKey string, source *txn.Result) *kaldenv1.TransferResult {
	result := &kaldenv1.TransferResult{Identity: identity, RequestKey: requestKey}
	switch source.Outcome {
	case txn.OutcomeCommitted:
		result.Outcome, result.TransferId, result.CommitTimestamp = kaldenv1.Outcome_COMMITTED, source.StartTimestamp, source.Timestamp
		result.IsFinal, result.CommitTime = true, FormatTimestamp(source.Timestamp)
	case txn.OutcomeRefused:
		result.Outcome, result.IsFinal = kaldenv1.Outcome_REFUSED, true
		result.Reason, result.Message = describeRefusal(source.Reason, source.AccountID)
	case txn.OutcomeCancelled:
		result.Outcome, result.IsFinal = kaldenv1.Outcome_CANCELLED, true
		result.Message = "the request key was cancelled and can never commit"
	case txn.OutcomeKeyReused:
		result.Outcome, result.Reason = kaldenv1.Outcome_INVALID, kaldenv1.Reason_REQUEST_KEY_REUSED
		if source.OriginalOutcome == txn.OutcomeCommitted {
			result.OriginalOutcome, result.OriginalTransferId = kaldenv1.Outcome_COMMITTED, source.StartTimestamp
			result.Message = fmt.Sprintf("request_key=%q has already committed, as transfer_id=%d, with a different request body", requestKey, source.StartTimestamp)
		} else {
			result.OriginalOutcome = kaldenv1.Outcome_REFUSED
			result.Message = fmt.Sprintf("request_key=%q was refused with a different request body, and can never commit", requestKey)
		}
	case txn.OutcomeNotAttempted:
		result.Outcome, result.Reason = kaldenv1.Outcome_NOT_ATTEMPTED, classifyFailure(source.Err)
		result.Message = fmt.Sprintf("%v; another call with the request key may have committed: retry with the same request key", source.Err)
	case txn.OutcomeUnknown:
		result.Outcome, result.Reason = kaldenv1.Outcome_UNKNOWN, classifyFailure(source.Err)
		result.Message = fmt.Sprintf("%v; the request may have committed: retry with the same request key, look it up or cancel it", source.Err)
	case txn.OutcomePending:
		result.Outcome = kaldenv1.Outcome_PENDING
		result.Message = "an attempt holds the request key, and may still commit: look it up again, or cancel it"
	case txn.OutcomeNotFound:
		result.Outcome = kaldenv1.Outcome_NOT_FOUND
		result.Message = fmt.Sprintf("identity=%q has no outcome for request_key=%q. Keys are case-sensitive, and each identity has its own. "+
			"A request in flight may still commit, so only a retry or a cancellation of the key proves that no money moved", identity, requestKey)
	default:
		panic(fmt.Sprintf("request_key=%q has undefined outcome=%d", requestKey, source.Outcome))
	}
	return result
}

// The reasons that calls establish by their own reads. The values are stored, with the ID in place of an account's.
const (
	reasonHoldNotFound = txn.FirstCallerReason + iota
	reasonHoldCaptured
	reasonHoldVoided
	reasonHoldExpired
	reasonTransferNotFound
	reasonAlreadyReversed
	reasonNotReversible
	// The subjects of these two compare the requested amount with its bound.
	reasonReversalExceedsAmount
	reasonAmountAlreadyCaptured
)

func describeRefusal(reason txn.Reason, accountID string) (kaldenv1.Reason, string) {
	account := `account "` + accountID + `"`
	switch reason {
	case txn.ReasonAccountNotFound:
		return kaldenv1.Reason_ACCOUNT_NOT_FOUND, account + " does not exist"
	case txn.ReasonGuardMismatch:
		return kaldenv1.Reason_CURRENCY_MISMATCH, "the currency of a posting differs from the currency of " + account
	case txn.ReasonBelowMinimum:
		return kaldenv1.Reason_INSUFFICIENT_FUNDS, account + " has insufficient funds"
	case txn.ReasonOverflow:
		return kaldenv1.Reason_BALANCE_OVERFLOW, "the balance or the net amount of " + account + " would overflow 64 bits"
	case txn.ReasonAccountClosed:
		return kaldenv1.Reason_ACCOUNT_CLOSED, account + " is closed"
	case txn.ReasonAccountFrozen:
		return kaldenv1.Reason_ACCOUNT_FROZEN, account + " is frozen"
	case txn.ReasonAccountNotEmpty:
		return kaldenv1.Reason_ACCOUNT_NOT_EMPTY, account + " has a balance or a pending hold"
	case txn.ReasonBlockedClosing:
		return kaldenv1.Reason_ACCOUNT_NOT_EMPTY, account + " cannot close with a blocked amount: set blocked_amount=0 once the order has ended"
	case txn.ReasonBlockedOverdraft:
		return kaldenv1.Reason_BLOCKED_AMOUNT_WITH_OVERDRAFT, account + " would have both a blocked amount and an overdraft that can spend it, so nothing has changed: " +
			"with a new request key, set overdraft_limit=0 together with the blocked amount, or grant the limit once blocked_amount is 0"
	case txn.ReasonOutOfOrder:
		return kaldenv1.Reason_IMPORT_OUT_OF_ORDER, account + " has an entry with a later original_time, or with none"
	case reasonHoldNotFound:
		return kaldenv1.Reason_HOLD_NOT_FOUND, "hold_id=" + accountID + " does not identify a committed hold"
	case reasonHoldCaptured:
		return kaldenv1.Reason_HOLD_CAPTURED, "hold_id=" + accountID + " has had its final capture"
	case reasonHoldVoided:
		return kaldenv1.Reason_HOLD_VOIDED, "hold_id=" + accountID + " was voided"
	case reasonHoldExpired:
		return kaldenv1.Reason_HOLD_EXPIRED, "hold_id=" + accountID + " has expired"
	case reasonTransferNotFound:
		return kaldenv1.Reason_TRANSFER_NOT_FOUND, "transfer_id=" + accountID + " does not identify a committed transfer"
	case reasonAlreadyReversed:
		return kaldenv1.Reason_ALREADY_REVERSED, "transfer_id=" + accountID + " is already reversed"
	case reasonNotReversible:
		return kaldenv1.Reason_NOT_REVERSIBLE, "transfer_id=" + accountID + " identifies a reversal, or a record that has moved no money"
	case reasonReversalExceedsAmount:
		return kaldenv1.Reason_REVERSAL_EXCEEDS_AMOUNT, "the reversal exceeds what remains of a posting: " + accountID
	case reasonAmountAlreadyCaptured:
		return kaldenv1.Reason_AMOUNT_ALREADY_CAPTURED, "the new total must exceed the captures of the hold, but " + accountID + ": void the hold to release its remainder"
	default:
		// A newer gateway can store a reason that this one does not define.
		return kaldenv1.Reason_REASON_UNSPECIFIED, fmt.Sprintf("%s caused a refusal with stored reason=%d", account, reason)
	}
}

func classifyFailure(err error) kaldenv1.Reason {
	if errors.Is(err, protocol.ErrDeadlineExceeded) {
		return kaldenv1.Reason_DEADLINE_EXCEEDED
	}
	return kaldenv1.Reason_UNAVAILABLE
}
