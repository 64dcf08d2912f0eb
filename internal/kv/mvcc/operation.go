package mvcc

import (
	"encoding/binary"
	"math"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxTimestamp bounds the timestamps of writes. Entry keys then sort after their account's locks.
const maxTimestamp = math.MaxInt64

// Status is the first byte of a result.
type Status byte

// Statuses. Each operation's encoder lists those that it can yield besides StatusMalformed.
const (
	StatusOK Status = iota + 1
	// StatusMalformed means that the operation could not be decoded, or that its key is invalid or
	// outside the range. Nothing was changed.
	StatusMalformed
	// StatusFinal is followed by the request row, which has a final outcome.
	StatusFinal
	// StatusLocked means that another attempt holds the primary lock.
	StatusLocked
	// StatusRolledBack means that the attempt can never commit.
	StatusRolledBack
	// StatusRejected means that the account, the journal or the closed bound does not allow the
	// operation now.
	StatusRejected
	// StatusContended means that the locks and reservations of other transactions decide whether an Add
	// can apply. A debit may have left a reservation.
	StatusContended
	StatusNotFound
	// StatusExpired means that a read stopped waiting for a lock and should be repeated.
	StatusExpired
	// StatusInsufficient, the next two and StatusNotFound reject an account's prewrite for a reason that
	// holds whichever locks commit. They prove a refusal: each transaction that had a commit timestamp when
	// the prewrite reached the leader precedes it in the log, and no other one is committed there.
	StatusInsufficient
	StatusGuardMismatch
	StatusExists
	// StatusArchived means that the attempt can no longer change its request row, and that the archive may
	// have its outcome. It has a payload for DecodePurgedID.
	StatusArchived
	// StatusClosed and the next three prove a refusal like StatusInsufficient.
	StatusClosed
	StatusFrozen
	StatusNotEmpty
	StatusOutOfOrder
	// StatusIncomplete means that the range is being recovered, or that a recovery has fenced the attempt. Nothing of that attempt was changed.
	StatusIncomplete
	// StatusMissingHistory means that a read may need rows that are not attached yet. It has a payload for DecodeMissingBound.
	StatusMissingHistory
	// StatusOverloaded means that the node has refused a read after MarkRefusable, because too many wait for its disk.
	StatusOverloaded
)

// CutStatus splits a non-empty result into its status and its payload.
func CutStatus(result []byte) (status Status, payload []byte) { return Status(result[0]), result[1:] }

// Attempt identifies the holder of a lock.
type Attempt struct {
	StartTimestamp uint64
	Primary        Digest
	Owner          protocol.OwnerID
}

func (a *Attempt) appendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint64(buffer, a.StartTimestamp), a.Primary[:]...)
	return codec.AppendUint64(buffer, a.Owner)
}

func readAttempt(reader *codec.Reader) (attempt Attempt) {
	attempt.StartTimestamp = reader.ReadUint64()
	copy(attempt.Primary[:], reader.ReadFixed(keyspace.DigestSize))
	attempt.Owner = protocol.OwnerID(reader.ReadUint64())
	return attempt
}

func readTimestamp(reader *codec.Reader) uint64 {
	timestamp := reader.ReadUint64()
	if timestamp == 0 || timestamp > maxTimestamp {
		reader.Fail()
	}
	return timestamp
}

// readLaterTimestamp decodes a timestamp that is encoded as its uvarint distance from base.
func readLaterTimestamp(reader *codec.Reader, base uint64) uint64 {
	distance := reader.ReadUvarint()
	if distance > maxTimestamp-base {
		reader.Fail()
	}
	return base + distance
}

func beginOperation(buffer []byte, operationCode code, key []byte) []byte {
	return codec.AppendBytes(append(buffer, byte(operationCode)), key)
}

// AppendPrewriteRequest encodes the write that takes the primary lock. It yields StatusOK with a payload
// for DecodePurgedID, StatusFinal, StatusLocked or StatusRolledBack.
func AppendPrewriteRequest(buffer, key []byte, attempt *Attempt, fingerprint []byte) []byte {
	buffer = codec.AppendUint64(beginOperation(buffer, codePrewriteRequest, key), attempt.StartTimestamp)
	return append(codec.AppendUint64(buffer, attempt.Owner), fingerprint...)
}

// AppendCommitRequest encodes the write that commits an attempt. It yields StatusOK, StatusFinal
// (also for a duplicate), StatusRolledBack or StatusArchived.
func AppendCommitRequest(buffer, key []byte, startTimestamp, commitTimestamp uint64) []byte {
	buffer = codec.AppendUint64(beginOperation(buffer, codeCommitRequest, key), startTimestamp)
	return codec.AppendUvarint(buffer, commitTimestamp-startTimestamp)
}

// AppendCommitInChain is AppendCommitRequest that rolls the attempt back instead, unless the same range has the
// commit of the request predecessor at a lower timestamp, with fingerprint unless that is empty.
func AppendCommitInChain(buffer, key []byte, startTimestamp, commitTimestamp uint64, predecessor Digest, fingerprint []byte) []byte {
	buffer = codec.AppendUint64(beginOperation(buffer, codeCommitInChain, key), startTimestamp)
	return append(append(codec.AppendUvarint(buffer, commitTimestamp-startTimestamp), predecessor[:]...), fingerprint...)
}

// AppendRefuseRequest encodes the write that stores a refusal. It yields what a commit yields.
func AppendRefuseRequest(buffer, key []byte, startTimestamp, timestamp uint64, reason []byte) []byte {
	buffer = codec.AppendUint64(beginOperation(buffer, codeRefuseRequest, key), startTimestamp)
	return append(codec.AppendUvarint(buffer, timestamp-startTimestamp), reason...)
}

// AppendCheckRequest encodes the write that rolls an attempt back unless the request has a final
// outcome. It yields StatusFinal, StatusRolledBack or StatusArchived.
func AppendCheckRequest(buffer, key []byte, startTimestamp uint64) []byte {
	return codec.AppendUint64(beginOperation(buffer, codeCheckRequest, key), startTimestamp)
}

// AppendCancelRequest encodes the write that cancels a request unless it has a final outcome. The
// sender must have locked the evidence key of timestamp, and know that the periods up to purgedID have
// no outcome. It yields StatusFinal, StatusArchived, or StatusRejected if that lock may have been rolled
// back or more periods are purged.
func AppendCancelRequest(buffer, key []byte, timestamp, purgedID uint64) []byte {
	return appendPurgedID(codec.AppendUint64(beginOperation(buffer, codeCancelRequest, key), timestamp), purgedID)
}

// AppendPrewriteAdd encodes the write that takes an escrow lock. It yields StatusOK, StatusRejected,
// StatusContended, StatusNotFound, StatusGuardMismatch or StatusInsufficient. priority is zero, or the start
// timestamp of the transaction's first rejected attempt, which must have ended. StatusOK has a payload for MaySpendBlockedAmount.
func AppendPrewriteAdd(buffer, key []byte, attempt *Attempt, amount int64, guard string, priority uint64) []byte {
	return AppendPrewriteWithDetails(buffer, key, attempt, amount, guard, priority, nil, nil)
}

// AppendPrewriteWithDetails is AppendPrewriteModified, or AppendPrewriteAdd if modifiers is nil, for an entry with details.
func AppendPrewriteWithDetails(buffer, key []byte, attempt *Attempt, amount int64, guard string, priority uint64, modifiers *Modifiers, details []byte) []byte {
	operationCode := codePrewriteAdd
	if modifiers != nil {
		operationCode = codePrewriteModified
	}
	buffer = binary.AppendVarint(attempt.appendTo(beginOperation(buffer, operationCode, key)), amount)
	if buffer = codec.AppendUvarint(appendAddFields(buffer, details), priority); modifiers != nil {
		buffer = modifiers.appendTo(buffer)
	}
	return append(buffer, guard...)
}

// AppendPrewritePut encodes the write that locks an account that does not exist yet. It yields
// StatusOK, StatusRejected or StatusExists.
func AppendPrewritePut(buffer, key []byte, attempt *Attempt, minimum int64, guard string) []byte {
	return append(binary.AppendVarint(attempt.appendTo(beginOperation(buffer, codePrewritePut, key)), minimum), guard...)
}

// AppendPrewriteEvidence encodes the write that locks an evidence row. It yields StatusOK, or
// StatusRejected if the key is closed.
func AppendPrewriteEvidence(buffer, key []byte, attempt *Attempt, value []byte) []byte {
	return append(attempt.appendTo(beginOperation(buffer, codePrewriteEvidence, key)), value...)
}

// AppendResolveLock encodes the write that commits a secondary lock, or rolls it back if
// commitTimestamp is zero. It yields StatusOK, also if the lock is absent.
func AppendResolveLock(buffer, key []byte, startTimestamp, commitTimestamp uint64) []byte {
	buffer = codec.AppendUint64(beginOperation(buffer, codeResolveLock, key), startTimestamp)
	return codec.AppendUvarint(buffer, max(commitTimestamp, startTimestamp)-startTimestamp)
}

// AppendCloseRange encodes the write that makes the range of key reject new evidence locks
// with a start timestamp at or below bound. It yields StatusOK.
func AppendCloseRange(buffer, key []byte, bound uint64) []byte {
	return codec.AppendUint64(beginOperation(buffer, codeCloseRange, key), bound)
}

// AppendJournalAppend encodes a compare-and-append. writeID is random and lets a duplicate
// recognize its own effect. It yields StatusOK with a payload for DecodeJournalHead, or
// StatusRejected.
func AppendJournalAppend(buffer, key []byte, writeID, expectedVersion uint64, headValue []byte, items [][]byte) []byte {
	buffer = codec.AppendUint64(beginOperation(buffer, codeAppendJournal, key), writeID)
	buffer = codec.AppendBytes(codec.AppendUvarint(buffer, expectedVersion), headValue)
	buffer = codec.AppendUvarint(buffer, len(items))
	for _, item := range items {
		buffer = codec.AppendBytes(buffer, item)
	}
	return buffer
}

// AppendReadRequest encodes a read of a request row, which first waits for the removal of the
// present lock if shouldWait is set. It yields StatusFinal, or StatusLocked or StatusNotFound with a payload
// for DecodePurgedID.
func AppendReadRequest(buffer, key []byte, shouldWait bool) []byte {
	return codec.AppendBool(beginOperation(buffer, codeReadRequest, key), shouldWait)
}

// AppendReadAccount encodes a read of an account at timestamp that does not wait for the lock of
// the attempt ignoredStart. It yields StatusOK with a payload for DecodeAccount, or StatusNotFound.
func AppendReadAccount(buffer, key []byte, timestamp, ignoredStart uint64) []byte {
	return codec.AppendUvarint(codec.AppendUint64(beginOperation(buffer, codeReadAccount, key), timestamp), ignoredStart)
}

// AppendReadEntries encodes a read of at most limit entries of one account, from the commit
// timestamp in the entry key to lastTimestamp, inclusively and in either direction. The oracle
// must have reached both. It yields StatusOK with a payload for DecodeEntries.
func AppendReadEntries(buffer, entryKey []byte, lastTimestamp uint64, limit int) []byte {
	return codec.AppendUvarint(codec.AppendUint64(beginOperation(buffer, codeReadEntries, entryKey), lastTimestamp), limit)
}

// AppendReadDetailedEntries is AppendReadEntries with Entry.Details.
func AppendReadDetailedEntries(buffer, entryKey []byte, lastTimestamp uint64, limit int) []byte {
	return AppendReadEntries(buffer, entryKey, lastTimestamp, limit|limitIncludesDetails)
}

// AppendReadVersions is AppendReadEntries with the hidden versions. Its payload is for DecodeVersions.
func AppendReadVersions(buffer, entryKey []byte, lastTimestamp uint64, limit int) []byte {
	return AppendReadEntries(buffer, entryKey, lastTimestamp, limit|limitIncludesHidden)
}

// AppendReadEvidence encodes a read of an evidence row, which waits for its lock. It yields
// StatusOK with a payload for DecodeEvidence, or StatusNotFound.
func AppendReadEvidence(buffer, key []byte) []byte {
	return beginOperation(buffer, codeReadEvidence, key)
}

// AppendReadJournal encodes a read of a journal's head or item. It yields StatusOK with the item
// or with a payload for DecodeJournalHead, or StatusNotFound.
func AppendReadJournal(buffer, key []byte) []byte {
	return beginOperation(buffer, codeReadJournal, key)
}

// ScanKind selects the rows of a scan.
type ScanKind byte

// Scan kinds.
const (
	// ScanAccounts returns the keys of the accounts, with empty values.
	ScanAccounts ScanKind = iota + 1
	// ScanEntries returns entries, unnumbered ones included, for DecodeEntry.
	ScanEntries
	// ScanRequests returns final request rows, for DecodeRequest.
	ScanRequests
	// ScanUncommittedByDigest is ScanRequests without the committed rows, for DecodeUncommitted.
	ScanUncommittedByDigest
	// ScanEvidence returns the committed rows, for DecodeLeafPage. Its bounds apply to start timestamps.
	ScanEvidence
	// ScanClosedEvidence is ScanEvidence that yields StatusRejected unless the range is closed up
	// to MaxTimestamp.
	ScanClosedEvidence
	// ScanUncommitted returns the refusals and cancellations in the evidence table, for
	// DecodeUncommitted. Its bounds apply to start timestamps.
	ScanUncommitted
	// ScanAttempts returns all rows of the evidence table, and an empty row for each locked key, in no
	// particular order. It waits for no lock, and is otherwise like ScanClosedEvidence.
	ScanAttempts
	// ScanCells returns the latest version of each cell, for DecodeCell. Its timestamps select only the locks that it waits for.
	ScanCells
	// ScanOpenCells returns the open cells, and an empty row for each locked one. It waits for no lock.
	ScanOpenCells
)

// Scan is a read of the rows in [StartKey, EndKey) whose timestamp is in [MinTimestamp,
// MaxTimestamp]. It waits for the locks that can still commit such a row.
type Scan struct {
	Kind                       ScanKind
	StartKey, EndKey           []byte
	MinTimestamp, MaxTimestamp uint64
}

// AppendTo encodes the scan. It yields StatusOK with a payload for DecodeRows, or for DecodeLeafPage. If
// Kind.HasArchivedRows, CutPurgedID precedes DecodeRows.
func (s *Scan) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(beginOperation(buffer, codeScan, s.StartKey), byte(s.Kind)), s.EndKey)
	return codec.AppendUint64(codec.AppendUint64(buffer, s.MinTimestamp), s.MaxTimestamp)
}
