package rejoin

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
)

// View is the state of a replica and its store at one event. The Machine keeps none of its slices.
type View struct {
	Tick int
	// HasJoined is set once the store may send messages. IsTrusted is set if its disk is known to be current for this replica.
	HasJoined, IsTrusted bool
	// An operator has given up AbandonedStores. The store had provably fenced FencedStores before it stopped.
	AbandonedStores, FencedStores []protocol.StoreID

	// Descriptor is the one that the replica has applied.
	Descriptor *protocol.Descriptor
	// LiveMembers lists the other replicas that are up, including those that no descriptor lists yet.
	LiveMembers []protocol.ReplicaID
	// HasLeader is set if the replica's Raft state names a leader.
	HasLeader bool
	// HasUnappliedMembershipChange refers to committed entries. It matters only for an untrusted store beside an absent voter.
	HasUnappliedMembershipChange bool
	Term                         uint64
	// DurableFloor is zero, or the position at which the log ended before it lost entries.
	Last, Applied, DurableFloor raftlog.Position
}

func (v *View) isAbandoned(listed protocol.Replica) bool {
	return slices.Contains(v.AbandonedStores, listed.Store)
}

// Effects are the result of an event. The caller performs them in the order of the fields.
type Effects struct {
	// IsOldCopy is set if an answer proves that the disk has lost an acknowledged entry. The store must retire.
	IsOldCopy bool
	// NewDescriptor, if set, may list unknown members. The caller watches them, and then calls RestartRound.
	NewDescriptor *protocol.Descriptor
	// Query goes to each of Recipients, once the replica's own term is durably at least Query.MinTerm.
	Query      Query
	Recipients []protocol.ReplicaID
	// SnapshotRecipient, unless it is zero, is a voter without a running replica. The replica offers it a snapshot of its own rows.
	SnapshotRecipient protocol.ReplicaID
	// Activation is set when the replica stops being passive.
	Activation *Activation
}

// Activation tells a replica how to enter Raft.
type Activation struct {
	// VotedTerm, unless it is zero, is the term in which the replica must treat its vote as cast.
	VotedTerm  uint64
	SkipsTerms bool
	// SkipsEra adds TermsPerEra to that skip.
	SkipsEra bool
	// LeaderID is zero, or a live member that has led recently.
	LeaderID protocol.ReplicaID
}
