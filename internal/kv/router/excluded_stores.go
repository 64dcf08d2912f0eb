package router

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// ExcludeStores forgets, and from then on rejects, each route whose quorum needs a store that an operator has given
// up. Such stores may still run, and serve the history that a recovery has replaced (docs/range-recovery.md).
func (r *Router) ExcludeStores(stores []protocol.StoreID) {
	previousCount := len(r.excludedStores)
	for _, store := range stores {
		if !slices.Contains(r.excludedStores, store) {
			r.excludedStores = append(r.excludedStores, store)
		}
	}
	if len(r.excludedStores) == previousCount {
		return
	}
	var removed []*cachedRange
	r.cache.tree.Scan(func(item cacheItem) bool {
		if r.isExcluded(item.entry.route.Descriptor) {
			removed = append(removed, item.entry)
		}
		return true
	})
	for _, entry := range removed {
		r.cache.removeRange(entry)
	}
	r.rerouteQueues(removed)
}

func (r *Router) isExcluded(descriptor *protocol.Descriptor) bool {
	return len(r.excludedStores) > 0 && descriptor != nil &&
		!descriptor.HasQuorum(func(member protocol.Replica) bool { return !slices.Contains(r.excludedStores, member.Store) })
}
