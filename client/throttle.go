package client

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// An overload refusal adds refusalDebt, and a final result repays 1. The throttle is active above
	// activeDebt, which tolerates a burst of 100,000 refusals.
	refusalDebt = 4
	activeDebt  = 100_000 * refusalDebt
	maxDebt     = activeDebt * 5 / 4
	// A call then costs callCredit, so four final results admit five calls, and a tick admits ten.
	callCredit, finalCredit, tickCredit = 4, 5, 10 * callCredit
	maxCredit                           = 8192 * callCredit
)

var errThrottled = status.Error(codes.ResourceExhausted, "the gateways are overloaded, so the client did not send the call; retry after a delay")

// throttle limits the new calls of a stream whose gateway keeps refusing more than a fifth of them.
// Sending a call and decoding its refusal takes CPU time from the calls that the gateway can serve.
type throttle struct {
	debt, credit atomic.Int64
	// withheldCount counts the refused calls of which the gateway has not been told. canReport means that it accepts that count.
	withheldCount atomic.Uint32
	canReport     atomic.Bool
}

func (t *throttle) takeWithheldCount() uint32 {
	if count := t.withheldCount.Swap(0); t.canReport.Load() {
		return count
	}
	return 0
}

func (t *throttle) recordResults(finalCount, refusalCount int) {
	addWithinLimit(&t.debt, refusalCount*refusalDebt-finalCount, maxDebt)
	addWithinLimit(&t.credit, finalCount*finalCredit, maxCredit)
}

func (t *throttle) handleTick() { addWithinLimit(&t.credit, tickCredit, maxCredit) }

func (t *throttle) admitCall() bool {
	return t.debt.Load() <= activeDebt || addWithinLimit(&t.credit, -callCredit, maxCredit)
}

// addWithinLimit keeps counter between zero and limit, and reports whether it has changed.
func addWithinLimit(counter *atomic.Int64, amount int, limit int64) bool {
	for {
		previous := counter.Load()
		if next := min(max(previous+int64(amount), 0), limit); next == previous || counter.CompareAndSwap(previous, next) {
			return next != previous
		}
	}
}
