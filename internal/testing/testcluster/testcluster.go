// Package testcluster runs real nodes and gateway cores in a simulated world, for tests.
package testcluster

import (
	"crypto/ed25519"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// CallTimeout is the deadline of each call, in simulated time.
const CallTimeout = 5 * time.Second

const gatewayCount = 2

// Cluster is three nodes in three racks, and two gateways.
type Cluster struct {
	World    *simworld.World
	Nodes    []*simworld.Process
	Gateways []*Gateway
	// RootKey certifies the signing keys.
	RootKey ed25519.PrivateKey

	t         testing.TB
	simulated *simulation.Cluster
}

// Gateway is the core of one gateway and the process that runs it.
type Gateway struct {
	*simulation.Gateway

	cluster *Cluster
}

// Start returns a cluster whose gateways accept transfers. It stops when the test ends.
func Start(t testing.TB, seed uint64) *Cluster {
	t.Helper()
	return StartWithTails(t, seed, 1)
}

// StartWithTails is Start with tailCount evidence tails.
func StartWithTails(t testing.TB, seed uint64, tailCount int) *Cluster {
	t.Helper()
	return startCluster(t, seed, tailCount, false)
}

// StartWithoutIndexer is StartWithTails for a test that starts the search indexer itself.
func StartWithoutIndexer(t testing.TB, seed uint64, tailCount int) *Cluster {
	t.Helper()
	return startCluster(t, seed, tailCount, true)
}

func startCluster(t testing.TB, seed uint64, tailCount int, omitsIndexer bool) *Cluster {
	t.Helper()
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	simulated, err := simulation.NewCluster(simworld.New(seed), logger, simulation.ClusterOptions{
		NodeCount: 3, MemoryBytes: 16 << 20, Bootstrap: placement.BootstrapOptions{TailCount: tailCount, RangesPerTable: 4}, OmitsIndexer: omitsIndexer,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, simulated.Close()) })
	cluster := &Cluster{World: simulated.World, RootKey: simulated.RootKey, t: t, simulated: simulated}
	for _, started := range simulated.Nodes {
		cluster.Nodes = append(cluster.Nodes, started.Process)
	}
	for range gatewayCount {
		cluster.StartGateway()
	}
	require.NoError(t, simulated.WaitUntilReady(CallTimeout))
	return cluster
}

// StartGateway adds a gateway with a new signing key. It does not advance the simulated time.
func (c *Cluster) StartGateway() *Gateway {
	started := &Gateway{Gateway: c.simulated.AddGateway(), cluster: c}
	c.Gateways = append(c.Gateways, started)
	return started
}

// GetNode returns the components of the node whose process is Nodes[index].
func (c *Cluster) GetNode(index int) *simulation.Node { return c.simulated.Nodes[index] }

// RestartNode restarts the node at index in Nodes. It does not advance the simulated time.
func (c *Cluster) RestartNode(index int, erasesDisk bool) {
	require.NoError(c.t, c.simulated.RestartNode(c.GetNode(index), erasesDisk))
	c.Nodes[index] = c.GetNode(index).Process
}

// StepClock adds step to the wall clocks of all nodes, and then steps the ledger clock to them.
func (g *Gateway) StepClock(step time.Duration) {
	c, isDone := g.cluster, false
	for _, node := range c.Nodes {
		node.ClockOffset += step
	}
	c.World.RunFor(2 * time.Second) // The oracle samples the wall clocks every second.
	g.Process.Post(func() {
		g.Oracle.StepClock(c.Nodes[0].GetWallTime(), g.Process.Now()+CallTimeout, func(_ oracle.ClockStatus, err error) {
			require.NoError(c.t, err)
			isDone = true
		})
	})
	require.True(c.t, c.World.RunUntil(2*CallTimeout, func() bool { return isDone }))
}

// Future is the result of a call that may still be running.
type Future[R any] struct {
	cluster  *Cluster
	response R
	err      error
	isDone   bool
}

// StartCall starts call on target. It does not advance the simulated time.
func StartCall[R any](target *Gateway, call ledger.Call[R]) *Future[R] {
	future := &Future[R]{cluster: target.cluster}
	target.Process.Post(func() {
		ledger.Run(target.Ledger, call, target.Process.Now()+CallTimeout, func(response R, err error) {
			require.False(target.cluster.t, future.isDone, "call completed twice")
			future.response, future.err, future.isDone = response, err, true
		})
	})
	return future
}

// WaitForResult runs the world until the call completes, and fails the test if it overruns its
// deadline.
func (f *Future[R]) WaitForResult() (R, error) {
	const tolerance = 200 * time.Millisecond
	f.cluster.t.Helper()
	require.True(f.cluster.t, f.cluster.World.RunUntil(CallTimeout+tolerance, func() bool { return f.isDone }), "call did not complete by its deadline")
	return f.response, f.err
}

// RunCall is StartCall followed by WaitForResult.
func RunCall[R any](target *Gateway, call ledger.Call[R]) (R, error) {
	target.cluster.t.Helper()
	return StartCall(target, call).WaitForResult()
}
