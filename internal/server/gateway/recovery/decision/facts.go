package decision

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// Facts is everything that Decide may know.
type Facts struct {
	// Attempts is in the order of the start timestamps.
	Attempts []*Attempt
	// SealedTimestamp is that of the newest head of the log that the journal or a gateway has.
	SealedTimestamp uint64
	// RevocationTimestamps has the commit timestamps of the immediate revocations in the evidence table.
	RevocationTimestamps map[evidence.KeyID]uint64

	// EvidenceWindows and RequestWindow have the attempts whose rows those tables may lack.
	EvidenceWindows []EvidenceWindow
	RequestWindow   Window
	// LacksFormat1Source reports that refusals and cancellations of storage format 1 may be lost.
	LacksFormat1Source bool
	Backup             BackupCoverage
	MemoryGaps         []MemoryGap
	GatewayReads       []GatewayReads

	// The next fields up to SealedLog, and Attempt.Secondaries, answer a Query.

	Dependents *Dependents
	// ChainCommits has, by offset, the commit timestamps of a segment that the evidence table has.
	ChainCommits map[ChainPrefix]map[int]uint64
	// LacksChainHistory has the segments whose ChainCommits omit any that precede the snapshot of a restore.
	LacksChainHistory map[ChainPrefix]bool
	// NearbyCommits has, for a timestamp, at least the commit timestamps in the evidence table that are up to NearbyDistance below it.
	NearbyCommits map[uint64][]uint64

	// SealedLog is nil unless a plan without it has contradicted a checkpoint.
	SealedLog *SealedLog
}

// HasAttempt reports whether Attempts has the one that started at startTimestamp.
func (f *Facts) HasAttempt(startTimestamp uint64) bool {
	_, exists := slices.BinarySearchFunc(f.Attempts, startTimestamp, func(attempt *Attempt, start uint64) int { return cmp.Compare(attempt.StartTimestamp, start) })
	return exists
}

// Attempt is one that a source names, and that has no row in the evidence table.
type Attempt struct {
	StartTimestamp uint64
	// Digest is zero if no source has it.
	Digest mvcc.Digest
	// Row is the request row of Digest, which may be that of another attempt.
	Row mvcc.Request
	// IsRowTrusted reports that Row shows whether the attempt has an outcome, unless MayHaveLostRow is set. An untrusted
	// row may be lost, or come from an entry that was never committed.
	IsRowTrusted bool
	// IsOtherOutcomeTrusted reports that Row is true if it is the outcome of another attempt.
	IsOtherOutcomeTrusted bool
	// MayHaveLostRow reports that a hot range may have purged the attempt's row, and that the archive may lack it.
	MayHaveLostRow bool
	// IsAbsentFromIndex reports, with MayHaveLostRow, that the key index of a complete request range lacks Digest. It only guides a search.
	IsAbsentFromIndex bool

	// TailIndex selects the attempt's evidence range. IsEvidenceComplete reports that this has lost none of its writes.
	TailIndex          int
	IsEvidenceComplete bool
	// IsLocked reports that the evidence range has its lock, and IsSealed that the log has its transfer ID.
	IsLocked, IsSealed bool
	// Stored and Record are its signed record, from its lock or its gateway. They are nil without either, and for a cancellation.
	Stored []byte
	Record *evidence.Record

	// SeenOutcome is a final request row of the attempt that a gateway has read.
	SeenOutcome mvcc.Request
	// SentCommit is the timestamp of a primary commit that a gateway has sent without an answer.
	SentCommit uint64
	// Secondaries is nil until a Query asks for it.
	Secondaries *Secondaries
}

// Secondaries is what the accounts and the cell of an attempt show of it.
type Secondaries struct {
	// CommitTimestamp is 0 if none has its commit. That of an opening can belong to an equal attempt.
	CommitTimestamp uint64
	// HasReleasedLock reports that a complete range has neither its lock nor its entry, so that it has not committed.
	HasReleasedLock bool
	// IsCellPurged reports that the hot range lacks the open cell that the attempt changes, and that the archive may have lost
	// its final version. If the attempt has sent its commit, some record has therefore replaced the version that it names.
	IsCellPurged bool
}

// HasOwnRow reports whether Row is an outcome of this attempt.
func (a *Attempt) HasOwnRow() bool {
	return a.Row.State.IsFinal() && a.Row.StartTimestamp == a.StartTimestamp
}

// GetSentCommit returns the timestamp at which the attempt has committed if it has, or 0 if that is unknown.
func (a *Attempt) GetSentCommit() uint64 {
	if a.HasOwnRow() && a.Row.State == mvcc.RequestCommitted {
		return a.Row.Timestamp
	}
	return a.SentCommit
}

// Query names the facts that Decide needs next. They are too costly to collect for every recovery.
type Query struct {
	// UninspectedAttempts has the elements of Facts.Attempts that need their Secondaries.
	UninspectedAttempts []*Attempt
	// Dependents, unless it is nil, asks for Facts.Dependents.
	Dependents *DependentsQuery
	// ChainPrefixes has the missing keys of Facts.ChainCommits.
	ChainPrefixes []ChainPrefix
	// NearbyTimestamp, unless it is zero, is a missing key of Facts.NearbyCommits.
	NearbyTimestamp uint64
}
