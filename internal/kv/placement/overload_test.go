package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelaysThatAllNodesHaveInTurnStopCountingAsOverload(t *testing.T) {
	m := newModel(t, makeNodes(6, 3), 1)
	isOverloadedAfter := func(node *modelNode, duration time.Duration) bool {
		node.loopDelay = m.machine.timing.Apply(maxDelaySample)
		m.runFor(m.machine.timing.Apply(duration))
		isOverloaded := m.machine.leader.observations[node.Store].isOverloaded
		node.loopDelay = 0
		m.runSteps(1)
		return isOverloaded
	}
	for index, node := range m.nodes {
		require.Equal(t, index < 2, isOverloadedAfter(node, 10*time.Second), node.Name)
	}
	require.True(t, isOverloadedAfter(m.nodes[0], 31*time.Second))
	m.runFor(m.machine.timing.Apply(overloadAvoidDuration))
	require.True(t, isOverloadedAfter(m.nodes[1], 9*time.Second))
}
