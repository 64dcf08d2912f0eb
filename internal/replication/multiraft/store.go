package multiraft

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/rejoin"
	"github.com/kalden/kalden/internal/replication/repair"
	"github.com/kalden/kalden/internal/replication/storage"
)

// diskStallTickCount is the duration of a log write from which the disk counts as stalled.
const diskStallTickCount = 14

// Options configures a Store.
type Options struct {
	Loop      eventloop.Loop
	Network   transport.Network
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	Timing    protocol.Timing
	// Fail stops the process and does not return. It can be called from any goroutine.
	Fail             func(error)
	OpenStateMachine OpenStateMachine
	// GetCachedRoute, if set, returns a hint for a key that the store does not hold.
	GetCachedRoute func(key []byte) (protocol.Route, bool)
	// CounterObserverKey names the range whose hosts form the liveness.CounterObserverGroup, and Seeds the nodes that are
	// asked for its descriptor. Without a CounterObserverKey, only the peers of a store are its observers.
	CounterObserverKey []byte
	Seeds              []string
	// Version tracks the cluster version. nil means that versions.Latest is active.
	Version *versions.Tracker
	// Provenance names the directory's owner and anchors. HasSharedAnchor is reported to operators.
	Provenance      provenance.Options
	HasSharedAnchor bool
	// NeedsLearner, if set, reports whether a range that the store leads must keep learner, and so must not finish a move yet.
	NeedsLearner func(descriptor *protocol.Descriptor, learner protocol.Replica) bool
	// IsDeterministic is passed to storage.Options.
	IsDeterministic bool

	// CacheBytes is the size of Pebble's block cache.
	CacheBytes int64
	// BufferBytes is the size of the write-back buffers, and of the unflushed log, that starts a
	// flush. Entries are not applied while the buffers are at twice that size.
	BufferBytes int
	// LogBytes is the memory for applied entries, from which lagging followers catch up.
	LogBytes int
}

// Store holds the replicas of one data directory. All methods run on the loop.
//
// Events only change state in memory, queue messages and put replicas on work lists. Once per loop
// batch, runStep turns them into one frame per destination, one log write and one round of execution.
type Store struct {
	options Options
	id      protocol.StoreID
	engine  *storage.Engine
	monitor *liveness.Monitor
	owners  *liveness.Owners
	pacer   *background.Pacer

	replicas   map[protocol.RangeID]*replica
	byStartKey spanIndex
	logs       map[protocol.RangeID]*rangeLog
	// tombstones holds the ID of the last removed replica of each range, which must not come back.
	tombstones map[protocol.RangeID]protocol.ReplicaID
	// conflicts holds those of earlier processes.
	conflicts map[protocol.RangeID]storedConflict

	// pending replicas may have requests to dispatch or a Raft Ready; ticking ones get handleTick.
	pending, ticking replicaList
	// The remaining lists back VisitBusyLeaders, TakeChangedRanges and TakeActiveRanges.
	busy, changed, active replicaList
	shards                [shardCount]shard

	// Each part owns the state of one concern.
	scheduler        scheduler
	ticker           ticker
	handshake        handshake
	requestRouter    requestRouter
	peerRouter       peerRouter
	frameSender      frameSender
	executor         executor
	logWriter        logWriter
	flusher          flusher
	snapshots        snapshots
	verificationJobs *background.JobQueue
	repairer         *repair.Repairer[*failedReplica]
	scrubber         repair.Scrubber
	diskWatchdog     diskWatchdog

	// rejoining holds the replicas that have not caught up since they were opened. They share the buffer rejoinView.
	rejoining  []*replica
	rejoinView rejoin.View
	// recovered holds the stored replicas between Open and Start.
	recovered  []replicaMetadata
	statistics Statistics
	now        time.Duration
	tickCount  int
	// activeLeaderCount is the number of replicas that the last tick visited.
	activeLeaderCount int
	// hasUnsettledLeader is set by each leader that has work in progress at two ticks in a row.
	hasUnsettledLeader atomic.Bool
	onBusyLeader       func()
	onTick             func()
	isSlow             bool
	sites              Sites
	// reportedConflicts are stored, or about to be.
	reportedConflicts []reportedConflict
	// pendingCreationCount counts the empty replicas that are reserved and not yet stored.
	pendingCreationCount int
	// mayHaveIncompleteRange is set with each incomplete descriptor, and cleared by listWaits.
	mayHaveIncompleteRange bool
	// mayHaveSilentMember is set with each descriptor and change of a peer, and cleared by listSilentStores.
	mayHaveSilentMember bool
}

func newStore(options Options) *Store {
	s := &Store{
		options:      options,
		owners:       liveness.NewOwners(),
		pacer:        background.NewPacer(options.Loop),
		replicas:     make(map[protocol.RangeID]*replica),
		logs:         make(map[protocol.RangeID]*rangeLog),
		tombstones:   make(map[protocol.RangeID]protocol.ReplicaID),
		conflicts:    make(map[protocol.RangeID]storedConflict),
		onBusyLeader: func() {},
		onTick:       func() {},
	}
	s.scheduler = scheduler{store: s, deferStep: eventloop.NewTrigger(options.Loop, s.scheduler.runStep)}
	s.logWriter = logWriter{store: s, observedCounters: liveness.NewObservedCounters(), open: &logBatch{sequence: 1}, writing: &logBatch{}}
	s.frameSender = frameSender{store: s, frameIndexes: make(map[destination]int), deferred: make(map[*liveness.Peer][]byte)}
	s.ticker.store, s.handshake.store, s.requestRouter.store, s.peerRouter.store, s.executor.store = s, s, s, s, s
	s.peerRouter.removals = make(map[protocol.RangeID]removal)
	s.diskWatchdog.FS = options.FS
	s.flusher.store, s.snapshots = s, s.newSnapshots()
	s.verificationJobs = s.pacer.NewJobQueue(background.ClassVerification, s.snapshots.environment.ChunkBytes)
	s.executor.triggerDelayedRounds = eventloop.NewDelayedTrigger(options.Loop, followerRoundDelay, s.executor.startDelayedRounds)
	s.requestRouter.triggerWriteRelease = eventloop.NewDelayedTrigger(options.Loop, options.Timing.Apply(lazyReleaseInterval), s.requestRouter.releaseDueWrites)
	for index, list := range []*replicaList{
		&s.pending, &s.ticking, &s.busy, &s.changed, &s.active, &s.flusher.dirty, &s.flusher.blocked,
		&s.executor.executable, &s.executor.executableOnLoop, &s.executor.delayed, &s.executor.paused,
	} {
		list.bit = 1 << index
	}
	for index := range s.shards {
		s.shards[index].index = index
	}
	return s
}

// HandleFrame handles a protocol.FrameRequest, protocol.FramePeer or protocol.FrameCounter.
func (s *Store) HandleFrame(peer string, frame []byte) {
	s.ticker.countSkippedTicks()
	reader := codec.NewReader(frame[1:])
	switch {
	case frame[0] == protocol.FrameRequest:
		if !transport.IsNode(peer) && s.options.CounterObserverKey != nil {
			s.handshake.observerGroup.ObserveGateway(peer)
		}
		s.requestRouter.handleRequestFrame(peer, &reader)
	case frame[0] == protocol.FramePeer && transport.IsNode(peer):
		s.peerRouter.handlePeerFrame(peer, &reader)
	case liveness.IsFenceFrame(frame):
		s.handshake.fencer.HandleFrame(peer, frame)
	case frame[0] == protocol.FrameCounter:
		s.handshake.observerGroup.HandleFrame(peer, &reader)
		s.handshake.joinIfConfirmed()
		s.storeReportedConflicts()
	default:
		reader.Fail()
	}
	if err := reader.Err(); err != nil {
		s.options.Logger.Warn("dropped frame", "peer", peer, "frame_type", frame[0], "error", err)
	}
	s.scheduler.triggerStep()
}

// HandleDisconnect implements transport.Handler.
func (s *Store) HandleDisconnect(peer string) {
	s.owners.HandleDisconnect(peer)
	s.monitor.HandleDisconnect(peer)
	s.handshake.observerGroup.HandleDisconnect(peer)
}

func (s *Store) getTick() int { return s.tickCount }

func (s *Store) handleTick() {
	s.tickCount++
	s.now = s.options.Loop.Now()
	s.logWriter.detectStall()
	s.flusher.detectStall()
	s.flusher.measureBacklog()
	s.diskWatchdog.detectStall(s)
	s.executor.detectStall()
	s.logWriter.recordCommitIndexes()
	s.owners.Tick()
	s.monitor.Tick(s.tickCount)
	s.handshake.tickHandshake()
	s.tickRejoiningReplicas()
	s.activeLeaderCount = s.ticking.countReplicas()
	s.scheduler.runShards(func(h *shard) int { return s.ticking.countInShard(h) }, s.scheduler.tickShard)
	s.repairer.HandleTick()
	s.onTick()
	s.snapshots.handleTick()
	if s.hasUnsettledLeader.Swap(false) || !s.handshake.hasJoined || s.snapshots.isSending() || s.snapshots.receiver.IsReceiving() {
		s.ticker.markActive()
	}
	s.scheduler.triggerStep()
}

func (s *Store) handlePeerChange(peer *liveness.Peer) {
	s.ticker.markActive()
	if s.mayHaveSilentMember = true; !s.handshake.hasJoined {
		return
	}
	// Heartbeats end with the last shared range, which is no failure.
	if peer.IsWatched() {
		s.options.Logger.Info("peer changed state", "peer", peer.Address, "is_up", peer.IsUp())
	}
	if s.peerRouter.dropMessages(peer); !peer.IsUp() {
		s.frameSender.dropMessages(peer)
	}
	for _, r := range s.byStartKey.Values() {
		if r.isRunning() {
			r.membership.markUnpolledResponses(peer)
			r.election.handlePeerChange(peer)
			r.restartRejoinRoundWith(peer)
		}
	}
	s.scheduler.triggerStep()
}
