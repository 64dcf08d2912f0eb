package mvcc

import "github.com/kalden/kalden/internal/base/keyspace"

// Digest identifies a request row, which is the primary of every attempt of that request.
type Digest = [keyspace.DigestSize]byte

// RequestState is the state of a request row.
type RequestState uint8

// Request states. The values are stored. The last three are final and never change.
const (
	// RequestAbsent means that no attempt holds the row and that it has no outcome.
	RequestAbsent RequestState = iota
	// RequestPending means that an attempt holds the primary lock.
	RequestPending
	RequestCommitted
	RequestRefused
	RequestCancelled
)

// IsFinal reports whether the state can no longer change.
func (s RequestState) IsFinal() bool { return s >= RequestCommitted }

// Request is the content of a request row.
type Request struct {
	State RequestState
	// StartTimestamp identifies the attempt that committed or was refused. In RequestAbsent it is
	// the rollback mark, and in RequestCancelled it equals Timestamp.
	StartTimestamp uint64
	// Timestamp is the timestamp of a final outcome.
	Timestamp   uint64
	Fingerprint []byte
	// Reason is the opaque cause of a refusal.
	Reason []byte
}

// Entry is one committed change of an account.
type Entry struct {
	// SequenceNumber counts the account's entries from 1, in commit order.
	SequenceNumber  uint64
	StartTimestamp  uint64
	CommitTimestamp uint64
	Amount          int64
	// Balance includes Amount.
	Balance int64
	// IsHidden marks a version that changes only the Terms. It repeats the previous SequenceNumber and Balance,
	// and only AppendReadVersions yields it.
	IsHidden bool
	// Details is what the prewrite has attached, and may be empty. It aliases the decoded row or payload.
	Details []byte
}

// Evidence is a committed evidence row.
type Evidence struct {
	StartTimestamp  uint64
	CommitTimestamp uint64
	Value           []byte
}

// JournalHead is the head row of a journal. The zero value is an empty journal.
type JournalHead struct {
	// Version increases by one with each append.
	Version uint64
	// ItemCount is the number of items. Their indexes start at 0.
	ItemCount uint64
	Value     []byte
}
