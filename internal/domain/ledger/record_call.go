package ledger

import (
	"errors"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// maxConflictDelay bounds the random pause after a conflict, which keeps two calls from rejecting each other again.
const maxConflictDelay = 16 * time.Millisecond

// claimDelay is the age from which a call that has had a conflict makes younger calls yield to it.
const claimDelay = 50 * time.Millisecond

// claimRenewalInterval leaves most of a claim's lifetime of 1 s for the prewrite that follows a draft.
const claimRenewalInterval = 250 * time.Millisecond

// draft is what a call has decided to write.
type draft struct {
	// record has no header. It is nil if refusal applies to every attempt.
	record  *evidence.Record
	refusal *txn.Refusal
	// absenceBound is that of the read which found no cell.
	absenceBound uint64
	// replacedCommit is mvcc.CellWrite.ReplacedCommit. It may be zero if the evidence table has that commit.
	replacedCommit uint64
}

// drafter reads what a record depends on. It runs again after each conflict.
type drafter func(client *txn.Client, deadline time.Duration, done func(draft, error))

// recordWrite is the transaction of one draft.
type recordWrite struct {
	writeCall
	record *evidence.Record
}

func newRecordWrite(caller string, digest txn.Digest, fingerprint Fingerprint, drafted draft) *recordWrite {
	write := &recordWrite{record: drafted.record}
	if transaction := &write.transaction; drafted.record != nil {
		writes := planWrites(drafted.record)
		if transaction.Adds, transaction.Cell = writes.Adds, writes.Cell; writes.Cell != nil {
			writes.Cell.AbsenceBound, writes.Cell.ReplacedCommit = drafted.absenceBound, drafted.replacedCommit
		}
	}
	write.transaction.Refusal = drafted.refusal
	write.prepareTransaction(write, caller, digest, fingerprint)
	return write
}

// AppendEvidence implements txn.Handler.
func (w *recordWrite) AppendEvidence(buffer []byte, startTimestamp uint64) []byte {
	record := *w.record
	record.Header = w.newHeader(startTimestamp)
	return evidence.AppendRecord(buffer, &record)
}

// recordCall is a call with a request key, other than a transfer: it drafts a record and commits it, until
// no other transaction has changed its cell in between.
type recordCall struct {
	caller, requestKey string
	digest             txn.Digest
	fingerprint        Fingerprint
	draftRecord        drafter
	conflictCount      int
	timeline           slowtrace.Timeline
	result             txn.Result
	// claim has no RecordID unless the call changes a cell of an earlier record.
	claim txn.CellClaim
	// isRepeatable means that any number of such calls can commit on that record. Only those can starve another call.
	isRepeatable bool
	startTime    time.Duration
}

// newRecordCall takes a record with the fields that the request determines.
func newRecordCall(caller, requestKey string, requested *evidence.Record, draftRecord drafter) Call[*kaldenv1.TransferResult] {
	call := &recordCall{
		caller: caller, requestKey: requestKey, digest: evidence.ComputeRequestDigest(caller, requestKey),
		fingerprint: computeFingerprint(requested), draftRecord: draftRecord,
	}
	if change := requested.GetHoldChange(); change != nil {
		call.claim.RecordID, call.isRepeatable = change.HoldID, requested.Type == evidence.TypeHoldUpdate || requested.Transfer.Capture != nil && !requested.Transfer.Capture.IsFinal
	} else {
		call.claim.RecordID, call.isRepeatable = requested.Transfer.Reverses, len(requested.Transfer.GetReversal().Amounts) > 0
	}
	return call
}

// newCompleteRecordCall is newRecordCall for a record that depends on no read.
func newCompleteRecordCall(caller, requestKey string, record *evidence.Record) Call[*kaldenv1.TransferResult] {
	return newRecordCall(caller, requestKey, record, func(_ *txn.Client, _ time.Duration, done func(draft, error)) { done(draft{record: record}, nil) })
}

func newInvalidCall(caller, requestKey string, err error) Call[*kaldenv1.TransferResult] {
	return &rejectedCall[*kaldenv1.TransferResult]{
		response: newRejection(caller, requestKey, kaldenv1.Outcome_INVALID, kaldenv1.Reason_INVALID_FIELD, err.Error()),
	}
}

// Start implements Call.
func (c *recordCall) Start(ledger *Ledger, deadline time.Duration, done func()) {
	c.startTime = ledger.transactions.GetLoop().Now()
	c.startDraft(ledger, deadline, func() {
		ledger.transactions.ReleaseCellClaim(&c.claim)
		done()
	})
}

// startDraft checks the claim while it drafts.
func (c *recordCall) startDraft(ledger *Ledger, deadline time.Duration, done func()) {
	var drafted draft
	var draftErr error
	pendingCount, mustYield := 1, false
	finishStep := func() {
		switch pendingCount--; {
		case pendingCount > 0:
		case draftErr != nil:
			c.result = txn.Result{Outcome: txn.OutcomeNotAttempted, Err: draftErr}
			done()
		case mustYield && drafted.record != nil:
			c.retryDraft(ledger, deadline, done)
		default:
			c.commitDraft(ledger, drafted, deadline, done)
		}
	}
	if c.claim.RecordID != 0 && (c.isRepeatable || c.conflictCount > 0) {
		pendingCount++
		acquires := c.conflictCount > 0 && ledger.transactions.GetLoop().Now()-c.startTime >= claimDelay
		ledger.transactions.CheckCellClaim(&c.claim, acquires, deadline, func(hasOlderClaim bool) {
			mustYield = hasOlderClaim
			finishStep()
		})
		if acquires {
			c.renewClaim(ledger, deadline, func() bool { return pendingCount > 0 })
		}
	}
	c.draftRecord(ledger.transactions, deadline, func(result draft, err error) {
		drafted, draftErr = result, err
		finishStep()
	})
}

// renewClaim acquires the claim again after each claimRenewalInterval, while isDrafting returns true.
func (c *recordCall) renewClaim(ledger *Ledger, deadline time.Duration, isDrafting func() bool) {
	ledger.transactions.GetLoop().After(claimRenewalInterval, func() {
		if isDrafting() {
			ledger.transactions.CheckCellClaim(&c.claim, true, deadline, func(bool) {})
			c.renewClaim(ledger, deadline, isDrafting)
		}
	})
}

func (c *recordCall) commitDraft(ledger *Ledger, drafted draft, deadline time.Duration, done func()) {
	write := newRecordWrite(c.caller, c.digest, c.fingerprint, drafted)
	var holdCount int64
	if drafted.record != nil && drafted.record.Type == evidence.TypeHold {
		holdCount = 1
	}
	ledger.runningHoldCount.Add(holdCount)
	write.Start(ledger, deadline, func() {
		ledger.runningHoldCount.Add(-holdCount)
		if c.result, c.timeline = write.result, write.transaction.Timeline; c.result.Outcome == txn.OutcomeConflict {
			c.retryDraft(ledger, deadline, done)
		} else {
			done()
		}
	})
}

func (c *recordCall) retryDraft(ledger *Ledger, deadline time.Duration, done func()) {
	c.conflictCount++
	loop, maxDelay := ledger.transactions.GetLoop(), min(time.Duration(c.conflictCount)*2*time.Millisecond, maxConflictDelay)
	loop.After(time.Duration(loop.GetRandom().Int64N(int64(maxDelay))), func() { c.startDraft(ledger, deadline, done) })
}

// GetTimeline returns the phases of the last transaction of a finished call.
func (c *recordCall) GetTimeline() *slowtrace.Timeline { return &c.timeline }

// GetResult implements Call.
func (c *recordCall) GetResult() (*kaldenv1.TransferResult, error) {
	if isFieldError(c.result.Err) {
		return newInvalidCall(c.caller, c.requestKey, c.result.Err).GetResult()
	}
	result := convertResult(c.caller, c.requestKey, &c.result)
	result.Replayed = c.result.IsReplayed
	return result, nil
}

// readRecord yields a nil record if no record with transferID has committed.
func readRecord(client *txn.Client, transferID uint64, deadline time.Duration, done func(record *evidence.Record, commitTimestamp uint64, err error)) {
	client.ReadEvidence(transferID, deadline, func(row txn.Evidence, err error) {
		switch {
		case errors.Is(err, txn.ErrNotFound):
			done(nil, 0, nil)
		case err != nil:
			done(nil, 0, err)
		default:
			_, record, err := evidence.ParseStored(row.Value)
			done(&record, row.CommitTimestamp, err)
		}
	})
}
