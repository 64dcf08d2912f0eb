package txn

import (
	"slices"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

var reasonsByPrecedence = [...]Reason{
	ReasonAccountNotFound, ReasonGuardMismatch, ReasonAccountClosed, ReasonAccountFrozen, ReasonOutOfOrder,
	ReasonAccountNotEmpty, ReasonBlockedClosing, ReasonBlockedOverdraft, ReasonBelowMinimum, ReasonOverflow, ReasonAccountExists,
}

func (r Reason) getRank() int { return slices.Index(reasonsByPrecedence[:], r) }

// applyRefusal drops the accounts if Transaction.Refusal applies to the attempt. The evidence row gets the reason and no record.
func (a *attempt) applyRefusal() (isRefused bool) {
	refusal, rowCount := a.transaction.Refusal, 1
	if refusal == nil || a.identity.StartTimestamp < refusal.MinStartTimestamp {
		return false
	}
	if a.getCellRow() != nil {
		rowCount++
	}
	a.secondaries, a.getEvidenceRow().reason, a.isRefusalProven = a.secondaries[:rowCount], refusal.Reason, true
	return true
}

// findRefusingRow returns the first row with the reason of the highest precedence, or nil.
func (a *attempt) findRefusingRow() (refusing *secondary) {
	for index := range a.secondaries {
		if row := &a.secondaries[index]; row.reason != 0 && (refusing == nil || row.reason.getRank() < refusing.reason.getRank()) {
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
	refusal := Result{Outcome: OutcomeRefused, Timestamp: timestamp, Reason: row.reason}
	if change := row.getAccountMutation(); change != nil {
		refusal.AccountID = change.getAccountID()
	} else {
		refusal.AccountID = a.transaction.Refusal.Subject
	}
	transaction, start := a.transaction, a.identity.StartTimestamp
	// The reason shows the state of the refusing account, and its precedence that of the others.
	for index := range a.secondaries {
		if other := &a.secondaries[index]; other.getAccountMutation() != nil {
			transaction.client.outcomes.rememberRead(other.key, timestamp)
		}
	}
	if transaction.link != nil {
		a.endWithUnstoredRefusal(refusal)
		return
	}
	reason := append([]byte{byte(refusal.Reason)}, refusal.AccountID...)
	operation := mvcc.AppendRefuseRequest(nil, a.primaryKey, start, refusal.Timestamp, reason)
	transaction.client.reader.sendRequestOperation(protocol.KindWrite, transaction.Deadline, a.primaryKey, operation, func(answer reply) {
		if a.enterState(stateEnded); a.getCellRow() != nil {
			a.getCellRow().resolveLock()
		}
		evidenceKey := a.getEvidenceRow().key
		if answer.status == mvcc.StatusOK {
			request := mvcc.Request{State: mvcc.RequestRefused, StartTimestamp: start, Timestamp: refusal.Timestamp, Fingerprint: transaction.Fingerprint, Reason: reason}
			transaction.client.outcomes.rememberRequest(&transaction.client.outcomes.recentRecords.stored, transaction.Digest, &request)
			transaction.client.resolveEvidence(evidenceKey, &a.identity, &request)
			transaction.finishTransaction(refusal)
			return
		}
		if answer.isUnsent {
			a.releasePrimary()
		}
		request, err := transaction.client.resolveEvidenceByReply(evidenceKey, &a.identity, answer)
		if answer.err != nil && !answer.isUnsent {
			transaction.finishTransaction(Result{Outcome: OutcomeUnknown, Err: answer.err})
			return
		}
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
