package multiraft

import (
	"slices"
	"time"
)

// snapshotJobQueue runs the jobs that read or stage chunks, in order and one at a time, so that
// snapshots use at most one core.
type snapshotJobQueue struct {
	store    *Store
	jobs     []snapshotJob
	isActive bool
}

type snapshotJob struct {
	// work runs outside the loop, and returns the bytes that count against SnapshotBytesPerSecond.
	work func() (byteCount int)
	done func()
}

func (q *snapshotJobQueue) enqueueSnapshotJob(job snapshotJob) {
	if q.jobs = append(q.jobs, job); !q.isActive {
		q.startSnapshotJob()
	}
}

// startSnapshotJob runs the queued jobs until they have read one chunk's worth of rows.
func (q *snapshotJobQueue) startSnapshotJob() {
	s := q.store
	loop := s.options.Loop
	if q.isActive = len(q.jobs) > 0; !q.isActive {
		return
	}
	jobs, startTime, jobCount, byteCount := q.jobs, loop.Now(), 0, 0
	loop.Go(func() {
		for ; jobCount < len(jobs) && byteCount < s.getChunkBytes(); jobCount++ {
			byteCount += jobs[jobCount].work()
		}
	}, func() {
		for _, job := range jobs[:jobCount] {
			job.done()
		}
		q.jobs = slices.Delete(q.jobs, 0, jobCount)
		nextTime := startTime + time.Duration(byteCount)*time.Second/time.Duration(s.options.SnapshotBytesPerSecond)
		loop.After(max(nextTime-loop.Now(), 0), q.startSnapshotJob)
	})
}
