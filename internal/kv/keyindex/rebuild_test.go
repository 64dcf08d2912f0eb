package keyindex

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRebuildReplacesPartitionsFromAnIncompleteArchiveOnce(t *testing.T) {
	c := newTestCluster(t, 1, 3, smallMemoryBytes)
	c.runPasses(3, 3000)
	archived := c.ranges[0]
	lostKeys := archived.periods[1]
	archived.periods[1] = nil
	for _, n := range c.nodes {
		c.restartNode(n, vfs.NewCrashableMem())
	}
	c.world.RunFor(time.Minute)
	archived.periods[1] = lostKeys
	// The peers of the first node still lack the keys, and those of the last one can serve it.
	for _, n := range c.nodes {
		require.True(t, n.isAbsent(archived, lostKeys[0], archived.purgedCount))
		n.index.SuspendLookups(true)
		c.requireNoFalseAbsence(n, 1)
		n.index.SuspendLookups(false)
		n.index.RequireRebuild()
		c.requireNoFalseAbsence(n, 1)
		c.world.RunFor(time.Minute)
		c.requireComplete(n)
	}
	c.runPasses(5, 3000)
	for _, n := range c.nodes {
		c.restartNode(n, nil)
		n.index.RequireRebuild()
		c.world.RunFor(time.Second)
		c.requireComplete(n)
		require.Zero(t, n.index.GetStatistics().ArchiveCopyCount+n.index.GetStatistics().PeerCopyCount)
	}
}
