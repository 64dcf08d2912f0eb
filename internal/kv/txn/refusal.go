package txn

import (
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// findRefusingRow returns the first row with the reason of the highest precedence, or nil.
func (a *attempt) findRefusingRow() (refusing *secondary) {
	for index := range a.secondaries {
		if row := &a.secondaries[index]; row.reason != 0 && (refusing == nil || row.reason < refusing.reason) {
			refusing = row
		}
	}
	return refusing
}

// storeRefusal requires a timestamp that was issued after the primary lock was visible, so that a scan
// of the requests up to it waits for the refusal.
func (a *attempt) storeRefusal(timestamp uint64) {
	a.enterState(stateRefusing)
	row := a.findRefusingRow()
	refusal := Result{Outcome: OutcomeRefused, Timestamp: timestamp, Reason: row.reason, AccountID: row.getAccountMutation().getAccountID()}
	transaction, start := a.transaction, a.identity.StartTimestamp
	reason := append([]byte{byte(refusal.Reason)}, refusal.AccountID...)
	operation := mvcc.AppendRefuseRequest(nil, a.primaryKey, start, refusal.Timestamp, reason)
	transaction.client.sendRequestOperation(protocol.KindWrite, transaction.Deadline, a.primaryKey, operation, func(answer reply) {
		a.enterState(stateEnded)
		evidenceKey := a.getEvidenceRow().key
		if answer.status == mvcc.StatusOK {
			transaction.client.resolveEvidence(evidenceKey, &a.identity, &mvcc.Request{
				State: mvcc.RequestRefused, StartTimestamp: start, Timestamp: refusal.Timestamp, Fingerprint: transaction.Fingerprint, Reason: reason,
			})
			transaction.finishTransaction(refusal)
			return
		}
		if answer.isUnsent {
			a.releasePrimary()
		}
		request, err := transaction.client.resolveEvidenceByReply(evidenceKey, &a.identity, answer)
		transaction.finishOrRetry(&request, start, err)
	})
}

// decodeRefusal decodes the reason that storeRefusal wrote.
func decodeRefusal(stored []byte) (reason Reason, accountID string) {
	if len(stored) == 0 {
		return 0, ""
	}
	return Reason(stored[0]), string(stored[1:])
}
