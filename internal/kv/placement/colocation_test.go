package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/network/versions"
)

// newColocatedModel returns a cluster of six voters that was planned for a gateway beside each of its first gatewayCount nodes.
// None of those has started.
func newColocatedModel(t *testing.T, nodeCount, gatewayCount, minHotCopysets int) *model {
	m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
	m.machine.settings.HotVoterCount, m.machine.settings.MinHotCopysets = quorum.MaxVoterCount, minHotCopysets
	m.machine = openStateMachine(m.machine.environment, m, encodeState(0, versions.Latest, gatewayCount > 0))
	m.machine.leader = newLeader(m.machine)
	nodes, options := makeNodes(nodeCount, 3), BootstrapOptions{MinHotCopysets: minHotCopysets}
	for _, node := range nodes[:gatewayCount] {
		options.ColocatedNodes = append(options.ColocatedNodes, node.Name)
	}
	m.bootstrapCluster(nodes, options, 1)
	m.totalLoad = modelOperationRate
	return m
}

func (m *model) startGateways(nodes ...*modelNode) {
	for _, node := range nodes {
		node.gateway = &Gateway{Name: "gateway-" + node.Name, Node: node.Name, StartTime: 1}
		process := &Process{Name: node.gateway.Name, IsGateway: true, Node: node.Name, Version: versions.Latest}
		m.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionDescribeProcess, Process: processChange{Name: process.Name, Process: process}}))
	}
}

// countLeaders returns the ranges of tables that each node leads, by its name.
func (m *model) countLeaders(tables ...keyspace.Table) map[string]int {
	counts := make(map[string]int)
	for _, node := range m.nodes {
		for _, led := range node.leaders {
			if slices.Contains(tables, keyspace.GetTable(led.StartKey)) {
				counts[node.Name]++
			}
		}
	}
	return counts
}

// requireColocatedLeader returns the only node that leads accounts, requests or the oracle.
func (m *model) requireColocatedLeader() *modelNode {
	m.t.Helper()
	leaders := m.listRole(RoleHotLeader)
	require.Len(m.t, leaders, 1)
	require.NotNil(m.t, leaders[0].gateway)
	require.Equal(m.t, map[string]int{leaders[0].Name: 13}, m.countLeaders(keyspace.TableAccount, keyspace.TableRequest, keyspace.TableOracle))
	return leaders[0]
}

func TestNewColocatedClusterMovesNothingWhileItsGatewaysStart(t *testing.T) {
	for _, nodeCount := range []int{6, 7, 9, 12, 27} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			m := newColocatedModel(t, nodeCount, 2, 0)
			m.runFor(2 * m.machine.timing.Apply(colocationTimeout))
			m.startGateways(m.nodes[:2]...)
			m.runUntilIdle()
			require.Equal(t, map[string]int{m.requireColocatedLeader().Name: 1}, m.countLeaders(keyspace.TableEvidence))
			require.Empty(t, m.moveCounts)
			require.Len(t, m.machine.hotSet.Copysets, 1)
			tail := m.rotateTail(m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey()))
			_, isLeaderAVoter := tail.FindStore(m.requireColocatedLeader().Store)
			require.True(t, isLeaderAVoter)
			require.Equal(t, nodeCount > quorum.MaxVoterCount, len(m.listRole(RoleCold)) > 0, "a node is outside the hot set and the tail")
			m.requireHealthy(3)
		})
	}
}

func TestColocatedLeadersFollowTheDemand(t *testing.T) {
	m := newColocatedModel(t, 27, 9, 3)
	m.startGateways(m.nodes[:9]...)
	for _, test := range []struct {
		reads                                  float64
		accountLeaderCount, requestLeaderCount int
	}{{1, 3, 3}, {4.5, 9, 9}, {10, 18, 9}, {0.5, 3, 3}} {
		m.totalUsage.Reads = 3 * test.reads / 2 // The model divides it among three voters.
		m.runFor(3 * m.machine.timing.Apply(leaderShrinkAfter))
		require.Len(t, m.countLeaders(keyspace.TableAccount), test.accountLeaderCount, "reads=%g", test.reads)
		require.Len(t, m.countLeaders(keyspace.TableRequest), test.requestLeaderCount, "reads=%g", test.reads)
		for _, node := range m.nodes[9:] {
			require.Zero(t, m.countLeaders(keyspace.TableRequest, keyspace.TableOracle)[node.Name], "reads=%g", test.reads)
		}
		clear(m.moveCounts)
		m.runFor(m.machine.timing.Apply(time.Minute))
		require.Empty(t, m.moveCounts, "reads=%g", test.reads)
	}
	require.Zero(t, m.copyCount)
}

func TestColocatedHotSetGrowsWithTheLoadButNotWithTheTails(t *testing.T) {
	m := newColocatedModel(t, 27, 9, 0)
	m.startGateways(m.nodes[:9]...)
	m.nodes[0].gateway.Tails = TailCount{Count: 15, ChangeCount: 1}
	m.runUntilIdle()
	require.Len(t, m.machine.hotSet.Copysets, 1)
	m.requireColocatedLeader()

	m.totalLoad = 30 * modelOperationRate
	m.runUntilIdle()
	require.Len(t, m.machine.hotSet.Copysets, 3)
	require.False(t, m.machine.hotSet.SpansCluster)
	m.requireHealthy(3)
}

func TestLeadersLeaveAFailedGatewayOnceAndNotAFlappingOne(t *testing.T) {
	m := newColocatedModel(t, 6, 3, 0)
	m.startGateways(m.nodes[:3]...)
	m.runUntilIdle()
	first := m.requireColocatedLeader()
	for index := range 40 {
		first.gateway.Problem = []string{"its CPU is starved", ""}[index%2]
		m.runFor(m.machine.timing.Apply(3 * time.Second))
	}
	require.Empty(t, m.moveCounts)

	failed := first.gateway
	first.gateway = nil
	m.runUntilIdle()
	second := m.requireColocatedLeader()
	first.gateway = failed
	clear(m.moveCounts)
	m.runUntilIdle()
	require.Same(t, second, m.requireColocatedLeader())
	require.Empty(t, m.moveCounts)
}

func TestHotLeaderOnProbationKeepsItsRanges(t *testing.T) {
	m := newColocatedModel(t, 18, 0, 0)
	m.runUntilIdle()
	leaders := m.listRole(RoleHotLeader)
	clear(m.moveCounts)
	leaders[0].health = health.Status{Severity: health.SeverityProbation}
	m.runUntilIdle()
	require.Equal(t, leaders, m.listRole(RoleHotLeader))
	require.Empty(t, m.moveCounts)
}

func TestRunningClusterAdoptsAndLeavesTheColocatedLayout(t *testing.T) {
	m := newColocatedModel(t, 9, 0, 0)
	m.runUntilIdle()
	standbys := m.listRole(RoleCold, RoleTail)
	m.startGateways(standbys...)
	m.runFor(m.machine.timing.Apply(rejoinUptime))
	m.runUntilIdle()
	m.requireColocatedLeader()
	require.Equal(t, 2, countFunc(m.listRole(RoleHotLeader, RoleHotFollower), func(node *modelNode) bool { return node.gateway != nil }))
	m.requireHealthy(3)

	for _, node := range standbys {
		entry, _ := m.machine.processes.entries.Get(node.gateway.Name)
		entry.Node, node.gateway.Node = "", ""
		m.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionDescribeProcess, Revision: entry.Revision, Process: processChange{Name: entry.Name, Process: &entry.Process}}))
	}
	m.runFor(2 * m.machine.timing.Apply(colocationTimeout))
	require.Zero(t, m.machine.hotSet.LeaderCount)
}

func TestSharedTailIsNeverCopied(t *testing.T) {
	m := newColocatedModel(t, 12, 3, 0)
	m.startGateways(m.nodes[:3]...)
	m.runUntilIdle()
	former := *m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey())
	tail := former
	former.Generation, former.EndKey = former.Generation+1, keyspace.AppendEvidenceKey(nil, 0, 7)
	tail.ID, tail.Generation, tail.StartKey = m.nextRangeID+1, former.Generation, former.EndKey
	m.machine.directory.recordDescriptor(new(former))
	m.machine.directory.recordDescriptor(&tail)
	m.runUntilIdle()
	former.Generation, former.IsFinal = former.Generation+1, true
	m.machine.directory.recordDescriptor(&former)
	m.runUntilIdle()
	require.Len(t, m.machine.directory.findRange(former.StartKey).Replicas, quorum.MinVoterCount)
	require.Zero(t, m.copyCount)
}

func TestStepInTheLoadAddsColocatedLeadersAtOnce(t *testing.T) {
	m := newColocatedModel(t, 6, 3, 0)
	m.startGateways(m.nodes[:3]...)
	m.runUntilIdle()
	m.totalLoad = 4.5 * modelOperationRate
	m.runFor(m.machine.timing.Apply(time.Second))
	require.Equal(t, map[string]int{"node-1": 2, "node-2": 2, "node-3": 2}, m.countLeaders(keyspace.TableRequest))
	require.Zero(t, m.machine.leader.weightLimits)
}
