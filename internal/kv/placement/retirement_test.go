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
				mayRetire[index] = mayRetire[index] || node.isDown && m.checkChange(StateDraining, node.Name).Check.CheckRetirement() == nil
			}
			m.runSteps(1)
		}
		require.NotEqual(t, [2]bool{true, true}, mayRetire, "step_gap=%d", stepGap)
		require.True(t, mayRetire[0] || stepGap <= silentReportLimit, "step_gap=%d", stepGap)
	}
}
