package adminlog

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// sufficientHolderCount copies let a call run without the answers of the other nodes.
	sufficientHolderCount = 3
	// The timeout of a call's copies starts at minCopyTimeout, before scaling, and doubles up to maxCopyTimeout.
	minCopyTimeout = 250 * time.Millisecond
	maxCopyTimeout = time.Second
	// maxNodeWait, before scaling, is how long a call waits for the first answer of any node.
	maxNodeWait = 5 * time.Second
	// holderPollInterval is the time between two counts of the holders of a waiting call.
	holderPollInterval = 2 * time.Millisecond
	// resendInterval is the time between two attempts to bring the copies to the nodes that lack them.
	resendInterval = 5 * time.Second
)

// ErrNoNodeAnswers means that a call must not start on this gateway. It wraps protocol.ErrDeadlineExceeded.
var ErrNoNodeAnswers = fmt.Errorf("no node has answered, so the call has not started: %w", protocol.ErrDeadlineExceeded)

// Nodes reaches the nodes without any Raft group. *core.RecoveryClient implements it.
type Nodes interface {
	ListKnownNodes() []string
	// PingNodes is answered by the nodes of all releases.
	PingNodes(task *eventloop.Task, addresses []string, needsRegistry bool, deadline time.Duration) (hasAnswered map[string]bool, registry []byte)
}

// actionCopy is the state of an action that nodes may hold.
type actionCopy struct {
	id      string
	encoded []byte
	holders map[string]bool
}

// AdmitCall is RecordAction for a call that has yet to take effect. After a nil result its record outlasts the gateway's disk, unless
// only nodes answer that save no copy. If no node answers it fails with ErrNoNodeAnswers, in time for an attempt on another gateway.
// The action of the first such call stays pending. Later calls are not accepted until a node answers, so that retries do not fill the log.
func (r *Recorder) AdmitCall(task *eventloop.Task, action PendingAction, deadline time.Duration) error {
	nodeDeadline := r.computeNodeDeadline(deadline)
	if err := r.waitUntilReconnected(task, nodeDeadline); err != nil {
		return err
	}
	queued, err := r.acceptAction(task, action, deadline)
	if err != nil || queued.isCommitted {
		return err
	}
	isAnswered, isIsolated := r.waitForHolders(task, queued, nodeDeadline, deadline)
	if r.isIsolated = r.isIsolated || isIsolated; !isAnswered {
		return fmt.Errorf("the gateway has saved the action for the log, but %w", ErrNoNodeAnswers)
	}
	return nil
}

// RecordOnNodes is the fallback after ErrNotRecorded, for an action whose record is harmless if its call does not start.
// After a nil result the action has committed, or a node has saved it. After ErrNotRecorded it may still get a record.
func (r *Recorder) RecordOnNodes(task *eventloop.Task, action PendingAction, deadline time.Duration) error {
	queued, err := r.newQueuedAction(action)
	if err != nil {
		return err
	}
	r.shareAction(queued)
	r.enqueueAction(queued)
	r.startCopying()
	if r.waitForHolders(task, queued, r.computeNodeDeadline(deadline), deadline); queued.isCommitted || len(queued.copy.holders) > 0 {
		return nil
	}
	queued.isWithdrawn = true
	return fmt.Errorf("%w: neither its disk nor a node has saved it, and the commit of its record has an unknown outcome", ErrNotRecorded)
}

// ReplicateActions returns nil once each pending action with method outlasts the gateway's disk, or only nodes answer that save no copy.
// Otherwise it fails with ErrNoNodeAnswers.
func (r *Recorder) ReplicateActions(task *eventloop.Task, method string, deadline time.Duration) error {
	for _, queued := range slices.Clone(r.queue) {
		if queued.Method != method || !queued.isShared || queued.isWithdrawn || queued.isCommitted || len(r.prepareCopy(queued).holders) > 0 {
			continue
		}
		if isAnswered, _ := r.waitForHolders(task, queued, r.computeNodeDeadline(deadline), deadline); !isAnswered {
			return ErrNoNodeAnswers
		} else if len(queued.copy.holders) == 0 && !queued.isCommitted {
			break // The nodes would save no further copy either.
		}
	}
	return nil
}

func (r *Recorder) computeNodeDeadline(deadline time.Duration) time.Duration {
	now := r.options.Loop.Now()
	return now + min(r.options.Timing.Apply(maxNodeWait), (deadline-now)/2)
}

// waitForHolders requires that queued is shared. isAnswered is set if it has committed, has a holder, or only nodes answer that save no copy.
// isIsolated is set if no node has answered by nodeDeadline.
func (r *Recorder) waitForHolders(task *eventloop.Task, queued *queuedAction, nodeDeadline, deadline time.Duration) (isAnswered, isIsolated bool) {
	loop, copied := r.options.Loop, r.prepareCopy(queued)
	maxTimeout := max(min(r.options.Timing.Apply(maxCopyTimeout), (deadline-loop.Now())/8), holderPollInterval)
	hasReachedNode := false
	for timeout := min(r.options.Timing.Apply(minCopyTimeout), maxTimeout); loop.Now()+timeout < deadline; timeout = min(2*timeout, maxTimeout) {
		addresses, endTime, isLastAttempt := r.broadcastCopy(copied), loop.Now()+timeout, hasReachedNode
		eventloop.Spawn(loop, func(task *eventloop.Task) {
			hasAnswered, _ := r.options.Nodes.PingNodes(task, addresses, false, endTime-holderPollInterval)
			hasReachedNode = hasReachedNode || len(hasAnswered) > 0
		})
		for ; loop.Now() < endTime; task.Sleep(holderPollInterval) {
			if queued.isCommitted || r.hasEnoughHolders(copied, addresses) {
				return true, false
			}
		}
		for _, address := range addresses {
			r.silentNodes[address] = !copied.holders[address]
		}
		if queued.isCommitted || len(copied.holders) > 0 {
			return true, false
		}
		if isLastAttempt {
			// The call may be the one that ends the outage.
			r.options.Logger.Warn("no node has saved a copy of the administrative action, so only this gateway's disk has it", "method", queued.Method)
			return true, false
		}
		if !hasReachedNode && loop.Now() >= nodeDeadline {
			return false, true
		}
	}
	return false, false
}

// waitUntilReconnected returns nil once isIsolated is clear.
func (r *Recorder) waitUntilReconnected(task *eventloop.Task, deadline time.Duration) error {
	for loop := r.options.Loop; r.isIsolated; task.Sleep(min(minCopyTimeout, deadline-loop.Now())) {
		if loop.Now() >= deadline {
			return ErrNoNodeAnswers
		}
		// A ping of several addresses returns only once all have answered.
		for _, address := range r.options.Nodes.ListKnownNodes() {
			eventloop.Spawn(loop, func(task *eventloop.Task) {
				hasAnswered, _ := r.options.Nodes.PingNodes(task, []string{address}, false, deadline)
				r.isIsolated = r.isIsolated && !hasAnswered[address]
			})
		}
	}
	return nil
}

func (r *Recorder) broadcastCopy(copied *actionCopy) (addresses []string) {
	addresses = r.options.Nodes.ListKnownNodes()
	for _, address := range addresses {
		r.options.Network.Send(address, copyMessage{Copies: [][]byte{copied.encoded}}.encodeFrame())
	}
	return addresses
}

// hasEnoughHolders does not await a node that has left the copy of an earlier call unanswered.
func (r *Recorder) hasEnoughHolders(copied *actionCopy, addresses []string) bool {
	isAwaited := func(address string) bool { return !copied.holders[address] && !r.silentNodes[address] }
	return len(copied.holders) >= sufficientHolderCount || len(copied.holders) > 0 && !slices.ContainsFunc(addresses, isAwaited)
}

// prepareCopy requires that queued is shared.
func (r *Recorder) prepareCopy(queued *queuedAction) *actionCopy {
	if queued.copy == nil {
		encoded := encodeCopy(r.options.Signer, queued.PendingAction)
		queued.copy = &actionCopy{id: computeCopyID(encoded), encoded: encoded, holders: map[string]bool{}}
		r.copiesByID[queued.copy.id] = queued.copy
	}
	return queued.copy
}

// startCopying sends the shared actions to the nodes that lack them, until all have committed.
func (r *Recorder) startCopying() {
	if r.isCopying {
		return
	}
	r.isCopying = true
	r.options.Loop.After(resendInterval, func() {
		if r.isCopying = false; len(r.sharedActions) > 0 {
			for _, address := range r.options.Nodes.ListKnownNodes() {
				r.sendMissingCopies(address)
			}
			r.startCopying()
		}
	})
}

func (r *Recorder) sendMissingCopies(address string) {
	var message copyMessage
	for index := 0; index < len(r.queue) && len(message.Copies) < maxMessageCopyCount; index++ {
		if queued := r.queue[index]; queued.isShared && !queued.isCommitted && !queued.isWithdrawn && !r.prepareCopy(queued).holders[address] {
			message.Copies = append(message.Copies, queued.copy.encoded)
		}
	}
	if len(message.Copies) > 0 {
		r.options.Network.Send(address, message.encodeFrame())
	}
}

// releaseCopy follows the commit. A node that misses it offers the copy, and gets it released then.
func (r *Recorder) releaseCopy(copied *actionCopy) {
	delete(r.copiesByID, copied.id)
	for _, address := range slices.Sorted(maps.Keys(copied.holders)) {
		r.options.Network.Send(address, copyMessage{ReleasedIDs: []string{copied.id}}.encodeFrame())
	}
}

// HandleFrame takes a protocol.FrameActionCopies of a node.
func (r *Recorder) HandleFrame(address string, frame []byte) {
	message, err := decodeCopyFrame(frame)
	if err != nil {
		r.options.Logger.Warn("dropped frame", "peer", address, "frame_type", frame[0], "error", err)
		return
	}
	for _, id := range message.SavedIDs {
		if delete(r.silentNodes, address); r.copiesByID[id] != nil {
			r.copiesByID[id].holders[address] = true
		}
	}
	for _, holder := range message.IdleHolders {
		r.options.Network.Send(holder, copyMessage{}.encodeFrame())
	}
	if len(message.Copies) > 0 {
		r.handleOffer(address, message.Copies)
	}
}
