// Package txn coordinates Percolator transactions over the ranges of package mvcc, reads
// snapshots, and resolves orphan locks. docs/internals/transactions.md specifies the protocol.
//
// Everything runs on one event loop. Deadlines are on the scale of Loop.Now. Each completion
// callback is called exactly once, on the loop, possibly before the method that takes it returns.
//
// # Invariants
//
//  1. The request row, which is the primary, alone decides an attempt. A final row never changes.
//  2. The primary commits only after every prewrite of the attempt is replicated.
//  3. The commit timestamp is issued after all locks of the attempt are visible to reads.
//  4. A resolver rolls a lock back only once the primary can no longer commit its attempt.
//  5. A refusal is stored only if its reason held at one instant, whichever other locks commit.
//  6. Every operation is idempotent, and may be delayed, duplicated or reordered.
//  7. Prewrites never wait, and reservations wait only for older ones. An attempt with locks waits only for the
//     lock of an update, which waits for none. There is thus no deadlock.
//  8. A call whose commit or refusal was sent and not answered has an unknown outcome.
package txn

import (
	"errors"

	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// Errors of reads and causes of outcomes that are not final. Any call can also fail with
// protocol.ErrDeadlineExceeded.
var (
	// ErrUnavailable reports that a required range is known to be down.
	ErrUnavailable = errors.New("a required range is unavailable")
	// ErrCannotSign reports that Options.CanSign refused the start timestamp.
	ErrCannotSign = errors.New("the signing key is not valid at the start timestamp")
	// ErrFutureTimestamp reports a read timestamp that the oracle has not reached.
	ErrFutureTimestamp = errors.New("timestamp is in the future")
	// ErrNotFound reports an account, evidence row or journal item that does not exist.
	ErrNotFound = errors.New("not found")
	// ErrJournalConflict reports that the journal's version differs from the expected one.
	ErrJournalConflict = errors.New("journal was changed by another writer")
)

// Types of package mvcc that appear in results.
type (
	// Digest identifies a request.
	Digest = mvcc.Digest
	// Entry is one committed change of an account.
	Entry = mvcc.Entry
	// Modifiers make an Add a hold, a release, a forced one, an import, an update or a check.
	Modifiers = mvcc.Modifiers
	// Evidence is a committed evidence row.
	Evidence = mvcc.Evidence
	// Leaf is what the sealed log needs of a committed evidence row.
	Leaf = mvcc.Leaf
	// JournalHead is the head row of a journal.
	JournalHead = mvcc.JournalHead
)

// OverflowGuard precedes the guard of an Add whose amount does not fit in 64 bits, and which has only its sign. No
// account's guard may start with it, so the transaction is refused, with ReasonOverflow unless another has precedence.
const OverflowGuard = "!"

// Add changes the balance of an existing account.
type Add struct {
	AccountID string
	// Guard must equal the guard of the account. With Modifiers it may be empty instead.
	Guard string
	// Amount is the signed net change. Zero is allowed and writes an entry.
	Amount int64
	// Modifiers may be nil.
	Modifiers *Modifiers
	// Details becomes Entry.Details. It has at most mvcc.MaxDetailsSize bytes.
	Details []byte
}

// Put creates an account with a zero balance.
type Put struct {
	AccountID string
	// Guard is opaque. Accounts whose guard exceeds 14 bytes are not cached.
	Guard string
	// Minimum is the lowest allowed balance. It is at most 0; math.MinInt64 means no limit.
	Minimum int64
}

// Refusal is a reason that the caller has established by reads during its call.
type Refusal struct {
	Reason Reason
	// Subject becomes Result.AccountID.
	Subject string
	// MinStartTimestamp exempts the attempts that start below it.
	MinStartTimestamp uint64
}

// Handler is the caller's side of a transaction.
type Handler interface {
	// AppendEvidence appends the evidence row of the attempt with startTimestamp. It runs outside
	// the loop, once per attempt, possibly after Finish, so it must read only immutable data.
	AppendEvidence(buffer []byte, startTimestamp uint64) []byte
	// Finish receives the result. It is called exactly once, on the loop.
	Finish(result Result)
}

// Outcome classifies a Result.
type Outcome uint8

// Outcomes. The first three are final.
const (
	OutcomeCommitted Outcome = iota + 1
	OutcomeRefused
	OutcomeCancelled
	// OutcomeKeyReused means that the request has a final outcome with another fingerprint.
	OutcomeKeyReused
	// OutcomeNotAttempted means that no attempt of this call has committed or ever will.
	OutcomeNotAttempted
	// OutcomeUnknown means that a primary commit or a refusal was sent and not answered.
	OutcomeUnknown
	// OutcomePending and OutcomeNotFound come only from LookUpRequest.
	OutcomePending
	OutcomeNotFound
	// OutcomeConflict is OutcomeNotAttempted because of Transaction.Cell. Read the cell again.
	OutcomeConflict
)

// Reason is the cause of a refusal.
type Reason uint8

// Reasons. The values are stored.
const (
	ReasonAccountNotFound Reason = iota + 1
	ReasonGuardMismatch
	ReasonBelowMinimum
	// ReasonOverflow means that the balance would leave the range of int64, in either direction.
	ReasonOverflow
	// ReasonAccountExists refuses a Put.
	ReasonAccountExists
	ReasonAccountClosed
	ReasonAccountFrozen
	ReasonAccountNotEmpty
	ReasonOutOfOrder
	// The next two refuse an update that would leave a blocked amount on a closed account, or beside a minimum below 0.
	ReasonBlockedClosing
	ReasonBlockedOverdraft
	// FirstCallerReason and the higher ones are for a Refusal.
	FirstCallerReason Reason = 64
)

// Result is the outcome of a request.
type Result struct {
	Outcome Outcome
	// OriginalOutcome is, with OutcomeKeyReused, the outcome of the other fingerprint, to which
	// StartTimestamp then belongs.
	OriginalOutcome Outcome
	// IsReplayed reports that Execute found a final outcome that another call had stored.
	IsReplayed bool
	// Reason and AccountID describe a refusal.
	Reason    Reason
	AccountID string
	// StartTimestamp identifies the committed attempt and its evidence row. It is otherwise zero.
	StartTimestamp uint64
	// Timestamp is that of the commit, the refusal or the cancellation. The reason of a refusal holds
	// in some snapshot between the start of its call and Timestamp.
	Timestamp uint64
	// Err is the cause of OutcomeNotAttempted and OutcomeUnknown.
	Err error
}

// Account is the state of an account in a snapshot.
type Account struct {
	ID string
	// Exists is false if the account was not open in the snapshot. The fields below are then zero.
	Exists           bool
	Guard            string
	Minimum, Blocked int64
	Status           mvcc.AccountStatus
	OpenTimestamp    uint64
	Balance, Held    int64
	EntryCount       uint64
}

// Snapshot is a set of accounts at one timestamp.
type Snapshot struct {
	Timestamp uint64
	Accounts  []Account
}

// StatementQuery selects a page of one account's entries.
type StatementQuery struct {
	AccountID string
	// Timestamp is the snapshot. Zero means a fresh timestamp.
	Timestamp uint64
	// MinTimestamp and MaxTimestamp bound the commit timestamps, inclusively. A zero MaxTimestamp
	// means no bound.
	MinTimestamp, MaxTimestamp uint64
	IsDescending               bool
	// IncludesDetails selects Entry.Details.
	IncludesDetails bool
	// IsRefusable lets the read fail with ErrOverloaded.
	IsRefusable bool
	// Limit is the page size, from 1 to 10,000.
	Limit int
	// Identity selects the queue in which the page waits to read its evidence.
	Identity string
	// Timeline, if set, receives the phases of the read.
	Timeline *slowtrace.Timeline
}

// StatementPage is the result of a StatementQuery.
type StatementPage struct {
	Timestamp uint64
	Entries   []Entry
	// Evidence has the row of each entry without Details. Only ReadStatementWithEvidence sets it.
	Evidence []Evidence
	// Next selects the following page of the same snapshot. It is nil if no entry follows.
	Next *StatementQuery
}

// CountDetailsBytes sums the sizes of the entries' Details.
func (p *StatementPage) CountDetailsBytes() (byteCount int) {
	for index := range p.Entries {
		byteCount += len(p.Entries[index].Details)
	}
	return byteCount
}

// EvidenceQuery selects the evidence rows of one tail by start timestamp.
type EvidenceQuery struct {
	TailIndex byte
	// MinTimestamp and MaxTimestamp bound the start timestamps, inclusively.
	MinTimestamp, MaxTimestamp uint64
	// CloseTimestamp is zero, or at least MaxTimestamp. A visited range that is open at MaxTimestamp is first
	// closed up to it, so that the result can never change. With zero, the result has at least the rows
	// that committed by MaxTimestamp.
	CloseTimestamp uint64
}

// EvidencePage is a part of the result of an EvidenceQuery, in start timestamp order.
type EvidencePage struct {
	mvcc.LeafPage
	// Next selects the remaining rows. It is nil after the last page; Leaves may be empty before.
	Next *EvidenceQuery
}

// Scan selects rows of one table, in key order, for an audit or a backup.
type Scan struct {
	// StartKey and EndKey bound the keys. Nil means the start or the end of the table. Scans of
	// disjoint spans can run in parallel; a table byte followed by one byte is a valid bound.
	StartKey, EndKey []byte
	// Timestamp is the snapshot, and is required.
	Timestamp uint64
	// MinTimestamp omits entries and requests with a lower timestamp.
	MinTimestamp uint64
}

// Page is a part of the result of a Scan.
type Page[T any] struct {
	Items []T
	// Next selects the remaining rows. It is nil after the last page; Items may be empty before.
	Next *Scan
}

// AccountEntry is an entry with the ID of its account.
type AccountEntry struct {
	AccountID string
	Entry
}

// RequestRow is a request with a final outcome.
type RequestRow struct {
	Digest      Digest
	Fingerprint []byte
	Result
}

// JournalAppend is an atomic change of a journal.
type JournalAppend struct {
	JournalID byte
	// ExpectedVersion must equal the version of the head.
	ExpectedVersion uint64
	// HeadValue replaces the value of the head.
	HeadValue []byte
	// Items get consecutive indexes, starting at the ItemCount of the head.
	Items [][]byte
}
