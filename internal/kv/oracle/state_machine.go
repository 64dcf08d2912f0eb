// Package oracle issues timestamps: unique uint64 values, near the nanoseconds since the Unix
// epoch, whose order agrees with real time across all processes and leader changes.
//
// The range replicates an upper limit. Its leader allocates below that limit from memory, as a
// quorum-confirmed read, and a new leader starts above it. Uniqueness and order depend on no clock.
// The ledger clock (see Clock) only decides how far a timestamp skips ahead of the previous one.
//
// # Invariants
//
//  1. Every issued timestamp is below a limit that the range has committed.
//  2. A new leader issues only timestamps above every committed limit.
//  3. A leader answers only after a quorum has confirmed it since the request arrived.
package oracle

import (
	"bytes"
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// The first byte of an operation or result gives its type and format. A new format gets a new value.
const (
	// operationAllocate is a read, followed by a uvarint count.
	operationAllocate byte = 1
	// operationRaiseLimit is a write, followed by the limit as 8 bytes.
	operationRaiseLimit byte = 2
	// operationBeginEpoch is a write, followed by the time and the epoch as 8 bytes each.
	operationBeginEpoch byte = 3
	// operationReadClock is a read. A gateway's report may follow: see observeReport.
	operationReadClock byte = 4
	// operationStepClock is a read, followed by the operator's time as 8 bytes.
	operationStepClock byte = 5
	// operationAllocateForKeys is operationAllocate, followed by the length-prefixed hashes of its
	// Watches and of its Writes, and by writeList.details. Its result ends with the answers to the Watches.
	operationAllocateForKeys byte = 6
	// operationChangeTailCount is a write, followed by the index of the change as 8 bytes, the highest tail index,
	// and one more byte if the change is automatic.
	operationChangeTailCount byte = 7
	// operationKnownChanges is followed by the uvarint number of tail changes that the client has, and by
	// an allocation. Without this prefix the number is zero.
	operationKnownChanges byte = 8
	// operationRecover is a write, followed by the limit as 8 bytes and by tail changes.
	operationRecover byte = 9
	// operationAnnounceRevocation is a write, followed by the key ID as 8 bytes.
	operationAnnounceRevocation byte = 10
	// operationRecoverWithRevocations is operationRecover, and also raises Revocations.FloorTimestamp.
	operationRecoverWithRevocations byte = 11
	// operationKnownRevocations is followed by the revision of the client's Revocations as 8 bytes, and by an
	// allocation or its operationKnownChanges. Without this prefix the revision is zero.
	operationKnownRevocations byte = 12
	// operationLimit is the lowest unknown value.
	operationLimit byte = 13

	// resultOK is followed, for an allocation, by the first of its consecutive timestamps as 8 bytes,
	// and for the other reads by a ClockStatus in JSON.
	resultOK        byte = 1
	resultMalformed byte = 2
	// resultClockUnset and resultStepRefused are followed by the reason, as text.
	resultClockUnset  byte = 3
	resultStepRefused byte = 4
	// resultTailChanges is followed by all tail changes, length-prefixed, and by the result of an allocation.
	resultTailChanges byte = 5
	// resultRevocations is followed by the Revocations, length-prefixed, and by the result of an allocation or its resultTailChanges.
	resultRevocations byte = 6

	// The first byte of the saved state is its version. Before the first epoch, only the limit follows.
	// Afterwards, the limit, the epoch and the Timeline do. Each number has 8 bytes. The tail changes come last.
	stateVersionLimit byte = 1
	stateVersionEpoch byte = 2
	// stateVersionRevocations is followed by the Revocations, length-prefixed, and by a state of another version.
	stateVersionRevocations byte = 3
)

const (
	// maxBatchSize is the highest count of one allocation.
	maxBatchSize = 1 << 16
	// clockWindow is how far a new limit is ahead of the clock. It bounds the forward jump at a
	// failover. The limit is raised when half of it is left.
	clockWindow = int64(time.Second)
	// counterWindow is how far a new limit is ahead of the last timestamp, which matters while
	// timestamps are ahead of the clock. As a duration (4 ms) it is shorter than an election, so
	// repeated failovers do not move timestamps further from the clock.
	counterWindow = 1 << 22
	// reproposeAfter is the time after which a proposal that was not applied counts as dropped.
	reproposeAfter = 100 * time.Millisecond
	// maxUnsetDelay is how long, before scaling, an allocation waits for the clock to be set.
	maxUnsetDelay = 2 * time.Second
)

// stateMachine maintains this invariant: no leader has issued a timestamp above the committed limit.
type stateMachine struct {
	host   multiraft.Host
	clock  *Clock
	leader *leaderState

	// These fields are replicated.
	limit, epoch uint64
	timeline     Timeline
	tailChanges  []keyspace.TailChange
	revocations  Revocations
}

// leaderState exists for one term of leadership.
type leaderState struct {
	lastTimestamp uint64
	commits       commitTable
	proposedLimit uint64
	proposalTime  time.Duration
	// deferred lists the allocations that wait for the clock or a higher limit. deferredCount sums their counts.
	deferred      []allocation
	deferredCount uint64

	proposal *epochProposal
	steps    []stepRequest
	clockObservers
	// unsetReason says why no epoch has been proposed, and unsetDuration for how long.
	unsetReason   string
	unsetDuration time.Duration
}

type allocation struct {
	ticket                                     multiraft.ReadTicket
	count, knownChangeCount, knownRevision     uint64
	watchedHashes, writtenHashes, writeDetails []byte
	arrivalTime                                time.Duration
	// clockTime is read once, so the limit proposed then suffices however slowly it commits. It is
	// zero while the clock is not set.
	clockTime int64
}

// OpenStateMachine is the multiraft.OpenStateMachine of keyspace.TableOracle. It stops the replica if state has
// an unknown format, because starting from any other limit could repeat a timestamp.
func (c *Clock) OpenStateMachine(host multiraft.Host, state []byte) multiraft.StateMachine {
	machine := &stateMachine{host: host, clock: c}
	if len(state) > 0 {
		revocations, rest, err := cutRevocations(state, stateVersionRevocations)
		machine.revocations = revocations
		reader := codec.NewReader(rest)
		version := reader.ReadUint8()
		machine.limit = reader.ReadUint64()
		if version == stateVersionEpoch {
			machine.epoch = reader.ReadUint64()
			machine.timeline = Timeline{AnchorTime: int64(reader.ReadUint64()), AnchorTimestamp: int64(reader.ReadUint64())}
			machine.tailChanges = readTailChanges(&reader)
		}
		if version != stateVersionLimit && version != stateVersionEpoch || reader.Finish() != nil || err != nil {
			invariant.Failf("oracle state=%x is not of version %d to %d", state, stateVersionLimit, stateVersionRevocations)
		}
	}
	if c.machine == nil && c.options.Loop.GetUptime()-c.closeUptime > maxUnslewedDuration {
		c.epoch = 0
	}
	c.machine = machine
	c.scheduleTick(0)
	return machine
}

// Apply implements multiraft.StateMachine.
func (m *stateMachine) Apply(operation, result []byte) []byte {
	reader := codec.NewReader(operation)
	operationType, value := reader.ReadUint8(), reader.ReadUint64()
	switch {
	case operationType == operationRaiseLimit && reader.Finish() == nil && value <= math.MaxInt64:
		m.limit = max(m.limit, value)
	case operationType == operationBeginEpoch && reader.Len() == 8 && value <= uint64(math.MaxInt64-clockWindow):
		m.beginEpoch(reader.ReadUint64(), int64(value))
	case operationType == operationChangeTailCount && (reader.Len() == 1 || reader.Len() == 2):
		m.addTailChange(value, int(reader.ReadUint8())+1, reader.Len() > 0)
	case operationType == operationRecover && reader.Err() == nil && value <= math.MaxInt64:
		m.applyRecovery(value, &reader)
	case operationType == operationRecoverWithRevocations && reader.Err() == nil && value <= math.MaxInt64:
		m.applyRecovery(value, &reader)
		m.resetRevocations()
	case operationType == operationAnnounceRevocation && reader.Finish() == nil:
		m.addRevocation(value)
	case m.IsUnknownWrite(operation):
		invariant.Failf("committed oracle operation has unknown code=%d", operationType)
	default:
		return append(result, resultMalformed)
	}
	if m.leader != nil {
		m.completeDeferred()
	}
	return append(result, resultOK)
}

// IsUnknownWrite implements multiraft.OperationChecker.
func (*stateMachine) IsUnknownWrite(operation []byte) bool {
	return len(operation) > 0 && operation[0] >= operationLimit
}

// Read implements multiraft.StateMachine.
func (m *stateMachine) Read(operation, result []byte, ticket multiraft.ReadTicket) []byte {
	reader := codec.NewReader(operation)
	operationType, knownChangeCount, knownRevision := reader.ReadUint8(), uint64(0), uint64(0)
	if operationType == operationKnownRevocations {
		knownRevision, operationType = reader.ReadUint64(), reader.ReadUint8()
	}
	if operationType == operationKnownChanges {
		knownChangeCount, operationType = reader.ReadUvarint(), reader.ReadUint8()
	}
	switch operationType {
	case operationAllocate, operationAllocateForKeys:
		request := allocation{ticket: ticket, count: reader.ReadUvarint(), knownChangeCount: knownChangeCount, knownRevision: knownRevision, arrivalTime: m.host.GetTime()}
		if operationType == operationAllocateForKeys {
			request.watchedHashes, request.writtenHashes, request.writeDetails = readHashes(&reader), readHashes(&reader), reader.ReadRest()
		}
		if reader.Finish() == nil && request.count > 0 && request.count <= maxBatchSize {
			result = m.allocateTimestamps(&request, result)
			m.raiseLimit(request.clockTime)
			return result
		}
	case operationReadClock:
		if reader.Len() > 0 {
			m.observeReport(&reader)
		}
		if reader.Finish() == nil {
			return m.appendClockStatus(result)
		}
	case operationStepClock:
		if expectedTime := reader.ReadUint64(); reader.Finish() == nil && expectedTime <= math.MaxInt64 {
			m.requestStep(stepRequest{ticket: ticket, expectedTime: int64(expectedTime)})
			return result
		}
	}
	return append(result, resultMalformed)
}

// allocateTimestamps appends the result of request, or appends nothing and defers it.
func (m *stateMachine) allocateTimestamps(request *allocation, result []byte) []byte {
	leader := m.leader
	if m.clock.IsSet() {
		if request.clockTime == 0 {
			request.clockTime = m.clock.readTime()
		}
		first := max(leader.lastTimestamp+1, m.timeline.convertToTimestamp(request.clockTime))
		if last := first + request.count - 1; last <= m.limit {
			leader.lastTimestamp = last
			// The writes come first, because a read must see the commits below it in its own batch.
			if !leader.commits.recordWrites(request.writtenHashes, request.writeDetails, first, request.count) {
				return append(result, resultMalformed)
			}
			result = m.appendUnknownRevocations(result, resultRevocations, request.knownRevision)
			result = m.appendUnknownChanges(result, request.knownChangeCount)
			return leader.commits.appendWatches(codec.AppendUint64(append(result, resultOK), first), request.watchedHashes, first)
		}
	} else if m.host.GetTime()-request.arrivalTime > m.clock.options.Timing.Apply(maxUnsetDelay) {
		return append(append(result, resultClockUnset), m.getUnsetReason()...)
	}
	request.watchedHashes, request.writtenHashes = bytes.Clone(request.watchedHashes), bytes.Clone(request.writtenHashes)
	request.writeDetails = bytes.Clone(request.writeDetails)
	leader.deferred = append(leader.deferred, *request)
	leader.deferredCount += request.count
	return result
}

func (m *stateMachine) completeDeferred() {
	leader := m.leader
	deferred := leader.deferred
	leader.deferred, leader.deferredCount = nil, 0
	var latestTime int64
	for _, request := range deferred {
		if result := m.allocateTimestamps(&request, nil); result != nil {
			m.host.CompleteRead(request.ticket, result)
		} else {
			latestTime = max(latestTime, request.clockTime)
		}
	}
	if len(leader.deferred) > 0 {
		m.raiseLimit(latestTime)
	}
}

// raiseLimit proposes a higher limit if less than half of either window is left, unless the clock is
// not set or about to be stepped.
func (m *stateMachine) raiseLimit(clockTime int64) {
	if !m.clock.IsSet() || m.leader.proposal != nil {
		return
	}
	leader, now, convertToTimestamp := m.leader, m.host.GetTime(), m.timeline.convertToTimestamp
	demand := max(leader.lastTimestamp, convertToTimestamp(clockTime)) + leader.deferredCount
	required := max(convertToTimestamp(clockTime+clockWindow/2), demand+counterWindow/2)
	if required <= m.limit || required <= leader.proposedLimit && now-leader.proposalTime < reproposeAfter {
		return
	}
	leader.proposedLimit, leader.proposalTime = max(convertToTimestamp(clockTime+clockWindow), demand+counterWindow), now
	m.host.Propose(codec.AppendUint64([]byte{operationRaiseLimit}, leader.proposedLimit))
}

// SetLeader implements multiraft.StateMachine.
func (m *stateMachine) SetLeader(isLeader bool) {
	m.leader = nil
	if isLeader {
		m.leader = &leaderState{lastTimestamp: m.limit}
		m.leader.commits = commitTable{floor: m.limit}
		m.raiseLimit(m.clock.readTime())
		m.maintainEpoch(0)
	}
}

// Save implements multiraft.StateMachine.
func (m *stateMachine) Save() []byte {
	state := m.appendUnknownRevocations(nil, stateVersionRevocations, 0)
	if m.epoch == 0 && len(m.tailChanges) == 0 {
		return append(state, EncodeState(m.limit)...)
	}
	state = append(state, stateVersionEpoch)
	for _, value := range [...]uint64{m.limit, m.epoch, uint64(m.timeline.AnchorTime), uint64(m.timeline.AnchorTimestamp)} {
		state = codec.AppendUint64(state, value)
	}
	return appendTailChanges(state, m.tailChanges)
}

// EncodeState returns the saved state of an oracle that issues only timestamps above limit, and
// that takes its clock from the wall clocks of its voters.
func EncodeState(limit uint64) []byte { return codec.AppendUint64([]byte{stateVersionLimit}, limit) }

// IsBusy implements multiraft.StateMachine.
func (*stateMachine) IsBusy() bool { return false }

// AlignSplitKey implements multiraft.StateMachine. The oracle's range never splits.
func (*stateMachine) AlignSplitKey([]byte) []byte { return nil }

// GetLoadMedianKey implements multiraft.StateMachine.
func (*stateMachine) GetLoadMedianKey() []byte { return nil }

// Close implements multiraft.StateMachine.
func (m *stateMachine) Close() {
	m.leader = nil
	if m.clock.machine == m {
		m.clock.machine, m.clock.closeUptime = nil, m.clock.options.Loop.GetUptime()
	}
}
