package simbench

import (
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// countHashedNodes returns the number of nodes that hold account or request ranges.
func (b *Bench) countHashedNodes() (count int) {
	for _, node := range b.Nodes {
		holdsRange := false
		node.GetStore().VisitRanges(func(status protocol.RangeStatus) {
			table := keyspace.GetTable(status.Descriptor.StartKey)
			holdsRange = holdsRange || table == keyspace.TableAccount || table == keyspace.TableRequest
		})
		if holdsRange {
			count++
		}
	}
	return count
}
