package txn

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// recordWindowSize bounds the reads that a gateway's statements queue at the evidence ranges. Most go to the
	// tail, where sealing and receipts wait behind them (journal/decisions/statement-details.md).
	recordWindowSize = 1024
	// recordHoldDuration ends the hold of unanswered reads on the window, so that a silent range blocks no other.
	recordHoldDuration = 500 * time.Millisecond
	// maxRecordWaitDuration is the longest wait for the window.
	maxRecordWaitDuration = 600 * time.Millisecond
	// maxRecordWaiterCount is the number of one identity's waiting pages from which further ones are refused at once.
	maxRecordWaiterCount = 1024
)

var errRecordWindowFull = fmt.Errorf("%w: too many statement pages wait for their records; retry later, or set amounts_only", ErrUnavailable)

// recordLimiter is a recordWindow, or a sibling's access to one.
type recordLimiter interface {
	isFull(identity string) bool
	acquire(identity string, readCount int, start func(release func(), err error))
}

// recordWindow starts batches of record reads, up to recordWindowSize reads at a time. Identities take turns, and the
// batches of each start in order. It runs on the loop.
type recordWindow struct {
	loop      eventloop.Loop
	timing    protocol.Timing
	usedCount int
	// identities lists the keys of waiters in the order of their turns.
	identities []string
	waiters    map[string][]recordWaiter
}

type recordWaiter struct {
	readCount  int
	expiryTime time.Duration
	start      func(release func(), err error)
}

func (w *recordWindow) isFull(identity string) bool {
	return len(w.waiters[identity]) >= maxRecordWaiterCount
}

// acquire calls start with errRecordWindowFull, or with a function to call when the readCount reads have ended.
func (w *recordWindow) acquire(identity string, readCount int, start func(release func(), err error)) {
	if w.isFull(identity) {
		start(nil, errRecordWindowFull)
		return
	}
	if w.waiters == nil {
		w.waiters = map[string][]recordWaiter{}
	}
	if len(w.waiters[identity]) == 0 {
		w.identities = append(w.identities, identity)
	}
	w.waiters[identity] = append(w.waiters[identity], recordWaiter{readCount, w.loop.Now() + w.timing.Apply(maxRecordWaitDuration), start})
	w.startWaiters()
}

// removeFirstWaiter ends the turn of its identity.
func (w *recordWindow) removeFirstWaiter() {
	identity := w.identities[0]
	waiters := w.waiters[identity]
	if waiters[0], w.identities = (recordWaiter{}), w.identities[1:]; len(waiters) == 1 {
		delete(w.waiters, identity)
	} else {
		w.waiters[identity], w.identities = waiters[1:], append(w.identities, identity)
	}
}

func (w *recordWindow) startWaiters() {
	for len(w.identities) > 0 {
		waiter := w.waiters[w.identities[0]][0]
		isExpired := waiter.expiryTime < w.loop.Now()
		if !isExpired && w.usedCount+waiter.readCount > recordWindowSize {
			return
		}
		w.removeFirstWaiter()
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
