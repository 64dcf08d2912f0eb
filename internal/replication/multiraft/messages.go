package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// messageKind is the type of a message between two replicas. A protocol.FramePeer holds a liveness
// header and then messages, each an envelope followed by a length-prefixed body.
type messageKind byte

const (
	// messageRaft has a Raft message as its body.
	messageRaft messageKind = iota + 1
	// messageMissing answers a message for a replica that the store does not hold.
	messageMissing
	// messageRemoved tells a replica that it is no longer a member. It has the termGaps of the sender.
	messageRemoved
	// messageCheckLeader asks a presumed leader to send a heartbeat or messageNotLeader.
	messageCheckLeader
	messageNotLeader
	// messageSnapshot and messageSnapshotReply have a snapshotPart or snapshotReply.
	messageSnapshot
	messageSnapshotReply
	// messageChecksum has a log index and digest.
	messageChecksum
	// messageChecksumRequest asks for the latest messageChecksum again.
	messageChecksumRequest
	// messageOutcomes has a log index, its term and a length-prefixed outcome per operation.
	messageOutcomes
	// messageApplyLag has the length-prefixed applied index of a follower that is behind with applying.
	messageApplyLag
	// messageOutcomeRequest asks the leader for the outcomes of all entries.
	messageOutcomeRequest
)

type envelope struct {
	kind     messageKind
	rangeID  protocol.RangeID
	from, to protocol.ReplicaID
}

func (e envelope) newReply(kind messageKind) envelope {
	return envelope{kind: kind, rangeID: e.rangeID, from: e.to, to: e.from}
}

func (e envelope) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(e.kind)), e.rangeID)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, e.from), e.to)
}

func readEnvelope(reader *codec.Reader) envelope {
	return envelope{
		kind:    messageKind(reader.ReadUint8()),
		rangeID: protocol.RangeID(reader.ReadUvarint()),
		from:    protocol.ReplicaID(reader.ReadUvarint()),
		to:      protocol.ReplicaID(reader.ReadUvarint()),
	}
}

func appendRaftMessage(buffer []byte, message *raftpb.Message) []byte {
	buffer = codec.AppendBool(append(buffer, byte(message.GetType())), message.GetReject())
	for _, value := range [...]uint64{
		message.GetTerm(), message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetRejectHint(),
	} {
		buffer = codec.AppendUvarint(buffer, value)
	}
	return appendEntries(codec.AppendBytes(buffer, message.GetContext()), message.GetEntries())
}

// decodedMessage is a Raft message together with the targets of its pointer fields.
type decodedMessage struct {
	raftpb.Message
	messageType                                        raftpb.MessageType
	reject                                             bool
	from, to, term, logTerm, index, commit, rejectHint uint64
}

// readFrom overwrites m with the output of appendRaftMessage.
func (m *decodedMessage) readFrom(reader *codec.Reader, header envelope) *raftpb.Message {
	m.from, m.to = uint64(header.from), uint64(header.to)
	m.messageType, m.reject = raftpb.MessageType(reader.ReadUint8()), reader.ReadBool()
	m.term, m.logTerm, m.index = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	m.commit, m.rejectHint = reader.ReadUvarint(), reader.ReadUvarint()
	m.Type, m.Reject, m.From, m.To, m.Term = &m.messageType, &m.reject, &m.from, &m.to, &m.term
	m.LogTerm, m.Index, m.Commit, m.RejectHint = &m.logTerm, &m.index, &m.commit, &m.rejectHint
	m.Context, m.Entries = reader.ReadBytes(), readEntries(reader)
	return &m.Message
}

// appendEntries encodes entries with consecutive indexes.
func appendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	if buffer = codec.AppendUvarint(buffer, len(entries)); len(entries) > 0 {
		buffer = codec.AppendUvarint(buffer, entries[0].GetIndex())
	}
	for _, entry := range entries {
		buffer = codec.AppendUvarint(append(buffer, byte(entry.GetType())), entry.GetTerm())
		buffer = codec.AppendBytes(buffer, entry.GetData())
	}
	return buffer
}

// readEntries decodes the output of appendEntries. The data of the entries aliases the input.
func readEntries(reader *codec.Reader) []*raftpb.Entry {
	count := reader.ReadCount()
	if count == 0 {
		return nil
	}
	firstIndex, entries := reader.ReadUvarint(), make([]*raftpb.Entry, count)
	for offset := range entries {
		entries[offset] = newEntry(raftpb.EntryType(reader.ReadUint8()), position{Index: firstIndex + uint64(offset), Term: reader.ReadUvarint()}, reader.ReadBytes())
	}
	return entries
}
