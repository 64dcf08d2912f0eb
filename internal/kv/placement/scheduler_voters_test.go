package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

func (m *model) selectSixVoters() {
	m.machine.settings.HotVoterCount = 6
}

func newSixVoterModel(t *testing.T, nodes []Node) *model {
	m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
	m.selectSixVoters()
	m.bootstrapCluster(nodes, BootstrapOptions{}, 1)
	return m
}

// requireVoterCounts checks the voters of each range, their spread over three racks, and their roles.
func (m *model) requireVoterCounts(hotVoterCount, hotCopysetCount int) {
	m.t.Helper()
	m.requireHealthy(3)
	state := m.machine.leader.getClusterState()
	require.Len(m.t, state.hotCopysets, hotCopysetCount)
	for _, hot := range state.hotCopysets {
		require.Len(m.t, hot.stores, hotVoterCount)
	}
	for _, set := range state.copysets {
		expectedCount := hotVoterCount
		if set.class.isHistory() {
			expectedCount = 3
		} else if set.class.isSystem() && hotVoterCount == 3 {
			expectedCount = 5
		}
		require.Len(m.t, set.stores, expectedCount, "class=%d", set.class)
		for _, store := range set.stores {
			require.LessOrEqual(m.t, countRack(set.stores, store.Rack), (expectedCount+2)/3, "class=%d", set.class)
			require.True(m.t, store.isSuitedTo(set.class), "class=%d on %s", set.class, store.Name)
		}
	}
}

func (m *model) setRackDown(rack string, isDown bool) {
	for _, node := range m.nodes {
		if node.Rack == rack {
			node.isDown = isDown
		}
	}
}

// hotCopysetCounts maps a node count to the size of the hot set with three and with six voters.
var hotCopysetCounts = map[int]map[int]int{
	6: {3: 0, 6: 0}, 7: {3: 0, 6: 0}, 9: {3: 2, 6: 1}, 12: {3: 2, 6: 1}, 15: {3: 3, 6: 1}, 18: {3: 3, 6: 2}, 30: {3: 3, 6: 3}, 60: {3: 3, 6: 3},
}

func TestNewClusterWithSixVotersNeedsNoMoves(t *testing.T) {
	for nodeCount, copysetCounts := range hotCopysetCounts {
		m := newSixVoterModel(t, makeNodes(nodeCount, 3))
		m.runUntilIdle()
		m.requireVoterCounts(6, copysetCounts[6])
		require.Empty(t, m.moveCounts, "%d nodes", nodeCount)
	}
}

func TestRangesConvergeToTheHotVoterCount(t *testing.T) {
	for nodeCount, copysetCounts := range hotCopysetCounts {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			m := newModel(t, makeNodes(nodeCount, 3), 1)
			m.runUntilIdle()
			m.selectSixVoters()
			for _, hotVoterCount := range []int{6, 3} {
				m.machine.settings.HotVoterCount, m.copyCount = hotVoterCount, 0
				m.runUntilIdle()
				m.requireVoterCounts(hotVoterCount, copysetCounts[hotVoterCount])
				require.LessOrEqual(t, m.copyCount, (hotVoterCount-1)*m.getSummary().RangeCount)
			}
		})
	}
}

func TestRangesGrowOnlyWithRacksAndDiskSpace(t *testing.T) {
	for name, setObstacle := range map[string]func(m *model, isPresent bool){
		"stopped node": func(m *model, isPresent bool) { m.nodes[5].isDown = isPresent },
		"disk space": func(m *model, isPresent bool) {
			for _, node := range m.nodes {
				node.availableBytes = map[bool]uint64{true: modelDiskBytes / 25, false: modelDiskBytes / 15}[isPresent]
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, makeNodes(6, 3), 1)
			setObstacle(m, true)
			m.runSteps(10)
			m.selectSixVoters()
			setObstacle(m, true)
			m.runSteps(30)
			require.Zero(t, m.copyCount)
			setObstacle(m, false)
			m.runUntilIdle()
			m.requireVoterCounts(6, 0)
		})
	}
}

func TestUnevenRacksKeepThreeVoters(t *testing.T) {
	m := newSixVoterModel(t, append(makeNodes(5, 3), makeNode(5, "a"), makeNode(6, "b")))
	m.runUntilIdle()
	m.requireVoterCounts(3, 0)
}

func TestNoRangeShrinksDuringAShortRackOutage(t *testing.T) {
	for _, nodeCount := range []int{6, 9, 30} {
		m := newSixVoterModel(t, makeNodes(nodeCount, 3))
		m.setRackDown("c", true)
		m.runSteps(10)
		m.rotateTail(m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey()))
		m.runFor(m.machine.settings.ReplaceRackAfter + 2*time.Minute)
		for _, set := range m.machine.leader.getClusterState().copysets {
			require.Len(t, set.stores, 6, "class=%d", set.class)
			require.Equal(t, 2, countRack(set.stores, "c"))
		}

		m.setRackState("c", StateDecommissioning)
		m.runUntilIdle()
		m.requireHealthy(2)
		require.False(t, slices.ContainsFunc(m.machine.leader.getClusterState().copysets, (*copysetState).hasSixVoters))

		m.setRackState("c", StateActive)
		m.setRackDown("c", false)
		m.runUntilIdle()
		m.requireVoterCounts(6, hotCopysetCounts[nodeCount][6])
	}
}

func TestDeadVoterIsReplacedInItsRackOrEndsSixVoters(t *testing.T) {
	m := newSixVoterModel(t, makeNodes(9, 3))
	m.nodes[0].isDown = true
	m.runUntilIdle()
	m.requireHealthy(3)
	require.Zero(t, m.moveCounts[reasonVoterCount])

	// The rack has no further standby, and the other racks must not take a third voter.
	m.nodes[3].isDown = true
	m.runFor(m.machine.settings.ReplaceAfter - time.Minute)
	for _, set := range m.machine.leader.getClusterState().copysets {
		require.Len(t, set.stores, 6)
		require.Equal(t, 3, countRackPairs(set.stores))
	}
	m.runUntilIdle()
	m.requireHealthy(3)
	require.False(t, slices.ContainsFunc(m.machine.leader.getClusterState().copysets, (*copysetState).hasSixVoters))
}

func TestOneOfSixNodesIsDecommissionedWithoutACopy(t *testing.T) {
	m := newSixVoterModel(t, makeNodes(6, 3))
	entry, _ := m.machine.registry.byName.Get("node-1")
	m.machine.registry.writeState(entry, StateDecommissioning)
	m.runSteps(10)
	require.Empty(t, m.machine.leader.getClusterState().storesByID[1].copysets)
	require.Equal(t, m.getSummary().RangeCount, m.moveCounts[reasonRepair])
	require.Equal(t, m.moveCounts[reasonBalance], m.copyCount)
	m.requireVoterCounts(3, 0)
}

func TestFinalRangesShrinkToFewCopysetsWithoutCopies(t *testing.T) {
	for _, nodeCount := range []int{6, 9, 60} {
		m := newSixVoterModel(t, makeNodes(nodeCount, 3))
		tail := m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey())
		for range 10 * nodeCount {
			tail = m.rotateTail(tail)
		}
		m.runUntilIdle()
		m.requireVoterCounts(6, hotCopysetCounts[nodeCount][6])
		require.Equal(t, 10*nodeCount, m.moveCounts[reasonVoterCount])
		require.LessOrEqual(t, m.moveCounts[reasonBalance]+m.moveCounts[reasonCopysets]+m.moveCounts[reasonRole], nodeCount, "%d nodes: %v", nodeCount, m.moveCounts)
		lowest, highest := m.getExtremes(func(store *storeState) int { return store.replicaCounts[classFinal] })
		require.LessOrEqual(t, highest-lowest, 2*minReplicaTolerance)
		_, highest = m.getExtremes(getMaxCopysetCount)
		require.LessOrEqual(t, highest, classFinal.getMaxCopysetCount())
	}
}

func TestFormerTailKeepsItsVoterCountUntilItIsFinal(t *testing.T) {
	for _, voterCount := range []int{3, 6} {
		m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
		m.machine.settings.HotVoterCount = voterCount
		m.bootstrapCluster(makeNodes(6, 3), BootstrapOptions{}, 1)
		m.splitRange(m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey()), keyspace.AppendEvidenceKey(nil, 0, 7))
		m.selectSixVoters()
		m.runUntilIdle()
		require.Len(t, m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey()).Replicas, voterCount)
		require.Len(t, m.machine.directory.findRange(keyspace.AppendEvidenceKey(nil, 0, 7)).Replicas, 6)
	}
}

func TestUntrustedStoresReplaceOnlyVotersThatTheyNeedNotAwait(t *testing.T) {
	for _, hotVoterCount := range []int{3, 6} {
		m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
		m.selectSixVoters()
		m.machine.settings.HotVoterCount = hotVoterCount
		m.bootstrapCluster(makeNodes(9, 3), BootstrapOptions{}, 1)
		m.rotateTail(m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey()))
		m.runUntilIdle()
		for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableEvidence} {
			state, descriptor := m.machine.leader.getClusterState(), m.machine.directory.findRange(table.GetStartKey())
			for _, store := range state.stores {
				store.report.IsUntrusted = true
			}
			dead := state.storesByID[descriptor.Replicas[0].Store]
			dead.isLive, dead.IsSuperseded = false, true
			state.settings.MovesPerNode = maxRepairCount
			isRepaired := slices.ContainsFunc(planMoves(state).moves, func(planned *move) bool { return planned.descriptor.ID == descriptor.ID })
			require.Equal(t, hotVoterCount == 6 || descriptor.IsFinal, isRepaired, "hot_voter_count=%d table=%s", hotVoterCount, table)
		}
	}
}
