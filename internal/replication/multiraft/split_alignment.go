package multiraft

import "bytes"

// keyAlignment is a call of StateMachine.AlignSplitKey. It can read rows, so it runs in the job of a round.
type keyAlignment struct {
	candidate, aligned []byte
	done               func(aligned []byte)
}

// alignSplitKey yields the valid split key next to candidate, or nil. It yields nothing after abandonSearch or a failure of the replica.
func (sp *splitter) alignSplitKey(candidate []byte, done func(aligned []byte)) {
	r := sp.replica
	if candidate == nil || r.isSystem() || !r.descriptor.ContainsKey(candidate) {
		done(nil)
		return
	}
	sp.pendingAlignments = append(sp.pendingAlignments, keyAlignment{candidate: bytes.Clone(candidate), done: done})
	r.store.executor.executable.addReplica(r)
	r.store.scheduler.triggerStep()
}

// beginAlignments gives the pending alignments to the job that has just taken the replica.
func (sp *splitter) beginAlignments() {
	r, alignments, resetCount := sp.replica, sp.pendingAlignments, sp.resetCount
	if sp.pendingAlignments, sp.runningAlignments = nil, alignments; len(alignments) == 0 {
		return
	}
	r.applier.runAfterRound(func() {
		for _, alignment := range alignments {
			switch {
			case sp.resetCount != resetCount || !r.isRunning() || r.applier.failure != nil:
			case alignment.aligned != nil && sp.isValidSplitKey(alignment.aligned):
				alignment.done(alignment.aligned)
			default:
				alignment.done(nil)
			}
		}
	})
}

// runAlignments runs in the job.
func (sp *splitter) runAlignments() {
	machine := sp.replica.machine
	for index := range sp.runningAlignments {
		alignment := &sp.runningAlignments[index]
		if key := machine.AlignSplitKey(alignment.candidate); key != nil && bytes.Equal(machine.AlignSplitKey(key), key) {
			alignment.aligned = key
		}
	}
}
