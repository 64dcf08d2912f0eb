package txn

import (
	"math"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

func isRejected(row secondary) bool { return row.state == secondaryRejected }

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
			a.releasePrimary()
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
		a.releasePrimary()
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
		switch request, err := decodeRequest(answer); {
		case err != nil:
			a.releasePrimary()
			transaction.finishUnattempted(err)
		case answer.status == mvcc.StatusOK:
			transaction.finishTransaction(refusal)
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
