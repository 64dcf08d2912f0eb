package multiraft

import "github.com/kalden/kalden/internal/base/prefetch"

// prefetchReplicas loads the replicas that have events in a shard, one level of pointers at a time.
// Of thousands of replicas few are in the CPU cache, and their misses would otherwise not overlap.
func (sc *scheduler) prefetchReplicas(h *shard) {
	replicas := h.prefetched[:0]
	for _, held := range h.synced {
		replicas = append(replicas, held.replica)
	}
	for _, message := range h.inbox {
		replicas = append(replicas, sc.store.replicas[message.header.rangeID])
	}
	for _, request := range h.requests {
		replicas = append(replicas, sc.store.replicas[request.RangeID])
	}
	for _, r := range replicas {
		prefetch.ForWrite(r)
	}
	for _, r := range replicas {
		if r != nil {
			prefetch.ForWrite(r.log)
			prefetch.ForWrite(r.raft)
			for _, m := range r.membership.members {
				prefetch.ForWrite(m)
			}
		}
	}
	for _, r := range replicas {
		if r != nil && r.log != nil {
			r.log.entries.prefetchTail()
		}
	}
	h.prefetched = clearSlice(replicas)
}
