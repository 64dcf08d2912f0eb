package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// maxCaughtUpLag is the number of applied entries that a member may lack and still be promoted or
// made leader. Both hold up the range until the member has them.
const maxCaughtUpLag = 16

func (rp *replicator) isCaughtUp(replicaID protocol.ReplicaID) bool {
	isCaughtUp := replicaID == rp.replica.id
	rp.visitProgress(func(m *member, progress tracker.Progress) {
		if m.ID == replicaID {
			isCaughtUp = m.isUp() && !m.peer.IsSuspected() && !m.needsSnapshot() && progress.State == tracker.StateReplicate &&
				progress.Match >= rp.replica.election.termStartIndex && rp.getUsableIndex(m, progress.Match)+rp.getCaughtUpLag() >= rp.replica.applied.Index
		}
	})
	return isCaughtUp
}

func (ms *membership) transferLeaderTo(targets []protocol.Location) (isDone bool, err error) {
	r := ms.replica
	if len(targets) != 1 {
		return false, fmt.Errorf("targets has %d elements, expected 1", len(targets))
	}
	target, isMember := r.descriptor.FindStore(targets[0].Store)
	if !isMember || !target.Role.IsNewVoter() {
		return false, fmt.Errorf("store %d at %s is not a voter of range %d", targets[0].Store, targets[0].Address, r.descriptor.ID)
	}
	if target.ID != r.id && r.replicator.isCaughtUp(target.ID) {
		ms.transferLeader(target.ID)
	}
	return target.ID == r.id, nil
}

func (ms *membership) transferLeader(replicaID protocol.ReplicaID) {
	if !ms.isChanging {
		ms.replica.raft.TransferLeader(uint64(replicaID))
		// The target cannot campaign while it has not applied a committed membership change.
		ms.replica.replicator.sendHeartbeats()
	}
}

// abandonTransfer resumes the writes at once if they wait for a transfer to m, which has failed.
func (ms *membership) abandonTransfer(m *member) {
	if r := ms.replica; r.raft.BasicStatus().LeadTransferee == uint64(m.ID) {
		r.raft.TransferLeader(uint64(r.id)) // The library takes a transfer to the leader as a cancellation.
		r.store.pending.addReplica(r)
	}
}

// setReplicas reports whether targets are exactly the members and all are voters. Otherwise it
// proposes the next step. A voter is demoted before it is removed, so it is never deleted while
// another replica, which has not yet learned of the change, still needs its vote.
func (ms *membership) setReplicas(targets []protocol.Location, generation uint64) (isDone bool, err error) {
	r := ms.replica
	if len(targets) == 0 {
		return false, errors.New("targets is empty")
	}
	next := ms.newNextDescriptor()
	var roleChanges []*raftpb.ConfChangeSingle
	surplusIndex, areLearnersReady, keepsLearner := -1, true, false
	for index := range next.Replicas {
		member := &next.Replicas[index]
		isTarget := slices.ContainsFunc(targets, func(target protocol.Location) bool { return target.Store == member.Store })
		switch {
		case isTarget && member.Role == quorum.RoleLearner:
			member.Role, areLearnersReady = quorum.RoleIncoming, areLearnersReady && r.replicator.isCaughtUp(member.ID)
			roleChanges = append(roleChanges, newChange(raftpb.ConfChangeAddNode, member.ID))
		case !isTarget && member.Role == quorum.RoleLearner && r.store.options.NeedsLearner != nil && r.store.options.NeedsLearner(r.descriptor, *member):
			keepsLearner = true
		case !isTarget && member.Role == quorum.RoleLearner:
			surplusIndex = index
		case !isTarget:
			member.Role = quorum.RoleOutgoing
			roleChanges = append(roleChanges, newChange(raftpb.ConfChangeAddLearnerNode, member.ID))
		}
	}
	absentIndex := slices.IndexFunc(targets, func(target protocol.Location) bool {
		_, isMember := next.FindStore(target.Store)
		return !isMember
	})
	switch {
	case r.descriptor.IsJoint():
	case absentIndex < 0 && surplusIndex < 0 && len(roleChanges) == 0:
		return !keepsLearner, nil
	case !ms.canChange() || generation != r.descriptor.Generation:
	case surplusIndex >= 0:
		ms.removeLearner(surplusIndex)
	case absentIndex >= 0:
		ms.addLearner(targets[absentIndex])
	case areLearnersReady && next.HasQuorum(ms.isUp) && ms.areRemainingVotersReady(next):
		ms.proposeMembership(next, raftpb.ConfChangeTransitionJointExplicit, roleChanges...)
	}
	return false, nil
}

// areRemainingVotersReady is false if next ends six voters, and keeps one that is behind. In a final range
// each must have synced every applied entry, because any one of them may later have to answer alone.
func (ms *membership) areRemainingVotersReady(next *protocol.Descriptor) bool {
	r, areReady := ms.replica, true
	if r.descriptor.CountVoters() < quorum.MaxVoterCount || next.CountVoters() >= quorum.MaxVoterCount {
		return true
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if listed, _ := next.FindReplica(protocol.ReplicaID(id)); listed.Role.IsNewVoter() {
			areReady = areReady && r.replicator.isCaughtUp(listed.ID) && (!next.IsFinal || progress.Match >= r.applied.Index)
		}
	})
	return areReady
}

func (ms *membership) addLearner(location protocol.Location) {
	next := ms.newNextDescriptor()
	learner := protocol.Replica{Location: location, ID: next.NextReplicaID, Role: quorum.RoleLearner}
	next.Replicas = append(next.Replicas, learner)
	next.NextReplicaID++
	ms.proposeMembership(next, raftpb.ConfChangeTransitionAuto, newChange(raftpb.ConfChangeAddLearnerNode, learner.ID))
}

func (ms *membership) removeLearner(index int) {
	next := ms.newNextDescriptor()
	change := newChange(raftpb.ConfChangeRemoveNode, next.Replicas[index].ID)
	next.Replicas = slices.Delete(next.Replicas, index, index+1)
	ms.proposeMembership(next, raftpb.ConfChangeTransitionAuto, change)
}

// leaveJointConfiguration is called on every leader, so a joint configuration ends without the
// caller that began it. An outgoing leader first hands over to a replica that stays.
func (ms *membership) leaveJointConfiguration() {
	r := ms.replica
	if !r.descriptor.IsJoint() || !ms.canChange() {
		return
	}
	next := ms.newNextDescriptor()
	for index := range next.Replicas {
		switch member := &next.Replicas[index]; member.Role {
		case quorum.RoleIncoming:
			member.Role = quorum.RoleVoter
		case quorum.RoleOutgoing:
			member.Role = quorum.RoleLearner
		}
	}
	if ms.getRole() != quorum.RoleOutgoing {
		ms.proposeMembership(next, raftpb.ConfChangeTransitionAuto)
		return
	}
	slices.SortStableFunc(next.Replicas, func(a, b protocol.Replica) int { return r.compareAsLeaders(a.Store, b.Store) })
	if index := slices.IndexFunc(next.Replicas, func(member protocol.Replica) bool {
		return member.Role == quorum.RoleVoter && r.replicator.isCaughtUp(member.ID)
	}); index >= 0 && r.raft.BasicStatus().LeadTransferee == 0 {
		ms.transferLeader(next.Replicas[index].ID)
	}
}

func (ms *membership) newNextDescriptor() *protocol.Descriptor {
	next := *ms.replica.descriptor
	next.Generation++
	next.Replicas = slices.Clone(next.Replicas)
	return &next
}

func newChange(changeType raftpb.ConfChangeType, replicaID protocol.ReplicaID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(uint64(replicaID))}
}

func (ms *membership) proposeMembership(next *protocol.Descriptor, transition raftpb.ConfChangeTransition, changes ...*raftpb.ConfChangeSingle) {
	ms.beginChange(ms.replica.raft.ProposeConfChange(&raftpb.ConfChangeV2{Transition: &transition, Changes: changes, Context: next.AppendTo(nil)}))
}

func (ms *membership) applyMembershipChange(data []byte, previous position) {
	r := ms.replica
	change, next, err := decodeMembershipChange(data)
	if err != nil {
		invariant.Failf("decode membership change at index=%d: %v", r.applied.Index, err)
	}
	if next.Generation != r.descriptor.Generation+1 {
		return // Another change was applied after this one was proposed.
	}
	if isRemoved(next, r.id) {
		// A flush that precedes the deletion must not record this entry as applied.
		r.applied = previous
		r.rememberRemoval(next)
		r.destroyReplica()
		return
	}
	if leader := ms.findMember(r.election.leaderID); leader != nil && isRemoved(next, leader.ID) {
		r.election.forgetLeader(leader)
	}
	r.raft.ApplyConfChange(change)
	ms.setDescriptor(next)
	// After a restart the replica would otherwise need a quorum of the previous members to learn of the commit.
	r.store.logWriter.recordCommitIndex(r.log)
	if r.isLeader() {
		r.store.options.Logger.Info("changed replicas", "range_id", next.ID, "replicas", next.Replicas)
		r.replicator.sendHeartbeats()
	}
}

// proposeDescriptor takes a result of newNextDescriptor whose span and members are unchanged.
func (ms *membership) proposeDescriptor(next *protocol.Descriptor) {
	ms.beginChange(ms.replica.raft.Propose(next.AppendTo([]byte{entryDescriptor})))
}

func (ms *membership) applyDescriptor(data []byte) {
	r, reader := ms.replica, codec.NewReader(data)
	if next := r.readCommittedDescriptor(&reader); next.Generation == r.descriptor.Generation+1 {
		ms.setDescriptor(next)
		// A replica that restarts alone must know that it is final.
		r.store.logWriter.recordCommitIndex(r.log)
	}
}

func (ms *membership) endChange() { ms.isChanging = false }

// beginChange records the outcome of proposing a split or membership change. Followers learn of
// its commit at once, because a new range or voter cannot work until they have applied it.
func (ms *membership) beginChange(proposalErr error) {
	ms.isChanging = proposalErr == nil
	ms.replica.replicator.announceCommits(3)
}

// canChange reports whether a split or membership change can be proposed now.
func (ms *membership) canChange() bool { return ms.replica.election.isServing && !ms.isChanging }

// decodeMembershipChange returns the change in an entry's data, and the descriptor that results from it.
func decodeMembershipChange(data []byte) (*raftpb.ConfChangeV2, *protocol.Descriptor, error) {
	var change raftpb.ConfChangeV2
	err := proto.Unmarshal(data, &change)
	reader := codec.NewReader(change.GetContext())
	next := protocol.ReadDescriptor(&reader)
	return &change, next, errors.Join(err, reader.Err())
}

// readCommittedDescriptor stops a replica that cannot decode a descriptor. Skipping the entry would make it differ from the others.
func (r *replica) readCommittedDescriptor(reader *codec.Reader) *protocol.Descriptor {
	descriptor := protocol.ReadDescriptor(reader)
	if err := reader.Err(); err != nil {
		invariant.Failf("decode descriptor at index=%d: %v", r.applied.Index, err)
	}
	return descriptor
}
