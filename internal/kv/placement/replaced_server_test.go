package placement

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// reportAndRegister does what an Agent does, and returns the answer to the report.
func (m *model) reportAndRegister(node Node, serverGeneration uint64) response {
	answer := m.executeRead(request{Action: actionReport, Node: &node, Report: &report{ServerGeneration: serverGeneration}})
	if answer.Feedback != nil && answer.Feedback.IsRegistrationRequired {
		m.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionRegister, Node: &node, ServerGeneration: serverGeneration, Revision: answer.Feedback.Revision}))
	}
	return answer
}

func TestReplacedServerNeverTakesItsNameBack(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	m.machine.processes.header.Version = generationsVersion
	lost, replacement := m.nodes[0], &modelNode{Node: makeNode(3, m.nodes[0].Rack), availableBytes: modelDiskBytes / 2}
	getHolder := func() protocol.StoreID {
		holder, _ := m.machine.registry.byName.Get(lost.Name)
		return holder.Store
	}
	lost.isDown, replacement.Name = true, lost.Name
	m.runSteps(2 * silentReportLimit)
	diskless := lost.Node
	diskless.Store = 100
	m.reportAndRegister(diskless, 0)
	require.Equal(t, diskless.Store, getHolder())
	m.runSteps(2 * silentReportLimit)
	m.reportAndRegister(lost.Node, 0)
	require.Equal(t, lost.Store, getHolder(), "the node had only been started without its disk")

	m.runSteps(2 * silentReportLimit)
	m.reportAndRegister(replacement.Node, 1)
	require.True(t, m.commitChange(StateActive, m.checkChange(StateActive, lost.Name).Check, lost.Name))
	m.runSteps(2 * silentReportLimit)
	require.Contains(t, m.reportAndRegister(lost.Node, 0).Error, "has been replaced", "ranges still list the store")

	m.nodes = append(m.nodes, replacement)
	m.runUntilIdle()
	replacement.isDown = true
	m.runSteps(2 * silentReportLimit)
	require.Contains(t, m.reportAndRegister(lost.Node, 0).Feedback.StopReason, "has been replaced")
	require.Equal(t, replacement.Store, getHolder())
}

func TestReplacementTakesTheNameFromALostServerThatHasReturned(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	m.machine.processes.header.Version = generationsVersion
	replacement := makeNode(3, m.nodes[0].Rack)
	replacement.Name = m.nodes[0].Name
	require.Contains(t, m.reportAndRegister(replacement, 0).Error, "may be live")
	require.Empty(t, m.reportAndRegister(replacement, 1).Error)
	require.Contains(t, m.reportAndRegister(m.nodes[0].Node, 0).Error, "has been replaced")
}

func TestRunningReplacedServerGivesRangesTheQuorumForTheirRepair(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	m.machine.processes.header.Version = generationsVersion
	replacement := &modelNode{Node: makeNode(3, m.nodes[0].Rack), availableBytes: modelDiskBytes / 2}
	replacement.Name, m.nodes[0].isDown, m.nodes[1].isDown = m.nodes[0].Name, true, true
	m.reportAndRegister(replacement.Node, 1)
	m.nodes = append(m.nodes, replacement)
	m.runSteps(2 * silentReportLimit)
	require.Positive(t, m.getSummary().UnavailableRangeCount)

	require.Contains(t, m.reportAndRegister(m.nodes[0].Node, 0).Error, "has been replaced")
	require.Zero(t, m.getSummary().UnavailableRangeCount)
	require.True(t, m.runStep(), "no repair has started")
}

// An earlier release writes no server generation, and its replicas of placement store none.
func TestSupersededStoreAtAnotherAddressNeedsAHigherServerGeneration(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	lost, replacement := m.nodes[0], makeNode(3, m.nodes[0].Rack)
	lost.isDown, replacement.Name = true, lost.Name
	m.runSteps(2 * silentReportLimit)
	require.Empty(t, m.reportAndRegister(replacement, 0).Error)
	m.runSteps(2 * silentReportLimit)
	require.Contains(t, m.reportAndRegister(lost.Node, 0).Error, "has been replaced")
	require.True(t, m.reportAndRegister(lost.Node, 1).Feedback.IsRegistrationRequired)
}

func TestStoreTakesOverANameOnlyIfItsAddressLeadsToItsProcess(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	node, answeringID := m.nodes[0].Node, uint64(1)
	node.Store = 100
	m.machine.checkAddress = func(address string, processID uint64) error {
		if address != node.Address || processID != answeringID {
			return errors.New("another process answers")
		}
		return nil
	}
	sendReport := func(processID uint64) response {
		m.world.RunFor(time.Second)
		return m.executeRead(request{Action: actionReport, Node: &node, Report: &report{ProcessID: processID}})
	}
	require.False(t, sendReport(3).Feedback.IsRegistrationRequired)
	require.Contains(t, sendReport(3).Error, "does not lead to this process")
	require.Contains(t, sendReport(3).Error, "does not lead to this process")
	answeringID = 3
	sendReport(3) // The check that was running may have failed.
	require.True(t, sendReport(3).Feedback.IsRegistrationRequired)
	require.False(t, sendReport(5).Feedback.IsRegistrationRequired, "the check applies to one process")
}
