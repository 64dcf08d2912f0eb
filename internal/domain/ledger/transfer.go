package ledger

import (
	"cmp"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

type transferCall struct {
	writeCall
	requestKey string
	body       evidence.Transfer
	// The buffers make a transfer with one posting and no reference a single allocation.
	postingBuffer [1]evidence.Posting
	addBuffer     [2]txn.Add
	detailsBuffer [32]byte
}

// NewTransferCall prepares a transfer by the client identity caller. Its GetResult never returns
// an error: the outcome reports every failure.
func NewTransferCall(caller string, request *kaldenv1.TransferRequest) Call[*kaldenv1.TransferResult] {
	if request.GetForce() || request.GetOriginalTime() != "" {
		return newInvalidCall(caller, request.RequestKey,
			newFieldError("force=%t and original_time=%s require a role that this call does not have", request.Force, quoteValue(request.OriginalTime)))
	}
	return NewPrivilegedTransferCall(caller, request)
}

// NewPrivilegedTransferCall is NewTransferCall for a caller who is allowed request.Force and request.OriginalTime.
func NewPrivilegedTransferCall(caller string, request *kaldenv1.TransferRequest) Call[*kaldenv1.TransferResult] {
	call, err := prepareTransfer(caller, request, "")
	if err != nil {
		return newInvalidCall(caller, request.GetRequestKey(), err)
	}
	if err := checkNetting(call.transaction.Adds); err != nil {
		return &rejectedCall[*kaldenv1.TransferResult]{
			response: convertResult(caller, call.requestKey, &txn.Result{Outcome: txn.OutcomeNotAttempted, Err: err}),
		}
	}
	return call
}

func prepareTransfer(caller string, request *kaldenv1.TransferRequest, sourceID string) (*transferCall, error) {
	if err := cmp.Or(validateTransfer(request), ValidateSourceID(sourceID)); err != nil {
		return nil, err
	}
	originalTime, err := NormalizeOriginalTime(request.OriginalTime)
	if err != nil {
		return nil, err
	}
	call := &transferCall{requestKey: request.RequestKey}
	postings := slices.Grow(call.postingBuffer[:0], len(request.Postings))
	for _, posting := range request.Postings {
		postings = append(postings, convertPosting(posting))
	}
	call.body = evidence.Transfer{Postings: postings, ValueDate: request.ValueDate, Reference: request.Reference, Force: request.Force, OriginalTime: originalTime}
	call.body.ExternalID, call.body.SourceID = request.ExternalId, sourceID
	call.transaction.Adds, _ = planTransfer(call.addBuffer[:], call.detailsBuffer[:], &call.body)
	call.prepareTransaction(call, caller, evidence.ComputeRequestDigest(caller, request.RequestKey), ComputeTransferFingerprint(&call.body))
	return call, nil
}

func convertPosting(posting *kaldenv1.Posting) evidence.Posting {
	return evidence.Posting{DebitAccountID: posting.DebitAccountId, CreditAccountID: posting.CreditAccountId, Amount: posting.Amount, Currency: posting.Currency}
}

// AppendEvidence implements txn.Handler.
func (c *transferCall) AppendEvidence(buffer []byte, startTimestamp uint64) []byte {
	header := c.newHeader(startTimestamp)
	return evidence.AppendTransfer(buffer, &header, &c.body)
}

// Start implements Call.
func (c *transferCall) Start(ledger *Ledger, deadline time.Duration, done func()) {
	c.startWithDates(ledger, c.body.OriginalTime, c.body.ValueDate, deadline, done)
}

// GetResult implements Call.
func (c *transferCall) GetResult() (*kaldenv1.TransferResult, error) {
	if isFieldError(c.result.Err) {
		return newInvalidCall(c.header.Caller, c.requestKey, c.result.Err).GetResult()
	}
	result := convertResult(c.header.Caller, c.requestKey, &c.result)
	result.Replayed = c.result.IsReplayed
	return result, nil
}
