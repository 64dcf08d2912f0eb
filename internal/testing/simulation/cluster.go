// Package simulation runs a whole cluster of production code on a simulated clock, network and
// disk, injects faults, and checks the history of its clients. A run depends only on its seed.
package simulation

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/forwarding"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/node"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	dataDirectory = "/data"
	rackCount     = 3
	// Up to maxUnseededNodeCount nodes, the seeds need not host the system ranges, which tests their discovery.
	maxUnseededNodeCount = 6
)

// ClusterOptions shapes a Cluster.
type ClusterOptions struct {
	NodeCount int
	// Bootstrap.HotVoterCount defaults to that of Placement.
	Bootstrap   placement.BootstrapOptions
	Placement   placement.Settings
	Archive     archive.Settings
	MemoryBytes int64
	// KeyIndexBytes is that of node.Options.
	KeyIndexBytes int64
	// WriteStore, if not nil, supplies the content of a restored cluster.
	WriteStore func(files vfs.FS, dataDirectory string, manifest multiraft.Manifest) error
	// MachineCount, if set, is the number of hosts that the nodes' addresses share. It must be a multiple of 3.
	MachineCount int
	// SyncTime is how long each sync of a file delays its job.
	SyncTime time.Duration
	// ExcludesPowerLoss selects faster disks, which keep no copy of their synced content.
	ExcludesPowerLoss bool
	// Unless OmitsForwarders is set, even a small cluster has forwarders, so that every fault meets them.
	OmitsForwarders bool
	// OmitsCohorts hides the running calls from core.CohortScheduler, so that a latency counts only the round trips of the protocol.
	OmitsCohorts bool
	// GatewayShardCount, if set, runs the calls of a gateway on that many shards, except in each third second.
	GatewayShardCount int
	// MaxSealingRoundSize, if small, gives a low rate the concurrent intervals and full rounds of a high one.
	MaxSealingRoundSize int
	// OmitsIndexer is for a test that starts the indexer itself, or measures the other background tasks alone. Every real gateway runs the search indexer.
	OmitsIndexer bool
	// MaxTailRate is that of core.Options.
	MaxTailRate int
	// TailShrinkAfter is that of core.Options.
	TailShrinkAfter time.Duration
}

// Cluster is the nodes and gateways of one world.
type Cluster struct {
	World    *simworld.World
	Nodes    []*Node
	Gateways []*Gateway
	// RootKey certifies the signing keys.
	RootKey ed25519.PrivateKey
	// OnNodeFailure is called after a node has stopped itself. By default it panics.
	OnNodeFailure func(failed *Node, cause error)

	options          ClusterOptions
	logger           *slog.Logger
	seeds            []string
	checkpointSigner *evidence.Signer
	// isLayoutPinned keeps placement from undoing the layout that a test has built.
	isLayoutPinned bool
}

// Node is one server, across restarts.
type Node struct {
	placement.Node
	// Process is the latest incarnation, and previousProcess the one before it.
	Process, previousProcess *simworld.Process
	// ExtraSyncTime adds to ClusterOptions.SyncTime. No sstable is synced before RowSyncResumeTime.
	ExtraSyncTime, RowSyncResumeTime time.Duration
	// WatchesArchiveRepair is that of node.Options from the next start on.
	WatchesArchiveRepair bool

	// opened is nil while the node is down or starting.
	opened *node.Node
	// wasUntrusted is the state of the store when it last stopped.
	wasUntrusted bool
	disk         *disk
	// inode is that of every file. It changes when the files are replaced by copies.
	inode uint64
	// poweredOffFiles is the disk after a power loss, until the process has been killed.
	poweredOffFiles *vfs.MemFS
	// isRemoved is set once the decommissioning is complete. The node then never starts again.
	isRemoved bool
	// bootID, if set, is shared by the processes of one server.
	bootID string
}

// Gateway is one gateway, across restarts. Core and Process are those of the latest incarnation.
type Gateway struct {
	*core.Core
	Process      *simworld.Process
	RecordSigner *evidence.Signer
	Rack         string
	// NodeName is the element of BootstrapOptions.ColocatedNodes at the gateway's index, or empty.
	NodeName string

	ActionRecorder *adminlog.Recorder
	ActionStore    *ActionStore

	// version is core.Options.Version.
	version    *versions.Tracker
	name       string
	startCount int
	// bootID, if set, is shared by the processes of one server.
	bootID           string
	cohorts          *core.CohortScheduler
	runningCallCount int
	shardCount       int
}

// NewCluster bootstraps and starts the nodes. It does not advance the simulated time.
func NewCluster(world *simworld.World, logger *slog.Logger, options ClusterOptions) (*Cluster, error) {
	c := &Cluster{World: world, RootKey: evidence.DeriveKey("root"), options: options, logger: logger}
	c.OnNodeFailure = func(failed *Node, cause error) { panic(fmt.Errorf("%s: %w", failed.Name, cause)) }
	c.checkpointSigner = evidence.CertifyKey(c.RootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints")
	var members []placement.Node
	for index := range options.NodeCount {
		added := c.addNode()
		added.Store = protocol.StoreID(index + 1)
		members = append(members, added.Node)
	}
	options.Bootstrap.HotVoterCount = cmp.Or(options.Bootstrap.HotVoterCount, options.Placement.HotVoterCount)
	manifests, err := placement.PlanBootstrap(members, options.Bootstrap, world.GetRandom())
	if err != nil {
		return nil, err
	}
	for index, added := range c.Nodes {
		if index < rackCount || options.NodeCount > maxUnseededNodeCount && provision.HoldsSystemRange(manifests[index]) {
			c.seeds = append(c.seeds, added.Address)
		}
		if err := options.writeStore(added.disk.files, manifests[index]); err != nil {
			return nil, err
		}
		if err := provenance.WriteOwner(added.disk.files, dataDirectory, added.getProvenance().Owner); err != nil {
			return nil, err
		}
		c.startNode(added)
	}
	return c, nil
}

func (o *ClusterOptions) writeStore(files vfs.FS, manifest multiraft.Manifest) error {
	if o.WriteStore != nil {
		return o.WriteStore(files, dataDirectory, manifest)
	}
	return multiraft.WriteManifest(files, dataDirectory, manifest)
}

// GetRackName returns the rack of the node or gateway at index.
func GetRackName(index int) string { return fmt.Sprintf("rack-%d", index%rackCount+1) }

// addNode returns a stopped node with an empty disk.
func (c *Cluster) addNode() *Node {
	name := fmt.Sprintf("node-%d", len(c.Nodes)+1)
	added := &Node{Node: placement.Node{Name: name, Rack: GetRackName(len(c.Nodes)), Address: name + ":7400"}, disk: newDisk()}
	if c.options.ExcludesPowerLoss {
		added.disk.files = vfs.NewMem()
	}
	if machineCount := c.options.MachineCount; machineCount > 0 {
		added.Address = fmt.Sprintf("machine-%d:%d", len(c.Nodes)%machineCount+1, 7400+len(c.Nodes)/machineCount)
	}
	c.Nodes = append(c.Nodes, added)
	return added
}

// startNode opens the node in the first callback of a new process, where it can crash like any other.
func (c *Cluster) startNode(n *Node) {
	if n.isRemoved {
		return
	}
	process := c.World.NewProcess(n.Address)
	if n.Process != nil {
		process.ClockOffset = n.Process.ClockOffset
	}
	n.Process, n.previousProcess = process, n.Process
	n.disk.onSync = func(path string) {
		process.AddJobTime(c.options.SyncTime + n.ExtraSyncTime)
		if strings.HasSuffix(path, ".sst") {
			process.BlockJobUntil(n.RowSyncResumeTime)
		}
	}
	process.OnFail = func(cause error) { c.OnNodeFailure(n, cause) }
	process.Post(func() {
		opened, err := node.Open(node.Options{
			Loop: process, Network: process, FS: n.disk.mountFiles(), Logger: c.logger.With("process", n.Name), Fail: process.Fail,
			Name: n.Name, Rack: n.Rack, Machine: n.Machine, BootID: n.bootID, Address: n.Address, Seeds: c.seeds, DataDirectory: dataDirectory,
			Provenance: n.getProvenance(), Forwarders: c.chooseForwarders(n),
			KeyIndexBytes: c.options.KeyIndexBytes, WatchesArchiveRepair: n.WatchesArchiveRepair,
			MemoryBytes: c.options.MemoryBytes, Placement: c.options.Placement, Archive: c.options.Archive, IsDeterministic: true,
		})
		if err != nil {
			process.Fail(err)
		}
		n.opened, n.Store, process.Handler = opened, opened.Store.GetID(), nodeHandler{opened, c}
	})
}

func (c *Cluster) chooseForwarders(n *Node) []string {
	if c.options.OmitsForwarders {
		return nil
	}
	var rackAddresses []string
	for _, other := range c.Nodes {
		if other.Rack == n.Rack {
			rackAddresses = append(rackAddresses, other.Address)
		}
	}
	return forwarding.ChooseForwarders(n.Address, rackAddresses)
}

// GetStore returns the store of the node, or nil while the node is down or starting.
func (n *Node) GetStore() *multiraft.Store {
	if n.opened == nil {
		return nil
	}
	return n.opened.Store
}

// GetHealth returns the status of the node, which must be running.
func (n *Node) GetHealth() health.Status { return n.opened.Health.GetStatus() }

// ListDegradedLinks is that of the running node's health.Monitor.
func (n *Node) ListDegradedLinks() map[string]health.Cause {
	return n.opened.Health.ListDegradedLinks()
}

// killProcess stops the node. Its unsynced writes stay in the page cache.
func (n *Node) killProcess(closesConnections bool) (err error) {
	n.Process.Kill(closesConnections)
	n.disk.unmountFiles()
	if n.opened != nil {
		n.wasUntrusted = !n.opened.Store.IsTrusted()
		err, n.opened = n.opened.Close(), nil
	}
	return err
}

// AddGateway starts a gateway with a new signing key. It does not advance the simulated time.
func (c *Cluster) AddGateway() *Gateway {
	name := fmt.Sprintf("gateway-%d", len(c.Gateways)+1)
	added := &Gateway{name: name, Rack: GetRackName(len(c.Gateways)), RecordSigner: evidence.CertifyKey(c.RootKey, evidence.DeriveKey(name), evidence.PurposeRecords, name)}
	if names := c.options.Bootstrap.ColocatedNodes; len(c.Gateways) < len(names) {
		added.NodeName = names[len(c.Gateways)]
	}
	c.Gateways = append(c.Gateways, added)
	c.startGateway(added)
	return added
}

// shardRunLength lets a low rate use all shards.
const shardRunLength = 5

func (c *Cluster) startGateway(g *Gateway) {
	g.startCount, g.shardCount = g.startCount+1, c.options.GatewayShardCount
	g.Process = c.World.NewProcess(transport.GatewayPrefix + g.name)
	g.Core = core.New(core.Options{
		Loop: g.Process, Network: g.Process, Logger: c.logger.With("process", g.name), Seeds: c.seeds,
		TailCount: c.options.Bootstrap.TailCount, RecordSigner: g.RecordSigner, CheckpointSigner: c.checkpointSigner,
		HasPredecessor: g.startCount > 1, BootID: g.bootID, Rack: g.Rack, Version: g.version, ShardRunLength: shardRunLength,
		MaxSealingRoundSize: c.options.MaxSealingRoundSize, MaxTailRate: c.options.MaxTailRate, TailShrinkAfter: c.options.TailShrinkAfter,
	})
	g.Process.Handler = g.Core
	c.startActionRecorder(g)
	if g.NodeName != "" {
		g.Process.Post(g.startAnnouncements)
	}
	if !c.options.OmitsIndexer {
		g.Process.Post(g.Search.StartIndexing)
	}
	g.runningCallCount, g.cohorts = 0, core.NewCohortScheduler(g.Process, func() int {
		if c.options.OmitsCohorts {
			return 0
		}
		return g.runningCallCount
	})
}

// StartCall runs an API request on the gateway's loop.
func (g *Gateway) StartCall(caller string, request proto.Message, timeout time.Duration, done func(proto.Message, error)) {
	_, isWrite := request.(kaldenv1.Operation)
	g.cohorts.ScheduleCalls(1, isWrite, func() {
		g.runningCallCount++
		g.Coordinators.SetShardCount(g.shardCount * min(int(g.Process.Now()/time.Second%3), 1))
		startCall(g, caller, request, g.Process.Now()+timeout, func(response proto.Message, err error) {
			g.runningCallCount--
			done(response, err)
		})
	})
}

// WaitUntilReady runs the world until every gateway accepts transfers.
func (c *Cluster) WaitUntilReady(timeout time.Duration) error {
	for _, g := range c.Gateways {
		if !c.World.RunUntil(timeout, g.Sealer.IsReady) {
			return fmt.Errorf("%s is not ready after timeout=%s", g.name, timeout)
		}
	}
	return nil
}

// Close stops all processes.
func (c *Cluster) Close() (err error) {
	c.World.Close()
	for _, n := range c.Nodes {
		err = errors.Join(err, n.killProcess(false))
	}
	return err
}
