// Package core holds the deterministic logic of a gateway, and the calls by which handlers reach it.
package core

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/outcomecopy"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/server/gateway/sharding"
)

// defaultSignatureBatchSize balances signing time against proof bytes (journal/decisions/batch-signatures.md).
const defaultSignatureBatchSize = evidence.MaxBatchSize

// defaultCPUCount is that of the simulated gateways.
const defaultCPUCount = 4

// Options configures a Core.
type Options struct {
	Loop    eventloop.Loop
	Network transport.Network
	Logger  *slog.Logger
	Timing  protocol.Timing
	// Version tracks the cluster version. nil means that versions.Latest is active.
	Version *versions.Tracker
	// ClusterID is that of sealer.Options.
	ClusterID string
	// Address is the host:port of the API, or empty if the configuration names no host.
	Address string
	// Rack is that of the gateway's configuration, or empty.
	Rack string
	// BootID is that of config.ReadBootID, or empty.
	BootID string
	// Seeds are the addresses of nodes that are asked for routes when no other node is known.
	Seeds []string
	// TailCount is the number of evidence tails that the cluster was created with. Zero means 1.
	TailCount int
	// MaxTailRate is the number of records per second above which tails are added. Zero selects the default.
	MaxTailRate int
	// TailShrinkAfter is the period of low rates after which those tails are removed. Zero selects the default.
	TailShrinkAfter time.Duration
	// RecordSigner signs evidence records, and CheckpointSigner checkpoints.
	RecordSigner, CheckpointSigner *evidence.Signer
	// HasPredecessor reports that an earlier process may have served as this gateway, also with another key.
	HasPredecessor bool
	// WrapSender, if set, intercepts the operations of transactions. The stall benchmark uses it to
	// stop a coordinator in the middle of its commits.
	WrapSender func(protocol.QueueingSender) protocol.QueueingSender
	// CPUCount is health.GatewayOptions.CPUCount. Zero selects the default.
	CPUCount int
	// SignatureBatchSize is the most records under one signature. Zero selects the default.
	SignatureBatchSize int
	// ShardRunLength is the number of consecutive calls that go to one shard. Zero selects the default.
	ShardRunLength int
	// MaxSealingRoundSize is sealer.Options.MaxRoundSize.
	MaxSealingRoundSize int
}

// Core is the logic of a gateway without its API server. It is deterministic, so the simulation
// runs it unchanged. Its parts may be used only on the loop. It implements transport.Handler.
type Core struct {
	Loop         eventloop.Loop
	Timing       protocol.Timing
	Version      *versions.Tracker
	Router       *router.Router
	Oracle       *oracle.Client
	Transactions *txn.Client
	// RandomReads is the paced client for many reads of unrelated keys.
	RandomReads  *txn.Client
	Sealer       *sealer.Sealer
	Backup       *backupsource.Service
	History      *history.Service
	Ledger       *ledger.Ledger
	Coordinators Coordinators
	Proofs       *proofs.Service
	Search       *search.Service
	Recovery     *RecoveryClient
	Health       *health.GatewayMonitor
	// HasPredecessor is that of Options.
	HasPredecessor bool

	counterObserver *liveness.GatewayCounterObserver
	actionRecorder  *adminlog.Recorder
	outcomeSender   *outcomecopy.Sender
	// localNode shares the gateway's machine. It is the zero value if none is known.
	localNode placement.Node
}

// New starts the parts of a gateway. Call it on the loop, or before the loop runs.
func New(options Options) *Core {
	loop, timing := options.Loop, options.Timing
	core := &Core{Loop: loop, Timing: timing, HasPredecessor: options.HasPredecessor, Version: cmp.Or(options.Version, versions.NewTracker(versions.Latest))}
	pacer := background.NewPacer(loop)
	core.Router = router.New(router.Options{
		Loop: loop, Network: options.Network, Timing: timing, Seeds: options.Seeds, Pacer: pacer,
		Directory: func(key []byte, deadline time.Duration, done func([]protocol.Route, error)) {
			placement.LookupRoutes(core.Router, deadline, key, done)
		},
	})
	core.Recovery = newRecoveryClient(options, core.Router)
	core.counterObserver = liveness.NewGatewayCounterObserver(core.Router.GetOwner(), options.Network.Send)
	core.Oracle = oracle.NewClient(loop, core.Router)
	core.Oracle.StartClockReports(timing, cmp.Or(options.Address, options.RecordSigner.GetCertificate().Name), oracle.FormatMachineAliases(options.Address, "", options.BootID))
	batchSize := cmp.Or(options.SignatureBatchSize, defaultSignatureBatchSize)
	var sender protocol.QueueingSender = core.Router
	if options.WrapSender != nil {
		sender = options.WrapSender(sender)
	}
	core.Transactions = txn.NewClient(txn.Options{
		Loop: loop, Sender: sender, Oracle: core.Oracle, Timing: timing, TailCount: options.TailCount, Trace: core.Router.GetTrace(), Version: core.Version,
		SignRecords:        func(records [][]byte) [][]byte { return options.RecordSigner.SignBatches(records, batchSize) },
		SignatureBatchSize: batchSize,
		CanSign: func(startTimestamp uint64) bool {
			return core.Sealer.CanSign(startTimestamp) && core.Sealer.CheckNotSuperseded() == nil
		},
		CheckCancellation: func() error { return core.Sealer.CheckNotSuperseded() },
		VerifyTailCount: func(client *txn.Client, deadline time.Duration, done func(error)) {
			core.Sealer.VerifyTailCount(client, deadline, done)
		},
	})
	core.outcomeSender = outcomecopy.NewSender(outcomecopy.SenderOptions{
		Loop: loop, Network: options.Network, Timing: timing, GatewayName: options.RecordSigner.GetCertificate().Name,
		Owner: core.Router.GetOwner(), TakeOutcomes: core.Transactions.TakeUncopiedOutcomes,
	})
	core.Sealer = sealer.Start(sealer.Options{
		Loop: loop, Timing: timing, Logger: options.Logger, Transactions: core.Transactions, Oracle: core.Oracle,
		RecordSigner: options.RecordSigner, CheckpointSigner: options.CheckpointSigner, MaxRoundSize: options.MaxSealingRoundSize, ClusterID: options.ClusterID,
		CountExclusions: func() int { return len(core.Recovery.stores) },
	})
	core.Backup, core.History = backupsource.New(core.Sealer), history.New(core.Sealer)
	core.Ledger = ledger.New(core.Transactions, options.RecordSigner.GetKeyID())
	shards := sharding.NewGroup(sharding.Options{Loop: loop, Sender: sender, PeekUnavailable: core.Router.PeekUnavailable, Oracle: core.Oracle, Trace: core.Router.GetTrace()})
	core.Coordinators = Coordinators{group: shards, transactions: core.Transactions, ledger: core.Ledger, runLength: cmp.Or(options.ShardRunLength, defaultShardRunLength)}
	core.Recovery.deliverResults, core.Recovery.handleExclusion = shards.RunStep, func() {
		core.Sealer.HandleExclusion()
		core.Ledger.RescanHolds() // The gateway may have missed the steps of the recovery.
	}
	core.Ledger.StartExpiry(ledger.ExpiryOptions{Timing: timing, Logger: cmp.Or(options.Logger, slog.Default()), GetSealedState: func() (uint64, uint64, bool) {
		head := core.Sealer.GetLastHead()
		return head.Timestamp, head.Tree.Size, core.Sealer.IsActive()
	}})
	core.RandomReads = core.Transactions.NewRandomReadClient(pacer)
	core.Proofs = proofs.New(proofs.Options{
		Loop: loop, Logger: options.Logger, Sealer: core.Sealer, History: core.History, Ledger: core.Ledger,
		Transactions: core.Transactions, PacedTransactions: core.RandomReads,
	})
	core.Search = search.New(search.Options{Loop: loop, Logger: options.Logger, Timing: timing, Sender: core.Router, Transactions: core.Transactions, Sealer: core.Sealer, History: core.History})
	core.Health = health.StartGatewayMonitor(health.GatewayOptions{
		Environment: health.Environment{Loop: loop, Network: options.Network, Timing: timing, Logger: options.Logger, GetSite: func() string { return options.Rack }},
		Router:      core.Router, CPUCount: cmp.Or(options.CPUCount, defaultCPUCount), CanServe: func() bool { return core.checkService() == nil },
	})
	loop.Post(func() { eventloop.Spawn(loop, func(task *eventloop.Task) { core.runTailSizing(task, options) }) })
	return core
}

// CheckReadiness returns why clients should use another gateway, or nil.
func (c *Core) CheckReadiness() error { return cmp.Or(c.checkService(), c.Health.CheckHealth()) }

// checkService returns why the gateway cannot post transfers, or nil.
func (c *Core) checkService() error {
	switch newestTimestamp, _ := c.Sealer.GetNewestSample(); {
	case c.Oracle.CheckClock() != nil:
		return c.Oracle.CheckClock()
	case c.Sealer.CheckNotSuperseded() != nil:
		return sealer.ErrSuperseded
	case c.Transactions.IsArchiveUnchecked():
		return c.Transactions.CheckArchiveState()
	case !c.Sealer.IsReady():
		return errors.New("the gateway's signing key is not yet in the evidence log, or is revoked")
	case !c.Sealer.CanSign(newestTimestamp):
		return errors.New("the gateway cannot sign: its last check for a revocation of its key is out of date")
	case c.Sealer.HasRevokedCheckpointKey():
		return errors.New("the gateway's checkpoint key is revoked, so it cannot seal")
	case c.Oracle.IsUnavailable():
		return errors.New("the oracle is unreachable")
	default:
		return nil
	}
}

// HandleFrame implements transport.Handler.
func (c *Core) HandleFrame(peer string, frame []byte) {
	switch frame[0] {
	case protocol.FrameResponse:
		if !c.counterObserver.IsSuperseded(peer) {
			c.Router.HandleFrame(peer, frame)
		}
	case protocol.FrameCounter:
		c.Recovery.ExcludeStores(c.counterObserver.HandleFrame(peer, frame, c.Recovery.stores))
	case protocol.FrameHealth:
		c.Health.HandleFrame(peer, frame)
	case protocol.FrameRecovery:
		c.Recovery.handleFrame(peer, frame)
	case protocol.FrameOutcomeCopy:
		c.outcomeSender.HandleFrame(frame)
	case protocol.FrameActionCopies:
		if c.actionRecorder != nil {
			c.actionRecorder.HandleFrame(peer, frame)
		}
	}
}

// HandleDisconnect implements transport.Handler.
func (c *Core) HandleDisconnect(peer string) { c.Router.HandleDisconnect(peer) }
