package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestUntrustedNodesRemainAfterADecommissioning(t *testing.T) {
	m := newModel(t, makeNodes(4, 3), 1)
	for nodeIndex := range m.nodes {
		m.amendReport(nodeIndex, func(amended *report) { amended.IsUntrusted = true })
	}
	require.Empty(t, m.checkChange(StateDecommissioning, "node-1").Check.Refusal)
	require.Contains(t, m.checkChange(StateDecommissioning, "node-1", "node-2").Check.Refusal, "2 live, active nodes would remain")
}

// stopFirstVoter returns the ranges that share their copyset with the range of key, and the index of a surviving voter.
func (m *model) stopFirstVoter(key []byte) (descriptors []*protocol.Descriptor, survivorIndex int) {
	descriptor := m.machine.directory.findRange(key)
	m.nodes[descriptor.Replicas[0].Store-1].isDown = true
	m.runSteps(2 * silentReportLimit)
	return m.machine.directory.listRanges(newCopyset(descriptor).id, 1000), int(descriptor.Replicas[1].Store - 1)
}

func TestWaitingRangesTakeNoCapacityForRepairs(t *testing.T) {
	m := newModel(t, makeNodes(6, 3), 40)
	descriptors, survivorIndex := m.stopFirstVoter(keyspace.TableAccount.GetStartKey())
	waiting, repairable := descriptors[:len(descriptors)-1], descriptors[len(descriptors)-1]
	m.amendReport(survivorIndex, func(amended *report) {
		for _, descriptor := range waiting {
			amended.WaitingKeys = append(amended.WaitingKeys, descriptor.StartKey)
		}
	})
	state := m.machine.leader.getClusterState()
	state.settings.ReplaceAfter = 0
	var movedIDs []protocol.RangeID
	for _, planned := range planMoves(state).moves {
		movedIDs = append(movedIDs, planned.descriptor.ID)
	}
	require.Contains(t, movedIDs, repairable.ID)
	require.False(t, slices.ContainsFunc(waiting, func(descriptor *protocol.Descriptor) bool { return slices.Contains(movedIDs, descriptor.ID) }))
}

func TestWaitingRangeIsUnavailableAndHasItsClass(t *testing.T) {
	for key, expectedHistoryCount := range map[string]int{string(keyspace.TableAccount.GetStartKey()): 0, string(keyspace.TableEvidence.GetStartKey()): 1} {
		m := newModel(t, makeNodes(6, 3), 1)
		m.recordSplit(m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey()), 2)
		_, survivorIndex := m.stopFirstVoter([]byte(key))
		m.amendReport(survivorIndex, func(amended *report) { amended.RecoveringCount = 1 })
		require.False(t, m.getSummary().CountsWaits, "the report is one of an earlier release")

		m.amendReport(survivorIndex, func(amended *report) { amended.WaitingKeys = [][]byte{} })
		require.True(t, m.getSummary().CountsWaits)
		require.Zero(t, m.getSummary().UnavailableRangeCount)

		m.amendReport(survivorIndex, func(amended *report) { amended.WaitingKeys = [][]byte{[]byte(key)} })
		require.Equal(t, 1, m.getSummary().UnavailableRangeCount)
		details := m.executeRead(request{Action: actionGetDetails}).Details
		require.Len(t, details.UnavailableRanges, 1)
		require.Equal(t, expectedHistoryCount, details.WaitingHistoryCount)
		require.Equal(t, expectedHistoryCount, details.ColdUnavailableCount)
	}
}
