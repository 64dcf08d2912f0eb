package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newOutageModel returns six nodes, of which one has been down for three quarters of ReplaceAfter.
func newOutageModel(t *testing.T) (m *model, stopped *modelNode, countVoters func() int) {
	m = newModel(t, makeNodes(6, 3), 1)
	stopped = m.nodes[4]
	stopped.isDown = true
	m.runFor(m.machine.settings.ReplaceAfter * 3 / 4)
	return m, stopped, func() int { return m.machine.leader.getClusterState().storesByID[stopped.Store].voterCount }
}

func TestNewLeadersContinueTheWaitForReplaceAfter(t *testing.T) {
	m, _, countVoters := newOutageModel(t)
	require.Positive(t, countVoters())
	for range 5 {
		m.reopenMachine()
		m.runFor(m.machine.settings.ReplaceAfter * 3 / 20)
	}
	require.Zero(t, countVoters())
}

func TestNewLeaderIgnoresAnOutageThatHasEnded(t *testing.T) {
	m, stopped, countVoters := newOutageModel(t)
	stopped.isDown = false
	m.runSteps(1)
	stopped.isDown = true
	expectedCount := countVoters()
	m.reopenMachine()
	m.runFor(m.machine.settings.ReplaceAfter * 3 / 4)
	require.Equal(t, expectedCount, countVoters())
}
