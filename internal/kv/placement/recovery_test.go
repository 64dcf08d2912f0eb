package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func TestRangeWithStoppedMajorityIsUnavailableAndAffectsNoOther(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	m.requireHealthy(3)
	journal := m.machine.directory.findRange(keyspace.TableJournal.GetStartKey())
	m.amendReport(2, func(amended *report) { amended.RecoveringCount = 1 })
	for nodeIndex, expectedCount := range []int{0, 1} {
		m.amendReport(nodeIndex, func(amended *report) {
			amended.VoterCount, amended.StoppedRanges = amended.VoterCount-1, []stoppedRange{{journal.ID, journal.StartKey}}
		})
		require.Equal(t, 1, m.getSummary().UnderReplicatedRangeCount)
		require.Equal(t, expectedCount, m.getSummary().UnavailableRangeCount)
		require.Len(t, m.executeRead(request{Action: actionGetDetails}).Details.UnavailableRanges, expectedCount)
	}
}
