package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/testing/checker"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestAdminActionsAreRecordedOnceUnderFaults(t *testing.T) {
	runOutageSeeds(t, func(t *testing.T, seed uint64) {
		world := simworld.New(seed)
		scenario := drawScenario(world.GetRandom())
		scenario.HasAdminActions, scenario.Faults = true, append(scenario.Faults, "gateway_crash", "gateway_crash", "backup")
		r := startTestRun(t, world, scenario)
		_, err := r.runStages()
		require.NoError(t, errors.Join(r.failure, err), "scenario=%+v", scenario)
		require.Positive(t, r.counts[adminActionCountName])
	})
}

// actionFixture is an idle cluster with two gateways.
type actionFixture struct {
	*run
	t *testing.T
}

func newActionFixture(t *testing.T) actionFixture {
	t.Parallel()
	r := startTestRun(t, simworld.New(1), Scenario{
		Cluster: ClusterOptions{NodeCount: 3, MemoryBytes: 1 << 20}, GatewayCount: 2, AccountCount: 12, Latency: time.Millisecond, PreserveOrder: true,
	})
	require.NoError(t, r.prepareTraffic())
	return actionFixture{r, t}
}

func (f actionFixture) runTask(g *Gateway, body func(task *eventloop.Task, deadline time.Duration) error) error {
	return f.waitForCallback("task", func(done func(error)) {
		g.Process.Post(func() {
			eventloop.Spawn(g.Process, func(task *eventloop.Task) { done(body(task, g.Process.Now()+defaultCallTimeout)) })
		})
	})
}

func newTestAction(parameters string) adminlog.PendingAction {
	return adminlog.PendingAction{Identity: "operator", AdminAction: evidence.AdminAction{Method: "Drain", Parameters: parameters}}
}

func (f actionFixture) recordAction(g *Gateway, parameters string) error {
	return f.runTask(g, func(task *eventloop.Task, deadline time.Duration) error {
		return g.ActionRecorder.RecordAction(task, newTestAction(parameters), deadline)
	})
}

// listParameters reads pages of three numbers.
func (f actionFixture) listParameters() (parameters []string, err error) {
	g := f.Gateways[1]
	err = f.runTask(g, func(task *eventloop.Task, deadline time.Duration) (err error) {
		for page := (adminlog.Page{NextNumber: 1}); page.NextNumber != 0 && err == nil; {
			page, err = adminlog.ReadPage(task, g.Transactions, page.NextNumber, 3, deadline)
			for _, leaf := range page.Leaves {
				parameters = append(parameters, leaf.AdminAction.Parameters)
			}
		}
		return err
	})
	return parameters, err
}

func (f actionFixture) requireParameters(expected ...string) {
	f.t.Helper()
	parameters, err := f.listParameters()
	require.NoError(f.t, err)
	require.Equal(f.t, expected, parameters)
}

func (f actionFixture) waitUntilStoreIsEmpty(g *Gateway) {
	f.t.Helper()
	require.True(f.t, f.World.RunUntil(stageTimeout, func() bool { return len(g.ActionStore.Actions) == 0 }))
}

func (f actionFixture) crashGateway(g *Gateway) {
	g.Process.Kill(true)
	f.startGateway(g)
}

func TestActionOfOutageIsRecordedAfterCrash(t *testing.T) {
	f := newActionFixture(t)
	g := f.Gateways[0]
	require.NoError(t, f.recordAction(g, "before"))
	f.requireParameters("before")
	for _, n := range f.Nodes {
		require.NoError(t, n.killProcess(false))
	}
	startTime := f.World.Now()
	for _, parameters := range []string{"first", "second", "third"} {
		require.NoError(t, f.recordAction(g, parameters))
	}
	require.Less(t, f.World.Now()-startTime, 600*time.Millisecond, "only the first call waits for its commit")
	_, err := f.listParameters()
	require.Error(t, err)
	f.crashGateway(g)
	for _, n := range f.Nodes {
		f.startNode(n)
	}
	f.World.RunFor(recoveryDuration)
	require.Empty(t, g.ActionStore.Actions)
	f.requireParameters("before", "first", "second", "third")
}

func TestCommittedActionIsNotRepeatedAfterCrash(t *testing.T) {
	f := newActionFixture(t)
	g := f.Gateways[0]
	g.ActionStore.RemoveErr = errors.New("injected failure")
	require.NoError(t, errors.Join(f.recordAction(g, "same"), f.recordAction(f.Gateways[1], "other"), f.recordAction(g, "same")))
	f.crashGateway(g)
	require.Equal(t, 2, g.ActionRecorder.GetPendingCount())
	g.ActionStore.RemoveErr = nil
	f.waitUntilStoreIsEmpty(g)
	f.requireParameters("same", "other", "same")
}

func TestConcurrentActionsGetDistinctNumbers(t *testing.T) {
	f := newActionFixture(t)
	var expected []string
	for index := range 20 {
		g, action := f.Gateways[index%2], newTestAction(fmt.Sprint(index))
		expected = append(expected, action.Parameters)
		g.Process.Post(func() {
			eventloop.Spawn(g.Process, func(task *eventloop.Task) {
				f.reportFailure(g.ActionRecorder.RecordAction(task, action, g.Process.Now()+defaultCallTimeout))
			})
		})
	}
	f.World.RunFor(5 * time.Second)
	parameters, err := f.listParameters()
	require.NoError(t, errors.Join(err, f.failure))
	require.ElementsMatch(t, expected, parameters)
}

func TestUnsavedActionRunsOnlyAfterItsCommit(t *testing.T) {
	f := newActionFixture(t)
	g := f.Gateways[0]
	g.ActionStore.SaveErr = errors.New("injected failure")
	require.NoError(t, f.recordAction(g, "committed"))
	f.requireParameters("committed")
	for _, n := range f.Nodes {
		require.NoError(t, n.killProcess(false))
	}
	for range 2 {
		require.ErrorIs(t, f.recordAction(g, "refused"), adminlog.ErrNotRecorded)
	}
}

// A range recovery that loses records can leave such a gap.
func TestListingPassesGapThatCheckerReports(t *testing.T) {
	f := newActionFixture(t)
	g, action := f.Gateways[0], newTestAction("repeated")
	for _, action.Number = range []uint64{1, 20} {
		require.NoError(t, f.runTask(g, func(task *eventloop.Task, deadline time.Duration) error {
			_, err := eventloop.Await(task, func(done func(bool, error)) {
				ledger.Run(g.Ledger, ledger.NewAdminActionCall(action.Identity, action.AdminAction), deadline, done)
			})
			return err
		}))
	}
	f.requireParameters("repeated", "repeated")
	f.traffic.AddAcceptedAction(checker.AcceptedAction{Identity: "operator", Method: "Drain", Parameters: "lost"})
	_, err := f.checkHistory()
	for _, expected := range []string{"number=20, expected 2", "repeats the administrative action", "lacks the administrative action"} {
		require.ErrorContains(t, err, expected)
	}
}

func (f actionFixture) stopNodes() {
	for _, n := range f.Nodes {
		require.NoError(f.t, n.killProcess(false))
	}
}

func (f actionFixture) restartNodes() {
	for _, n := range f.Nodes {
		f.startNode(n)
	}
	f.World.RunFor(recoveryDuration + 10*time.Second)
}

func TestRefusedActionGetsNoRecord(t *testing.T) {
	f := newActionFixture(t)
	g := f.Gateways[0]
	g.ActionStore.SaveErr = errors.New("injected failure")
	f.stopNodes()
	require.ErrorIs(t, f.recordAction(g, "refused"), adminlog.ErrNotRecorded)
	f.restartNodes()
	require.NoError(t, f.recordAction(g, "accepted"))
	f.requireParameters("accepted")
}

func TestPendingActionOnAFullDiskBlocksNoCall(t *testing.T) {
	f := newActionFixture(t)
	g := f.Gateways[0]
	f.stopNodes()
	require.NoError(t, f.recordAction(g, "pending"))
	g.ActionStore.SaveErr, g.ActionStore.RemoveErr = errors.New("injected failure"), errors.New("injected failure")
	f.restartNodes()
	require.NoError(t, f.recordAction(g, "later"))
	g.ActionStore.RemoveErr = nil
	f.crashGateway(g)
	f.waitUntilStoreIsEmpty(g)
	f.requireParameters("pending", "later")
}

func TestHungDiskBlocksNoAdministrativeCall(t *testing.T) {
	f := newActionFixture(t)
	g, startTime := f.Gateways[0], f.World.Now()
	g.ActionStore.OnCall = func() { g.Process.BlockJobUntil(startTime + time.Minute) }
	require.NoError(t, errors.Join(f.recordAction(g, "first"), f.recordAction(g, "second")))
	require.Less(t, f.World.Now()-startTime, defaultCallTimeout)
	f.crashGateway(g)
	f.World.RunFor(time.Minute)
	f.waitUntilStoreIsEmpty(g)
	f.requireParameters("first", "second")
}

// The attempt of another gateway stands for a delayed one of the crashed process.
func TestMarkedActionIsNotRecordedBesideItsLateOriginal(t *testing.T) {
	f := newActionFixture(t)
	g, other := f.Gateways[0], f.Gateways[1]
	var expected []string
	for index := range 40 {
		original := newTestAction(fmt.Sprint(index))
		original.Number, original.RequestTime, original.Gateway = uint64(index+1), uint64(index+1), g.name
		marked := original
		marked.Credential, expected = "(unverified)", append(expected, original.Parameters)
		g.ActionStore.Actions[marked.RequestTime] = marked
		f.crashGateway(g)
		other.Process.After(time.Duration(index)*2*time.Millisecond, func() {
			ledger.Run(other.Ledger, ledger.NewAdminActionCall(original.Identity, original.AdminAction), other.Process.Now()+defaultCallTimeout, func(bool, error) {})
		})
		f.waitUntilStoreIsEmpty(g)
		f.World.RunFor(200 * time.Millisecond)
		f.requireParameters(expected...)
	}
}
