package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// newNextJournal returns the next generation of the journal's descriptor.
func (m *model) newNextJournal() *protocol.Descriptor {
	next := *m.machine.directory.findRange(keyspace.TableJournal.GetStartKey())
	next.Generation, next.Replicas = next.Generation+1, slices.Clone(next.Replicas)
	slices.SortFunc(next.Replicas, func(a, b protocol.Replica) int { return int(a.Store) - int(b.Store) })
	return &next
}

func (m *model) commitChange(state NodeState, check *NodeCheck, names ...string) (isApplied bool) {
	result, err := m.machine.applyWrite(request{Action: actionChangeNodes, Change: &NodeChange{Names: names, State: state}, Revision: check.Fingerprint})
	require.NoError(m.t, err)
	return !result.IsCheckOutdated
}

// Each fault concerns node-1, and no range leader reports it under the directory's copyset.
func TestUnconfirmedReplicaIsUnderReplicatedAndBlocksDrains(t *testing.T) {
	for name, inject := range map[string]func(*model){
		"joint configuration with its lost store": func(m *model) {
			joint := m.newNextJournal()
			joint.Replicas[0].Role = quorum.RoleIncoming
			joint.Replicas = append(joint.Replicas, protocol.Replica{Location: protocol.Location{Store: 99, Address: m.nodes[0].Address}, Role: quorum.RoleOutgoing})
			m.machine.directory.recordDescriptor(joint)
		},
		"stopped or leaderless replica": func(m *model) { m.amendReport(0, func(amended *report) { amended.VoterCount-- }) },
		"recovering replica":            func(m *model) { m.amendReport(0, func(amended *report) { amended.RecoveringCount++ }) },
		"cut link to another follower": func(m *model) {
			m.amendReport(0, func(amended *report) { amended.SilentPeers = []string{m.nodes[2].Address} })
		},
		"untrusted store":   func(m *model) { m.amendReport(0, func(amended *report) { amended.IsUntrusted = true }) },
		"closed connection": func(m *model) { m.machine.leader.handleDisconnect(m.nodes[0].Address) },
		"report that is executed after its connection has closed": func(m *model) {
			m.machine.leader.handleDisconnect(m.nodes[0].Address)
			m.amendReport(0, func(*report) {})
		},
		"unregistered change of rack": func(m *model) {
			m.nodes[0].Rack = "b"
			m.runStep()
		},
		"paused placement leader": func(m *model) { m.world.RunFor(time.Hour) },
		"report of another copyset": func(m *model) {
			m.amendReport(2, func(amended *report) {
				amended.Degraded = []degradedRanges{{Copyset: 1, UnhealthyStores: []protocol.StoreID{1}, RangeCount: 1, SampleKey: keyspace.TableJournal.GetStartKey()}}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, makeNodes(3, 3), 1)
			m.requireHealthy(3)
			require.Empty(t, m.checkChange(StateDraining, "node-2").Check.Refusal)
			inject(m)
			require.Positive(t, m.getSummary().UnderReplicatedRangeCount)
			require.Zero(t, m.getSummary().RackDependentRangeCount)
			require.Contains(t, m.checkChange(StateDraining, "node-2").Check.Refusal, "would have no majority")
		})
	}
}

func TestMajorityInOneRackIsUnderReplicated(t *testing.T) {
	for name, removeRack := range map[string]func(*model){
		"decommissioning": func(m *model) {
			require.True(m.t, m.commitChange(StateDecommissioning, m.checkChange(StateDecommissioning, "node-2").Check, "node-2"))
		},
		"change of rack": func(m *model) {
			m.nodes[1].Rack = "c"
			require.NoError(m.t, m.machine.registry.registerNode(m.nodes[1].Node, 0, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, makeNodes(4, 3), 1)
			removeRack(m)
			m.runStep()
			require.Positive(t, m.getSummary().UnderReplicatedRangeCount, "before the directory has the first move")
			m.runUntilIdle()
			summary := m.getSummary()
			require.Equal(t, summary.RangeCount, summary.UnderReplicatedRangeCount)
			require.Equal(t, summary.RangeCount, summary.RackDependentRangeCount)

			m.addNode(makeNode(4, "b"))
			m.runUntilIdle()
			m.requireHealthy(3)
		})
	}
}

func TestSystemRangesSurviveTheLargestOfUnevenRacks(t *testing.T) {
	m := newModel(t, append(makeNodes(4, 3), makeNode(4, "a")), 1)
	m.requireHealthy(3)
	m.addNode(makeNode(5, "b"))
	m.runUntilIdle()
	m.requireHealthy(3)
	require.Len(t, m.machine.directory.findRange(keyspace.TableOracle.GetStartKey()).Replicas, quorum.MaxSystemVoterCount)
}

func TestSecondOfTwoConcurrentChangesIsCheckedAgain(t *testing.T) {
	for _, state := range []NodeState{StateDraining, StateDecommissioning} {
		m := newModel(t, makeNodes(4, 3), 1)
		first, second := m.checkChange(state, "node-2").Check, m.checkChange(state, "node-3").Check
		require.Empty(t, first.Refusal+second.Refusal)
		require.True(t, m.commitChange(state, first, "node-2"))
		require.True(t, m.commitChange(state, first, "node-2"), "a repeated write")
		require.False(t, m.commitChange(state, second, "node-3"))
		require.Equal(t, StateActive, m.machine.registry.getState(3))
		require.NotEmpty(t, m.checkChange(state, "node-3").Check.Refusal)
	}
}

func TestDrainAndMoveCannotCombineToStopARange(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	require.True(t, m.commitChange(StateDraining, m.checkChange(StateDraining, "node-1").Check, "node-1"))
	added := m.addNode(makeNode(3, "b"))
	m.executeRead(request{Action: actionReport, Node: &added.Node, Report: &report{}})
	check := m.checkChange(StateDraining, added.Name).Check
	require.Empty(t, check.Refusal)

	journal := m.newNextJournal()
	planned := &move{descriptor: journal, voters: []protocol.Location{m.nodes[0].GetLocation(), added.GetLocation(), m.nodes[2].GetLocation()}}
	m.machine.leader.runningMoves.Set(journal.ID, planned)
	require.Equal(t, 1, m.checkChange(StateDraining, added.Name).Check.BlockingRangeCount, "the move came first")
	require.NoError(t, m.machine.leader.checkNewVoters(planned, journal))
	require.True(t, m.commitChange(StateDraining, check, added.Name))
	require.ErrorContains(t, m.machine.leader.checkNewVoters(planned, journal), "state=draining", "the check came first")
}

func TestCutLinkBetweenTheLastTwoVotersIsAnOutage(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	cutLink := func(amended *report) { amended.SilentPeers = []string{m.nodes[2].Address} }
	m.amendReport(1, cutLink)
	require.Zero(t, m.getSummary().UnavailableRangeCount)
	require.Empty(t, m.checkChange(StateDraining, "node-2").Check.Refusal)

	m.nodes[0].isDown = true
	m.runSteps(2 * silentReportLimit)
	m.amendReport(1, cutLink)
	require.Equal(t, m.getSummary().RangeCount, m.getSummary().UnavailableRangeCount)
	details := m.executeRead(request{Action: actionGetDetails}).Details
	require.NotEmpty(t, details.UnavailableRanges)
	require.Positive(t, details.ColdUnavailableCount)
	require.Less(t, details.ColdUnavailableCount, m.getSummary().RangeCount)
}

func TestDecommissioningNodeCountsAsStoppedUntilItIsEmpty(t *testing.T) {
	m := newModel(t, makeNodes(4, 3), 1)
	for _, state := range []NodeState{StateDraining, StateDecommissioning} {
		require.True(t, m.commitChange(state, m.checkChange(state, "node-1").Check, "node-1"))
	}
	require.Contains(t, m.checkChange(StateDraining, "node-2").Check.Refusal, "[node-1 node-2]")
	m.runUntilIdle()
	require.Empty(t, m.checkChange(StateDraining, "node-2").Check.Refusal)
}

func TestShrinkingSystemRangeKeepsAQuorumWithoutDrainedNodes(t *testing.T) {
	var stores []*storeState
	template := new(protocol.Descriptor)
	for index, rack := range []string{"a", "b", "c", "a", "b"} {
		store := &storeState{registration: registration{Node: makeNode(index, rack), State: StateActive}, isLive: true, isStable: true}
		stores, template.Replicas = append(stores, store), append(template.Replicas, protocol.Replica{Location: store.GetLocation()})
	}
	stores[3].State, stores[4].State = StateDraining, StateDraining
	s := &scheduler{clusterState: &clusterState{}, remainingCount: 5, remainingRackSizes: map[string]int{"a": 3, "b": 1, "c": 1}}
	voters := s.chooseVoters(&copysetState{copyset: copyset{class: classOracle, template: template}, stores: stores})
	require.Len(t, voters, quorum.MinVoterCount)
	require.Zero(t, countRackPairs(voters))
	require.Equal(t, 1, countFunc(voters, func(store *storeState) bool { return store.State == StateDraining }))
}

func TestRecoveredRangeGetsADrainedNodeAsItsSecondVoter(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	require.True(t, m.commitChange(StateDraining, m.checkChange(StateDraining, "node-1").Check, "node-1"))
	require.True(t, m.commitChange(StateDecommissioning, m.checkChange(StateDecommissioning, "node-2").Check, "node-2"))
	recovered := m.newNextJournal()
	recovered.Replicas = recovered.Replicas[2:]
	m.machine.directory.recordDescriptor(recovered)
	m.runStep()
	planned, isPlanned := m.machine.leader.runningMoves.Get(recovered.ID)
	require.True(t, isPlanned)
	require.Contains(t, planned.voters, m.nodes[0].GetLocation())
	require.NoError(t, m.machine.leader.checkNewVoters(planned, recovered))
}
