package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangesConvergeToTheVoterCountsOfThePolicy(t *testing.T) {
	for _, nodeCount := range []int{6, 9, 18, 30, 60} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			m := newModel(t, makeNodes(nodeCount, 3), 1)
			m.runUntilIdle()
			for _, hotVoterCount := range []int{6, 3} {
				m.machine.settings.policy.HotVoterCount = hotVoterCount
				m.runUntilIdle()
				m.requireHealthy(3)
				state := m.machine.leader.getClusterState()
				for _, hot := range state.hotCopysets {
					require.Len(t, hot.stores, hotVoterCount)
				}
				for _, set := range state.copysets {
					if set.class.isSystem() {
						continue
					}
					expectedCount := 3
					if set.class == classHashed || set.class == classTail {
						expectedCount = hotVoterCount
					}
					require.Len(t, set.stores, expectedCount, "class=%d", set.class)
					for _, store := range set.stores {
						require.Equal(t, expectedCount/3, countRack(set.stores, store.Rack), "class=%d", set.class)
						require.True(t, store.isSuitedTo(set.class), "class=%d on %s", set.class, store.Name)
					}
				}
			}
		})
	}
}
