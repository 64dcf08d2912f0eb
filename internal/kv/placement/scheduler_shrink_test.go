package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// countVotersByRange returns the voter count of each range, by its ID.
func (m *model) countVotersByRange() map[protocol.RangeID]int {
	voterCounts := make(map[protocol.RangeID]int)
	for _, set := range m.machine.leader.getClusterState().copysets {
		for _, descriptor := range m.machine.directory.listRanges(set.id, set.rangeCount) {
			voterCounts[descriptor.ID] = descriptor.CountVoters()
		}
	}
	return voterCounts
}

func TestNoRangeShrinksUntilADeadNodeReturnsOrIsDue(t *testing.T) {
	for _, racks := range []string{"abcabc", "abcabca", "abcdab"} {
		for _, hotVoterCount := range []int{3, 6} {
			for deadIndex := range len(racks) - 2 {
				t.Run(fmt.Sprint(racks, hotVoterCount, deadIndex), func(t *testing.T) {
					m := newRackModel(t, racks, hotVoterCount)
					expectedCounts, dead, leaving := m.countVotersByRange(), m.nodes[deadIndex], m.nodes[len(racks)-2:]
					dead.isDown = true
					m.runFor(time.Minute)
					names := []string{leaving[0].Name, leaving[1].Name}
					require.True(t, m.commitChange(StateDecommissioning, m.checkChange(StateDecommissioning, names...).Check, names...))
					m.runFor(2 * time.Minute)
					require.Equal(t, expectedCounts, m.countVotersByRange())

					dead.isDown = false
					m.runUntilIdle()
					for _, node := range leaving {
						require.Empty(t, m.machine.leader.getClusterState().storesByID[node.Store].copysets, "node=%s keeps replicas", node.Name)
					}
				})
			}
		}
	}
}

func TestPlannedShrinkOfFiveVotersEndsIfARemainingVoterDies(t *testing.T) {
	m := newRackModel(t, "abcabc", 3)
	oracle := m.machine.directory.findRange(keyspace.TableOracle.GetStartKey())
	require.Len(t, oracle.Replicas, quorum.MaxSystemVoterCount)
	planned := &move{descriptor: oracle}
	for _, member := range oracle.Replicas[:quorum.MinVoterCount] {
		planned.voters = append(planned.voters, member.Location)
	}
	require.NoError(t, m.machine.leader.checkNewVoters(planned, oracle))
	m.nodes[planned.voters[0].Store-1].isDown = true
	m.runFor(time.Minute)
	require.ErrorContains(t, m.machine.leader.checkNewVoters(planned, oracle), "remaining voter")
}
