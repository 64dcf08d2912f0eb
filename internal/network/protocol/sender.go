package protocol

import (
	"errors"
	"time"
)

// ErrDeadlineExceeded reports that no result arrived in time. A write may still be applied.
var ErrDeadlineExceeded = errors.New("range did not answer before the deadline")

// ErrNoReplica reports that all replicas of the range of a KindReplicaRead are down.
var ErrNoReplica = errors.New("all replicas of the range are down")

// Operation is one command or query for the range that contains its key. It must be idempotent: it
// can be executed several times, in any order with other operations, and after it has completed.
type Operation interface {
	// GetKey returns the routing key.
	GetKey() []byte
	// AppendTo appends the encoding that the range's state machine receives.
	AppendTo(buffer []byte) []byte
	// Complete is called exactly once, on the loop, and never from within Send. result is not
	// empty unless err is set, and is not modified afterwards.
	Complete(result []byte, err error)
}

// ReplicaOperation is a read whose result tells whether the replica had applied enough.
type ReplicaOperation interface {
	Operation
	// IsCurrent is not asked about a result that the leader has confirmed with a quorum.
	IsCurrent(result []byte) bool
}

// Sender delivers operations to range leaders. Package router implements it.
type Sender interface {
	// Send retries operation until it has a result or until deadline, on the scale of Loop.Now.
	Send(kind Kind, deadline time.Duration, operation Operation)
	// SendLazily is Send with KindWrite for an operation that no caller waits for. It may be held
	// briefly, to share a Raft entry with the next write to its range.
	SendLazily(deadline time.Duration, operation Operation)
	// IsUnavailable reports whether the range of key has recently failed to answer for longer
	// than an election takes. It is a hint, and the sender keeps probing such a range.
	IsUnavailable(key []byte) bool
	// GetOwner returns the ID that this sender's frames carry.
	GetOwner() OwnerID
}

// EncodedOperation is an Operation whose encoding is already known.
type EncodedOperation struct {
	Key     []byte
	Payload []byte
	Done    func(result []byte, err error)
}

// GetKey implements Operation.
func (o *EncodedOperation) GetKey() []byte { return o.Key }

// AppendTo implements Operation.
func (o *EncodedOperation) AppendTo(buffer []byte) []byte { return append(buffer, o.Payload...) }

// Complete implements Operation.
func (o *EncodedOperation) Complete(result []byte, err error) { o.Done(result, err) }
