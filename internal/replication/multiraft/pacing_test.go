package multiraft_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// exhaustPacer keeps every class of the pacer of node in debt, as other background work would.
func exhaustPacer(node *testNode) {
	eventloop.Repeat(node.process, time.Millisecond, func() {
		for class := range background.ClassCount {
			node.store.GetPacer().Charge(class, 1<<30)
		}
	})
}

func (c *testCluster) measureOperation(kind protocol.Kind) time.Duration {
	startTime := c.world.Now()
	require.NoError(c.t, c.executeOperation(kind, c.newKey()))
	return c.world.Now() - startTime
}

func TestBackgroundRequestsWaitOnlyBesideOnlineWrites(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 64 << 20})
	c.writeKeys(1)
	exhaustPacer(c.nodes[0])
	c.world.RunFor(time.Second)
	require.Less(t, c.measureOperation(protocol.KindRead|protocol.KindBackground), background.MaxDelay/4)

	c.startWrites(2 * time.Millisecond)
	c.world.RunFor(time.Second)
	for _, kind := range []protocol.Kind{protocol.KindRead, protocol.KindWrite} {
		require.Less(t, c.measureOperation(kind), background.MaxDelay/4)
		require.InDelta(t, background.MaxDelay, c.measureOperation(kind|protocol.KindBackground), float64(background.MaxDelay/4))
	}
}

// startOutage leaves the third node 8 MiB behind, beside a leader whose pacer has no budget.
func startOutage(t *testing.T, logBytes int) *testCluster {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 1 << 20, logBytes: logBytes})
	c.writeKeys(1)
	c.crashNode(c.nodes[2], true)
	random := rand.NewChaCha8([32]byte{})
	for range 2048 {
		suffix := make([]byte, 4<<10)
		_, _ = random.Read(suffix)
		require.NoError(t, c.executeOperation(protocol.KindWrite, append(c.newKey(), suffix...)))
	}
	exhaustPacer(c.nodes[0])
	c.startWrites(2 * time.Millisecond)
	c.world.RunFor(time.Second)
	return c
}

func TestCatchUpIsPacedUnlessTheQuorumNeedsIt(t *testing.T) {
	for _, isNeeded := range []bool{false, true} {
		c := startOutage(t, 64<<20)
		if c.startNode(c.nodes[2]); isNeeded {
			c.world.RunUntil(time.Second, func() bool { return c.nodes[2].store.GetAppliedIndex(1) > 100 })
			c.crashNode(c.nodes[1], true)
		}
		startTime, index := c.world.Now(), c.nodes[0].store.GetAppliedIndex(1)
		require.True(t, c.world.RunUntil(10*time.Second, func() bool { return c.nodes[2].store.GetAppliedIndex(1) >= index }))
		t.Log(c.world.Now() - startTime)
		require.Equal(t, isNeeded, c.world.Now()-startTime < 2*background.MaxDelay)
	}
}

// At one chunk per background.MaxDelay, the snapshot would take longer than the leader keeps the entries after it.
func TestSnapshotOutrunsTheLogWithoutBudget(t *testing.T) {
	c := startOutage(t, 64<<10)
	c.startNode(c.nodes[2])
	require.Less(t, c.waitUntilHealthy(), 3*time.Second)
	require.EqualValues(t, 1, c.countSnapshots())
}

func TestSnapshotDoesNotWaitForTheScanOfAnAudit(t *testing.T) {
	c := startOutage(t, 64<<10)
	var audit protocol.AdminResponse
	protocol.SendAdmin(c.router, c.client.Now()+time.Minute, protocol.AdminRequest{Action: protocol.ActionChecksum, Key: c.newKey()}, func(response protocol.AdminResponse, err error) {
		require.NoError(t, err)
		audit = response
	})
	c.world.RunFor(100 * time.Millisecond)
	c.startNode(c.nodes[2])
	require.Less(t, c.waitUntilHealthy(), 3*time.Second)
	require.True(t, c.world.RunUntil(10*time.Second, func() bool { return audit.IsDone }))
	require.NotEmpty(t, audit.Checksums[1])
	require.Equal(t, audit.Checksums[1], audit.Checksums[2])
}
