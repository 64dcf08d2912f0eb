package multiraft

import "time"

// snapshotJobQueue runs the jobs that read or stage chunks, in order and one at a time, so that
// snapshots use at most one core.
type snapshotJobQueue struct {
	jobs     []snapshotJob
	isActive bool
}

type snapshotJob struct {
	// work runs outside the loop, and returns the bytes that count against SnapshotBytesPerSecond.
	work func() (byteCount int)
	done func()
}

func (s *Store) enqueueSnapshotJob(job snapshotJob) {
	q := &s.snapshots.jobQueue
	if q.jobs = append(q.jobs, job); !q.isActive {
		s.startSnapshotJob()
	}
}

func (s *Store) startSnapshotJob() {
	q, loop := &s.snapshots.jobQueue, s.options.Loop
	if q.isActive = len(q.jobs) > 0; !q.isActive {
		return
	}
	job, startTime, byteCount := q.jobs[0], loop.Now(), 0
	q.jobs[0], q.jobs = snapshotJob{}, q.jobs[1:]
	loop.Go(func() { byteCount = job.work() }, func() {
		job.done()
		nextTime := startTime + time.Duration(byteCount)*time.Second/time.Duration(s.options.SnapshotBytesPerSecond)
		loop.After(max(nextTime-loop.Now(), 0), s.startSnapshotJob)
	})
}
