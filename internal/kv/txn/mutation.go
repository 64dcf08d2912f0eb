package txn

import (
	"cmp"
	"math"
	"strings"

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
type evidenceMutation struct {
	record []byte
	// group is nil unless the record shares its prewrite with others.
	group *recordGroup
}

func (e *evidenceMutation) appendPrewrite(buffer, key []byte, holder *attempt) []byte {
	return mvcc.AppendPrewriteEvidence(buffer, key, &holder.identity, e.record)
}

func (a *Add) appendPrewrite(buffer, key []byte, holder *attempt) []byte {
	if a.Modifiers != nil {
		modifiers := *a.Modifiers
		// Outside a chain, imports have equal positions, and so share an account only with those of their original time.
		modifiers.IsChained = modifiers.OriginalTime != 0
		if link := holder.transaction.link; link != nil {
			modifiers.IsChained, modifiers.ChainID, modifiers.ChainIndex = true, link.chainID, link.index
		}
		if holder.transaction.client != nil && modifiers.OriginalTime != 0 && modifiers.MaxSequenceNumber == 0 {
			modifiers.MaxSequenceNumber = mvcc.UnlimitedSequenceNumber
		}
		return mvcc.AppendPrewriteWithDetails(buffer, key, &holder.identity, a.Amount, a.Guard, holder.priority, &modifiers, a.Details)
	}
	return mvcc.AppendPrewriteWithDetails(buffer, key, &holder.identity, a.Amount, a.Guard, holder.priority, nil, a.Details)
}

func (a *Add) getAccountID() string { return a.AccountID }

// HasOverflow reports whether Guard starts with OverflowGuard.
func (a *Add) HasOverflow() bool { return strings.HasPrefix(a.Guard, OverflowGuard) }

// findReason never returns ReasonOutOfOrder, which the prewrite of a retry proves.
func (a *Add) findReason(account *Account) Reason {
	switch m, termsReason := cmp.Or(a.Modifiers, &Modifiers{}), a.findTermsReason(account); {
	case !account.Exists:
		return ReasonAccountNotFound
	case strings.TrimPrefix(a.Guard, OverflowGuard) != account.Guard && (a.Guard != "" || a.Modifiers == nil):
		return ReasonGuardMismatch
	case m.SetsStatus && m.Status == mvcc.AccountClosed && (account.Balance != 0 || account.Held != 0):
		return ReasonAccountNotEmpty
	case termsReason != 0 || m.IsUpdate():
		return termsReason
	case a.HasOverflow():
		return ReasonOverflow
	default:
		return findFundsReason(account, a.Amount, m)
	}
}

func findFundsReason(account *Account, amount int64, m *Modifiers) Reason {
	// A blocked amount suspends any overdraft that an earlier release has left beside it.
	unheld, floor, magnitude := account.Balance-account.Held, cmp.Or(account.Blocked, account.Minimum), uint64(m.HeldChange-amount)
	switch isDebit := amount < m.HeldChange; {
	case isDebit && !m.IsForced && floor != math.MinInt64 && magnitude > uint64(max(unheld, floor)-floor):
		return ReasonBelowMinimum
	case isDebit && magnitude > uint64(unheld)+1<<63, amount > 0 && account.Balance > math.MaxInt64-amount, m.HeldChange > math.MaxInt64-account.Held:
		return ReasonOverflow
	default:
		return 0
	}
}

func (a *Add) getProvenReason(status mvcc.Status) Reason {
	switch {
	case status == mvcc.StatusNotFound:
		return ReasonAccountNotFound
	case status == mvcc.StatusGuardMismatch && !a.HasOverflow():
		return ReasonGuardMismatch
	case status == mvcc.StatusInsufficient:
		return ReasonBelowMinimum
	case status == mvcc.StatusClosed:
		return ReasonAccountClosed
	case status == mvcc.StatusFrozen:
		return ReasonAccountFrozen
	case status == mvcc.StatusNotEmpty:
		return ReasonAccountNotEmpty
	case status == mvcc.StatusOutOfOrder:
		return ReasonOutOfOrder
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
