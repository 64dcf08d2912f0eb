package ledger

import (
	"errors"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

var errKeyPending = errors.New("another attempt holds the request key")

// replayCall starts operation only if its request key has a final outcome, which operation then cannot change.
type replayCall struct {
	caller, requestKey, reason string
	// operation is replaced by a rejectedCall unless it starts.
	operation Call[*kaldenv1.TransferResult]
}

// RestrictToReplay returns a call that is INVALID for reason and leaves requestKey unused, unless that key has a final
// outcome already. A request that an earlier release has accepted thus still gets its stored outcome.
func RestrictToReplay(caller, requestKey string, operation Call[*kaldenv1.TransferResult], reason string) Call[*kaldenv1.TransferResult] {
	if _, isInvalid := operation.(*rejectedCall[*kaldenv1.TransferResult]); isInvalid {
		return operation
	}
	return &replayCall{caller: caller, requestKey: requestKey, reason: reason, operation: operation}
}

// Start implements Call.
func (c *replayCall) Start(ledger *Ledger, deadline time.Duration, done func()) {
	ledger.transactions.LookUpRequest(evidence.ComputeRequestDigest(c.caller, c.requestKey), deadline, func(stored txn.Result, err error) {
		if err == nil && stored.Outcome == txn.OutcomePending {
			err = errKeyPending
		}
		switch {
		case err != nil:
			c.operation = &rejectedCall[*kaldenv1.TransferResult]{response: convertResult(c.caller, c.requestKey, &txn.Result{Outcome: txn.OutcomeNotAttempted, Err: err})}
		case !convertResult(c.caller, c.requestKey, &stored).IsFinal:
			c.operation = newInvalidCall(c.caller, c.requestKey, errors.New(c.reason))
		}
		c.operation.Start(ledger, deadline, done)
	})
}

// GetResult implements Call.
func (c *replayCall) GetResult() (*kaldenv1.TransferResult, error) { return c.operation.GetResult() }
