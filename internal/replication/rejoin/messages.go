package rejoin

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/tagged"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
)

// The tags of a Query and of an Answer. Only ranges with six voters use them.
const (
	tagMinTerm   tagged.Tag = 1
	tagIsTrusted tagged.Tag = 1
)

// Query asks a member for its term and positions.
type Query struct {
	// RoundID is zero in the query of a damaged replica, which has no Machine.
	RoundID uint64
	// Generation is that of the newest descriptor that the sender knows.
	Generation uint64
	// Committed lets the member detect a conflict. The Machine leaves it to the caller.
	Committed raftlog.Position
	// MinTerm is zero except in a partial round. The member then raises its term to it, and answers once its log is synced.
	MinTerm uint64
}

// Answer is the response to a Query.
type Answer struct {
	RoundID, Term uint64
	IsLeader      bool
	// IsTrusted is set, in a partial round only, if the store is trusted or the replica has caught up.
	IsTrusted bool
	// Last is zero below a durable floor: such a replica cannot be elected, so no leader might reach it.
	// Committed is zero unless the replica is running.
	Last, Committed raftlog.Position
	// Match is what a leader counts as acknowledged by the sender of the Query. Its term is zero if it is compacted.
	Match raftlog.Position
	// Descriptor is nil unless it is newer than Query.Generation.
	Descriptor *protocol.Descriptor
}

// EncodeBody returns the body of the query's message.
func (q Query) EncodeBody() []byte {
	body := tagged.NewWriter(codec.AppendUint64(make([]byte, 0, 24), q.RoundID)).AddUint(tagMinTerm, q.MinTerm).FinishBlock()
	return appendPositions(codec.AppendUvarint(body, q.Generation), q.Committed)
}

// DecodeQuery is the inverse of Query.EncodeBody.
func DecodeQuery(body []byte) (Query, error) {
	reader := codec.NewReader(body)
	query := Query{RoundID: reader.ReadUint64()}
	fields := reader.BeginFields()
	query.MinTerm = fields.ReadUint(tagMinTerm)
	reader.EndFields(&fields)
	query.Generation, query.Committed = reader.ReadUvarint(), readPosition(&reader)
	return query, reader.Finish()
}

// EncodeBody returns the body of the answer's message.
func (a Answer) EncodeBody() []byte {
	body := codec.AppendBool(codec.AppendUint64(make([]byte, 0, 32), a.RoundID), a.IsLeader)
	if a.IsTrusted {
		body = tagged.NewWriter(body).AddUint(tagIsTrusted, 1).FinishBlock()
	}
	if body = appendPositions(codec.AppendUvarint(body, a.Term), a.Last, a.Committed, a.Match); a.Descriptor != nil {
		body = a.Descriptor.AppendTo(body)
	}
	return body
}

// DecodeAnswer is the inverse of Answer.EncodeBody.
func DecodeAnswer(body []byte) (Answer, error) {
	reader := codec.NewReader(body)
	answer := Answer{RoundID: reader.ReadUint64(), IsLeader: reader.ReadBool()}
	fields := reader.BeginFields()
	answer.IsTrusted = fields.ReadUint(tagIsTrusted) != 0
	reader.EndFields(&fields)
	answer.Term, answer.Last, answer.Committed, answer.Match = reader.ReadUvarint(), readPosition(&reader), readPosition(&reader), readPosition(&reader)
	if reader.Len() > 0 {
		answer.Descriptor = protocol.ReadDescriptor(&reader)
	}
	return answer, reader.Finish()
}

func appendPositions(buffer []byte, positions ...raftlog.Position) []byte {
	for _, position := range positions {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, position.Index), position.Term)
	}
	return buffer
}

func readPosition(reader *codec.Reader) raftlog.Position {
	return raftlog.Position{Index: reader.ReadUvarint(), Term: reader.ReadUvarint()}
}
