// Package node wires the components of a node process.
package node

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/outcomecopy"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/forwarding"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance"
)

// Divisors of Options.MemoryBytes. A node has up to four write-back buffers, and up to two shares
// of logs. The memoryGovernor shrinks the first two caches if all do not fit.
const (
	blockCacheDivisor   = 5
	accountCacheDivisor = 4
	keyIndexDivisor     = 4
	logDivisor          = 32
	bufferDivisor       = 24
	lockDivisor         = 8
)

// lockBytesPerCost covers the four locks and two accounts of a simple transfer, if one node has all of them.
const lockBytesPerCost = 2 << 10

const maxBufferBytes = 256 << 20

// Options configures a Node.
type Options struct {
	Loop    eventloop.Loop
	Network transport.Network
	FS      vfs.FS
	Logger  *slog.Logger
	// Fail stops the process and does not return. It can be called from any goroutine. If the
	// error is multiraft.ErrStoreRetired, the next Open starts with an empty store.
	Fail func(error)

	Name, Rack, Machine, Address string
	// BootID is that of config.ReadBootID, or empty.
	BootID string
	// ServerGeneration, ProcessID and CheckAddress are passed to placement.AgentOptions.
	ServerGeneration, ProcessID uint64
	CheckAddress                func(address string, processID uint64) error
	// Version tracks the cluster version. nil means that versions.Latest is active.
	Version *versions.Tracker
	// Seeds are the addresses of nodes that are asked for routes when no other node is known.
	Seeds []string
	// Forwarders is passed to forwarding.Options.
	Forwarders    []string
	DataDirectory string
	Timing        protocol.Timing
	// Provenance and HasSharedAnchor are passed to multiraft.Options.
	Provenance      provenance.Options
	HasSharedAnchor bool
	// MemoryBytes sizes all caches and buffers. Small values make flushes, log truncation and
	// snapshots frequent.
	MemoryBytes int64
	// KeyIndexBytes, unless zero, replaces the key index's share of MemoryBytes.
	KeyIndexBytes int64
	Placement     placement.Settings
	Archive       archive.Settings
	// CPUCount and GetDiskUsage are passed to placement.AgentOptions.
	CPUCount     int
	GetDiskUsage func() (availableBytes, totalBytes uint64, err error)
	// MeasureCPUTime is passed to health.Options.
	MeasureCPUTime func() time.Duration
	// WatchesArchiveRepair requires that the gateways run archiverepair.Start.
	WatchesArchiveRepair bool
	// IsDeterministic is set by the simulation.
	IsDeterministic bool
}

// Node is the logic of a node process. It implements transport.Handler.
type Node struct {
	Version  *versions.Tracker
	Store    *multiraft.Store
	Clock    *oracle.Clock
	Health   *health.Monitor
	Archiver *archive.Archiver
	KeyIndex *keyindex.Index
	network  *forwarding.Network
	seeds    []string
	accounts *mvcc.Cache
	router   *router.Router
	resolver *txn.Resolver
	agent    *placement.Agent
	// actionCopies holds the administrative actions that cannot commit yet.
	actionCopies  *adminlog.CopyHolder
	outcomeCopies outcomecopy.Holder
	logger        *slog.Logger
	// hasUnverifiedIndex is set while the archive repair is known not to have verified the key indexes.
	hasUnverifiedIndex bool
}

// Open recovers the store and starts the node. Call it on the loop, or before the loop runs.
func Open(options Options) (*Node, error) {
	seeds := options.Seeds
	if !slices.Contains(seeds, options.Address) {
		seeds = append(slices.Clip(seeds), options.Address)
	}
	n := &Node{seeds: options.Seeds, logger: options.Logger, Version: cmp.Or(options.Version, versions.NewTracker(versions.Latest))}
	n.network = forwarding.New(forwarding.Options{
		Loop: options.Loop, Direct: options.Network, Timing: options.Timing, Address: options.Address, Forwarders: options.Forwarders,
		ShouldForward: n.shouldForward, OnFrame: n.dispatchFrame, OnDisconnect: n.handleLostRequests,
		IsSilent:      func(address string) bool { return n.router.IsNodeDown(address) },
		ListLivePeers: func() []string { return n.Store.ListLivePeers() },
	})
	direct := options.Network
	options.Network = n.network
	n.router = router.New(router.Options{
		Loop: options.Loop, Network: options.Network, Timing: options.Timing, Seeds: seeds, IsBackground: true,
	})
	n.Clock = oracle.NewClock(oracle.ClockOptions{
		Loop: options.Loop, Network: options.Network, Timing: options.Timing, Logger: options.Logger,
		AreReportsRequired: true,
		MachineAliases:     oracle.FormatMachineAliases(options.Address, options.Machine, options.BootID),
	})
	accounts := mvcc.NewCache(options.MemoryBytes / accountCacheDivisor)
	store, err := multiraft.Open(multiraft.Options{
		Loop: options.Loop, Network: options.Network, FS: options.FS, Directory: options.DataDirectory,
		Logger: options.Logger, Timing: options.Timing, Fail: options.Fail, IsDeterministic: options.IsDeterministic,
		CacheBytes:     options.MemoryBytes / blockCacheDivisor,
		BufferBytes:    int(min(options.MemoryBytes/bufferDivisor, maxBufferBytes)),
		LogBytes:       int(options.MemoryBytes / logDivisor),
		GetCachedRoute: n.findRoute,
		NeedsLearner: func(descriptor *protocol.Descriptor, learner protocol.Replica) bool {
			return n.KeyIndex.NeedsPeer(descriptor, learner)
		},
		// No call succeeds without a majority of the oracle's hosts, so waiting for them fails no further call.
		CounterObserverKey: keyspace.TableOracle.GetStartKey(), Seeds: options.Seeds, Version: n.Version,
		Provenance: options.Provenance, HasSharedAnchor: options.HasSharedAnchor,
		OpenStateMachine: func(host multiraft.Host, state []byte) multiraft.StateMachine {
			switch keyspace.GetTable(host.GetDescriptor().StartKey) {
			case keyspace.TablePlacement:
				return n.agent.OpenStateMachine(host, state)
			case keyspace.TableOracle:
				return n.Clock.OpenStateMachine(host, state)
			default:
				return accounts.Open(host, state)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	n.Store, n.accounts = store, accounts
	n.actionCopies = adminlog.OpenCopyHolder(adminlog.HolderOptions{
		Loop: options.Loop, Logger: options.Logger, Network: direct, FS: options.FS, DataDirectory: options.DataDirectory,
		Address: options.Address, ListOracleHosts: n.listOracleHosts,
	})
	n.KeyIndex = n.openKeyIndex(options)
	accounts.SetKeyIndex(n.KeyIndex)
	n.router.SetDirectory(func(key []byte, deadline time.Duration, done func([]protocol.Route, error)) {
		placement.LookupRoutes(n.router, deadline, key, done)
	})
	n.resolver = txn.StartResolver(options.Loop, n.router, store, options.Timing)
	timestamps := oracle.NewClient(options.Loop, n.router)
	n.Archiver = archive.Start(archive.Options{
		Loop: options.Loop, Sender: n.router, Store: store, Logger: options.Logger, Timing: options.Timing, Settings: options.Archive,
		Oracle: timestamps, GetRoute: n.router.GetRoute, SendToReplica: n.router.SendToReplica,
		SpansSites: func() bool { return n.agent.SpansSites() },
	})
	n.agent = placement.NewAgent(placement.AgentOptions{
		Loop: options.Loop, Sender: n.router, Logger: options.Logger, Timing: options.Timing, Settings: options.Placement,
		Name: options.Name, Rack: options.Rack, Machine: options.Machine, Address: options.Address,
		ServerGeneration: options.ServerGeneration, ProcessID: options.ProcessID, CheckAddress: options.CheckAddress, Fail: options.Fail,
		CPUCount: options.CPUCount, BlockCacheBytes: options.MemoryBytes / blockCacheDivisor, GetCacheStatistics: accounts.GetStatistics,
		ReplicaSender:    n.router,
		GetLockStatus:    n.resolver.GetLockStatus,
		GetArchiveStatus: n.Archiver.GetStatus,
		GetDiskUsage:     options.GetDiskUsage,
		PredictTimestamp: timestamps.PredictTimestamp,
	})
	if options.WatchesArchiveRepair {
		n.watchArchiveRepair(options)
	}
	store.Start()
	n.agent.Start(store)
	n.startHealthMonitor(options, direct)
	return n, nil
}

// findRoute returns the newer of the cached route of key and that of a local replica of placement.
func (n *Node) findRoute(key []byte) (protocol.Route, bool) {
	cached, isCached := n.router.GetRoute(key)
	if stored, found := n.agent.FindRoute(key); found && (!isCached || stored.Descriptor.Generation > cached.Descriptor.Generation) {
		return stored, true
	}
	return cached, isCached
}

// listOracleHosts returns no address until the route is known.
func (n *Node) listOracleHosts() (addresses []string) {
	if route, isFound := n.findRoute(keyspace.TableOracle.GetStartKey()); isFound {
		for _, host := range route.Descriptor.Replicas {
			addresses = append(addresses, host.Address)
		}
	}
	return addresses
}

// HandleFrame implements transport.Handler.
func (n *Node) HandleFrame(peer string, frame []byte) {
	if !transport.IsNode(peer) || !n.network.HandleFrame(peer, frame) {
		n.dispatchFrame(peer, frame)
	}
}

func (n *Node) dispatchFrame(peer string, frame []byte) {
	if !transport.IsNode(peer) {
		n.actionCopies.ObserveGateway(peer)
	}
	if frame[0] == protocol.FrameRecovery && !transport.IsNode(peer) {
		n.answerRecoveryQuery(peer, frame)
		return
	}
	if frame[0] == protocol.FrameCounter && transport.IsNode(peer) {
		n.router.AddNode(peer) // The last seed, with an empty disk, knows no other node.
		n.Clock.AddPeer(peer)
	}
	switch {
	case frame[0] == protocol.FrameResponse && transport.IsNode(peer):
		n.router.HandleFrame(peer, frame)
	case frame[0] == protocol.FrameClock && transport.IsNode(peer):
		n.Clock.HandleFrame(peer, frame)
	case frame[0] == protocol.FrameKeyIndex && transport.IsNode(peer):
		n.KeyIndex.HandleFrame(peer, frame)
	case frame[0] == protocol.FrameActionCopies:
		n.actionCopies.HandleFrame(peer, frame)
	case frame[0] == protocol.FrameOutcomeCopy && !transport.IsNode(peer):
		n.holdOutcomeCopy(peer, frame)
	case frame[0] == protocol.FrameHealth:
		n.Health.HandleFrame(peer, frame)
	default:
		n.Store.HandleFrame(peer, frame)
	}
	if frame[0] == protocol.FrameCounter {
		n.router.ExcludeStores(n.Store.ListAbandonedStores())
	}
}

// HandleDisconnect implements transport.Handler.
func (n *Node) HandleDisconnect(peer string) {
	n.Store.HandleDisconnect(peer)
	n.Health.HandleDisconnect(peer)
	n.network.HandleDisconnect(peer)
	if !n.network.HasDetour(peer) {
		n.router.HandleDisconnect(peer)
	}
	if !n.network.IsForwarded(peer) {
		n.agent.HandleDisconnect(peer)
	}
}

// handleLostRequests is called when the path that carries the requests from and to peer has failed.
func (n *Node) handleLostRequests(peer string) {
	n.router.HandleDisconnect(peer)
	n.agent.HandleDisconnect(peer)
}

// Close releases the files without flushing. The loop and its jobs must have stopped.
func (n *Node) Close() error {
	n.KeyIndex.Close()
	return n.Store.Close()
}
