// Package oracle issues timestamps: unique uint64 values, near the nanoseconds since the Unix
// epoch, whose order agrees with real time across all processes and leader changes.
//
// The range replicates only an upper limit. Its leader allocates below that limit from memory, as
// a quorum-confirmed read, and a new leader starts above it. Safety does not depend on any clock.
package oracle

import (
	"fmt"
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// The first byte of an operation or result gives its type and format. A new format gets a new value.
const (
	// operationAllocate is a read, followed by a uvarint count.
	operationAllocate byte = 1
	// operationRaiseLimit is a write, followed by the limit as 8 bytes.
	operationRaiseLimit byte = 2
	// resultOK is followed, for an allocation, by the first of its consecutive timestamps as 8 bytes.
	resultOK        byte = 1
	resultMalformed byte = 2

	// stateVersion is the first byte of the saved state, and is followed by the limit as 8 bytes.
	stateVersion byte = 1
)

const (
	// maxBatchSize is the highest count of one allocation.
	maxBatchSize = 1 << 16
	// clockWindow is how far a new limit is ahead of the clock. It bounds the forward jump at a
	// failover. The limit is raised when half of it is left.
	clockWindow = uint64(time.Second)
	// counterWindow is how far a new limit is ahead of the last timestamp, which matters while
	// timestamps are ahead of the clock. As a duration (4 ms) it is shorter than an election, so
	// repeated failovers do not move timestamps further from the clock.
	counterWindow = 1 << 22
	// reproposeAfter is the time after which a proposal that was not applied counts as dropped.
	reproposeAfter = 100 * time.Millisecond
)

// stateMachine maintains this invariant: no leader has issued a timestamp above the committed limit.
type stateMachine struct {
	host multiraft.Host
	// limit is the only replicated field.
	limit  uint64
	leader *leaderState
}

// leaderState exists for one term of leadership.
type leaderState struct {
	lastTimestamp uint64
	proposedLimit uint64
	proposalTime  time.Duration
	// deferred lists the allocations that wait for a higher limit. deferredCount sums their counts.
	deferred      []allocation
	deferredCount uint64
}

type allocation struct {
	ticket multiraft.ReadTicket
	count  uint64
	// clock is read on arrival, so the limit proposed then suffices however slowly it commits.
	clock uint64
}

// Open is the multiraft.OpenStateMachine of keyspace.TableOracle. It panics if state has an unknown
// format, because starting from any other limit could repeat a timestamp.
func Open(host multiraft.Host, state []byte) multiraft.StateMachine {
	machine := &stateMachine{host: host}
	if len(state) > 0 {
		reader := codec.NewReader(state)
		version := reader.ReadUint8()
		machine.limit = reader.ReadUint64()
		if version != stateVersion || reader.Finish() != nil {
			panic(fmt.Sprintf("open oracle: state=%x has version=%d, expected version=%d and 9 bytes", state, version, stateVersion))
		}
	}
	return machine
}

// Apply implements multiraft.StateMachine.
func (m *stateMachine) Apply(operation, result []byte) []byte {
	reader := codec.NewReader(operation)
	operationType, limit := reader.ReadUint8(), reader.ReadUint64()
	if operationType != operationRaiseLimit || reader.Finish() != nil || limit > math.MaxInt64 {
		return append(result, resultMalformed)
	}
	m.limit = max(m.limit, limit)
	if m.leader != nil {
		m.completeDeferred()
	}
	return append(result, resultOK)
}

// Read implements multiraft.StateMachine.
func (m *stateMachine) Read(operation, result []byte, ticket multiraft.ReadTicket) []byte {
	reader := codec.NewReader(operation)
	operationType, count := reader.ReadUint8(), reader.ReadUvarint()
	if operationType != operationAllocate || reader.Finish() != nil || count == 0 || count > maxBatchSize {
		return append(result, resultMalformed)
	}
	request := allocation{ticket: ticket, count: count, clock: m.readClock()}
	result, isAllocated := m.allocateTimestamps(request, result)
	if !isAllocated {
		m.leader.deferred = append(m.leader.deferred, request)
		m.leader.deferredCount += count
	}
	m.raiseLimit(request.clock)
	return result
}

// allocateTimestamps appends the result of request, or returns false if it would exceed the limit.
func (m *stateMachine) allocateTimestamps(request allocation, result []byte) ([]byte, bool) {
	first := max(m.leader.lastTimestamp+1, request.clock)
	last := first + request.count - 1
	if last > m.limit {
		return result, false
	}
	m.leader.lastTimestamp = last
	return codec.AppendUint64(append(result, resultOK), first), true
}

func (m *stateMachine) completeDeferred() {
	leader := m.leader
	deferred := leader.deferred
	leader.deferred, leader.deferredCount = nil, 0
	var latestClock uint64
	for _, request := range deferred {
		if result, isAllocated := m.allocateTimestamps(request, nil); isAllocated {
			m.host.CompleteRead(request.ticket, result)
			continue
		}
		leader.deferred = append(leader.deferred, request)
		leader.deferredCount += request.count
		latestClock = max(latestClock, request.clock)
	}
	if len(leader.deferred) > 0 {
		m.raiseLimit(latestClock)
	}
}

// raiseLimit proposes a higher limit if less than half of either window is left.
func (m *stateMachine) raiseLimit(clock uint64) {
	leader, now := m.leader, m.host.GetTime()
	demand := max(leader.lastTimestamp, clock) + leader.deferredCount
	required := max(clock+clockWindow/2, demand+counterWindow/2)
	if required <= m.limit || required <= leader.proposedLimit && now-leader.proposalTime < reproposeAfter {
		return
	}
	leader.proposedLimit, leader.proposalTime = max(clock+clockWindow, demand+counterWindow), now
	m.host.Propose(codec.AppendUint64([]byte{operationRaiseLimit}, leader.proposedLimit))
}

func (m *stateMachine) readClock() uint64 {
	return uint64(max(m.host.GetMedianWallTime().UnixNano(), 0))
}

// SetLeader implements multiraft.StateMachine.
func (m *stateMachine) SetLeader(isLeader bool) {
	m.leader = nil
	if isLeader {
		m.leader = &leaderState{lastTimestamp: m.limit}
		m.raiseLimit(m.readClock())
	}
}

// Save implements multiraft.StateMachine.
func (m *stateMachine) Save() []byte { return EncodeState(m.limit) }

// EncodeState returns the saved state of an oracle that issues only timestamps above limit.
func EncodeState(limit uint64) []byte { return codec.AppendUint64([]byte{stateVersion}, limit) }

// IsBusy implements multiraft.StateMachine.
func (*stateMachine) IsBusy() bool { return false }

// AlignSplitKey implements multiraft.StateMachine. The oracle's range never splits.
func (*stateMachine) AlignSplitKey([]byte) []byte { return nil }

// GetLoadMedianKey implements multiraft.StateMachine.
func (*stateMachine) GetLoadMedianKey() []byte { return nil }

// Close implements multiraft.StateMachine.
func (m *stateMachine) Close() { m.leader = nil }
