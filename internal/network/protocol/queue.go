package protocol

import (
	"time"

	"github.com/kalden/kalden/internal/base/codec"
)

// QueuePosition identifies one copy of a write request in the queue of a serving leader. The zero value
// means that the copy arrived at another replica, or outlived the term in which it arrived.
type QueuePosition struct {
	RangeID RangeID
	Term    uint64
	// Sequence increases within the term, in the order in which the leader proposes the requests.
	Sequence uint64
}

func (p QueuePosition) appendTo(buffer []byte) []byte {
	if buffer = codec.AppendUvarint(buffer, p.Sequence); p.Sequence == 0 {
		return buffer
	}
	return codec.AppendUvarint(codec.AppendUvarint(buffer, p.RangeID), p.Term)
}

func readQueuePosition(reader *codec.Reader) (position QueuePosition) {
	if position.Sequence = reader.ReadUvarint(); position.Sequence != 0 {
		position.RangeID, position.Term = RangeID(reader.ReadUvarint()), reader.ReadUvarint()
	}
	return position
}

// QueuedOperation is a write that learns of its arrival at the leader, one replication before its result.
//
// An acknowledgement alone proves nothing, because its sender may have been deposed. If the result has
// the same position, then from the acknowledgement on every read of the range could see the operation,
// and every write that was sent later follows it in the log.
type QueuedOperation interface {
	Operation
	// HandleQueued receives the acknowledgement of a copy. It is called any number of times before the completion.
	HandleQueued(position QueuePosition)
	// CompleteQueued replaces Complete if there is a result. position is that of the copy that yielded it.
	CompleteQueued(result []byte, position QueuePosition)
}

// QueueingSender is a Sender that also reports queue acknowledgements.
type QueueingSender interface {
	Sender
	// SendQueued is Send with KindWrite. minSequence is a nonzero lower bound of QueuePosition.Sequence.
	SendQueued(deadline time.Duration, minSequence uint64, operation QueuedOperation)
}
