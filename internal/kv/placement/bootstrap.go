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
	"github.com/kalden/kalden/internal/replication/multiraft"
)

const (
	maxTailCount      = 1 << 8
	maxRangesPerTable = 1 << 16
	// minDefaultRangeCount lets a very small cluster apply ranges on several cores.
	minDefaultRangeCount = 4
)

// BootstrapOptions shapes the initial ranges. A zero field selects its default.
type BootstrapOptions struct {
	// TailCount is the number of evidence tails, up to 256. Default: 1.
	TailCount int
	// RangesPerTable is the number of account ranges and of request ranges, up to 65,536. More
	// ranges mean smaller batches. Default: the lowest multiple of the node count that is at least 4.
	RangesPerTable int
	// SplitKeys are further range boundaries, for a cluster that starts with rows.
	SplitKeys [][]byte
}

// PlanBootstrap returns the manifest of each node of a new cluster, in the order of nodes.
func PlanBootstrap(nodes []Node, options BootstrapOptions, random *rand.Rand) ([]multiraft.Manifest, error) {
	if err := validateNodes(nodes); err != nil {
		return nil, err
	}
	tailCount := cmp.Or(options.TailCount, 1)
	if tailCount < 1 || tailCount > maxTailCount {
		return nil, fmt.Errorf("tail count %d must be from 1 to %d", tailCount, maxTailCount)
	}
	rangeCount := cmp.Or(options.RangesPerTable, (minDefaultRangeCount+len(nodes)-1)/len(nodes)*len(nodes))
	if rangeCount < 1 || rangeCount > maxRangesPerTable {
		return nil, fmt.Errorf("ranges per table %d must be from 1 to %d", rangeCount, maxRangesPerTable)
	}

	plan := bootstrapPlan{random: random, splitKeys: options.SplitKeys}
	manifests := make([]multiraft.Manifest, len(nodes))
	rackSizes := make(map[string]int)
	for index, node := range nodes {
		rackSizes[node.Rack]++
		manifests[index].Store = node.Store
		plan.nodes = append(plan.nodes, &bootstrapNode{Node: node, manifest: &manifests[index]})
	}
	for _, table := range []keyspace.Table{keyspace.TablePlacement, keyspace.TableOracle} {
		plan.addRange(table.GetStartKey(), table.GetEndKey(), plan.drawCopyset(getSystemVoterCount(rackSizes)))
	}
	plan.drawDataCopysets()
	for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableRequest} {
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
}

type bootstrapPlan struct {
	random       *rand.Rand
	nodes        []*bootstrapNode
	dataCopysets [][]*bootstrapNode
	splitKeys    [][]byte
	rangeCount   int
	// slotCount is the position in dataCopysets, in which each copyset has one slot per member.
	slotCount int
}

// drawCopyset returns size nodes in as many racks as possible, preferring nodes in few copysets.
// Consecutive copysets therefore partition the nodes.
func (p *bootstrapPlan) drawCopyset(size int) []*bootstrapNode {
	candidates := slices.Clone(p.nodes)
	p.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	var members []*bootstrapNode
	memberCounts, unusedCounts := make(map[string]int), make(map[string]int)
	lowestCount := slices.MinFunc(candidates, func(a, b *bootstrapNode) int { return a.copysetCount - b.copysetCount }).copysetCount
	for _, node := range candidates {
		if node.copysetCount == lowestCount {
			unusedCounts[node.Rack]++
		}
	}
	for range size {
		member := slices.MinFunc(candidates, func(a, b *bootstrapNode) int {
			return cmp.Or(memberCounts[a.Rack]-memberCounts[b.Rack], a.copysetCount-b.copysetCount, unusedCounts[b.Rack]-unusedCounts[a.Rack])
		})
		candidates = slices.DeleteFunc(candidates, func(node *bootstrapNode) bool { return node == member })
		memberCounts[member.Rack]++
		member.copysetCount++
		members = append(members, member)
	}
	return members
}

func (p *bootstrapPlan) drawDataCopysets() {
	for _, node := range p.nodes {
		node.copysetCount = 0
	}
	for slices.ContainsFunc(p.nodes, func(node *bootstrapNode) bool { return node.copysetCount < targetCopysetCount }) {
		p.dataCopysets = append(p.dataCopysets, p.drawCopyset(min(dataVoterCount, len(p.nodes))))
	}
}

// addTable adds rangeCount ranges, divided further at splitKeys. getBoundary returns the start key of a range after the first,
// without the table byte. A copyset takes one account or request range per member in a row, so that
// each member leads one. Tails get a copyset each.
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
		copysetSize := len(p.dataCopysets[0])
		if table == keyspace.TableEvidence || table == keyspace.TableJournal {
			p.slotCount += copysetSize - 1
		}
		p.addRange(startKey, endKey, p.dataCopysets[p.slotCount/copysetSize%len(p.dataCopysets)])
		p.slotCount++
		startKey = endKey
	}
}

// addRange adds a range on members. Its first replica is on the member that leads the fewest ranges.
func (p *bootstrapPlan) addRange(startKey, endKey []byte, members []*bootstrapNode) {
	members = slices.Clone(members)
	slices.SortStableFunc(members, func(a, b *bootstrapNode) int { return a.leaderCount - b.leaderCount })
	members[0].leaderCount++
	p.rangeCount++
	descriptor := &protocol.Descriptor{
		ID: protocol.RangeID(p.rangeCount), StartKey: startKey, EndKey: endKey,
		Epoch: 1, Generation: 1, NextReplicaID: protocol.ReplicaID(len(members) + 1),
	}
	for index, member := range members {
		descriptor.Replicas = append(descriptor.Replicas, protocol.Replica{Location: member.GetLocation(), ID: protocol.ReplicaID(index + 1)})
		member.manifest.Descriptors = append(member.manifest.Descriptors, descriptor)
	}
}
