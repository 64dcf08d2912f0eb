package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// newRackModel returns an idle model with one node for each letter of racks, and with final evidence ranges.
func newRackModel(t *testing.T, racks string, hotVoterCount int) *model {
	var nodes []Node
	for index, rack := range racks {
		nodes = append(nodes, makeNode(index, string(rack)))
	}
	m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
	m.selectSixVoters()
	m.machine.settings.HotVoterCount = hotVoterCount
	m.bootstrapCluster(nodes, BootstrapOptions{}, 1)
	for tail, count := m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey()), 0; count < 4; count++ {
		tail = m.rotateTail(tail)
	}
	m.runUntilIdle()
	return m
}

func (m *model) setRackState(rack string, state NodeState) {
	for _, node := range m.nodes {
		if entry, _ := m.machine.registry.byName.Get(node.Name); node.Rack == rack {
			m.machine.registry.writeState(entry, state)
		}
	}
}

// runWithoutMajorityRack checks after each step that no rack has the majority of a range.
func (m *model) runWithoutMajorityRack(duration time.Duration) {
	m.t.Helper()
	for endTime := m.world.Now() + duration; m.world.Now() < endTime; {
		m.runStep()
		for _, set := range m.machine.leader.getClusterState().copysets {
			for _, store := range set.stores {
				require.LessOrEqual(m.t, 2*countRack(set.stores, store.Rack), len(set.stores), "class=%d rack=%s moves=%v", set.class, store.Rack, m.moveCounts)
			}
		}
	}
}

func runRackLayouts(t *testing.T, test func(t *testing.T, m *model)) {
	for _, racks := range []string{"abca", "abcab", "abcabc", "aaabbc", "abcabcabc", "abcabcabcabcabcabc", "abcdabcd"} {
		for _, hotVoterCount := range []int{3, 6} {
			t.Run(fmt.Sprint(racks, hotVoterCount), func(t *testing.T) { test(t, newRackModel(t, racks, hotVoterCount)) })
		}
	}
}

func TestLongRackOutageGivesNoRackAMajority(t *testing.T) {
	runRackLayouts(t, func(t *testing.T, m *model) {
		m.setRackDown("c", true)
		m.runWithoutMajorityRack(2 * m.machine.settings.ReplaceRackAfter)
		require.Zero(t, m.getSummary().UnavailableRangeCount)
		if slices.ContainsFunc(m.nodes, func(node *modelNode) bool { return node.Rack == "d" }) {
			m.requireHealthy(3)
		}
	})
}

func TestRackWithoutDiskSpaceGivesNoRackAMajority(t *testing.T) {
	runRackLayouts(t, func(_ *testing.T, m *model) {
		for _, node := range m.nodes {
			if node.Rack == "a" {
				node.availableBytes = 1 << 20
			}
		}
		m.nodes[0].isDown = true
		m.runWithoutMajorityRack(3 * m.machine.settings.ReplaceAfter)
	})
}

func TestRandomOutagesGiveNoRackAMajority(t *testing.T) {
	runRackLayouts(t, func(_ *testing.T, m *model) {
		m.machine.settings.ReplaceAfter, m.machine.settings.ReplaceRackAfter = time.Minute, 2*time.Minute
		random := rand.New(rand.NewPCG(1, uint64(len(m.nodes))))
		for range 40 {
			if node := m.nodes[random.IntN(len(m.nodes))]; random.IntN(3) == 0 {
				m.setRackDown(node.Rack, random.IntN(3) == 0)
			} else {
				node.isDown = !node.isDown
			}
			m.runWithoutMajorityRack(time.Duration(random.IntN(240)) * time.Second)
		}
	})
}

func TestFirstNodeOfAReturningRackGetsNoReplicasOfTheOthers(t *testing.T) {
	m := newRackModel(t, "abcabcabc", 3)
	m.setRackDown("c", true)
	m.runFor(2 * m.machine.settings.ReplaceRackAfter)
	m.nodes[2].isDown, m.moveCounts[reasonRepair] = false, 0
	m.runFor(m.machine.settings.ReplaceAfter - time.Minute)
	require.Zero(t, m.moveCounts[reasonRepair])
	m.runUntilIdle()
	m.requireHealthy(3)
}

func TestFourthRackTakesOverAfterReplaceRackAfter(t *testing.T) {
	m := newRackModel(t, "abcdabcd", 3)
	m.setRackDown("c", true)
	clear(m.moveCounts)
	m.runFor(m.machine.settings.ReplaceRackAfter - time.Minute)
	require.Zero(t, m.moveCounts[reasonRepair])
	m.runUntilIdle()
	m.requireHealthy(3)
}

func TestRestartBesideAReplacedNodeKeepsTheVotersOfTheOracle(t *testing.T) {
	m := newRackModel(t, "abcab", 3)
	m.nodes[0].isDown = true
	m.runFor(2 * m.machine.settings.ReplaceRackAfter)
	for _, isDown := range []bool{true, false} {
		m.nodes[3].isDown = isDown
		m.runFor(time.Minute)
		require.Len(t, m.machine.directory.findRange(keyspace.TableOracle.GetStartKey()).Replicas, 3)
	}
}

func TestHistoryMayResumeBesideARetainedRack(t *testing.T) {
	m := newRackModel(t, "abcabc", 6)
	m.setRackDown("c", true)
	m.runFor(m.machine.settings.ReplaceRackAfter + time.Minute)
	require.ElementsMatch(t, []protocol.StoreID{3, 6}, m.machine.leader.lostStores)
}

func TestNewLeaderBesideReplacedNodesKeepsTheVotersOfTheOracle(t *testing.T) {
	m := newRackModel(t, "abcabc", 6)
	for _, node := range m.nodes[:2] {
		node.isDown = true
		m.runFor(2 * m.machine.settings.ReplaceAfter)
	}
	for range 2 {
		require.Len(t, m.machine.directory.findRange(keyspace.TableOracle.GetStartKey()).Replicas, 3)
		m.reopenMachine()
		m.runFor(time.Minute)
	}
}

// The three remaining voters of a system range can include both nodes of one rack.
func TestDecommissioningOfTwoNodesShrinksTheSystemRanges(t *testing.T) {
	for first := range 6 {
		for second := range first {
			if first%3 == second%3 {
				continue
			}
			m := newRackModel(t, "abcabc", 3)
			names := []string{m.nodes[first].Name, m.nodes[second].Name}
			require.True(t, m.commitChange(StateDecommissioning, m.checkChange(StateDecommissioning, names...).Check, names...))
			m.runWithoutMajorityRack(time.Minute)
			for _, table := range []keyspace.Table{keyspace.TableOracle, keyspace.TablePlacement} {
				require.False(t, m.isSystemMember(table, m.nodes[first]) || m.isSystemMember(table, m.nodes[second]), "table=%s keeps one of names=%v", table, names)
			}
		}
	}
}
