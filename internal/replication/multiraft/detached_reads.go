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
	// A job ends only with the loop's next batch, which on a busy store takes far longer than a cached replica read.
	// It therefore takes one more of those for every waitingReadsPerJobRead that wait, up to maxJobReadCount.
	waitingReadsPerJobRead = 2
	maxJobReadCount        = 8
	maxWaitingReadCount    = 1024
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
	// The job sets one of these.
	results []byte
	failure error
}

func (r *detachedRead) isReplicaRead() bool { return r.ticket.request.Kind == protocol.KindReplicaRead }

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
		e.startDetachedReads([]detachedRead{read}, func() {})
	case len(e.waitingReads) == maxWaitingReadCount:
		e.dropDetachedRead(read)
	default:
		read.expiry = options.Loop.Now() + options.Timing.Apply(maxDetachedReadWait)
		e.waitingReads = append(e.waitingReads, read)
		e.startWaitingReads()
	}
}

func (e *executor) dropDetachedRead(read detachedRead) {
	if read.rows.Close(); read.isReplicaRead() {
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
	for len(e.waitingReads) > 0 && e.detachedJobCount < maxDetachedJobCount {
		reads := e.takeWaitingReads()
		if len(reads) == 0 {
			return
		}
		e.detachedJobCount++
		e.startDetachedReads(reads, func() {
			e.detachedJobCount--
			e.startWaitingReads()
		})
	}
}

// takeWaitingReads returns the reads of the next job: some replica reads, or one scan. It drops those that have expired.
func (e *executor) takeWaitingReads() (reads []detachedRead) {
	now, maxCount := e.store.options.Loop.Now(), min(1+len(e.waitingReads)/waitingReadsPerJobRead, maxJobReadCount)
	for len(e.waitingReads) > 0 && len(reads) < maxCount {
		read := e.waitingReads[0]
		if len(reads) > 0 && (!read.isReplicaRead() || !reads[0].isReplicaRead()) {
			break
		}
		if e.waitingReads[0], e.waitingReads = (detachedRead{}), e.waitingReads[1:]; now >= read.expiry {
			e.dropDetachedRead(read)
		} else {
			reads = append(reads, read)
		}
	}
	return reads
}

func (e *executor) startDetachedReads(reads []detachedRead, done func()) {
	e.store.options.Loop.Go(func() {
		for index := range reads {
			read := &reads[index]
			read.failure = catchFailure(func() { read.results = codec.AppendBytes(nil, read.compute()) })
			read.rows.Close()
		}
	}, func() {
		done()
		for index := range reads {
			e.finishDetachedRead(&reads[index])
		}
	})
}

// finishDetachedRead responds even after a leader change: the read's data was fixed under confirmed leadership.
func (e *executor) finishDetachedRead(read *detachedRead) {
	r, request := read.replica, read.ticket.request
	if read.failure == nil {
		e.store.frameSender.sendResponse(request, &protocol.Response{
			RequestID: request.ID, Status: protocol.StatusOK, FirstIndex: request.firstIndex + read.ticket.index, Results: read.results,
		})
		return
	}
	r.applier.runAfterRound(func() { r.applier.recordFailure(read.failure) })
	e.store.requestRouter.redirectRequest(request, r)
}
