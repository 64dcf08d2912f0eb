package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugSnapshotDoesNotSpreadSilentlyLostRow(t *testing.T) {
	knownbug.ExpectFailure(t, "a row that a leader has lost without an error, as under an earlier release, is missing from its snapshots", func(t *testing.T) {
		hosts := map[*testNode]multiraft.Host{}
		c := startClusterWithOptions(t, 1, clusterOptions{
			nodeCount: 4, rangeCount: 1, bufferBytes: 16 << 10,
			openMachine: func(node *testNode, host multiraft.Host) multiraft.StateMachine {
				hosts[node] = host
				return keySet{host}
			},
		})
		key, leader, added := c.writeKeys(1)[0], c.nodes[0], c.nodes[3]
		hosts[leader].GetRows().Delete(storage.ColumnData, key)
		c.pollAdmin(newReplicaChange(leader, c.nodes[1], added), c.client.Now()+5*time.Second, func(protocol.AdminResponse, error) {})
		if c.world.RunFor(5 * time.Second); hosts[added] != nil {
			_, found := hosts[added].GetRows().Get(storage.ColumnData, key)
			require.True(t, found, "the new replica lacks an acknowledged row")
		}
	})
}
