package testcluster

import "github.com/kalden/kalden/internal/base/background"

// SumPacedBytes returns the cost that the pacers of all nodes have charged to class.
func (c *Cluster) SumPacedBytes(class background.Class) (byteCount uint64) {
	for _, node := range c.simulated.Nodes {
		byteCount += node.GetPacerStatistics().ChargedBytes[class]
	}
	return byteCount
}
