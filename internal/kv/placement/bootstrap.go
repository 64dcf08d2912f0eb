package placement

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

const (
	maxRangesPerTable = 1 << 16
	// minDefaultRangeCount lets a very small cluster apply ranges on several cores.
	minDefaultRangeCount = 4
	// restoredRangesPerCopyset bounds the data of a hot copyset in a cluster that starts with rows, whose disks are unknown.
	restoredRangesPerCopyset = 256
)

// BootstrapOptions shapes the initial ranges. A zero field selects its default.
type BootstrapOptions struct {
	// TailCount is the number of evidence tails, up to 256. Default: 1.
	TailCount int
	// RangesPerTable is the number of account ranges and of request ranges, up to 65,536. More
	// ranges mean smaller batches. Default: the lowest multiple of the number of nodes that
	// hold them that is at least 4.
	RangesPerTable int
	// MinHotCopysets and HotVoterCount are those of Settings.
	MinHotCopysets, HotVoterCount int
	// ColocatedNodes names the nodes that share their machine with a gateway.
	ColocatedNodes []string
	// SplitKeys are further range boundaries, for a cluster that starts with rows.
	SplitKeys [][]byte
}

// PlanBootstrap returns the manifest of each node of a new cluster, in the order of nodes. The cluster starts at versions.Latest.
func PlanBootstrap(nodes []Node, options BootstrapOptions, random *rand.Rand) ([]multiraft.Manifest, error) {
	if err := validateNodes(nodes); err != nil {
		return nil, err
	}
	tailCount := cmp.Or(options.TailCount, 1)
	if tailCount < 1 || tailCount > keyspace.MaxTailCount {
		return nil, fmt.Errorf("tail count %d must be from 1 to %d", tailCount, keyspace.MaxTailCount)
	}
	plan := bootstrapPlan{random: random, hotVoterCount: quorum.MinVoterCount, splitKeys: options.SplitKeys, machineCounts: make(map[string]int)}
	manifests := make([]multiraft.Manifest, len(nodes))
	rackSizes := make(quorum.RackSizes)
	for index, node := range nodes {
		rackSizes[node.Rack]++
		manifests[index].Store = node.Store
		plan.nodes = append(plan.nodes, &bootstrapNode{Node: node, machine: node.getMachine(), manifest: &manifests[index], hasGateway: slices.Contains(options.ColocatedNodes, node.Name)})
	}
	systemVoterCount := rackSizes.GetSystemVoterCount()
	if options.HotVoterCount != quorum.MinVoterCount && rackSizes.AllowsMaxVoterCount() {
		plan.hotVoterCount, systemVoterCount = quorum.MaxVoterCount, quorum.MaxVoterCount
	}
	capacity := hotCapacity{rackSizes: rackSizes, voterCount: plan.hotVoterCount}
	hashedSplitKeys := slices.DeleteFunc(slices.Clone(options.SplitKeys), func(key []byte) bool { return !slices.Contains(hashedTables, keyspace.GetTable(key)) })
	hotCount := max(capacity.getMinCopysetCount(options.MinHotCopysets, tailCount), len(hashedSplitKeys)/restoredRangesPerCopyset)
	hotNodes, coldNodes := plan.nodes, plan.nodes
	plan.isColocated = slices.ContainsFunc(plan.nodes, (*bootstrapNode).isColocated) && capacity.getColocatedCopysetLimit() > 0
	if plan.isColocated {
		hotCount = min(max(1, options.MinHotCopysets, len(hashedSplitKeys)/restoredRangesPerCopyset), capacity.getColocatedCopysetLimit())
	}
	if plan.isColocated || capacity.canFormHotSet(hotCount) {
		hotNodes, coldNodes = plan.drawHotCopysets(hotCount)
		if plan.isColocated && 2*len(hotNodes) > len(nodes) {
			coldNodes = plan.nodes
		}
		plan.hasSingleLeaders = tailCount == 1 || plan.isColocated
		plan.sharesTail = plan.isColocated && hotCount == 1 && plan.hotVoterCount == quorum.MaxVoterCount
		for _, node := range hotNodes {
			node.isHot = true
		}
	} else if spanningCount := capacity.getSpanningCopysetCount(); spanningCount > 0 && !capacity.canFormHotSet(countCopysetsForTails(tailCount)) {
		hotNodes, _ = plan.drawHotCopysets(spanningCount)
		plan.spansCluster = true
	}
	rangeCount := cmp.Or(options.RangesPerTable, divideRoundingUp(minDefaultRangeCount, len(hotNodes))*len(hotNodes))
	if rangeCount < 1 || rangeCount > maxRangesPerTable {
		return nil, fmt.Errorf("ranges per table %d must be from 1 to %d", rangeCount, maxRangesPerTable)
	}
	if plan.isColocated {
		for _, members := range plan.hotCopysets {
			members[0].isColocatedLeader = true
		}
	}
	plan.addSystemRange(keyspace.TablePlacement, systemVoterCount, coldNodes)
	for _, members := range plan.hotCopysets {
		members[0].leaderCount++ // Without colocated gateways, the oracle's leader is another member.
	}
	if plan.isColocated && systemVoterCount == plan.hotVoterCount {
		hotNodes = plan.hotCopysets[0]
	}
	plan.addSystemRange(keyspace.TableOracle, systemVoterCount, hotNodes)
	for _, node := range slices.Concat(plan.hotCopysets...) {
		node.leaderCount = 0
	}
	plan.historyCopysets = plan.drawDataCopysets(min(quorum.MinVoterCount, len(coldNodes)), coldNodes)
	if plan.mutableCopysets = plan.historyCopysets; plan.hotVoterCount == quorum.MaxVoterCount {
		plan.mutableCopysets = plan.drawDataCopysets(plan.hotVoterCount, coldNodes)
	}
	for _, table := range hashedTables {
		plan.addTable(table, rangeCount, func(index int) []byte {
			return binary.BigEndian.AppendUint16(nil, uint16(index*maxRangesPerTable/rangeCount))
		})
	}
	plan.addTable(keyspace.TableEvidence, tailCount, func(index int) []byte { return []byte{byte(index)} })
	plan.addTable(keyspace.TableJournal, 1, nil)
	return manifests, nil
}

func validateNodes(nodes []Node) error {
	if len(nodes) == 0 {
		return errors.New("a cluster needs at least one node")
	}
	seenFields := make(map[string]bool)
	for _, node := range nodes {
		if node.Name == "" || node.Address == "" || node.Store == 0 {
			return fmt.Errorf("node name=%q address=%q store=%d: all three are required", node.Name, node.Address, node.Store)
		}
		for _, field := range []string{"name " + node.Name, "address " + node.Address, fmt.Sprint("store ", node.Store)} {
			if seenFields[field] {
				return fmt.Errorf("two nodes have the %s", field)
			}
			seenFields[field] = true
		}
	}
	return nil
}

type bootstrapNode struct {
	Node
	manifest     *multiraft.Manifest
	copysetCount int
	leaderCount  int
	machine      string
	// isExcluded makes the node the last choice in its rack.
	isExcluded bool
	// isHot is set for a member of a hot set that does not span the cluster.
	isHot bool
	// isColocatedLeader is set for the first member of a hot copyset, if some nodes have a gateway.
	hasGateway, isColocatedLeader bool
}

func (n *bootstrapNode) isColocated() bool { return n.hasGateway }

type bootstrapPlan struct {
	random        *rand.Rand
	hotVoterCount int
	nodes         []*bootstrapNode
	// hotCopysets, if there are any, take the hashed ranges in turn.
	hotCopysets [][]*bootstrapNode
	// historyCopysets take the archive and full evidence ranges, and mutableCopysets all others. With three voters they are the same.
	historyCopysets, mutableCopysets *copysetCycle
	// hasSingleLeaders gives all hashed ranges of a hot copyset to its first member.
	hasSingleLeaders bool
	// spansCluster gives the tails to hotCopysets too.
	spansCluster bool
	// isColocated selects the layout for colocated gateways. sharesTail makes the leader of its only copyset lead the first tail.
	isColocated, sharesTail bool
	// gatewayQuota, while a hot copyset is drawn, is how many of its members should have a gateway.
	gatewayQuota int
	// machineCounts counts the members of hotCopysets per machine.
	machineCounts map[string]int
	splitKeys     [][]byte
	rangeCount    int
}

// copysetCycle hands out copysets of one size in turn.
type copysetCycle struct {
	copysets [][]*bootstrapNode
	// slotCount is the position in copysets, of which each has up to three slots.
	slotCount int
}

// drawCopyset returns size nodes in as many racks as possible, from pool if it has them, preferring
// nodes in few copysets. Consecutive copysets therefore partition pool.
func (p *bootstrapPlan) drawCopyset(size int, pool []*bootstrapNode) []*bootstrapNode {
	for _, node := range p.nodes {
		node.isExcluded = true
	}
	for _, node := range pool {
		node.isExcluded = false
	}
	candidates := slices.Clone(p.nodes)
	p.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	var members []*bootstrapNode
	memberCounts, unusedCounts := make(map[string]int), make(map[string]int)
	lowestCount := slices.MinFunc(pool, func(a, b *bootstrapNode) int { return a.copysetCount - b.copysetCount }).copysetCount
	for _, node := range pool {
		if node.copysetCount == lowestCount {
			unusedCounts[node.Rack]++
		}
	}
	for range size {
		needsGateway := countFunc(members, (*bootstrapNode).isColocated) < p.gatewayQuota
		member := slices.MinFunc(candidates, func(a, b *bootstrapNode) int {
			return cmp.Or(memberCounts[a.Rack]-memberCounts[b.Rack], compareBool(a.isExcluded, b.isExcluded), a.copysetCount-b.copysetCount,
				compareBool(a.hasGateway != needsGateway, b.hasGateway != needsGateway),
				unusedCounts[b.Rack]-unusedCounts[a.Rack], p.machineCounts[a.machine]-p.machineCounts[b.machine])
		})
		candidates = slices.DeleteFunc(candidates, func(node *bootstrapNode) bool { return node == member })
		memberCounts[member.Rack]++
		member.copysetCount++
		members = append(members, member)
	}
	return members
}

// drawHotCopysets draws count disjoint copysets, and returns their members and the other nodes.
func (p *bootstrapPlan) drawHotCopysets(count int) (hotNodes, coldNodes []*bootstrapNode) {
	coldNodes = slices.Clone(p.nodes)
	for index := range count {
		p.gatewayQuota = divideRoundingUp(countFunc(coldNodes, (*bootstrapNode).isColocated), count-index)
		members := p.drawCopyset(p.hotVoterCount, coldNodes)
		slices.SortStableFunc(members, func(a, b *bootstrapNode) int { return cmp.Compare(a.Rack, b.Rack) })
		members, p.gatewayQuota = rotateSlice(members, index), 0
		slices.SortStableFunc(members, func(a, b *bootstrapNode) int { return compareBool(b.hasGateway, a.hasGateway) })
		for _, member := range members {
			p.machineCounts[member.machine]++
		}
		p.hotCopysets, hotNodes = append(p.hotCopysets, members), append(hotNodes, members...)
		coldNodes = slices.DeleteFunc(coldNodes, func(node *bootstrapNode) bool { return slices.Contains(members, node) })
	}
	return hotNodes, coldNodes
}

func (p *bootstrapPlan) drawDataCopysets(size int, pool []*bootstrapNode) *copysetCycle {
	for _, node := range pool {
		node.copysetCount = 0
	}
	cycle := new(copysetCycle)
	for slices.ContainsFunc(pool, func(node *bootstrapNode) bool { return node.copysetCount < targetCopysetCount }) {
		cycle.copysets = append(cycle.copysets, p.drawCopyset(size, pool))
	}
	return cycle
}

func (p *bootstrapPlan) addSystemRange(table keyspace.Table, voterCount int, pool []*bootstrapNode) {
	p.addRange(table.GetStartKey(), table.GetEndKey(), p.drawCopyset(voterCount, pool))
}

// addTable adds rangeCount ranges, divided further at splitKeys. getBoundary returns the start key of a range after the first,
// without the table byte.
func (p *bootstrapPlan) addTable(table keyspace.Table, rangeCount int, getBoundary func(index int) []byte) {
	endKeys := [][]byte{table.GetEndKey()}
	for index := 1; index < rangeCount; index++ {
		endKeys = append(endKeys, append(table.GetStartKey(), getBoundary(index)...))
	}
	for _, key := range p.splitKeys {
		if keyspace.GetTable(key) == table {
			endKeys = append(endKeys, key)
		}
	}
	slices.SortFunc(endKeys, bytes.Compare)
	startKey := table.GetStartKey()
	for _, endKey := range slices.CompactFunc(endKeys, bytes.Equal) {
		p.addRange(startKey, endKey, p.takeCopyset(&protocol.Descriptor{StartKey: startKey, EndKey: endKey}))
		startKey = endKey
	}
}

// takeCopyset returns the copyset of the next range, which has the given bounds. One of a copysetCycle takes three
// account or request ranges in a row, each with another leader. Tails get a copyset each.
func (p *bootstrapPlan) takeCopyset(bounds *protocol.Descriptor) []*bootstrapNode {
	class, cycle := getRangeClass(bounds), p.mutableCopysets
	if class.isHistory() || isFormerTail(bounds) {
		cycle = p.historyCopysets
	}
	if class == classTail && p.sharesTail && isFirstTail(bounds.StartKey) {
		return p.drawSharedTailCopyset()
	}
	slotsPerCopyset := min(len(cycle.copysets[0]), copysetCapacity)
	if class != classHashed && (class != classTail || !p.spansCluster) {
		cycle.slotCount += slotsPerCopyset - 1
	} else if len(p.hotCopysets) > 0 {
		return p.hotCopysets[p.rangeCount%len(p.hotCopysets)]
	}
	cycle.slotCount++
	return cycle.copysets[(cycle.slotCount-1)/slotsPerCopyset%len(cycle.copysets)]
}

// drawSharedTailCopyset returns the voters that planNewTail would choose: the hot copyset in a small cluster, or else a copyset for history
// and the first members of the hot one that fit its racks.
func (p *bootstrapPlan) drawSharedTailCopyset() []*bootstrapNode {
	if 2*p.hotVoterCount > len(p.nodes) {
		return p.hotCopysets[0]
	}
	members := slices.Clone(p.historyCopysets.copysets[p.rangeCount%len(p.historyCopysets.copysets)])
	for _, node := range p.hotCopysets[0] {
		if len(members) < p.hotVoterCount && !slices.Contains(members, node) && countFunc(members, func(member *bootstrapNode) bool { return member.Rack == node.Rack }) < quorum.MaxVotersPerRack {
			members = append(members, node)
		}
	}
	return members
}

// addRange adds a range on members. Its first replica is on the member that leads the fewest ranges.
func (p *bootstrapPlan) addRange(startKey, endKey []byte, members []*bootstrapNode) {
	members = slices.Clone(members)
	// In a small cluster, the voters of one range are both inside and outside the hot set.
	class := getRangeClass(&protocol.Descriptor{StartKey: startKey, EndKey: endKey})
	belongsOnHotSet := class.belongsOnHotSet()
	needsGateway := belongsOnHotSet || class == classTail && p.sharesTail && isFirstTail(startKey)
	slices.SortStableFunc(members, func(a, b *bootstrapNode) int {
		return cmp.Or(compareBool(b.isColocatedLeader == needsGateway, a.isColocatedLeader == needsGateway),
			compareBool(b.isHot == belongsOnHotSet, a.isHot == belongsOnHotSet), a.leaderCount-b.leaderCount)
	})
	if !p.hasSingleLeaders || !slices.Contains(hashedTables, keyspace.GetTable(startKey)) {
		members[0].leaderCount++
	}
	p.rangeCount++
	descriptor := &protocol.Descriptor{
		ID: protocol.RangeID(p.rangeCount), StartKey: startKey, EndKey: endKey,
		Epoch: 1, Generation: 1, NextReplicaID: protocol.ReplicaID(len(members) + 1),
	}
	for index, member := range members {
		descriptor.Replicas = append(descriptor.Replicas, protocol.Replica{Location: member.GetLocation(), ID: protocol.ReplicaID(index + 1)})
		member.manifest.Descriptors = append(member.manifest.Descriptors, descriptor)
		if keyspace.GetTable(startKey) == keyspace.TablePlacement {
			member.manifest.States = map[protocol.RangeID][]byte{descriptor.ID: encodeState(0, versions.Latest, p.isColocated)}
		}
	}
}
