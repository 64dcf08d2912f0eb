package client

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// An overload refusal adds refusalDebt, a final result repays 1, and a tick repays tickRepayment.
	refusalDebt   = 2
	tickRepayment = 100
	// maxDebt tolerates a burst of 100,000 refusals.
	maxDebt = 100_000 * refusalDebt
)

var errThrottled = status.Error(codes.ResourceExhausted, "the gateways are overloaded, so the client did not send the call; retry after a delay")

// throttle keeps new calls from a stream whose gateway refuses more than a third of them. Sending a
// call and decoding its refusal takes CPU time from the calls that the gateway can serve.
type throttle struct{ debt atomic.Int64 }

func (t *throttle) isActive() bool { return t.debt.Load() > maxDebt }

// addDebt accepts a negative amount. The debt stays non-negative.
func (t *throttle) addDebt(amount int) {
	for {
		debt := t.debt.Load()
		if next := max(debt+int64(amount), 0); next == debt || t.debt.CompareAndSwap(debt, next) {
			return
		}
	}
}
