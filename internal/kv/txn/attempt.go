package txn

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// attemptTimeout bounds the time for which an unresponsive range can keep an attempt's other
	// locks in place. It exceeds an election. Attempts after a timeout get twice as long.
	attemptTimeout = 750 * time.Millisecond
	// cleanupTimeout bounds operations that no caller waits for. The resolver takes over after it.
	cleanupTimeout    = 5 * time.Second
	maxSignDelayCount = 50
	// maxCommitCheckCount checks of an unanswered commit take ten minutes.
	maxCommitCheckCount = 120
)

// attempt is one try of a transaction, under one start timestamp: a state machine (attemptState) whose
// events are timestamps and the results of operations. This file has the path to a commit, in order, and
// the abort; commit_timestamp.go, terms.go, evaluation.go and refusal.go have the rest. An attempt is also the
// protocol.QueuedOperation for its primary and the oracle.Waiter for its timestamps.
type attempt struct {
	transaction *Transaction
	identity    mvcc.Attempt
	// priority is that of the transaction when the attempt began.
	priority uint64
	// commitTimestamp is the verdict for the secondaries: zero, which rolls them back, until the
	// primary is known to have committed.
	commitTimestamp uint64
	// deadline bounds the prewrites and the commit timestamp.
	deadline time.Duration

	state attemptState
	// primaryStatus is the answer to the primary prewrite. It is zero if there is none.
	primaryStatus mvcc.Status
	// isRefusalProven means that the result of a prewrite has proved a reason.
	isRefusalProven bool
	// isCommitUnanswered stays set when a later check finds the outcome.
	isCommitUnanswered bool
	// pendingCount counts unanswered prewrites.
	pendingCount int32
	final        finalTimestamp
	primary      visibility
	// cause is the error of a failed step.
	cause error

	primaryKey []byte
	evidence   evidenceMutation
	// secondaries holds the evidence row, the cell if there is one, and then the accounts.
	secondaries       []secondary
	inlineSecondaries [3]secondary
	inlineKeys        [104]byte
}

func (a *attempt) getOptions() *Options { return &a.transaction.client.options }

func (a *attempt) getCleanupDeadline() time.Duration {
	return a.transaction.client.getCleanupDeadline()
}

// HandleTimestamp implements oracle.Waiter.
func (a *attempt) HandleTimestamp(timestamp uint64, err error) {
	a.transaction.client.observeTimestamp(timestamp)
	if a.state == stateStarting {
		a.handleStartTimestamp(timestamp, err)
	} else {
		a.handleFinalTimestamp(timestamp, err)
	}
}

// GetKey implements protocol.Operation.
func (a *attempt) GetKey() []byte { return a.primaryKey }

// AppendTo implements protocol.Operation.
func (a *attempt) AppendTo(buffer []byte) []byte {
	if link := a.transaction.link; a.state == stateCommitting && link != nil && link.isConditional {
		return mvcc.AppendCommitInChain(buffer, a.primaryKey, a.identity.StartTimestamp, a.final.value, link.previous.digest, link.previous.fingerprint)
	}
	if a.state == stateCommitting {
		return mvcc.AppendCommitRequest(buffer, a.primaryKey, a.identity.StartTimestamp, a.final.value)
	}
	return mvcc.AppendPrewriteRequest(buffer, a.primaryKey, &a.identity, a.transaction.Fingerprint)
}

// HandleQueued implements protocol.QueuedOperation.
func (a *attempt) HandleQueued(position protocol.QueuePosition) {
	a.observeAcknowledgement(&a.primary, position)
}

// CompleteQueued implements protocol.QueuedOperation.
func (a *attempt) CompleteQueued(result []byte, position protocol.QueuePosition) {
	a.observeResult(&a.primary, position)
	a.Complete(result, nil)
}

// Complete implements protocol.Operation.
func (a *attempt) Complete(result []byte, err error) {
	if answer := decodeReply(result, err); answer.isProvisional() {
		a.consultArchive(answer)
	} else {
		a.handlePrimaryReply(answer)
	}
}

func (a *attempt) handlePrimaryReply(answer reply) {
	if a.state == stateCommitting {
		a.handleCommit(answer)
	} else {
		a.handlePrimaryPrewrite(answer)
	}
}

// consultArchive extends the primary prewrite or commit by a lookup in the archive.
func (a *attempt) consultArchive(provisional reply) {
	deadline, isPrewrite := a.transaction.Deadline, a.state != stateCommitting
	if isPrewrite {
		deadline = a.deadline
	}
	a.transaction.client.completeRequestReply(deadline, a.identity.Primary, provisional, a.transaction.FailsIfRepeated, func(answer reply) {
		if isPrewrite && answer.status == mvcc.StatusFinal {
			a.releasePrimary() // Unlike a hot row, an archived one has not prevented the lock.
		}
		a.handlePrimaryReply(answer)
	})
}

func (a *attempt) beginAttempt(transaction *Transaction) {
	if client := transaction.client; client.shouldAwaitArchiveState(transaction.Deadline) {
		client.options.Loop.After(retryDelay, func() { a.beginAttempt(transaction) })
		return
	}
	a.transaction, a.priority = transaction, transaction.priority
	a.buildSecondaries()
	options := a.getOptions()
	now := options.Loop.Now()
	transaction.Timeline.StartPhases(now)
	switch {
	case now >= transaction.Deadline:
		a.endUnattempted(protocol.ErrDeadlineExceeded)
	case options.Oracle.IsUnavailable():
		a.endUnattempted(errOracleUnavailable)
	case transaction.client.CheckArchiveState() != nil:
		a.endUnattempted(errIndexUnchecked)
	default:
		if prefetched := transaction.client.starts.takeTimestamp(transaction.startFloor); prefetched != 0 {
			a.handleStartTimestamp(prefetched, nil)
		} else {
			options.Oracle.GetTimestamp(transaction.Deadline, a)
		}
	}
}

func (a *attempt) endUnattempted(cause error) {
	a.enterState(stateEnded)
	a.transaction.finishUnattempted(cause)
}

func (a *attempt) handleStartTimestamp(startTimestamp uint64, err error) {
	transaction, options := a.transaction, a.getOptions()
	switch {
	case err != nil:
		a.endUnattempted(err)
	case a.canSign(startTimestamp):
		a.startPrewrites(startTimestamp)
	case transaction.signDelayCount == maxSignDelayCount:
		a.endUnattempted(ErrCannotSign)
	default:
		a.enterState(stateEnded)
		transaction.signDelayCount++
		options.Loop.After(options.Timing.Apply(retryDelay), transaction.retryAttempt)
	}
}

func (a *attempt) canSign(timestamp uint64) bool {
	canSign := a.getOptions().CanSign
	if a.transaction.IsPresigned {
		canSign = a.transaction.CanCommit
	}
	return canSign == nil || canSign(timestamp)
}

func (a *attempt) startPrewrites(startTimestamp uint64) {
	transaction, options, evidenceRow := a.transaction, a.getOptions(), a.getEvidenceRow()
	a.identity = mvcc.Attempt{StartTimestamp: startTimestamp, Primary: transaction.Digest, Owner: options.Sender.GetOwner()}
	evidenceRow.key = transaction.client.appendEvidenceKey(evidenceRow.key[:0], startTimestamp)
	a.setCellKey()
	isRefused := a.applyRefusal()
	if a.isAnyRangeUnavailable() {
		a.endUnattempted(ErrUnavailable)
		return
	}
	timeout := options.Timing.Apply(attemptTimeout)
	if transaction.hasTimedOut {
		timeout *= 2
	}
	a.enterState(statePrewriting)
	a.deadline = min(transaction.Deadline, options.Loop.Now()+timeout)
	a.pendingCount = int32(1 + len(a.secondaries))
	a.final.invisibleCount = a.pendingCount
	transaction.startFloor = startTimestamp
	if isRefused {
		evidenceRow.sendPrewrite()
	} else {
		transaction.client.enqueueSigning(a) // First, so that its trigger precedes the sender's flush.
	}
	options.Sender.SendQueued(a.deadline, startTimestamp, a)
	for index := range a.getAccountRows() {
		a.getAccountRows()[index].sendPrewrite()
	}
}

func (a *attempt) isAnyRangeUnavailable() bool {
	sender := a.getOptions().Sender
	for index := range a.secondaries {
		if sender.IsUnavailable(a.secondaries[index].key) {
			return true
		}
	}
	return sender.IsUnavailable(a.primaryKey)
}

func (a *attempt) handlePrimaryPrewrite(answer reply) {
	a.endLock(slowtrace.PhaseRequestLock)
	a.primaryStatus = answer.status
	if answer.status != mvcc.StatusOK {
		request, err := decodeRequest(answer)
		a.abortAttempt(err)
		if err == nil && request.State.IsFinal() {
			a.transaction.finishWithRow(&request, a.identity.StartTimestamp)
		}
	}
	a.finishPrewrite()
}

func (a *attempt) handleSecondaryPrewrite(row *secondary, answer reply) {
	a.endLock(row.getLockPhase())
	if row.state = secondaryLocked; answer.status == mvcc.StatusOK && mvcc.MaySpendBlockedAmount(answer.payload) {
		answer = row.rejectBlockedDebit()
	}
	if answer.status != mvcc.StatusOK {
		row.recordRejection(answer.status)
		a.isRefusalProven = a.isRefusalProven || row.reason != 0
	}
	switch {
	case answer.status == mvcc.StatusOK && a.state == statePrewriting:
	case answer.err != nil || a.state == stateAborting || a.getEvidenceRow().state == secondaryRejected || a.hasCellConflict():
		a.abortAttempt(answer.err)
	case a.state == stateRejected && !a.needsLock(row):
		row.resolveLock()
	default:
		a.enterState(stateRejected)
		a.resolveUnneededLocks()
	}
	a.finishPrewrite()
}

// finishPrewrite accounts for one prewrite, and takes the next step after the last.
func (a *attempt) finishPrewrite() {
	a.pendingCount--
	switch {
	case a.pendingCount > 0:
		a.requestTimestampEarly() // The result may have replaced an acknowledgement, or revoked the timestamp.
	case a.state == stateAborting:
		a.finishAbort()
	case a.state == stateRejected:
		a.evaluateRejection()
	case a.isRefusalProven:
		a.enterState(stateRejected)
		a.evaluateRejection()
	case a.transaction.link != nil:
		a.enterState(stateLocked)
		a.transaction.link.awaitPredecessor(a)
	default:
		a.enterState(stateLocked)
		a.awaitTimestamp()
	}
}

// sendDecision commits or refuses with a.final, or aborts if err tells why there is no timestamp.
func (a *attempt) sendDecision(err error) {
	options := a.getOptions()
	switch {
	case err != nil:
	case a.final.value <= a.final.floor:
		err = fmt.Errorf("invariant violated: commit_timestamp=%d is not above the earlier timestamp=%d", a.final.value, a.final.floor)
	case a.state == stateRefusable:
		a.storeRefusal(a.final.value)
		return
	case options.Loop.Now() >= a.transaction.Deadline:
		err = protocol.ErrDeadlineExceeded
	case options.Sender.IsUnavailable(a.primaryKey):
		err = ErrUnavailable
	case !a.canSign(a.final.value):
		// The key may have been revoked long before the commit timestamp. The next attempt waits to know.
	case a.startTermsCheck():
		return
	default:
		a.enterState(stateCommitting)
		options.Sender.Send(protocol.KindWrite, a.transaction.Deadline, a)
		return
	}
	a.abortAttempt(err)
	a.finishAbort()
}

func (a *attempt) handleCommit(answer reply) {
	a.enterState(stateEnded)
	transaction, start := a.transaction, a.identity.StartTimestamp
	if answer.status == mvcc.StatusOK {
		a.commitTimestamp = a.final.value
		a.resolveUnneededLocks()
		transaction.finishTransaction(Result{Outcome: OutcomeCommitted, StartTimestamp: start, Timestamp: a.commitTimestamp})
		return
	}
	request, err := decodeRequest(answer)
	if err != nil {
		a.isCommitUnanswered = true
		a.rememberRecord(recentUnansweredCommit)
		a.checkUnansweredCommit(maxCommitCheckCount)
		transaction.finishTransaction(Result{Outcome: OutcomeUnknown, Err: err})
		return
	}
	a.resolveByRow(&request)
	transaction.finishOrRetry(&request, start, nil)
}

// checkUnansweredCommit outlasts an outage, because a range recovery needs the outcome of each record that the client has.
func (a *attempt) checkUnansweredCommit(remainingCount int) {
	options, isAnswered := a.getOptions(), false
	a.transaction.client.checkPrimary(a.getCleanupDeadline(), &a.identity, func(request *mvcc.Request) {
		isAnswered = true
		if a.resolveByRow(request); a.commitTimestamp == 0 {
			a.rememberRecord(recentRollback)
		}
	})
	options.Loop.After(options.Timing.Apply(cleanupTimeout), func() {
		if !isAnswered && remainingCount > 1 {
			a.checkUnansweredCommit(remainingCount - 1)
		}
	})
}

// resolveByRow resolves the secondaries as request decides. The attempt can no longer change that row.
func (a *attempt) resolveByRow(request *mvcc.Request) {
	a.commitTimestamp = getCommitTimestamp(request, a.identity.StartTimestamp)
	a.resolveUnneededLocks()
}

// needsLock reports whether the attempt, in its current state, should take or keep the lock of row.
func (a *attempt) needsLock(row *secondary) bool {
	return a.state <= stateCommitting || a.state <= stateRefusing && (row == a.getEvidenceRow() || row == a.getCellRow())
}

// resolveUnneededLocks applies commitTimestamp. It skips the rows whose prewrite is unanswered, and
// is called again with each such answer.
func (a *attempt) resolveUnneededLocks() {
	for index := range a.secondaries {
		if row := &a.secondaries[index]; !a.needsLock(row) {
			row.resolveLock()
		}
	}
}

// abortAttempt ends the attempt's right to commit or refuse. cause may be nil.
func (a *attempt) abortAttempt(cause error) {
	a.enterState(stateAborting)
	a.cause = cmp.Or(a.cause, cause)
	a.resolveUnneededLocks()
}

func (a *attempt) finishAbort() {
	a.enterState(stateEnded)
	a.dropReservations()
	transaction := a.transaction
	if a.getEvidenceRow().state == secondaryRejected {
		transaction.client.starts.discardBlock(a.identity.StartTimestamp)
	}
	if a.getEvidenceRow().state == secondaryRejected || a.primaryStatus == mvcc.StatusRolledBack {
		transaction.startFloor = math.MaxUint64 // Only a fresh timestamp is certain to exceed the bound or the mark.
	}
	switch {
	case transaction.isFinished:
	case a.cause != nil && !errors.Is(a.cause, protocol.ErrDeadlineExceeded):
		a.releasePrimary()
		transaction.finishUnattempted(a.cause)
	case a.primaryStatus == mvcc.StatusLocked:
		transaction.awaitPrimary(a.primaryKey)
	case a.hasCellConflict():
		a.releasePrimary()
		transaction.finishTransaction(Result{Outcome: OutcomeConflict})
	default:
		a.releasePrimary()
		transaction.hasTimedOut = transaction.hasTimedOut || a.cause != nil
		transaction.retryAttempt()
	}
}

// releasePrimary removes the primary lock in the background. A next attempt that arrives before
// the removal waits for it like any other.
func (a *attempt) releasePrimary() {
	if a.primaryStatus != mvcc.StatusRolledBack {
		a.transaction.client.checkPrimary(a.getCleanupDeadline(), &a.identity, func(*mvcc.Request) {})
	}
}
