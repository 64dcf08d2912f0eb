package multiraft

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxRefinementJobCount bounds the threads that wait for a slow disk. Further results are sent as they are.
const maxRefinementJobCount = 256

// ResultRefiner is a StateMachine that improves its results with knowledge that is local to the store.
// The results must also be correct without that.
type ResultRefiner interface {
	// RefineResults runs like Apply, on the results of the first of operations. Both are sequences of
	// length-prefixed values, and a deferred read has an empty result. It returns the results to send, and
	// may return a function that blocks to compute better ones, beside the range's later operations.
	RefineResults(operations, results []byte) (refined []byte, compute func() []byte)
}

func (a *applier) refineAnswer(unsent answer) answer {
	if refiner, isRefiner := a.replica.machine.(ResultRefiner); isRefiner && unsent.results != nil {
		operations := codec.NewReader(unsent.request.Operations)
		for range unsent.index {
			operations.ReadBytes()
		}
		unsent.results, unsent.refine = refiner.RefineResults(operations.ReadRest(), unsent.results)
	}
	return unsent
}

func (e *executor) scheduleRefinement(r *replica, unsent answer, response protocol.Response) {
	r.runOnLoop(func() { e.sendRefined(unsent, response) })
}

// sendRefined responds even after a leader change, which does not undo the operations.
func (e *executor) sendRefined(unsent answer, response protocol.Response) {
	if e.refinementJobCount >= maxRefinementJobCount {
		e.store.frameSender.sendResponse(unsent.request, &response)
		return
	}
	e.refinementJobCount++
	e.store.options.Loop.Go(func() { response.Results = unsent.refine() }, func() {
		e.refinementJobCount--
		e.store.frameSender.sendResponse(unsent.request, &response)
	})
}
