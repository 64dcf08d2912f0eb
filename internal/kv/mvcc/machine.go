package mvcc

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/tagged"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

// formatVersion is the first byte of the Save state. It covers all rows of the range.
const formatVersion = 1

// The tags of the optional fields of the Save state, which follow its version.
const (
	tagMissingHistory tagged.Tag = iota + 1
	tagWatermarks
	// tagFence needs versions.AttemptFence.
	tagFence
)

// Machine is the state machine of one range. It implements multiraft.StateMachine. It holds what all
// tables share, and passes each operation to its table.
//
// Committed rows are written at once. Locks and unnumbered entries live in memory, and only Save
// writes them, so a lock that is removed before the next Save never reaches storage.
type Machine struct {
	host    multiraft.Host
	rows    *storage.Range
	span    *protocol.Descriptor
	tableID keyspace.Table
	table   table
	cache   *Cache
	// startPrefix and endPrefix are the keyspace.GetKeyPrefix of the bounds of span.
	startPrefix, endPrefix uint64
	// indexedReplica is nil outside the request table.
	indexedReplica *keyindex.Replica
	// id separates this machine's cache slots from those of rows that a snapshot has replaced.
	id uint64

	// The next seven fields form the Save state.

	// lastArrival is the arrival number of the newest lock ever created.
	lastArrival uint64
	// closedBound is the highest start timestamp for which new evidence locks are rejected. In a
	// request range it applies only to codeCancelWithoutLock.
	closedBound uint64
	// highestEvidence is an upper bound of the start timestamps of the committed evidence rows.
	highestEvidence uint64
	// highestUncommitted is an upper bound of the timestamps of the refusals and cancellations.
	highestUncommitted uint64
	// periods is the zero value unless the table is an archivedTable. A cold range saves its coverage instead.
	periods Periods
	missing MissingHistory
	fence   attemptFence

	locks  lockList
	index  hashIndex[lock]
	owners []ownerLocks
	queue  writeQueue

	lockArena arena[lock]
	// cellLockCount counts the locks of the kind lockCell.
	cellLockCount int

	isLeader      bool
	electedAt     time.Duration
	deferredCount int
	detached      multiraft.DetachedRead
	lastReadPage  atomic.Pointer[readPage]
	readyReads    []*deferredRead
	load          loadSampler
	// nextOrphanSearchTime postpones CollectOrphans.
	nextOrphanSearchTime time.Duration
	// extraOperationCount is the next result of TakeExtraOperationCount.
	extraOperationCount int
	// predecessor is Cache.closed as of Open, until restoreLocks has run.
	predecessor closedLocks
	// estimatedBytes is the size that GetPeriods measured at estimateOperationCount.
	estimatedBytes         atomic.Int64
	estimateOperationCount uint64
	// wait belongs to the current call of Read. A local variable would escape through table.
	wait lockWait

	// parsed belongs to the current call of Apply or ObserveQueued, for the same reason.
	parsed write
	// isKnownToSucceed is set while followOutcome applies an operation that gave StatusOK.
	isKnownToSucceed bool
	storageReads

	keyBuffer, valueBuffer, ignoredResult []byte
}

// Open is a multiraft.OpenStateMachine for the account, evidence, request and journal tables. It
// panics if state has a format version that this binary cannot read.
func (c *Cache) Open(host multiraft.Host, state []byte) multiraft.StateMachine {
	span := host.GetDescriptor()
	m := &Machine{
		host: host, rows: host.GetRows(), span: span, tableID: keyspace.GetTable(span.StartKey),
		cache: c, id: host.GetRows().GetLineage(), startPrefix: keyspace.GetKeyPrefix(span.StartKey), endPrefix: keyspace.GetKeyPrefix(span.EndKey),
	}
	hasLocks, archiveState, watermarks := m.readState(state)
	m.table = newTable(m)
	if m.restoreArchiveState(archiveState, watermarks); hasLocks {
		m.predecessor = c.closed
		host.RunOffLoop(m.restoreLocks)
	}
	m.openKeyIndex()
	return m
}

// readState sets the fields of a Save state that all tables have, and returns the others.
func (m *Machine) readState(state []byte) (hasLocks bool, archiveState, watermarks []byte) {
	if len(state) > 0 {
		reader := codec.NewReader(state)
		if version := reader.ReadUint8(); version != formatVersion {
			panic(fmt.Sprintf("range %d has row format version %d; this binary reads version %d", m.span.ID, version, formatVersion))
		}
		fields := reader.BeginFields()
		m.missing, watermarks = decodeMissingHistory(fields.ReadString(tagMissingHistory), m.span), fields.ReadString(tagWatermarks)
		m.fence.timestamp = fields.ReadUint(tagFence)
		reader.EndFields(&fields)
		m.lastArrival, m.closedBound, m.highestEvidence = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
		m.highestUncommitted = reader.ReadUvarint()
		hasLocks, archiveState = reader.ReadBool(), reader.ReadRest()
		assertRowDecoded(reader.Finish(), m.span.StartKey)
	}
	return hasLocks, archiveState, watermarks
}

// Save implements multiraft.StateMachine.
func (m *Machine) Save() []byte {
	m.saveLocks()
	m.table.saveMemory()
	if m.index.count == 0 {
		// Maps do not shrink, and the range may now stay idle.
		m.index = hashIndex[lock]{}
		m.owners, m.readyReads, m.valueBuffer = nil, nil, nil
	}
	if len(m.queue.prewrites) == 0 {
		m.queue, m.parsed = writeQueue{}, write{}
	}
	fields := tagged.NewWriter([]byte{formatVersion}).AddBytes(tagMissingHistory, m.missing.encodeState())
	if cold, isCold := m.table.(*archiveTable); isCold {
		fields = fields.AddBytes(tagWatermarks, cold.watermarks.appendTo(nil))
	}
	state := codec.AppendUvarint(fields.AddUint(tagFence, m.fence.timestamp).FinishBlock(), m.lastArrival)
	state = codec.AppendUvarint(codec.AppendUvarint(state, m.closedBound), m.highestEvidence)
	return m.appendArchiveState(codec.AppendBool(codec.AppendUvarint(state, m.highestUncommitted), m.index.count > 0))
}

// MergeStates returns the Save state of a range that has the rows of two others. They must have no locks, and equal archive states.
func MergeStates(left, right []byte) ([]byte, error) {
	const counterCount = 4
	leftReader, rightReader := codec.NewReader(left), codec.NewReader(right)
	isCurrent, merged := leftReader.ReadUint8() == formatVersion && rightReader.ReadUint8() == formatVersion, []byte{formatVersion}
	for range counterCount {
		merged = codec.AppendUvarint(merged, max(leftReader.ReadUvarint(), rightReader.ReadUvarint()))
	}
	rest := leftReader.ReadRest()
	if !isCurrent || len(rest) == 0 || rest[0] != 0 || string(rest) != string(rightReader.ReadRest()) {
		return nil, fmt.Errorf("states left=%x and right=%x have locks, or differ in their version or archive state", left, right)
	}
	return append(merged, rest...), nil
}

// GetOperationKey returns the key by which operation is routed.
func GetOperationKey(operation []byte) []byte {
	_, key, _ := cutOperation(operation)
	return key
}

func appendStatus(result []byte, status Status) []byte { return append(result, byte(status)) }

// Apply implements multiraft.StateMachine.
func (m *Machine) Apply(operation, result []byte) []byte {
	m.parsed.parseOperation(operation)
	m.hashWrite(&m.parsed)
	return m.executeWrite(&m.parsed, result)
}

// executeWrite applies every write, of a log entry or of Apply.
func (m *Machine) executeWrite(w *write, result []byte) []byte {
	if w.isUnknown {
		invariant.Failf("committed operation has unknown code=%d, or an unknown tag", w.code)
	}
	isAdmitted := w.code == codePrivileged
	if isAdmitted {
		w.parseOperation(w.arguments)
		m.hashWrite(w)
	}
	switch {
	case !m.containsKey(w.key):
		return appendStatus(result, StatusMalformed)
	case !isAdmitted && m.host.GetDescriptor().IsIncomplete():
		return appendStatus(result, StatusIncomplete)
	case w.isMalformed || !w.code.belongsTo(classWrite, m.tableID):
		return appendStatus(result, StatusMalformed)
	case w.code == codeReplay, w.code == codeReplayInStage:
		return m.applyReplay(w.code, w.arguments, result)
	case w.code == codeAttachHistory:
		return m.attachHistory(w.key, w.arguments, result)
	case w.code.hasTrait(changesPeriods):
		return m.applyPassStep(w.code, w.key, w.arguments, result)
	case w.code == codeRaiseFence:
		return m.raiseFence(w.arguments, result)
	case w.code == codeWithToken:
		return m.applyWithToken(w, result)
	}
	return m.applyTableWrite(w, result)
}

func (m *Machine) applyTableWrite(w *write, result []byte) []byte {
	m.load.observeKey(w.key)
	result = m.table.applyWrite(w, result)
	if len(m.readyReads) > 0 {
		m.completeReadyReads()
	}
	return result
}

// containsKey is a faster span.ContainsKey.
func (m *Machine) containsKey(key []byte) bool {
	prefix := keyspace.GetKeyPrefix(key)
	return m.startPrefix < prefix && prefix < m.endPrefix || m.span.ContainsKey(key)
}

// SetLeader implements multiraft.StateMachine.
func (m *Machine) SetLeader(isLeader bool) {
	if m.isLeader && m.tableID == keyspace.TableAccount {
		m.cache.endLeaderTerm()
	}
	if m.isLeader = isLeader; isLeader {
		m.electedAt = m.host.GetTime()
		return
	}
	for held := m.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		held.reads, held.sequence = nil, 0 // Another leader can give a copy of the prewrite a lower number.
		if held.account != nil {
			held.account.waiters, held.account.index = nil, nil
		}
	}
	m.deferredCount, m.queue = 0, writeQueue{}
}

// TakeExtraOperationCount implements multiraft.OperationCounter. Each record of a group counts.
func (m *Machine) TakeExtraOperationCount() (count int) {
	count, m.extraOperationCount = m.extraOperationCount, 0
	return count
}

// IsBusy implements multiraft.StateMachine. A range is busy while it has locks.
func (m *Machine) IsBusy() bool { return m.index.count > 0 }

// Close implements multiraft.StateMachine.
func (m *Machine) Close() {
	m.SetLeader(false)
	m.closeKeyIndex()
	m.cache.closed = m.listClosedLocks()
}
