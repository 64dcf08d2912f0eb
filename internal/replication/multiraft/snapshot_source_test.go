package multiraft_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

// lostRowCluster has one range with one acknowledged key on the first three of four nodes. The first node leads.
type lostRowCluster struct {
	*testCluster
	hosts map[*testNode]multiraft.Host
	key   []byte
	logs  bytes.Buffer
}

func startLostRowCluster(t *testing.T) *lostRowCluster {
	c := &lostRowCluster{hosts: map[*testNode]multiraft.Host{}}
	c.testCluster = startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 4, rangeCount: 1, bufferBytes: 16 << 10, logOutput: &c.logs,
		openMachine: func(node *testNode, host multiraft.Host) multiraft.StateMachine {
			c.hosts[node] = host
			return keySet{host}
		},
	})
	c.key = c.writeKeys(1)[0]
	c.world.RunFor(time.Second)
	return c
}

func (c *lostRowCluster) dropRow(node *testNode) {
	c.hosts[node].GetRows().Delete(storage.ColumnData, c.key)
}

func (c *lostRowCluster) requireRow(nodes ...*testNode) {
	for _, node := range nodes {
		_, found := c.hosts[node].GetRows().Get(storage.ColumnData, c.key)
		require.True(c.t, found, "%s lacks an acknowledged row", node.address)
	}
}

// outdateReplica stops node, and writes until it needs a snapshot.
func (c *lostRowCluster) outdateReplica(node *testNode) {
	c.crashNodes(node)
	c.writeKeysWithPrefix("", 10_000)
}

func TestSnapshotDoesNotSpreadSilentlyLostRow(t *testing.T) {
	c := startLostRowCluster(t)
	leader, added := c.nodes[0], c.nodes[3]
	c.dropRow(leader)
	c.runAdmin(newReplicaChange(leader, c.nodes[1], added))
	c.world.RunFor(5 * time.Second)
	c.requireRow(added, leader, c.nodes[1])
	c.requireEqualReplicas()
	_, err := leader.fs.Stat("/data/store/outvoted-1")
	require.NoError(t, err)
}

func TestSnapshotDoesNotTakeRowFromLaggingFollower(t *testing.T) {
	c := startLostRowCluster(t)
	c.outdateReplica(c.nodes[2])
	c.dropRow(c.nodes[0])
	c.restartNodes(c.nodes[2])
	c.world.RunFor(time.Minute)
	c.requireRow(c.nodes[2])
	require.Contains(t, c.logs.String(), "replicas have different rows")
	c.writeKeys(1)

	c.crashNodes(c.nodes[0])
	c.world.RunFor(time.Minute)
	c.writeKeys(1)
	c.requireRow(c.nodes[1], c.nodes[2])
}

func TestRepairBesideDeadNodeNeedsTwoEqualReplicas(t *testing.T) {
	for _, hasLostRow := range []bool{false, true} {
		c := startLostRowCluster(t)
		change := newReplicaChange(c.nodes[0], c.nodes[1], c.nodes[3])
		if c.crashNodes(c.nodes[2]); hasLostRow {
			c.dropRow(c.nodes[0])
			c.pollAdmin(change, c.client.Now()+2*time.Minute, func(protocol.AdminResponse, error) {})
			c.world.RunFor(10 * time.Second)
			require.Nil(t, c.hosts[c.nodes[3]])
			c.restartNodes(c.nodes[2])
			c.world.RunFor(time.Minute)
		}
		c.runAdmin(change)
		c.requireRow(c.nodes[0], c.nodes[1], c.nodes[3])
	}
}

func TestFollowerThatHasLostRowCanBeReplaced(t *testing.T) {
	c := startLostRowCluster(t)
	c.dropRow(c.nodes[2])
	c.runAdmin(newReplicaChange(c.nodes[0], c.nodes[1], c.nodes[3]))
	c.requireRow(c.nodes[0], c.nodes[1], c.nodes[3])
}

// catchUpBesideSlowFollower requires the third node to get its snapshot within timeout, while each scan of the second waits 45 s.
func catchUpBesideSlowFollower(t *testing.T, timeout time.Duration) {
	c := startLostRowCluster(t)
	slow, outdated := c.nodes[1], c.nodes[2]
	c.outdateReplica(outdated)
	key := c.writeKeysWithPrefix("last", 1)[0]
	slow.process.Post(func() { slow.store.OccupySnapshotJobs(func() { slow.process.AddJobTime(45 * time.Second) }) })
	c.restartNodes(outdated)
	require.True(t, c.world.RunUntil(timeout, func() bool {
		_, found := c.hosts[outdated].GetRows().Get(storage.ColumnData, key)
		return found
	}), "the replica has not caught up after timeout=%s", timeout)
}

func TestSnapshotIsConfirmedByAFollowerThatIsSlowerThanTheTimeout(t *testing.T) {
	catchUpBesideSlowFollower(t, 10*time.Minute)
}

func TestSlowFollowerDelaysOnlyTheSnapshotsOfItsOwnRanges(t *testing.T) {
	const rangeCount = 6
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 4, rangeCount: rangeCount, bufferBytes: 16 << 10})
	leader, slow, outdated := c.nodes[0], c.nodes[1], c.nodes[2]
	descriptors := newDescriptors(rangeCount, c.nodes[:3])
	for _, descriptor := range descriptors {
		c.runAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: descriptor.StartKey, Targets: []protocol.Location{leader.getLocation()}})
	}
	change := newReplicaChange(leader, outdated, c.nodes[3])
	change.Key = descriptors[rangeCount-1].StartKey
	c.runAdmin(change)
	c.crashNodes(outdated)
	c.writeKeysWithPrefix("", 30_000)
	index := leader.store.GetAppliedIndex(rangeCount)
	slow.process.Post(func() { slow.store.OccupySnapshotJobs(func() { slow.process.AddJobTime(45 * time.Second) }) })
	c.restartNodes(outdated)
	require.True(t, c.world.RunUntil(10*time.Second, func() bool { return outdated.store.GetAppliedIndex(rangeCount) >= index }))
}
