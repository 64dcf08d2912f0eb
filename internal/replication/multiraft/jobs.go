package multiraft

import (
	"slices"
	"sync"
)

// Rounds share a thread until they cost jobCostBytes. Less than maxInlineCostBytes runs on the loop,
// because waking a thread would take longer than the work.
const (
	jobCostBytes       = 8 << 10
	maxInlineCostBytes = 2 << 10
)

// maxFollowerJobCount is the number of jobs in a shard from which a follower's round waits. After a
// restart all replicas have a backlog, and the loop would wait for a processor behind thousands of jobs.
const maxFollowerJobCount = 8

// executionJob runs the rounds of some replicas of one shard outside the loop, which meanwhile goes on
// with Raft traffic and other ranges. Code that needs a state machine calls joinExecution first.
type executionJob struct {
	once      sync.Once
	shard     *shard
	replicas  []*replica
	costBytes int
}

// shardJobs holds the jobs of a shard by state. joinExecution can collect a job in any of them.
type shardJobs struct{ unstarted, running, finished []*executionJob }

// addRound gives the round that r has begun to an unstarted job.
func (h *shard) addRound(r *replica, costBytes int) {
	if count := len(h.jobs.unstarted); count == 0 || h.jobs.unstarted[count-1].costBytes >= jobCostBytes {
		h.jobs.unstarted = append(h.jobs.unstarted, &executionJob{shard: h})
	}
	r.job = h.jobs.unstarted[len(h.jobs.unstarted)-1]
	r.job.replicas, r.job.costBytes = append(r.job.replicas, r), r.job.costBytes+costBytes
}

func (j *executionJob) executeReplicas() {
	j.once.Do(func() {
		for _, r := range j.replicas {
			r.runRound()
		}
	})
}

// collectResults waits for the job, or runs it if it has not started, and collects its results.
func (j *executionJob) collectResults() {
	j.costBytes = max(j.costBytes, jobCostBytes) // An unstarted job must not be given more rounds.
	j.executeReplicas()
	for _, r := range j.replicas {
		if r.job == j {
			r.job = nil
			r.finishRound()
		}
	}
}

// joinExecution returns the replica's state machine and rows to the loop.
func (r *replica) joinExecution() {
	if r.job != nil {
		r.job.collectResults()
	}
}

// joinAll ends all rounds, and brings flusher.bufferedBytes up to date.
func (s *Store) joinAll() {
	for index := range s.shards {
		h := &s.shards[index]
		for _, job := range slices.Concat(h.jobs.unstarted, h.jobs.running, h.jobs.finished) {
			job.collectResults()
		}
		s.countShardBytes(h)
	}
}

func (s *Store) hasUnstartedJobs() bool {
	for index := range s.shards {
		if len(s.shards[index].jobs.unstarted) > 0 {
			return true
		}
	}
	return false
}

func (s *Store) startJobs() {
	var group []*executionJob
	costBytes := 0
	for index := range s.shards {
		jobs := &s.shards[index].jobs
		for _, job := range jobs.unstarted {
			if group, costBytes = append(group, job), costBytes+job.costBytes; costBytes >= jobCostBytes {
				s.startJobGroup(group)
				group, costBytes = nil, 0
			}
		}
		jobs.unstarted = clearSlice(jobs.unstarted)
	}
	if costBytes > maxInlineCostBytes {
		s.startJobGroup(group)
		return
	}
	for _, job := range group {
		job.collectResults()
	}
}

func (s *Store) startJobGroup(group []*executionJob) {
	for _, job := range group {
		job.shard.jobs.running = append(job.shard.jobs.running, job)
	}
	s.options.Loop.Go(func() {
		for _, job := range group {
			job.executeReplicas()
		}
	}, func() {
		for _, job := range group {
			jobs := &job.shard.jobs
			jobs.running = slices.DeleteFunc(jobs.running, func(other *executionJob) bool { return other == job })
			jobs.finished = append(jobs.finished, job)
		}
		s.triggerStep()
	})
}
