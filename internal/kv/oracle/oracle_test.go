package oracle

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// fakeRange is the oracle's range in simulated time, and the protocol.Sender that reaches it. Each
// term has a new state machine, opened from the state that the previous one saved.
type fakeRange struct {
	multiraft.Host
	protocol.Sender

	world   *simworld.World
	process *simworld.Process
	clock   *Clock
	machine multiraft.StateMachine
	term    int
	// deferred is parallel to the state machine's list. A ReadTicket is opaque outside multiraft, so
	// CompleteRead identifies a read by its position: see findCompleted.
	deferred                 []protocol.Operation
	commitDelay              time.Duration
	isDown, dropsProposals   bool
	proposalCount, sendCount int
}

func newFakeRange(t *testing.T, seed uint64) *fakeRange {
	t.Helper()
	world := simworld.New(seed)
	t.Cleanup(world.Close)
	fake := &fakeRange{world: world, process: world.NewProcess("node"), commitDelay: time.Millisecond}
	fake.process.Handler = fake
	fake.resetClock()
	fake.machine = fake.clock.OpenStateMachine(fake, nil)
	fake.machine.SetLeader(true)
	require.True(t, world.RunUntil(time.Second, fake.clock.IsSet))
	return fake
}

func (f *fakeRange) GetTime() time.Duration                { return f.world.Now() }
func (f *fakeRange) HandleFrame(peer string, frame []byte) { f.clock.HandleFrame(peer, frame) }
func (*fakeRange) HandleDisconnect(string)                 {}

func (f *fakeRange) GetDescriptor() *protocol.Descriptor {
	return &protocol.Descriptor{Replicas: []protocol.Replica{{Location: protocol.Location{Address: f.process.GetName()}, Role: quorum.RoleVoter}}}
}

func (f *fakeRange) resetClock() {
	f.clock = NewClock(ClockOptions{Loop: f.process, Network: f.process, Logger: slog.New(slog.DiscardHandler)})
}

func (f *fakeRange) Propose(operation []byte) {
	f.proposalCount++
	term := f.term
	if !f.dropsProposals {
		f.world.After(f.commitDelay, func() {
			if term == f.term {
				f.machine.Apply(operation, nil)
			}
		})
	}
}

// findCompleted returns the index in deferred of the read that is being completed: the state
// machine visits its deferred reads in order, and has put back those that it skipped.
func (f *fakeRange) findCompleted() int {
	machine, _ := f.machine.(*stateMachine)
	return len(machine.leader.deferred)
}

func (f *fakeRange) CompleteRead(_ multiraft.ReadTicket, result []byte) {
	index := f.findCompleted()
	f.sendResult(f.deferred[index], result)
	f.deferred = append(f.deferred[:index], f.deferred[index+1:]...)
}

func (f *fakeRange) changeLeader() { f.beginTerm(f.machine.Save()) }

// restartWithLimit is a restart of all voters with a state of format 1, whose limit is higher by increase.
func (f *fakeRange) restartWithLimit(increase time.Duration) {
	state := EncodeState(f.clock.machine.limit + uint64(increase))
	f.resetClock()
	f.beginTerm(state)
}

func (f *fakeRange) beginTerm(state []byte) {
	f.machine.Close()
	f.term++
	f.machine = f.clock.OpenStateMachine(f, state)
	f.machine.SetLeader(true)
	deferred := f.deferred
	f.deferred = nil
	for _, operation := range deferred {
		f.executeOperation(operation)
	}
}

func (f *fakeRange) Send(_ protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	f.sendCount++
	if f.isDown {
		f.process.After(deadline-f.world.Now(), func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
		return
	}
	f.world.After(f.world.DrawDuration(0, 2*time.Millisecond), func() { f.executeOperation(operation) })
}

func (f *fakeRange) IsUnavailable([]byte) bool { return f.isDown }

func (f *fakeRange) executeOperation(operation protocol.Operation) {
	if result := f.machine.Read(operation.AppendTo(nil), nil, multiraft.ReadTicket{}); len(result) > 0 {
		f.sendResult(operation, result)
	} else {
		f.deferred = append(f.deferred, operation)
	}
}

func (f *fakeRange) sendResult(operation protocol.Operation, result []byte) {
	f.process.After(f.world.DrawDuration(0, 2*time.Millisecond), func() { operation.Complete(result, nil) })
}

// getOffset returns the difference between a new timestamp and the clock.
func (f *fakeRange) getOffset(t *testing.T) time.Duration {
	t.Helper()
	var timestamp uint64
	NewClient(f.process, f).GetTimestamp(math.MaxInt64, WaiterFunc(func(value uint64, err error) {
		require.NoError(t, err)
		timestamp = value
	}))
	require.True(t, f.world.RunUntil(time.Minute, func() bool { return timestamp != 0 }))
	return time.Unix(0, int64(timestamp)).Sub(f.process.GetWallTime())
}

func TestTimestampsAreUniqueAndInRealTimeOrder(t *testing.T) {
	for seed := range uint64(30) {
		fake := newFakeRange(t, seed)
		random := fake.world.GetRandom()
		clients := []*Client{NewClient(fake.process, fake), NewClient(fake.process, fake), NewClient(fake.process, fake)}
		issued := make(map[uint64]bool)
		var highestDelivered uint64
		callCount := 0
		for range 1000 {
			for range random.IntN(5) {
				lowerBound := highestDelivered
				callCount++
				clients[random.IntN(len(clients))].GetTimestamp(math.MaxInt64, WaiterFunc(func(timestamp uint64, err error) {
					require.NoError(t, err)
					require.Greater(t, timestamp, lowerBound, "seed=%d", seed)
					require.False(t, issued[timestamp], "seed=%d timestamp=%d", seed, timestamp)
					issued[timestamp], highestDelivered = true, max(highestDelivered, timestamp)
				}))
			}
			switch random.IntN(50) {
			case 0:
				fake.changeLeader()
			case 1:
				fake.process.ClockOffset += fake.world.DrawDuration(-5*time.Hour, 5*time.Hour)
			case 2:
				fake.commitDelay = fake.world.DrawDuration(0, 20*time.Millisecond)
			case 3:
				fake.process.LostUptime += fake.world.DrawDuration(-5*time.Hour, 5*time.Hour)
			case 4:
				fake.restartWithLimit(0)
			}
			fake.world.RunFor(fake.world.DrawDuration(0, time.Millisecond))
		}
		require.True(t, fake.world.RunUntil(time.Second, func() bool { return len(issued) == callCount }), "seed=%d", seed)
	}
}

func TestRepeatedFailoversDoNotDrift(t *testing.T) {
	fake := newFakeRange(t, 1)
	for index := range 1000 {
		if index >= 500 {
			fake.resetClock()
		}
		fake.changeLeader()
		require.LessOrEqual(t, fake.getOffset(t), time.Duration(clockWindow)+10*time.Millisecond)
		fake.world.RunFor(10 * time.Millisecond)
	}
	fake.world.RunFor(time.Hour)
	require.InDelta(t, 0, fake.getOffset(t), float64(5*time.Millisecond))
}

func TestFormat1LimitAheadOfTheClockIsCaughtUpWith(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.getOffset(t)
	fake.restartWithLimit(7 * time.Hour)
	for _, expected := range []time.Duration{7 * time.Hour, 7 * time.Hour / 2, 0, 0} {
		require.InDelta(t, expected, fake.getOffset(t), float64(2*time.Second))
		fake.world.RunFor(2 * time.Hour)
		fake.changeLeader()
		fake.world.RunFor(2 * time.Hour)
	}
}

func TestRestoredOracleChecksItsSlowClockAgainstTheGateways(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.getOffset(t)
	fake.restartWithLimit(0)
	fake.clock.options.AreReportsRequired = true
	fake.world.RunFor(3 * time.Second)
	for _, name := range []string{"gateway-1", "gateway-2"} {
		gateway := fake.world.NewProcess(name)
		gateway.ClockOffset = time.Hour
		NewClient(gateway, fake).StartClockReports(protocol.Timing{}, name, "")
	}
	fake.world.RunFor(2 * maxSingleObserverWait)
	require.False(t, fake.clock.IsSet())
	fake.process.ClockOffset = time.Hour
	require.InDelta(t, 0, fake.getOffset(t), float64(time.Second))
}

func TestDelayedReportsDoNotKeepTheClockUnset(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.getOffset(t)
	sendTime := fake.process.GetWallTime()
	fake.world.RunFor(time.Minute)
	fake.resetClock()
	fake.changeLeader()
	for index := range 3 {
		reportedTime := uint64(sendTime.Add(time.Duration(index) * time.Second).UnixNano())
		fake.machine.Read(codec.AppendUint64(codec.AppendUint64([]byte{operationReadClock}, reportedTime), reportedTime), nil, multiraft.ReadTicket{})
	}
	fake.world.RunFor(maxSingleObserverWait)
	require.True(t, fake.clock.IsSet())
}

func TestObjectionOfAGatewayOnANodesMachineCounts(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.getOffset(t)
	fake.process.ClockOffset = time.Hour
	fake.resetClock()
	fake.changeLeader()
	fake.clock.AddPeer("machine:7400")
	for range 2 * maxSingleObserverWait / clockReportInterval {
		trueTime, answer := uint64(fake.world.GetTrueTime().UnixNano()), []byte{protocol.FrameClock}
		for _, value := range []uint64{uint64(fake.process.GetUptime()), 0, 0, trueTime} {
			answer = codec.AppendUint64(answer, value)
		}
		fake.clock.HandleFrame("machine:7400", answer)
		report := codec.AppendUint64(codec.AppendUint64([]byte{operationReadClock}, trueTime), trueTime)
		fake.machine.Read(append(report, "machine:7401"...), nil, multiraft.ReadTicket{})
		fake.world.RunFor(clockReportInterval)
	}
	require.False(t, fake.clock.IsSet())
}

func TestClockDoesNotStartBetweenAnObjectionAndItsConfirmation(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.getOffset(t)
	fake.process.ClockOffset = time.Hour
	fake.resetClock()
	fake.clock.options.AreReportsRequired = true
	fake.changeLeader()
	fake.world.RunFor(2 * maxReportWait)
	for range 2 {
		trueTime, wrongTime := uint64(fake.world.GetTrueTime().UnixNano()), uint64(fake.process.GetWallTime().UnixNano())
		fake.machine.Read(append(codec.AppendUint64(codec.AppendUint64([]byte{operationReadClock}, trueTime), trueTime), "running"...), nil, multiraft.ReadTicket{})
		fake.machine.Read(append(codec.AppendUint64(codec.AppendUint64([]byte{operationReadClock}, uint64(0)), wrongTime), "restarted"...), nil, multiraft.ReadTicket{})
		fake.world.RunFor(clockReportInterval)
	}
	fake.world.RunFor(2 * maxReportWait)
	require.False(t, fake.clock.IsSet())
}

// An answer that waited in a socket during a pause would set the clock back by that pause.
func TestDelayedAnswerDoesNotSetTheClock(t *testing.T) {
	fake := newFakeRange(t, 1)
	for _, delay := range []time.Duration{maxRoundTrip + 1, maxRoundTrip} {
		frame := []byte{protocol.FrameClock}
		for _, value := range []uint64{uint64(fake.process.GetUptime()), 2, 1 << 60, 1 << 60} {
			frame = codec.AppendUint64(frame, value)
		}
		fake.world.RunFor(delay)
		fake.clock.HandleFrame("peer", frame[:len(frame)-1])
		require.EqualValues(t, 1, fake.clock.epoch)
		fake.clock.HandleFrame("peer", frame)
		require.Equal(t, delay == maxRoundTrip, fake.clock.epoch == 2, "delay=%s", delay)
	}
}

func TestLimitIsRaisedAheadOfUse(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.getOffset(t)
	fake.commitDelay = 80 * time.Millisecond
	for fake.world.Now() < 10*time.Second {
		require.InDelta(t, 0, fake.getOffset(t), float64(5*time.Millisecond), "an allocation waited for a commit")
	}
	require.InDelta(t, 20, fake.proposalCount, 2)
}

func TestAllocationSurvivesCommitSlowerThanWindow(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.commitDelay = 3 * time.Duration(clockWindow)
	fake.world.RunFor(time.Hour)
	require.InDelta(t, -fake.commitDelay, fake.getOffset(t), float64(5*time.Millisecond))
}

func TestDroppedProposalIsRepeated(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.world.RunFor(time.Hour)
	fake.dropsProposals = true
	NewClient(fake.process, fake).GetTimestamp(math.MaxInt64, WaiterFunc(func(uint64, error) {}))
	fake.world.RunFor(2 * reproposeAfter)
	require.Len(t, fake.deferred, 1)
	fake.dropsProposals = false
	fake.getOffset(t)
	require.Empty(t, fake.deferred)
}

func TestCallersShareBatches(t *testing.T) {
	fake := newFakeRange(t, 1)
	client := NewClient(fake.process, fake)
	issued := make(map[uint64]bool)
	const callCount = 4*maxBatchSize + 1
	for range callCount {
		client.GetTimestamp(time.Second, WaiterFunc(func(timestamp uint64, _ error) { issued[timestamp] = true }))
	}
	fake.world.RunFor(time.Second)
	require.Len(t, issued, callCount)
	require.NotContains(t, issued, uint64(0))
	require.Equal(t, 5, fake.sendCount)
}

func TestBatchesInFlightAreBounded(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.isDown = true
	client := NewClient(fake.process, fake)
	const callCount = maxBatchesInFlight + 2
	issuedCount := 0
	for index := range callCount {
		deadline := fake.process.Now() + time.Second
		if index >= maxBatchesInFlight {
			deadline += time.Minute
		}
		client.GetTimestamp(deadline, WaiterFunc(func(_ uint64, err error) {
			if err == nil {
				issuedCount++
			}
		}))
		fake.world.RunFor(time.Millisecond)
	}
	require.Len(t, client.inFlight, maxBatchesInFlight)
	fake.isDown = false
	fake.world.RunFor(2 * time.Second)
	require.Equal(t, callCount-maxBatchesInFlight, issuedCount)
}

func TestEachCallerHasItsOwnDeadline(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.isDown = true
	fake.machine.Close()
	client := NewClient(fake.process, fake)
	const callCount = 200
	failureCount := 0
	for index := range callCount {
		deadline := fake.world.Now() + fake.world.DrawDuration(0, time.Second)
		client.GetTimestamp(deadline, WaiterFunc(func(_ uint64, err error) {
			failureCount++
			require.ErrorIs(t, err, protocol.ErrDeadlineExceeded)
			require.GreaterOrEqual(t, fake.world.Now(), deadline)
			require.Less(t, fake.world.Now(), deadline+2*sweepInterval)
		}))
		if index%10 == 0 {
			fake.world.RunFor(time.Millisecond)
		}
	}
	fake.world.RunFor(2 * time.Second)
	require.Equal(t, callCount, failureCount)
	eventCount := fake.world.GetEventCount()
	fake.world.RunFor(time.Minute)
	require.Equal(t, eventCount, fake.world.GetEventCount(), "an idle client has a timer")
}

func TestMalformedOperationsChangeNothing(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.getOffset(t)
	state := fake.machine.Save()
	for _, operation := range [][]byte{
		nil,
		{operationAllocate, 0},
		{operationReadClock, 0},
		{operationStepClock, 0},
		codec.AppendUint64([]byte{operationBeginEpoch}, uint64(1)),
		{operationAllocate, 1, 0},
		codec.AppendUvarint([]byte{operationAllocate}, maxBatchSize+1),
		codec.AppendUint64([]byte{operationRaiseLimit}, uint64(math.MaxUint64)),
	} {
		require.Equal(t, []byte{resultMalformed}, fake.machine.Apply(operation, nil))
		require.Equal(t, []byte{resultMalformed}, fake.machine.Read(operation, nil, multiraft.ReadTicket{}))
	}
	fake.machine.Apply(codec.AppendUint64([]byte{operationRaiseLimit}, uint64(1)), nil)
	require.Equal(t, state, fake.machine.Save())

	state[0]++
	require.Error(t, invariant.CatchViolation(func() { fake.clock.OpenStateMachine(fake, state) }))
}

func TestUnknownOperationIsNeverProposedOrSkipped(t *testing.T) {
	fake, operation := newFakeRange(t, 1), []byte{operationLimit}
	require.True(t, any(fake.machine).(multiraft.OperationChecker).IsUnknownWrite(operation))
	require.Equal(t, []byte{resultMalformed}, fake.machine.Read(operation, nil, multiraft.ReadTicket{}))
	require.ErrorContains(t, invariant.CatchViolation(func() { fake.machine.Apply(operation, nil) }), "unknown code")
}

func TestFormerHostDoesNotReuseItsClock(t *testing.T) {
	fake := newFakeRange(t, 1)
	for _, absence := range []time.Duration{time.Second, time.Hour} {
		state := fake.machine.Save()
		fake.machine.Close()
		fake.world.RunFor(absence)
		fake.machine = fake.clock.OpenStateMachine(fake, state)
		require.Equal(t, absence == time.Second, fake.clock.IsSet(), "absence=%s", absence)
	}
}
