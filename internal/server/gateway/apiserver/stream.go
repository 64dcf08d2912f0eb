package apiserver

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

const (
	// heartbeatInterval is the longest time for which a stream sends nothing.
	heartbeatInterval = 50 * time.Millisecond
	// A stream is not read while its items without a sent result cost more than maxUnsentCost. It
	// exceeds what admission control holds, so only a client that does not read its results reaches it.
	maxUnsentCost = admission.MaxQueuedCost + admission.MaxInFlightCost
	// maxMessageCost keeps a response below the 4 MiB that gRPC clients accept by default.
	maxMessageCost = 1024
)

var errStreamDrained = status.Error(codes.Aborted, "the gateway is shutting down; items without a result were not attempted")

// itemStream serves one streaming call. A receiver goroutine posts each message to the loop as one
// job; the loop hands over the items that one of its batches finished; the handler's goroutine
// sends them. The loop never waits for either goroutine.
//
// Unless the connection fails, the stream ends only after every started item has been answered.
// Clients rely on this: items without a result were not attempted.
type itemStream struct {
	server *Server
	queue  *admission.Queue[*item]
	// receiveItems returns the items of the next message. If getRefusal gives an error, it only sets
	// that on them. sendItems sends results as one message.
	receiveItems func() ([]item, error)
	sendItems    func([]*item) error

	// finishedOnLoop belongs to the loop.
	finishedOnLoop []*item
	senderWakeup   chan struct{}
	receiverWakeup chan struct{}

	mutex    sync.Mutex
	finished []*item
	// unsentCount and unsentCost cover the items received whose results have not been sent.
	unsentCount int
	unsentCost  int
	// Once isEnding is set no item starts, and the stream ends with endErr when none is unsent.
	isEnding bool
	endErr   error
}

func signalWakeup(wakeup chan struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

func (t *itemStream) serveItems(ctx context.Context) error {
	t.senderWakeup, t.receiverWakeup = make(chan struct{}, 1), make(chan struct{}, 1)
	t.server.metrics.streamCount.Inc()
	defer t.server.metrics.streamCount.Dec()
	go func() {
		if err := t.receiveJobs(ctx); errors.Is(err, io.EOF) {
			t.beginEnding(nil)
		} else {
			t.beginEnding(err)
		}
	}()
	heartbeat := time.NewTimer(0)
	defer heartbeat.Stop()
	var batch []*item
	for {
		isHeartbeatDue := false
		select {
		case <-t.senderWakeup:
		case <-heartbeat.C:
			isHeartbeatDue = true
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
		if t.server.isDraining.Load() {
			t.beginEnding(errStreamDrained)
		} else if isHeartbeatDue {
			if _, err := authentication.GetCaller(ctx).FindCredential(); err != nil {
				t.beginEnding(err)
			}
		}
		t.mutex.Lock()
		batch, t.finished = t.finished, batch[:0]
		t.mutex.Unlock()
		if len(batch) > 0 || isHeartbeatDue {
			if err := t.sendBatch(batch); err != nil {
				return err
			}
			clear(batch)
			heartbeat.Reset(heartbeatInterval)
		}
		t.mutex.Lock()
		hasEnded, endErr := t.isEnding && t.unsentCount == 0, t.endErr
		t.mutex.Unlock()
		if hasEnded {
			return endErr
		}
	}
}

func (t *itemStream) beginEnding(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isEnding {
		t.isEnding, t.endErr = true, err
		signalWakeup(t.senderWakeup)
	}
}

// sendBatch sends at least one message; an empty one is a heartbeat.
func (t *itemStream) sendBatch(batch []*item) error {
	for {
		count, cost := 0, 0
		for ; count < len(batch) && cost < maxMessageCost; count++ {
			cost += batch[count].cost
		}
		if err := t.sendItems(batch[:count]); err != nil {
			return err
		}
		t.mutex.Lock()
		t.unsentCount -= count
		t.unsentCost -= cost
		t.mutex.Unlock()
		signalWakeup(t.receiverWakeup)
		if batch = batch[count:]; len(batch) == 0 {
			return nil
		}
	}
}

func (t *itemStream) receiveJobs(ctx context.Context) error {
	loop := t.server.core.Loop
	scheduleHandover := eventloop.NewTrigger(loop, func() {
		t.handOverItems(t.finishedOnLoop)
		eventloop.ExpediteGoroutine()
		clear(t.finishedOnLoop)
		t.finishedOnLoop = t.finishedOnLoop[:0]
	})
	start := func(started *item, done func()) { started.startCall(t.server.core.Ledger, done) }
	finish := func(ended *item, refusal error) {
		ended.setRefusal(refusal)
		t.finishedOnLoop = append(t.finishedOnLoop, ended)
		scheduleHandover()
	}
	for {
		items, err := t.receiveItems()
		if err != nil {
			return err
		}
		submitted := &admission.Job[*item]{Items: make([]*item, len(items)), Start: start, Finish: finish, ArrivalTime: loop.Now()}
		cost, hasCall := 0, false
		for index := range items {
			submitted.Items[index] = &items[index]
			cost += items[index].cost
			hasCall = hasCall || items[index].call != nil
		}
		t.mutex.Lock()
		t.unsentCount += len(items)
		t.unsentCost += cost
		isEnding := t.isEnding
		t.mutex.Unlock()
		if isEnding || !hasCall {
			// An ending stream answers at once, so that its client can use another gateway while
			// earlier items finish. An item without a call keeps the error that it has.
			for _, refused := range submitted.Items {
				refused.setRefusal(errShuttingDown)
			}
			t.handOverItems(submitted.Items)
		} else {
			loop.Post(func() { t.queue.SubmitJob(submitted) })
		}
		for t.isBacklogged() {
			select {
			case <-t.receiverWakeup:
			case <-ctx.Done():
				return status.FromContextError(ctx.Err()).Err()
			}
		}
	}
}

// getRefusal returns the error for items that arrive now, or nil if they may be admitted.
func (t *itemStream) getRefusal() error {
	if t.queue.IsRefusing() {
		return admission.ErrOverloaded
	}
	return nil
}

func (t *itemStream) isBacklogged() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.unsentCost > maxUnsentCost
}

func (t *itemStream) handOverItems(items []*item) {
	t.mutex.Lock()
	t.finished = append(t.finished, items...)
	t.mutex.Unlock()
	signalWakeup(t.senderWakeup)
}
