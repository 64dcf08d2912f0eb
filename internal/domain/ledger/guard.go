package ledger

import (
	"errors"
	"regexp"
	"strings"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Guard authorizes a call whose request names a record instead of accounts. A committed record never changes, so
// the decision holds for the whole call.
type Guard struct {
	RecordID    uint64
	IsPermitted func(*evidence.Record) bool
	// FindLinkedID, if not nil, returns the ID of another record that must be permitted too, or 0.
	FindLinkedID func(*evidence.Record) uint64
	// NewDenial returns the error for a record that is not permitted or has not committed. A missing record must not
	// start the call, because it can commit before the call reads it.
	NewDenial func() error
	// IsVisible reports whether the refusal of an operation may name an account of the record.
	IsVisible func(accountID string) bool
}

// evaluateGuard yields whether the record has committed and is permitted.
func (l *Ledger) evaluateGuard(guard Guard, deadline time.Duration, done func(isPermitted bool, err error)) {
	readRecord(l.transactions, guard.RecordID, deadline, func(record *evidence.Record, _ uint64, err error) {
		isPermitted := err == nil && record != nil && guard.IsPermitted(record)
		if isPermitted && guard.FindLinkedID != nil {
			if linkedID := guard.FindLinkedID(record); linkedID != 0 {
				l.evaluateGuard(Guard{RecordID: linkedID, IsPermitted: guard.IsPermitted}, deadline, done)
				return
			}
		}
		done(isPermitted, err)
	})
}

// CheckGuard returns the denial of guard, the error of its read, or nil.
func (l *Ledger) CheckGuard(task *eventloop.Task, guard Guard, deadline time.Duration) error {
	isPermitted, err := eventloop.Await(task, func(done func(bool, error)) { l.evaluateGuard(guard, deadline, done) })
	if err == nil && !isPermitted {
		return guard.NewDenial()
	}
	return err
}

// guardedCall starts inner only after its guard has passed.
type guardedCall[R any] struct {
	guard       Guard
	inner       Call[R]
	isPermitted bool
	// readErr is why the guard could not read its record.
	readErr error
}

// Start implements Call.
func (c *guardedCall[R]) Start(ledger *Ledger, deadline time.Duration, done func()) {
	ledger.evaluateGuard(c.guard, deadline, func(isPermitted bool, err error) {
		if c.isPermitted, c.readErr = isPermitted, err; !isPermitted {
			done()
			return
		}
		c.inner.Start(ledger, deadline, done)
	})
}

// GetResult implements Call.
func (c *guardedCall[R]) GetResult() (response R, err error) {
	switch {
	case c.readErr != nil:
		return response, convertError(c.readErr)
	case !c.isPermitted:
		return response, c.guard.NewDenial()
	}
	return c.inner.GetResult()
}

type guardedRead[R any] struct{ guardedCall[R] }

// GuardRead returns a Query that runs read if guard passes.
func GuardRead[R any](read Call[R], guard Guard) Call[R] {
	return &guardedRead[R]{guardedCall[R]{guard: guard, inner: read}}
}

// HasTimedOut implements Query.
func (c *guardedRead[R]) HasTimedOut() bool {
	if query, isQuery := c.inner.(Query); isQuery && c.isPermitted {
		return query.HasTimedOut()
	}
	return errors.Is(c.readErr, protocol.ErrDeadlineExceeded)
}

type guardedOperation struct {
	guardedCall[*kaldenv1.TransferResult]
	caller, requestKey string
}

// GuardOperation returns a call that runs operation if guard passes. A denial does not consume requestKey.
func GuardOperation(caller, requestKey string, operation Call[*kaldenv1.TransferResult], guard Guard) Call[*kaldenv1.TransferResult] {
	if _, isInvalid := operation.(*rejectedCall[*kaldenv1.TransferResult]); isInvalid {
		return operation
	}
	return &guardedOperation{guardedCall[*kaldenv1.TransferResult]{guard: guard, inner: operation}, caller, requestKey}
}

// GetResult implements Call.
func (c *guardedOperation) GetResult() (*kaldenv1.TransferResult, error) {
	if c.readErr != nil {
		return convertResult(c.caller, c.requestKey, &txn.Result{Outcome: txn.OutcomeNotAttempted, Err: c.readErr}), nil
	}
	result, err := c.guardedCall.GetResult()
	redactAccount(result, c.guard.IsVisible)
	return result, err
}

// GetTimeline returns the phases of the operation's last transaction.
func (c *guardedOperation) GetTimeline() *slowtrace.Timeline {
	if write, hasTimeline := c.inner.(interface{ GetTimeline() *slowtrace.Timeline }); hasTimeline {
		return write.GetTimeline()
	}
	return &slowtrace.Timeline{}
}

// RedactRefusal makes a call of NewGetRequestCall or NewCancelRequestCall omit the account of a refusal unless isVisible.
// The outcome and the reason remain, because a client needs them to know whether money has moved.
func RedactRefusal(call Call[*kaldenv1.TransferResult], isVisible func(accountID string) bool) {
	lookup, isValid := call.(*queryCall[txn.Result, *kaldenv1.TransferResult])
	if !isValid {
		return
	}
	convert := lookup.convert
	lookup.convert = func(stored txn.Result, err error) (*kaldenv1.TransferResult, error) {
		result, err := convert(stored, err)
		redactAccount(result, isVisible)
		return result, err
	}
}

// refusedAccountPattern matches the account in a message of describeRefusal.
var refusedAccountPattern = regexp.MustCompile(`account "([^"]*)"`)

// redactAccount accepts a nil result.
func redactAccount(result *kaldenv1.TransferResult, isVisible func(accountID string) bool) {
	if match := refusedAccountPattern.FindStringSubmatch(result.GetMessage()); match != nil && !isVisible(match[1]) {
		result.Message = strings.ReplaceAll(result.Message, match[0], "an account outside the credential's prefixes")
	}
}
