//go:build knownbugs

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// The deletion of each index leaves the state that follows a move of all replicas.
func TestKnownBugRangeWithoutAnyKeyIndexNeedsTheWholeArchive(t *testing.T) {
	knownbug.ExpectFailure(t, "an incomplete archive cannot replace a key index that all replicas have lost", `is not attached yet`, func(t *testing.T) {
		c := startRestoreStepTest(t)
		c.writeLedger()
		c.replaceCluster(nil)
		require.NoError(t, c.waitForRepair())
		for _, n := range c.Nodes {
			c.killNode(n, true)
		}
		for _, n := range c.Nodes {
			files := n.disk.files
			require.NoError(t, files.RemoveAll(files.PathJoin(multiraft.GetStoreDirectory(files, dataDirectory), keyindex.DirectoryName)))
			c.startNode(n)
		}
		c.World.RunFor(10 * time.Second)
		c.requireOutcome(kaldenv1.Outcome_COMMITTED, newFinalTransfer(c.drawKey(), "bank", "shop", 1))
	})
}
