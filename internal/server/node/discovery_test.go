package node_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// describeFromNewGateway starts a gateway, which knows only the seeds, and asks the leader of table for its descriptor.
func describeFromNewGateway(t *testing.T, cluster *simulation.Cluster, table keyspace.Table) (descriptor *protocol.Descriptor) {
	t.Helper()
	const timeout = 20 * time.Second
	gateway := cluster.AddGateway()
	gateway.Process.Post(func() {
		request := protocol.AdminRequest{Action: protocol.ActionDescribe, Key: table.GetStartKey()}
		protocol.SendAdmin(gateway.Router, gateway.Process.Now()+timeout, request, func(response protocol.AdminResponse, _ error) {
			descriptor = response.Status.Descriptor
		})
	})
	require.True(t, cluster.World.RunUntil(timeout, func() bool { return descriptor != nil }), "no leader of table=%v was found", table)
	return descriptor
}

// With 30 nodes and six ranges, these random seeds give plans in which no chain of ranges leads from
// the gateway's seed nodes to a host of the oracle.
func TestGatewayFindsSystemRangesOnUnknownNodes(t *testing.T) {
	for _, seed := range []uint64{14, 26, 34} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cluster, err := simulation.NewCluster(simworld.New(seed), slog.New(slog.DiscardHandler), simulation.ClusterOptions{
				NodeCount: 30, MemoryBytes: 1 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 1},
			})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, cluster.Close()) })
			describeFromNewGateway(t, cluster, keyspace.TableOracle)
			hosts := describeFromNewGateway(t, cluster, keyspace.TablePlacement).Replicas
			require.NoError(t, cluster.WaitUntilReady(time.Minute))

			// Without placement there is no directory.
			for _, n := range cluster.Nodes {
				if slices.ContainsFunc(hosts, func(host protocol.Replica) bool { return host.Address == n.Address }) {
					n.Process.Kill(true)
				}
			}
			describeFromNewGateway(t, cluster, keyspace.TableOracle)
		})
	}
}
