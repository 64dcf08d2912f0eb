package txn

import (
	"cmp"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// evaluateRejection reads the accounts that rejected the attempt at a fresh timestamp. A rejection
// alone proves nothing: it may be due to a debit that will roll back, or to an acknowledged credit or
// opening that is still a lock.
func (a *attempt) evaluateRejection() {
	a.enterState(stateEvaluating)
	var accountIDs []string
	var rejected []accountMutation
	for _, row := range a.getAccountRows() {
		if change := row.getAccountMutation(); row.state == secondaryRejected {
			accountIDs, rejected = append(accountIDs, change.getAccountID()), append(rejected, change)
		}
	}
	a.transaction.client.readSnapshot(accountIDs, 0, a.identity.StartTimestamp, a.transaction.Deadline, func(snapshot Snapshot, err error) {
		a.handleSnapshot(rejected, snapshot, err)
	})
}

// handleSnapshot stores a refusal if one holds in snapshot, which has the account of each of rejected.
func (a *attempt) handleSnapshot(rejected []accountMutation, snapshot Snapshot, err error) {
	refusal := Result{Outcome: OutcomeRefused, Timestamp: snapshot.Timestamp}
	for index := range snapshot.Accounts {
		account := &snapshot.Accounts[index]
		if reason := rejected[index].findReason(account); reason != 0 && (refusal.Reason == 0 || reason < refusal.Reason) {
			refusal.Reason, refusal.AccountID = reason, account.ID
		}
	}
	if refusal.Reason != 0 {
		a.storeRefusal(refusal)
		return
	}
	a.enterState(stateEnded)
	a.resolveUnneededLocks()
	a.releasePrimary()
	a.transaction.priority = cmp.Or(a.transaction.priority, a.identity.StartTimestamp)
	a.transaction.finishOrRetry(&mvcc.Request{}, 0, err)
}

func (a *attempt) storeRefusal(refusal Result) {
	a.enterState(stateRefusing)
	transaction, start := a.transaction, a.identity.StartTimestamp
	reason := append([]byte{byte(refusal.Reason)}, refusal.AccountID...)
	operation := mvcc.AppendRefuseRequest(nil, a.primaryKey, start, refusal.Timestamp, reason)
	transaction.client.sendOperation(protocol.KindWrite, transaction.Deadline, a.primaryKey, operation, func(answer reply) {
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
