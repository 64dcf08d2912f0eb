package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestLastSeedRejoinsWithEmptyDisk(t *testing.T) {
	r, err := newRun(simworld.New(1), Scenario{
		Cluster: ClusterOptions{NodeCount: 5, MemoryBytes: 1 << 20}, GatewayCount: 1, AccountCount: 12, Latency: time.Millisecond, PreserveOrder: true,
	}, nil)
	require.NoError(t, err)
	require.NoError(t, r.prepareTraffic())
	for _, n := range r.Nodes[1:len(r.seeds)] {
		require.True(t, r.injector.DecommissionNode(n.Name))
		require.True(t, r.World.RunUntil(stageTimeout, func() bool { return n.isRemoved }))
	}
	lastSeed := r.Nodes[0]
	r.lostStores = append(r.lostStores, lastSeed.Store)
	r.stopNode(lastSeed, true, 0, func() { lastSeed.disk.files = vfs.NewCrashableMem() })
	require.NoError(t, r.waitForRepair())
	require.NoError(t, r.failure)
	require.NoError(t, r.Close())
}

// The ranges of an untrusted store wait for all their voters, so the loss of one would need an operator.
func TestNoDiskIsLostBesideStoppedUntrustedStore(t *testing.T) {
	r, err := newRun(simworld.New(1), Scenario{
		Cluster: ClusterOptions{NodeCount: 3, MemoryBytes: 1 << 20}, GatewayCount: 1, AccountCount: 12, Latency: time.Millisecond, PreserveOrder: true,
	}, nil)
	require.NoError(t, err)
	target, untrusted := r.Nodes[0], r.Nodes[1]
	require.NoError(t, r.prepareTraffic())
	require.True(t, r.World.RunUntil(stageTimeout, func() bool { return faultTarget{r}.CanLoseDisk(target.Name) }))
	r.stopNode(untrusted, true, 0, func() { untrusted.inode++ })
	require.True(t, r.World.RunUntil(stageTimeout, func() bool { return untrusted.opened != nil }))
	r.stopNode(untrusted, true, time.Second, func() {})
	require.False(t, faultTarget{r}.CanLoseDisk(target.Name))
	require.True(t, r.World.RunUntil(stageTimeout, func() bool { return faultTarget{r}.CanLoseDisk(target.Name) }))
	require.NoError(t, r.Close())
}
