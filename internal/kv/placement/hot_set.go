package placement

import (
	"encoding/json"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Frames and syncs per transfer grow with the number of nodes that transfers write to. A large cluster
// therefore keeps its hashed ranges and the oracle on a few nodes, the hot set (journal/decisions/hot-set.md).
// A tail is placed on other nodes while it is empty and stays there. Evidence is copied only if the hot set has most disks.

var hashedTables = []keyspace.Table{keyspace.TableAccount, keyspace.TableRequest}

// hotSet is the replicated choice of those nodes. It is the scheduler's goal, which the ranges trail.
type hotSet struct {
	// Revision increases by one with each change. A write with any other revision has no effect.
	Revision uint64 `json:"revision"`
	// Copysets are disjoint. There are none if the cluster is too small for CopysetCount of them.
	Copysets [][]protocol.StoreID `json:"copysets"`
	// HasSixVoters is set while the ranges that still change should have quorum.MaxVoterCount voters, also without Copysets.
	HasSixVoters bool `json:"has_six_voters,omitempty"`
	// CopysetCount is the number of copysets that load, disks and memory need. LoadCopysetCount is the
	// number that the load alone needs if all members lead.
	CopysetCount     int `json:"copyset_count"`
	LoadCopysetCount int `json:"load_copyset_count"`
	// AllMembersLead is set while one leader per copyset, which is faster, cannot carry the load.
	AllMembersLead bool `json:"all_members_lead"`
	// LeaderCount, unless it is zero, replaces AllMembersLead and SpansCluster in a cluster with colocated gateways: that
	// many members of each copyset lead. It needs versions.ColocatedGateways.
	LeaderCount int `json:"leader_count,omitempty"`
	// ExceedsCaches is set from when the reads of accounts that do not fit the caches need all members to lead, until they have
	// fitted for a whole Settings.ShrinkAfter. A restart or a quiet night thus does not return those reads to one disk.
	ExceedsCaches bool `json:"exceeds_caches,omitempty"`
	// SpansCluster is set while the load needs more copysets than leave a third of the nodes cold. There are
	// then as many as the racks allow, and they hold the tails too.
	SpansCluster bool `json:"spans_cluster,omitempty"`
	// Tails excludes the tails that a decrease has left with an idle last range.
	Tails TailCount `json:"tails,omitzero"`
}

// NodeRole says which ranges placement gives to a node.
type NodeRole string

// Node roles.
const (
	// RoleMixed is the role of every node of a cluster without a hot set.
	RoleMixed       NodeRole = "mixed"
	RoleHotLeader   NodeRole = "hot-leader"
	RoleHotFollower NodeRole = "hot-follower"
	// RoleCold nodes hold the ranges that no transfer writes, and stand by. RoleTail nodes also hold a tail.
	RoleCold NodeRole = "cold"
	RoleTail NodeRole = "tail"
)

func readHotSet(rows *storage.Range) (stored hotSet) {
	if value, found := rows.Get(storage.ColumnData, makeRowKey(rowHotSet)); found {
		assertRowDecoded(makeRowKey(rowHotSet), json.Unmarshal(value, &stored))
	}
	return stored
}

func (m *stateMachine) writeHotSet(next hotSet) {
	if next.Revision == m.hotSet.Revision+1 {
		m.hotSet = next
		m.host.GetRows().Set(storage.ColumnData, makeRowKey(rowHotSet), protocol.EncodeJSON(next))
	}
}

func (h *hotSet) getVoterCount() int {
	if h.HasSixVoters {
		return quorum.MaxVoterCount
	}
	return quorum.MinVoterCount
}

func (h *hotSet) hasMember(store protocol.StoreID) bool {
	return slices.ContainsFunc(h.Copysets, func(members []protocol.StoreID) bool { return slices.Contains(members, store) })
}

// hotCopyset is one element of hotSet.Copysets.
type hotCopyset struct {
	// stores lacks a member that has left the cluster.
	stores []*storeState
	// leaderOrder holds the same stores, from the one that should lead first to the last of its successors.
	leaderOrder []*storeState
	// weight is set by the scheduler: the getRangeWeight of all ranges that have a majority here.
	weight int64
}

// assignRoles derives hotCopysets and the role of each store from hotSet.
func (s *clusterState) assignRoles() {
	s.hotCopysets = nil
	isMajority := 2*s.hotSet.getVoterCount()*len(s.hotSet.Copysets) > s.nodeCount
	acceptsTails := s.hotSet.SpansCluster || s.sharesTailWithHotSet() || s.hotSet.HasSixVoters && !s.canHoldSixVoters(func(store *storeState) bool {
		return store.isMember() && !s.hotSet.hasMember(store.Store)
	})
	for _, store := range s.stores {
		switch store.hotCopyset, store.acceptsColdRanges, store.acceptsTails = nil, isMajority, acceptsTails; {
		case len(s.hotSet.Copysets) == 0:
			store.role = RoleMixed
		case store.replicaCounts[classTail] > 0:
			store.role = RoleTail
		default:
			store.role = RoleCold
		}
	}
	for _, members := range s.hotSet.Copysets {
		hot := new(hotCopyset)
		for _, member := range members {
			if store := s.storesByID[member]; store != nil {
				hot.stores, store.hotCopyset, store.role = append(hot.stores, store), hot, RoleHotFollower
				if s.hotSet.AllMembersLead {
					store.role = RoleHotLeader
				}
			}
		}
		if len(hot.stores) > 0 {
			leaderCount := s.countLeaders(hot)
			hot.orderLeaders(len(s.hotCopysets), leaderCount)
			for _, store := range hot.leaderOrder[:leaderCount] {
				store.role = RoleHotLeader
			}
		}
		s.hotCopysets = append(s.hotCopysets, hot)
	}
}

func rotateSlice[T any](values []T, count int) []T {
	count %= len(values)
	return slices.Concat(values[count:], values[:count])
}

// getHashedLoad returns the operations per second of the busiest hashed ranges that the store leads.
func (s *storeState) getHashedLoad() (load float64) {
	for _, led := range s.report.Leaders {
		if len(led.StartKey) > 0 && slices.Contains(hashedTables, keyspace.GetTable(led.StartKey)) {
			load += led.Load
		}
	}
	return load
}

func (s *clusterState) hasHotSet() bool { return len(s.hotCopysets) > 0 }

// isSuitedTo reports whether the role of the store includes ranges of class.
func (s *storeState) isSuitedTo(class rangeClass) bool {
	switch {
	case s.role == RoleMixed || class.belongsOnHotSet() == (s.hotCopyset != nil):
		return true
	case class == classTail:
		return s.acceptsTails
	}
	return s.acceptsColdRanges && !class.belongsOnHotSet()
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
