package multiraft

import (
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// The online detached reads of a store are bounded, because the loop and all rounds wait for a processor behind
// them (journal/overload.md). A refused replica read moves to another replica. Any other read shares its
// request with operations that have run, so it is dropped without an answer, and its sender repeats it.
const (
	// maxDetachedJobCount exceeds the number of processors, because these reads often wait for the disk.
	maxDetachedJobCount = 16
	maxWaitingReadCount = 1024
	// From maxWaitingReplicaReadCount on, replica reads are refused on arrival, which leaves room for the reads that only this store can answer.
	maxWaitingReplicaReadCount = 256
	// maxDetachedReadWait, before scaling, is less than the time after which a router repeats a request.
	maxDetachedReadWait = 500 * time.Millisecond
)

// detachedRead is a call of Host.DetachRead.
type detachedRead struct {
	replica *replica
	ticket  ReadTicket
	rows    *storage.Snapshot
	compute func() []byte
	// expiry is set while the read waits.
	expiry time.Duration
}

// detachedReads holds the online reads of an executor.
type detachedReads struct {
	waitingReads     []detachedRead
	detachedJobCount int
}

func (a *applier) detachRead(read detachedRead) {
	read.ticket.request.deferredCount--
	a.detachedReads = append(a.detachedReads, read)
}

func (e *executor) addDetachedRead(read detachedRead) {
	options := &e.store.options
	switch {
	case read.ticket.request.IsBackground: // The pacer has admitted it.
		e.startDetachedRead(read, func() {})
	case len(e.waitingReads) == maxWaitingReadCount:
		e.dropDetachedRead(read)
	default:
		read.expiry = options.Loop.Now() + options.Timing.Apply(maxDetachedReadWait)
		e.waitingReads = append(e.waitingReads, read)
		e.startWaitingReads()
	}
}

func (e *executor) dropDetachedRead(read detachedRead) {
	if read.rows.Close(); read.ticket.request.Kind == protocol.KindReplicaRead {
		e.refuseReplicaRead(read.ticket.request)
	} else {
		e.store.statistics.DroppedReadCount++
	}
}

func (e *executor) refuseReplicaRead(request *clientRequest) {
	e.store.statistics.DroppedReadCount++
	e.store.frameSender.sendResponse(request, &protocol.Response{RequestID: request.ID, Status: protocol.StatusOverloaded})
}

func (e *executor) startWaitingReads() {
	for now := e.store.options.Loop.Now(); len(e.waitingReads) > 0 && e.detachedJobCount < maxDetachedJobCount; {
		read := e.waitingReads[0]
		if e.waitingReads[0], e.waitingReads = (detachedRead{}), e.waitingReads[1:]; now >= read.expiry {
			e.dropDetachedRead(read)
			continue
		}
		e.detachedJobCount++
		e.startDetachedRead(read, func() {
			e.detachedJobCount--
			e.startWaitingReads()
		})
	}
}

// startDetachedRead responds even after a leader change: the read's data was fixed under confirmed leadership.
func (e *executor) startDetachedRead(read detachedRead, done func()) {
	r, request := read.replica, read.ticket.request
	response := &protocol.Response{RequestID: request.ID, Status: protocol.StatusOK, FirstIndex: request.firstIndex + read.ticket.index}
	var failure error
	e.store.options.Loop.Go(func() {
		defer read.rows.Close()
		failure = catchFailure(func() { response.Results = codec.AppendBytes(nil, read.compute()) })
	}, func() {
		if done(); failure == nil {
			e.store.frameSender.sendResponse(request, response)
			return
		}
		r.applier.runAfterRound(func() { r.applier.recordFailure(failure) })
		e.store.requestRouter.redirectRequest(request, r)
	})
}
