// Package testcluster runs real nodes and gateway cores in a simulated world, for tests.
package testcluster

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/gateway"
	"github.com/kalden/kalden/internal/ledger"
	"github.com/kalden/kalden/internal/node"
	"github.com/kalden/kalden/internal/placement"
	"github.com/kalden/kalden/internal/protocol"
	"github.com/kalden/kalden/internal/simworld"
	"github.com/kalden/kalden/internal/transport"
)

// CallTimeout is the deadline of each call, in simulated time.
const CallTimeout = 5 * time.Second

const (
	nodeCount      = 3
	gatewayCount   = 2
	rangesPerTable = 4
	dataDirectory  = "/data"
)

// Cluster is three nodes in three racks, and two gateways.
type Cluster struct {
	World    *simworld.World
	Nodes    []*simworld.Process
	Gateways []*Gateway
	// RootKey certifies the signing keys.
	RootKey ed25519.PrivateKey

	t         testing.TB
	logger    *slog.Logger
	seeds     []string
	tailCount int
}

// Gateway is the core of one gateway and the process that runs it.
type Gateway struct {
	*gateway.Core
	Process      *simworld.Process
	RecordSigner *evidence.Signer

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
	cluster := &Cluster{
		World:     simworld.New(seed),
		RootKey:   evidence.DeriveKey("root"),
		t:         t,
		tailCount: tailCount,
		logger:    slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	cluster.startNodes()
	for range gatewayCount {
		cluster.StartGateway()
	}
	for _, started := range cluster.Gateways {
		require.True(t, cluster.World.RunUntil(CallTimeout, started.Sealer.IsReady), "%s is not ready", started.Process.GetName())
	}
	return cluster
}

func (c *Cluster) startNodes() {
	members := make([]placement.Node, nodeCount)
	for index := range members {
		name := fmt.Sprintf("node-%d", index+1)
		members[index] = placement.Node{Name: name, Rack: fmt.Sprintf("rack-%d", index+1), Address: name + ":7400", Store: protocol.StoreID(index + 1)}
		c.seeds = append(c.seeds, members[index].Address)
	}
	manifests, err := placement.PlanBootstrap(members, placement.BootstrapOptions{TailCount: c.tailCount, RangesPerTable: rangesPerTable}, c.World.Rand())
	require.NoError(c.t, err)
	for index, member := range members {
		fileSystem, process := vfs.NewMem(), c.World.NewProcess(member.Address)
		require.NoError(c.t, node.WriteManifest(fileSystem, dataDirectory, manifests[index]))
		opened, err := node.Open(node.Options{
			Loop: process, Network: process, FS: fileSystem, Logger: c.logger, Fail: process.Fail,
			Name: member.Name, Rack: member.Rack, Address: member.Address, Seeds: c.seeds,
			DataDirectory: dataDirectory, MemoryBytes: 16 << 20, IsDeterministic: true,
		})
		require.NoError(c.t, err)
		process.Handler = opened
		c.Nodes = append(c.Nodes, process)
		c.t.Cleanup(func() {
			process.Kill(false)
			require.NoError(c.t, opened.Close())
		})
	}
}

// StartGateway adds a gateway with a new signing key. It does not advance the simulated time.
func (c *Cluster) StartGateway() *Gateway {
	name := fmt.Sprintf("gateway-%d", len(c.Gateways)+1)
	process := c.World.NewProcess(transport.GatewayPrefix + name)
	signer := evidence.CertifyKey(c.RootKey, evidence.DeriveKey(name), evidence.PurposeRecords, name)
	core := gateway.NewCore(gateway.CoreOptions{
		Loop: process, Network: process, Logger: c.logger, Seeds: c.seeds, TailCount: c.tailCount, RecordSigner: signer,
		CheckpointSigner: evidence.CertifyKey(c.RootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints"),
	})
	process.Handler = core
	c.t.Cleanup(func() { process.Kill(false) })
	started := &Gateway{Core: core, Process: process, RecordSigner: signer, cluster: c}
	c.Gateways = append(c.Gateways, started)
	return started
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
