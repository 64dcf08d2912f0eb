package ledger

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

type openingCall struct {
	writeCall
	body evidence.Opening
	put  txn.Put
	// isClosed reports that the call repeats the opening of an account that has been closed since.
	isClosed bool
	// isOutdated reports that it repeats the opening of an account whose status or terms have changed since.
	isOutdated bool
}

// NewPut returns the write that creates the account of opening.
func NewPut(opening *evidence.Opening) txn.Put {
	put := txn.Put{AccountID: opening.AccountID, Guard: opening.Currency, Minimum: -opening.OverdraftLimit}
	if opening.AllowNegative {
		put.Minimum = math.MinInt64
	}
	return put
}

// NewOpenAccountCall prepares an account opening by the client identity caller. The request row
// is derived from the account ID alone, so a repetition by any caller gets the original response until the account is closed.
func NewOpenAccountCall(caller string, request *kaldenv1.OpenAccountRequest) Call[*kaldenv1.Account] {
	if request.GetOriginalTime() != "" {
		return &rejectedCall[*kaldenv1.Account]{err: newFieldError("original_time=%s requires a role that this call does not have", quoteValue(request.OriginalTime))}
	}
	return NewPrivilegedOpenAccountCall(caller, request)
}

// ValidateOpening returns an InvalidArgument error that names the first malformed field, other than original_time.
func ValidateOpening(request *kaldenv1.OpenAccountRequest) error {
	err := cmp.Or(ValidateAccountID("id", request.GetId()), validateCurrency(request.GetCurrency()), validateOverdraftLimit(request.GetOverdraftLimit()))
	if err == nil && request.OwnerId != "" {
		err = ValidateAccountID("owner_id", request.OwnerId)
	}
	if err == nil && request.AllowNegative && request.OverdraftLimit != 0 {
		return newFieldError("overdraft_limit=%d must be 0 with allow_negative", request.OverdraftLimit)
	}
	return err
}

// NewPrivilegedOpenAccountCall is NewOpenAccountCall for a caller who is allowed request.OriginalTime.
func NewPrivilegedOpenAccountCall(caller string, request *kaldenv1.OpenAccountRequest) Call[*kaldenv1.Account] {
	originalTime, err := NormalizeOriginalTime(request.GetOriginalTime())
	if err = cmp.Or(ValidateOpening(request), err); err != nil {
		return &rejectedCall[*kaldenv1.Account]{err: err}
	}
	call := &openingCall{body: evidence.Opening{
		AccountID: request.Id, Currency: request.Currency, AllowNegative: request.AllowNegative, OverdraftLimit: request.OverdraftLimit, OriginalTime: originalTime,
		OwnerID: request.OwnerId,
	}}
	call.put = NewPut(&call.body)
	call.transaction.Put = &call.put
	call.prepareTransaction(call, caller, evidence.ComputeOpeningDigest(request.Id), ComputeOpeningFingerprint(&call.body))
	return call
}

// AppendEvidence implements txn.Handler.
func (c *openingCall) AppendEvidence(buffer []byte, startTimestamp uint64) []byte {
	header := c.newHeader(startTimestamp)
	return evidence.AppendOpening(buffer, &header, &c.body)
}

// Start implements Call.
func (c *openingCall) Start(ledger *Ledger, deadline time.Duration, done func()) {
	c.startWithDates(ledger, c.body.OriginalTime, "", deadline, func() {
		if c.result.Outcome == txn.OutcomeCommitted && c.result.IsReplayed {
			c.readAccountStatus(ledger, deadline, done)
		} else {
			done()
		}
	})
}

// readAccountStatus sets isClosed and isOutdated at a fresh timestamp. If the read fails, so does the call.
func (c *openingCall) readAccountStatus(ledger *Ledger, deadline time.Duration, done func()) {
	ledger.transactions.ReadAccounts([]string{c.body.AccountID}, 0, deadline, func(snapshot txn.Snapshot, err error) {
		if err != nil {
			c.result = txn.Result{Outcome: txn.OutcomeUnknown, Err: err}
		} else {
			present := convertAccount(&snapshot.Accounts[0], snapshot.Timestamp)
			c.isClosed = present.Status == kaldenv1.Account_CLOSED
			c.isOutdated = present.Status != kaldenv1.Account_OPEN || present.BlockedAmount != 0 ||
				present.AllowNegative != c.body.AllowNegative || present.OverdraftLimit != c.body.OverdraftLimit
		}
		done()
	})
}

// GetResult implements Call.
func (c *openingCall) GetResult() (*kaldenv1.Account, error) {
	if isFieldError(c.result.Err) {
		return nil, c.result.Err
	}
	body := &c.body
	if c.isClosed {
		return nil, status.Errorf(codes.AlreadyExists, "account id=%q exists with status=CLOSED, and cannot be opened again; use another id", body.AccountID)
	}
	switch c.result.Outcome {
	case txn.OutcomeCommitted:
		opened := convertAccount(&txn.Account{ID: body.AccountID, Guard: body.Currency, Minimum: c.put.Minimum}, c.result.Timestamp)
		if c.isOutdated {
			opened.IsOutdated = new(true)
		}
		return opened, nil
	case txn.OutcomeKeyReused, txn.OutcomeRefused:
		return nil, status.Errorf(codes.AlreadyExists, "account id=%q exists with settings other than currency=%q and allow_negative=%t, with overdraft_limit=%d, owner_id=%q and original_time=%q",
			body.AccountID, body.Currency, body.AllowNegative, body.OverdraftLimit, body.OwnerID, body.OriginalTime)
	case txn.OutcomeNotAttempted, txn.OutcomeUnknown:
		return nil, convertError(fmt.Errorf("open account id=%q (repeating the request is safe): %w", body.AccountID, c.result.Err))
	default:
		return nil, status.Errorf(codes.Internal, "opening of account id=%q has unexpected outcome=%d", body.AccountID, c.result.Outcome)
	}
}
