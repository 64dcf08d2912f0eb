package multiraft

import (
	"slices"
	"sync/atomic"
)

// maxFollowerJobCount is the number of jobs in a shard from which a follower's round waits. After a
// restart all replicas have a backlog, and the loop would wait for a processor behind thousands of jobs.
const maxFollowerJobCount = 8

// executor decides when and where the rounds of a store's replicas run.
type executor struct {
	store *Store
	// executable replicas have entries to apply or reads to run.
	executable replicaList
	// executableOnLoop holds the executable replicas whose next work cannot run in a job.
	executableOnLoop replicaList
	// paused replicas begin no round while isPaused is set.
	paused   replicaList
	isPaused bool
	// isStalled is set by detectStall.
	isStalled bool
	// delayed replicas are followers that gather entries for a larger round.
	delayed              replicaList
	triggerDelayedRounds func()
	refinementJobCount   int
	detachedReads
	prefetchJobCount int
}

// executionJob runs the rounds of some replicas of one shard outside the loop, which meanwhile goes on
// with Raft traffic and other ranges. Code that needs a state machine uses runAfterRound.
type executionJob struct {
	shard     *shard
	replicas  []*replica
	costBytes int
	startTick int
	// hasStarted is set once a thread runs the job or an earlier one of its group.
	hasStarted atomic.Bool
}

// shardJobs holds the jobs of a shard by state.
type shardJobs struct{ unstarted, running, finished []*executionJob }

// addRound gives the round that r has begun to an unstarted job.
func (h *shard) addRound(r *replica, costBytes int) {
	if count := len(h.jobs.unstarted); count == 0 || h.jobs.unstarted[count-1].costBytes >= jobCostBytes {
		h.jobs.unstarted = append(h.jobs.unstarted, &executionJob{shard: h, startTick: r.store.tickCount})
	}
	r.applier.job = h.jobs.unstarted[len(h.jobs.unstarted)-1]
	r.applier.job.replicas, r.applier.job.costBytes = append(r.applier.job.replicas, r), r.applier.job.costBytes+costBytes
	r.splitter.beginAlignments()
}

func (j *executionJob) executeReplicas() {
	for _, r := range j.replicas {
		r.applier.runRound()
	}
}

// collectResults returns the replicas of a finished job to their shard.
func (j *executionJob) collectResults() {
	for _, r := range j.replicas {
		r.applier.job = nil
		r.applier.finishRound()
		r.store.pending.addReplica(r) // See pollReady.
		for _, callback := range r.applier.afterRound {
			r.runOnLoop(callback)
		}
		r.applier.afterRound = nil
	}
}

// runAfterRound runs callback on the loop when no job owns the replica, which may have stopped by then.
func (a *applier) runAfterRound(callback func()) {
	if a.job == nil {
		callback()
	} else {
		a.afterRound = append(a.afterRound, callback)
	}
}

// pauseRounds begins no round until resumeRounds, and reports whether all have ended. flusher.bufferedBytes
// is then up to date. The end of each job triggers a step.
func (e *executor) pauseRounds() (haveEnded bool) {
	s := e.store
	e.isPaused = true
	for index := range s.shards {
		h := &s.shards[index]
		if len(h.jobs.unstarted)+len(h.jobs.running)+len(h.jobs.finished) > 0 {
			return false
		}
		s.flusher.countShardBytes(h)
	}
	return true
}

func (e *executor) resumeRounds() {
	e.isPaused = false
	for _, r := range e.paused.takeReplicas() {
		e.executable.addReplica(r)
		e.store.scheduler.triggerStep()
	}
}

func (e *executor) hasUnstartedJobs() bool {
	for index := range e.store.shards {
		if len(e.store.shards[index].jobs.unstarted) > 0 {
			return true
		}
	}
	return false
}

func (e *executor) startJobs() {
	var group []*executionJob
	costBytes := 0
	for index := range e.store.shards {
		jobs := &e.store.shards[index].jobs
		for _, job := range jobs.unstarted {
			if group, costBytes = append(group, job), costBytes+job.costBytes; costBytes >= jobCostBytes {
				e.startJobGroup(group)
				group, costBytes = nil, 0
			}
		}
		jobs.unstarted = clearSlice(jobs.unstarted)
	}
	if len(group) > 0 {
		e.startJobGroup(group)
	}
}

func (e *executor) startJobGroup(group []*executionJob) {
	for _, job := range group {
		job.shard.jobs.running = append(job.shard.jobs.running, job)
	}
	e.store.options.Loop.Go(func() {
		for _, job := range group {
			job.hasStarted.Store(true)
		}
		for _, job := range group {
			job.executeReplicas()
		}
	}, func() {
		for _, job := range group {
			jobs := &job.shard.jobs
			jobs.running = slices.DeleteFunc(jobs.running, func(other *executionJob) bool { return other == job })
			jobs.finished = append(jobs.finished, job)
		}
		e.store.scheduler.triggerStep()
	})
}

func (e *executor) startDelayedRounds() {
	s := e.store
	for index := range s.shards {
		h := &s.shards[index]
		for _, r := range e.delayed.takeOldest(h, max(minDelayedRoundCount, e.delayed.countInShard(h)/maxDelayFactor)) {
			r.applier.delayedBytes = 0
			e.executable.addReplica(r)
		}
	}
	if e.delayed.hasReplicas() {
		e.triggerDelayedRounds()
	}
	s.scheduler.triggerStep()
}

// beginRounds begins a round for each replica of a shard that has work and no job.
func (e *executor) beginRounds(h *shard) {
	s := e.store
	for _, r := range e.executable.takePart(h) {
		switch {
		case r.applier.job != nil || !r.isRunning():
		case r.applier.failure != nil: // It is in executableOnLoop.
		case r.isSuspended || r.isSystem() || len(r.applier.confirmedAdmin) > 0 || len(r.applier.committed) > 0 && isControl(r.applier.committed[0]):
			e.executableOnLoop.addReplica(r)
		case e.isPaused:
			e.paused.addReplica(r)
		case len(r.applier.committed) > 0 && s.flusher.isBufferFull():
			s.flusher.blocked.addReplica(r)
		case !r.isLeader() && len(h.jobs.unstarted)+len(h.jobs.running) >= maxFollowerJobCount:
			e.delayed.addReplica(r)
		case len(r.applier.committed) > 0 && r.applier.isAwaitingOutcomes(r.applier.committed[0].GetIndex()):
			e.delayed.addReplica(r)
		case s.hasManyReplicas():
			h.addRound(r, r.applier.beginRound()+sparseRoundCostBytes)
		default:
			h.addRound(r, r.applier.beginRound())
		}
	}
}

// executeOnLoop runs admin requests, control entries and the rounds of system ranges.
func (e *executor) executeOnLoop() {
	for _, r := range e.executableOnLoop.takeReplicas() {
		switch {
		case r.applier.job != nil || !r.applier.runLoopWork():
		case r.isSystem():
			r.applier.beginRound()
			r.applier.runRound()
			r.applier.finishRound()
		default:
			e.executable.addReplica(r)
		}
	}
}
