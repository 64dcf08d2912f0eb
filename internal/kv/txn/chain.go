package txn

import (
	"bytes"
	"errors"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// A chain is a sequence of transactions of which a prefix commits, with ascending commit timestamps, whatever fails.
// All of them lock at once. Each then takes its commit timestamp after its predecessor, and its primary commits only
// if the range of its request row has the predecessor's commit at a lower timestamp (docs/internals/transactions.md#chains).

const (
	// predecessorTimeout bounds the time for which a chain holds its locks for a request of another call.
	predecessorTimeout      = time.Second
	predecessorPollInterval = time.Millisecond
	// chainBatchSize transactions start in one batch of the loop.
	chainBatchSize = 256
)

// ChainPrefixSize is the number of leading bytes that consecutive digests of a chain must share to commit together.
const ChainPrefixSize = 4

// ErrPredecessorUncommitted is the cause of OutcomeNotAttempted in a chain.
var ErrPredecessorUncommitted = errors.New("the preceding request has not committed")

// chainLink is the position of one transaction in a chain, and wraps its Handler.
type chainLink struct {
	Handler
	previous, next *chainLink
	digest         Digest
	chainID, index uint64
	// fingerprint is that of the transaction, or nil while some node cannot compare it.
	fingerprint []byte
	// locked is an attempt that holds its locks and waits for the predecessor. released is the latest one that has continued.
	locked, released *attempt
	// isConditional means that the predecessor's commit was unconfirmed when released asked for its timestamp.
	isConditional           bool
	isFinished, isCommitted bool
	// isEvaluating means that the transaction waits for other locks. The later ones then have isDeferred, and keep no
	// lock, because it may wait for theirs too. deferred is such a transaction between two attempts.
	isEvaluating, isDeferred bool
	deferred                 *Transaction
}

// ChainStart locates the first transaction of a call in its chain.
type ChainStart struct {
	ChainID, Index uint64
	// Predecessor is the request at Index-1. It is unused if Index is zero.
	Predecessor Digest
}

// ExecuteChain is Execute for transactions that must commit in their order, and after start.Predecessor.
// It stores no refusal. No Add may depend on the funds of another. The transactions have one deadline, and commit
// within one Raft round if their request rows are in one range.
func (c *Coordinator) ExecuteChain(start ChainStart, transactions []*Transaction) {
	links := make([]chainLink, 1+len(transactions))
	for index, transaction := range transactions {
		link := &links[index+1]
		*link = chainLink{Handler: transaction.Handler, previous: &links[index], digest: transaction.Digest, chainID: start.ChainID, index: start.Index + uint64(index)}
		links[index].next, transaction.link, transaction.Handler = link, link, link
		link.fingerprint = transaction.Fingerprint
	}
	if limits := collectChainLimits(transactions); len(limits.accountIDs) > 0 {
		c.executeLimitedChain(start, transactions, limits)
		return
	}
	c.awaitChainStart(start, transactions[0].Deadline, links[0].finishLink)
	c.executeInBatches(transactions)
}

// awaitChainStart reports whether the chain has committed up to start.Index.
func (c *Coordinator) awaitChainStart(start ChainStart, deadline time.Duration, done func(isCommitted bool)) {
	if start.Index == 0 {
		done(true)
		return
	}
	c.awaitCommit(start.Predecessor, min(deadline, c.options.Loop.Now()+c.options.Timing.Apply(predecessorTimeout)), done)
}

// RequireVersion returns versions.ErrInactive while some node may lack the operations of version.
func (c *Coordinator) RequireVersion(version versions.Version) error {
	return c.options.Version.Require(version)
}

// executeInBatches lets other calls use the loop in between, and the nodes work on the first transactions meanwhile.
func (c *Coordinator) executeInBatches(transactions []*Transaction) {
	count := min(len(transactions), chainBatchSize)
	for _, transaction := range transactions[:count] {
		c.Execute(transaction)
	}
	if count < len(transactions) {
		c.options.Loop.Post(func() { c.executeInBatches(transactions[count:]) })
	}
}

// awaitCommit reports whether the request has committed by deadline. It need not have started yet.
func (c *Coordinator) awaitCommit(digest Digest, deadline time.Duration, done func(isCommitted bool)) {
	key := keyspace.AppendRequestKey(nil, digest)
	c.reader.sendRequestOperation(protocol.KindRead, deadline, key, mvcc.AppendReadRequest(nil, key, true), func(answer reply) {
		if request, err := decodeRequest(answer); err != nil || request.State.IsFinal() {
			done(err == nil && request.State == mvcc.RequestCommitted)
			return
		}
		c.options.Loop.After(predecessorPollInterval, func() { c.awaitCommit(digest, deadline, done) })
	})
}

// LookUpTransaction yields, without writing, the final result that Execute would replay, OutcomePending or OutcomeNotFound.
func (c *Coordinator) LookUpTransaction(transaction *Transaction) {
	c.reader.readRequest(transaction.Digest, transaction.Deadline, func(answer reply) {
		request, err := decodeRequest(answer)
		result := convertRequest(&request)
		switch {
		case err != nil:
			result = Result{Outcome: OutcomeNotAttempted, Err: err}
		case request.State.IsFinal() && !bytes.Equal(request.Fingerprint, transaction.Fingerprint):
			result.Outcome, result.OriginalOutcome = OutcomeKeyReused, result.Outcome
		}
		transaction.Handler.Finish(result)
	})
}

// Finish implements Handler.
func (l *chainLink) Finish(result Result) {
	l.finishLink(result.Outcome == OutcomeCommitted)
	l.Handler.Finish(result)
}

func (l *chainLink) finishLink(isCommitted bool) {
	l.isFinished, l.isCommitted = true, isCommitted
	l.isEvaluating = false
	l.resumeSuccessors()
	l.next.releaseAttempts()
}

// deferSuccessors precedes the evaluation of a rejection.
func (l *chainLink) deferSuccessors() {
	l.isEvaluating = true
	for later := l.next; later != nil && !later.isDeferred; later = later.next {
		later.isDeferred = true
		later.abortLockedAttempt()
	}
}

func (l *chainLink) abortLockedAttempt() {
	if a := l.locked; a != nil {
		l.locked = nil
		a.abortAttempt(nil)
		a.finishAbort()
	}
}

// deferRetry reports whether resumeSuccessors starts the next attempt of transaction.
func (l *chainLink) deferRetry(transaction *Transaction) bool {
	if l.isDeferred {
		l.isEvaluating, l.deferred = false, transaction
	}
	return l.isDeferred
}

// resumeSuccessors ends the deferral of the later transactions, up to the next one that is evaluating.
func (l *chainLink) resumeSuccessors() {
	for ; !l.isDeferred && !l.isEvaluating && l.next != nil && l.next.isDeferred; l = l.next {
		if l.next.isDeferred = false; l.next.deferred != nil {
			l.next.deferred.client.options.Loop.Post(l.next.deferred.retryAttempt)
			l.next.deferred = nil
		}
	}
}

// awaitPredecessor follows the last prewrite of locked.
func (l *chainLink) awaitPredecessor(locked *attempt) {
	if l.locked, l.isEvaluating = locked, false; l.isDeferred {
		l.abortLockedAttempt()
		return
	}
	l.resumeSuccessors()
	l.releaseAttempts()
}

// releaseAttempts continues the waiting attempts from l on, each once its predecessor has ended or has asked for its timestamp.
func (l *chainLink) releaseAttempts() {
	for ; l != nil && l.locked != nil; l = l.next {
		previous, a := l.previous, l.locked
		isCommitting := previous.released != nil && (previous.released.state == stateLocked || previous.released.state == stateCommitting)
		mayShareRange := bytes.Equal(previous.digest[:ChainPrefixSize], l.digest[:ChainPrefixSize])
		if !previous.isFinished && (!isCommitting || !mayShareRange) {
			return
		}
		if l.locked = nil; previous.isFinished && !previous.isCommitted {
			a.sendDecision(ErrPredecessorUncommitted)
			continue
		}
		l.released, l.isConditional = a, !previous.isFinished
		options := a.getOptions()
		a.deadline = min(a.transaction.Deadline, options.Loop.Now()+options.Timing.Apply(attemptTimeout))
		a.awaitTimestamp()
	}
}

// endWithUnstoredRefusal releases the locks of a chained attempt, whose request may be executed again.
func (a *attempt) endWithUnstoredRefusal(refusal Result) {
	a.enterState(stateEnded)
	a.resolveUnneededLocks()
	// If a resolver has taken the primary, another call may have committed the request, and so caused the reason.
	transaction, start := a.transaction, a.identity.StartTimestamp
	transaction.client.CheckAttempt(transaction.Digest, start, transaction.Deadline, func(request mvcc.Request, err error) {
		switch {
		case err != nil:
			a.releasePrimary()
			transaction.finishUnattempted(err)
		case request.State.IsFinal():
			transaction.finishWithRow(&request, start)
		default:
			transaction.finishTransaction(refusal)
		}
	})
}
