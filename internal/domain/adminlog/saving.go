package adminlog

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// maxRunningSaveCount bounds the threads that a hung disk can hold.
const maxRunningSaveCount = 256

// saveAction waits up to timeout. A write that outlasts it continues, and may still succeed.
func (r *Recorder) saveAction(task *eventloop.Task, queued *queuedAction, timeout time.Duration) error {
	if r.runningSaveCount >= maxRunningSaveCount {
		return fmt.Errorf("%d earlier writes have not returned", r.runningSaveCount)
	}
	_, err := eventloop.Await(task, func(done func(struct{}, error)) {
		endWait := func(err error) {
			if finish := done; finish != nil {
				done = nil
				finish(struct{}{}, err)
			}
		}
		var saveErr error
		action := queued.PendingAction
		r.runningSaveCount, queued.isSaving = r.runningSaveCount+1, true
		r.options.Loop.Go(func() { saveErr = r.options.Store.SaveAction(action) }, func() {
			r.runningSaveCount, queued.isSaving, queued.isSaved = r.runningSaveCount-1, false, saveErr == nil
			r.removeIfFinished(queued)
			endWait(saveErr)
		})
		r.options.Loop.After(timeout, func() { endWait(fmt.Errorf("the write has not returned within timeout=%s", timeout)) })
	})
	return err
}

// removeIfFinished deletes a committed or withdrawn action from the Store, once its write has returned. Nothing waits for that.
func (r *Recorder) removeIfFinished(queued *queuedAction) {
	if queued.isSaving || !queued.isCommitted && !queued.isWithdrawn {
		return
	}
	if r.removals = append(r.removals, queued); len(r.removals) == 1 {
		eventloop.Spawn(r.options.Loop, r.removeActions)
	}
}

// removeActions ignores failures: the next process then finds the commit again.
func (r *Recorder) removeActions(task *eventloop.Task) {
	for ; len(r.removals) > 0; r.removals[0], r.removals = nil, r.removals[1:] {
		var err error
		queued := r.removals[0]
		if task.RunBlocking(func() { err = r.options.Store.RemoveAction(queued.RequestTime) }); err != nil && queued.isSaved {
			r.options.Logger.Warn("cannot remove a finished administrative action", "request_time", queued.RequestTime, "error", err)
		}
	}
}
