package verifier

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/testing/testlog"
)

func (l *ruleLog) addReversal(amount int64, reversal evidence.Reversal) uint64 {
	return l.addTransfer("alice", "funding", amount, evidence.Transfer{Reverses: l.depositID, ValueDate: "2027-01-15", Force: true, Reversal: &reversal})
}

// addFirstReversal leaves 40 of the deposit.
func (l *ruleLog) addFirstReversal() uint64 {
	return l.addReversal(60, evidence.Reversal{Amounts: evidence.Amounts{60}, Remaining: evidence.Amounts{40}})
}

// addHoldUpdate adds the first change of the hold, and returns the release of all that it leaves.
func (l *ruleLog) addHoldUpdate(accountID string, amount, released int64) evidence.HoldChange {
	change := l.newChange(released, amount, 0)
	change.UpdatedAmount = amount
	change.PreviousID = l.AddRecord(evidence.Record{Type: evidence.TypeHoldUpdate, HoldUpdate: &evidence.HoldUpdate{HoldChange: change, DebitAccountID: accountID}})
	change.Released, change.Remaining = amount, 0
	return change
}

func (l *ruleLog) updateHold(amount int64) evidence.HoldChange {
	return l.addHoldUpdate("alice", amount, 60-amount)
}

func (l *ruleLog) blockAmount(amount int64) {
	l.AddRecord(evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "alice", BlockedAmount: &amount, Reference: "order 17"}})
}

func init() {
	maps.Copy(ruleViolations, map[string]ruleViolation{
		"reversals above the amount": {"amounts[0]=41 exceeds the 40", func(l *ruleLog) {
			l.addReversal(41, evidence.Reversal{Amounts: evidence.Amounts{41}, Index: 1, PreviousID: l.addFirstReversal()})
		}},
		"two reversals of one state":         {"index=0", func(l *ruleLog) { l.addFirstReversal(); l.addFirstReversal() }},
		"whole reversal after a partial one": {"index=0", func(l *ruleLog) { l.addFirstReversal(); l.reverseDeposit(100) }},
		"another previous reversal":          {"previous_id=", func(l *ruleLog) { l.addReversal(40, evidence.Reversal{Index: 1, PreviousID: l.addFirstReversal() + 1}) }},
		"more than the remainder":            {"not those of the reversal", func(l *ruleLog) { l.addReversal(100, evidence.Reversal{Index: 1, PreviousID: l.addFirstReversal()}) }},
		"posting above its amount": {"not those of the reversal", func(l *ruleLog) {
			l.addReversal(61, evidence.Reversal{Amounts: evidence.Amounts{60}, Remaining: evidence.Amounts{40}})
		}},
		"overstated remaining amount": {"remaining_amounts=[41]", func(l *ruleLog) {
			l.addReversal(60, evidence.Reversal{Amounts: evidence.Amounts{60}, Remaining: evidence.Amounts{41}})
		}},
		"too many amounts": {"2 amounts for its 1", func(l *ruleLog) { l.addReversal(100, evidence.Reversal{Amounts: evidence.Amounts{100, 0}}) }},
		"reversal to another account": {"not those of the reversal", func(l *ruleLog) {
			l.addTransfer("alice", "bob", 100, evidence.Transfer{Reverses: l.depositID, Force: true, Reversal: &evidence.Reversal{HasValueDate: true}})
		}},

		"hold increase above the balance":  {"overdraft limit of 0", func(l *ruleLog) { l.updateHold(101) }},
		"hold increase while frozen":       {"status FROZEN", func(l *ruleLog) { l.setStatus("alice", evidence.StatusFrozen); l.updateHold(61) }},
		"hold increase that holds nothing": {"Released:-10", func(l *ruleLog) { l.addHoldUpdate("alice", 70, 0) }},
		"hold update on another account":   {"debits account", func(l *ruleLog) { l.addHoldUpdate("funding", 70, -10) }},
		"hold update at the expiry":        {"admits no hold_update", func(l *ruleLog) { l.advanceToExpiry(0); l.updateHold(70) }},
		"hold update after a void":         {"already closed", func(l *ruleLog) { l.addVoid(); l.updateHold(70) }},
		"void that ignores an update":      {"UpdatedAmount:70", func(l *ruleLog) { l.updateHold(70); l.addVoid() }},

		"debit of a blocked amount": {"blocked_amount=30", func(l *ruleLog) {
			l.blockAmount(30)
			l.AddTransfer("alice", "bob", 10)
			l.AddTransfer("alice", "bob", 1)
		}},
		"hold increase into a blocked amount": {"blocked_amount=500", func(l *ruleLog) { l.blockAmount(500); l.setLimit("alice", 5); l.updateHold(61) }},
	})
}

func TestRecordsThatOnlyEarlierReleasesSignPass(t *testing.T) {
	log := newRuleLog()
	log.setLimit("alice", 100)
	log.blockAmount(100)
	log.AddTransfer("alice", "funding", 40)
	log.AddRecord(evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "bob", BlockedAmount: new(int64(1))}})
	log.setStatus("bob", evidence.StatusClosed)
	log.addHold("funding", "bob", 1)
	_, err := verifyLog(t, log.Log, Options{})
	require.NoError(t, err)
}

func TestAmountsAtTheBoundsOfTheRulesPass(t *testing.T) {
	log := newRuleLog()
	log.addReversal(40, evidence.Reversal{Index: 1, PreviousID: log.addFirstReversal()})
	postings := append(testlog.NewTransfer("funding", "alice", 100).Postings, testlog.NewTransfer("funding", "bob", 7).Postings...)
	originalID := log.AddRecord(evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: postings}})
	log.addTransfer("bob", "funding", 7, evidence.Transfer{
		Reverses: originalID, ValueDate: "2027-02-01", Reversal: &evidence.Reversal{Amounts: evidence.Amounts{0, 7}, Remaining: evidence.Amounts{100, 0}, HasValueDate: true},
	})
	log.blockAmount(500)
	log.blockAmount(0)
	change := log.updateHold(100)
	log.blockAmount(500)
	change.Captured = 100
	log.addCapture(100, evidence.Capture{HoldChange: change, IsRemainder: true})
	log.AddTransfer("funding", "alice", 501)
	log.AddTransfer("alice", "bob", 1)
	log.addTransfer("alice", "bob", 1, forced)
	report, err := verifyLog(t, log.Log, Options{StatementAccountID: "alice"})
	require.NoError(t, err)
	require.Equal(t, []int64{499, 0, 500, 1}, []int64{report.Statement.Balance, report.Statement.Held, report.Statement.BlockedAmount, int64(report.HoldUpdateCount)})
}
