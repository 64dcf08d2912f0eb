package txn

import (
	"cmp"
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A prewrite cannot enforce the rules of this file, because a restore and a range recovery repeat the prewrites of
// signed records that break them. docs/internals/holds.md explains them.

// needsTermsCheck reports whether findTermsReason can refuse the Add although its prewrite has succeeded.
func (a *Add) needsTermsCheck() bool {
	m := a.Modifiers
	return m != nil && (m.IsCheck || m.Blocked != 0 || m.Minimum != 0 || m.SetsStatus && m.Status == mvcc.AccountClosed)
}

// findTermsReason is the part of findReason that depends only on the status, the minimum and the blocked amount.
func (a *Add) findTermsReason(account *Account) Reason {
	m, minimum, blocked := cmp.Or(a.Modifiers, &Modifiers{}), account.Minimum, account.Blocked
	if m.SetsMinimum {
		minimum = m.Minimum
	}
	if m.SetsBlocked {
		blocked = m.Blocked
	}
	switch {
	case account.Status == mvcc.AccountClosed:
		return ReasonAccountClosed
	case !m.IsUpdate() && m.IsFrozenBy(account.Status, a.Amount):
		return ReasonAccountFrozen
	case blocked != 0 && m.SetsStatus && m.Status == mvcc.AccountClosed:
		return ReasonBlockedClosing
	case blocked != 0 && minimum != 0 && (m.Blocked != 0 || m.Minimum != 0):
		return ReasonBlockedOverdraft // An account that has both already can still be frozen, and can lose either.
	default:
		return 0
	}
}

// BreaksTerms reports whether a coordinator refuses the Add because of the status, the minimum or the blocked amount of account.
func (a *Add) BreaksTerms(account *Account) bool {
	return a.findTermsReason(account) != 0 || findFundsReason(account, a.Amount, cmp.Or(a.Modifiers, &Modifiers{})) == ReasonBelowMinimum
}

// startTermsCheck reports whether the commit must wait for a read of an account's terms at the commit timestamp.
func (a *attempt) startTermsCheck() bool {
	for index := range a.secondaries {
		row := &a.secondaries[index]
		if add, isAdd := row.mutation.(*Add); isAdd && !row.areTermsChecked && add.needsTermsCheck() {
			// A leader of an earlier release lets the read wait for all locks. The random timeout then ends only one
			// of two holds that wait for each other.
			options := a.getOptions()
			timeout := options.Timing.Apply(attemptTimeout)
			deadline := min(a.transaction.Deadline, options.Loop.Now()+timeout/2+time.Duration(options.Loop.GetRandom().Int64N(int64(timeout))))
			read := mvcc.AppendReadTerms(newOperationBuffer(row.key), row.key, a.final.value, a.identity.StartTimestamp)
			a.transaction.client.sendOperation(protocol.KindRead, deadline, row.key, read, func(answer reply) { a.finishTermsCheck(row, add, answer) })
			return true
		}
	}
	return false
}

func (a *attempt) finishTermsCheck(row *secondary, add *Add, answer reply) {
	var stored mvcc.Account
	if answer.status == mvcc.StatusOK {
		stored, answer.err = mvcc.DecodeAccount(answer.payload)
	}
	if answer.err != nil || answer.status != mvcc.StatusOK || stored.NeedsHistory {
		a.abortAttempt(answer.err)
		a.finishAbort()
		return
	}
	a.transaction.client.outcomes.rememberRead(row.key, a.final.value)
	account := Account{Minimum: stored.Minimum}.withTerms(&stored.Terms)
	if row.areTermsChecked, row.reason = true, add.findTermsReason(&account); row.reason != 0 {
		a.enterState(stateRefusable)
		a.resolveUnneededLocks()
	}
	a.sendDecision(nil)
}

// rejectBlockedDebit rolls back a lock that mvcc.MaySpendBlockedAmount reports. A snapshot then decides between a refusal and a retry.
func (s *secondary) rejectBlockedDebit() reply {
	a := s.attempt
	a.getOptions().Sender.Send(protocol.KindWrite, a.getCleanupDeadline(), &protocol.EncodedOperation{
		Key: s.key, Payload: mvcc.AppendResolveLock(newOperationBuffer(s.key), s.key, a.identity.StartTimestamp, 0), Done: func([]byte, error) {},
	})
	return reply{status: mvcc.StatusRejected}
}
