package apiserver

import (
	"errors"
	"io"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

const (
	// heartbeatInterval is the longest time for which a stream sends nothing.
	heartbeatInterval = 50 * time.Millisecond
	// A stream is not read while its unread results, with the largest possible results of its
	// unfinished bulk reads, exceed maxBacklogBytes.
	maxBacklogBytes = 64 << 20
	// maxUnsentCount exceeds what admission control holds, so only a client that does not read its results reaches it.
	maxUnsentCount = admission.MaxQueuedCost + admission.MaxInFlightCost
	// A response ends with the item at which its estimated size reaches targetMessageBytes. With the
	// largest result, that stays below maxResponseBytes.
	targetMessageBytes = 1 << 20
	// queuedMessageBytes is the memory of a queued response in addition to its encoding.
	queuedMessageBytes = 64
	// resultCountTrailer lets a client notice that its gRPC library has dropped the last responses before an error status.
	resultCountTrailer = "kalden-result-count"
)

var (
	errStreamDrained     = status.Error(codes.Aborted, "the gateway is shutting down; items without a result were not attempted")
	errStreamOutOfMemory = status.Error(codes.Aborted, status.Convert(admission.ErrMemoryExhausted).Message()+"; items without a result were not attempted")
)

// itemStream serves one streaming call. A receiver goroutine posts each message to the loop as one
// job; the loop hands over the items that one of its batches finished; the handler's goroutine
// encodes them; a writer goroutine sends them. The loop never waits for a goroutine, and encoding
// never waits for the client, so an unread result takes only its encoded size.
//
// Unless the connection fails, the stream ends only after every started item has been answered.
// Clients rely on this: items without a result were not attempted.
type itemStream struct {
	server *Server
	isRead bool
	// receiveItems returns the items of the next message, and the bytes that receiveMessage left
	// reserved. It prepares no call for the items that getRefusal refuses.
	receiveItems  func() (items []item, decodedBytes int, err error)
	buildResponse func([]*item) ledgerMessage
	identity      string
	reservation   *admission.Reservation

	// finishedOnLoop belongs to the loop.
	finishedOnLoop                              []*item
	encoderWakeup, writerWakeup, receiverWakeup chan struct{}

	mutex    sync.Mutex
	finished []*item
	// responses are encoded. The first stays in the list while it is being sent.
	responses []queuedResponse
	// unsentCount counts the submitted items whose results have not been sent.
	unsentCount     int
	sentResultCount uint64
	// backlogBytes is the size of responses and the getBacklogBytes of the items that are not yet in one.
	backlogBytes int
	// Once isEnding is set no item starts, and the stream ends with endErr when every result is sent.
	isEnding bool
	endErr   error
}

type queuedResponse struct {
	encoded     []byte
	resultCount int
}

func signalWakeup(wakeup chan struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

func (t *itemStream) serveItems(rpc grpc.ServerStream) error {
	ctx := rpc.Context()
	t.identity, t.reservation = authentication.GetCaller(ctx).Identity, t.server.newReservation(ctx)
	defer t.reservation.Release()
	if t.isRead {
		t.reservation.MarkAsRead()
	}
	if t.reservation.ReserveBytes(streamOverheadBytes) != nil {
		return errStreamOutOfMemory
	}
	t.encoderWakeup, t.writerWakeup, t.receiverWakeup = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	t.server.metrics.streamCount.Inc()
	defer t.server.metrics.streamCount.Dec()
	go t.writeResponses(rpc)
	go func() {
		switch err := t.receiveJobs(ctx); {
		case errors.Is(err, io.EOF):
			t.beginEnding(nil)
		case errors.Is(err, admission.ErrMemoryExhausted):
			t.beginEnding(errStreamOutOfMemory)
		default:
			t.beginEnding(err)
		}
		discardMessages(ctx)
	}()
	heartbeat := time.NewTimer(0)
	defer heartbeat.Stop()
	var batch []*item
	for {
		isHeartbeatDue := false
		select {
		case <-t.encoderWakeup:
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
		isWriterIdle := len(t.responses) == 0
		hasEnded, endErr, sentResultCount := t.isEnding && t.unsentCount == 0 && isWriterIdle, t.endErr, t.sentResultCount
		t.mutex.Unlock()
		if hasEnded {
			rpc.SetTrailer(metadata.Pairs(resultCountTrailer, strconv.FormatUint(sentResultCount, 10)))
			return endErr
		}
		if len(batch) > 0 || isHeartbeatDue {
			heartbeat.Reset(heartbeatInterval)
		}
		if len(batch) > 0 || isHeartbeatDue && isWriterIdle && t.server.watchdog.isLoopResponsive() {
			if err := t.encodeBatch(batch); err != nil {
				return err
			}
			clear(batch)
		}
	}
}

func (t *itemStream) beginEnding(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isEnding {
		t.isEnding, t.endErr = true, err
		signalWakeup(t.encoderWakeup)
	}
}

// encodeBatch queues at least one response; an empty one is a heartbeat.
func (t *itemStream) encodeBatch(batch []*item) error {
	for {
		var count, resultBytes, backlogBytes, reservedBytes, excessBytes int
		for ; count < len(batch) && count*itemBytes+resultBytes+excessBytes < targetMessageBytes; count++ {
			excessBytes += batch[count].excessBytes
			resultBytes += batch[count].resultBytes
			backlogBytes += batch[count].getBacklogBytes()
			reservedBytes += batch[count].reservedBytes
		}
		encoded, err := t.buildResponse(batch[:count]).MarshalVT()
		if err != nil {
			return err
		}
		t.server.profileCalls(batch[:count])
		// The items of a message share an allocation, which lives until the last one has finished.
		for _, answered := range batch[:count] {
			answered.call, answered.err, answered.requestKey = nil, nil, ""
		}
		t.reservation.AdjustBytes(len(encoded) + queuedMessageBytes - reservedBytes - excessBytes)
		t.mutex.Lock()
		t.backlogBytes += len(encoded) - backlogBytes
		t.responses = append(t.responses, queuedResponse{encoded, count})
		t.mutex.Unlock()
		signalWakeup(t.receiverWakeup)
		signalWakeup(t.writerWakeup)
		if batch = batch[count:]; len(batch) == 0 {
			return nil
		}
	}
}

func (t *itemStream) writeResponses(rpc grpc.ServerStream) {
	for ctx := rpc.Context(); ; {
		select {
		case <-t.writerWakeup:
		case <-ctx.Done():
			return
		}
		t.mutex.Lock()
		for len(t.responses) > 0 {
			encoded, resultCount := t.responses[0].encoded, t.responses[0].resultCount
			t.mutex.Unlock()
			response := t.server.reserveResponse(ctx, encoded)
			t.reservation.AdjustBytes(-len(encoded) - queuedMessageBytes)
			if response.sendTo(rpc) != nil {
				return // gRPC has ended the call, and with it ctx.
			}
			t.mutex.Lock()
			t.responses[0], t.responses = queuedResponse{}, t.responses[1:]
			t.unsentCount -= resultCount
			t.sentResultCount += uint64(resultCount)
			t.backlogBytes -= len(encoded)
			signalWakeup(t.receiverWakeup)
		}
		if t.isEnding {
			signalWakeup(t.encoderWakeup)
		}
		t.mutex.Unlock()
	}
}

func (t *itemStream) handOverItems(items []*item) {
	t.mutex.Lock()
	t.finished = append(t.finished, items...)
	t.mutex.Unlock()
	signalWakeup(t.encoderWakeup)
}
