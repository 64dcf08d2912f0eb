package multiraft

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Sites describes a store and its peers in a cluster whose racks are sites. In the zero value all stores are equal.
type Sites struct {
	// RankedStores groups them from the most preferred leaders to the least. It affects only who campaigns first and who
	// is handed a leadership, so stores need not agree on it.
	RankedStores [][]protocol.StoreID `json:"ranked_stores"`
	// LocalStores are those of them in the site of the store.
	LocalStores []protocol.StoreID `json:"local_stores"`
	// Successors, which does not depend on sites, orders the stores of one rank for the ranges that transfers write.
	// All those of a failed or degraded leader then go to one store.
	Successors []protocol.StoreID `json:"successors,omitempty"`
}

// SetSites replaces what the store knows of sites.
func (s *Store) SetSites(sites Sites) { s.sites = sites }

// HasRemoteStore reports whether a peer is in another site.
func (s Sites) HasRemoteStore() bool {
	return slices.ContainsFunc(slices.Concat(s.RankedStores...), s.isRemote)
}

// getRank returns the number of groups for an unlisted store.
func (s Sites) getRank(store protocol.StoreID) int {
	for rank, stores := range s.RankedStores {
		if slices.Contains(stores, store) {
			return rank
		}
	}
	return len(s.RankedStores)
}

// compareAsLeaders is negative if a is preferred to b as the leader of the range.
func (r *replica) compareAsLeaders(a, b protocol.StoreID) int {
	sites := &r.store.sites
	order := cmp.Compare(sites.getRank(a), sites.getRank(b))
	if table := keyspace.GetTable(r.descriptor.StartKey); order != 0 || table == keyspace.TablePlacement || table == keyspace.TableJournal || r.descriptor.IsHistory() {
		return order
	}
	// As an unsigned number, the index -1 of an unlisted store is the highest.
	return cmp.Compare(uint(slices.Index(sites.Successors, a)), uint(slices.Index(sites.Successors, b)))
}

func (s Sites) isLocal(store protocol.StoreID) bool { return slices.Contains(s.LocalStores, store) }

// isRemote is false for an unlisted store, like isLocal.
func (s Sites) isRemote(store protocol.StoreID) bool {
	return s.getRank(store) < len(s.RankedStores) && !s.isLocal(store)
}

// getTwoSiteIndex returns the highest index that a voter in the leader's site and one in another have both synced.
func (r *replica) getTwoSiteIndex() uint64 {
	var localIndex, remoteIndex uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		switch member, isMember := r.descriptor.FindReplica(protocol.ReplicaID(id)); {
		case !isMember || !member.Role.IsNewVoter():
		case r.store.sites.isLocal(member.Store):
			localIndex = max(localIndex, progress.Match)
		case r.store.sites.isRemote(member.Store):
			remoteIndex = max(remoteIndex, progress.Match)
		}
	})
	return min(localIndex, remoteIndex)
}
