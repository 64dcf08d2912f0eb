package multiraft

// OccupySnapshotJobs keeps one job that calls work in each queue of the snapshots' jobs.
func (s *Store) OccupySnapshotJobs(work func()) {
	for index := range s.snapshotJobs.queues {
		queue := &s.snapshotJobs.queues[index]
		var job pacedJob
		job = pacedJob{isUrgent: true, work: func() int {
			work()
			return s.getChunkBytes()
		}, done: func() { queue.enqueueJob(job) }}
		queue.enqueueJob(job)
	}
}
