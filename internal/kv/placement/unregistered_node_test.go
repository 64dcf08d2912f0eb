package placement_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/placement"
)

func TestNodeThatNeverRegisteredRejoinsAtANewAddress(t *testing.T) {
	c := bootstrapCluster(t, 3, placement.Settings{}, func(c *cluster, started *testNode) {
		name := started.identity.Name
		if name == "node-3" {
			started.identity.Name = "" // Placement refuses to register it.
		}
		c.startNode(started)
		started.identity.Name = name
	})
	moved := c.nodes[2]
	c.stopNodes(moved)
	c.world.RunFor(5 * time.Second)
	require.Len(t, callAdmin(c, placement.Client.ListNodes), 2)

	callAdmin(c, func(client placement.Client) (any, error) { return nil, client.PrepareRetirement(moved.identity, 0) })
	moved.identity.Address, moved.fileSystem = "moved:7400", vfs.NewMem()
	c.startNode(moved)
	// The wait ends long before Settings.ReplaceAfter.
	c.waitUntilHealthy(3)
	require.Equal(t, 3, callAdmin(c, placement.Client.GetSummary).NodeCount)
}
