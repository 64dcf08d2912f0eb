package ledger

import (
	"errors"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

var errImportOwnerUnknown = errors.New("the first transfer of the import has not committed; repeating the call is safe")

// guardedImport starts inner only if no other identity has begun its import.
type guardedImport struct {
	caller    string
	request   *kaldenv1.ImportTransfersRequest
	newDenial func() error
	// inner is replaced by a rejectedCall unless it starts.
	inner Call[*kaldenv1.ImportTransfersResponse]
}

// GuardImport returns a call that fails with the error of newDenial if the first transfer of the import of request
// is that of another identity than caller. An import ID belongs to all identities, so its positions are otherwise open to each.
func GuardImport(caller string, request *kaldenv1.ImportTransfersRequest, inner Call[*kaldenv1.ImportTransfersResponse], newDenial func() error) Call[*kaldenv1.ImportTransfersResponse] {
	if _, isInvalid := inner.(*rejectedCall[*kaldenv1.ImportTransfersResponse]); isInvalid {
		return inner
	}
	return &guardedImport{caller: caller, request: request, newDenial: newDenial, inner: inner}
}

// Start implements Call.
func (c *guardedImport) Start(ledger *Ledger, deadline time.Duration, done func()) {
	startUnlessFailed := func(err error) {
		if err != nil {
			failure := convertResult(c.caller, "", &txn.Result{Outcome: txn.OutcomeNotAttempted, Err: err})
			failure.Message = err.Error()
			c.inner = &rejectedCall[*kaldenv1.ImportTransfersResponse]{response: &kaldenv1.ImportTransfersResponse{Failure: failure}}
		}
		c.inner.Start(ledger, deadline, done)
	}
	ledger.transactions.LookUpRequest(ComputeImportDigest(c.request.ImportId, 0), deadline, func(first txn.Result, err error) {
		switch {
		case err == nil && first.Outcome == txn.OutcomeCommitted:
			readRecord(ledger.transactions, first.StartTimestamp, deadline, func(record *evidence.Record, _ uint64, err error) {
				if err == nil && record == nil {
					err = errImportOwnerUnknown
				} else if err == nil && record.Caller != c.caller {
					c.inner = &rejectedCall[*kaldenv1.ImportTransfersResponse]{err: c.newDenial()}
				}
				startUnlessFailed(err)
			})
		// A later transfer would wait for its predecessor, whoever then commits that.
		case err == nil && c.request.StartIndex > 0 && !c.request.CompareOnly:
			startUnlessFailed(errImportOwnerUnknown)
		default:
			startUnlessFailed(err)
		}
	})
}

// GetResult implements Call.
func (c *guardedImport) GetResult() (*kaldenv1.ImportTransfersResponse, error) {
	return c.inner.GetResult()
}
