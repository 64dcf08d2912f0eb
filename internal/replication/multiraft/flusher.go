package multiraft

import "github.com/kalden/kalden/internal/replication/storage"

// flushTickCount bounds how long applied changes stay unflushed, and with it the replay at restart.
const flushTickCount = 600

// flusher writes the buffers of all dirty replicas to storage, and runs the jobs that replace or
// delete a span. Jobs run together after a flush, which includes the replicas only if they are due
// or one has split. The stored spans are thus always those that the store once had, and never overlap.
type flusher struct {
	jobs                         []storageJob
	isRunning, hasUnflushedSplit bool
	// sequence counts the durable flushes of the store.
	sequence uint64
	// bufferedBytes and unflushedLogBytes have accumulated since the last flush began, at lastTick.
	bufferedBytes     int
	unflushedLogBytes int
	lastTick          int
	// earlyBytes advances the next flush at random. Replicas apply the same entries, and would
	// otherwise all flush and compact at once, leaving no fast quorum.
	earlyBytes int
	// blocked replicas have entries to apply once the buffers have room.
	blocked replicaList
}

// storageJob writes metadata atomically with ingestion or, if that is nil, with spans.
type storageJob struct {
	ingestion *storage.Ingestion
	spans     []storage.Span
	metadata  []storage.MetadataWrite
	done      func()
}

type flushedLog struct {
	log   *rangeLog
	index uint64
}

func (r *replica) markDirty() {
	byteCount := r.rows.GetBufferedBytes()
	r.shard.bufferedBytes += byteCount - r.bufferedBytes
	r.bufferedBytes = byteCount
	r.store.dirty.addReplica(r)
}

// saveMetadata moves all state of the replica into its rows, and returns what completes them.
func (r *replica) saveMetadata() replicaMetadata {
	r.joinExecution()
	return replicaMetadata{descriptor: r.descriptor, applied: r.applied, state: r.machine.Save()}
}

func (s *Store) isBufferFull() bool { return s.flusher.bufferedBytes >= 2*s.options.BufferBytes }

// isApplyBehind reports whether r should accept no more entries until it has applied some.
func (s *Store) isApplyBehind(r *replica) bool {
	if len(r.committed) == 0 {
		return false
	}
	limit := s.options.BufferBytes
	return r.log.entryBytes >= limit && r.log.measureAfter(r.applied.index) >= limit ||
		s.isBufferFull() && s.flusher.unflushedLogBytes >= 4*limit
}

// enqueueStorageJob writes job outside the loop after a flush, and then calls job.done on the loop.
func (s *Store) enqueueStorageJob(job storageJob) {
	s.flusher.jobs = append(s.flusher.jobs, job)
	s.triggerStep()
}

// writeStorageJobs runs outside the loop. The spans of jobs are disjoint, because each is reserved
// by a stopped replica.
func (s *Store) writeStorageJobs(jobs []storageJob) {
	var spans []storage.Span
	var metadata []storage.MetadataWrite
	for _, job := range jobs {
		if spans = append(spans, job.spans...); job.ingestion != nil {
			s.checkIO("install snapshot", job.ingestion.Commit(job.metadata))
		} else {
			metadata = append(metadata, job.metadata...)
		}
	}
	if len(spans) > 0 {
		s.checkIO("replace spans", s.engine.ReplaceSpans(spans, metadata))
	}
}

func (s *Store) startStorageJob() {
	f := &s.flusher
	isFlushDue := s.dirty.hasReplicas() && (f.bufferedBytes >= s.options.BufferBytes-f.earlyBytes ||
		f.unflushedLogBytes >= 2*s.options.BufferBytes || s.tickCount-f.lastTick >= flushTickCount)
	if f.isRunning || len(f.jobs) == 0 && !isFlushDue {
		return
	}
	jobs, hasReplicas := f.jobs, isFlushDue || f.hasUnflushedSplit
	flush, flushedLogs := s.beginFlush(hasReplicas)
	f.jobs, f.isRunning = nil, true
	s.options.Loop.Go(func() {
		s.checkIO("flush rows", flush.Write())
		s.writeStorageJobs(jobs)
	}, func() {
		s.joinAll()
		flush.Finish()
		f.isRunning = false
		f.sequence++
		for _, flushed := range flushedLogs {
			flushed.log.flushedIndex = flushed.index
		}
		for _, job := range jobs {
			job.done()
		}
		if hasReplicas {
			s.statistics.FlushCount++
			s.compactLogs()
			s.truncateLog()
		}
		s.triggerStep()
	})
}

func (s *Store) beginFlush(hasReplicas bool) (*storage.Flush, []flushedLog) {
	s.joinAll()
	f := &s.flusher
	writes := []storage.MetadataWrite{storeMetadata{s.id, f.sequence + 1, s.logWriter.counter}.newWrite()}
	if !hasReplicas {
		return s.engine.BeginFlush(nil, writes), nil
	}
	var ranges []*storage.Range
	var flushedLogs []flushedLog
	for _, r := range s.dirty.takeReplicas() {
		if s.replicas[r.descriptor.ID] == r && !r.isOverwritten {
			writes = append(writes, r.saveMetadata().newWrite())
			ranges = append(ranges, r.rows)
			flushedLogs = append(flushedLogs, flushedLog{r.log, r.applied.index})
			r.bufferedBytes = 0
		}
	}
	f.bufferedBytes, f.unflushedLogBytes, f.lastTick, f.hasUnflushedSplit = 0, 0, s.tickCount, false
	f.earlyBytes = s.options.Loop.GetRandom().IntN(s.options.BufferBytes/3 + 1)
	for _, r := range f.blocked.takeReplicas() {
		s.executable.addReplica(r)
	}
	return s.engine.BeginFlush(ranges, writes), flushedLogs
}
