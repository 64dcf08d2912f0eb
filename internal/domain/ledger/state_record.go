package ledger

import (
	"cmp"
	"fmt"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

type stateRecordCall struct {
	writeCall
	record evidence.Record
}

// NewStateRecordCall prepares the commit of a state secret or a state root. It yields the transfer ID of record, or of an
// equal one that has committed before. The request digest admits no second secret of a number, and no second root for a cutoff.
func NewStateRecordCall(record evidence.Record) Call[uint64] {
	call := &stateRecordCall{record: record}
	call.prepareTransaction(call, "", record.ComputeStateDigest(), computeFingerprint(&record))
	return call
}

// AppendEvidence implements txn.Handler.
func (c *stateRecordCall) AppendEvidence(buffer []byte, startTimestamp uint64) []byte {
	record := c.record
	record.Header = c.newHeader(startTimestamp)
	return evidence.AppendRecord(buffer, &record)
}

// GetResult implements Call.
func (c *stateRecordCall) GetResult() (uint64, error) {
	if c.result.Outcome != txn.OutcomeCommitted {
		return 0, convertError(cmp.Or(c.result.Err, fmt.Errorf("the log has another %s as transfer_id=%d", c.record.Type, c.result.StartTimestamp)))
	}
	return c.result.StartTimestamp, nil
}
