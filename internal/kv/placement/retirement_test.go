package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesThatStopSilentlyNeverBothRetire(t *testing.T) {
	for stepGap := range 2 * silentReportLimit {
		m := newModel(t, makeNodes(3, 3), 1)
		m.runUntilIdle()
		first, second := m.nodes[0], m.nodes[1]
		var mayRetire [2]bool
		for step := range 5 * silentReportLimit {
			first.isDown, second.isDown = true, step >= stepGap
			for index, node := range []*modelNode{first, second} {
				mayRetire[index] = mayRetire[index] || node.isDown && m.checkChange(StateDraining, node.Name).Check.checkRetirement() == nil
			}
			m.runSteps(1)
		}
		require.NotEqual(t, [2]bool{true, true}, mayRetire, "step_gap=%d", stepGap)
		require.True(t, mayRetire[0] || stepGap <= silentReportLimit, "step_gap=%d", stepGap)
	}
}

func TestNodeKeepsASupersededStoreThatRangesNeed(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	m.nodes[0].isDown, m.nodes[1].isDown = true, true
	m.runSteps(2 * silentReportLimit)
	withoutDisk := m.nodes[0].Node
	withoutDisk.Store = 4
	m.reportAndRegister(withoutDisk, 0)
	m.runSteps(2 * silentReportLimit)
	require.ErrorContains(t, m.checkChange(StateDraining, withoutDisk.Name).Check.checkRetirement(), "no majority")
}

func TestNodeIsNotDecommissionedWhileItsEarlierStoreHasReplicas(t *testing.T) {
	m := newModel(t, makeNodes(4, 3), 1)
	successor := m.nodes[0].Node
	m.nodes[0].isDown, successor.Store = true, 5
	m.reportAndRegister(successor, 0)
	require.True(t, m.commitChange(StateDecommissioning, m.checkChange(StateDecommissioning, successor.Name).Check, successor.Name))
	require.Positive(t, m.executeRead(request{Action: actionListNodes}).Nodes[0].ReplicaCount)
	m.runUntilIdle()
	require.Zero(t, m.executeRead(request{Action: actionListNodes}).Nodes[0].ReplicaCount)
}

// stopAsUnregistered makes node one that stopped before its first report.
func (m *model) stopAsUnregistered(node *modelNode) {
	node.isDown = true
	m.machine.registry.byName.Delete(node.Name)
	m.machine.registry.stores.Delete(node.Store)
}

func TestNodeKeepsAnUnregisteredStoreThatRangesNeed(t *testing.T) {
	for _, disklessAddress := range []string{"", makeNode(0, "").Address, "new:7400"} {
		m := newModel(t, makeNodes(3, 3), 1)
		moved := m.nodes[0]
		m.stopAsUnregistered(moved)
		m.nodes[1].isDown = true
		m.runSteps(2 * silentReportLimit)
		if disklessAddress != "" {
			m.reportAndRegister(Node{Name: moved.Name, Rack: moved.Rack, Address: disklessAddress, Store: 4}, 0)
			m.runSteps(2 * silentReportLimit)
		}
		answer := m.executeRead(request{Action: actionCheckNodeChange, Change: &NodeChange{Names: []string{moved.Name}, State: StateDraining, StoreAddress: moved.Address}})
		require.Empty(t, answer.Error)
		require.ErrorContains(t, answer.Check.checkRetirement(), "no majority", "diskless_address=%q", disklessAddress)
	}
}
