package multiraft

import "time"

// After a chunk, a store pauses for a multiple of the time that the chunk took. Snapshots then use at
// most half of a core, or an eighth while the range has all its copies (journal/healing-under-load.md).
const (
	urgentPauseFactor  = 1
	routinePauseFactor = 7
	// maxSnapshotPause, before scaling, keeps one slow job from timing out the transfers.
	maxSnapshotPause = 100 * time.Millisecond
	// snapshotBurst is the idle time that counts towards later pauses, so a small range needs none.
	snapshotBurst = 100 * time.Millisecond
)

// snapshotPacer runs the jobs that read or stage chunks, in order and one at a time. The duration of
// a job includes its wait for a processor and for the loop, so snapshots slow down on a busy machine.
type snapshotPacer struct {
	jobs     []snapshotJob
	isActive bool
	// idleTime is when all pauses so far would have ended. Jobs may run up to snapshotBurst ahead of it.
	idleTime time.Duration
}

type snapshotJob struct {
	// work runs outside the loop, and returns the bytes that count against SnapshotBytesPerSecond.
	work        func() (byteCount int)
	done        func()
	pauseFactor time.Duration
}

func (s *Store) enqueueSnapshotJob(job snapshotJob) {
	p := &s.snapshots.pacer
	if p.jobs = append(p.jobs, job); !p.isActive {
		s.startSnapshotJob()
	}
}

func (s *Store) startSnapshotJob() {
	p, loop := &s.snapshots.pacer, s.options.Loop
	if p.isActive = len(p.jobs) > 0; !p.isActive {
		return
	}
	job, startTime, byteCount := p.jobs[0], loop.Now(), 0
	p.jobs[0], p.jobs = snapshotJob{}, p.jobs[1:]
	loop.Go(func() { byteCount = job.work() }, func() {
		duration := loop.Now() - startTime
		sendDuration := time.Duration(byteCount) * time.Second / time.Duration(s.options.SnapshotBytesPerSecond)
		pause := min(job.pauseFactor*duration, s.options.Timing.Apply(maxSnapshotPause))
		p.idleTime = max(p.idleTime, startTime) + max(duration+pause, sendDuration)
		job.done()
		loop.After(max(p.idleTime-snapshotBurst-loop.Now(), 0), s.startSnapshotJob)
	})
}
