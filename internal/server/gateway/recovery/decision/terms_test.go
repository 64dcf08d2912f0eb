package decision

import (
	"testing"

	"github.com/kalden/kalden/evidence"
)

func TestRuleOfTermsNeedsCommit(t *testing.T) {
	const assumed, rolledBack = "committed at 15, loss", "rolled back, listed"
	newUpdate := func(update evidence.AccountUpdate) *evidence.Record {
		update.AccountID = "alice"
		return &evidence.Record{Type: evidence.TypeAccountUpdate, Update: &update}
	}
	zero, five := new(int64(0)), new(int64(5))
	block, limit := newUpdate(evidence.AccountUpdate{BlockedAmount: new(int64(1))}), newUpdate(evidence.AccountUpdate{OverdraftLimit: five})
	unblocking, closing := newUpdate(evidence.AccountUpdate{BlockedAmount: zero}), newUpdate(evidence.AccountUpdate{Status: evidence.StatusClosed})
	payment, hold := newTransfer("alice", "bob"), &evidence.Record{Type: evidence.TypeHold, Hold: &evidence.Hold{Posting: newTransfer("bank", "alice").Transfer.Postings[0]}}
	newScenario := func(balance int64, unanswered *evidence.Record, records map[uint64]*evidence.Record, expected string) scenario {
		return scenario{
			facts:    Facts{Attempts: listOneAttempt(withSentCommit(15), func(a *Attempt) { a.Record = unanswered })},
			balances: map[string]int64{"alice": balance}, records: records, expected: []string{expected},
		}
	}
	runScenarios(t, map[string]scenario{
		"closing needs the end of a block": newScenario(0, unblocking, map[uint64]*evidence.Record{5: block, 30: closing}, assumed),
		"limit needs the end of a block":   newScenario(0, unblocking, map[uint64]*evidence.Record{5: block, 30: limit}, assumed),
		"block needs the end of a limit":   newScenario(0, newUpdate(evidence.AccountUpdate{OverdraftLimit: zero}), map[uint64]*evidence.Record{5: limit, 30: block}, assumed),
		"hold needs the end of a freeze": newScenario(0, newUpdate(evidence.AccountUpdate{Status: evidence.StatusOpen}),
			map[uint64]*evidence.Record{5: newUpdate(evidence.AccountUpdate{Status: evidence.StatusFrozen}), 30: hold}, assumed),
		// Only an earlier release signs the block at timestamp 5.
		"debit beside an overdraft needs a credit": newScenario(1, newTransfer("bank", "alice"), map[uint64]*evidence.Record{4: limit, 5: block, 30: payment}, assumed),
		"no credit explains the debit":             newScenario(0, newTransfer("bank", "alice"), map[uint64]*evidence.Record{4: limit, 5: block, 30: payment}, rolledBack),
	})
}

// The debit at timestamp 20 fits the older limit and the newer deposit, but the block fits only the deposit.
func TestRuleOfTermsReplacesAssumedCommit(t *testing.T) {
	limit := &evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "alice", OverdraftLimit: new(int64(5))}}
	block := &evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "alice", BlockedAmount: new(int64(1))}}
	newScenario := func(records map[uint64]*evidence.Record, expected ...string) scenario {
		attempts := []*Attempt{newAttempt(10, withSentCommit(11), func(a *Attempt) { a.Record = limit }), newAttempt(12, withSentCommit(13))}
		return scenario{facts: Facts{Attempts: attempts}, balances: map[string]int64{"alice": 0}, records: records, expected: expected}
	}
	runScenarios(t, map[string]scenario{
		"block":    newScenario(map[uint64]*evidence.Record{20: newTransfer("alice", "bob"), 30: block}, "rolled back, listed", "committed at 13, loss"),
		"no block": newScenario(map[uint64]*evidence.Record{20: newTransfer("alice", "bob")}, "committed at 11, loss", "rolled back, listed"),
	})
}
