package mvcc

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

// formatVersion is the first byte of the Save state. It covers all rows of the range.
const formatVersion = 1

// Machine is the state machine of one range. It implements multiraft.StateMachine.
//
// Committed rows are written at once. Locks and unnumbered entries live in memory, and only Save
// writes them, so a lock that is removed before the next Save never reaches storage.
type Machine struct {
	host  multiraft.Host
	rows  *storage.Range
	span  *protocol.Descriptor
	table keyspace.Table
	cache *Cache
	// id separates this machine's cache slots from those of rows that a snapshot has replaced.
	id uint64

	// The next four fields form the Save state.

	// lastArrival is the arrival number of the newest lock ever created.
	lastArrival uint64
	// closedBound is the highest start timestamp for which new evidence locks are rejected. In a
	// request range it applies only to codeCancelWithoutLock.
	closedBound uint64
	// highestEvidence is an upper bound of the start timestamps of the committed evidence rows.
	highestEvidence uint64
	// highestUncommitted is an upper bound of the timestamps of the refusals and cancellations.
	highestUncommitted uint64

	recentEvidence timestampFilter

	locks lockList
	index hashIndex[lock]
	// accounts holds the accounts that have locks.
	accounts hashIndex[account]
	owners   []ownerLocks

	lockArena    arena[lock]
	accountArena arena[account]

	cacheMissCount int
	electedAt      time.Duration
	deferredCount  int
	detachedScan   func() []byte
	readyReads     []*deferredRead
	load           loadSampler

	// isKnownToSucceed is set while ApplyOutcome applies an operation that gave StatusOK.
	isKnownToSucceed bool

	keyBuffer, valueBuffer, ignoredResult []byte
}

// Open is a multiraft.OpenStateMachine for the account, evidence, request and journal tables. It
// panics if state has a format version that this binary cannot read.
func (c *Cache) Open(host multiraft.Host, state []byte) multiraft.StateMachine {
	span := host.GetDescriptor()
	m := &Machine{
		host: host, rows: host.GetRows(), span: span, table: keyspace.GetTable(span.StartKey),
		cache: c, id: host.GetRows().GetLineage(),
	}
	if len(state) > 0 {
		reader := codec.NewReader(state)
		if version := reader.ReadUint8(); version != formatVersion {
			panic(fmt.Sprintf("range %d has row format version %d; this binary reads version %d", span.ID, version, formatVersion))
		}
		m.lastArrival, m.closedBound, m.highestEvidence = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
		m.highestUncommitted = reader.ReadUvarint()
		m.recentEvidence.floor = m.highestEvidence
		hasLocks := reader.ReadBool()
		assertRowDecoded(reader.Finish(), span.StartKey)
		if hasLocks {
			m.loadLocks()
		}
	}
	return m
}

// Save implements multiraft.StateMachine.
func (m *Machine) Save() []byte {
	m.saveLocks()
	if m.index.count == 0 {
		// Maps do not shrink, and the range may now stay idle.
		m.index, m.accounts = hashIndex[lock]{}, hashIndex[account]{}
		m.owners, m.readyReads, m.valueBuffer = nil, nil, nil
		m.recentEvidence = timestampFilter{floor: m.highestEvidence}
	}
	state := codec.AppendUvarint([]byte{formatVersion}, m.lastArrival)
	state = codec.AppendUvarint(codec.AppendUvarint(state, m.closedBound), m.highestEvidence)
	return codec.AppendBool(codec.AppendUvarint(state, m.highestUncommitted), m.index.count > 0)
}

// readHeader decodes the code and the key of an operation. The code is 0 if the key is invalid.
func (m *Machine) readHeader(reader *codec.Reader) (code, []byte) {
	operationCode, key := code(reader.ReadUint8()), reader.ReadBytes()
	if !m.span.ContainsKey(key) || !m.isValidKey(operationCode, key) {
		return 0, nil
	}
	return operationCode, key
}

func (m *Machine) isValidKey(operationCode code, key []byte) bool {
	switch operationCode {
	case codePrewriteRequest, codeCommitRequest, codeRefuseRequest, codeCheckRequest, codeCancelRequest, codeCancelWithoutLock, codeReadRequest:
		return m.table == keyspace.TableRequest && len(key) == requestKeySize
	case codePrewriteAdd, codePrewritePut, codeReadAccount:
		return m.isAccountKey(key, 0)
	case codeReadEntries:
		return m.isAccountKey(key, timestampSize)
	case codeCloseRange:
		return m.table == keyspace.TableEvidence || m.table == keyspace.TableRequest
	case codePrewriteEvidence, codeRecordUncommitted, codeReadEvidence:
		return m.table == keyspace.TableEvidence && len(key) == evidenceKeySize
	case codeAppendJournal:
		return m.table == keyspace.TableJournal && len(key) == journalKeySize
	case codeReadJournal:
		return m.table == keyspace.TableJournal
	default:
		return true
	}
}

func (m *Machine) isAccountKey(key []byte, suffixSize int) bool {
	_, suffix, ok := keyspace.CutAccountKey(key)
	return ok && m.table == keyspace.TableAccount && len(suffix) == suffixSize
}

func appendStatus(result []byte, status Status) []byte { return append(result, byte(status)) }

// Apply implements multiraft.StateMachine.
func (m *Machine) Apply(operation, result []byte) []byte {
	reader := codec.NewReader(operation)
	operationCode, key := m.readHeader(&reader)
	m.load.observeKey(key)
	switch operationCode {
	case codePrewriteRequest:
		result = m.prewriteRequest(key, &reader, result)
	case codeCommitRequest:
		result = m.finishRequest(key, RequestCommitted, &reader, result)
	case codeRefuseRequest:
		result = m.finishRequest(key, RequestRefused, &reader, result)
	case codeCheckRequest:
		result = m.checkRequest(key, &reader, result)
	case codeCancelRequest, codeCancelWithoutLock:
		result = m.cancelRequest(key, operationCode, &reader, result)
	case codeRecordUncommitted:
		result = appendStatus(result, m.recordUncommitted(key, &reader))
	case codePrewriteAdd:
		result = appendStatus(result, m.prewriteAdd(key, &reader))
	case codePrewritePut:
		result = appendStatus(result, m.prewritePut(key, &reader))
	case codePrewriteEvidence:
		result = appendStatus(result, m.prewriteEvidence(key, &reader))
	case codeResolveLock:
		result = appendStatus(result, m.resolveLock(key, &reader))
	case codeCloseRange:
		result = appendStatus(result, m.closeRange(&reader))
	case codeAppendJournal:
		result = m.appendJournal(key, &reader, result)
	default:
		if m.IsUnknownWrite(operation) {
			invariant.Failf("committed operation has unknown code=%d", operation[0])
		}
		result = appendStatus(result, StatusMalformed)
	}
	if len(m.readyReads) > 0 {
		m.completeReadyReads()
	}
	return result
}

// UsesOutcomes implements multiraft.OutcomeFollower.
func (m *Machine) UsesOutcomes() bool { return m.table == keyspace.TableRequest }

// ApplyOutcome implements multiraft.OutcomeFollower. A primary prewrite that succeeded on the leader
// needs no lookup of its row, which is the only read from storage that a transfer always makes.
func (m *Machine) ApplyOutcome(operation []byte, outcome byte) {
	m.isKnownToSucceed = Status(outcome) == StatusOK
	m.ignoredResult = m.Apply(operation, m.ignoredResult[:0])
	m.isKnownToSucceed = false
}

// resolveLock commits or rolls back a secondary lock.
func (m *Machine) resolveLock(key []byte, reader *codec.Reader) Status {
	start := readTimestamp(reader)
	commit := readLaterTimestamp(reader, start)
	if reader.Finish() != nil {
		return StatusMalformed
	}
	held := m.findSecondaryLock(key, start)
	switch {
	case held == nil:
	case held.account != nil:
		m.resolveAccountLock(held, commit)
	default:
		if commit > start {
			m.commitEvidence(held, commit)
		}
		m.removeLock(held)
	}
	return StatusOK
}

// SetLeader implements multiraft.StateMachine.
func (m *Machine) SetLeader(isLeader bool) {
	if isLeader {
		m.electedAt = m.host.GetTime()
		return
	}
	for held := m.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		held.reads = nil
	}
	m.deferredCount = 0
}

// IsBusy implements multiraft.StateMachine. A range is busy while it has locks.
func (m *Machine) IsBusy() bool { return m.index.count > 0 }

// Close implements multiraft.StateMachine.
func (m *Machine) Close() {
	m.SetLeader(false)
	m.cache.closed = m.listClosedLocks()
	for held := m.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		if locked := held.account; locked != nil && locked.isPresent() {
			m.cache.putSlot(locked.cacheID, locked.row, locked.head) // Both sides of a split keep the slots.
		}
	}
}
