package ledger

import (
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

type adminActionCall struct{ *recordWrite }

// NewAdminActionCall prepares the commit of an action of the client identity caller. It yields true if the action has
// committed, now or before, and false if its number belongs to another.
func NewAdminActionCall(caller string, action evidence.AdminAction) Call[bool] {
	record := &evidence.Record{Type: evidence.TypeAdminAction, AdminAction: &action}
	return adminActionCall{newRecordWrite(caller, evidence.ComputeAdminActionDigest(action.Number), computeFingerprint(record), draft{record: record})}
}

// GetResult implements Call.
func (c adminActionCall) GetResult() (bool, error) {
	if c.result.Outcome == txn.OutcomeNotAttempted || c.result.Outcome == txn.OutcomeUnknown {
		return false, convertError(c.result.Err)
	}
	return c.result.Outcome == txn.OutcomeCommitted, nil
}
