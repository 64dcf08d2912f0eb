package txn

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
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
)

// phase tells which timestamp or primary operation an attempt is waiting for.
type phase uint8

const (
	phaseStarting phase = iota
	phasePrewriting
	// phaseCommitting covers the commit timestamp and the primary commit.
	phaseCommitting
)

// attempt is one try of a transaction, under one start timestamp. It is also the protocol.Operation
// for its primary and the oracle.Waiter for its timestamps.
type attempt struct {
	transaction *Transaction
	identity    mvcc.Attempt
	// commitTimestamp is the proposed commit timestamp until the primary has answered, and then the
	// verdict for the secondaries: zero rolls them back.
	commitTimestamp uint64
	// commitFloor is the highest timestamp that the client had when it asked for the commit timestamp.
	commitFloor uint64
	// deadline bounds the prewrites and the commit timestamp.
	deadline time.Duration

	phase phase
	// isAborted means that the attempt will never send its primary commit.
	isAborted bool
	// primaryStatus is the answer to the primary prewrite. It is zero if there is none.
	primaryStatus mvcc.Status
	// pendingCount counts unanswered prewrites, and nextIndex the secondaries that have been started.
	pendingCount, nextIndex int32
	// cause is the error of a failed step.
	cause error

	primaryKey []byte
	evidence   []byte
	// secondaries holds the evidence row and then the accounts.
	secondaries       []secondary
	inlineSecondaries [3]secondary
	inlineKeys        [104]byte
}

func (a *attempt) getOptions() *Options { return &a.transaction.client.options }

// isOrdered reports whether the attempt locks the primary, then each debit in account order, then
// the rest. Two such attempts cannot keep defeating each other, as parallel ones can.
func (a *attempt) isOrdered() bool { return a != &a.transaction.first }

func (a *attempt) beginAttempt(transaction *Transaction) {
	a.transaction = transaction
	a.buildKeys()
	switch options := a.getOptions(); {
	case options.Loop.Now() >= transaction.Deadline:
		transaction.finishUnattempted(protocol.ErrDeadlineExceeded)
	case options.Oracle.IsUnavailable():
		transaction.finishUnattempted(errOracleUnavailable)
	default:
		options.Oracle.GetTimestamp(transaction.Deadline, a)
	}
}

// buildKeys creates the secondaries. The evidence key is a placeholder until there is a start timestamp.
func (a *attempt) buildKeys() {
	transaction := a.transaction
	keys := keyspace.AppendRequestKey(a.inlineKeys[:0], transaction.Digest)
	a.primaryKey = keys
	a.secondaries = slices.Grow(a.inlineSecondaries[:0], 1+len(transaction.Adds))
	addSecondary := func(extended []byte, add *Add) {
		a.secondaries = append(a.secondaries, secondary{attempt: a, key: extended[len(keys):], add: add})
		keys = extended
	}
	addSecondary(keyspace.AppendEvidenceKey(keys, 0, 0), nil)
	for index := range transaction.Adds {
		addSecondary(keyspace.AppendAccountKey(keys, transaction.Adds[index].AccountID), &transaction.Adds[index])
	}
	if a.isOrdered() {
		slices.SortFunc(a.secondaries[1:], compareLockOrder)
	}
	if transaction.Put != nil {
		addSecondary(keyspace.AppendAccountKey(keys, transaction.Put.AccountID), nil)
	}
}

func compareLockOrder(first, second secondary) int {
	switch {
	case first.isDebit() == second.isDebit():
		return strings.Compare(first.add.AccountID, second.add.AccountID)
	case first.isDebit():
		return -1
	default:
		return 1
	}
}

// HandleTimestamp implements oracle.Waiter.
func (a *attempt) HandleTimestamp(timestamp uint64, err error) {
	client := a.transaction.client
	client.highestTimestamp = max(client.highestTimestamp, timestamp)
	switch {
	case a.phase == phaseCommitting:
		a.sendCommit(timestamp, err)
	case err != nil:
		a.transaction.finishUnattempted(err)
	default:
		a.startPrewrites(timestamp)
	}
}

func (a *attempt) startPrewrites(startTimestamp uint64) {
	transaction, options := a.transaction, a.getOptions()
	a.identity = mvcc.Attempt{StartTimestamp: startTimestamp, Primary: transaction.Digest, Owner: options.Sender.GetOwner()}
	if !a.canSign(startTimestamp) {
		if transaction.signDelayCount++; transaction.signDelayCount > maxSignDelayCount {
			transaction.finishUnattempted(ErrCannotSign)
		} else {
			options.Loop.After(options.Timing.Apply(retryDelay), transaction.retryAttempt)
		}
		return
	}
	a.secondaries[0].key = transaction.client.appendEvidenceKey(a.secondaries[0].key[:0], startTimestamp)
	if a.isAnyRangeUnavailable() {
		transaction.finishUnattempted(ErrUnavailable)
		return
	}
	timeout := options.Timing.Apply(attemptTimeout)
	if transaction.hasTimedOut {
		timeout *= 2
	}
	a.phase, a.deadline = phasePrewriting, min(transaction.Deadline, options.Loop.Now()+timeout)
	a.pendingCount, a.nextIndex = 2, 1
	transaction.client.enqueueSigning(a) // First, so that its trigger precedes the sender's flush.
	options.Sender.Send(protocol.KindWrite, a.deadline, a)
	if !a.isOrdered() {
		a.prewriteNextAccounts()
	}
}

func (a *attempt) canSign(timestamp uint64) bool {
	canSign := a.getOptions().CanSign
	return a.transaction.IsPresigned || canSign == nil || canSign(timestamp)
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

// prewriteNextAccounts starts the next debit of an ordered attempt, or else all remaining accounts.
func (a *attempt) prewriteNextAccounts() {
	for int(a.nextIndex) < len(a.secondaries) {
		next := &a.secondaries[a.nextIndex]
		a.nextIndex++
		a.pendingCount++
		next.sendPrewrite()
		if a.isOrdered() && next.isDebit() {
			return
		}
	}
}

// GetKey implements protocol.Operation.
func (a *attempt) GetKey() []byte { return a.primaryKey }

// AppendTo implements protocol.Operation.
func (a *attempt) AppendTo(buffer []byte) []byte {
	if a.phase == phaseCommitting {
		return mvcc.AppendCommitRequest(buffer, a.primaryKey, a.identity.StartTimestamp, a.commitTimestamp)
	}
	return mvcc.AppendPrewriteRequest(buffer, a.primaryKey, &a.identity, a.transaction.Fingerprint)
}

// Complete implements protocol.Operation.
func (a *attempt) Complete(result []byte, err error) {
	answer := decodeReply(result, err)
	if a.phase == phaseCommitting {
		a.handleCommit(answer)
		return
	}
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

// abortAttempt ends the attempt's right to commit and releases its secondaries. Those whose prewrite is
// unanswered release themselves. The evidence stays locked if a refusal may follow. cause may be nil.
func (a *attempt) abortAttempt(cause error) {
	a.isAborted = true
	if a.cause == nil {
		a.cause = cause
	}
	for index := range a.secondaries {
		if index > 0 || !a.mayBeRefused() {
			a.secondaries[index].resolveLock()
		}
	}
}

func (a *attempt) resolveSecondaries(commitTimestamp uint64) {
	a.commitTimestamp = commitTimestamp
	for index := range a.secondaries {
		a.secondaries[index].resolveLock()
	}
}

// finishPrewrite accounts for one prewrite, and takes the next step after the last.
func (a *attempt) finishPrewrite() {
	a.pendingCount--
	switch {
	case a.pendingCount > 0:
	case a.isAborted:
		a.finishAbort()
	case int(a.nextIndex) < len(a.secondaries):
		a.prewriteNextAccounts()
	default:
		a.phase, a.commitFloor = phaseCommitting, a.transaction.client.highestTimestamp
		a.getOptions().Oracle.GetTimestamp(a.deadline, a)
	}
}

func (a *attempt) finishAbort() {
	transaction := a.transaction
	switch {
	case transaction.isFinished:
	case a.cause != nil && !errors.Is(a.cause, protocol.ErrDeadlineExceeded):
		a.releasePrimary()
		transaction.finishUnattempted(a.cause)
	case a.primaryStatus == mvcc.StatusLocked:
		transaction.awaitPrimary(a.primaryKey)
	case a.mayBeRefused():
		a.evaluateRejection()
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
		checkPrimary(a.getOptions().Sender, a.getCleanupDeadline(), &a.identity, func(*mvcc.Request) {})
	}
}

func (a *attempt) getCleanupDeadline() time.Duration {
	return a.transaction.client.getCleanupDeadline()
}

func (a *attempt) sendCommit(commitTimestamp uint64, err error) {
	options := a.getOptions()
	switch {
	case err != nil:
	case commitTimestamp <= a.commitFloor:
		err = fmt.Errorf("invariant violated: commit_timestamp=%d is not above the earlier timestamp=%d", commitTimestamp, a.commitFloor)
	case options.Loop.Now() >= a.transaction.Deadline:
		err = protocol.ErrDeadlineExceeded
	case options.Sender.IsUnavailable(a.primaryKey):
		err = ErrUnavailable
	case !a.canSign(commitTimestamp):
		// The key may have been revoked long before commitTimestamp. The next attempt waits to know.
	default:
		a.commitTimestamp = commitTimestamp
		options.Sender.Send(protocol.KindWrite, a.transaction.Deadline, a)
		return
	}
	a.abortAttempt(err)
	a.finishAbort()
}

// handleCommit acts on the answer to the primary commit. From here on, only the request row may
// decide what happens to the secondaries.
func (a *attempt) handleCommit(answer reply) {
	transaction, start := a.transaction, a.identity.StartTimestamp
	if answer.status == mvcc.StatusOK {
		a.resolveSecondaries(a.commitTimestamp)
		transaction.finishTransaction(Result{Outcome: OutcomeCommitted, StartTimestamp: start, Timestamp: a.commitTimestamp})
		return
	}
	request, err := decodeRequest(answer)
	if err != nil {
		checkPrimary(a.getOptions().Sender, a.getCleanupDeadline(), &a.identity, func(checked *mvcc.Request) {
			a.resolveSecondaries(getCommitTimestamp(checked, start))
		})
		transaction.finishTransaction(Result{Outcome: OutcomeUnknown, Err: err})
		return
	}
	a.resolveSecondaries(getCommitTimestamp(&request, start))
	if request.State.IsFinal() {
		transaction.finishWithRow(&request, start)
	} else {
		transaction.retryAttempt()
	}
}
