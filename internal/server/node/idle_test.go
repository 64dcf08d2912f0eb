package node_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// Sealers, size checks and the reports of many nodes must not count as client traffic.
func TestBackgroundTasksLeaveStoresIdle(t *testing.T) { requireIdleStores(t, true) }

func requireIdleStores(t *testing.T, omitsIndexer bool) {
	const nodeCount, secondCount = 30, 10
	cluster, err := simulation.NewCluster(simworld.New(1), slog.New(slog.DiscardHandler), simulation.ClusterOptions{
		NodeCount: nodeCount, MemoryBytes: 1 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 1}, OmitsIndexer: omitsIndexer,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	cluster.AddGateway()
	cluster.AddGateway()
	require.NoError(t, cluster.WaitUntilReady(time.Minute))
	cluster.World.RunFor(30 * time.Second)
	frameCounts, route := map[string]int{}, cluster.World.Route
	cluster.World.Route = func(from, to string, frame []byte) []time.Duration {
		if len(frame) == 1+liveness.HeaderSize && frame[0] == protocol.FramePeer {
			frameCounts[from+" to "+to]++
		}
		return route(from, to, frame)
	}
	cluster.World.RunFor(secondCount * time.Second)
	require.NotEmpty(t, frameCounts)
	for pair, heartbeatCount := range frameCounts {
		require.LessOrEqual(t, heartbeatCount, secondCount, "too many heartbeats from %s", pair)
	}
}
