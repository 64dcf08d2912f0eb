package multiraft

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// With fewer than minLazyLeaderCount active leaders, a store does not hold lazy writes: its
	// entries are either shared anyway, or too few to matter.
	minLazyLeaderCount = 200
	// lazyReleaseInterval is the precision of protocol.MaxLazyDelay, before scaling.
	lazyReleaseInterval = 5 * time.Millisecond
)

// heldWrite is a lazy write that waits, first in the queue of its replica, for another to share its entry.
type heldWrite struct {
	replica     *replica
	request     *clientRequest
	releaseTime time.Duration
}

func (p *proposer) queueWrite(request *clientRequest) {
	r := p.replica
	s, isLazy := r.store, request.Kind == protocol.KindLazyWrite
	p.queued = append(p.queued, request)
	if p.numberWrite(request); !isLazy {
		p.releaseWrites()
	} else if len(p.queued) == 1 && s.activeLeaderCount >= minLazyLeaderCount && !p.hasWaitingReads {
		request.isHeld = true
		releaseTime := s.now + s.options.Timing.Apply(protocol.MaxLazyDelay-lazyReleaseInterval)
		r.shard.heldWrites = append(r.shard.heldWrites, heldWrite{r, request, releaseTime})
	}
}

func (p *proposer) setWaitingReads(hasWaitingReads bool) {
	if p.hasWaitingReads = hasWaitingReads; hasWaitingReads {
		p.releaseWrites()
		p.scheduleObservation()
	}
}

func (p *proposer) releaseWrites() {
	if len(p.queued) > 0 {
		p.queued[0].isHeld = false
		p.replica.store.pending.addReplica(p.replica)
	}
}

func (rr *requestRouter) scheduleWriteRelease() {
	for index := range rr.store.shards {
		if len(rr.store.shards[index].heldWrites) > 0 {
			rr.triggerWriteRelease()
			return
		}
	}
}

func (rr *requestRouter) releaseDueWrites() {
	s := rr.store
	now := s.options.Loop.Now()
	for index := range s.shards {
		h, count := &s.shards[index], 0
		for ; count < len(h.heldWrites) && h.heldWrites[count].releaseTime <= now; count++ {
			if held := h.heldWrites[count]; held.request.isHeld {
				held.replica.proposer.releaseWrites()
			}
		}
		h.heldWrites = slices.Delete(h.heldWrites, 0, count)
	}
	s.scheduler.triggerStep()
}
