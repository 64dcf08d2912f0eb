package background

import "slices"

// JobQueue runs jobs in order and one at a time, so that they use at most one core. Its methods run on the loop.
type JobQueue struct {
	pacer      *Pacer
	class      Class
	batchBytes int
	jobs       []Job
	isActive   bool
}

// Job is one step of background work, such as reading a chunk of rows.
type Job struct {
	// Work runs outside the loop, and then Done on it.
	Work func() (costBytes int)
	Done func()
	// While an urgent job is queued, the queue does not wait for the pacer.
	IsUrgent bool
}

// NewJobQueue returns a queue that waits for p whenever its jobs have cost batchBytes.
func (p *Pacer) NewJobQueue(class Class, batchBytes int) *JobQueue {
	return &JobQueue{pacer: p, class: class, batchBytes: batchBytes}
}

// EnqueueJob runs job after the earlier ones.
func (q *JobQueue) EnqueueJob(job Job) {
	if q.jobs = append(q.jobs, job); !q.isActive {
		q.scheduleJobs()
	}
}

func (q *JobQueue) scheduleJobs() {
	if q.isActive = len(q.jobs) > 0; slices.ContainsFunc(q.jobs, func(job Job) bool { return job.IsUrgent }) {
		q.startJobs()
	} else if q.isActive {
		q.pacer.Schedule(q.class, 0, q.startJobs)
	}
}

func (q *JobQueue) startJobs() {
	jobs, jobCount, costBytes := q.jobs, 0, 0
	q.pacer.loop.Go(func() {
		for ; jobCount < len(jobs) && costBytes < q.batchBytes; jobCount++ {
			costBytes += jobs[jobCount].Work()
		}
	}, func() {
		q.pacer.Charge(q.class, costBytes)
		for _, job := range jobs[:jobCount] {
			job.Done()
		}
		q.jobs = slices.Delete(q.jobs, 0, jobCount)
		q.scheduleJobs()
	})
}
