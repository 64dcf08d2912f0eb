package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// membership holds a replica's view of the other members, and changes the set of members.
type membership struct {
	replica *replica
	// members are the other replicas, including senders that the descriptor does not list yet.
	members     []*member
	memberArray [4]*member
	// isChanging is set while a split or membership change is proposed and not yet applied.
	isChanging bool
	// staleRecipients went down while the library had output, whose responses to them must be dropped.
	staleRecipients []uint64
}

// member is the local state about another replica.
type member struct {
	protocol.Replica
	peer *liveness.Peer
	// The remaining fields are used by the leader.
	followerState
}

// isUp also requires the member's own store, and not a successor, to be at its address.
func (m *member) isUp() bool { return m.peer.IsUp() && m.peer.Store == m.Store }

// isRemoved reports whether descriptor proves that replicaID has been removed from its range.
func isRemoved(descriptor *protocol.Descriptor, replicaID protocol.ReplicaID) bool {
	_, isMember := descriptor.FindReplica(replicaID)
	return !isMember && replicaID < descriptor.NextReplicaID
}

func (ms *membership) setDescriptor(descriptor *protocol.Descriptor) {
	r := ms.replica
	r.descriptor, r.store.mayHaveSilentMember = descriptor, true
	r.store.handshake.observeDescriptor(descriptor)
	r.store.mayHaveIncompleteRange = r.store.mayHaveIncompleteRange || descriptor.IsIncomplete()
	ms.members = slices.DeleteFunc(ms.members, func(m *member) bool {
		if !isRemoved(descriptor, m.ID) {
			return false
		}
		ms.announceRemoval(m, minRemovalNoticeInterval)
		r.store.monitor.Unwatch(m.peer)
		return true
	})
	for _, listed := range descriptor.Replicas {
		if m := ms.findMember(listed.ID); m != nil {
			m.Role = listed.Role
		} else if listed.ID != r.id {
			ms.addMember(listed)
		}
	}
	r.store.changed.addReplica(r)
}

// The notice of a removal is repeated at intervals that double between these bounds, before scaling. A replica
// that misses it keeps an idle leader, and would not ask.
const minRemovalNoticeInterval, maxRemovalNoticeInterval = 500 * time.Millisecond, 2 * time.Second

func (ms *membership) announceRemoval(m *member, interval time.Duration) {
	r, options := ms.replica, &ms.replica.store.options
	r.sendMessage(m, messageRemovalDescriptor, r.descriptor.AppendTo(nil))
	if r.sendMessage(m, messageRemoved, r.log.termGaps.appendTo(nil)); interval > maxRemovalNoticeInterval {
		return
	}
	options.Loop.After(options.Timing.Apply(interval), func() {
		if r.isRunning() && isRemoved(r.descriptor, m.ID) {
			ms.announceRemoval(m, 2*interval)
			r.store.scheduler.triggerStep()
		}
	})
}

func (ms *membership) addMember(listed protocol.Replica) *member {
	m := &member{Replica: listed, peer: ms.replica.store.monitor.Watch(listed.Address)}
	ms.members = append(ms.members, m)
	return m
}

func (ms *membership) findMember(replicaID protocol.ReplicaID) *member {
	for _, m := range ms.members {
		if m.ID == replicaID {
			return m
		}
	}
	return nil
}

func (ms *membership) getRole() quorum.Role {
	self, _ := ms.replica.descriptor.FindReplica(ms.replica.id)
	return self.Role
}

// isUp reports whether listed is this replica or a member that is up.
func (ms *membership) isUp(listed protocol.Replica) bool {
	return listed.ID == ms.replica.id || ms.findMember(listed.ID).isUp()
}

// markUnpolledResponses completes frameSender.dropMessages, because the next Ready can wait for a long round.
func (ms *membership) markUnpolledResponses(peer *liveness.Peer) {
	for _, m := range ms.members {
		if m.peer == peer && !peer.IsUp() && ms.replica.raft.HasReady() {
			ms.staleRecipients = append(ms.staleRecipients, uint64(m.ID))
		}
	}
}

// dropStaleResponses filters the messages of a Ready, including those that wait for its log write.
func (ms *membership) dropStaleResponses(messages []*raftpb.Message) []*raftpb.Message {
	return slices.DeleteFunc(messages, func(message *raftpb.Message) bool {
		message.Responses = ms.dropStaleResponses(message.GetResponses())
		return raft.IsResponseMsg(message.GetType()) && slices.Contains(ms.staleRecipients, message.GetTo())
	})
}

func (ms *membership) releaseMembers() {
	for _, m := range ms.members {
		ms.replica.store.monitor.Unwatch(m.peer)
	}
	ms.members = nil
}
