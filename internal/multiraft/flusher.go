package multiraft

import (
	"go.etcd.io/raft/v3/tracker"

	"github.com/kalden/kalden/internal/storage"
)

// flushTickCount bounds how long applied changes stay unflushed, and with it the replay at restart.
const flushTickCount = 600

// flusher writes the buffers of all dirty replicas to storage, and runs the jobs that replace or
// delete a span. Jobs run one at a time after a flush, which includes the replicas only if they are due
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
	// generations lists, oldest first, how far each flush took each log. Entries are dropped from
	// memory in that order.
	generations [][]flushedLog
}

type storageJob struct {
	work func() error
	done func()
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

// enqueueStorageJob runs work outside the loop after a flush, and then done on the loop.
func (s *Store) enqueueStorageJob(work func() error, done func()) {
	s.flusher.jobs = append(s.flusher.jobs, storageJob{work, done})
	s.triggerStep()
}

func (s *Store) startStorageJob() {
	f := &s.flusher
	isFlushDue := s.dirty.hasReplicas() && (f.bufferedBytes >= s.options.BufferBytes-f.earlyBytes ||
		f.unflushedLogBytes >= 2*s.options.BufferBytes || s.tickCount-f.lastTick >= flushTickCount)
	if f.isRunning || len(f.jobs) == 0 && !isFlushDue {
		return
	}
	jobs, hasReplicas := f.jobs, isFlushDue || f.hasUnflushedSplit
	flush, generation := s.beginFlush(hasReplicas)
	f.jobs, f.isRunning = nil, true
	s.options.Loop.Go(func() {
		s.checkIO("flush rows", flush.Write())
		for _, job := range jobs {
			s.checkIO("replace span", job.work())
		}
	}, func() {
		s.joinAll()
		flush.Finish()
		f.isRunning = false
		f.sequence++
		for _, flushed := range generation {
			flushed.log.flushedIndex = flushed.index
		}
		for _, job := range jobs {
			job.done()
		}
		if hasReplicas {
			s.statistics.FlushCount++
			f.generations = append(f.generations, generation)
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
	var generation []flushedLog
	for _, r := range s.dirty.takeReplicas() {
		if s.replicas[r.descriptor.ID] == r && !r.isOverwritten {
			writes = append(writes, r.saveMetadata().newWrite())
			ranges = append(ranges, r.rows)
			generation = append(generation, flushedLog{r.log, r.applied.index})
			r.bufferedBytes = 0
		}
	}
	f.bufferedBytes, f.unflushedLogBytes, f.lastTick, f.hasUnflushedSplit = 0, 0, s.tickCount, false
	f.earlyBytes = s.options.Loop.GetRandom().IntN(s.options.BufferBytes/3 + 1)
	for _, r := range f.blocked.takeReplicas() {
		s.executable.addReplica(r)
	}
	return s.engine.BeginFlush(ranges, writes), generation
}

// compactLogs drops the oldest flushed entries from memory until the logs fit LogBytes. Entries
// that a live follower or a snapshot in transit still needs are kept up to twice that size.
func (s *Store) compactLogs() {
	f, byteCount := &s.flusher, 0
	for _, log := range s.logs {
		byteCount += log.entryBytes
	}
	var retained []flushedLog
	for byteCount > s.options.LogBytes && len(f.generations) > 0 {
		for _, flushed := range f.generations[0] {
			log, index := flushed.log, flushed.index
			if s.logs[log.rangeID] != log {
				continue
			}
			if r := s.replicas[log.rangeID]; r != nil && r.isRunning() {
				// The library learns of applied entries only when none are queued, and reads all
				// later ones before a campaign.
				index = min(index, r.raft.BasicStatus().Applied)
				if r.isLeader() && byteCount < 2*s.options.LogBytes {
					index = min(index, r.getLowestNeededIndex())
				}
			}
			if index < flushed.index {
				retained = append(retained, flushed)
			}
			byteCount -= log.entryBytes
			log.compactTo(index)
			byteCount += log.entryBytes
		}
		f.generations[0] = nil
		f.generations = f.generations[1:]
	}
	if len(retained) > 0 {
		f.generations = append(f.generations, retained)
	}
}

// getLowestNeededIndex returns the index after which some live member still needs the entries.
func (r *replica) getLowestNeededIndex() uint64 {
	lowest := r.applied.index
	r.visitProgress(func(m *member, progress tracker.Progress) {
		switch {
		case m.snapshot != nil && m.snapshot.rows != nil:
			lowest = min(lowest, m.snapshot.index)
		case m.isUp() && progress.Match >= r.log.base.index:
			lowest = min(lowest, progress.Match)
		}
	})
	return lowest
}
