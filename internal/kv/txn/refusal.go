package txn

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// evaluateRejection refuses at once if the result of every rejected prewrite proves its reason. Otherwise
// it reads the rejecting accounts at a fresh timestamp: the cause may be a debit that will roll back, or
// an acknowledged credit or opening that is still a lock.
func (a *attempt) evaluateRejection() {
	if !slices.ContainsFunc(a.secondaries, func(row secondary) bool { return row.state == secondaryRejected && row.reason == 0 }) {
		a.enterState(stateRefusable)
		a.awaitTimestamp()
		return
	}
	a.enterState(stateEvaluating)
	var accountIDs []string
	var rejected []*secondary
	for index := range a.secondaries {
		if row := &a.secondaries[index]; row.state == secondaryRejected {
			accountIDs, rejected = append(accountIDs, row.getAccountMutation().getAccountID()), append(rejected, row)
		}
	}
	a.transaction.client.readSnapshot(accountIDs, 0, a.identity.StartTimestamp, a.transaction.Deadline, func(snapshot Snapshot, err error) {
		a.handleSnapshot(rejected, snapshot, err)
	})
}

// handleSnapshot stores a refusal if one holds in snapshot, which has the account of each of rejected.
func (a *attempt) handleSnapshot(rejected []*secondary, snapshot Snapshot, err error) {
	for index := range snapshot.Accounts {
		rejected[index].reason = rejected[index].getAccountMutation().findReason(&snapshot.Accounts[index])
	}
	if err == nil && a.findRefusingRow() != nil {
		a.storeRefusal(snapshot.Timestamp)
		return
	}
	a.enterState(stateEnded)
	a.resolveUnneededLocks()
	a.releasePrimary()
	a.transaction.priority = cmp.Or(a.transaction.priority, a.identity.StartTimestamp)
	a.transaction.finishOrRetry(&mvcc.Request{}, 0, err)
}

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
