package txn

import (
	"bytes"
	"cmp"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Transaction is one call of Execute. Embed it in the Handler's struct to save an allocation. It
// must not be copied, changed or reused after Execute. With neither Adds nor Put it commits only a
// request row and an evidence row.
type Transaction struct {
	Digest Digest
	// Fingerprint is stored with a commit or a refusal, and tells a retry from a reused key.
	Fingerprint []byte
	// Adds holds at most one Add per account, in any order, and none for the account of Put.
	Adds []Add
	Put  *Put
	// Cell and Refusal may be nil. An attempt to which Refusal applies locks no account.
	Cell    *CellWrite
	Refusal *Refusal
	// StartFloor is zero, or a timestamp of the oracle that the start timestamps must exceed.
	StartFloor uint64
	Deadline   time.Duration
	Handler    Handler
	// FailsIfRepeated means that Cell keeps the key from committing twice. An archive under repair then counts as proof that the key is new.
	FailsIfRepeated bool
	// IsPresigned bypasses Options.CanSign and Options.SignRecords.
	IsPresigned bool
	// CanCommit, if set, replaces Options.CanSign for a transaction with IsPresigned.
	CanCommit func(timestamp uint64) bool
	// Timeline is complete when Handler.Finish is called.
	Timeline slowtrace.Timeline

	isFinished bool
	// hasTimedOut means that an attempt has exceeded its own deadline.
	hasTimedOut    bool
	signDelayCount uint8
	// priority is the start timestamp of the first attempt that an account has rejected, or zero. It
	// identifies the reservations of the transaction, and gives it precedence over later ones.
	priority uint64
	// startFloor is the timestamp that a prefetched start timestamp must exceed.
	startFloor uint64
	client     *Coordinator
	// link is nil outside a chain.
	link *chainLink
	// first is the first attempt. The operations of an attempt can outlive it, so a retry allocates.
	first attempt
}

// Execute runs transaction until it has a final outcome or until its deadline, and then calls
// Handler.Finish.
func (c *Coordinator) Execute(transaction *Transaction) {
	transaction.client, transaction.startFloor = c, transaction.StartFloor
	c.forwardReplacedCommit(transaction.Cell)
	transaction.startAttempt(&transaction.first)
}

func (t *Transaction) startAttempt(a *attempt) {
	if len(t.Adds) == 1 && t.Adds[0].Modifiers != nil && t.Adds[0].Modifiers.IsUpdate() {
		t.yieldToOlderAdds(a, cmp.Or(t.priority, t.client.highestTimestamp, 1))
	} else {
		a.beginAttempt(t)
	}
}

// yieldToOlderAdds begins the attempt of an update once the account knows of no overtaken Add below firstTimestamp.
// The attempt reports any failure.
func (t *Transaction) yieldToOlderAdds(a *attempt, firstTimestamp uint64) {
	key := keyspace.AppendAccountKey(nil, t.Adds[0].AccountID)
	operation := mvcc.AppendAwaitAdmission(nil, key, firstTimestamp, 0, 0, t.Adds[0].Modifiers)
	t.client.sendOperation(protocol.KindRead, t.Deadline, key, operation, func(answer reply) {
		if answer.status == mvcc.StatusLocked {
			t.client.options.Loop.After(retryDelay, func() { t.yieldToOlderAdds(a, firstTimestamp) })
		} else {
			a.beginAttempt(t)
		}
	})
}

// VisitPrewrites yields the prewrites of the cell and the accounts that the attempt with identity would send.
func (t *Transaction) VisitPrewrites(identity *mvcc.Attempt, visit func(key, prewrite []byte)) {
	a := &t.first
	a.transaction, a.identity = t, *identity
	a.buildSecondaries()
	a.setCellKey()
	for _, row := range a.getAccountRows() {
		visit(row.key, row.mutation.appendPrewrite(make([]byte, 0, len(row.key)+64), row.key, a))
	}
}

func (t *Transaction) retryAttempt() {
	if t.link != nil && t.link.deferRetry(t) {
		return
	}
	t.Timeline.EndPhase(t.client.options.Trace, slowtrace.PhaseConflict)
	t.startAttempt(new(attempt))
}

func (t *Transaction) finishTransaction(result Result) {
	t.isFinished = true
	t.Timeline.EndPhase(t.client.options.Trace, slowtrace.PhaseConflict)
	t.Handler.Finish(result)
}

func (t *Transaction) finishUnattempted(cause error) {
	t.finishTransaction(Result{Outcome: OutcomeNotAttempted, Err: cause})
}

// finishWithRow reports the final request row that the attempt with startTimestamp has found.
func (t *Transaction) finishWithRow(request *mvcc.Request, startTimestamp uint64) {
	t.client.outcomes.rememberLookup(t.Digest, request)
	if request.State != mvcc.RequestCancelled && !bytes.Equal(request.Fingerprint, t.Fingerprint) {
		original := convertRequest(request)
		t.finishTransaction(Result{Outcome: OutcomeKeyReused, OriginalOutcome: original.Outcome, StartTimestamp: original.StartTimestamp})
		return
	}
	result := convertRequest(request)
	result.IsReplayed = request.StartTimestamp != startTimestamp
	t.finishTransaction(result)
}

// awaitPrimary waits, holding no lock, until another attempt has released the primary.
func (t *Transaction) awaitPrimary(key []byte) {
	t.client.sendOperation(protocol.KindRead, t.Deadline, key, mvcc.AppendReadRequest(nil, key, true), func(answer reply) {
		request, err := decodeRequest(answer)
		t.finishOrRetry(&request, 0, err)
	})
}

// finishOrRetry continues from the request row that the attempt with startTimestamp has left, or from
// the error of an operation that cannot have committed it.
func (t *Transaction) finishOrRetry(request *mvcc.Request, startTimestamp uint64, err error) {
	switch {
	case err != nil:
		t.finishUnattempted(err)
	case request.State.IsFinal():
		t.finishWithRow(request, startTimestamp)
	default:
		t.retryAttempt()
	}
}

// decodeRequest returns the state of the request row that answer reports.
func decodeRequest(answer reply) (mvcc.Request, error) {
	switch answer.status {
	case mvcc.StatusFinal:
		return mvcc.DecodeRequest(answer.payload)
	case mvcc.StatusLocked:
		return mvcc.Request{State: mvcc.RequestPending}, nil
	default:
		return mvcc.Request{}, answer.err
	}
}

// getCommitTimestamp returns the commit timestamp of the attempt with startTimestamp, or 0 if
// request does not show that this attempt committed.
func getCommitTimestamp(request *mvcc.Request, startTimestamp uint64) uint64 {
	if request.State == mvcc.RequestCommitted && request.StartTimestamp == startTimestamp {
		return request.Timestamp
	}
	return 0
}

func convertRequest(request *mvcc.Request) Result {
	result := Result{Timestamp: request.Timestamp}
	switch request.State {
	case mvcc.RequestAbsent:
		result.Outcome = OutcomeNotFound
	case mvcc.RequestPending:
		result.Outcome = OutcomePending
	case mvcc.RequestCommitted:
		result.Outcome, result.StartTimestamp = OutcomeCommitted, request.StartTimestamp
	case mvcc.RequestRefused:
		result.Outcome = OutcomeRefused
		result.Reason, result.AccountID = decodeRefusal(request.Reason)
	case mvcc.RequestCancelled:
		result.Outcome = OutcomeCancelled
	}
	return result
}

func decodeResult(answer reply) (Result, error) {
	request, err := decodeRequest(answer)
	if err != nil {
		return Result{}, err
	}
	return convertRequest(&request), nil
}

// LookUpRequest yields the final outcome of a request, OutcomePending or OutcomeNotFound.
func (c *Reader) LookUpRequest(digest Digest, deadline time.Duration, done func(Result, error)) {
	c.readRequest(digest, deadline, func(answer reply) { done(decodeResult(answer)) })
}

func (c *Reader) readRequest(digest Digest, deadline time.Duration, done func(reply)) {
	key := keyspace.AppendRequestKey(make([]byte, 0, 1+len(digest)), digest)
	c.sendRequestOperation(protocol.KindRead, deadline, key, mvcc.AppendReadRequest(newOperationBuffer(key), key, false), done)
}
