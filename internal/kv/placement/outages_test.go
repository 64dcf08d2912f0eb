package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/versions"
)

// newOutageModel returns six nodes, of which one has been down for three quarters of ReplaceAfter.
func newOutageModel(t *testing.T, clusterVersion versions.Version) (m *model, stopped *modelNode, countVoters func() int) {
	m = newModel(t, makeNodes(6, 3), 1)
	m.machine.processes.header.Version = 0
	require.NoError(t, m.machine.processes.applyChange(actionRaiseVersion, processChange{Version: clusterVersion}, m.machine.processes.header.Revision))
	stopped = m.nodes[4]
	stopped.isDown = true
	m.runFor(m.machine.settings.ReplaceAfter * 3 / 4)
	return m, stopped, func() int { return m.machine.leader.getClusterState().storesByID[stopped.Store].voterCount }
}

func TestNewLeadersContinueTheWaitForReplaceAfter(t *testing.T) {
	m, _, countVoters := newOutageModel(t, versions.Extensions)
	require.Positive(t, countVoters())
	for range 5 {
		m.reopenMachine()
		m.runFor(m.machine.settings.ReplaceAfter * 3 / 20)
	}
	require.Zero(t, countVoters())
}

func TestNewLeaderIgnoresAnOutageThatHasEnded(t *testing.T) {
	m, stopped, countVoters := newOutageModel(t, versions.Extensions)
	stopped.isDown = false
	m.runSteps(1)
	stopped.isDown = true
	expectedCount := countVoters()
	m.reopenMachine()
	m.runFor(m.machine.settings.ReplaceAfter * 3 / 4)
	require.Equal(t, expectedCount, countVoters())
}

func TestOutagesAreNotReplicatedBesideAnEarlierBinary(t *testing.T) {
	m, _, _ := newOutageModel(t, versions.Oldest)
	require.Nil(t, m.machine.outages)
}
