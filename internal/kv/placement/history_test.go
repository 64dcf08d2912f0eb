package placement

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

const (
	// archiveFraction is the part of the stored bytes that is not evidence.
	archiveFraction = 0.27
	// tailsPerNode tails are placed for each cold node. Each stands for a run of full evidence ranges.
	tailsPerNode     = 8
	hashedRangeBytes = 2 << 30
)

func (m *model) listLiveRole(role NodeRole) []*modelNode {
	return slices.DeleteFunc(m.listRole(role), func(node *modelNode) bool { return node.isDown })
}

// splitRange records the two sides of descriptor.
func (m *model) splitRange(descriptor *protocol.Descriptor, key []byte) {
	left := *descriptor
	left.Generation++
	right := new(left)
	m.nextRangeID++
	left.EndKey, right.StartKey, right.ID = key, key, m.nextRangeID
	m.machine.directory.recordDescriptor(&left)
	m.machine.directory.recordDescriptor(right)
	m.flushIfFull()
}

// growHistory rotates the tail and doubles the archive until each cold node stores nodeBytes.
func (m *model) growHistory(nodeBytes float64) {
	coldCount := len(m.listRole(RoleCold, RoleTail))
	totalBytes := nodeBytes * float64(coldCount) / quorum.MinVoterCount
	doublingCount := int(math.Ceil(math.Log2(archiveFraction * totalBytes / defaultMaxRangeBytes)))
	m.rangeBytes[classHashed], m.rangeBytes[classFinal] = hashedRangeBytes, defaultMaxRangeBytes
	m.rangeBytes[classArchive] = archiveFraction * totalBytes / math.Exp2(float64(doublingCount))

	tail := m.machine.directory.findRange(keyspace.TableEvidence.GetStartKey())
	for range tailsPerNode * coldCount {
		runLength := (1 - archiveFraction) * totalBytes / defaultMaxRangeBytes / float64(tailsPerNode*coldCount)
		tail = m.rotateTail(m.recordSplit(tail, int(math.Round(max(1, runLength-1)))))
	}
	m.splitRange(m.machine.directory.findRange(keyspace.GetArchiveStartKey()), keyspace.GetArchiveStartKey())
	for doubling := range doublingCount {
		for index := range uint64(1) << doubling {
			key := binary.BigEndian.AppendUint64(keyspace.GetArchiveStartKey(), (2*index+1)<<(63-doubling))
			m.splitRange(m.machine.directory.findRange(key), key)
		}
		m.runUntilIdle()
	}
}

// measureRepair returns the time from the death of a node until every range has three copies.
func (m *model) measureRepair(dead *modelNode, copyBytesPerSecond float64) time.Duration {
	startTime := m.world.Now()
	dead.isDown, m.copyBytesPerSecond = true, copyBytesPerSecond
	for m.runSteps(10); m.getSummary().UnderReplicatedRangeCount > 0; {
		m.runSteps(5)
	}
	m.copyBytesPerSecond = 0
	return m.world.Now() - startTime
}

func (m *model) countReplicas(node *modelNode, class rangeClass) int {
	return m.machine.leader.getClusterState().storesByID[node.Store].replicaCounts[class]
}

func TestArchiveSpreadsEvenlyOutsideTheHotSet(t *testing.T) {
	m := newModel(t, makeNodes(30, 3), 1)
	m.growHistory(300e9)
	m.requireHotSet(3, 9)
	lowest, highest := m.getExtremes(func(store *storeState) int { return store.replicaCounts[classArchive] })
	require.Greater(t, lowest, 60)
	require.LessOrEqual(t, highest-lowest, 2*minReplicaTolerance)
}

func TestHotSetDoesNotWaitForColdRepair(t *testing.T) {
	m := newModel(t, makeNodes(60, 3), 1)
	m.growHistory(20e9)
	// No cold move ever ends, and they use every node's capacity for moves.
	m.copyBytesPerSecond, m.rangeBytes[classHashed] = 1, 1
	for _, node := range m.listRole(RoleCold) {
		node.isDown = node.Rack == "a" && node.Store%9 != 1
	}
	m.runFor(2 * m.machine.settings.ReplaceAfter)
	dead := slices.DeleteFunc(m.listRole(RoleHotLeader), func(node *modelNode) bool { return node.Rack != "a" })[0]
	dead.isDown = true
	m.runSteps(60)
	require.Zero(t, m.countReplicas(dead, classHashed))
	require.NotEmpty(t, m.copiedBytes, "the cold repair still runs")
}

func TestSizeLimits(t *testing.T) {
	newStatus := func(table keyspace.Table, unhealthy ...protocol.ReplicaID) *protocol.RangeStatus {
		return &protocol.RangeStatus{Route: protocol.Route{Descriptor: &protocol.Descriptor{StartKey: table.GetStartKey(), EndKey: table.GetEndKey()}}, UnhealthyReplicas: unhealthy}
	}
	defaults, configured := Settings{}.applyDefaults(), Settings{MaxRangeBytes: 1 << 20}.applyDefaults()
	for expected, status := range map[uint64]*protocol.RangeStatus{
		4 << 30: newStatus(keyspace.TableRequest, 2), 2 << 30: newStatus(keyspace.TableEvidence), 256 << 20: newStatus(keyspace.TableEvidence, 2),
	} {
		require.Equal(t, expected, defaults.getSizeLimit(status))
		require.Equal(t, uint64(1<<20), configured.getSizeLimit(status))
	}
}

func TestRangeWithFewOperationsIsCheckedBesideBusyOnes(t *testing.T) {
	a := NewAgent(AgentOptions{})
	for rangeID := range protocol.RangeID(3 * scanPeriod) {
		a.ranges.grown.Set(rangeID, &localRange{nextSizeCheckTick: 1})
	}
	due, _ := a.ranges.grown.Get(2*scanPeriod + 1)
	due.nextSizeCheckTick = 0
	require.Equal(t, []*localRange{nil, nil, due}, []*localRange{a.findGrownRange(), a.findGrownRange(), a.findGrownRange()})
}
