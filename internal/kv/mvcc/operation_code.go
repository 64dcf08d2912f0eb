package mvcc

import "github.com/kalden/kalden/internal/base/keyspace"

// code is the first byte of an operation; the key follows. Codes are stored in Raft logs, so a
// changed encoding needs a new code, or a tagged field that write.parseOperation checks.
type code byte

const (
	codePrewriteRequest code = iota + 1
	codeCommitRequest
	codeRefuseRequest
	codeCheckRequest
	// codeCancelWithoutLock and codePrewriteAddFormat1 occur only in the logs of storage format 1.
	codeCancelWithoutLock
	codePrewriteAddFormat1
	codePrewritePut
	codePrewriteEvidence
	codeResolveLock
	codeCloseRange
	codeAppendJournal
	codeReadRequest
	codeReadAccount
	codeReadEntries
	codeReadEvidence
	codeReadJournal
	codeScan
	codeReadLoad
	codeCancelRequest
	codeRecordUncommitted
	codeReadLock
	codeReadWithoutWaiting
	codePrewriteAdd
	codeReleaseDebit
	codeDropReservation
	codeAwaitAdmission
	codeFreezePeriod
	codeReadFrozenRows
	codeAdvanceCursor
	codePurgePeriod
	codeArchiveRows
	codeReadArchived
	codePrewriteModified
	codePrewriteCell
	codeReadCell
	codePutDerivedRow
	codeCommitInChain
	codePrivileged
	codeSurvey
	codeReplay
	codeDigestFrozenRows
	codeSpillEntries
	codeNumberSpilledEntries
	codeArchivePages
	codePrewriteGroup
	codeCommitGroup
	codeReadCoverage
	codeAttachHistory
	codeWriteIndex
	codeScanIndex
	codeProbeKeyIndex
	codeReadKeyIndex
	codeRaiseFence
	codeWithToken
	codeReplayInStage
	codePrewriteNextVersion
	codeReadLeaves
	// codeLimit is the first code that this binary does not know.
	codeLimit
)

// operationClass selects the method of Machine that executes an operation.
type operationClass uint8

const (
	// classWrite is replicated, and executed by Apply.
	classWrite operationClass = iota + 1
	// classRead is executed by Read.
	classRead
	// classWrapper contains a write or a read, which admitOperation unwraps.
	classWrapper
)

// tableSet has one bit for each keyspace.Table. Cold ranges belong to the journal table.
type tableSet uint8

const (
	inAccounts  tableSet = 1 << keyspace.TableAccount
	inEvidence  tableSet = 1 << keyspace.TableEvidence
	inRequests  tableSet = 1 << keyspace.TableRequest
	inJournals  tableSet = 1 << keyspace.TableJournal
	inAllTables          = inAccounts | inEvidence | inRequests | inJournals
)

// operationTraits is a set of properties that several operations share.
type operationTraits uint8

const (
	// takesLock marks a prewrite, whose first argument is its start timestamp. Reads wait while it is
	// queued, so every operation that a gateway sends to take a lock must have this trait.
	takesLock operationTraits = 1 << iota
	// addsAmount marks a prewrite that takes an escrow lock.
	addsAmount
	// decidesLock marks a commit or rollback that reads of its account can use while it is only queued.
	decidesLock
	// prefetchesLock marks a frequent write to an existing lock, which Prefetch follows.
	prefetchesLock
	// loadsAccount marks a write to an account key, whose account readAhead loads.
	loadsAccount
	// usesKeyIndex marks an operation that looks its request key up in the index of archived keys.
	usesKeyIndex
	// canIgnoreLocks marks a read that codeReadWithoutWaiting may contain.
	canIgnoreLocks
	// changesPeriods marks a step of an archive pass.
	changesPeriods
)

type operationDescription struct {
	name  string
	class operationClass
	// tables has the tables that execute the operation. The others answer StatusMalformed.
	tables tableSet
	traits operationTraits
}

// operationDescriptions has an element for every byte, so that a lookup needs no bounds check.
var operationDescriptions = [256]operationDescription{
	codePrewriteRequest:      {"prewrite_request", classWrite, inRequests, takesLock | usesKeyIndex},
	codeCommitRequest:        {"commit_request", classWrite, inRequests, prefetchesLock},
	codeRefuseRequest:        {"refuse_request", classWrite, inRequests, 0},
	codeCheckRequest:         {"check_request", classWrite, inRequests, 0},
	codeCancelWithoutLock:    {"cancel_without_lock", classWrite, inRequests, 0},
	codePrewriteAddFormat1:   {"prewrite_add_format_1", classWrite, inAccounts, 0},
	codePrewritePut:          {"prewrite_put", classWrite, inAccounts, takesLock | loadsAccount},
	codePrewriteEvidence:     {"prewrite_evidence", classWrite, inEvidence, takesLock},
	codeResolveLock:          {"resolve_lock", classWrite, inAccounts | inEvidence, prefetchesLock | decidesLock},
	codeCloseRange:           {"close_range", classWrite, inRequests | inEvidence, 0},
	codeAppendJournal:        {"append_journal", classWrite, inJournals, 0},
	codeReadRequest:          {"read_request", classRead, inRequests, usesKeyIndex},
	codeReadAccount:          {"read_account", classRead, inAccounts, canIgnoreLocks},
	codeReadEntries:          {"read_entries", classRead, inAccounts, canIgnoreLocks},
	codeReadEvidence:         {"read_evidence", classRead, inEvidence, 0},
	codeReadJournal:          {"read_journal", classRead, inJournals, 0},
	codeScan:                 {"scan", classRead, inAccounts | inRequests | inEvidence, canIgnoreLocks},
	codeReadLoad:             {"read_load", classRead, inAccounts, 0},
	codeCancelRequest:        {"cancel_request", classWrite, inRequests, 0},
	codeRecordUncommitted:    {"record_uncommitted", classWrite, inEvidence, 0},
	codeReadLock:             {"read_lock", classRead, inAllTables, 0},
	codeReadWithoutWaiting:   {"read_without_waiting", classRead, inAccounts | inRequests | inEvidence, 0},
	codePrewriteAdd:          {"prewrite_add", classWrite, inAccounts, takesLock | addsAmount | loadsAccount},
	codeReleaseDebit:         {"release_debit", classWrite, inAccounts, decidesLock},
	codeDropReservation:      {"drop_reservation", classWrite, inAccounts, 0},
	codeAwaitAdmission:       {"await_admission", classRead, inAccounts, 0},
	codeFreezePeriod:         {"freeze_period", classWrite, inAccounts | inRequests, changesPeriods},
	codeReadFrozenRows:       {"read_frozen_rows", classRead, inAccounts | inRequests, 0},
	codeAdvanceCursor:        {"advance_cursor", classWrite, inAccounts | inRequests, changesPeriods},
	codePurgePeriod:          {"purge_period", classWrite, inAccounts | inRequests, changesPeriods},
	codeArchiveRows:          {"archive_rows", classWrite, inJournals, 0},
	codeReadArchived:         {"read_archived", classRead, inJournals, 0},
	codePrewriteModified:     {"prewrite_modified", classWrite, inAccounts, takesLock | addsAmount | loadsAccount},
	codePrewriteCell:         {"prewrite_cell", classWrite, inAccounts, takesLock},
	codeReadCell:             {"read_cell", classRead, inAccounts, 0},
	codePutDerivedRow:        {"put_derived_row", classWrite, inJournals, 0},
	codeCommitInChain:        {"commit_in_chain", classWrite, inRequests, 0},
	codePrivileged:           {"privileged", classWrapper, inAllTables, 0},
	codeSurvey:               {"survey", classRead, inAllTables, 0},
	codeReplay:               {"replay", classWrite, inAllTables, 0},
	codeDigestFrozenRows:     {"digest_frozen_rows", classRead, inAccounts | inRequests, 0},
	codeSpillEntries:         {"spill_entries", classWrite, inAccounts, 0},
	codeNumberSpilledEntries: {"number_spilled_entries", classWrite, inAccounts, 0},
	codeArchivePages:         {"archive_pages", classWrite, inJournals, 0},
	codePrewriteGroup:        {"prewrite_group", classWrite, inEvidence, takesLock},
	codeCommitGroup:          {"commit_group", classWrite, inEvidence, 0},
	codeReadCoverage:         {"read_coverage", classRead, inJournals, 0},
	codeAttachHistory:        {"attach_history", classWrite, inEvidence | inJournals, 0},
	codeWriteIndex:           {"write_index", classWrite, inJournals, 0},
	codeScanIndex:            {"scan_index", classRead, inJournals, 0},
	codeProbeKeyIndex:        {"probe_key_index", classRead, inRequests, 0},
	codeReadKeyIndex:         {"read_key_index", classRead, inRequests, 0},
	codeRaiseFence:           {"raise_fence", classWrite, inAccounts | inEvidence | inRequests, 0},
	codeWithToken:            {"with_token", classWrite, inAccounts | inEvidence, 0},
	codePrewriteNextVersion:  {"prewrite_next_version", classWrite, inAccounts, takesLock},
	codeReplayInStage:        {"replay_in_stage", classWrite, inAllTables, 0},
	codeReadLeaves:           {"read_leaves", classRead, inEvidence, 0},
}

func (c code) String() string { return operationDescriptions[c].name }

func (c code) hasTrait(trait operationTraits) bool { return operationDescriptions[c].traits&trait != 0 }

// belongsTo reports whether the operation has the given class, and tableID executes it.
func (c code) belongsTo(class operationClass, tableID keyspace.Table) bool {
	description := &operationDescriptions[c]
	return description.class == class && description.tables&(1<<tableID) != 0
}
