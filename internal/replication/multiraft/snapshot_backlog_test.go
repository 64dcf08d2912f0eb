package multiraft_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

const backlogDirectory = "/data/store/backlog"

// startSlowSnapshot restarts the third node, which needs a snapshot, behind a link of bytesPerSecond that loses
// lossRate of its frames. The writes overwrite one row at 100 kB/s.
func startSlowSnapshot(t *testing.T, bytesPerSecond time.Duration, lossRate float64) (*testCluster, *bytes.Buffer) {
	logs := new(bytes.Buffer)
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 32 << 10, logBytes: 32 << 10, logOutput: logs})
	follower := c.nodes[2]
	c.writeKeys(1)
	c.crashNodes(follower)
	c.writeKeysWithPrefix("", 10_000)
	var linkIdleTime time.Duration
	c.world.Route = func(_, to string, frame []byte) []time.Duration {
		if to != follower.address {
			return []time.Duration{time.Millisecond}
		}
		if lossRate > 0 && c.world.GetRandom().Float64() < lossRate {
			return nil
		}
		linkIdleTime = max(linkIdleTime, c.world.Now()) + time.Duration(len(frame))*time.Second/bytesPerSecond
		return []time.Duration{linkIdleTime - c.world.Now()}
	}
	suffix := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(suffix)
	key := append(c.newKey(), suffix...)
	eventloop.Repeat(c.client, 10*time.Millisecond, func() { c.sendOperation(protocol.KindWrite, key, time.Minute, func([]byte, error) {}) })
	c.world.RunFor(2 * time.Second)
	c.restartNodes(follower)
	return c, logs
}

func (c *testCluster) requireCatchUp() {
	hasCaughtUp := c.world.RunUntil(time.Minute, func() bool { return c.nodes[2].store.GetAppliedIndex(1)+50 > c.nodes[0].store.GetAppliedIndex(1) })
	require.True(c.t, hasCaughtUp, "snapshot_count=%d", c.countSnapshots())
	c.world.RunFor(2 * time.Second)
	c.requireEqualReplicas()
	require.Empty(c.t, c.nodes[0].listBacklogFiles())
}

func (n *testNode) listBacklogFiles() []string {
	names, _ := n.fs.List(backlogDirectory) // The directory is created with its first file.
	return names
}

func (c *testCluster) waitForBacklog() {
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return len(c.nodes[0].listBacklogFiles()) > 1 }))
}

func TestFollowerCatchesUpDespiteWritesDuringItsSnapshot(t *testing.T) {
	for _, lossRate := range []float64{0, 0.01} {
		c, _ := startSlowSnapshot(t, 500_000, lossRate)
		c.requireCatchUp()
		require.EqualValues(t, 1, c.countSnapshots())
	}
}

func TestDamagedBacklogCostsOnlyAnotherSnapshot(t *testing.T) {
	c, logs := startSlowSnapshot(t, 500_000, 0)
	c.waitForBacklog()
	file, err := c.nodes[0].fs.OpenReadWrite(backlogDirectory+"/"+c.nodes[0].listBacklogFiles()[0], "")
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 500)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	c.requireCatchUp()
	require.Contains(t, logs.String(), "wrong checksum")
}

func TestBacklogEndsWithItsFollowerOrItsProcess(t *testing.T) {
	c, _ := startSlowSnapshot(t, 500_000, 0)
	c.waitForBacklog()
	c.crashNodes(c.nodes[2])
	c.world.RunFor(time.Second)
	require.Empty(t, c.nodes[0].listBacklogFiles())
	c.restartNodes(c.nodes[2])
	c.waitForBacklog()
	c.crashNodes(c.nodes[0])
	c.restartNodes(c.nodes[0])
	require.Empty(t, c.nodes[0].listBacklogFiles())
}

// limitedFS reports the free space that testNode.backlogCapacityBytes defines.
type limitedFS struct {
	vfs.FS
	node *testNode
}

func (fs limitedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if fs.node.backlogCapacityBytes == 0 {
		return fs.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(fs.node.backlogCapacityBytes-fs.node.measureBacklogFiles(), 0))}, nil
}

func (n *testNode) measureBacklogFiles() (byteCount int64) {
	for _, name := range n.listBacklogFiles() {
		if info, err := n.fs.Stat(backlogDirectory + "/" + name); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func TestBacklogTakesAtMostHalfOfTheFreeSpace(t *testing.T) {
	const capacityBytes = 300 << 10
	c, logs := startSlowSnapshot(t, 250_000, 0)
	leader, peakBytes := c.nodes[0], int64(0)
	leader.backlogCapacityBytes = capacityBytes
	for range 1000 {
		c.world.RunFor(10 * time.Millisecond)
		peakBytes = max(peakBytes, leader.measureBacklogFiles())
	}
	require.NotZero(t, peakBytes)
	require.LessOrEqual(t, peakBytes, int64(capacityBytes/2))
	require.Contains(t, logs.String(), "available_bytes=")
	leader.backlogCapacityBytes = 1 << 30
	c.requireCatchUp()
}

// The reserve applies only to the files of a backlog, which a leader with a large LogBytes does not need.
func TestSnapshotNeedsNoReserveOnTheDisk(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 4, rangeCount: 1, bufferBytes: 32 << 10, logBytes: 1 << 30})
	for _, node := range c.nodes {
		node.backlogCapacityBytes = 16 << 20
	}
	c.writeKeysWithPrefix("", 10_000)
	eventloop.Repeat(c.client, time.Millisecond, func() { c.sendOperation(protocol.KindWrite, c.newKey(), time.Minute, func([]byte, error) {}) })
	c.runAdmin(newReplicaChange(c.nodes[0], c.nodes[1], c.nodes[3]))
	c.requireEqualReplicas()
	require.EqualValues(t, 1, c.countSnapshots())
}
