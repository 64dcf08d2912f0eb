package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// makeSharedNodes returns nodes in three racks, nodesPerMachine to a host.
func makeSharedNodes(nodeCount, nodesPerMachine int) []Node {
	nodes := makeNodes(nodeCount, 3)
	for index := range nodes {
		nodes[index].Address = fmt.Sprintf("host-%d:%d", index%(nodeCount/nodesPerMachine), 7400+index)
	}
	return nodes
}

func (m *model) listRole(roles ...NodeRole) (nodes []*modelNode) {
	for _, status := range m.executeRead(request{Action: actionListNodes}).Nodes {
		if slices.Contains(roles, status.Role) {
			nodes = append(nodes, m.nodes[status.Store-1])
		}
	}
	return nodes
}

// requireHotSet checks that the hashed ranges are in copysetCount disjoint copysets, that every range is
// on nodes of its role, and that the hot nodes are on machineCount machines.
func (m *model) requireHotSet(copysetCount, machineCount int) {
	m.t.Helper()
	m.requireHealthy(3)
	machines, stores, hashedCount := make(map[string]bool), make(map[*storeState]bool), 0
	state := m.machine.leader.getClusterState()
	for _, set := range state.copysets {
		for _, store := range set.stores {
			if set.class.belongsOnHotSet() || set.class == classTail || 2*quorum.MinVoterCount*copysetCount <= state.nodeCount {
				require.Equal(m.t, set.class.belongsOnHotSet(), store.hotCopyset != nil, "class=%d on %s", set.class, store.Name)
			}
			if set.class == classHashed {
				machines[store.machine], stores[store], hashedCount = true, true, hashedCount+1
			}
		}
	}
	require.Equal(m.t, copysetCount*quorum.MinVoterCount, hashedCount)
	require.Len(m.t, stores, hashedCount)
	require.Len(m.t, machines, machineCount)
}

// requireSingleLeaders checks that leaderCount nodes in different racks carry all load.
func (m *model) requireSingleLeaders(leaderCount int) {
	m.t.Helper()
	racks := make(map[string]bool)
	for _, node := range m.listRole(RoleHotLeader) {
		racks[node.Rack] = true
	}
	require.Len(m.t, m.listRole(RoleHotLeader), leaderCount)
	require.Len(m.t, racks, leaderCount)
	for _, node := range m.listRole(RoleHotFollower) {
		require.Zero(m.t, m.machine.leader.observations[node.Store].report.Load)
	}
}

func TestRangeClassFollowsBounds(t *testing.T) {
	account := keyspace.AppendAccountKey(nil, "merchant")
	getEntryKey := func(timestamp uint64) []byte { return keyspace.AppendDescending(slices.Clone(account), timestamp) }
	for name, test := range map[string]struct {
		startKey, endKey []byte
		expected         rangeClass
	}{
		"row and newest entries":    {account, getEntryKey(9), classHashed},
		"older entries":             {getEntryKey(9), getEntryKey(5), classCold},
		"oldest entries and others": {getEntryKey(5), keyspace.TableAccount.GetEndKey(), classHashed},
		"full evidence":             {keyspace.TableEvidence.GetStartKey(), keyspace.AppendEvidenceKey(nil, 0, 7), classCold},
		"journals":                  {keyspace.TableJournal.GetStartKey(), keyspace.GetArchiveStartKey(), classCold},
		"archive":                   {keyspace.GetArchiveStartKey(), keyspace.TableJournal.GetEndKey(), classArchive},
		"first of two tails":        {keyspace.AppendEvidenceKey(nil, 0, 7), append(keyspace.TableEvidence.GetStartKey(), 1), classTail},
		"last tail":                 {keyspace.AppendEvidenceKey(nil, 1, 7), keyspace.TableEvidence.GetEndKey(), classTail},
	} {
		require.Equal(t, test.expected, getRangeClass(&protocol.Descriptor{StartKey: test.startKey, EndKey: test.endKey}), name)
	}
}

func TestNewLargeClusterStartsOnNineMachines(t *testing.T) {
	for _, test := range []struct{ nodeCount, nodesPerMachine, machineCount int }{{18, 1, 9}, {72, 8, 9}, {48, 8, 6}, {600, 8, 9}} {
		m := newModel(t, makeSharedNodes(test.nodeCount, test.nodesPerMachine), 1)
		m.totalLoad = 3 * modelOperationRate
		m.runUntilIdle()
		require.Empty(t, m.moveCounts)
		require.Equal(t, 22, m.getSummary().RangeCount)
		m.requireSingleLeaders(3)
		require.Len(t, m.listRole(RoleTail), 3)
		m.requireHotSet(3, test.machineCount)
	}
}

// newScatteredModel returns a cluster that starts with hashed ranges on every node.
func newScatteredModel(t *testing.T, nodes []Node) *model {
	m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
	m.bootstrapCluster(nodes, BootstrapOptions{MinHotCopysets: len(nodes)}, 1)
	return m
}

// newMixedModel returns a cluster that never forms a hot set.
func newMixedModel(t *testing.T, nodes []Node) *model {
	m := newScatteredModel(t, nodes)
	m.machine.settings.MinHotCopysets = len(nodes)
	return m
}

func TestAllMembersLeadOnlyWhileOneLeaderIsSaturated(t *testing.T) {
	m := newModel(t, makeNodes(18, 3), 1)
	m.totalLoad = 8.5 * modelOperationRate
	m.runUntilIdle()
	m.requireSingleLeaders(3)

	m.totalLoad = 9.5 * modelOperationRate
	m.runUntilIdle()
	require.Len(t, m.listRole(RoleHotLeader), 12)
	for _, node := range m.listRole(RoleHotLeader) {
		require.LessOrEqual(t, m.machine.leader.observations[node.Store].report.Usage.Load, 1.5)
	}

	m.totalLoad, m.copyCount = 8*modelOperationRate, 0
	m.runFor(3 * m.machine.timing.Apply(leaderShrinkAfter))
	require.Len(t, m.listRole(RoleHotLeader), 12)

	m.totalLoad = 2 * modelOperationRate
	m.runFor(3 * m.machine.timing.Apply(leaderShrinkAfter))
	m.runUntilIdle()
	require.Len(t, m.listRole(RoleHotLeader), 4)
	for _, node := range m.listRole(RoleHotFollower) {
		require.Zero(t, m.machine.leader.observations[node.Store].report.Load)
	}
	require.Zero(t, m.copyCount)
}

func TestNineNodesHaveTwoLeadersAndUseEveryDisk(t *testing.T) {
	m := newModel(t, makeNodes(9, 3), 1)
	m.totalLoad = 2 * modelOperationRate
	m.runUntilIdle()
	require.Empty(t, m.moveCounts)
	m.requireSingleLeaders(2)
	tail := m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey())
	for range 60 {
		tail = m.rotateTail(tail)
	}
	m.runUntilIdle()
	m.requireHotSet(2, 6)
	for _, store := range m.machine.leader.getClusterState().stores {
		require.InDelta(t, 20, store.replicaCounts[classFinal], minReplicaTolerance, store.Name)
	}
}

func TestScatteredRangesConvergeUnderLoad(t *testing.T) {
	m := newScatteredModel(t, makeSharedNodes(120, 8))
	m.totalLoad = 3 * modelOperationRate
	m.runSteps(10)
	m.reopenMachine()
	m.runUntilIdle()
	m.requireHotSet(3, 9)
	require.LessOrEqual(t, m.moveCounts[reasonHotSet], 240, "no range moves twice")
	for _, node := range m.listRole(RoleHotLeader) {
		require.InDelta(t, 1, m.machine.leader.observations[node.Store].report.Usage.Load, 0.12)
	}
}

func TestHotSetFormsAndEndsWithTheClusterSize(t *testing.T) {
	m := newModel(t, makeNodes(6, 3), 1)
	require.Len(t, m.listRole(RoleMixed), 6)
	for _, step := range []struct{ nodeCount, copysetCount int }{{9, 2}, {18, 3}} {
		for _, node := range makeNodes(step.nodeCount, 3)[len(m.nodes):] {
			m.addNode(node)
		}
		m.runUntilIdle()
		m.requireHotSet(step.copysetCount, quorum.MinVoterCount*step.copysetCount)
	}

	decommission := func(names ...string) {
		require.True(t, m.commitChange(StateDecommissioning, m.checkChange(StateDecommissioning, names...).Check, names...))
		m.runUntilIdle()
	}
	decommission("node-16", "node-17", "node-18")
	m.requireHotSet(3, 9)
	decommission("node-12", "node-13", "node-14", "node-15")
	require.Len(t, m.listRole(RoleMixed), 18)
	m.requireHealthy(3)
}

func TestHotSetGrowsWithLoadAndShrinksAfterAQuietPeriod(t *testing.T) {
	m := newScatteredModel(t, makeNodes(60, 3))
	m.machine.settings.ShrinkAfter = time.Hour
	m.runUntilIdle()
	const peakLoad = 18 * modelOperationRate
	m.totalLoad = peakLoad
	m.runSteps(imbalanceRunCount - 1)
	m.requireHotSet(3, 9)
	m.runUntilIdle()
	m.requireHotSet(8, 24)
	for _, node := range m.listRole(RoleHotLeader) {
		require.LessOrEqual(t, m.machine.leader.observations[node.Store].report.Usage.Load, 1.0)
	}

	m.copyCount = 0
	for range 4 {
		m.totalLoad = 0
		m.runFor(40 * time.Minute)
		m.totalLoad = peakLoad * 2 / 3
		m.runFor(10 * time.Minute)
	}
	require.Zero(t, m.copyCount, "a cycle that is shorter than shrink_after moves nothing")

	m.totalLoad = modelOperationRate
	m.runFor(3 * m.machine.settings.ShrinkAfter)
	m.runUntilIdle()
	m.requireHotSet(3, 9)
}

func TestLoadOfMostNodesSpreadsOverAll(t *testing.T) {
	m := newScatteredModel(t, makeNodes(24, 3))
	m.runUntilIdle()
	m.totalLoad = 20 * modelOperationRate
	m.runUntilIdle()
	requireEvenLoad := func(nodeCount int) {
		t.Helper()
		require.Len(t, m.listRole(RoleHotLeader), nodeCount)
		require.Equal(t, nodeCount, m.getSummary().MinTailCount)
		for _, node := range m.listRole(RoleHotLeader) {
			load := m.machine.leader.observations[node.Store].report.Usage.Load
			require.Positive(t, load)
			require.LessOrEqual(t, load, 1.5)
		}
	}
	requireEvenLoad(24)

	m.copyCount, m.nodes[3].isDown = 0, true
	m.runFor(m.machine.settings.ReplaceAfter / 2)
	require.Zero(t, m.copyCount, "without standbys, a node has the usual timeout")
	m.runFor(m.machine.settings.ReplaceAfter)
	m.runUntilIdle()
	m.requireHealthy(3)
	m.nodes[3].isDown = false
	m.runUntilIdle()
	requireEvenLoad(24)

	m.totalLoad, m.machine.settings.ShrinkAfter = modelOperationRate, time.Hour
	m.runFor(3 * time.Hour)
	m.runUntilIdle()
	m.requireHotSet(3, 9)
	require.Zero(t, m.getSummary().MinTailCount)
}

func TestHotSetGrowsAheadOfARampButNotOfAStep(t *testing.T) {
	const finalLoad = 8.5 * modelOperationRate
	stepped := newModel(t, makeNodes(30, 3), 1)
	stepped.totalLoad = finalLoad
	stepped.runUntilIdle()
	require.Equal(t, 3, stepped.machine.hotSet.CopysetCount)

	ramped := newModel(t, makeNodes(30, 3), 1)
	for ramped.totalLoad < finalLoad {
		ramped.totalLoad += finalLoad / 200
		ramped.runStep()
	}
	require.Greater(t, ramped.machine.hotSet.CopysetCount, 3)
}

func TestPartitionKeysGiveEqualPartsThatNeedNoFurtherSplit(t *testing.T) {
	limits := weightLimits{Hashed: totalWeight / 21, Archive: totalWeight / 21}
	for expectedCount, descriptor := range map[int]protocol.Descriptor{
		14: {StartKey: keyspace.TableAccount.GetStartKey(), EndKey: keyspace.TableAccount.GetEndKey()},
		7:  {StartKey: keyspace.TableRequest.GetStartKey(), EndKey: keyspace.TableRequest.GetEndKey()},
		21: {StartKey: keyspace.GetArchiveStartKey(), EndKey: keyspace.TableJournal.GetEndKey()},
		1:  {StartKey: keyspace.TableEvidence.GetStartKey(), EndKey: keyspace.TableEvidence.GetEndKey()},
	} {
		require.Empty(t, weightLimits{}.listPartitionKeys(&descriptor))
		bounds := slices.Concat([][]byte{descriptor.EndKey}, limits.listPartitionKeys(&descriptor), [][]byte{descriptor.StartKey})
		require.Len(t, bounds, expectedCount+1)
		for index := range expectedCount {
			require.Greater(t, bounds[index], bounds[index+1])
			require.Empty(t, limits.listPartitionKeys(&protocol.Descriptor{StartKey: bounds[index+1], EndKey: bounds[index]}))
		}
	}
}

func TestClusterCreatedWithATailPerNodeNeedsNoCopy(t *testing.T) {
	m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
	m.bootstrapCluster(makeNodes(32, 3), BootstrapOptions{TailCount: 30}, 1)
	require.Len(t, m.listRole(RoleHotLeader), 30)
	m.runUntilIdle()
	require.Zero(t, m.copyCount)
}

func TestDiskEndsTheHotSetButMemoryDoesNot(t *testing.T) {
	m := newScatteredModel(t, makeNodes(15, 3))
	m.totalUsage = usage{Memory: 30}
	m.runUntilIdle()
	m.requireHotSet(3, 9)
	m.totalUsage = usage{Disk: 30}
	m.runUntilIdle()
	require.Len(t, m.listRole(RoleMixed), 15)
}

func TestHotSetGrowsWithDataAndKeepsFewLeaders(t *testing.T) {
	for _, total := range []usage{{Disk: 21}, {Memory: 21}} {
		m := newScatteredModel(t, makeNodes(90, 3))
		m.totalLoad, m.totalUsage = 3*modelOperationRate, total
		m.runUntilIdle()
		m.requireHotSet(9, 27)
		requireFewLeaders := func() {
			require.Len(t, m.listRole(RoleHotLeader), 9)
			for _, node := range m.listRole(RoleHotFollower) {
				require.Zero(t, m.machine.leader.observations[node.Store].report.Load)
			}
		}
		requireFewLeaders()
		drained := m.listRole(RoleHotLeader)[0].Name
		require.True(t, m.commitChange(StateDraining, m.checkChange(StateDraining, drained).Check, drained))
		m.runUntilIdle()
		requireFewLeaders()
	}
}

func TestDeadHotOrTailNodeIsReplacedAtOnce(t *testing.T) {
	m := newModel(t, makeSharedNodes(60, 4), 1)
	m.machine.settings.ReplaceAfter, m.machine.settings.ReplaceRackAfter = 1000*time.Hour, 1000*time.Hour
	for _, role := range []NodeRole{RoleHotLeader, RoleTail, RoleHotLeader} {
		dead := m.listRole(role)[0]
		counts := m.machine.leader.getClusterState().storesByID[dead.Store].replicaCounts
		dead.isDown, m.copyCount = true, 0
		m.runSteps(int(hotReplaceAfter/reportInterval) - 1)
		require.Zero(t, m.copyCount, "a restart moves nothing")
		m.runSteps(10)
		expectedCount := counts[classHashed] + counts[classOracle] + counts[classTail]
		require.Equal(t, expectedCount, m.copyCount)
		dead.isDown = false
		m.runUntilIdle()
		require.Equal(t, expectedCount, m.copyCount, "its return moves nothing")
		require.Contains(t, m.listRole(RoleCold), dead)
		m.requireHotSet(3, 9)
	}
}

func TestHotSetAwaitsRackAndDrainedNode(t *testing.T) {
	m := newModel(t, makeNodes(30, 3), 1)
	m.machine.settings.ReplaceAfter = 20 * time.Minute
	member := m.listRole(RoleHotLeader)[0]
	for _, node := range m.nodes {
		node.isDown = node.Rack == member.Rack
	}
	m.runFor(10 * time.Minute)
	for _, node := range m.nodes {
		node.isDown = node == member
	}
	m.runFor(10 * time.Minute)
	member.isDown = false
	m.runUntilIdle()
	require.True(t, m.commitChange(StateDraining, m.checkChange(StateDraining, member.Name).Check, member.Name))
	member.isDown = true
	m.runFor(10 * time.Minute)
	require.Zero(t, m.copyCount)
}

func TestHotSetLeavesLostRackAndReturns(t *testing.T) {
	m := newModel(t, makeNodes(30, 3), 1)
	for _, rackCount := range []int{2, 3} {
		for _, node := range m.nodes {
			node.isDown = rackCount == 2 && node.Rack == "b"
		}
		m.setRackState("b", map[int]NodeState{2: StateDecommissioning, 3: StateActive}[rackCount])
		m.copyCount = 0
		m.runFor(m.machine.settings.ReplaceRackAfter)
		m.runUntilIdle()
		m.requireHealthy(rackCount)
		require.LessOrEqual(t, m.copyCount, 30, "about one replica of each range")
	}
	m.requireHotSet(3, 9)
}

func TestHotNodeWithoutSpaceIsReplaced(t *testing.T) {
	m := newModel(t, makeNodes(30, 3), 1)
	full := m.listRole(RoleHotLeader)[0]
	full.availableBytes = modelDiskBytes / 25
	m.runUntilIdle()
	require.Contains(t, m.listRole(RoleCold), full)
	m.requireHotSet(3, 9)
}

func TestNewTailsAvoidHotMachines(t *testing.T) {
	m := newModel(t, makeSharedNodes(60, 4), 1)
	tail := m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey())
	for range 40 {
		machines := make(map[string]bool)
		for _, node := range m.listRole(RoleHotLeader, RoleHotFollower, RoleTail) {
			machines[node.getMachine()] = true
		}
		require.Len(t, machines, 12)
		tail = m.rotateTail(tail)
	}
}

func TestColdRangesStayOffTheHotSetThroughRepairAndGrowth(t *testing.T) {
	m := newScatteredModel(t, makeNodes(30, 3))
	tail := m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey())
	for range 100 {
		tail = m.rotateTail(tail)
	}
	m.listRole(RoleCold)[0].isDown = true
	m.totalUsage.Disk = 3*quorum.MinVoterCount + 0.1
	m.runUntilIdle()
	m.requireHotSet(4, 12)
}

func TestCacheMeterIgnoresTheAccountsOfStoppedReplicas(t *testing.T) {
	var meter cacheMeter
	sample := mvcc.CacheStatistics{SlotCount: 1000, UsedSlotCount: 400}
	runWindow := func(evictionCount uint64) float64 {
		sample.WriteCount, sample.EvictionCount = sample.WriteCount+2000, sample.EvictionCount+evictionCount
		meter.addSample(sample)
		return meter.getUsage()
	}
	require.InDelta(t, 0.4, runWindow(0), 0.001)
	sample.UsedSlotCount = sample.SlotCount
	require.InDelta(t, 1, runWindow(20), 0.001)
	require.InDelta(t, 1.25, runWindow(400), 0.001)
	meter.restartWindow()
	require.InDelta(t, 1, runWindow(400), 0.001)
	require.InDelta(t, 2, runWindow(1900), 0.001)
}

func TestUsageIsRelativeToTheNodesOwnLimits(t *testing.T) {
	agent := NewAgent(AgentOptions{CPUCount: 4, BlockCacheBytes: 10})
	agent.disk = diskMeasurement{total: 1 << 40, available: 500, stored: 500, accounts: 100, requests: 200}
	require.Equal(t, usage{Load: 0.3, Disk: 0.5, Memory: 0.5}, agent.computeUsage(30_000))
	agent.loopDelay = time.Second
	require.InDelta(t, 0.3*maxDelayFactor, agent.computeUsage(30_000).Load, 0.001)
}

func TestUnusedTailsDoNotMakeAllMembersLead(t *testing.T) {
	m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
	m.bootstrapCluster(makeNodes(18, 3), BootstrapOptions{TailCount: 3}, 1)
	m.runUntilIdle()
	require.True(t, m.machine.hotSet.AllMembersLead)

	m.machine.leader.handleAnnouncement(Gateway{Name: "current", Tails: TailCount{Count: 1, ChangeCount: 2}})
	m.machine.leader.handleAnnouncement(Gateway{Name: "stale", Tails: TailCount{Count: 2, ChangeCount: 1}})
	m.runUntilIdle()
	require.False(t, m.machine.hotSet.AllMembersLead)
}
