package multiraft

import (
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/cpu"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
)

// counterTickCount is how long changed observed counters may wait for a batch to share.
const counterTickCount = 10

// logWriter groups the records of all replicas into batches, of which one is written at a time.
type logWriter struct {
	store            *Store
	log              *raftlog.Log
	observedCounters *liveness.ObservedCounters
	// open collects records while writing is on its way to the disk.
	open, writing *logBatch
	isWriting     bool
	isPreparing   bool
	isDiskStalled bool
	startTick     int
	// startTime is that of the latest write, and writeTime the total duration of the finished ones.
	startTime, writeTime time.Duration
	slowWriteFilter      slowtrace.LogFilter
	// syncedSequence is the sequence number of the last durable batch, and segment its segment.
	syncedSequence uint64
	segment        uint64
	// counter is the durable sync counter. Batches without records do not raise it, or two stores
	// would keep observing each other.
	counter uint64
	// markSegment is the segment below which the next truncation releases the log.
	markSegment uint64
}

type logBatch struct {
	sequence uint64
	parts    [shardCount]logBatchPart
	// raisesCounter makes the batch count although it may have no records.
	raisesCounter bool
	// callbacks run after the sync.
	callbacks []func()
	// truncateSegment, if not zero, releases the segments below it after the sync.
	truncateSegment uint64
}

// logBatchPart is the part of a batch that one shard writes.
type logBatchPart struct {
	records recordBuffer
	// responses and outboxes are released by the sync.
	outboxes  outboxSet
	responses []heldResponses
	_         cpu.CacheLinePad
}

func (b *logBatch) getPart(log *rangeLog) *logBatchPart { return &b.parts[getShardIndex(log.rangeID)] }

// holdResponses keeps votes and acknowledgements, a leader's own included, until the batch is durable.
// A follower's acknowledgements are encoded now, while the replica is in the CPU cache.
//
// The library may take the entries for stable at once. That only lets it apply committed entries which
// this log may yet lose, so a leader whose followers form a quorum answers without waiting for its disk.
func (b *logBatch) holdResponses(held heldResponses) {
	r, part := held.replica, b.getPart(held.replica.log)
	held.messages = slices.DeleteFunc(held.messages, func(message *raftpb.Message) bool {
		switch {
		case r.election.leaderID == 0:
			return false
		case message.GetType() == raftpb.MsgStorageAppendResp:
			_ = r.raft.Step(message) // handleReady schedules what this makes applicable.
		case message.GetType() == raftpb.MsgAppResp && message.GetTo() != uint64(r.id):
			r.encodeRaftMessage(&part.outboxes, r.membership.findMember(protocol.ReplicaID(message.GetTo())), message)
		default:
			return false
		}
		return true
	})
	if len(held.messages) > 0 {
		part.responses = append(part.responses, held)
	}
}

type heldResponses struct {
	replica  *replica
	messages []*raftpb.Message
}

func (w *logWriter) isLogSynced(log *rangeLog) bool { return log.lastBatch <= w.syncedSequence }

// findUnsyncedBatch returns the batch that holds the latest record of log, or nil if it is durable.
func (w *logWriter) findUnsyncedBatch(log *rangeLog) *logBatch {
	switch {
	case w.isLogSynced(log):
		return nil
	case log.lastBatch == w.open.sequence:
		return w.open
	default:
		return w.writing
	}
}

// getStartBatch returns the batch that makes the unsynced starts of other stores durable. There must be one.
func (w *logWriter) getStartBatch() *logBatch {
	if w.observedCounters.HasUnwrittenStarts() {
		return w.open
	}
	return w.writing
}

// runAfterLogSync calls done once the latest record of log is durable.
func (w *logWriter) runAfterLogSync(log *rangeLog, done func()) {
	if batch := w.findUnsyncedBatch(log); batch != nil {
		batch.callbacks = append(batch.callbacks, done)
	} else {
		done()
	}
}

// appendToLog handles a MsgStorageAppend. A new commit index alone is written only for placement,
// whose replicas must know the names of the nodes after a restart, even if no leader is elected,
// and for history, whose replicas must then prove that they are complete.
func (w *logWriter) appendToLog(r *replica, message *raftpb.Message) {
	log, entries := r.log, message.GetEntries()
	mustSync := len(entries) > 0
	if message.Term != nil {
		mustSync = mustSync || message.GetTerm() != log.term || message.GetVote() != log.vote || r.descriptor.IsHistory() ||
			r.isSystem() && keyspace.GetTable(r.descriptor.StartKey) == keyspace.TablePlacement
		log.term, log.vote, log.commit = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	if mustSync {
		log.appendEntries(entries)
		w.addRecord(log, entries)
		r.shard.logBytes += measureEntries(entries)
	}
	held := heldResponses{r, message.GetResponses()}
	if batch := w.findUnsyncedBatch(log); batch == nil {
		held.deliverMessages()
	} else {
		batch.holdResponses(held)
	}
}

// dropResponses removes the messages to the members on peer from each element of responses.
func dropResponses(responses []heldResponses, peer *liveness.Peer) {
	for index, held := range responses {
		responses[index].messages = slices.DeleteFunc(held.messages, func(message *raftpb.Message) bool {
			m := held.replica.membership.findMember(protocol.ReplicaID(message.GetTo()))
			return m != nil && m.peer == peer
		})
	}
}

func (h heldResponses) deliverMessages() {
	for _, message := range h.messages {
		if h.replica.isRunning() {
			h.replica.routeRaftMessage(message)
		}
	}
}

func (w *logWriter) addRecord(log *rangeLog, entries []*raftpb.Entry) {
	part := w.open.getPart(log)
	part.records.appendRecord(log.takeSummary(), entries)
	log.lastBatch = w.open.sequence
}

// recordCommitIndexes runs only while a peer is down, which the loss of entries to an old copy requires.
// After a restart, a replica defends just the entries that it knows to be committed (see conflict.go).
func (w *logWriter) recordCommitIndexes() {
	if s := w.store; s.tickCount%counterTickCount == 0 && !s.monitor.AreAllPeersUp() {
		s.byStartKey.Scan(func(_ string, r *replica) bool {
			if r.election.leaderID != 0 {
				w.recordCommitIndex(r.log)
			}
			return true
		})
	}
}

// recordCommitIndex adds a record on which no vote or acknowledgement depends, so none waits for it.
func (w *logWriter) recordCommitIndex(log *rangeLog) {
	if lastBatch := log.lastBatch; log.commit > max(log.recordedCommit, log.flushedIndex) {
		w.addRecord(log, nil)
		log.lastBatch = lastBatch
	}
}

func (w *logWriter) startLogWrite() {
	s := w.store
	recordBytes := 0
	for index := range w.open.parts {
		recordBytes += w.open.parts[index].records.countBytes()
	}
	areCountersDue := s.handshake.hasJoined && (w.observedCounters.HasUnwrittenStarts() || w.observedCounters.HasChanges() && s.tickCount-w.startTick >= counterTickCount)
	raisesCounter := recordBytes > 0 || w.open.raisesCounter
	if w.isWriting || !s.handshake.canWrite || !raisesCounter && w.open.truncateSegment == 0 && !areCountersDue {
		return
	}
	w.isWriting, w.startTick, w.startTime = true, s.tickCount, s.options.Loop.Now()
	w.open, w.writing = w.writing, w.open
	w.open.sequence = w.writing.sequence + 1
	counter, truncateSegment := w.counter, w.writing.truncateSegment
	if raisesCounter && !s.handshake.hasJoined {
		counter += s.handshake.startIncrement
	} else if raisesCounter {
		counter++
	}
	header := batchHeader{s.id, counter, s.flusher.sequence}.encodeWithCounters(w.observedCounters)
	manifest, body := append(make([][]byte, 0, 1+shardCount), header), make([][]byte, 0, shardCount)
	for index := range w.writing.parts {
		records := &w.writing.parts[index].records
		manifest, body = append(manifest, records.summaries), append(body, records.body)
	}
	var segment uint64
	var needsPrepare bool
	isTrusted, catchUps := s.handshake.isConfirmed, s.handshake.catchUps.takeUnwritten() // This batch makes the catch-up durable.
	s.options.Loop.Go(func() {
		s.checkIO("append to log", w.log.Append(manifest, body))
		s.checkIO("write volatile anchor", s.handshake.volatileAnchor.WriteCounter(s.id, counter, isTrusted, catchUps...))
		if truncateSegment != 0 {
			w.log.Truncate(truncateSegment)
		}
		segment, needsPrepare = w.log.GetSegment(), w.log.NeedsPrepare()
	}, func() {
		w.counter, w.segment = counter, segment
		s.statistics.LogWrittenBytes += uint64(recordBytes)
		w.finishLogWrite()
		if needsPrepare && !w.isPreparing {
			w.isPreparing = true
			s.options.Loop.Go(func() { s.checkIO("prepare log segment", w.log.Prepare()) }, func() { w.isPreparing = false })
		}
	})
}

func (w *logWriter) finishLogWrite() {
	s := w.store
	batch := w.writing
	w.isWriting, w.syncedSequence, w.isDiskStalled = false, batch.sequence, false
	s.monitor.SetCounter(w.counter)
	w.observedCounters.MarkSynced()
	s.statistics.LogSyncCount++
	duration := s.options.Loop.Now() - w.startTime
	s.pacer.RecordLatency(background.SignalLogWrite, duration, 0)
	s.executor.slots.recordLogWrite(w.startTime+duration, duration)
	if w.writeTime += duration; w.slowWriteFilter.ShouldLog(w.startTime+duration, duration) {
		s.options.Logger.Info("slow log write", "duration", duration)
	}
	for index := range batch.parts {
		part, h := &batch.parts[index], &s.shards[index]
		h.synced = append(h.synced, part.responses...)
		part.outboxes.moveMessages(&h.outboxes)
		part.records.clearRecords()
		part.responses = clearSlice(part.responses)
	}
	for _, callback := range batch.callbacks {
		callback()
	}
	batch.sequence, batch.callbacks, batch.truncateSegment, batch.raisesCounter = 0, nil, 0, false
	s.handshake.scheduleAnchorWrite()
	s.scheduler.triggerStep()
}

// truncateLog releases the segments from before the previous call, after a flush. It first writes
// again what they alone may hold: every hard state, and the unflushed entries of a stuck range.
// It waits for committed entries to be flushed, because a backlog of them takes too long to encode.
func (w *logWriter) truncateLog() {
	s := w.store
	if w.segment <= w.markSegment {
		return
	}
	for _, r := range s.replicas {
		if r.isRunning() && r.log.getDurableIndex() < min(r.log.commit, r.log.markIndex) {
			return
		}
	}
	for _, rangeID := range slices.Sorted(maps.Keys(s.logs)) {
		log := s.logs[rangeID]
		var entries []*raftpb.Entry
		if durableIndex := log.getDurableIndex(); durableIndex < log.markIndex {
			entries = log.getEntries(durableIndex+1, log.getLastIndex()+1, math.MaxUint64)
		}
		w.addRecord(log, entries)
		log.markIndex = log.getLastIndex()
	}
	w.observedCounters.MarkAllChanged()
	w.open.truncateSegment, w.markSegment = w.markSegment, w.segment
}

func (w *logWriter) detectStall() {
	isStalled := w.isWriting && w.store.tickCount-w.startTick >= diskStallTickCount
	if isStalled && !w.isDiskStalled {
		w.store.options.Logger.Warn("disk is stalled; the store is silent until the log write returns")
	}
	w.isDiskStalled = isStalled
}
