package multiraft_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

const rowsDirectory = "/data/store/rows"

// violatingSuffix ends a key whose write keySet applies, and then reports as a violation.
const violatingSuffix = "-violation"

func newNamedKey(name string) []byte { return append(keyspace.TableRequest.GetStartKey(), name...) }

// writeKeysWithPrefix writes its keys concurrently.
func (c *testCluster) writeKeysWithPrefix(prefix string, count int) (keys [][]byte) {
	for range count {
		key := append(newNamedKey(prefix), c.newKey()[1:]...)
		c.sendOperation(protocol.KindWrite, key, 10*time.Second, func(_ []byte, err error) {
			require.NoError(c.t, err)
			keys = append(keys, key)
		})
	}
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return len(keys) == count }))
	return keys
}

// damageLargestTable flips a bit in a data block, at the given fraction of the file's size.
func (c *testCluster) damageLargestTable(node *testNode, fraction float64) {
	names, err := node.fs.List(rowsDirectory)
	require.NoError(c.t, err)
	var largest vfs.File
	var content []byte
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, ".sst") {
			file, err := node.fs.OpenReadWrite(rowsDirectory+"/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(c.t, err)
			defer func() { require.NoError(c.t, file.Close()) }()
			candidate, err := io.ReadAll(file)
			if require.NoError(c.t, err); len(candidate) > len(content) {
				largest, content = file, candidate
			}
		}
	}
	offset := int64(fraction * float64(len(content)))
	_, err = largest.WriteAt([]byte{content[offset] ^ 1}, offset)
	require.NoError(c.t, err)
	require.NoError(c.t, largest.Sync())
}

// startFlushedCluster returns eight idle ranges, whose rows fill many blocks of one sstable.
func startFlushedCluster(t *testing.T, seed uint64) (*testCluster, [][]byte) {
	c := startClusterWithOptions(t, seed, clusterOptions{nodeCount: 3, rangeCount: 8, bufferBytes: 512 << 10})
	keys := c.writeKeysWithPrefix("", 4000)
	c.world.RunFor(time.Second)
	return c, keys
}

func (c *testCluster) requireRepaired(node *testNode) {
	statistics := node.store.GetStatistics()
	require.NoError(c.t, node.failureCause)
	require.Contains(c.t, []uint64{1, 2}, statistics.DamagedReplicaCount, "a block has rows of one or two ranges")
	require.Zero(c.t, statistics.RebuildingReplicaCount)
	require.Equal(c.t, c.rangeCount, node.store.GetReplicaCount())
	require.Empty(c.t, c.listLinkDirectories(node))
}

func (c *testCluster) listLinkDirectories(node *testNode) []string {
	names, err := node.fs.List("/data/store")
	require.NoError(c.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "damaged-") })
}

func TestScrubberRepairsOnlyDamagedIdleReplicas(t *testing.T) {
	c, keys := startFlushedCluster(t, 1)
	for index, node := range c.nodes {
		c.damageLargestTable(node, 0.1+0.35*float64(index))
	}
	c.world.RunFor(90 * time.Second)
	for _, node := range c.nodes {
		require.EqualValues(t, 2, node.store.GetStatistics().ScrubPassCount)
		c.requireRepaired(node)
	}
	c.requireKeys(keys)
	require.Equal(t, 24, c.requireEqualReplicas())
}

func TestReadOfDamagedRowIsAnsweredByAnotherReplica(t *testing.T) {
	c, keys := startFlushedCluster(t, 2)
	c.damageLargestTable(c.nodes[0], 0.05) // In the first range, which that node leads.
	c.requireKeys(keys)
	c.world.RunFor(3 * time.Second)
	require.Zero(t, c.nodes[0].store.GetStatistics().ScrubbedBytes)
	c.requireRepaired(c.nodes[0])
	require.Equal(t, 24, c.requireEqualReplicas())
}

func TestRebuiltReplicaKeepsEntriesThatLaggingVoterLacks(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		c, _ := startFlushedCluster(t, 3)
		leader, damaged, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.crashNode(lagging, true)
		keys := c.writeKeysWithPrefix("00", 10)
		if isFlushed {
			c.world.RunFor(time.Minute)
		}
		c.crashNode(leader, true)
		c.damageLargestTable(damaged, 0.05)
		c.world.RunFor(15 * time.Second)
		require.Equal(t, 1, damaged.store.GetStatistics().RebuildingReplicaCount)
		require.True(t, damaged.hasWait(protocol.CauseAbsentVoter))

		c.crashNode(damaged, true)
		c.restartNodes(damaged, lagging)
		c.world.RunFor(15 * time.Second)
		c.requireRepaired(damaged)
		c.requireKeys(keys)
		c.startNode(leader)
		c.requireKeys(keys)
	}
}

func TestViolationStopsOnlyItsRangeAndStoresNothing(t *testing.T) {
	for failedPrefix, intactPrefix := range map[string]string{"1": "9", "9": "1"} {
		c := startCluster(t, 4, 3)
		earlierKeys := c.writeKeysWithPrefix(failedPrefix, 5)
		// The split stays unflushed, so the earlier keys are only in the failed replica's buffer.
		c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: newNamedKey("5")})
		violatingKey := newNamedKey(failedPrefix + violatingSuffix)
		require.ErrorIs(t, c.executeOperation(protocol.KindWrite, violatingKey), protocol.ErrDeadlineExceeded)
		for range 2 {
			c.requireKeys(c.writeKeysWithPrefix(intactPrefix, 500))
			c.world.RunFor(5 * time.Second)
			require.ErrorIs(t, c.executeOperation(protocol.KindRead, violatingKey), protocol.ErrDeadlineExceeded)
			stoppedCount := 0
			for _, node := range c.nodes {
				require.NoError(t, node.failureCause)
				require.Positive(t, node.store.GetStatistics().FlushCount)
				stoppedCount += len(node.store.ListStoppedRanges())
			}
			require.GreaterOrEqual(t, stoppedCount, 2, "the last voter may never learn of the commit")
			for _, node := range c.nodes {
				c.crashNode(node, true)
				require.ElementsMatch(t, earlierKeys, listStoredKeys(t, node, newNamedKey(failedPrefix)))
				c.startNode(node)
			}
		}
	}
}

func listStoredKeys(t *testing.T, node *testNode, prefix []byte) (keys [][]byte) {
	engine, err := storage.Open(storage.Options{FS: node.fs, Directory: rowsDirectory, IsDeterministic: true})
	require.NoError(t, err)
	engine.OpenRange(prefix, append(slices.Clip(prefix), 0xff)).Scan(storage.ColumnData, nil, nil, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	require.NoError(t, engine.Close())
	return keys
}

// IsUnknownWrite selects a key that would stop the range if it were proposed.
func (keySet) IsUnknownWrite(key []byte) bool {
	return bytes.HasSuffix(key, []byte("unknown"+violatingSuffix))
}

func TestUnknownWriteIsRefusedBesideValidOnes(t *testing.T) {
	c := startCluster(t, 5, 3)
	var result []byte
	c.sendOperation(protocol.KindWrite, newNamedKey("unknown"+violatingSuffix), 5*time.Second, func(answer []byte, _ error) { result = bytes.Clone(answer) })
	c.requireKeys(c.writeKeysWithPrefix("", 3))
	require.Equal(t, []byte{0}, result)
	require.Zero(t, c.nodes[0].store.GetStatistics().QueuedBytes)
}
