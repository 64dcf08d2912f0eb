package router

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// routeTable holds the known routes, and the lookups of the missing ones.
type routeTable struct {
	cache *rangeCache
	// directory may be nil.
	directory      Directory
	excludedStores []protocol.StoreID
	// misses is in order of creation, and missesByGap has the same elements.
	misses      []*miss
	missesByGap map[string]*miss
	// hasNewRanges and hasNewLeaders are set from a change of cache until the next flush.
	hasNewRanges, hasNewLeaders bool
}

// findNeighbor returns the last cached range before key in the table of key, or nil.
func (t *routeTable) findNeighbor(key []byte) *cachedRange {
	neighbor := t.cache.findFloor(key)
	if neighbor == nil || !bytes.HasPrefix(neighbor.route.Descriptor.StartKey, key[:min(len(key), 1)]) {
		return nil
	}
	return neighbor
}

// findGap returns miss.gap for a key without a route.
func (t *routeTable) findGap(key []byte) []byte {
	if neighbor := t.findNeighbor(key); neighbor != nil {
		return neighbor.route.Descriptor.EndKey
	}
	return key[:min(len(key), 1)]
}

func (t *routeTable) hasDirectory(key []byte) bool {
	return t.directory != nil && len(key) > 0 && !keyspace.GetTable(key).IsSystem()
}

func (t *routeTable) isExcluded(descriptor *protocol.Descriptor) bool {
	return len(t.excludedStores) > 0 && descriptor != nil &&
		!descriptor.HasQuorum(func(member protocol.Replica) bool { return !slices.Contains(t.excludedStores, member.Store) })
}
