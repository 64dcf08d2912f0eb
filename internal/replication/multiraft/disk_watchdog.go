package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxHeartbeatGap, before scaling, exceeds the interval at which a live peer sends to a silent store.
	maxHeartbeatGap = 3 * time.Second
	// A store that was needed is not silent again for one to two times silenceBackoffTickCount, so that two do not alternate.
	silenceBackoffTickCount = 600
)

// operationTimer measures how long the oldest of concurrent operations has run. It counts them in two
// generations, and starts a new one whenever the older has ended.
type operationTimer struct {
	generation    atomic.Uint32
	pendingCounts [2]atomic.Int32
	// generationTick is the tick at which the current generation began. Only the loop uses it.
	generationTick int
}

// beginOperation returns the counter that the caller must decrement at the end. It is safe on any goroutine.
func (t *operationTimer) beginOperation() *atomic.Int32 {
	pendingCount := &t.pendingCounts[t.generation.Load()%2]
	pendingCount.Add(1)
	return pendingCount
}

// measureTicks returns a lower bound of the age of the oldest operation. It runs at every tick.
func (t *operationTimer) measureTicks(tick int) int {
	if t.pendingCounts[(t.generation.Load()+1)%2].Load() == 0 {
		t.generation.Add(1)
		t.generationTick = tick
	}
	return tick - t.generationTick
}

// diskWatchdog is the file system of a store's rows and key index. It finds a single operation that hangs, whichever
// job it belongs to. Scans, snapshots, checksums and the scrubber share queues, which one such job would block forever.
type diskWatchdog struct {
	vfs.FS
	reads, writes operationTimer
	// readTickCount and writeTickCount are their results at the latest tick.
	readTickCount, writeTickCount int
	// isHung makes the node degraded, and isStalled makes it silent.
	isHung, isStalled              bool
	nextCheckTick, nextSilenceTick int
}

// GetFS returns the file system for the files in GetDirectory, whose hung operations make the store silent.
func (s *Store) GetFS() vfs.FS { return &s.diskWatchdog }

// detectStall only takes the leaders from a store that some range needs for its quorum, because most of its work continues.
func (w *diskWatchdog) detectStall(s *Store) {
	w.readTickCount, w.writeTickCount = w.reads.measureTicks(s.tickCount), w.writes.measureTicks(s.tickCount)
	w.isHung = w.readTickCount >= flushStallTickCount || w.writeTickCount >= flushTimeoutTickCount
	switch {
	case !w.isHung:
		w.isStalled = false
	case s.tickCount < w.nextCheckTick:
	case w.isStalled:
		w.nextCheckTick = s.tickCount + flushHandoverTickCount
		w.endSilenceIfNeeded(s)
	case s.tickCount >= w.nextSilenceTick && s.isRedundant((*member).isUp):
		w.isStalled = true
		s.options.Logger.Warn("disk is stalled; the store is silent until an operation on one of its files returns")
	default:
		w.nextCheckTick = s.tickCount + 2*flushHandoverTickCount
		s.HandOverLeaders(func(string) (int, bool) { return 0, true })
	}
}

// endSilenceIfNeeded judges the peers by their heartbeats, because none counts as up while it receives nothing.
func (w *diskWatchdog) endSilenceIfNeeded(s *Store) {
	minFrameTime := s.now - s.options.Timing.Apply(maxHeartbeatGap)
	if w.isStalled = s.isRedundant(func(m *member) bool { return m.peer.Store == m.Store && m.peer.GetFrameTime() >= minFrameTime }); !w.isStalled {
		w.nextSilenceTick = s.tickCount + silenceBackoffTickCount + s.options.Loop.GetRandom().IntN(silenceBackoffTickCount)
		s.options.Logger.Warn("disk is still stalled, but a range needs the store for its quorum")
	}
}
