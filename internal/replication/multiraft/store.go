package multiraft

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	// joinTickCount bounds the wait for all peers to answer after a restart.
	joinTickCount = 20
	// diskStallTickCount is the duration of a log write from which the disk counts as stalled.
	diskStallTickCount = 14
)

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
	// WitnessKey names the range whose hosts form the liveness.WitnessGroup, and Seeds the nodes that are
	// asked for its descriptor. Without a WitnessKey, only the peers of a store are its witnesses.
	WitnessKey []byte
	Seeds      []string
	// IsDeterministic is passed to storage.Options.
	IsDeterministic bool

	// CacheBytes is the size of Pebble's block cache.
	CacheBytes int64
	// BufferBytes is the size of the write-back buffers, and of the unflushed log, that starts a
	// flush. Entries are not applied while the buffers are at twice that size.
	BufferBytes int
	// LogBytes is the memory for applied entries, from which lagging followers catch up.
	LogBytes int
	// SnapshotBytesPerSecond limits the sum of all outgoing snapshots.
	SnapshotBytesPerSecond int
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

	witnessGroup *liveness.WitnessGroup

	replicas   map[protocol.RangeID]*replica
	byStartKey btree.Map[string, *replica]
	logs       map[protocol.RangeID]*rangeLog
	// tombstones holds the ID of the last removed replica of each range, which must not come back.
	tombstones map[protocol.RangeID]protocol.ReplicaID
	// earlyMessages holds recent messages for ranges that a split may be about to create.
	earlyMessages []earlyMessage

	// pending replicas may have requests to dispatch or a Raft Ready; executable ones have entries
	// to apply or reads to run; ticking ones get handleTick; dirty ones have unflushed state.
	pending, executable, ticking, dirty replicaList
	// executableOnLoop holds the executable replicas whose next work cannot run in a job.
	executableOnLoop replicaList
	// delayed replicas are followers that gather entries for a larger round.
	delayed replicaList
	// The remaining lists back VisitBusyLeaders, TakeChangedRanges and TakeActiveRanges.
	busy, changed, active replicaList

	shards [shardCount]shard
	// isInShards is set by runShards. frames and frameIndexes belong to sendOutboxes.
	isInShards   bool
	frames       []outgoingFrame
	frameIndexes map[destination]int

	ticker    ticker
	logWriter logWriter
	flusher   flusher
	snapshots snapshotTransfers

	// recovered holds the stored replicas between Open and Start.
	recovered            []replicaMetadata
	statistics           Statistics
	triggerDelayedRounds func()
	triggerWriteRelease  func()
	deferStep            func()
	now                  time.Duration
	tickCount            int
	queuedBytes          atomic.Int64
	// activeLeaderCount is the number of replicas that the last tick visited.
	activeLeaderCount int
	// hasUnsettledLeader is set by each leader that has work in progress at two ticks in a row.
	hasUnsettledLeader atomic.Bool
	onBusyLeader       func()
	hasJoined          bool
	isDiskStalled      bool
	isSlow             bool
}

// HandleFrame handles a protocol.FrameRequest, protocol.FramePeer or protocol.FrameWitness.
func (s *Store) HandleFrame(peer string, frame []byte) {
	s.countSkippedTicks()
	reader := codec.NewReader(frame[1:])
	switch {
	case frame[0] == protocol.FrameRequest:
		s.handleRequestFrame(peer, &reader)
	case frame[0] == protocol.FramePeer && transport.IsNode(peer):
		s.handlePeerFrame(peer, &reader)
	case frame[0] == protocol.FrameWitness && transport.IsNode(peer):
		s.witnessGroup.HandleFrame(peer, &reader)
	default:
		reader.Fail()
	}
	if err := reader.Err(); err != nil {
		s.options.Logger.Warn("dropped frame", "peer", peer, "frame_type", frame[0], "error", err)
	}
	s.triggerStep()
}

// HandleDisconnect implements transport.Handler.
func (s *Store) HandleDisconnect(peer string) {
	s.owners.HandleDisconnect(peer)
	s.monitor.HandleDisconnect(peer)
}

// triggerStep schedules runStep. In a shard, the caller of runShards completes the step.
func (s *Store) triggerStep() {
	if !s.isInShards {
		s.deferStep()
	}
}

// runStep sends replication traffic before it executes, so that both overlap. It starts one
// bounded round per replica and then yields, so that a long catch-up cannot delay heartbeats.
func (s *Store) runStep() {
	s.now = s.options.Loop.Now()
	s.processPending()
	s.startJobs()
	s.executeOnLoop()
	s.processPending()
	s.startStorageJob()
	if s.busy.hasReplicas() {
		s.markActive()
		s.onBusyLeader()
	}
	if s.hasUnstartedJobs() || s.executableOnLoop.hasReplicas() {
		s.options.Loop.Post(s.triggerStep)
	}
}

func (s *Store) processPending() {
	for s.runShards((*Store).countShardEvents, (*Store).processShard) {
		if s.delayed.hasReplicas() {
			s.triggerDelayedRounds()
		}
	}
	s.scheduleWriteRelease()
	s.startLogWrite()
	s.sendOutboxes()
}

func (s *Store) countShardEvents(h *shard) int {
	return len(h.synced) + len(h.inbox) + len(h.requests) + len(h.jobs.finished) +
		s.pending.countInShard(h) + s.executable.countInShard(h)
}

func (s *Store) processShard(h *shard) {
	if s.hasManyReplicas() {
		s.prefetchReplicas(h)
	}
	for _, held := range h.synced {
		held.deliverMessages()
	}
	for _, message := range h.inbox {
		s.receiveMessage(h, message)
	}
	for _, request := range h.requests {
		s.queueRequest(h, request)
	}
	for _, job := range h.jobs.finished {
		job.collectResults()
	}
	h.synced, h.inbox = clearSlice(h.synced), clearSlice(h.inbox)
	h.requests, h.jobs.finished = clearSlice(h.requests), clearSlice(h.jobs.finished)
	for s.pending.countInShard(h)+s.executable.countInShard(h) > 0 {
		for _, r := range s.pending.takePart(h) {
			if r.isRunning() && !r.isSuspended {
				r.dispatchRequests()
				r.pollReady()
				r.ensureCampaignTimer()
			}
		}
		s.beginRounds(h)
	}
}

func (s *Store) handleTick() {
	s.tickCount++
	s.now = s.options.Loop.Now()
	isStalled := s.logWriter.isWriting && s.tickCount-s.logWriter.startTick >= diskStallTickCount
	if isStalled && !s.isDiskStalled {
		s.options.Logger.Warn("disk is stalled; the store is silent until the log write returns")
	}
	s.isDiskStalled = isStalled
	s.owners.Tick()
	s.monitor.Tick(s.tickCount)
	s.tickWitnessGroup()
	s.joinIfConfirmed()
	s.activeLeaderCount = s.ticking.countReplicas()
	s.runShards(func(s *Store, h *shard) int { return s.ticking.countInShard(h) }, (*Store).tickShard)
	s.tickSnapshots()
	if t := &s.snapshots; s.hasUnsettledLeader.Swap(false) || !s.hasJoined || len(t.queued)+len(t.outgoing)+len(t.incoming) > 0 {
		s.markActive()
	}
	s.triggerStep()
}

func (s *Store) tickShard(h *shard) {
	for _, r := range s.ticking.takePart(h) {
		if r.isRunning() {
			r.handleTick()
		}
	}
}

func (s *Store) tickWitnessGroup() {
	if s.options.WitnessKey == nil {
		return
	}
	if r := s.findReplica(s.options.WitnessKey); r != nil {
		s.witnessGroup.ObserveDescriptor(r.descriptor)
	}
	s.witnessGroup.Tick(s.tickCount, !s.hasJoined)
	if !s.hasJoined && s.tickCount == 2*joinTickCount {
		s.options.Logger.Warn("store has not joined: neither all its peers nor a majority of the oracle's hosts have answered")
	}
}

// joinIfConfirmed lets the replicas take part in Raft once no peer can still report that the disk
// went back. After the timeout, the answers of a quorum of the witness group suffice, and a peer
// that has not answered stays excluded until it does.
func (s *Store) joinIfConfirmed() {
	if s.hasJoined {
		return
	}
	isQuorumSufficient := s.tickCount >= joinTickCount && (s.options.WitnessKey == nil || s.witnessGroup.HasQuorumAnswered())
	if !isQuorumSufficient && !s.monitor.HaveAllAnswered() {
		return
	}
	s.hasJoined = true
	s.options.Logger.Info("store joined", "store", s.id, "replica_count", len(s.replicas))
	for _, r := range s.byStartKey.Values() {
		r.scheduleFirstCampaign(0)
	}
}

func (s *Store) handlePeerChange(peer *liveness.Peer) {
	s.markActive()
	if !s.hasJoined {
		s.joinIfConfirmed()
		return
	}
	s.options.Logger.Info("peer changed state", "peer", peer.Address, "is_up", peer.IsUp())
	s.dropMessages(peer)
	for _, r := range s.byStartKey.Values() {
		if r.isRunning() {
			r.handlePeerChange(peer)
		}
	}
	s.triggerStep()
}

// findReplica returns the replica whose span contains key, or nil.
func (s *Store) findReplica(key []byte) (found *replica) {
	s.byStartKey.Descend(string(key), func(_ string, r *replica) bool {
		if r.descriptor.ContainsKey(key) {
			found = r
		}
		return false
	})
	return found
}

// findOverlapping returns a replica of another range whose span overlaps descriptor, or nil.
func (s *Store) findOverlapping(descriptor *protocol.Descriptor) *replica {
	if r := s.findReplica(descriptor.StartKey); r != nil && r.descriptor.ID != descriptor.ID {
		return r
	}
	var found *replica
	s.byStartKey.Ascend(string(descriptor.StartKey), func(_ string, r *replica) bool {
		if r.descriptor.ID != descriptor.ID && r.descriptor.Overlaps(descriptor) {
			found = r
		}
		return r.descriptor.ID == descriptor.ID
	})
	return found
}
