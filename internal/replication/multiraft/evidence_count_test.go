package multiraft_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

// deleteStoredRow deletes a row from the files of a stopped node, as a defect would that passes all checksums.
func (c *testCluster) deleteStoredRow(node *testNode, key []byte) {
	options := &pebble.Options{FS: node.fs, DisableWAL: true, DisableAutomaticCompactions: true, ErrorIfNotExists: true}
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	database, err := pebble.Open(rowsDirectory, options)
	require.NoError(c.t, err)
	require.NoError(c.t, database.Delete(append([]byte{byte(storage.ColumnData)}, key...), pebble.NoSync))
	require.NoError(c.t, database.Flush())
	require.NoError(c.t, database.Close())
}

func TestOnlyCurrentReplicaSendsASnapshotOnlyWithAllItsEvidence(t *testing.T) {
	checkSnapshotWithoutRow(t, keyspace.AppendEvidenceKey(nil, 0, 1))
}

func TestOnlyCurrentReplicaSendsASnapshotOnlyWithAllItsJournalItems(t *testing.T) {
	checkSnapshotWithoutRow(t, keyspace.AppendDescending(keyspace.AppendJournalKey(nil, 0), 1))
}

func checkSnapshotWithoutRow(t *testing.T, key []byte) {
	for name, isLost := range map[string]bool{"Intact": false, "Lost": true} {
		t.Run(name, func(t *testing.T) {
			var logs bytes.Buffer
			hosts := map[*testNode]multiraft.Host{}
			c := startClusterWithOptions(t, 1, clusterOptions{
				nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10, logOutput: &logs,
				startKey: keyspace.TableEvidence.GetStartKey(), endKey: keyspace.GetArchiveStartKey(),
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
				c.deleteStoredRow(sender, key)
			}
			c.restartNodes(sender)
			c.writeKeysWithPrefix("", 10_000)
			c.world.RunFor(time.Minute)
			c.crashNodes(absent)
			c.restartNodes(receiver)
			c.world.RunFor(10 * time.Second)
			_, hasRow := hosts[receiver].GetRows().Get(storage.ColumnData, key)
			require.Equal(t, !isLost, hasRow)
			require.Equal(t, isLost, !bytes.Contains(logs.Bytes(), []byte("installed snapshot")))
			require.Equal(t, isLost, bytes.Count(logs.Bytes(), []byte("this replica has lost rows")) == 1)
		})
	}
}
