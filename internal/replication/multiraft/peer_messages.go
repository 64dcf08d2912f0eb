package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// maxEarlyMessageCount bounds peerRouter.earlyMessages.
const maxEarlyMessageCount = 64

// peerRouter passes the messages of other stores to their recipients.
type peerRouter struct {
	store *Store
	// earlyMessages holds recent messages for ranges that a split may be about to create.
	earlyMessages []earlyMessage
	// removals has the descriptors that have removed replicas of this store.
	removals map[protocol.RangeID]removal
}

// earlyMessage is a vote request that arrived before the split that creates its recipient.
type earlyMessage struct {
	peer    *liveness.Peer
	header  envelope
	message *raftpb.Message
}

// peerMessage is a message that waits in the inbox of a shard.
type peerMessage struct {
	peer   *liveness.Peer
	header envelope
	body   []byte
}

func (pr *peerRouter) handlePeerFrame(address string, reader *codec.Reader) {
	s := pr.store
	peer := s.monitor.ReadHeader(address, reader)
	s.ticker.resumeTicks()
	for peer != nil && s.handshake.hasJoined && reader.Len() > 0 {
		if message := (peerMessage{peer, readEnvelope(reader), reader.ReadBytes()}); reader.Err() == nil {
			h := s.getShard(message.header.rangeID)
			h.inbox = append(h.inbox, message)
		}
	}
}

// dropMessages discards the queued messages of a peer that has changed state. They could name a
// leader that is down, or come from an earlier store at the same address.
func (pr *peerRouter) dropMessages(peer *liveness.Peer) {
	for index := range pr.store.shards {
		h := &pr.store.shards[index]
		h.inbox = slices.DeleteFunc(h.inbox, func(message peerMessage) bool { return message.peer == peer })
	}
}

// receiveMessage handles the replication between known members in the shard, and passes all other
// messages to the loop.
func (pr *peerRouter) receiveMessage(h *shard, received peerMessage) {
	peer, header, body := received.peer, received.header, received.body
	var message *raftpb.Message
	if header.kind == messageRaft {
		reader := codec.NewReader(body)
		if message = h.message.readFrom(&reader, header); reader.Err() != nil {
			pr.store.options.Logger.Warn("dropped Raft message", "peer", peer.Address, "range_id", header.rangeID, "error", reader.Err())
			return
		}
	}
	r := pr.store.replicas[header.rangeID]
	var m *member
	if r != nil && !r.isSuspended && header.to == r.id {
		m = r.membership.findMember(header.from)
	}
	switch isKnown := m != nil && m.Store == peer.Store; {
	case isKnown && header.kind == messageOutcomes:
		r.applier.handleOutcomes(body)
	case isKnown && isReplication(message):
		// Of these messages the library keeps the slices, and the pointer From for its response.
		message.From = (*uint64)(&m.ID)
		r.stepMemberMessage(m, message)
	default:
		pr.passToLoop(h, r, received)
	}
}

func isReplication(message *raftpb.Message) bool {
	messageType := message.GetType()
	return messageType == raftpb.MsgApp || messageType == raftpb.MsgAppResp ||
		messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgHeartbeatResp
}

// passToLoop takes the recipient, which may be nil.
func (pr *peerRouter) passToLoop(h *shard, r *replica, received peerMessage) {
	handle := func() {
		pr.store.ticker.markActive()
		if received.header.kind == messageRaft {
			reader := codec.NewReader(received.body)
			pr.handleRaftMessage(received.peer, received.header, new(decodedMessage).readFrom(&reader, received.header))
		} else {
			pr.handleMessage(received.peer, received.header, received.body)
		}
	}
	if r != nil {
		r.runOnLoop(handle)
	} else {
		h.runOnLoop(handle)
	}
}

// findRecipient returns the running replica that header addresses and the member that sent it. If
// there is none, it tells the sender why where that helps, and returns nil.
func (pr *peerRouter) findRecipient(peer *liveness.Peer, header envelope) (*replica, *member) {
	s := pr.store
	s.detectFailedReplicaRemoval(header)
	r := s.replicas[header.rangeID]
	switch {
	case r == nil:
		if header.kind == messageRaft || header.kind == messageCheckLeader {
			s.frameSender.sendMessage(peer, header.newReply(messageMissing), nil)
		}
		return nil, nil
	case !r.isRunning() || header.to < r.id:
		// A follower grants no vote until it has forgotten its leader, also if that one has been removed.
		if header.kind == messageCheckLeader {
			s.frameSender.sendMessage(peer, header.newReply(messageNotLeader), nil)
		} else if header.kind == messageRaft && s.missesFailureNotices(header) {
			s.frameSender.sendMessage(peer, header.newReply(messageMissing), nil)
		}
		return nil, nil
	case header.to > r.id:
		// A store holds one member of a range, so this one was removed before the other was added.
		// The answer is messageRemoved.
		s.frameSender.sendMessage(peer, r.newEnvelope(newSender(peer, header), messageCheckLeader), nil)
		return nil, nil
	}
	m := r.membership.findMember(header.from)
	switch {
	case m != nil:
	case isRemoved(r.descriptor, header.from):
		if header.kind == messageConflict {
			r.stopForConflict(newSender(peer, header))
		} else if header.kind != messageRemoved {
			s.frameSender.sendMessage(peer, header.newReply(messageRemoved), r.log.termGaps.appendTo(nil))
		}
		return nil, nil
	default:
		m = r.membership.addMember(newSender(peer, header).Replica)
	}
	if m.Store != peer.Store {
		return nil, nil
	}
	return r, m
}

func (pr *peerRouter) handleRaftMessage(peer *liveness.Peer, header envelope, message *raftpb.Message) {
	r, m := pr.findRecipient(peer, header)
	if r == nil {
		if message.GetType() == raftpb.MsgPreVote && pr.store.replicas[header.rangeID] == nil {
			overflowCount := max(len(pr.earlyMessages)+1-maxEarlyMessageCount, 0)
			pr.earlyMessages = append(pr.earlyMessages[overflowCount:], earlyMessage{peer, header, message})
		}
		return
	}
	if message.GetType() == raftpb.MsgTimeoutNow {
		if r.isPassive() || r.isBelowFloor() {
			return
		}
		r.election.acceptTransfer(message, pr.store.tickCount+quorumCheckTickCount)
		return
	}
	r.stepMemberMessage(m, message)
}

func (r *replica) stepMemberMessage(m *member, message *raftpb.Message) {
	if r.ignoresMessage(m, message) {
		return
	}
	r.election.observeMessage(m, message)
	r.applier.reportApplyLag(m, message)
	if len(message.GetEntries()) > 0 && r.store.flusher.isApplyBehind(r) && !r.isSystem() {
		return // The leader sends the entries again; accepting them would take unbounded memory.
	}
	if r.refusesCandidate(message) || r.hasVotedFor(message) || r.election.competesWith(m, message) || r.replicator.defersAcknowledgement(m, message) || r.replicator.paceCatchUp(m, message) {
		return
	}
	// The library can win an election on the others' votes before its own term is durable. After a
	// crash it could then lead that term again, and write different entries at the same positions.
	if batch := r.store.logWriter.findUnsyncedBatch(r.log); batch != nil && message.GetType() == raftpb.MsgVoteResp {
		batch.holdResponses(heldResponses{r, []*raftpb.Message{message}})
		return
	}
	detachEntries(message.GetEntries())
	r.stepRaft(message)
	if b := m.backlog; b != nil && b.HasAppends() && message.GetType() == raftpb.MsgAppResp {
		r.runOnLoop(b.SendAppends)
	}
}

// replayEarlyMessages delivers the messages that were waiting for rangeID.
func (pr *peerRouter) replayEarlyMessages(rangeID protocol.RangeID) {
	pr.earlyMessages = slices.DeleteFunc(pr.earlyMessages, func(early earlyMessage) bool {
		if early.header.rangeID == rangeID && early.peer.IsUp() {
			pr.handleRaftMessage(early.peer, early.header, early.message)
		}
		return early.header.rangeID == rangeID
	})
}

func (pr *peerRouter) handleMessage(peer *liveness.Peer, header envelope, body []byte) {
	switch header.kind {
	case messageSnapshot:
		pr.store.snapshots.receiver.HandlePart(&snapshotDestination{store: pr.store, peer: peer, header: header}, body)
		return
	case messagePositionQuery:
		pr.answerPositionQuery(peer, header, body)
		return
	case messagePosition:
		if failed := pr.store.repairer.FindFailure(header.rangeID); failed != nil && failed.Replica.id == header.to {
			if answer, err := rejoin.DecodeAnswer(body); err == nil {
				failed.HandleAnswer(header.from, answer)
				failed.Replica.recordSource(header.from, answer)
			}
			return
		}
	}
	r, m := pr.findRecipient(peer, header)
	if r == nil {
		return
	}
	switch header.kind {
	case messageMissing:
		r.replicator.handleMissing(m)
	case messageRemovalDescriptor:
		r.handleRemovalDescriptor(body)
	case messageRemoved:
		r.handleRemoved(m, body)
	case messageCheckLeader:
		if r.isLeader() {
			r.replicator.sendHeartbeats()
		} else {
			r.sendMessage(m, messageNotLeader, nil)
		}
	case messagePosition:
		r.handlePositionAnswer(m, body)
	case messageConflict:
		r.stopForConflict(m)
	case messageTermGaps:
		r.handleTermGaps(m, body)
	case messageApplyLag:
		r.replicator.handleApplyLag(m, body)
	case messageNotLeader:
		r.election.forgetLeader(m)
	case messageSnapshotReply:
		pr.store.snapshots.handleReply(m, body)
	case messageOutcomes:
		r.applier.handleOutcomes(body)
	case messageOutcomeRequest:
		r.applier.handleOutcomeRequest()
	case messageChecksumRequest:
		r.sendMessage(m, messageChecksum, r.checksummer.report)
	case messageChecksum:
		r.checksummer.handleChecksum(m.Store, body)
	}
}
