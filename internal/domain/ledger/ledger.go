// Package ledger maps the calls of the public API to transactions and reads of package txn.
//
// A call has three steps, so that the event loop does as little as possible: a constructor
// validates, hashes and nets the request on any goroutine, Start runs on the loop, and GetResult
// builds the response on any goroutine.
package ledger

import (
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// Ledger holds what calls need on the loop.
type Ledger struct {
	// expirer is set by StartExpiry.
	expirer      *expirer
	transactions *txn.Client
	keyID        evidence.KeyID
	// runningHoldCount counts the transactions in flight that create a hold, those of siblings too.
	runningHoldCount *atomic.Int64
}

// New returns a Ledger whose records name keyID, the key that transactions signs them with.
func New(transactions *txn.Client, keyID evidence.KeyID) *Ledger {
	return &Ledger{transactions: transactions, keyID: keyID, runningHoldCount: new(atomic.Int64)}
}

// NewSibling returns the Ledger of transactions, which is a sibling of the client of l.
func (l *Ledger) NewSibling(transactions *txn.Client) *Ledger {
	return &Ledger{transactions: transactions, keyID: l.keyID, runningHoldCount: l.runningHoldCount}
}

// Call is one API call whose response has type R. The request that it was constructed from must
// not be modified until GetResult has returned.
type Call[R any] interface {
	// Start must be called once, on the loop. It calls done once, on the loop, possibly before it
	// returns. deadline is on the scale of Loop.Now.
	Start(ledger *Ledger, deadline time.Duration, done func())
	// GetResult may be called on any goroutine after done. An error carries a gRPC status.
	GetResult() (R, error)
}

// Query is a Call that reads or cancels a request key. A read that has timed out may be started again.
type Query interface {
	// HasTimedOut may be called after done.
	HasTimedOut() bool
}

// Run starts call and passes its result to done, all on the loop.
func Run[R any](ledger *Ledger, call Call[R], deadline time.Duration, done func(R, error)) {
	call.Start(ledger, deadline, func() { done(call.GetResult()) })
}

// NewError converts an error of GetResult to the error of a batch item.
func NewError(err error) *kaldenv1.Error {
	converted := status.Convert(err)
	return &kaldenv1.Error{Code: int32(converted.Code()), Message: converted.Message()}
}

// rejectedCall is a call whose request failed validation.
type rejectedCall[R any] struct {
	response R
	err      error
}

func (c *rejectedCall[R]) Start(_ *Ledger, _ time.Duration, done func()) { done() }

func (c *rejectedCall[R]) GetResult() (R, error) { return c.response, c.err }

// queryCall runs one method of txn.Client that yields a V, and converts its result to an R.
type queryCall[V, R any] struct {
	query   func(client *txn.Client, deadline time.Duration, done func(V, error))
	convert func(value V, err error) (R, error)
	value   V
	err     error
}

func (c *queryCall[V, R]) Start(ledger *Ledger, deadline time.Duration, done func()) {
	c.query(ledger.transactions, deadline, func(value V, err error) {
		c.value, c.err = value, err
		done()
	})
}

func (c *queryCall[V, R]) GetResult() (R, error) { return c.convert(c.value, c.err) }

func (c *queryCall[V, R]) HasTimedOut() bool { return errors.Is(c.err, protocol.ErrDeadlineExceeded) }

// convertError gives a gRPC status to an error of package txn that the request did not cause.
func convertError(err error) error {
	if errors.Is(err, txn.ErrOverloaded) {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	if errors.Is(err, protocol.ErrDeadlineExceeded) || errors.Is(err, txn.ErrUnavailable) || errors.Is(err, txn.ErrCannotSign) || errors.Is(err, versions.ErrInactive) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return status.Error(codes.Internal, err.Error())
}
