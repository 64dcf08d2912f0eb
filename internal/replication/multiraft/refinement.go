package multiraft

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxRefinementJobCount bounds the threads that wait for a slow disk. Further results are sent as they are.
const maxRefinementJobCount = 256

// refinementTimeout, before scaling, is the time after which results are sent without their refinement.
const refinementTimeout = 250 * time.Millisecond

// ResultRefiner is a StateMachine that improves its results with knowledge that is local to the store.
// The results must also be correct without that. Operations and results are sequences of length-prefixed
// values, in which a deferred read has an empty result.
type ResultRefiner interface {
	// NewEarlyRefinement may return the Refinement of a write that has just been queued, which is then
	// prepared while the write replicates. It runs beside the other methods, so it uses no mutable state.
	NewEarlyRefinement(operations []byte) Refinement
	// NewRefinement returns that of the results of the first of operations, or nil. It runs like Apply.
	NewRefinement(operations, results []byte) Refinement
}

// Refinement is the work of a ResultRefiner for one answer. Its methods use no state of the range.
type Refinement interface {
	// MayBlock reports whether Prepare must run in a job.
	MayBlock() bool
	// Prepare is called once.
	Prepare()
	// Refine follows Prepare, and returns the results to send.
	Refine(results []byte) []byte
}

// startedRefinement lets the first of several goroutines prepare a Refinement.
type startedRefinement struct {
	Refinement
	once       sync.Once
	isPrepared atomic.Bool
}

func (s *startedRefinement) prepareOnce() {
	s.once.Do(s.Prepare)
	s.isPrepared.Store(true)
}

// beginEarlyRefinement lets the answer to a write share the frame of its round's other answers.
func (r *replica) beginEarlyRefinement(h *shard, request *clientRequest) {
	if refiner, isRefiner := r.machine.(ResultRefiner); isRefiner && r.isLeader() {
		if refinement := refiner.NewEarlyRefinement(request.Operations); refinement != nil {
			started := &startedRefinement{Refinement: refinement}
			request.refinement = started
			h.runOnLoop(func() { r.store.executor.startRefinementJob(started.prepareOnce, func() {}) })
		}
	}
}

// refineAnswer runs in the round, and leaves to sendRefined what would block.
func (a *applier) refineAnswer(unsent answer) answer {
	refiner, isRefiner := a.replica.machine.(ResultRefiner)
	if !isRefiner || unsent.results == nil {
		return unsent
	}
	started := unsent.request.refinement
	if started == nil {
		operations := codec.NewReader(unsent.request.Operations)
		for range unsent.index {
			operations.ReadBytes()
		}
		refinement := refiner.NewRefinement(operations.ReadRest(), unsent.results)
		if refinement == nil {
			return unsent
		}
		started = &startedRefinement{Refinement: refinement}
	}
	if !started.isPrepared.Load() && started.MayBlock() {
		unsent.refinement = started
		return unsent
	}
	started.prepareOnce()
	unsent.results = started.Refine(unsent.results)
	return unsent
}

// sendRefined responds even after a leader change, which does not undo the operations.
func (r *replica) sendRefined(unsent answer, response protocol.Response) {
	r.runOnLoop(func() {
		s, refined, isSent := r.store, unsent.results, false
		sendResults := func(results []byte) {
			if !isSent {
				isSent, response.Results = true, results
				s.frameSender.sendResponse(unsent.request, &response)
			}
		}
		s.executor.startRefinementJob(func() {
			unsent.refinement.prepareOnce()
			refined = unsent.refinement.Refine(unsent.results)
		}, func() { sendResults(refined) })
		s.options.Loop.After(s.options.Timing.Apply(refinementTimeout), func() { sendResults(unsent.results) })
	})
}

// startRefinementJob omits work if there are too many jobs.
func (e *executor) startRefinementJob(work, done func()) {
	if e.refinementJobCount >= maxRefinementJobCount {
		done()
		return
	}
	e.refinementJobCount++
	e.store.options.Loop.Go(work, func() {
		e.refinementJobCount--
		done()
	})
}
