package multiraft_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// damageLoggedKey flips a bit in every copy of key in the log of a stopped node.
func (c *testCluster) damageLoggedKey(node *testNode, key []byte) {
	names, err := node.fs.List("/data/store/log")
	require.NoError(c.t, err)
	copyCount := 0
	for _, name := range names {
		file, err := node.fs.OpenReadWrite("/data/store/log/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(c.t, err)
		content, readErr := io.ReadAll(file)
		copyCount += bytes.Count(content, key)
		_, err = file.WriteAt(bytes.ReplaceAll(content, key, append([]byte{key[0] ^ 1}, key[1:]...)), 0)
		require.NoError(c.t, errors.Join(readErr, err, file.Sync(), file.Close()))
	}
	require.Positive(c.t, copyCount)
}

// Node 2 misses writes that nodes 0 and 1 acknowledge. One of those two then loses an entry while the
// other is down. Either may have led the range.
func TestDamagedLogDoesNotElectLaggingReplica(t *testing.T) {
	for damagedIndex := range 2 {
		for lostIndex := range 3 {
			t.Run(fmt.Sprintf("node=%d,entry=%d", damagedIndex, lostIndex), func(t *testing.T) {
				c := startCluster(t, 1, 3)
				damaged, absent, lagging := c.nodes[damagedIndex], c.nodes[1-damagedIndex], c.nodes[2]
				c.writeKeys(3)
				c.world.RunFor(time.Second)
				c.crashNode(lagging, true)
				keys, storeID := c.writeKeys(3), damaged.store.GetID()
				c.crashNode(damaged, true)
				c.crashNode(absent, true)
				c.damageLoggedKey(damaged, keys[lostIndex])
				c.startNode(lagging)
				for range 2 {
					c.crashNode(damaged, true)
					c.startNode(damaged)
					require.Error(t, c.executeOperation(protocol.KindRead, keys[2]))
					require.Equal(t, 1, damaged.store.CountReplicasBelowFloor())
					// After this record, a restart can get the floor only from the record.
					damaged.store.FlushBeforeReopening(1)
					c.world.RunFor(time.Second)
				}

				c.startNode(absent)
				c.requireKeys(keys)
				c.world.RunFor(3 * time.Second)
				require.Equal(t, 3, c.requireEqualReplicas())
				require.Equal(t, storeID, damaged.store.GetID())
				require.Zero(t, damaged.store.CountReplicasBelowFloor())
			})
		}
	}
}

// Two nodes lose entries of different ranges, and the third is dead.
func TestLogDamageAffectsOnlyItsReplica(t *testing.T) {
	c := startClusterWithOptions(t, 2, clusterOptions{nodeCount: 3, rangeCount: 4, bufferBytes: 1 << 20})
	var keys [][]byte
	for range 20 {
		c.world.RunFor(time.Second) // No two entries share a batch.
		keys = append(keys, c.writeKeys(1)...)
	}
	slices.SortFunc(keys, bytes.Compare)
	c.world.RunFor(time.Second)
	for _, node := range c.nodes {
		c.crashNode(node, true)
	}
	for index, key := range [][]byte{keys[0], keys[len(keys)-1]} {
		c.damageLoggedKey(c.nodes[index], key)
		c.startNode(c.nodes[index])
		require.Equal(t, 1, c.nodes[index].store.CountReplicasBelowFloor())
	}
	c.requireKeys(append(keys, c.writeKeys(10)...))
}

// The leader cannot know that such a member is above its floor, however few entries it lacks.
func TestMemberWithoutEntryOfCurrentTermIsUnhealthy(t *testing.T) {
	c := startCluster(t, 3, 3)
	describe := protocol.AdminRequest{Action: protocol.ActionDescribe, Key: c.writeKeys(1)[0]}
	c.world.RunFor(time.Second)
	c.nodes[1].process.DrawJobDelay = func() time.Duration { return 500 * time.Millisecond }
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: describe.Key, Targets: []protocol.Location{c.nodes[2].getLocation()}})
	c.world.RunFor(150 * time.Millisecond)
	require.Equal(t, []protocol.ReplicaID{2}, c.runAdmin(describe).Status.UnhealthyReplicas)
	c.world.RunFor(2 * time.Second)
	require.Empty(t, c.runAdmin(describe).Status.UnhealthyReplicas)
}
