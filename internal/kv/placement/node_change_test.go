package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

func TestCheckReportsRangesThatStoppedNodesShare(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	added := m.addNode(makeNode(3, "b"))
	m.executeRead(request{Action: actionReport, Node: &added.Node, Report: &report{}})
	require.False(t, m.checkChange(StateDraining, "node-1", "node-2").Check.HasDisjointRanges)
	require.True(t, m.checkChange(StateDraining, "node-1", added.Name).Check.HasDisjointRanges)

	journal := m.newNextJournal()
	m.machine.leader.runningMoves.Set(journal.ID, &move{descriptor: journal, voters: []protocol.Location{m.nodes[0].GetLocation(), added.GetLocation(), m.nodes[2].GetLocation()}})
	require.False(t, m.checkChange(StateDraining, "node-1", added.Name).Check.HasDisjointRanges)
}
