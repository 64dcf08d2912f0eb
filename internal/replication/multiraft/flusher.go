package multiraft

import (
	"slices"

	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/replication/storage"
)

// flushTickCount bounds how long applied changes stay unflushed, and with it the replay at restart.
const flushTickCount = 600

// minBacklogLimitBytes is the least limit on the unapplied entries of all replicas together. Once they exceed it, each
// replica still accepts 1/backlogShareCount of that limit, so that a slow range does not stop the others.
// Beyond twice the limit, a replica accepts entries only after it has applied all committed ones.
const (
	minBacklogLimitBytes = 16 << 20
	backlogShareCount    = 256
	// The backlog is measured at each tick, and after backlogSampleBytes of new entries: leaders can resend more than the limit within one tick.
	backlogSampleBytes = minBacklogLimitBytes / 8
)

// flusher writes the buffers of all dirty replicas to storage, and runs the jobs that replace or
// delete a span. Jobs run together after a flush, which includes the replicas only if they are due
// or one has split. The stored spans are thus always those that the store once had, and never overlap.
type flusher struct {
	store                        *Store
	jobs                         []storageJob
	isRunning, hasUnflushedSplit bool
	// finishFlush is set from the end of the write until all rounds have ended.
	finishFlush func()
	// sequence counts the durable flushes of the store.
	sequence uint64
	// bufferedBytes and unflushedLogBytes have accumulated since the last flush began, at lastTick.
	bufferedBytes     int
	unflushedLogBytes int
	lastTick          int
	// backlogBytes estimates the unapplied entries of all replicas, and heldOutcomeBytes is the size of their outcomes. unmeasuredBytes were appended since.
	backlogBytes, heldOutcomeBytes, unmeasuredBytes int
	// earlyBytes advances the next flush at random. Replicas apply the same entries, and would
	// otherwise all flush and compact at once, leaving no fast quorum.
	earlyBytes int
	// dirty replicas have unflushed state; blocked ones have entries to apply once the buffers have room.
	dirty, blocked replicaList
	// These describe the running flush: see detectStall.
	startTick, blockedTickCount int
	isStalled                   bool
}

// storageJob writes metadata atomically with ingestion or, if that is nil, with spans.
type storageJob struct {
	// prepare, if set, runs outside the loop before the write.
	prepare   func()
	ingestion *storage.Ingestion
	spans     []storage.Span
	metadata  []storage.MetadataWrite
	done      func()
}

type flushedLog struct {
	log   *rangeLog
	index uint64
}

func (a *applier) markDirty() {
	r := a.replica
	byteCount := r.rows.GetBufferedBytes()
	r.shard.bufferedBytes += byteCount - a.bufferedBytes
	a.bufferedBytes = byteCount
	r.store.flusher.dirty.addReplica(r)
}

// saveMetadata moves all state of the replica into its rows, and returns what completes them.
// isSaved is false if the replica has failed. No job may own the replica.
func (a *applier) saveMetadata() (metadata replicaMetadata, isSaved bool) {
	isSaved = a.runGuarded(func() { metadata = a.buildMetadata() })
	return metadata, isSaved
}

// buildMetadata is saveMetadata within catchFailure. Except for a system range, it may run on any thread.
func (a *applier) buildMetadata() replicaMetadata {
	r := a.replica
	if r.isRunning() && (r.applied.Index < r.log.flushedIndex || r.applied.Index > r.log.commit || r.log.commit > r.log.getLastIndex()) {
		invariant.Failf("flushed_index=%d applied_index=%d commit_index=%d last_index=%d are not ascending",
			r.log.flushedIndex, r.applied.Index, r.log.commit, r.log.getLastIndex())
	}
	return replicaMetadata{descriptor: r.descriptor, applied: r.applied, state: r.machine.Save(), termGaps: r.log.termGaps}
}

// saveReplicas is saveMetadata of all replicas, in parallel: the loop waits while they write their locks, of which
// an overloaded store has a million. The result of a failed replica is invalid.
func (f *flusher) saveReplicas(replicas []*replica) []replicaMetadata {
	metadata, failures := make([]replicaMetadata, len(replicas)), make([]error, len(replicas))
	f.store.options.Loop.RunParallel(len(replicas), len(replicas), func(index int) {
		if r := replicas[index]; !r.isSystem() && r.applier.failure == nil {
			failures[index] = catchFailure(func() { metadata[index] = r.applier.buildMetadata() })
		}
	})
	for index, r := range replicas {
		if r.applier.recordFailure(failures[index]); r.isSystem() {
			metadata[index], _ = r.applier.saveMetadata()
		}
	}
	return metadata
}

// LimitBlockCache is storage.Engine.LimitCache.
func (s *Store) LimitBlockCache(byteCount int64) { s.engine.LimitCache(byteCount) }

// LimitRunFilters is storage.Engine.LimitRunFilters.
func (s *Store) LimitRunFilters(byteCount int64) { s.engine.LimitRunFilters(byteCount) }

func (f *flusher) isBufferFull() bool { return f.bufferedBytes >= 2*f.store.options.BufferBytes }

// isApplyBehind reports whether r should accept no more entries until it has applied some.
func (f *flusher) isApplyBehind(r *replica) bool {
	if len(r.applier.committed) == 0 {
		return false
	}
	limit := f.store.options.BufferBytes
	backlogLimit := max(limit, minBacklogLimitBytes)
	return r.log.entryBytes >= limit && r.log.measureAfter(r.applied.Index) >= limit ||
		f.isBufferFull() && f.unflushedLogBytes >= 4*limit ||
		f.backlogBytes >= backlogLimit && r.log.estimateBytesAfter(r.applied.Index) >= backlogLimit/backlogShareCount ||
		f.backlogBytes >= 2*backlogLimit
}

func (f *flusher) measureBacklog() {
	f.backlogBytes, f.heldOutcomeBytes, f.unmeasuredBytes = 0, 0, 0
	for _, r := range f.store.replicas {
		f.heldOutcomeBytes += r.applier.heldOutcomeBytes
		if len(r.applier.committed) > 0 {
			f.backlogBytes += r.log.estimateBytesAfter(r.applied.Index)
		}
	}
}

// enqueueStorageJob writes job outside the loop after a flush, and then calls job.done on the loop.
func (f *flusher) enqueueStorageJob(job storageJob) {
	f.jobs = append(f.jobs, job)
	f.store.scheduler.triggerStep()
}

// writeStorageJobs runs outside the loop. The spans of jobs are disjoint, because each is reserved
// by a stopped replica.
func (f *flusher) writeStorageJobs(jobs []storageJob) {
	s := f.store
	var spans []storage.Span
	var metadata []storage.MetadataWrite
	for _, job := range jobs {
		if job.prepare != nil {
			job.prepare()
		}
		if spans = append(spans, job.spans...); job.ingestion != nil {
			s.checkIO("install snapshot", job.ingestion.Commit(job.metadata))
		} else {
			metadata = append(metadata, job.metadata...)
		}
	}
	if len(spans)+len(metadata) > 0 {
		s.checkIO("replace spans", s.engine.ReplaceSpans(spans, metadata))
	}
}

// startStorageJob also finishes the previous one. Both change the buffers, which no round may be using.
func (f *flusher) startStorageJob() {
	s := f.store
	if finish := f.finishFlush; finish != nil {
		if !s.executor.pauseRounds() {
			return
		}
		f.finishFlush = nil
		finish()
	}
	isFlushDue := f.dirty.hasReplicas() && (f.bufferedBytes >= s.options.BufferBytes-f.earlyBytes ||
		f.unflushedLogBytes >= 2*s.options.BufferBytes || s.tickCount-f.lastTick >= flushTickCount)
	// A store that applies nothing still logs the counters that it observes, and only a flush truncates the log.
	isFlushDue = isFlushDue || s.tickCount-f.lastTick >= flushTickCount && s.handshake.hasJoined && s.logWriter.segment > s.logWriter.markSegment
	if f.isRunning || len(f.jobs) == 0 && !isFlushDue {
		s.executor.resumeRounds()
		return
	}
	if !s.executor.pauseRounds() {
		return
	}
	defer s.executor.resumeRounds()
	jobs, hasReplicas := f.jobs, isFlushDue || f.hasUnflushedSplit
	flush, flushedLogs := f.beginFlush(hasReplicas)
	f.jobs, f.isRunning, f.startTick = nil, true, s.tickCount
	finish := func() {
		flush.Finish()
		f.isRunning, f.isStalled, f.blockedTickCount = false, false, 0
		f.sequence++
		for _, flushed := range flushedLogs {
			flushed.log.flushedIndex = flushed.index
		}
		for _, job := range jobs {
			job.done()
		}
		if hasReplicas {
			s.statistics.FlushCount++
			f.compactLogs()
			s.logWriter.truncateLog()
		}
		s.scheduler.triggerStep()
	}
	s.options.Loop.Go(func() {
		s.checkIO("flush rows", flush.Write())
		f.writeStorageJobs(jobs)
	}, func() {
		f.finishFlush = finish
		s.scheduler.triggerStep()
	})
}

func (f *flusher) beginFlush(hasReplicas bool) (*storage.Flush, []flushedLog) {
	s := f.store
	writes := []storage.MetadataWrite{storeMetadata{s.id, f.sequence + 1, s.logWriter.counter}.newWrite()}
	if !hasReplicas {
		return s.engine.BeginFlush(nil, writes), nil
	}
	var ranges []*storage.Range
	var flushedLogs []flushedLog
	replicas := slices.DeleteFunc(slices.Clone(f.dirty.takeReplicas()), func(r *replica) bool { return s.replicas[r.descriptor.ID] != r || r.isOverwritten })
	for index, metadata := range f.saveReplicas(replicas) {
		r := replicas[index]
		if saved := r.applier.takeFlushState(metadata); saved != nil {
			writes = append(writes, saved.metadata.newWrite())
			ranges = append(ranges, saved.rows)
			flushedLogs = append(flushedLogs, flushedLog{r.log, saved.metadata.applied.Index})
		}
	}
	f.bufferedBytes, f.unflushedLogBytes, f.lastTick, f.hasUnflushedSplit = 0, 0, s.tickCount, false
	f.earlyBytes = s.options.Loop.GetRandom().IntN(s.options.BufferBytes/3 + 1)
	for _, r := range f.blocked.takeReplicas() {
		s.executor.executable.addReplica(r)
	}
	return s.engine.BeginFlush(ranges, writes), flushedLogs
}
