package multiraft

// scheduler runs the steps of a store, in which the shards handle the events that have been queued.
type scheduler struct {
	store *Store
	// isInShards is set by runShards.
	isInShards bool
	deferStep  func()
}

// triggerStep schedules runStep. In a shard, the caller of runShards completes the step.
func (sc *scheduler) triggerStep() {
	if !sc.isInShards {
		sc.deferStep()
	}
}

// runStep starts one bounded round per replica and then yields, so that a long catch-up cannot delay
// heartbeats. It sends only at its end: the rounds that run on the loop cost less than a second frame.
func (sc *scheduler) runStep() {
	s := sc.store
	s.now = s.options.Loop.Now()
	sc.processPending()
	s.executor.startRowPrefetches()
	s.executor.startJobs()
	s.executor.executeOnLoop()
	sc.processPending()
	s.frameSender.sendOutboxes()
	s.flusher.startStorageJob()
	if s.busy.hasReplicas() {
		s.ticker.markActive()
		s.onBusyLeader()
	}
	if s.executor.hasUnstartedJobs() || s.executor.executableOnLoop.hasReplicas() {
		s.options.Loop.Post(sc.triggerStep)
	}
}

func (sc *scheduler) processPending() {
	s := sc.store
	for sc.runShards(sc.countShardEvents, sc.processShard) {
		if s.executor.delayed.hasReplicas() {
			s.executor.triggerDelayedRounds()
		}
	}
	s.requestRouter.scheduleWriteRelease()
	s.logWriter.startLogWrite()
}

func (sc *scheduler) countShardEvents(h *shard) int {
	return len(h.synced) + len(h.inbox) + len(h.requests) + len(h.jobs.finished) +
		sc.store.pending.countInShard(h) + sc.store.executor.executable.countInShard(h)
}

func (sc *scheduler) processShard(h *shard) {
	s := sc.store
	if s.hasManyReplicas() {
		sc.prefetchReplicas(h)
	}
	for _, held := range h.synced {
		held.deliverMessages()
	}
	for _, message := range h.inbox {
		s.peerRouter.receiveMessage(h, message)
	}
	for _, request := range h.requests {
		s.requestRouter.queueRequest(h, request)
	}
	for _, job := range h.jobs.finished {
		job.collectResults()
	}
	h.synced, h.inbox = clearSlice(h.synced), clearSlice(h.inbox)
	h.requests, h.jobs.finished = clearSlice(h.requests), clearSlice(h.jobs.finished)
	for s.pending.countInShard(h)+s.executor.executable.countInShard(h) > 0 {
		for _, r := range s.pending.takePart(h) {
			if r.isRunning() && !r.isSuspended {
				r.dispatchRequests()
				r.pollReady()
				r.election.ensureCampaignTimer()
			}
		}
		s.executor.beginRounds(h)
	}
}

func (sc *scheduler) tickShard(h *shard) {
	for _, r := range sc.store.ticking.takePart(h) {
		if r.isRunning() {
			r.replicator.handleTick()
		}
	}
}

// runShards calls run for at least the shards that have events, and then runs their loop callbacks.
// The result does not depend on the order of the shards. It reports whether there were events.
func (sc *scheduler) runShards(countEvents func(*shard) int, run func(*shard)) bool {
	s := sc.store
	var eventCounts [shardCount]int
	eventCount := 0
	for index := range s.shards {
		eventCounts[index] = countEvents(&s.shards[index])
		eventCount += eventCounts[index]
	}
	if eventCount == 0 {
		return false
	}
	sc.isInShards = true
	if threadCount := eventCount / eventsPerThread; threadCount > 1 && s.hasManyReplicas() {
		s.options.Loop.RunParallel(shardCount, threadCount, func(index int) { run(&s.shards[index]) })
	} else {
		for index, count := range eventCounts {
			if count > 0 {
				run(&s.shards[index])
			}
		}
	}
	sc.isInShards = false
	for index := range s.shards {
		h := &s.shards[index]
		s.flusher.countShardBytes(h)
		h.reportToPacer(s.pacer)
		for _, callback := range h.loopCallbacks {
			if r := callback.replica; r != nil {
				r.isSuspended = false
				s.pending.addReplica(r)
			}
			callback.run()
		}
		h.loopCallbacks = clearSlice(h.loopCallbacks)
	}
	return true
}
