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
	"github.com/kalden/kalden/internal/network/quorum"
)

func TestNewClusterOfAnyShapeNeedsNoMoves(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 13, 14, 20, 31, 100} {
		for rackCount := 1; rackCount <= min(nodeCount, 5); rackCount++ {
			t.Run(fmt.Sprintf("nodes=%d,racks=%d", nodeCount, rackCount), func(t *testing.T) {
				m := newModel(t, makeNodes(nodeCount, rackCount), 1)
				m.runUntilIdle()
				require.Empty(t, m.moveCounts)
				m.requireHealthy(rackCount)
			})
		}
	}
}

func TestRepairWaitsAndCopiesEachLostReplicaOnce(t *testing.T) {
	m := newModel(t, makeNodes(30, 3), 50)
	lostCount := m.executeRead(request{Action: actionListNodes}).Nodes[0].ReplicaCount
	m.nodes[0].isDown = true
	m.runFor(m.machine.settings.ReplaceAfter - 2*m.getStepDuration())
	require.Empty(t, m.moveCounts)
	require.Equal(t, lostCount, m.getSummary().UnderReplicatedRangeCount)

	for m.getSummary().UnderReplicatedRangeCount > m.getSummary().MovingRangeCount {
		m.runStep()
		receiveCounts := make(map[protocol.StoreID]int)
		for _, running := range m.machine.leader.runningMoves.Values() {
			require.Equal(t, reasonRepair, running.reason)
			receiveCounts[running.voters[len(running.voters)-1].Store]++
		}
		for _, receiveCount := range receiveCounts {
			require.LessOrEqual(t, receiveCount, m.machine.settings.MovesPerNode)
		}
	}
	m.runStep()
	require.Equal(t, lostCount, m.copyCount)
	m.requireHealthy(3)
}

func runWithAndWithoutHotSet(t *testing.T, test func(*testing.T, *model)) {
	t.Run("mixed", func(t *testing.T) { test(t, newMixedModel(t, makeNodes(9, 3))) })
	t.Run("hot set", func(t *testing.T) { test(t, newModel(t, makeNodes(18, 3), 1)) })
}

func TestNewLeaderDoesNotMistakeSilenceForFailure(t *testing.T) {
	runWithAndWithoutHotSet(t, testNewLeaderAfterSilence)
}

func testNewLeaderAfterSilence(t *testing.T, m *model) {
	m.runSteps(1)
	// A node of the hot set or of the tail would be replaced at once.
	downIndex := m.listRole(RoleMixed, RoleCold)[0].Store - 1
	m.nodes[downIndex].isDown = true
	// The two leaders together observe the outage for less than ReplaceAfter. The hour without a leader does not count.
	m.runFor(m.machine.settings.ReplaceAfter * 2 / 5)
	m.world.RunFor(time.Hour)
	m.reopenMachine()
	require.True(t, m.executeRead(request{Action: actionGetSummary}).IsRetryRequired)
	m.runFor(m.machine.settings.ReplaceAfter * 2 / 5)
	require.Equal(t, len(m.nodes)-1, m.getSummary().LiveNodeCount)

	// The leader is paused for an hour, and then hears from one node before the others.
	m.world.RunFor(time.Hour)
	m.executeRead(request{Action: actionReport, Node: &m.nodes[(downIndex+1)%2].Node, Report: &report{}})
	require.Equal(t, len(m.nodes)-1, m.getSummary().LiveNodeCount)
	require.Empty(t, m.machine.leader.planStep())
	require.Zero(t, m.moveCounts[reasonRepair])
}

func TestDeathsAndJoinsKeepBalanceAndCopysetLimit(t *testing.T) {
	m := newModel(t, makeNodes(30, 3), 15)
	for range 20 {
		live := slices.DeleteFunc(slices.Clone(m.nodes), func(node *modelNode) bool { return node.isDown })
		dead := live[m.world.GetRandom().IntN(len(live))]
		dead.isDown = true
		m.runUntilIdle()
		m.requireHealthy(3)
		m.addNode(makeNode(len(m.nodes), dead.Rack))
		m.runUntilIdle()
		lowest, highest := m.getExtremes(getDataReplicaCount)
		require.LessOrEqual(t, highest-lowest, 9, "the mean is 90")
		_, copysetCount := m.getExtremes(getMaxCopysetCount)
		require.LessOrEqual(t, copysetCount, maxCopysetCount+1)
	}
}

func TestLostRackIsRestoredInOtherRacksAndMovedBack(t *testing.T) {
	m := newModel(t, makeNodes(12, 3), 20)
	setRackDown := func(isDown bool) {
		for _, node := range m.nodes {
			node.isDown = isDown && node.Rack == "b"
		}
	}
	setRackDown(true)
	m.runFor(2 * m.machine.settings.ReplaceRackAfter)
	require.Empty(t, m.moveCounts)
	m.setRackState("b", StateDecommissioning)
	m.runUntilIdle()
	m.requireHealthy(2)
	m.setRackState("b", StateActive)
	setRackDown(false)
	m.runUntilIdle()
	m.requireHealthy(3)
	lowest, highest := m.getExtremes(getDataReplicaCount)
	require.LessOrEqual(t, highest-lowest, 12, "the mean is 120")
}

func TestSingleNodeGrowsToFullReplication(t *testing.T) {
	m := newModel(t, makeNodes(1, 1), 1)
	for _, node := range makeNodes(5, 3)[1:] {
		m.addNode(node)
		m.runUntilIdle()
	}
	m.requireHealthy(3)
	require.Len(t, m.machine.directory.findRange(keyspace.TableOracle.GetStartKey()).Replicas, quorum.MaxSystemVoterCount)
	require.Len(t, m.machine.directory.findRange(keyspace.TableJournal.GetStartKey()).Replicas, quorum.MinVoterCount)
}

func TestDeadVoterStaysWithoutReplacement(t *testing.T) {
	m := newModel(t, makeNodes(4, 3), 1)
	m.nodes[0].isDown = true
	m.runSteps(int(silenceTimeout / reportInterval))
	m.nodes[3].availableBytes = 1 << 20
	m.runUntilIdle()
	require.Zero(t, m.copyCount, "the only other node is full")
	m.nodes[3].availableBytes = modelDiskBytes / 2
	m.runUntilIdle()
	m.requireHealthy(3)
}

func TestOracleKeepsFiveVotersWhileARangeMayNeedAFence(t *testing.T) {
	m := newModel(t, makeNodes(5, 3), 1)
	listHosts := func() []protocol.Replica {
		return m.machine.directory.findRange(keyspace.TableOracle.GetStartKey()).Replicas
	}
	members := m.machine.directory.findRange(keyspace.TableRequest.GetStartKey()).Replicas
	// The only node of the third rack would stay a voter in any case.
	members = slices.DeleteFunc(slices.Clone(members), func(member protocol.Replica) bool { return m.nodes[member.Store-1].Rack == "c" })
	rebooted, dead := m.nodes[members[0].Store-1], m.nodes[members[1].Store-1]
	rebooted.isDown, dead.isDown = true, true
	m.runFor(2 * m.machine.settings.ReplaceAfter)
	require.Len(t, listHosts(), quorum.MaxSystemVoterCount)

	for range 10 {
		m.executeRead(request{Action: actionReport, Node: &rebooted.Node, Report: &report{IsUntrusted: true}})
		m.runStep()
	}
	require.Len(t, listHosts(), quorum.MaxSystemVoterCount)

	rebooted.isDown = false
	m.runUntilIdle()
	require.Len(t, listHosts(), quorum.MinVoterCount, "every range has a majority")
}

// requireRepairAfterReboot keeps each node of rebooted untrusted while it shares the oracle or placement with dead.
func (m *model) requireRepairAfterReboot(dead *modelNode, rebooted ...*modelNode) {
	isWaiting := func(node *modelNode) bool {
		return slices.ContainsFunc([]keyspace.Table{keyspace.TableOracle, keyspace.TablePlacement}, func(table keyspace.Table) bool {
			return m.isSystemMember(table, node) && m.isSystemMember(table, dead)
		})
	}
	for _, node := range append([]*modelNode{dead}, rebooted...) {
		node.isDown = true
	}
	for endTime := m.world.Now() + 2*m.machine.settings.ReplaceAfter; m.world.Now() < endTime; m.runStep() {
		for _, node := range rebooted {
			if node.isDown = isWaiting(node); node.isDown {
				m.executeRead(request{Action: actionReport, Node: &node.Node, Report: &report{IsUntrusted: true}})
			}
		}
	}
	require.False(m.t, slices.ContainsFunc(rebooted, isWaiting), "dead=%s", dead.Name)
}

func (m *model) isSystemMember(table keyspace.Table, node *modelNode) bool {
	_, isMember := m.machine.directory.findRange(table.GetStartKey()).FindStore(node.Store)
	return isMember
}

func TestUntrustedStoreDoesNotKeepADeadVoterInTheOracle(t *testing.T) {
	m := newModel(t, makeNodes(5, 3), 1)
	m.requireRepairAfterReboot(m.nodes[3], m.nodes[0])
}

func TestUntrustedStoresDoNotBlockEachOthersRepair(t *testing.T) {
	for deadIndex := range 3 {
		var nodes []Node
		for index, rack := range "aaabbc" {
			nodes = append(nodes, makeNode(index, string(rack)))
		}
		m := newModel(t, nodes, 1)
		m.runUntilIdle()
		m.requireRepairAfterReboot(m.nodes[deadIndex], m.nodes[(deadIndex+1)%3], m.nodes[(deadIndex+2)%3])
		for _, table := range []keyspace.Table{keyspace.TableOracle, keyspace.TablePlacement} {
			require.Len(t, m.machine.directory.findRange(table.GetStartKey()).Replicas, quorum.MaxSystemVoterCount)
		}
	}
}

// A new leader of placement restarts ReplaceAfter, and a new one of the oracle can displace that of placement.
func TestShrinkingSystemRangeKeepsItsLeader(t *testing.T) {
	for _, rackCount := range []int{1, 3, 5} {
		for firstIndex := range 4 {
			m := newModel(t, makeNodes(5, rackCount), 1)
			leaders := map[keyspace.Table]*modelNode{keyspace.TablePlacement: m.nodes[firstIndex], keyspace.TableOracle: m.nodes[(firstIndex+1)%4]}
			for table, leader := range leaders {
				descriptor := m.machine.directory.findRange(table.GetStartKey())
				for _, node := range m.nodes {
					node.leaders = slices.DeleteFunc(node.leaders, func(led leaderReport) bool { return led.ID == descriptor.ID })
				}
				leader.leaders = append(leader.leaders, leaderReport{ID: descriptor.ID, StartKey: descriptor.StartKey})
			}
			m.nodes[4].isDown = true
			m.runFor(m.machine.settings.ReplaceAfter * 3 / 2)
			for table, leader := range leaders {
				require.Len(t, m.machine.directory.findRange(table.GetStartKey()).Replicas, quorum.MinVoterCount)
				require.True(t, m.isSystemMember(table, leader), "rackCount=%d table=%v leader=%s", rackCount, table, leader.Name)
			}
		}
	}
}

func TestNearlyFullDiskShedsReplicasUnlessAllAre(t *testing.T) {
	m := newModel(t, makeNodes(9, 3), 10)
	for _, node := range m.nodes {
		node.availableBytes = modelDiskBytes / 25
	}
	m.runUntilIdle()
	require.Empty(t, m.moveCounts)
	for _, node := range m.nodes[1:] {
		node.availableBytes = modelDiskBytes / 2
	}
	getReplicaCount := func() int { return getDataReplicaCount(m.machine.leader.getClusterState().storesByID[1]) }
	before := getReplicaCount()
	m.runSteps(5)
	m.nodes[0].availableBytes = modelDiskBytes / 15
	m.runUntilIdle()
	require.Equal(t, before-m.moveCounts[reasonDiskSpace], getReplicaCount())
	require.Less(t, getReplicaCount(), before)
	m.requireHealthy(3)
}

func TestHotLeadersSpreadOverTheirCopysetAndStay(t *testing.T) {
	const hotCount, load = 6, 10_000
	m := newModel(t, makeNodes(12, 3), 20)
	busiest := m.machine.leader.getClusterState().stores[0]
	set := busiest.copysets[slices.IndexFunc(busiest.copysets, func(set *copysetState) bool { return set.rangeCount >= hotCount })]
	for _, descriptor := range m.machine.directory.listRanges(set.id, hotCount) {
		m.nodes[0].leaders = append(m.nodes[0].leaders, leaderReport{ID: descriptor.ID, StartKey: descriptor.StartKey, Load: load})
	}
	m.runSteps(imbalanceRunCount)
	require.Empty(t, m.moveCounts, "a burst moves nothing")
	m.runUntilIdle()
	_, highestLoad := m.getExtremes(func(store *storeState) int { return int(store.report.Load) })
	require.Equal(t, hotCount*load/quorum.MinVoterCount, highestLoad)
	require.Equal(t, hotCount-hotCount/quorum.MinVoterCount, m.moveCounts[reasonLoad])
	m.requireHealthy(3)
}

func TestRestartedNodeRegainsLeadersUnlessHeld(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	m.nodes[0].leaders, m.nodes[1].leaders = nil, append(m.nodes[1].leaders, m.nodes[0].leaders...)
	m.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionHoldLeaders, Stores: []protocol.StoreID{1, 2, 3}}))
	m.runFor(operatorHoldDuration - time.Minute)
	require.Empty(t, m.moveCounts)
	m.runUntilIdle()
	lowest, highest := m.getExtremes(func(store *storeState) int { return store.report.LeaderCount })
	require.LessOrEqual(t, highest-lowest, 3)
}

func TestNewTailsFillStoresEvenlyWithoutCopies(t *testing.T) {
	m := newModel(t, makeNodes(30, 3), 1)
	tail := m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey())
	for range 600 {
		tail = m.rotateTail(tail)
	}
	require.Equal(t, 600, m.moveCounts[reasonNewTail])
	require.LessOrEqual(t, m.moveCounts[reasonBalance], 600/20)
	lowest, highest := m.getExtremes(getDataReplicaCount)
	require.LessOrEqual(t, highest-lowest, 6)
	_, copysetCount := m.getExtremes(getMaxCopysetCount)
	require.LessOrEqual(t, copysetCount, maxCopysetCount)
	m.requireHealthy(3)
}

func TestLaggingReplicaBlocksStoppingAnother(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	require.Zero(t, m.checkChange(StateDraining, "node-2").Check.BlockingRangeCount)
	require.Contains(t, m.checkChange(StateDraining, "node-9").Error, `"node-9" is not registered`)

	journal := m.machine.directory.findRange(keyspace.TableJournal.GetStartKey())
	m.amendReport(0, func(amended *report) {
		amended.Degraded = []degradedRanges{{Copyset: newCopyset(journal).id, UnhealthyStores: []protocol.StoreID{3}, RangeCount: 1, SampleKey: journal.StartKey}}
	})
	check := m.checkChange(StateDraining, "node-2").Check
	require.Equal(t, 1, check.BlockingRangeCount)
	require.Equal(t, []*protocol.Descriptor{journal}, check.BlockingRanges)
	require.Zero(t, m.checkChange(StateDraining, "node-3").Check.BlockingRangeCount)
	require.Equal(t, 1, m.getSummary().UnderReplicatedRangeCount)
}

func TestNodesOfReturningRackGetTheirOwnTimeout(t *testing.T) {
	m := newModel(t, makeNodes(9, 3), 1)
	m.nodes[0].isDown, m.nodes[3].isDown, m.nodes[6].isDown = true, true, true
	m.runFor(20 * time.Minute)
	m.nodes[0].isDown = false
	m.runFor(4 * time.Minute)
	require.Zero(t, m.copyCount)
	m.nodes[3].isDown = false
	m.runFor(3 * time.Minute)
	require.Positive(t, m.moveCounts[reasonRepair], "the third node has been down for 7 minutes of its rack's uptime")
}

// setLoads sets the load of every leader, and returns the index of the node that leads tail.
func (m *model) setLoads(tail *protocol.Descriptor) (tailIndex int) {
	loads := map[keyspace.Table]float64{keyspace.TableAccount: 15_000, keyspace.TableRequest: 7_000}
	for nodeIndex, node := range m.nodes {
		for index, led := range node.leaders {
			if node.leaders[index].Load = loads[keyspace.GetTable(led.StartKey)]; led.ID == tail.ID {
				node.leaders[index].Load, tailIndex = 50_000, nodeIndex
			}
		}
		slices.SortStableFunc(node.leaders, func(a, b leaderReport) int { return int(b.Load - a.Load) })
	}
	return tailIndex
}

func TestRotatingTailMovesNoOtherRange(t *testing.T) { runWithAndWithoutHotSet(t, testRotatingTail) }

func testRotatingTail(t *testing.T, m *model) {
	tail := m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey())
	const splitCount = 15
	for index := range 2 * splitCount {
		if index == splitCount {
			clear(m.moveCounts)
		}
		leader := m.nodes[m.setLoads(tail)]
		m.runSteps(5 * imbalanceRunCount)
		tail = m.recordSplit(tail, 2)
		leader.leaders = append(leader.leaders, leaderReport{ID: tail.ID, StartKey: tail.StartKey})
		m.machine.leader.newTails = []newTail{{descriptor: tail, leader: leader.Store}}
		m.runSteps(2)
		tail = m.machine.directory.findRange(tail.StartKey)
	}
	require.Equal(t, map[moveReason]int{reasonNewTail: splitCount}, m.moveCounts)
}

// newTailsModel returns three nodes, of which the first leads tailCount equally busy tails.
func newTailsModel(t *testing.T, tailCount int) *model {
	m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
	m.bootstrapCluster(makeNodes(3, 3), BootstrapOptions{TailCount: tailCount}, 1)
	var tails []leaderReport
	for _, node := range m.nodes {
		node.leaders = slices.DeleteFunc(node.leaders, func(led leaderReport) bool {
			if led.Load = 50_000; isEvidenceKey(led.StartKey) {
				tails = append(tails, led)
			}
			return isEvidenceKey(led.StartKey)
		})
	}
	m.nodes[0].leaders = append(tails, m.nodes[0].leaders...)
	return m
}

func TestTailsOfOneStoreAreSpread(t *testing.T) {
	m := newTailsModel(t, 6)
	m.runSteps(imbalanceRunCount - 1)
	require.Zero(t, m.moveCounts[reasonLoad], "a burst moves nothing")
	m.runUntilIdle()
	for _, node := range m.nodes {
		require.Equal(t, 2, countFunc(node.leaders, func(led leaderReport) bool { return isEvidenceKey(led.StartKey) }))
	}
	require.Equal(t, 4, m.moveCounts[reasonLoad])
}

func TestTailsThatSplitTogetherGetDifferentLeaders(t *testing.T) {
	m := newTailsModel(t, 2)
	m.nodes[2].leaders[0].Load = 1000
	require.ElementsMatch(t, []int{1, 2}, []int{m.splitTail(0), m.splitTail(1)})
}

func TestOverloadedStoreLosesTailAndTakesNoLeaders(t *testing.T) {
	runWithAndWithoutHotSet(t, testOverloadedTailLeader)
}

func testOverloadedTailLeader(t *testing.T, m *model) {
	tail := m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey())
	slow := m.nodes[m.setLoads(tail)]
	for _, node := range m.nodes {
		node.loopDelay = m.machine.timing.Apply(4 * minOverloadDelay)
	}
	m.runUntilIdle()
	require.Zero(t, m.moveCounts[reasonOverload], "no store is better than another")

	slow.loopDelay *= 2 * overloadDelayFactor
	m.runSteps(imbalanceRunCount - 1)
	require.Zero(t, m.moveCounts[reasonOverload], "a burst moves nothing")
	m.runSteps(2)
	require.NotSame(t, slow, m.nodes[m.setLoads(tail)])
	m.runUntilIdle()
	hasLoad := func(led leaderReport) bool { return led.Load > 0 }
	require.False(t, slices.ContainsFunc(slow.leaders, hasLoad))

	slow.loopDelay = 0
	m.runFor(m.machine.timing.Apply(overloadAvoidDuration - time.Minute))
	require.False(t, slices.ContainsFunc(slow.leaders, hasLoad))
	m.runFor(m.machine.timing.Apply(2 * time.Minute))
	require.Equal(t, len(m.listRole(RoleMixed)) > 0, slices.ContainsFunc(slow.leaders, hasLoad), "with a hot set, the tail has no reason to return")
}

func TestOverloadedStoreLosesSeveralLeadersAtOnceOnlyIfItsLoadIsLow(t *testing.T) {
	for slowLoad, expectedCount := range map[float64]int{500: 2, 1100: 1} {
		m := newModel(t, makeNodes(3, 3), 1)
		for _, node := range m.nodes {
			load := 1000.0
			if node == m.nodes[0] {
				load = slowLoad
			}
			for index := range node.leaders {
				node.leaders[index].Load = load / float64(len(node.leaders))
			}
		}
		m.nodes[0].loopDelay = m.machine.timing.Apply(2 * minOverloadDelay)
		m.runSteps(imbalanceRunCount + 2)
		require.Equal(t, expectedCount, m.moveCounts[reasonOverload], "slowLoad=%v", slowLoad)
	}
}

// splitTail splits one tail of newTailsModel, and returns the index of the node that gets the new one.
func (m *model) splitTail(tailIndex int) int {
	tail := m.recordSplit(m.machine.directory.findRange(m.nodes[0].leaders[tailIndex].StartKey), 2)
	m.nodes[0].leaders = append(m.nodes[0].leaders, leaderReport{ID: tail.ID, StartKey: tail.StartKey})
	m.machine.leader.newTails = []newTail{{descriptor: tail, leader: m.nodes[0].Store}}
	m.runSteps(2)
	return slices.IndexFunc(m.nodes, func(node *modelNode) bool {
		return slices.ContainsFunc(node.leaders, func(led leaderReport) bool { return led.ID == tail.ID })
	})
}

// The third node is down, so the second is the only other candidate.
func TestNewTailLeavesOnlyForHealthyStore(t *testing.T) {
	setDelay := func(m *model, delay time.Duration, stepCount int) {
		m.nodes[1].loopDelay = m.machine.timing.Apply(delay)
		m.runSteps(stepCount)
	}
	restart := func(m *model, uptime time.Duration) {
		m.nodes[1].isDown = true
		m.runSteps(2 * silentReportLimit)
		m.nodes[1].isDown = false
		setDelay(m, 0, int(uptime/reportInterval))
	}
	for name, test := range map[string]struct {
		prepare       func(*model)
		expectedIndex int
	}{
		"healthy":                      {func(m *model) { restart(m, 2*stableUptime) }, 1},
		"late timers":                  {func(m *model) { setDelay(m, 2*minOverloadDelay, 2) }, 0},
		"slightly late timers":         {func(m *model) { setDelay(m, minSignificantDelay, 2) }, 1},
		"later timers than the leader": {func(m *model) { setDelay(m, minOverloadDelay, 2) }, 0},
		"recent restart":               {func(m *model) { restart(m, stableUptime/3) }, 0},
		"previous overload":            {func(m *model) { setDelay(m, 2*minOverloadDelay, imbalanceRunCount); restart(m, 2*stableUptime) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTailsModel(t, 1)
			m.nodes[2].isDown = true
			m.runSteps(2 * silentReportLimit)
			test.prepare(m)
			require.Equal(t, test.expectedIndex, m.splitTail(0))
		})
	}
}

// The store is always the heaviest, but only during the dip is it worthwhile to move its other leader.
func TestShortDipInLoadMovesNoLeader(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	setLoads := func(node *modelNode, loads ...float64) {
		for index, led := range node.leaders {
			if table := keyspace.GetTable(led.StartKey); len(loads) > 0 && (table == keyspace.TableAccount || table == keyspace.TableRequest) {
				node.leaders[index].Load, loads = loads[0], loads[1:]
			}
		}
	}
	setLoads(m.nodes[0], 10_000, 10_000)
	setLoads(m.nodes[1], 12_000)
	setLoads(m.nodes[2], 12_000)
	m.runUntilIdle()
	clear(m.moveCounts)
	setLoads(m.nodes[1], 1_000)
	m.runSteps(imbalanceRunCount - 1)
	require.Zero(t, m.moveCounts[reasonLoad])
	m.runSteps(5)
	require.Equal(t, 1, m.moveCounts[reasonLoad])
}

func TestLastOverloadedStoreReturnsLeaders(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	m.setLoads(m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey()))
	var totalLoad int
	for _, node := range m.nodes {
		node.loopDelay = m.machine.timing.Apply(2 * minOverloadDelay)
		m.runUntilIdle()
		node.loopDelay = 0
	}
	for _, store := range m.machine.leader.getClusterState().stores {
		totalLoad += int(store.report.Load)
	}
	_, highestLoad := m.getExtremes(func(store *storeState) int { return int(store.report.Load) })
	require.Less(t, highestLoad, totalLoad/2)
}
