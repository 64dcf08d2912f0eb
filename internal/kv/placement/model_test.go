package placement

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// model runs the real state machine, storage and scheduler against modelled nodes. In each step
// every live node reports, the moves of the previous step finish, and the scheduler runs once.
// It is also the multiraft.Host of the state machine.
type model struct {
	multiraft.Host
	t       testing.TB
	world   *simworld.World
	engine  *storage.Engine
	rows    *storage.Range
	machine *stateMachine
	nodes   []*modelNode
	// moveCounts and copyCount count the finished moves and the replicas that they created.
	moveCounts    map[moveReason]int
	copyCount     int
	schedulerTime time.Duration
	stepCount     int
	nextRangeID   protocol.RangeID
	// totalLoad, once it has been positive, is divided among the leaders of the hashed ranges by their weights.
	totalLoad    float64
	hasTotalLoad bool
	// totalUsage is divided among the replicas of the hashed ranges.
	totalUsage usage
	// With copyBytesPerSecond, each node sends and receives that much, divided among its moves, and a move ends
	// in the step in which copiedBytes reaches rangeBytes of its class.
	copyBytesPerSecond float64
	rangeBytes         [classCount]float64
	copiedBytes        map[*move]float64
}

type modelNode struct {
	Node
	isDown         bool
	availableBytes uint64
	loopDelay      time.Duration
	health         health.Status
	// gateway, if set, is announced in each step.
	gateway *Gateway
	// leaders are the ranges that the node leads, if the test models leadership.
	leaders []leaderReport
}

const (
	modelDiskBytes     = 1 << 40
	modelOperationRate = 100_000
)

func (*model) RunOffLoop(task func()) { task() }

func (m *model) GetRows() *storage.Range { return m.rows }
func (m *model) GetTime() time.Duration  { return m.world.Now() }
func (m *model) Propose(operation []byte) {
	require.JSONEq(m.t, "{}", string(m.machine.Apply(operation, nil)))
}

func makeNodes(nodeCount, rackCount int) (nodes []Node) {
	for index := range nodeCount {
		nodes = append(nodes, makeNode(index, string(rune('a'+index%rackCount))))
	}
	return nodes
}

func makeNode(index int, rack string) Node {
	name := fmt.Sprint("node-", index+1)
	return Node{Name: name, Rack: rack, Address: name + ":7400", Store: protocol.StoreID(index + 1)}
}

// openModel returns a model without nodes or ranges, whose settings select three voters.
func openModel(t testing.TB, fileSystem vfs.FS, directory string, timing protocol.Timing) *model {
	logger := slog.New(slog.DiscardHandler)
	engine, err := storage.Open(storage.Options{FS: fileSystem, Directory: directory, CacheBytes: 64 << 20, Logger: logger, Fail: func(err error) { panic(err) }})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	m := &model{t: t, world: simworld.New(1), engine: engine, moveCounts: make(map[moveReason]int), copiedBytes: make(map[*move]float64), nextRangeID: 1 << 20}
	m.rows = engine.OpenRange(keyspace.TablePlacement.GetStartKey(), keyspace.TablePlacement.GetEndKey())
	settings := Settings{HotVoterCount: quorum.MinVoterCount}.applyDefaults()
	m.machine = openStateMachine(&environment{loop: m.world.NewProcess("leader"), logger: logger, timing: timing, settings: settings}, m, nil)
	m.machine.leader = newLeader(m.machine)
	return m
}

// newModel returns a bootstrapped model in which each account and request range has split into
// splitFactor ranges. If that is above 1, all nodes hold them.
func newModel(t testing.TB, nodes []Node, splitFactor int) *model {
	m := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{Scale: 30})
	if splitFactor > 1 {
		m.machine.settings.MinHotCopysets = len(nodes)
	}
	m.bootstrapCluster(nodes, BootstrapOptions{MinHotCopysets: m.machine.settings.MinHotCopysets}, splitFactor)
	return m
}

func (m *model) bootstrapCluster(nodes []Node, options BootstrapOptions, splitFactor int) {
	options.HotVoterCount = m.machine.settings.HotVoterCount
	manifests, err := PlanBootstrap(nodes, options, m.world.GetRandom())
	require.NoError(m.t, err)
	for index, manifest := range manifests {
		node := m.addNode(nodes[index])
		for _, descriptor := range manifest.Descriptors {
			table := keyspace.GetTable(descriptor.StartKey)
			switch {
			case descriptor.Replicas[0].Store != manifest.Store:
			case splitFactor > 1 && (table == keyspace.TableAccount || table == keyspace.TableRequest):
				m.recordSplit(descriptor, splitFactor)
			default:
				m.machine.directory.recordDescriptor(descriptor)
				node.leaders = append(node.leaders, leaderReport{ID: descriptor.ID, StartKey: descriptor.StartKey})
			}
		}
		if splitFactor > 1 {
			node.leaders = nil
		}
		m.flushIfFull()
	}
	m.runSteps(int(stableUptime/reportInterval) + 1)
}

// recordSplit records descriptor as count ranges, and returns the last. Full evidence ranges become final.
func (m *model) recordSplit(descriptor *protocol.Descriptor, count int) (last *protocol.Descriptor) {
	for index, startKey := 1, descriptor.StartKey; index <= count; index++ {
		part := *descriptor
		part.StartKey, part.Generation = startKey, descriptor.Generation+1
		if index > 1 {
			m.nextRangeID++
			part.ID = m.nextRangeID
		}
		if index < count {
			part.EndKey = fmt.Appendf(slices.Concat(descriptor.StartKey, []byte{0, 0})[:3], "%08x", m.nextRangeID+1)
			part.IsFinal = isEvidenceKey(startKey)
		}
		m.machine.directory.recordDescriptor(&part)
		startKey, last = part.EndKey, &part
	}
	return last
}

func (m *model) addNode(node Node) *modelNode {
	m.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionRegister, Node: &node}))
	m.nodes = append(m.nodes, &modelNode{Node: node, availableBytes: modelDiskBytes / 2})
	return m.nodes[len(m.nodes)-1]
}

func (m *model) flushIfFull() {
	if m.rows.GetBufferedBytes() > 16<<20 {
		m.flushRows()
	}
}

func (m *model) flushRows() {
	flush := m.engine.BeginFlush([]*storage.Range{m.rows}, nil)
	require.NoError(m.t, flush.Write())
	flush.Finish()
}

// reopenMachine restarts the state machine from its saved rows and elects it.
func (m *model) reopenMachine() {
	state := m.machine.Save()
	m.flushRows()
	m.rows.Close()
	m.rows = m.engine.OpenRange(keyspace.TablePlacement.GetStartKey(), keyspace.TablePlacement.GetEndKey())
	m.machine = openStateMachine(m.machine.environment, m, state)
	m.machine.leader = newLeader(m.machine)
}

func (m *model) executeRead(operation request) (result response) {
	operation.Version = formatVersion
	require.NoError(m.t, json.Unmarshal(m.machine.Read(protocol.EncodeJSON(operation), nil, multiraft.ReadTicket{}), &result))
	return result
}

func (m *model) getStepDuration() time.Duration { return m.machine.timing.Apply(reportInterval) }

// runStep reports whether the scheduler started a move.
func (m *model) runStep() bool {
	leader := m.machine.leader
	m.world.RunFor(m.getStepDuration())
	for _, running := range m.advanceMoves() {
		m.applyMove(running)
		leader.finishMove(running)
	}
	m.partitionRanges()
	m.flushIfFull()
	state := leader.getClusterState()
	for _, node := range m.nodes {
		if node.gateway != nil {
			leader.handleAnnouncement(*node.gateway)
		}
		if !node.isDown {
			m.divideLoad(node)
			nodeReport := &report{LeaderCount: len(node.leaders), Leaders: slices.Clone(node.leaders), AvailableBytes: node.availableBytes, TotalBytes: modelDiskBytes, LoopDelay: node.loopDelay}
			nodeReport.VoterCount, nodeReport.Health = state.storesByID[node.Store].voterCount, node.health
			for _, led := range node.leaders {
				nodeReport.Load += led.Load
			}
			nodeReport.Usage.Load = nodeReport.Load / modelOperationRate
			for _, set := range state.storesByID[node.Store].copysets {
				share := float64(set.weight) / totalWeight / quorum.MinVoterCount
				nodeReport.Usage.Disk += share * m.totalUsage.Disk
				nodeReport.Usage.Memory += share * m.totalUsage.Memory
				nodeReport.Usage.HasUncachedAccounts = m.totalUsage.HasUncachedAccounts
				nodeReport.Usage.Reads += share * m.totalUsage.Reads
			}
			if _, err := leader.handleReport(node.Node, nodeReport, nil); err != nil {
				m.t.Fatal(err)
			}
		}
	}
	startTime := time.Now()
	moves := leader.planStep()
	m.schedulerTime, m.stepCount = m.schedulerTime+time.Since(startTime), m.stepCount+1
	return len(moves)+len(m.copiedBytes) > 0
}

// advanceMoves returns the moves that end in this step.
func (m *model) advanceMoves() []*move {
	moves := m.machine.leader.runningMoves.Values()
	if m.copyBytesPerSecond == 0 {
		clear(m.copiedBytes)
		return moves
	}
	participants, moveCounts := make(map[*move][]protocol.StoreID), make(map[protocol.StoreID]int)
	for _, running := range moves {
		holders := slices.DeleteFunc(slices.Clone(running.descriptor.Replicas), func(member protocol.Replica) bool { return m.nodes[member.Store-1].isDown })
		leader := holders[int(running.descriptor.ID)%len(holders)].Store
		for _, voter := range running.voters {
			if _, isMember := running.descriptor.FindStore(voter.Store); !isMember {
				participants[running] = append(participants[running], leader, voter.Store)
				moveCounts[leader]++
				moveCounts[voter.Store]++
			}
		}
	}
	return slices.DeleteFunc(moves, func(running *move) bool {
		moveCount := 0
		for _, store := range participants[running] {
			moveCount = max(moveCount, moveCounts[store])
		}
		m.copiedBytes[running] += m.copyBytesPerSecond * m.getStepDuration().Seconds() / float64(moveCount)
		if m.copiedBytes[running] < m.rangeBytes[getRangeClass(running.descriptor)] {
			return true
		}
		delete(m.copiedBytes, running)
		return false
	})
}

// partitionRanges applies the weight limits to the ranges whose leaders the test models.
func (m *model) partitionRanges() {
	limits := m.machine.leader.weightLimits
	if limits == (weightLimits{}) {
		return
	}
	for _, node := range m.nodes {
		for _, led := range node.leaders {
			left := *m.machine.directory.findRange(led.StartKey)
			if _, isMoving := m.machine.leader.runningMoves.Get(led.ID); isMoving {
				continue
			}
			for _, key := range limits.listPartitionKeys(&left) {
				m.nextRangeID, left.Generation = m.nextRangeID+1, left.Generation+1
				right := left
				right.ID, right.StartKey, left.EndKey = m.nextRangeID, key, key
				m.machine.directory.recordDescriptor(new(left))
				m.machine.directory.recordDescriptor(&right)
				node.leaders = append(node.leaders, leaderReport{ID: right.ID, StartKey: key})
			}
		}
	}
}

func (m *model) divideLoad(node *modelNode) {
	if m.hasTotalLoad = m.hasTotalLoad || m.totalLoad > 0; m.hasTotalLoad {
		for index, led := range node.leaders {
			node.leaders[index].Load = m.totalLoad * float64(getRangeWeight(m.machine.directory.findRange(led.StartKey))) / totalWeight
		}
	}
}

// rotateTail splits tail, and returns the new one after its move.
func (m *model) rotateTail(tail *protocol.Descriptor) *protocol.Descriptor {
	tail = m.recordSplit(tail, 2)
	m.machine.leader.newTails = []newTail{{descriptor: tail, leader: tail.Replicas[0].Store}}
	m.runSteps(2)
	return m.machine.directory.findRange(tail.StartKey)
}

func (m *model) applyMove(running *move) {
	m.moveCounts[running.reason]++
	newLeader := running.newLeader.Store
	if len(running.voters) > 0 {
		next := *running.descriptor
		next.Generation, next.Replicas = next.Generation+1, nil
		for _, voter := range running.voters {
			if _, isMember := running.descriptor.FindStore(voter.Store); !isMember {
				m.copyCount++
			}
			next.Replicas = append(next.Replicas, protocol.Replica{Location: voter})
		}
		m.machine.directory.recordDescriptor(&next)
	}
	for _, member := range running.descriptor.Replicas {
		node := m.nodes[member.Store-1]
		index := slices.IndexFunc(node.leaders, func(led leaderReport) bool { return led.ID == running.descriptor.ID })
		if index < 0 {
			continue
		}
		if newLeader == 0 && !slices.Contains(running.voters, member.Location) {
			newLeader = running.voters[0].Store
		}
		if led := node.leaders[index]; newLeader != 0 {
			node.leaders = slices.Delete(node.leaders, index, index+1)
			m.nodes[newLeader-1].leaders = append(m.nodes[newLeader-1].leaders, led)
		}
		return
	}
}

func (m *model) runSteps(count int) {
	for range count {
		m.runStep()
	}
}

func (m *model) runFor(duration time.Duration) { m.runSteps(int(duration / m.getStepDuration())) }

// runUntilIdle steps until no move has started for longer than any timeout of a single node.
func (m *model) runUntilIdle() {
	const idleStepCount, maxStepCount = 100, 20_000
	for stepCount, idleCount := 0, 0; idleCount < idleStepCount; stepCount++ {
		if idleCount++; m.runStep() {
			idleCount = 0
		}
		if stepCount == maxStepCount {
			m.t.Fatalf("the scheduler is still moving ranges after %d steps: %v", stepCount, m.moveCounts)
		}
	}
}

// amendReport repeats the last report of a node with a change.
func (m *model) amendReport(nodeIndex int, amend func(*report)) {
	node := m.nodes[nodeIndex].Node
	amended := *m.machine.leader.observations[node.Store].report
	amend(&amended)
	m.executeRead(request{Action: actionReport, Node: &node, Report: &amended})
}

func (m *model) checkChange(state NodeState, names ...string) response {
	return m.executeRead(request{Action: actionCheckNodeChange, Change: &NodeChange{Names: names, State: state}})
}

func (m *model) getSummary() *Summary {
	return m.executeRead(request{Action: actionGetSummary}).Summary
}

// getExtremes returns the lowest and highest value among the live stores outside the hot set.
func (m *model) getExtremes(getValue func(*storeState) int) (lowest, highest int) {
	var values []int
	for _, store := range m.machine.leader.getClusterState().stores {
		if store.isLive && store.hotCopyset == nil {
			values = append(values, getValue(store))
		}
	}
	return slices.Min(values), slices.Max(values)
}

func getDataReplicaCount(store *storeState) int {
	return store.replicaCounts[classHashed] + store.replicaCounts[classTail] + store.countColdReplicas()
}

func getMaxCopysetCount(store *storeState) int {
	return max(store.getCopysetCount(classHashed), store.getCopysetCount(classCold), store.getCopysetCount(classFinal), store.getCopysetCount(classArchive))
}

// requireHealthy checks that every range has all voters, on live stores in rackCount racks.
func (m *model) requireHealthy(rackCount int) {
	m.t.Helper()
	summary := m.getSummary()
	expectedCount := 0
	if rackCount == 2 && summary.NodeCount >= quorum.MinVoterCount {
		expectedCount = summary.RangeCount
	}
	require.Zero(m.t, summary.UnavailableRangeCount, "%+v", summary)
	require.Equal(m.t, expectedCount, summary.UnderReplicatedRangeCount, "%+v", summary)
	require.Equal(m.t, expectedCount, summary.RackDependentRangeCount, "%+v", summary)
	for _, set := range m.machine.leader.getClusterState().copysets {
		racks := make(map[string]bool)
		for _, store := range set.stores {
			racks[store.Rack] = true
		}
		require.Len(m.t, racks, min(rackCount, len(set.stores)))
	}
}
