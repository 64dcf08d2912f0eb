package simulation

import (
	"fmt"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/network/protocol"
)

// checkKeyIndexes requires that no node still needs the cold ranges for new request keys.
func (r *run) checkKeyIndexes() error {
	replicaCounts := map[*Node]int{}
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableRequest {
			replicaCounts[n]++
		}
	})
	for _, n := range r.Nodes {
		if replicaCounts[n] == 0 {
			continue
		}
		if statistics := n.opened.KeyIndex.GetStatistics(); statistics.ReplicaCount-statistics.IncompleteReplicaCount != replicaCounts[n] {
			return fmt.Errorf("the key index of %s does not cover its %d request replicas: %+v", n.Name, replicaCounts[n], statistics)
		}
	}
	return nil
}

func (r *run) countKeyIndexEvents(n *Node) {
	statistics := n.opened.KeyIndex.GetStatistics()
	for name, count := range map[string]uint64{
		"absent": statistics.AbsentCount, "match": statistics.MatchCount, "uncovered": statistics.UncoveredCount, "read": statistics.ReadCount,
		"damaged_file": statistics.DamagedFileCount, "peer_copy": statistics.PeerCopyCount, "archive_copy": statistics.ArchiveCopyCount,
	} {
		r.counts["key_index_"+name] += int(count)
	}
}

// GetKeyIndex returns the key index of a running node.
func (n *Node) GetKeyIndex() *keyindex.Index { return n.opened.KeyIndex }
