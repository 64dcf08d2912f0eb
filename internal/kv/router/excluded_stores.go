package router

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// ExcludeStores forgets, and from then on rejects, each route whose quorum needs a store that an operator has given
// up. Such stores may still run, and serve the history that a recovery has replaced (docs/operations/range-recovery.md).
func (r *Router) ExcludeStores(stores []protocol.StoreID) {
	previousCount := len(r.routes.excludedStores)
	for _, store := range stores {
		if !slices.Contains(r.routes.excludedStores, store) {
			r.routes.excludedStores = append(r.routes.excludedStores, store)
		}
	}
	if len(r.routes.excludedStores) == previousCount {
		return
	}
	var removed []*cachedRange
	r.routes.cache.tree.Scan(func(item cacheItem) bool {
		if r.routes.isExcluded(item.entry.route.Descriptor) {
			removed = append(removed, item.entry)
		}
		return true
	})
	for _, entry := range removed {
		r.routes.cache.removeRange(entry)
	}
	r.rerouteQueues(removed)
}
