package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const clockTestRangeBytes = 64 << 10

// clockFixture is a cluster without random faults, with one gateway and the accounts bank and alice.
type clockFixture struct {
	*run
	t             *testing.T
	transferCount int
}

func startClockFixture(t *testing.T, nodeCount int) *clockFixture {
	t.Parallel()
	r, err := newRun(simworld.New(1), Scenario{
		Cluster: ClusterOptions{NodeCount: nodeCount, MemoryBytes: 1 << 20, Placement: placement.Settings{MaxRangeBytes: clockTestRangeBytes}},
		Latency: 300 * time.Microsecond, PreserveOrder: true,
	}, nil)
	require.NoError(t, err)
	closeAfterTest(t, r)
	r.AddGateway()
	require.NoError(t, r.WaitUntilReady(time.Minute))
	f := &clockFixture{run: r, t: t}
	f.executeCalls(&kaldenv1.OpenAccountRequest{Id: "bank", Currency: "EUR", AllowNegative: true}, &kaldenv1.OpenAccountRequest{Id: "alice", Currency: "EUR"})
	f.World.RunFor(3 * time.Second)
	return f
}

func (f *clockFixture) executeCalls(requests ...proto.Message) (responses []proto.Message) {
	target := f.Gateways[0]
	target.Process.Post(func() {
		for _, request := range requests {
			startCall(target, callers[0], request, target.Process.Now()+defaultCallTimeout, func(response proto.Message, err error) {
				require.NoError(f.t, err)
				responses = append(responses, response)
			})
		}
	})
	require.True(f.t, f.World.RunUntil(time.Minute, func() bool { return len(responses) == len(requests) }))
	return responses
}

// postTransfers returns the last result of count concurrent transfers.
func (f *clockFixture) postTransfers(count int) *kaldenv1.TransferResult {
	requests := make([]proto.Message, count)
	for index := range requests {
		f.transferCount++
		requests[index] = &kaldenv1.TransferRequest{
			RequestKey: fmt.Sprint("key-", f.transferCount),
			Postings:   []*kaldenv1.Posting{{DebitAccountId: "bank", CreditAccountId: "alice", Amount: 1, Currency: "EUR"}},
		}
	}
	return f.executeCalls(requests...)[count-1].(*kaldenv1.TransferResult)
}

// requireDateError commits a transfer, whose commit time minus the true time must be expected.
func (f *clockFixture) requireDateError(expected, tolerance time.Duration) (commitTimestamp uint64) {
	f.t.Helper()
	result := f.postTransfers(1)
	require.Equal(f.t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)
	dateError := time.Unix(0, int64(result.CommitTimestamp)).Sub(f.World.GetTrueTime())
	require.LessOrEqual(f.t, (dateError - expected).Abs(), tolerance, "date_error=%s, expected %s", dateError, expected)
	return result.CommitTimestamp
}

// requireTrueDates allows for the second by which timestamps lead the ledger clock after a failover.
func (f *clockFixture) requireTrueDates() {
	const tolerance = 30 * time.Millisecond
	f.t.Helper()
	f.requireDateError(time.Second/2, time.Second/2+tolerance)
	ledgerTime := time.Unix(0, f.readClock().Time)
	require.WithinDuration(f.t, f.World.GetTrueTime(), ledgerTime, tolerance)
}

func (f *clockFixture) requireUnsetClock(reason string) {
	f.t.Helper()
	result := f.postTransfers(1)
	require.Equal(f.t, kaldenv1.Outcome_NOT_ATTEMPTED, result.Outcome)
	require.Contains(f.t, result.Message, reason)
	require.Contains(f.t, f.readClock().UnsetReason, reason)
	require.ErrorIs(f.t, f.Gateways[0].Oracle.CheckClock(), oracle.ErrClockUnset)
}

func (f *clockFixture) callOracle(start func(deadline time.Duration, done func(oracle.ClockStatus, error))) (status oracle.ClockStatus, err error) {
	process := f.Gateways[0].Process
	err = f.waitForCallback("call the oracle", func(done func(error)) {
		process.Post(func() {
			start(process.Now()+defaultCallTimeout, func(result oracle.ClockStatus, err error) {
				status = result
				done(err)
			})
		})
	})
	return status, err
}

func (f *clockFixture) readClock() oracle.ClockStatus {
	status, err := f.callOracle(f.Gateways[0].Oracle.ReadClock)
	require.NoError(f.t, err)
	return status
}

// stepClock waits until the leader has sampled the wall clocks, and states the true time plus offset.
func (f *clockFixture) stepClock(offset time.Duration) error {
	f.World.RunFor(2 * time.Second)
	_, err := f.callOracle(func(deadline time.Duration, done func(oracle.ClockStatus, error)) {
		f.Gateways[0].Oracle.StepClock(f.World.GetTrueTime().Add(offset), deadline, done)
	})
	f.World.RunFor(2 * time.Second)
	return err
}

func setClockOffsets(nodes []*Node, offset time.Duration) {
	for _, n := range nodes {
		n.Process.ClockOffset = offset
	}
}

func (f *clockFixture) killNodes(nodes ...*Node) {
	for _, n := range nodes {
		require.NoError(f.t, n.killProcess(true))
	}
}

func (f *clockFixture) startNodes(nodes ...*Node) {
	for _, n := range nodes {
		f.startNode(n)
	}
	f.World.RunFor(3 * time.Second)
}

func TestWrongWallClocksOnlySlewDates(t *testing.T) {
	for _, offset := range []time.Duration{faults.MaxClockError, -faults.MaxClockError} {
		for wrongCount, expectedSlew := range map[int]time.Duration{1: 0, 2: 100 * time.Millisecond, 3: 100 * time.Millisecond} {
			t.Run(fmt.Sprintf("offset=%s/wrong_count=%d", offset, wrongCount), func(t *testing.T) {
				f := startClockFixture(t, 3)
				setClockOffsets(f.Nodes[:wrongCount], offset)
				f.World.RunFor(200 * time.Second)
				f.requireDateError(expectedSlew*(offset/offset.Abs()), 15*time.Millisecond)
				status := f.readClock()
				require.Len(t, status.Voters, 3)
				require.Len(t, slices.DeleteFunc(status.Voters, func(voter oracle.VoterClock) bool {
					return (status.GetSkew(voter) + offset).Abs() > time.Second
				}), wrongCount)

				setClockOffsets(f.Nodes, 0)
				f.World.RunFor(200 * time.Second)
				f.requireTrueDates()
			})
		}
	}
}

func TestSlowClockBesideDeadNodeDoesNotStopDates(t *testing.T) {
	f := startClockFixture(t, 3)
	setClockOffsets(f.Nodes[:1], -5*time.Hour)
	f.killNodes(f.Nodes[1])
	f.World.RunFor(time.Minute)
	f.requireTrueDates()
}

func TestOneRunningVoterKeepsTheLedgerClock(t *testing.T) {
	f := startClockFixture(t, 3)
	setClockOffsets(f.Nodes, faults.MaxClockError)
	for index := range f.Nodes {
		others := slices.Delete(slices.Clone(f.Nodes), index, index+1)
		f.killNodes(others...)
		f.World.RunFor(20 * time.Second)
		f.startNodes(others...)
		f.requireTrueDates()
	}
}

func TestRestartedMajorityWaitsForAPausedVoter(t *testing.T) {
	f := startClockFixture(t, 3)
	setClockOffsets(f.Nodes, faults.MaxClockError)
	f.Nodes[0].Process.SetPaused(true)
	f.killNodes(f.Nodes[1:]...)
	f.startNodes(f.Nodes[1:]...)
	f.World.RunFor(5 * time.Second)
	f.Nodes[0].Process.SetPaused(false)
	f.World.RunFor(3 * time.Second)
	f.requireTrueDates()
}

func TestReplacementsOfAllVotersKeepTheLedgerClock(t *testing.T) {
	f := startClockFixture(t, 3)
	setClockOffsets(f.Nodes, faults.MaxClockError)
	for _, replaced := range f.Nodes[:3] {
		added := f.addNode()
		f.seeds = append(f.seeds, added.Address)
		f.startNode(added)
		added.Process.ClockOffset = faults.MaxClockError
		f.World.RunFor(3 * time.Second)
		require.True(t, f.injector.DecommissionNode(replaced.Name))
		require.True(t, f.World.RunUntil(stageTimeout, func() bool { return replaced.isRemoved }))
	}
	f.World.RunFor(3 * time.Second)
	f.requireTrueDates()
}

// The monotonic clock of a frozen virtual machine stands still.
func TestFrozenVoterRegainsTheLedgerClock(t *testing.T) {
	const freezeDuration = 30 * time.Second
	f := startClockFixture(t, 3)
	for _, n := range f.Nodes {
		n.Process.SetPaused(true)
		f.World.RunFor(freezeDuration)
		n.Process.LostUptime += freezeDuration
		n.Process.SetPaused(false)
		f.World.RunFor(4 * time.Second)
		f.requireTrueDates()
	}
}

func TestOutageOfAllVotersNeedsAMajorityOfClocks(t *testing.T) {
	f := startClockFixture(t, 5)
	f.killNodes(f.Nodes...)
	setClockOffsets(f.Nodes[:2], faults.MaxClockError)
	setClockOffsets(f.Nodes[4:], -faults.MaxClockError)
	f.startNodes(f.Nodes...)
	f.requireUnsetClock("no majority")

	f.killNodes(f.Nodes[3:]...)
	f.World.RunFor(20 * time.Second)
	require.Contains(t, f.readClock().UnsetReason, "no majority", "two wrong clocks are a majority of the live voters")

	setClockOffsets(f.Nodes[4:], 0)
	f.startNodes(f.Nodes[3:]...)
	f.requireTrueDates()
	require.NoError(t, f.Gateways[0].Oracle.CheckClock())
}

func TestRunningGatewayExposesWrongClocksAfterAnOutage(t *testing.T) {
	f := startClockFixture(t, 3)
	for _, outage := range []time.Duration{0, time.Minute} {
		f.killNodes(f.Nodes...)
		f.World.RunFor(outage)
		setClockOffsets(f.Nodes, time.Hour)
		f.startNodes(f.Nodes...)
		f.World.RunFor(20 * time.Second)
		f.requireUnsetClock("a gateway that kept running")
		f.Gateways[0].Process.SetPaused(true)
		f.World.RunFor(20 * time.Second)
		f.Gateways[0].Process.SetPaused(false)
		f.World.RunFor(3 * time.Second)
		f.requireUnsetClock("a gateway that kept running")
		setClockOffsets(f.Nodes, 0)
		f.World.RunFor(time.Second)
		f.requireTrueDates()
	}
}

// freezeProcesses stops the processes, and their monotonic clocks, for a minute.
func (f *clockFixture) freezeProcesses(processes ...*simworld.Process) {
	for _, process := range processes {
		process.SetPaused(true)
	}
	f.World.RunFor(time.Minute)
	for _, process := range processes {
		process.LostUptime += time.Minute
		process.SetPaused(false)
	}
	f.World.RunFor(3 * time.Second)
}

func TestRunningGatewayCorrectsVotersThatFrozeTogether(t *testing.T) {
	f := startClockFixture(t, 3)
	f.freezeProcesses(f.Nodes[0].Process, f.Nodes[1].Process, f.Nodes[2].Process)
	f.requireTrueDates()
}

func (f *clockFixture) requireNoWrongDate() {
	if result := f.postTransfers(1); result.Outcome == kaldenv1.Outcome_COMMITTED {
		require.WithinDuration(f.t, f.World.GetTrueTime(), time.Unix(0, int64(result.CommitTimestamp)), 10*time.Second)
	}
}

func TestClocksThatWentBackDuringAnOutageNeedAnOperator(t *testing.T) {
	f := startClockFixture(t, 3)
	f.killNodes(f.Nodes...)
	setClockOffsets(f.Nodes, time.Hour)
	f.Gateways[0].Process.ClockOffset = time.Hour
	f.startNodes(f.Nodes...)
	f.requireDateError(time.Hour, time.Second)

	f.killNodes(f.Nodes...)
	setClockOffsets(f.Nodes, 0)
	f.startNodes(f.Nodes...)
	f.requireUnsetClock("but the ledger clock had reached 2027-01-01T01:00")
	require.NoError(t, f.stepClock(0))
	f.requireDateError(time.Hour, 20*time.Second)
}

func TestStepNeedsAMajorityOfClocksAndTheOperatorsTime(t *testing.T) {
	f := startClockFixture(t, 3)
	setClockOffsets(f.Nodes[:1], time.Hour)
	setClockOffsets(f.Nodes[1:2], 2*time.Hour)
	require.ErrorContains(t, f.stepClock(time.Hour), "no majority")
	setClockOffsets(f.Nodes[:2], time.Hour)
	err := f.stepClock(0)
	require.ErrorIs(t, err, oracle.ErrStepRefused)
	require.ErrorContains(t, err, "from current_time=2027-01-01T00:00")
	f.requireTrueDates()
}

func TestStepUsesWallClocksThatWereJustCorrected(t *testing.T) {
	f := startClockFixture(t, 3)
	setClockOffsets(f.Nodes, 100*time.Second)
	f.World.RunFor(2 * time.Second)
	setClockOffsets(f.Nodes, 0)
	_, err := f.callOracle(func(deadline time.Duration, done func(oracle.ClockStatus, error)) {
		f.Gateways[0].Oracle.StepClock(f.World.GetTrueTime(), deadline, done)
	})
	require.NoError(t, err)
	f.requireTrueDates()
}

func TestVoterThatMissedAStepDoesNotUndoIt(t *testing.T) {
	f := startClockFixture(t, 3)
	setClockOffsets(f.Nodes, 2*time.Hour)
	for _, offset := range []time.Duration{2 * time.Hour, 0} {
		f.Nodes[0].Process.SetPaused(true)
		f.World.RunFor(10 * time.Second)
		setClockOffsets(f.Nodes, offset)
		require.NoError(t, f.stepClock(offset))
		f.Nodes[0].Process.SetPaused(false)
		f.World.RunFor(time.Second)
		setClockOffsets(f.Nodes, faults.MaxClockError)
		f.killNodes(f.Nodes[1:]...)
		f.startNodes(f.Nodes[1:]...)
		require.WithinDuration(t, f.World.GetTrueTime().Add(offset), time.Unix(0, f.readClock().Time), 30*time.Millisecond)
	}
}

// stepAheadAndBack leaves the timestamps ahead of a correct ledger clock by about lead.
func (f *clockFixture) stepAheadAndBack(lead time.Duration) {
	for _, offset := range []time.Duration{lead, 0} {
		setClockOffsets(f.Nodes, offset)
		require.NoError(f.t, f.stepClock(offset))
	}
}

func TestTimestampsThatAreAheadAdvanceSlowlyAndHaveTrueAges(t *testing.T) {
	f := startClockFixture(t, 3)
	f.stepAheadAndBack(71 * time.Second)
	timestamp := f.requireDateError(70*time.Second, time.Second)
	f.World.RunFor(40 * time.Second)
	f.requireDateError(35*time.Second, time.Second)
	require.InDelta(t, 40, f.readClock().GetAge(timestamp).Seconds(), 0.1)
	f.World.RunFor(45 * time.Second)
	f.requireTrueDates()
	require.InDelta(t, 85, f.readClock().GetAge(timestamp).Seconds(), 0.1)

	f.killNodes(f.Nodes...)
	f.Gateways[0].Process.ClockOffset = -time.Hour
	f.World.RunFor(15 * time.Second)
	require.InDelta(t, 100, f.Gateways[0].Oracle.EstimateClock().GetAge(timestamp).Seconds(), 0.1)
}
