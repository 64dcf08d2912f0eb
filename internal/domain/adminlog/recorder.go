package adminlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

const (
	// maxCommitWait is the longest time by which the commit of a saved action delays its call.
	maxCommitWait = 500 * time.Millisecond
	// maxSaveWait is the longest time by which a hung disk delays a call.
	maxSaveWait = time.Second
	// scanPageSize is the number of committed actions that one read compares with the saved ones.
	scanPageSize = 256
	// operationTimeout bounds each lookup and commit, and retryDelay follows a failed one.
	operationTimeout = 5 * time.Second
	retryDelay       = time.Second
	maxPendingCount  = 100_000
)

// ErrNotRecorded means that an action could be neither saved nor committed, so its call must not run.
var ErrNotRecorded = errors.New("the gateway cannot record the administrative action, and has not run it; use another gateway")

// PendingAction is an action that is not known to have committed. Its Number is that of invariant 3, or 0 before the first attempt of this process.
type PendingAction struct {
	Identity string `json:"identity"`
	evidence.AdminAction
}

// actionKey identifies an action, by invariant 4.
type actionKey struct {
	gateway     string
	requestTime uint64
}

func (a *PendingAction) getKey() actionKey { return actionKey{a.Gateway, a.RequestTime} }

// Store keeps the pending actions of one gateway, by RequestTime. Its methods block, and run concurrently for different actions.
type Store interface {
	// SaveAction durably creates or replaces an action.
	SaveAction(action PendingAction) error
	RemoveAction(requestTime uint64) error
}

// Options configures a Recorder.
type Options struct {
	Loop         eventloop.Loop
	Logger       *slog.Logger
	Ledger       *ledger.Ledger
	Transactions *txn.Client
	GatewayName  string
	Store        Store
	// SavedActions are the contents of Store, in the order of their request times.
	SavedActions []PendingAction
	// Network and Nodes carry the copies of pending actions, which Signer signs.
	Network transport.Network
	Nodes   Nodes
	Signer  *evidence.Signer
	Timing  protocol.Timing
}

// Recorder commits the actions of one gateway, one at a time. Its methods run on the loop.
type Recorder struct {
	options Options
	// A task commits queue[0] whenever the queue is not empty.
	queue           []*queuedAction
	lastRequestTime uint64
	// lastNumber is that of the latest commit of this process, or 0.
	lastNumber uint64
	// isStalled is set from a failed or slow attempt until the next commit. No call waits for its record meanwhile.
	isStalled bool
	// isIsolated is set from a call that no node has answered until a commit or the answer to a later call.
	isIsolated bool
	// sharedActions holds the queued actions with isShared. None has committed with a number below scannedNumber.
	sharedActions map[actionKey]*queuedAction
	scannedNumber uint64
	// A task removes removals[0] from the Store whenever that list is not empty.
	removals         []*queuedAction
	runningSaveCount int
	copiesByID       map[string]*actionCopy
	// silentNodes has the addresses that have saved no copy since one of theirs timed out.
	silentNodes           map[string]bool
	isCopying, isAdopting bool
}

type queuedAction struct {
	PendingAction
	isSaving, isSaved, isCommitted bool
	// isWithdrawn is set once the call has been refused. No further attempt starts.
	isWithdrawn bool
	// isShared is set if another process may commit the action: an earlier one of this gateway, or one that gets a copy.
	isShared bool
	// copy is nil until a copy has been sent.
	copy *actionCopy
	// endWait is set while the call waits for the commit.
	endWait func()
}

// NewRecorder returns a Recorder that commits options.SavedActions first. Call it on the loop, or before the loop runs.
func NewRecorder(options Options) *Recorder {
	r := newIdleRecorder(options)
	for _, saved := range options.SavedActions {
		r.lastRequestTime, saved.Number = saved.RequestTime, 0
		queued := &queuedAction{PendingAction: saved, isSaved: true}
		r.shareAction(queued)
		r.enqueueAction(queued)
		r.startCopying()
	}
	return r
}

func newIdleRecorder(options Options) *Recorder {
	options.SavedActions = nil
	return &Recorder{options: options, sharedActions: map[actionKey]*queuedAction{}, copiesByID: map[string]*actionCopy{}, silentNodes: map[string]bool{}}
}

func (r *Recorder) shareAction(queued *queuedAction) {
	if len(r.sharedActions) == 0 {
		r.scannedNumber = 1 // A range recovery may have freed numbers since the last comparison.
	}
	r.sharedActions[queued.getKey()], queued.isShared = queued, true
}

// GetPendingCount returns the number of actions that are not known to have committed.
func (r *Recorder) GetPendingCount() int { return len(r.queue) }

// RecordAction sets the number, the request time and the gateway of action. After a nil result the action has committed, or will
// once the cluster allows. After ErrNotRecorded it gets no record, unless the error says so. It leaves most of the time until deadline to the call.
func (r *Recorder) RecordAction(task *eventloop.Task, action PendingAction, deadline time.Duration) error {
	queued, err := r.acceptAction(task, action, deadline)
	if err == nil && !queued.isCommitted {
		r.broadcastCopy(r.prepareCopy(queued))
	}
	return err
}

func (r *Recorder) newQueuedAction(action PendingAction) (*queuedAction, error) {
	if len(r.queue) >= maxPendingCount {
		return nil, fmt.Errorf("%w: %d actions are pending", ErrNotRecorded, len(r.queue))
	}
	r.lastRequestTime = max(r.lastRequestTime+1, uint64(max(r.options.Loop.GetWallTime().UnixNano(), 0)))
	action.Number, action.RequestTime, action.Gateway = 0, r.lastRequestTime, r.options.GatewayName
	r.options.Logger.Info("administrative action", "identity", action.Identity, "credential", action.Credential, "method", action.Method, "parameters", action.Parameters)
	return &queuedAction{PendingAction: action}, nil
}

func (r *Recorder) acceptAction(task *eventloop.Task, action PendingAction, deadline time.Duration) (*queuedAction, error) {
	queued, err := r.newQueuedAction(action)
	if err != nil {
		return nil, err
	}
	timeout := (deadline - r.options.Loop.Now()) / 4
	saveErr := r.saveAction(task, queued, min(timeout, maxSaveWait))
	if saveErr == nil {
		r.enqueueAction(queued)
		if r.waitForCommit(task, queued, min(timeout, maxCommitWait)); !queued.isCommitted {
			r.shareAction(queued)
			r.startCopying()
		}
		return queued, nil
	}
	if !r.isStalled {
		r.enqueueAction(queued)
		r.waitForCommit(task, queued, min(timeout, operationTimeout))
	}
	if queued.isCommitted {
		return queued, nil
	}
	queued.isWithdrawn = true
	r.removeIfFinished(queued)
	if queued.Number != 0 {
		return nil, fmt.Errorf("%w: saving it failed, and the commit of its record has an unknown outcome, so the log may still get that record: %w", ErrNotRecorded, saveErr)
	}
	return nil, fmt.Errorf("%w: nothing commits, and saving it failed: %w", ErrNotRecorded, saveErr)
}

func (r *Recorder) enqueueAction(queued *queuedAction) {
	if r.queue = append(r.queue, queued); len(r.queue) == 1 {
		r.options.Loop.Post(func() { eventloop.Spawn(r.options.Loop, r.commitQueue) })
	}
}

// waitForCommit returns once queued has committed, the recorder is stalled, or timeout has passed.
func (r *Recorder) waitForCommit(task *eventloop.Task, queued *queuedAction, timeout time.Duration) {
	if r.isStalled {
		return
	}
	task.Wait(func(done func()) {
		queued.endWait = func() {
			queued.endWait = nil
			r.options.Loop.Post(done)
		}
		r.options.Loop.After(timeout, func() {
			if queued.endWait != nil {
				r.markStalled(fmt.Errorf("no commit within timeout=%s", timeout))
			}
		})
	})
}

// markStalled ends all waits.
func (r *Recorder) markStalled(cause error) {
	if r.isStalled {
		return
	}
	r.isStalled = true
	r.options.Logger.Warn("administrative actions will be recorded later", "pending_count", len(r.queue), "error", cause)
	for _, queued := range r.queue {
		if queued.endWait != nil {
			queued.endWait()
		}
	}
}

func (r *Recorder) commitQueue(task *eventloop.Task) {
	for len(r.queue) > 0 {
		queued := r.queue[0]
		if err := r.commitAction(task, queued); err != nil {
			if r.markStalled(err); !queued.isWithdrawn {
				task.Sleep(retryDelay)
				continue
			}
		}
		r.queue[0], r.queue = nil, r.queue[1:]
		if delete(r.sharedActions, queued.getKey()); queued.copy != nil {
			r.releaseCopy(queued.copy)
		}
		if queued.isCommitted || len(r.queue) == 0 {
			r.isStalled = false
		}
		r.isIsolated = r.isIsolated && !queued.isCommitted
		if queued.endWait != nil {
			queued.endWait()
		}
		if !queued.isWithdrawn {
			r.removeIfFinished(queued)
		}
	}
}

// commitAction returns nil once queued has committed or is withdrawn.
func (r *Recorder) commitAction(task *eventloop.Task, queued *queuedAction) error {
	if queued.isCommitted || queued.isWithdrawn {
		return nil
	}
	// The search also keeps an attempt from locking the evidence tail while its request range is down.
	freeNumber, err := findFreeNumber(task, r.options.Transactions, r.lastNumber)
	if err != nil {
		return fmt.Errorf("find a free number: %w", err)
	}
	action := queued.AdminAction
	for action.Number = min(cmp.Or(queued.Number, freeNumber), freeNumber); !queued.isCommitted && !queued.isWithdrawn; action.Number++ {
		// The commit of another process can have a lower number, and another body if either has UnverifiedSuffix.
		if queued.isShared {
			if err := r.findEarlierCommits(task, action.Number); err != nil {
				return fmt.Errorf("compare the pending actions with the log: %w", err)
			} else if queued.isCommitted {
				return nil
			}
		}
		queued.Number = action.Number
		isCommitted, err := eventloop.Await(task, func(done func(bool, error)) {
			ledger.Run(r.options.Ledger, ledger.NewAdminActionCall(queued.Identity, action), r.options.Loop.Now()+operationTimeout, done)
		})
		if err != nil {
			return fmt.Errorf("commit number=%d: %w", action.Number, err)
		} else if isCommitted {
			r.lastNumber, queued.isCommitted = action.Number, true
		}
	}
	return nil
}

// findEarlierCommits marks the shared actions that another process has committed. All numbers below freeNumber must have been
// used before: an attempt of that process that is still in flight then has at least that number.
func (r *Recorder) findEarlierCommits(task *eventloop.Task, freeNumber uint64) error {
	for number := min(r.scannedNumber, freeNumber); number != 0; {
		page, err := ReadPage(task, r.options.Transactions, number, scanPageSize, r.options.Loop.Now()+operationTimeout)
		if err != nil {
			return err
		}
		for _, leaf := range page.Leaves {
			if shared := r.sharedActions[actionKey{leaf.AdminAction.Gateway, leaf.AdminAction.RequestTime}]; shared != nil {
				shared.isCommitted = true
			}
		}
		number = page.NextNumber
		r.scannedNumber = min(cmp.Or(number, freeNumber), freeNumber)
	}
	return nil
}
