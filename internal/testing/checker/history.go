// Package checker generates traffic for the public API, records it, and checks the recorded
// history against the promises in docs/reference/guarantees.md. It knows the API and the evidence format,
// and imports nothing from the implementation.
//
// The sealed log that is read out at the end proposes a serial order. Check verifies that this
// order is legal, that it respects real time, and that every response agrees with it. Checking a
// proposed order takes O(n log n), where searching for one would be exponential.
package checker

import (
	"crypto/ed25519"
	"encoding/gob"
	"fmt"
	"io"
	"iter"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

const historyVersion = 5

// History is every call of a run, including those of the final read-out. Accounts and request keys
// are indexes from which their names follow. The large tables hold no pointers.
type History struct {
	Version          int
	Callers          []string
	RootKey          ed25519.PublicKey
	HasHiddenRetries bool
	HasSearchFields  bool
	// ClockOrigin is the true time at which the clock of the recorder read zero, in nanoseconds since the Unix epoch.
	ClockOrigin int64
	// Progress is the period in which every call that starts must get a definite answer. It is
	// empty if there is no such period.
	Progress Span
	// Excused exempts the calls that overlap it from Progress.
	Excused Span

	Accounts          Table[Account]
	Keys              Table[Key]
	Postings          Table[Posting]
	Balances          Table[Balance]
	Operations        Table[Operation]
	ImportedTransfers Table[ImportedTransfer]

	KeyCalls        Table[KeyCall]
	OpeningCalls    Table[OpeningCall]
	SnapshotCalls   Table[SnapshotCall]
	StatementCalls  Table[StatementCall]
	Audits          []Audit
	EvidenceCalls   Table[EvidenceCall]
	CheckpointCalls Table[CheckpointCall]
	LinkCalls       Table[LinkCall]
	ImportCalls     Table[ImportCall]
	FeedCalls       Table[FeedCall]
	SearchCalls     Table[SearchCall]
	AcceptedActions []AcceptedAction

	// Log is the sealed log, read after every request key had a final outcome.
	Log []Leaf
	// SampledLeaves holds, by log index, every key change and administrative action, and the other leaves whose signatures are checked.
	SampledLeaves map[int][]byte
	// Malformed describes the responses that the tables cannot represent.
	Malformed []string
}

// Span is a period on the clock of the recorder.
type Span struct{ Start, End time.Duration }

// Call holds what all calls have: the times of invocation and response, and the status.
type Call struct {
	Span
	Code codes.Code
}

// Account holds the settings of an account.
type Account struct {
	Currency      uint8
	AllowNegative bool
}

// Terms holds what GetAccount shows of an account besides its settings and its balance.
type Terms struct {
	Held, OverdraftLimit, Blocked int64
	Status                        kaldenv1.Account_Status
}

// Key holds the bodies that were posted with one request key. An unused body is zero.
type Key struct{ Bodies [2]Body }

// Body is a request with a request key. Style selects its value date and reference.
type Body struct {
	// OperationNumber counts the rows of History.Operations from 1. It is zero for a plain transfer.
	OperationNumber uint32
	FirstPosting    uint32
	PostingCount    uint8
	Style           uint8
}

// Posting moves Amount between two accounts.
type Posting struct {
	Debit, Credit uint32
	Amount        int64
	Currency      uint8
}

// Balance is one account of a SnapshotCall.
type Balance struct {
	Account uint32
	Balance int64
}

// Method is the kind of a KeyCall.
type Method uint8

// The calls that take a request key.
const (
	MethodPost Method = iota
	MethodLookup
	MethodCancel
)

// Result is a TransferResult. Account is the account that the message of a refusal names.
type Result struct {
	TransferID, CommitTimestamp uint64
	Outcome                     kaldenv1.Outcome
	Reason                      kaldenv1.Reason
	Account                     uint32
	OriginalOutcome             kaldenv1.Outcome
	OriginalTransferID          uint64
}

// KeyCall is a transfer, a lookup or a cancellation.
type KeyCall struct {
	Call
	Result
	Key        uint32
	Method     Method
	BodyIndex  uint8
	IsReplayed bool
}

// OpeningCall is an OpenAccount call.
type OpeningCall struct {
	Call
	Timestamp uint64
	Account   uint32
	Settings  Account
}

// SnapshotCall is a GetAccount or ReadBalances call.
type SnapshotCall struct {
	Call
	RequestedTimestamp, Timestamp uint64
	FirstBalance, BalanceCount    uint32
	// Terms and Settings are the response of GetAccount, if HasSettings.
	Terms       Terms
	Settings    Account
	HasSettings bool
}

// StatementCall is a ListEntries call.
type StatementCall struct {
	Call
	MinTimestamp, MaxTimestamp uint64
	// FirstPageTimestamp and PrecedingCount describe the earlier pages. Both are zero on the first.
	FirstPageTimestamp uint64
	PrecedingCount     uint32
	Account            uint32
	Timestamp          uint64
	// Digest is the result of addEntry over the entries of the page, and DetailsDigest that of addDetails.
	Digest, DetailsDigest uint64
	PageSize, EntryCount  uint16
	IsDescending          bool
	HasNextPage           bool
}

// EvidenceCall is a GetEvidence or GetReceipt call.
type EvidenceCall struct {
	Call
	TransferID uint64
	// LeafHashPrefix covers the record, the signature and the commit timestamp.
	LeafHashPrefix uint64
	// Fingerprint covers the decoded fields.
	Fingerprint uint64
}

// CheckpointCall is a call that returned, or failed to return, a checkpoint with a valid signature.
type CheckpointCall struct {
	Call
	TreeSize, Timestamp uint64
	RootHash            tlog.Hash
	// IsCurrent means that the checkpoint must cover everything acknowledged before the call.
	IsCurrent bool
}

// Leaf is one record of the sealed log.
type Leaf struct {
	Hash                        tlog.Hash
	TransferID, CommitTimestamp uint64
	// Fingerprint covers the type, the caller, the request digest and the body.
	Fingerprint uint64
	// FeedFingerprint is that of computeFeedFingerprint.
	FeedFingerprint uint64
	// ImportedNumber counts the rows of History.ImportedTransfers from 1. It is zero for other records.
	ImportedNumber uint32
	// TargetID is the hold of an expiry, or the transfer that a reversal reverses.
	TargetID uint64
	// Subject is the request key, or the account of an opening, or unknownIndex.
	Subject  uint32
	Settings Account
	Type     evidence.RecordType
}

// Write encodes the history.
func (h *History) Write(output io.Writer) error { return gob.NewEncoder(output).Encode(h) }

// ReadHistory decodes the output of History.Write.
func ReadHistory(input io.Reader) (*History, error) {
	history := &History{}
	if err := gob.NewDecoder(input).Decode(history); err != nil {
		return nil, fmt.Errorf("decode history: %w", err)
	}
	if history.Version != historyVersion {
		return nil, fmt.Errorf("history version=%d is not supported, expected %d", history.Version, historyVersion)
	}
	return history, nil
}

const chunkSize = 1 << 14

// Table is a list that grows without copying gigabytes, which would stall the traffic.
type Table[T any] struct {
	Chunks [][]T
	Length uint32
}

// Append adds row and returns its index.
func (t *Table[T]) Append(row T) uint32 {
	if t.Length%chunkSize == 0 {
		t.Chunks = append(t.Chunks, make([]T, 0, min(t.Length, chunkSize)))
	}
	last := &t.Chunks[len(t.Chunks)-1]
	*last = append(*last, row)
	t.Length++
	return t.Length - 1
}

// GetRow returns a pointer that is valid until the next Append.
func (t *Table[T]) GetRow(index uint32) *T { return &t.Chunks[index/chunkSize][index%chunkSize] }

// IterateRows yields all rows in order.
func (t *Table[T]) IterateRows() iter.Seq[*T] { return t.IterateRange(0, t.Length) }

// IterateRange yields count rows, starting at firstIndex.
func (t *Table[T]) IterateRange(firstIndex, count uint32) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for index := firstIndex; index < firstIndex+count; index++ {
			if !yield(t.GetRow(index)) {
				return
			}
		}
	}
}

// isUnanswered reports whether the call timed out or was turned away.
func (c *Call) isUnanswered() bool {
	return c.Code == codes.Unavailable || c.Code == codes.DeadlineExceeded || c.Code == codes.ResourceExhausted || c.Code == codes.Canceled
}

func (r *Result) isFinal() bool {
	return r.Outcome == kaldenv1.Outcome_COMMITTED || r.Outcome == kaldenv1.Outcome_REFUSED || r.Outcome == kaldenv1.Outcome_CANCELLED
}

func (r *Result) isRetryable() bool {
	return r.Outcome == kaldenv1.Outcome_UNKNOWN || r.Outcome == kaldenv1.Outcome_NOT_ATTEMPTED
}

func (s *StatementCall) isFirstPage() bool { return s.FirstPageTimestamp == 0 }

func (s *StatementCall) isAmountsOnly() bool { return s.IsDescending && s.PageSize%4 == 0 }
