package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// checkIn is Client.CheckIn. It returns the write, which it has applied if one was required.
func (m *model) checkIn(process Process) []byte {
	m.runSteps(5)
	change := processChange{Name: process.Name, Digest: process.computeDigest(), Process: &process}
	answer := m.executeRead(request{Action: actionCheckIn, Process: change}).CheckIn
	write := protocol.EncodeJSON(request{Version: formatVersion, Action: actionDescribeProcess, Process: change, Revision: answer.Revision})
	if answer.IsDescriptionRequired {
		m.machine.Apply(write, nil)
	}
	return write
}

func (m *model) getClusterVersion() versions.Version {
	m.runSteps(5)
	return m.executeRead(request{Action: actionCheckIn}).CheckIn.Version
}

func TestClusterVersionAwaitsEveryMember(t *testing.T) {
	const previous = versions.Latest - 1
	m := newModel(t, makeNodes(4, 3), 1)
	m.checkIn(Process{Name: "gateway", IsGateway: true, Version: previous})
	for _, node := range m.nodes[:3] {
		m.checkIn(Process{Name: node.Name, Version: versions.Latest})
	}
	require.Equal(t, versions.Oldest, m.getClusterVersion(), "node-4 has not checked in")
	delayedWrite := m.checkIn(Process{Name: "node-4", Version: versions.Latest})
	m.checkIn(Process{Name: "node-4", Version: previous})
	require.Equal(t, previous, m.getClusterVersion())

	m.nodes[3].isDown = true
	delayedRaise := request{Version: formatVersion, Action: actionRaiseVersion, Process: processChange{Version: versions.Latest}, Revision: m.machine.processes.header.Revision}
	m.checkIn(Process{Name: "gateway", IsGateway: true, Version: versions.Latest})
	m.Propose(delayedWrite)
	m.Propose(protocol.EncodeJSON(delayedRaise))
	m.reopenMachine()
	m.runFor(time.Hour)
	require.Equal(t, previous, m.getClusterVersion(), "node-4 is down, and may return")
	require.Equal(t, []Difference{{Attribute: "wire_version", Value: formatWireVersion(previous), ExpectedValue: formatWireVersion(versions.Latest), Names: []string{"node-4"}}}, m.getSummary().Differences)

	change := NodeChange{Names: []string{"node-4"}, State: StateDecommissioning}
	m.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionChangeNodes, Change: &change, Revision: m.machine.computeFingerprint(change.Names)}))
	m.runUntilIdle()
	require.Equal(t, versions.Latest, m.getClusterVersion())

	m.checkIn(Process{Name: "old-gateway", IsGateway: true, Version: previous})
	m.reopenMachine()
	require.Equal(t, versions.Latest, m.getClusterVersion())
	require.Len(t, m.executeRead(request{Action: actionListProcesses}).Processes.Processes, 4)
}

func TestExcludedStoreDoesNotHoldTheClusterVersion(t *testing.T) {
	m := newModel(t, makeNodes(4, 3), 1)
	m.checkIn(Process{Name: "node-4", Version: versions.Latest - 1})
	for _, node := range m.nodes[:3] {
		m.checkIn(Process{Name: node.Name, Version: versions.Latest})
	}
	m.nodes[3].isDown = true
	require.Equal(t, versions.Latest-1, m.getClusterVersion())
	m.machine.listAbandonedStores = func() []protocol.StoreID { return []protocol.StoreID{m.nodes[3].Store} }
	require.Equal(t, versions.Latest, m.getClusterVersion())
}

func TestDecommissioningKeepsASeedOfProcessesThatCannotLearnOthers(t *testing.T) {
	m := newModel(t, makeNodes(6, 3), 1)
	seeds := []string{"node-1:7400", "node-2:7400"}
	getRefusal := func(names ...string) string { return m.checkChange(StateDecommissioning, names...).Check.Refusal }
	m.checkIn(Process{Name: "node-5", Version: versions.Latest, Seeds: seeds})
	require.Empty(t, getRefusal("node-1", "node-2"))

	m.checkIn(Process{Name: "node-5", Version: versions.Latest, Seeds: seeds, HasFixedSeeds: true})
	m.checkIn(Process{Name: "silent-gateway", IsGateway: true, Version: versions.Latest, Seeds: seeds})
	require.Contains(t, getRefusal("node-1", "node-2"), "[node-5 silent-gateway]")
	require.Empty(t, getRefusal("node-1", "node-3"))
}

func TestDifferencesNameTheMinority(t *testing.T) {
	describe := func(name string, attributes map[string]string) ProcessStatus {
		return ProcessStatus{Process: Process{Name: name, Version: versions.Latest, Attributes: attributes}}
	}
	require.Equal(t, []Difference{
		{Attribute: "timeout_scale", Value: "1", ExpectedValue: "2", Names: []string{"b"}},
		{Attribute: "wire_version", Value: "unknown", ExpectedValue: formatWireVersion(versions.Latest), Names: []string{"d"}},
	}, findDifferences([]ProcessStatus{
		describe("a", map[string]string{"timeout_scale": "2"}), describe("b", map[string]string{"timeout_scale": "1"}),
		describe("c", map[string]string{"timeout_scale": "2", "credentials": "1"}), {Process: Process{Name: "d"}},
	}))
}

func TestNewLeaderDoesNotTakeSilentGatewayForAbleToLearnSeeds(t *testing.T) {
	m := newModel(t, makeNodes(6, 3), 1)
	m.checkIn(Process{Name: "stopped-gateway", IsGateway: true, Version: versions.Latest, Seeds: []string{"node-1:7400"}})
	m.reopenMachine()
	m.runSteps(2)
	require.True(t, m.checkChange(StateDecommissioning, "node-1").IsRetryRequired)
	m.runFor(m.machine.timing.Apply(gatewayDiscoveryDuration))
	require.Contains(t, m.checkChange(StateDecommissioning, "node-1").Check.Refusal, "[stopped-gateway]")
}

func TestDecommissioningEndsOnlyOnceOtherSeedsAreSaved(t *testing.T) {
	m := newModel(t, makeNodes(6, 3), 1)
	m.checkIn(Process{Name: "node-5", Version: versions.Latest, Seeds: []string{"node-1:7400"}})
	check := m.checkChange(StateDecommissioning, "node-1").Check
	require.Empty(t, check.Refusal)
	require.True(t, m.commitChange(StateDecommissioning, check, "node-1"))
	m.runUntilIdle()
	require.Contains(t, m.checkChange(StateDecommissioning, "node-1").Check.Refusal, "[node-5]")
	m.checkIn(Process{Name: "node-5", Version: versions.Latest, Seeds: []string{"node-1:7400", "node-2:7400"}})
	require.Empty(t, m.checkChange(StateDecommissioning, "node-1").Check.Refusal)
}

func TestInitialVersionOutlastsARestart(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	m.machine.initialVersion = versions.Latest
	for range 2 {
		m.reopenMachine()
		require.Equal(t, versions.Latest, m.getClusterVersion())
	}
}
