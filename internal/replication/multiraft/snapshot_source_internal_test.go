package multiraft

import (
	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/replication/snapshot"
)

// OccupySnapshotJobs keeps one job that calls work in each queue of the snapshots' jobs.
func (s *Store) OccupySnapshotJobs(work func()) {
	environment := s.snapshots.environment
	weight := environment.GetWeight(1 << 30)
	for range snapshot.MaxOutgoingWeight / weight {
		queue := environment.ChooseQueue(weight)
		var job background.Job
		job = background.Job{IsUrgent: true, Work: func() int {
			work()
			return environment.ChunkBytes
		}, Done: func() { queue.EnqueueJob(job) }}
		queue.EnqueueJob(job)
	}
}
