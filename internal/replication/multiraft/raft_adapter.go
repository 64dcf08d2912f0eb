package multiraft

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// quorumCheckTickCount is the number of ticks after which a leader without an active quorum steps
// down, and a leader transfer is abandoned. Followers are never ticked.
const quorumCheckTickCount = 10

// A follower that catches up has at most their product in flight, so encoding its backlog does not
// block the leader's loop. An append has at least one entry, so large entries are not slowed down.
const (
	maxAppendBytes         = 64 << 10
	maxInflightAppendCount = 32
)

// newRawNode starts the raft library on the replica's log and applied index.
func newRawNode(r *replica) *raft.RawNode {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.id),
		Storage:                   raftStorage{r},
		Applied:                   r.applied.Index,
		ElectionTick:              quorumCheckTickCount,
		HeartbeatTick:             1,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  1 << 20,
		MaxInflightMsgs:           maxInflightAppendCount,
		MaxInflightBytes:          8 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    quietLogger,
	})
	if err != nil {
		panic(fmt.Sprintf("start raft for range %d: %v", r.descriptor.ID, err))
	}
	return rawNode
}

// quietLogger keeps the library's panics and drops its messages, which do not name the range.
var quietLogger = raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type raftLogger struct{ *raft.DefaultLogger }

func (raftLogger) Infof(string, ...any) {}

// raftStorage implements raft.Storage.
type raftStorage struct{ replica *replica }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	l := s.replica.log
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)}, newConfState(s.replica.descriptor), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l := s.replica.log
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	return l.getEntries(low, high, maxBytes), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch l := s.replica.log; {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.getTerm(index), nil
	}
}

func (s raftStorage) LastIndex() (uint64, error)  { return s.replica.log.getLastIndex(), nil }
func (s raftStorage) FirstIndex() (uint64, error) { return s.replica.log.base.Index + 1, nil }

// Snapshot returns a placeholder. Its MsgSnap is not sent, but starts a streamed snapshot.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	applied := s.replica.applied
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &applied.Index, Term: &applied.Term}}, nil
}

func newConfState(descriptor *protocol.Descriptor) *raftpb.ConfState {
	state, isJoint := &raftpb.ConfState{AutoLeave: new(false)}, descriptor.IsJoint()
	for _, member := range descriptor.Replicas {
		id := uint64(member.ID)
		switch member.Role {
		case quorum.RoleVoter:
			if state.Voters = append(state.Voters, id); isJoint {
				state.VotersOutgoing = append(state.VotersOutgoing, id)
			}
		case quorum.RoleIncoming:
			state.Voters = append(state.Voters, id)
		case quorum.RoleOutgoing:
			state.VotersOutgoing = append(state.VotersOutgoing, id)
			state.LearnersNext = append(state.LearnersNext, id)
		case quorum.RoleLearner:
			state.Learners = append(state.Learners, id)
		}
	}
	return state
}

// stepLocal steps a message type that the library otherwise generates only from its own ticks.
func (r *replica) stepLocal(messageType raftpb.MessageType) {
	r.stepRaft(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

// stepRaft passes message to the library, whose errors only mean that it ignored the message.
func (r *replica) stepRaft(message *raftpb.Message) {
	_ = r.raft.Step(message)
	r.store.pending.addReplica(r)
}

// stepStorageResponse passes the library a response of the log or the apply queue. Its only
// possible output is committed entries that it has not handed out yet.
func (r *replica) stepStorageResponse(message *raftpb.Message) {
	if _ = r.raft.Step(message); r.applier.enqueuedIndex < r.log.commit {
		r.store.pending.addReplica(r)
	}
}
