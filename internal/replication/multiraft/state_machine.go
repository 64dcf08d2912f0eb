package multiraft

import (
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// StateMachine is the replicated state of one range.
//
// Apply and Read may run outside the loop, concurrently with those of other ranges, so they must
// not use the loop or unsynchronized shared state. The same holds for IsBusy. The other methods run on
// the loop, and so does everything in a system table. No two methods of one state machine run at once.
// Operations alias reused buffers: a state machine copies what it keeps.
//
// A split or a snapshot closes the state machine and opens a new one from the saved rows.
//
// A call of invariant.Failf, or a read of damaged rows, ends the method and stops only this replica.
// Nothing of the failed entry is stored or answered, and only SetLeader(false) may still be called.
type StateMachine interface {
	// Apply executes a committed write and appends a non-empty result. Its effect and result must
	// depend only on the log, and a malformed operation must yield an error result.
	Apply(operation, result []byte) []byte
	// Read executes a query on the leader, whose leadership was confirmed after the query arrived.
	// It appends a result, or appends nothing and later passes ticket to Host.CompleteRead.
	Read(operation, result []byte, ticket ReadTicket) []byte
	// Save writes all replicated state that is only in memory to the rows, and returns a small
	// state value that belongs to the whole range. Both sides of a split inherit that value. After
	// Save, rows and value must be the same on all replicas that applied the same log. Except in a
	// system range, Save runs on any thread, beside that of other ranges.
	Save() (state []byte)
	// SetLeader(true) is called once a new leader has applied all entries of earlier terms, before
	// any Read. SetLeader(false) ends that term and invalidates all tickets.
	SetLeader(isLeader bool)
	// IsBusy reports whether Store.VisitBusyLeaders should visit the range. It is evaluated after
	// SetLeader and after operations.
	IsBusy() bool
	// AlignSplitKey returns the valid split key nearest to key, or nil if there is none. A valid
	// key must stay valid as later operations are applied.
	AlignSplitKey(key []byte) []byte
	// GetLoadMedianKey returns a key that divides recent operations evenly, or nil.
	GetLoadMedianKey() []byte
	// Close releases the state machine and invalidates all tickets, without a call to SetLeader.
	Close()
}

// OperationChecker is a StateMachine whose Apply treats an unknown operation as a violation, because
// a replica that skipped it would differ from one that knows it. The leader replaces such an operation
// by an empty one before it proposes it.
type OperationChecker interface {
	// IsUnknownWrite must use no state, and is false for an empty operation.
	IsUnknownWrite(operation []byte) bool
}

// BatchMachine is a StateMachine that encodes the operations of an entry more compactly than S2, and applies them from
// that form. Its encoding uses no state, and is part of the log's format.
//
// The outcome of an operation is what the leader has read for it. A follower that knows it applies the operation more
// cheaply, with the same effect. Outcomes are only a hint, and may not arrive.
type BatchMachine interface {
	// EncodeOperations appends an encoding of length-prefixed operations, which may be malformed. It is lossless,
	// except that it empties the operations that an OperationChecker would report.
	EncodeOperations(buffer, operations []byte) []byte
	// DecodeOperations appends the operations again.
	DecodeOperations(buffer, encoded []byte) ([]byte, error)
	// OpenBatch replaces the calls of Apply for the encoded operations.
	OpenBatch(encoded []byte) Batch
	// UsesOutcomes reports whether the leader should send outcomes although no follower has asked.
	UsesOutcomes() bool
}

// Outcomes collects those of one entry.
type Outcomes struct {
	// Encoded has one length-prefixed outcome, which may be empty, for each operation.
	Encoded []byte
	// AreRequested means that a follower misses its cache, and so also gains from large outcomes.
	AreRequested bool
}

// Batch applies the operations of one entry, in order. Its methods run like Apply.
type Batch interface {
	// ApplyAsLeader applies the next count operations, and appends their length-prefixed results.
	// It adds their outcomes to outcomes, unless that is nil.
	ApplyAsLeader(count int, results []byte, outcomes *Outcomes) []byte
	// ApplyAsFollower applies all operations, and returns their number. outcomes may be empty.
	ApplyAsFollower(outcomes []byte) (count int)
	// Close follows the last operation. It fails if the encoding was malformed.
	Close() error
}

// OperationCounter is a StateMachine with operations that count as several in the load of its range.
type OperationCounter interface {
	// TakeExtraOperationCount returns the excess over one per operation since its last call. It runs like Apply.
	TakeExtraOperationCount() int
}

// ReplicaReader is a StateMachine whose Read may be called on any replica, however far behind, and without a
// quorum. Other state machines get a protocol.KindReplicaRead as an ordinary read.
type ReplicaReader interface {
	// AllowsReplicaReads is shown length-prefixed operations. It must use only immutable state.
	AllowsReplicaReads(operations []byte) bool
}

// StorageReader is a BatchMachine whose operations read from storage what its cache lacks. While they
// do, its rounds never run on the loop, and as a follower it asks for outcomes and waits for them.
type StorageReader interface {
	BatchMachine
	// IsMissingCache reports whether recent operations did, or would have without their outcomes.
	IsMissingCache() bool
	// ReadAhead is shown the next writes and reads, as batches of length-prefixed operations. It may
	// block, and must have no visible effect.
	ReadAhead(batches [][]byte)
	// PrefetchRows is shown the operations of a write that has reached the leader. It may block, and must have no
	// visible effect. It runs beside the other methods, also after Close, so it uses no mutable state.
	PrefetchRows(batch []byte)
}

// Host is what a store provides to the state machine of one range. Every StateMachine method may
// use it, but only those of a system table may call Propose.
type Host interface {
	// GetDescriptor returns the current descriptor. Its span is fixed until Close.
	GetDescriptor() *protocol.Descriptor
	// GetRows returns the rows of the range.
	GetRows() *storage.Range
	// GetTime returns Loop.Now as of the current step. Replicated state must not depend on it.
	GetTime() time.Duration
	// Propose submits a write whose result nobody awaits. It is dropped if leadership is lost.
	Propose(operation []byte)
	// RunGuarded runs function, which reads the rows from a timer of a system table, like a method of
	// the StateMachine. It does nothing once the replica has failed.
	RunGuarded(function func())
	// RunOffLoop runs task, which may read the rows, at the start of the next round. Only methods on the loop may call it.
	// A task of OpenStateMachine precedes every method but SetLeader, and leaves the loop even in a system table.
	RunOffLoop(task func())
	// CompleteRead answers a deferred Read. It copies result, which must not be empty.
	CompleteRead(ticket ReadTicket, result []byte)
	// DetachRead answers a deferred Read outside the round. Only Apply and Read may call it.
	DetachRead(ticket ReadTicket, read DetachedRead)
}

// DetachedRead is the part of a read that runs beside the range's later operations.
type DetachedRead struct {
	// Compute returns the result. It may use only immutable data, and Rows, which the host closes.
	Compute func() []byte
	Rows    *storage.Snapshot
	// IsShort means that Compute reads a few blocks, so that it can share a job with other reads.
	IsShort bool
	// Refusal is the result under overload. If it is nil, the read precedes those that have one. A host that
	// still cannot serve it in time omits the answer, and the sender repeats the read.
	Refusal []byte
}

// OpenStateMachine creates the state machine of a range. state is the value that Save returned,
// and is empty for a range created at bootstrap. It runs on the loop, so it reads rows through Host.RunOffLoop.
type OpenStateMachine func(host Host, state []byte) StateMachine

// ReadTicket identifies one deferred read.
type ReadTicket struct {
	request *clientRequest
	index   int
}
