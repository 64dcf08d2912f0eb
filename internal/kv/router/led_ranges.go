package router

import (
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// ListLedRanges returns, in key order, the cached ranges of table whose operations go to the node with address. It is empty while that node is down.
func (r *Router) ListLedRanges(table keyspace.Table, address string) (descriptors []*protocol.Descriptor) {
	r.routes.cache.tree.Ascend(cacheItem{startKey: table.GetStartKey()}, func(item cacheItem) bool {
		if keyspace.GetTable(item.startKey) != table {
			return false
		}
		if entry := item.entry; entry.hasLiveLeader() && entry.leader.address == address {
			descriptors = append(descriptors, entry.route.Descriptor)
		}
		return true
	})
	return descriptors
}
