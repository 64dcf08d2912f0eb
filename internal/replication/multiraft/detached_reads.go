package multiraft

import (
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The online detached reads of a store are bounded, because the loop and all rounds wait for a processor behind them (journal/decisions/overload.md).
// A read that cannot wait gets its Refusal. Without one, a replica read moves to another replica. Any other read shares its
// request with operations that have run, so it is dropped without an answer, and its sender repeats it.
const (
	// A job ends only with the loop's next batch, which on a busy store takes far longer than a cached read. It therefore takes
	// twice its share of the short reads that wait, or as many as fill minJobDuration, up to maxJobReadCount.
	minJobDuration  = 100 * time.Microsecond
	maxJobReadCount = 16
	// From maxWaitingReplicaReadCount on, replica reads are refused on arrival, which leaves room for the reads that only this store can answer.
	maxWaitingReplicaReadCount = 256
	// maxDetachedReadWait, before scaling, is less than the time after which a router repeats a request.
	maxDetachedReadWait = 500 * time.Millisecond
)

// detachedRead is a call of Host.DetachRead.
type detachedRead struct {
	DetachedRead
	replica *replica
	ticket  ReadTicket
	// expiry is set while the read waits.
	expiry time.Duration
	// The job sets one of these.
	results []byte
	failure error
}

func (r *detachedRead) isReplicaRead() bool { return r.ticket.request.Kind == protocol.KindReplicaRead }

func (r *detachedRead) canShareJob() bool { return r.IsShort || r.isReplicaRead() }

// detachedReads holds the online reads of an executor.
type detachedReads struct {
	// requiredReads have no Refusal, and start first.
	requiredReads, refusableReads detachedQueue
	slots                         readSlots
}

func (d *detachedReads) countWaitingReads() int {
	return len(d.requiredReads.reads) + len(d.refusableReads.reads)
}

func (a *applier) detachRead(read detachedRead) {
	read.ticket.request.deferredCount--
	a.detachedReads = append(a.detachedReads, read)
}

func (e *executor) addDetachedReads(reads []detachedRead) {
	now, timing := e.store.options.Loop.Now(), e.store.options.Timing
	for _, read := range reads {
		switch read.expiry = now + timing.Apply(maxDetachedReadWait); {
		case read.ticket.request.IsBackground: // The pacer has admitted it.
			e.startDetachedReads([]detachedRead{read}, func(time.Duration) {})
		case read.Refusal == nil && e.requiredReads.addRead(read):
		case read.Refusal != nil && e.refusableReads.admitRead(now, timing.Apply(overloadInterval)) && e.refusableReads.addRead(read):
		default:
			e.dropDetachedRead(read)
		}
	}
	e.startWaitingReads()
}

func (e *executor) dropDetachedRead(read detachedRead) {
	switch read.Rows.Close(); {
	case read.Refusal != nil:
		e.store.statistics.DroppedReadCount++
		read.results = codec.AppendBytes(nil, read.Refusal)
		e.finishDetachedRead(&read)
	case read.isReplicaRead():
		e.refuseReplicaRead(read.ticket.request)
	default:
		e.store.statistics.DroppedReadCount++
	}
}

func (e *executor) refuseReplicaRead(request *clientRequest) {
	e.store.statistics.DroppedReadCount++
	e.store.frameSender.sendResponse(request, &protocol.Response{RequestID: request.ID, Status: protocol.StatusOverloaded})
}

func (e *executor) startWaitingReads() {
	now := e.store.options.Loop.Now()
	e.slots.updateLimit(now)
	for _, queue := range [...]*detachedQueue{&e.requiredReads, &e.refusableReads} {
		// Expired reads leave even while all slots wait for the disk, because their snapshots keep obsolete sstables.
		for len(queue.reads) > 0 && now >= queue.reads[0].expiry {
			e.dropDetachedRead(queue.removeRead())
		}
		for len(queue.reads) > 0 && e.slots.usedCount < e.slots.getLimit(e.prefetchJobCount) {
			reads := e.takeJobReads(queue)
			e.slots.usedCount++
			e.startDetachedReads(reads, func(duration time.Duration) {
				if e.slots.usedCount--; reads[0].IsShort {
					e.slots.recordRead(duration / time.Duration(len(reads)))
				}
				e.startWaitingReads()
			})
		}
	}
}

// takeJobReads returns some short reads, or one scan.
func (e *executor) takeJobReads(queue *detachedQueue) (reads []detachedRead) {
	maxCount := 1 + 2*len(queue.reads)/e.slots.getLimit(e.prefetchJobCount)
	if duration := e.slots.meanReadDuration; duration > 0 {
		maxCount = max(maxCount, int(minJobDuration/duration))
	}
	reads = append(make([]detachedRead, 0, min(maxCount, maxJobReadCount, len(queue.reads))), queue.takeRead())
	for len(reads) < cap(reads) && reads[0].canShareJob() && queue.reads[0].canShareJob() {
		reads = append(reads, queue.takeRead())
	}
	return reads
}

// startDetachedReads passes the duration of the job to done.
func (e *executor) startDetachedReads(reads []detachedRead, done func(duration time.Duration)) {
	loop := e.store.options.Loop
	var duration time.Duration
	loop.Go(func() {
		startTime := loop.Now()
		for index := range reads {
			read := &reads[index]
			read.failure = catchFailure(func() { read.results = codec.AppendBytes(nil, read.Compute()) })
			read.Rows.Close()
		}
		duration = loop.Now() - startTime
	}, func() {
		done(duration)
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
