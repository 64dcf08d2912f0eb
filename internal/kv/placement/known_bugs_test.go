//go:build knownbugs

package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugNewPlacementLeaderDelaysARepair(t *testing.T) {
	knownbug.ExpectFailure(t, "a new leader of placement counts the downtime of a dead node from its own election", `voterCount of the dead node`, func(t *testing.T) {
		m := newModel(t, makeNodes(6, 3), 1)
		m.nodes[4].isDown = true
		m.runFor(m.machine.settings.ReplaceAfter * 3 / 4)
		m.reopenMachine()
		m.runFor(m.machine.settings.ReplaceAfter * 3 / 4)
		require.Zero(t, m.machine.leader.getClusterState().storesByID[m.nodes[4].Store].voterCount, "voterCount of the dead node")
	})
}
