package txn

import (
	"math"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

// mutation is the change of one secondary row. Only its prewrite depends on its type: the lock then
// holds the change, and every lock is committed or rolled back by the same operation.
type mutation interface {
	// appendPrewrite encodes the operation that locks key for holder.
	appendPrewrite(buffer, key []byte, holder *attempt) []byte
}

// accountMutation is a mutation whose rejection can lead to a refusal. A new type implements this
// interface, and gets a field in Transaction and a line in attempt.buildSecondaries.
type accountMutation interface {
	mutation
	getAccountID() string
	// findReason returns why the mutation cannot apply to account, or 0 if it can.
	findReason(account *Account) Reason
	// getProvenReason returns the reason that a prewrite's status proves without a read, or 0.
	getProvenReason(status mvcc.Status) Reason
}

// evidenceMutation stores a signed record.
type evidenceMutation struct{ record []byte }

func (e *evidenceMutation) appendPrewrite(buffer, key []byte, holder *attempt) []byte {
	return mvcc.AppendPrewriteEvidence(buffer, key, &holder.identity, e.record)
}

func (a *Add) appendPrewrite(buffer, key []byte, holder *attempt) []byte {
	return mvcc.AppendPrewriteAdd(buffer, key, &holder.identity, a.Amount, a.Guard, holder.priority)
}

func (a *Add) getAccountID() string { return a.AccountID }

func (a *Add) findReason(account *Account) Reason {
	switch {
	case !account.Exists:
		return ReasonAccountNotFound
	case a.Guard == OverflowGuard:
		return ReasonOverflow
	case a.Guard != account.Guard:
		return ReasonGuardMismatch
	case a.Amount >= 0 && account.Balance > math.MaxInt64-a.Amount:
		return ReasonOverflow
	case a.Amount >= 0 || uint64(-a.Amount) <= uint64(account.Balance-account.Minimum):
		return 0
	case account.Minimum == math.MinInt64:
		return ReasonOverflow
	default:
		return ReasonBelowMinimum
	}
}

func (a *Add) getProvenReason(status mvcc.Status) Reason {
	switch {
	case status == mvcc.StatusNotFound:
		return ReasonAccountNotFound
	case status == mvcc.StatusGuardMismatch && a.Guard == OverflowGuard:
		return ReasonOverflow
	case status == mvcc.StatusGuardMismatch:
		return ReasonGuardMismatch
	case status == mvcc.StatusInsufficient:
		return ReasonBelowMinimum
	default:
		return 0
	}
}

func (p *Put) appendPrewrite(buffer, key []byte, holder *attempt) []byte {
	return mvcc.AppendPrewritePut(buffer, key, &holder.identity, p.Minimum, p.Guard)
}

func (p *Put) getAccountID() string { return p.AccountID }

func (*Put) findReason(account *Account) Reason {
	if account.Exists {
		return ReasonAccountExists
	}
	return 0
}

func (*Put) getProvenReason(status mvcc.Status) Reason {
	if status == mvcc.StatusExists {
		return ReasonAccountExists
	}
	return 0
}
