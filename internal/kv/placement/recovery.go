package placement

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// rangeIDInverse undoes the multiplication of a range ID in the key of a rowCopysetRange.
const rangeIDInverse = 0xf1de83e19937733d

// listStoreRanges returns the IDs of the ranges that have a member on store. They are complete only if
// the directory is. An untrusted store asks for them once its own replicas have caught up.
func (d *directory) listStoreRanges(store protocol.StoreID) (rangeIDs []protocol.RangeID) {
	d.copysets.Scan(func(id copysetID, set *copyset) bool {
		if _, isMember := set.template.FindStore(store); isMember {
			prefix := codec.AppendUint64(makeRowKey(rowCopysetRange), id)
			d.rows.Scan(storage.ColumnData, prefix, makeRowKey(rowCopysetRange+1), func(key, _ []byte) bool {
				suffix, isInCopyset := bytes.CutPrefix(key, prefix)
				if isInCopyset {
					rangeIDs = append(rangeIDs, protocol.RangeID(binary.BigEndian.Uint64(suffix)*rangeIDInverse))
				}
				return isInCopyset
			})
		}
		return true
	})
	return rangeIDs
}

// listStoppedRanges returns the ranges that lack a quorum only because replicas on live stores have stopped.
func (s *clusterState) listStoppedRanges() (ranges []protocol.RangeStatus) {
	storesByKey := make(map[string][]protocol.StoreID)
	for _, store := range s.stores {
		for _, stopped := range store.report.StoppedRanges {
			storesByKey[string(stopped.StartKey)] = append(storesByKey[string(stopped.StartKey)], store.Store)
		}
	}
	isLive := func(member protocol.Replica) bool { return s.storesByID[member.Store].isLive }
	for _, key := range slices.Sorted(maps.Keys(storesByKey)) {
		isRunning := func(member protocol.Replica) bool {
			return isLive(member) && !slices.Contains(storesByKey[key], member.Store)
		}
		if descriptor := s.directory.findRange([]byte(key)); descriptor != nil && descriptor.HasQuorum(isLive) && !descriptor.HasQuorum(isRunning) {
			ranges = append(ranges, s.describeMembers(descriptor, storesByKey[key]))
		}
	}
	return ranges
}

// FindNodeNames returns the names that the node's own replica of the placement group, if it has one,
// knows for addresses. It needs no leader, so they can be outdated.
func (a *Agent) FindNodeNames(addresses []string) map[string]string {
	if a.machine == nil || !a.machine.isLoaded.Load() || len(addresses) == 0 {
		return nil
	}
	names := make(map[string]string)
	a.machine.registry.byName.Scan(func(name string, entry *registration) bool {
		if slices.Contains(addresses, entry.Address) {
			names[entry.Address] = name
		}
		return true
	})
	return names
}

// Registry lists the processes of the cluster without their liveness or figures.
type Registry struct {
	Nodes    []NodeStatus `json:"nodes"`
	Gateways []Gateway    `json:"gateways"`
	// RemovalTimestamp follows the last answer of each gateway that was removed from generationsVersion on.
	RemovalTimestamp uint64 `json:"removal_timestamp,omitempty"`
}

// EncodeRegistry returns the Registry of the node's own replica of the placement group as JSON, or nil
// without one. It needs no leader, so it can be outdated.
func (a *Agent) EncodeRegistry() []byte {
	if a.machine == nil || !a.machine.isLoaded.Load() {
		return nil
	}
	registry := Registry{RemovalTimestamp: a.machine.processes.header.RemovalTimestamp}
	for _, entry := range a.machine.registry.byName.Values() {
		registry.Nodes = append(registry.Nodes, NodeStatus{Node: entry.Node, State: entry.State})
	}
	for _, entry := range a.machine.processes.entries.Values() {
		if entry.IsGateway {
			registry.Gateways = append(registry.Gateways, Gateway{Name: entry.Name, URL: entry.URL})
		}
	}
	return protocol.EncodeJSON(registry)
}

// FindRoute looks key up in the node's own replica of the placement group. It needs no leader, so the route can be outdated.
func (a *Agent) FindRoute(key []byte) (route protocol.Route, found bool) {
	if a.machine != nil && a.machine.isLoaded.Load() && !a.machine.isClosed {
		a.machine.host.RunGuarded(func() { route.Descriptor = a.machine.directory.findRange(key) })
	}
	return route, route.Descriptor != nil
}
