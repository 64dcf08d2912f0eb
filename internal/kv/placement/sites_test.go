package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

func newSiteModel(t *testing.T, nodeCount int) *model {
	m := newSixVoterModel(t, makeNodes(nodeCount, 3))
	m.machine.settings.PreferredRacks, m.totalLoad = []string{"b", "c"}, 50_000
	m.runUntilIdle()
	return m
}

func (m *model) preferRacks(revision uint64, racks ...string) {
	m.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionPreferRacks, RackPreference: rackPreference{Revision: revision, Racks: racks}}))
}

func (m *model) requireLeadersIn(rack string) {
	m.t.Helper()
	for _, node := range m.nodes {
		require.True(m.t, node.Rack == rack || len(node.leaders) == 0, "%s in rack %s leads %v", node.Name, node.Rack, node.leaders)
	}
}

// listGatewayRanks returns the ranks of gateways in the racks a, b and c, and of one without a rack.
func (m *model) listGatewayRanks() (ranks []int) {
	for _, rack := range []string{"a", "b", "c", ""} {
		ranks = append(ranks, *m.executeRead(request{Action: actionAnnounceGateway, Gateway: Gateway{Name: "gateway-" + rack, Rack: rack}}).GatewayRank)
	}
	return ranks
}

func TestLeadersGatherInThePreferredRackAndStay(t *testing.T) {
	for _, nodeCount := range []int{3, 6, 9, 30} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			m := newSiteModel(t, nodeCount)
			m.requireLeadersIn("b")
			require.Equal(t, []int{2, 0, 1, 2}, m.listGatewayRanks())
			m.preferRacks(1, "a")
			m.preferRacks(1, "c") // A delayed write has no effect.
			m.reopenMachine()
			m.runUntilIdle()
			m.requireLeadersIn("a")
			require.Equal(t, "a", m.getSummary().LeadingRack)
			m.preferRacks(2)
			m.runUntilIdle()
			require.Equal(t, []int{0, 0, 0, 0}, m.listGatewayRanks())
			require.Empty(t, m.getSummary().PreferredRacks)
		})
	}
}

func TestNewTailKeepsItsLeaderInThePreferredRack(t *testing.T) {
	m := newSiteModel(t, 6)
	stores := m.machine.leader.getClusterState().stores
	require.Equal(t, "node-5", findTailLeader(stores, stores[1].Store).Name)
	require.Nil(t, findTailLeader(stores[:3], stores[1].Store))
}

func TestReturnedSiteLeadsOnlyAfterTheFailbackDelay(t *testing.T) {
	m := newSiteModel(t, 6)
	m.setRackDown("b", true)
	m.runSteps(10)
	m.nodes[2].leaders, m.nodes[1].leaders, m.nodes[4].leaders = append(m.nodes[1].leaders, m.nodes[4].leaders...), nil, nil
	m.setRackDown("b", false)
	m.runSteps(int(failbackDelay/reportInterval) - 2)
	m.requireLeadersIn("c")
	require.Equal(t, []int{1, 1, 0, 1}, m.listGatewayRanks())
	m.runSteps(10)
	m.requireLeadersIn("b")
	require.Equal(t, []int{2, 0, 1, 2}, m.listGatewayRanks())
}

func TestHistoryOfALostSiteIsCopiedOnlyByADecommissioning(t *testing.T) {
	m := newSiteModel(t, 18)
	tail := m.machine.directory.findRange(keyspace.AppendEvidenceKey(nil, 0, 1))
	for range 5 {
		tail = m.rotateTail(tail)
	}
	m.runUntilIdle()
	countReplicas := func(class rangeClass) (count int) {
		for _, store := range m.machine.leader.getClusterState().stores {
			if store.Rack == "a" {
				count += store.replicaCounts[class]
			}
		}
		return count
	}
	m.setRackDown("a", true)
	m.runFor(2 * m.machine.settings.ReplaceRackAfter)
	require.Equal(t, 5, countReplicas(classFinal))
	for _, node := range m.nodes {
		if entry, _ := m.machine.registry.byName.Get(node.Name); node.Rack == "a" {
			require.NoError(t, m.machine.registry.setState(node.Name, StateDecommissioning, entry.Revision))
		}
	}
	m.runUntilIdle()
	require.Zero(t, countReplicas(classFinal))
}

func TestRackPreferenceNeedsKnownRacks(t *testing.T) {
	m := newSiteModel(t, 3)
	check := request{Action: actionCheckRacks, RackPreference: rackPreference{Racks: []string{"a", "B"}}}
	require.Equal(t, `racks[1]="B" has no node, expected one of [a b c]`, m.executeRead(check).Error)
	require.EqualError(t, ValidatePreferredRacks("racks", []string{"a", "b", "a"}), `racks[2]="a" is listed twice`)
	require.EqualError(t, ValidatePreferredRacks("racks", make([]string, 17)), "racks has 17 racks; the limit is 16")
}
