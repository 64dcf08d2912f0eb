package txn

import (
	"math"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

func isRejected(row secondary) bool { return row.state == secondaryRejected }

// mayBeRefused reports whether an account has rejected the attempt and no other prewrite has failed. Once
// all prewrites are answered, the attempt then holds the primary and the evidence lock, as a refusal requires.
func (a *attempt) mayBeRefused() bool {
	return a.cause == nil && (a.primaryStatus == 0 || a.primaryStatus == mvcc.StatusOK) &&
		!isRejected(a.secondaries[0]) && slices.ContainsFunc(a.secondaries[1:], isRejected)
}

// abandonRefusal releases the locks that were kept for a refusal.
func (a *attempt) abandonRefusal() {
	a.resolveSecondaries(0)
	a.releasePrimary()
}

// evaluateRejection reads the accounts that rejected the attempt at a fresh timestamp, and stores a
// refusal if one holds in that snapshot. A rejection alone proves nothing: it may be due to a debit
// that will roll back, or to an acknowledged credit or opening that is still a lock.
func (a *attempt) evaluateRejection() {
	transaction := a.transaction
	var accountIDs []string
	var adds []*Add
	for _, row := range a.secondaries[1:] {
		if isRejected(row) {
			accountIDs, adds = append(accountIDs, keyspace.GetAccountID(row.key)), append(adds, row.add)
		}
	}
	transaction.client.readSnapshot(accountIDs, 0, a.identity.StartTimestamp, transaction.Deadline, func(snapshot Snapshot, err error) {
		if err != nil {
			a.abandonRefusal()
			transaction.finishUnattempted(err)
			return
		}
		refusal := Result{Outcome: OutcomeRefused, Timestamp: snapshot.Timestamp}
		for index := range snapshot.Accounts {
			account := &snapshot.Accounts[index]
			if reason := findReason(account, adds[index]); reason != 0 && (refusal.Reason == 0 || reason < refusal.Reason) {
				refusal.Reason, refusal.AccountID = reason, account.ID
			}
		}
		if refusal.Reason != 0 {
			a.storeRefusal(refusal)
			return
		}
		if transaction.priority == 0 {
			transaction.priority = a.identity.StartTimestamp
		}
		a.abandonRefusal()
		transaction.retryAttempt()
	})
}

// findReason returns why add, or a Put if add is nil, cannot apply to account, or 0 if it can.
func findReason(account *Account, add *Add) Reason {
	switch {
	case add == nil && account.Exists:
		return ReasonAccountExists
	case add == nil:
		return 0
	case !account.Exists:
		return ReasonAccountNotFound
	case add.Guard == OverflowGuard:
		return ReasonOverflow
	case add.Guard != account.Guard:
		return ReasonGuardMismatch
	case add.Amount >= 0 && account.Balance > math.MaxInt64-add.Amount:
		return ReasonOverflow
	case add.Amount >= 0 || uint64(-add.Amount) <= uint64(account.Balance-account.Minimum):
		return 0
	case account.Minimum == math.MinInt64:
		return ReasonOverflow
	default:
		return ReasonBelowMinimum
	}
}

func (a *attempt) storeRefusal(refusal Result) {
	transaction, start := a.transaction, a.identity.StartTimestamp
	reason := append([]byte{byte(refusal.Reason)}, refusal.AccountID...)
	operation := mvcc.AppendRefuseRequest(nil, a.primaryKey, start, refusal.Timestamp, reason)
	transaction.client.sendOperation(protocol.KindWrite, transaction.Deadline, a.primaryKey, operation, func(answer reply) {
		evidenceKey := a.secondaries[0].key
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
		switch request, err := transaction.client.resolveEvidenceByReply(evidenceKey, &a.identity, answer); {
		case err != nil:
			transaction.finishUnattempted(err)
		case request.State.IsFinal():
			transaction.finishWithRow(&request, start)
		default:
			transaction.retryAttempt()
		}
	})
}

// decodeRefusal decodes the reason that storeRefusal wrote.
func decodeRefusal(stored []byte) (reason Reason, accountID string) {
	if len(stored) == 0 {
		return 0, ""
	}
	return Reason(stored[0]), string(stored[1:])
}
