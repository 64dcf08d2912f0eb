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

func (r *replica) queueWrite(request *clientRequest) {
	s, isLazy := r.store, request.Kind == protocol.KindLazyWrite
	if r.queuedWrites = append(r.queuedWrites, request); !isLazy {
		r.releaseWrites()
	} else if len(r.queuedWrites) == 1 && s.activeLeaderCount >= minLazyLeaderCount && !r.hasWaitingReads {
		request.isHeld = true
		releaseTime := s.now + s.options.Timing.Apply(protocol.MaxLazyDelay-lazyReleaseInterval)
		r.shard.heldWrites = append(r.shard.heldWrites, heldWrite{r, request, releaseTime})
	}
}

func (r *replica) releaseWrites() {
	if len(r.queuedWrites) > 0 {
		r.queuedWrites[0].isHeld = false
		r.store.pending.addReplica(r)
	}
}

func (s *Store) scheduleWriteRelease() {
	for index := range s.shards {
		if len(s.shards[index].heldWrites) > 0 {
			s.triggerWriteRelease()
			return
		}
	}
}

func (s *Store) releaseDueWrites() {
	now := s.options.Loop.Now()
	for index := range s.shards {
		h, count := &s.shards[index], 0
		for ; count < len(h.heldWrites) && h.heldWrites[count].releaseTime <= now; count++ {
			if held := h.heldWrites[count]; held.request.isHeld {
				held.replica.releaseWrites()
			}
		}
		h.heldWrites = slices.Delete(h.heldWrites, 0, count)
	}
	s.triggerStep()
}
