package repair

import (
	"errors"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// ErrOutvoted is the failure of a replica whose rows must be replaced although they can be read.
var ErrOutvoted = errors.New("the other voters form a quorum and agree on a different checksum of the rows")

// ErrSuperseded is like ErrOutvoted, for a replica of a history range whose log the range has given up.
var ErrSuperseded = errors.New("the range has resumed without this replica, and without entries on which nothing relies")

// Replica is one that has failed and left Raft.
type Replica interface {
	GetDescriptor() *protocol.Descriptor
	// GetLogBounds returns the position before the first retained entry, and the last one.
	GetLogBounds() (base, last raftlog.Position)
	// SendNotices tells the other members of the failure. With needsSnapshot, it also sends them a rejoin.Query.
	SendNotices(needsSnapshot bool)
	// ReopenReplica restarts the replica from its stored rows, which leads to ForgetFailure, or calls onError.
	ReopenReplica(onError func())
	// DeleteRows runs linkRows outside the loop, deletes the rows and metadata, frees the span and calls done.
	DeleteRows(linkRows, done func())
}

// State is the stage that a failed replica has reached.
type State uint8

const (
	// StateViolated keeps the stored rows and the log, and lasts until a restart.
	StateViolated State = iota
	// StateDamaged keeps them until the rows can be read again, or a whole snapshot has arrived.
	StateDamaged
	// StateReopening lasts for Replica.ReopenReplica.
	StateReopening
	// StateDeleting lasts for Replica.DeleteRows.
	StateDeleting
	// StateMissing has its log but no rows, and waits for the installation of a snapshot.
	StateMissing
)

// Failure is the state of one failed replica.
type Failure[R Replica] struct {
	Replica    R
	store      Store
	state      State
	isOutvoted bool
	// noticeTick is the tick from which the next notice is due, and reopenTick that from which the replica may be reopened.
	noticeTick, reopenTick int
	// sourceTick is the last tick at which a member could have sent an acceptable snapshot.
	sourceTick int
	// hasIntactLog tells of each member whether it was running, and not below a durable floor, at its latest answer.
	hasIntactLog map[protocol.ReplicaID]bool
	// canDiscardLog is set once those members form a quorum, or a running voter's log has reached the end of this one.
	canDiscardLog bool
}

// GetState returns the stage of the repair.
func (f *Failure[R]) GetState() State { return f.state }

// NeedsSnapshot reports whether the replica waits for a snapshot.
func (f *Failure[R]) NeedsSnapshot() bool { return f.state == StateDamaged || f.state == StateMissing }

// HandleAnswer takes the answer to a notice. A replica that is not running has no committed position, and is no source.
func (f *Failure[R]) HandleAnswer(senderID protocol.ReplicaID, answer rejoin.Answer) {
	f.hasIntactLog[senderID] = answer.Committed.Index != 0 && answer.Last.Index != 0
	if answer.Committed.Index == 0 {
		return
	}
	descriptor := f.Replica.GetDescriptor()
	// Such a quorum has each committed entry. It may be waiting for an uncommitted one that only this log has.
	if descriptor.HasQuorum(func(voter protocol.Replica) bool { return f.hasIntactLog[voter.ID] }) {
		f.canDiscardLog = true
	}
	_, last := f.Replica.GetLogBounds()
	if sender, isMember := descriptor.FindReplica(senderID); isMember && sender.Role.CanVote() && !answer.Last.IsBefore(last) {
		f.canDiscardLog = true
	}
	if f.AcceptsSnapshot(answer.Committed.Index) {
		f.sourceTick = f.store.GetTick()
	}
}

// AcceptsSnapshot reports whether a snapshot at index satisfies invariant 2.
func (f *Failure[R]) AcceptsSnapshot(index uint64) bool {
	base, _ := f.Replica.GetLogBounds()
	return index >= base.Index || f.canDiscardLog ||
		slices.ContainsFunc(f.Replica.GetDescriptor().Replicas, func(listed protocol.Replica) bool { return f.store.IsAbandoned(listed.Store) })
}

// LacksSource reports whether no member that is up can replace the rows.
func (f *Failure[R]) LacksSource() bool {
	return f.NeedsSnapshot() && f.store.GetTick()-f.sourceTick >= 2*rejoin.WaitTickCount
}
