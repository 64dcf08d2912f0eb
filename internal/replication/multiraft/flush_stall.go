package multiraft

import "slices"

// A flush that does not end fills the buffers, after which the store applies nothing, although its log
// and its heartbeats still work. The first two limits count the ticks since then.
const (
	// From flushHandoverTickCount on, leaders that cannot apply their entries are transferred.
	flushHandoverTickCount = 10
	// From flushStallTickCount on the store is silent, which also removes the leaders that cannot be transferred.
	flushStallTickCount = 60
	// flushTimeoutTickCount makes the store silent even if its buffers have room. It counts from the start of the flush.
	flushTimeoutTickCount = 2400
)

// overdueFlushTickCount is the least age of a flush for IsFlushOverdue.
const overdueFlushTickCount = 40

// IsFlushOverdue reports whether a long flush still runs although the next one is due. The buffers are then
// half full, so leaders can leave before any write waits. A hung file operation has the same effect.
func (s *Store) IsFlushOverdue() bool {
	f := &s.flusher
	return s.diskWatchdog.isHung || f.isRunning && s.tickCount-f.startTick >= overdueFlushTickCount && f.bufferedBytes >= s.options.BufferBytes
}

func (s *Store) isDiskStalled() bool {
	return s.logWriter.isDiskStalled || s.flusher.isStalled || s.executor.isStalled || s.diskWatchdog.isStalled
}

// detectStall runs at every tick.
func (f *flusher) detectStall() {
	s := f.store
	if !f.isRunning || f.isStalled {
		return
	}
	if f.blocked.hasReplicas() {
		f.blockedTickCount++
		s.ticker.markActive()
	}
	if f.blockedTickCount >= flushStallTickCount || s.tickCount-f.startTick >= flushTimeoutTickCount {
		f.isStalled = true
		s.options.Logger.Warn("disk is stalled; the store is silent until the flush of its rows returns")
	} else if f.blockedTickCount >= flushHandoverTickCount {
		f.transferBlockedLeaders()
	}
}

// transferBlockedLeaders moves each leader at most once if all stores are blocked, because a successor
// does not serve until it has applied an entry.
func (f *flusher) transferBlockedLeaders() {
	blocked := slices.DeleteFunc(f.store.byStartKey.Values(), func(r *replica) bool { return r.isSystem() || len(r.applier.committed) == 0 })
	f.store.handOverAmong(blocked, func(string) (int, bool) { return 0, true })
}

// A replica hands over for a slow round at intervals that double between these bounds, because its successor may be as slow.
const (
	minHandoverBackoffTickCount = 200
	maxHandoverBackoffTickCount = 3200
)

// handoverBackoff limits the handovers of one replica for slow rounds.
type handoverBackoff struct{ endTick, tickCount int }

func (b *handoverBackoff) recordHandover(tick int) {
	if tick >= b.endTick+maxHandoverBackoffTickCount {
		b.tickCount = 0
	}
	b.tickCount = min(max(2*b.tickCount, minHandoverBackoffTickCount), maxHandoverBackoffTickCount)
	b.endTick = tick + b.tickCount
}

// detectStall applies the first two limits to a round that does not end, as when a read hangs. A round that
// runs while no file operation hangs is only slow, which under overload all are: it does not silence the store.
func (e *executor) detectStall() {
	s, tickCount, isStalled := e.store, 0, false
	for index := range s.shards {
		if running := s.shards[index].jobs.running; len(running) > 0 {
			age := s.tickCount - running[0].startTick
			isHung := !running[0].hasStarted.Load() || max(s.diskWatchdog.readTickCount, s.diskWatchdog.writeTickCount) >= flushStallTickCount/2
			tickCount, isStalled = max(tickCount, age), isStalled || age >= flushStallTickCount && isHung || age >= flushTimeoutTickCount
		}
	}
	if isStalled && !e.isStalled {
		s.options.Logger.Warn("disk is stalled; the store is silent until a read of its rows returns")
	}
	if e.isStalled = isStalled; tickCount >= flushHandoverTickCount && !isStalled {
		e.transferSlowLeaders()
	}
}

// transferSlowLeaders spares a leader whose snapshot a handover would end, unless a read hangs.
func (e *executor) transferSlowLeaders() {
	s := e.store
	isReadHung := s.diskWatchdog.readTickCount >= flushHandoverTickCount
	leaders := slices.DeleteFunc(s.byStartKey.Values(), func(r *replica) bool {
		job := r.applier.job
		isSlow := r.listBits&e.paused.bit != 0 || job != nil && s.tickCount-job.startTick >= flushHandoverTickCount
		isSpared := s.tickCount < r.applier.handoverBackoff.endTick ||
			slices.ContainsFunc(r.membership.members, func(m *member) bool { return m.isUp() && m.snapshot != nil })
		return !isSlow || isSpared && !isReadHung || !r.isRunning() || r.raft.BasicStatus().LeadTransferee != 0
	})
	s.handOverAmong(slices.Clone(leaders), func(string) (int, bool) { return 0, true })
	for _, r := range leaders {
		if r.raft.BasicStatus().LeadTransferee != 0 {
			r.applier.handoverBackoff.recordHandover(s.tickCount)
		}
	}
}
