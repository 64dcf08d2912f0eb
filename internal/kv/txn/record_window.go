package txn

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// recordWindowSize bounds the reads that a gateway's statements queue at the evidence ranges. Most go to the
	// tail, where sealing and receipts wait behind them (journal/statement-details.md).
	recordWindowSize = 1024
	// recordHoldDuration ends the hold of unanswered reads on the window, so that a silent range blocks no other.
	recordHoldDuration = 500 * time.Millisecond
	// maxRecordWaitDuration is the longest wait for the window.
	maxRecordWaitDuration = 600 * time.Millisecond
	// maxRecordWaiterCount is the number of waiting pages from which further ones are refused at once.
	maxRecordWaiterCount = 1024
)

var errRecordWindowFull = fmt.Errorf("%w: too many statement pages wait for their records; retry later, or set amounts_only", ErrUnavailable)

// recordWindow starts batches of record reads in order, up to recordWindowSize reads at a time. It runs on the loop.
type recordWindow struct {
	loop      eventloop.Loop
	timing    protocol.Timing
	usedCount int
	waiters   []recordWaiter
}

type recordWaiter struct {
	readCount  int
	expiryTime time.Duration
	start      func(release func(), err error)
}

func (w *recordWindow) isFull() bool { return len(w.waiters) >= maxRecordWaiterCount }

// acquire calls start with errRecordWindowFull, or with a function to call when the readCount reads have ended.
func (w *recordWindow) acquire(readCount int, start func(release func(), err error)) {
	if w.isFull() {
		start(nil, errRecordWindowFull)
		return
	}
	w.waiters = append(w.waiters, recordWaiter{readCount, w.loop.Now() + w.timing.Apply(maxRecordWaitDuration), start})
	w.startWaiters()
}

func (w *recordWindow) startWaiters() {
	for len(w.waiters) > 0 {
		waiter := w.waiters[0]
		isExpired := waiter.expiryTime < w.loop.Now()
		if !isExpired && w.usedCount+waiter.readCount > recordWindowSize {
			return
		}
		w.waiters[0], w.waiters = recordWaiter{}, w.waiters[1:]
		if isExpired {
			waiter.start(nil, errRecordWindowFull)
			continue
		}
		heldCount := waiter.readCount
		w.usedCount += heldCount
		release := func() {
			w.usedCount, heldCount = w.usedCount-heldCount, 0
			w.startWaiters()
		}
		w.loop.After(w.timing.Apply(recordHoldDuration), release)
		waiter.start(release, nil)
	}
}
