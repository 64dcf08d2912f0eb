package multiraft_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

// deleteStoredPage deletes the page that starts with key from the files of a stopped node. key has no zero byte.
func (c *testCluster) deleteStoredPage(node *testNode, key []byte) {
	options := &pebble.Options{FS: node.fs, DisableWAL: true, DisableAutomaticCompactions: true, ErrorIfNotExists: true}
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	database, err := pebble.Open(rowsDirectory, options)
	require.NoError(c.t, err)
	const runColumn = 0x10
	pages, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{runColumn}})
	require.NoError(c.t, err)
	for pages.First(); pages.Valid() && !bytes.HasSuffix(pages.Key(), key); {
		pages.Next()
	}
	require.True(c.t, pages.Valid(), "no page starts with key=%x", key)
	require.NoError(c.t, database.Delete(pages.Key(), pebble.NoSync))
	require.NoError(c.t, pages.Close())
	require.NoError(c.t, database.Flush())
	require.NoError(c.t, database.Close())
}

func TestOnlyCurrentReplicaSendsASnapshotOnlyWithAllItsAccountsAndRequests(t *testing.T) {
	// Each key is the first of its table, and so of its page.
	for name, key := range map[string][]byte{"Account": append(keyspace.TableAccount.GetStartKey(), "alice"...), "Request": newNamedKey("\x01payment")} {
		for _, isLost := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/isLost=", isLost), func(t *testing.T) {
				var logs bytes.Buffer
				hosts := map[*testNode]multiraft.Host{}
				c := startClusterWithOptions(t, 1, clusterOptions{
					nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10, startKey: keyspace.TableAccount.GetStartKey(), logOutput: &logs,
					openMachine: func(node *testNode, host multiraft.Host) multiraft.StateMachine {
						hosts[node] = host
						return keySet{host}
					},
				})
				sender, absent, receiver := c.nodes[0], c.nodes[1], c.nodes[2]
				c.writeKeys(1)
				c.waitUntilRecovered()
				c.crashNodes(receiver)
				require.NoError(t, c.executeOperation(protocol.KindWrite, key))
				c.world.RunFor(time.Minute) // The row is flushed.
				if c.crashNodes(sender); isLost {
					c.deleteStoredPage(sender, key)
				}
				c.restartNodes(sender)
				c.writeKeysWithPrefix("", 10_000)
				c.world.RunFor(time.Minute)
				c.crashNodes(absent)
				c.restartNodes(receiver)
				c.world.RunFor(10 * time.Second)
				require.Equal(t, isLost, !bytes.Contains(logs.Bytes(), []byte("installed snapshot")))
				require.Equal(t, isLost, bytes.Count(logs.Bytes(), []byte("this replica has lost rows")) == 1)

				c.restartNodes(absent)
				c.world.RunFor(2 * time.Minute)
				c.writeKeysWithPrefix("later", 1)
				_, hasRow := hosts[absent].GetRows().Get(storage.ColumnData, key)
				require.True(t, hasRow)
			})
		}
	}
}
