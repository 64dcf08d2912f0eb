package verifier

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/testing/testlog"
)

const holdTimeoutSeconds = 60

// ruleLog is a log in which alice has received 100, and holds 60 of it for bob.
type ruleLog struct {
	*testlog.Log
	depositID, holdID uint64
}

func newRuleLog() *ruleLog {
	log := &ruleLog{Log: testlog.New()}
	log.depositID = log.addTransfer("funding", "alice", 100, evidence.Transfer{ValueDate: "2027-01-15"})
	log.holdID = log.addHold("alice", "bob", 60)
	return log
}

func (l *ruleLog) addTransfer(debitAccountID, creditAccountID string, amount int64, options evidence.Transfer) uint64 {
	options.Postings = testlog.NewTransfer(debitAccountID, creditAccountID, amount).Postings
	return l.AddRecord(evidence.Record{Type: evidence.TypeTransfer, Transfer: options})
}

func (l *ruleLog) addHold(debitAccountID, creditAccountID string, amount int64) uint64 {
	posting := testlog.NewTransfer(debitAccountID, creditAccountID, amount).Postings[0]
	return l.AddRecord(evidence.Record{Type: evidence.TypeHold, Hold: &evidence.Hold{Posting: posting, TimeoutSeconds: holdTimeoutSeconds}})
}

// newChange returns the first change of the hold.
func (l *ruleLog) newChange(released, remaining, captured int64) evidence.HoldChange {
	return evidence.HoldChange{
		HoldID: l.holdID, ExpireTimestamp: l.holdID + holdTimeoutSeconds*uint64(time.Second), PreviousID: l.holdID,
		Released: released, Remaining: remaining, Captured: captured,
	}
}

func (l *ruleLog) addCapture(amount int64, capture evidence.Capture) uint64 {
	return l.addTransfer("alice", "bob", amount, evidence.Transfer{Capture: &capture})
}

func (l *ruleLog) addFinalCapture(amount int64) {
	l.addCapture(amount, evidence.Capture{HoldChange: l.newChange(60, 0, amount), IsFinal: true})
}

func (l *ruleLog) addRelease(recordType evidence.RecordType, accountID string, change evidence.HoldChange) {
	l.AddRecord(evidence.Record{Type: recordType, Release: &evidence.Release{HoldChange: change, DebitAccountID: accountID}})
}

func (l *ruleLog) addVoid() { l.addRelease(evidence.TypeVoid, "alice", l.newChange(60, 0, 0)) }

// advanceToExpiry makes the next transfer ID the hold's expiry timestamp plus offset.
func (l *ruleLog) advanceToExpiry(offset time.Duration) {
	l.Timestamp = l.holdID + uint64(holdTimeoutSeconds*time.Second+offset) - 1000
}

func (l *ruleLog) setStatus(accountID string, status evidence.AccountStatus) {
	l.AddRecord(evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: accountID, Status: status}})
}

func (l *ruleLog) setLimit(accountID string, limit int64) {
	l.AddRecord(evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: accountID, OverdraftLimit: &limit}})
}

func (l *ruleLog) reverseDeposit(amount int64) uint64 {
	return l.addTransfer("alice", "funding", amount, evidence.Transfer{Reverses: l.depositID, ValueDate: "2027-01-15", Force: true})
}

var (
	forced   = evidence.Transfer{Force: true}
	imported = evidence.Transfer{OriginalTime: "2019-03-01T09:00:00Z"}
)

// ruleViolation adds records, of which only the last breaks a rule.
type ruleViolation struct {
	reason     string
	addRecords func(l *ruleLog)
}

var ruleViolations = map[string]ruleViolation{
	"transfer of held funds": {"overdraft limit of 0", func(l *ruleLog) { l.AddTransfer("alice", "bob", 40); l.AddTransfer("alice", "bob", 1) }},
	"hold of held funds":     {"overdraft limit of 0", func(l *ruleLog) { l.addHold("alice", "bob", 40); l.addHold("alice", "bob", 1) }},
	"beyond a raised limit": {"overdraft limit of 5", func(l *ruleLog) {
		l.setLimit("bob", 5)
		l.AddTransfer("bob", "alice", 5)
		l.AddTransfer("bob", "alice", 1)
	}},
	"beyond the opening's limit": {"overdraft limit of 5", func(l *ruleLog) {
		l.AddOpening(evidence.Opening{AccountID: "carol", Currency: "EUR", OverdraftLimit: 5})
		l.AddTransfer("carol", "alice", 5)
		l.AddTransfer("carol", "alice", 1)
	}},
	"limit ends allow_negative":  {"overdraft limit of 100", func(l *ruleLog) { l.setLimit("funding", 100); l.AddTransfer("funding", "bob", 1) }},
	"excess of a capture":        {"overdraft limit of 0", func(l *ruleLog) { l.addFinalCapture(101) }},
	"debit after a forced one":   {"overdraft limit of 0", func(l *ruleLog) { l.addTransfer("bob", "alice", 9, forced); l.AddTransfer("bob", "alice", 1) }},
	"overflow of held":           {"cannot change", func(l *ruleLog) { l.addHold("funding", "bob", 1<<62); l.addHold("funding", "bob", 1<<62) }},
	"overflow of balance - held": {"difference overflows", func(l *ruleLog) { l.addHold("funding", "bob", math.MaxInt64) }},

	"debit with frozen debits":  {"DEBITS_FROZEN", func(l *ruleLog) { l.setStatus("alice", evidence.StatusDebitsFrozen); l.AddTransfer("alice", "bob", 1) }},
	"hold with frozen debits":   {"DEBITS_FROZEN", func(l *ruleLog) { l.setStatus("alice", evidence.StatusDebitsFrozen); l.addHold("alice", "bob", 1) }},
	"excess with frozen debits": {"DEBITS_FROZEN", func(l *ruleLog) { l.setStatus("alice", evidence.StatusDebitsFrozen); l.addFinalCapture(61) }},
	"credit while frozen":       {"status FROZEN", func(l *ruleLog) { l.setStatus("bob", evidence.StatusFrozen); l.AddTransfer("alice", "bob", 1) }},
	"forced while frozen":       {"status FROZEN", func(l *ruleLog) { l.setStatus("bob", evidence.StatusFrozen); l.addTransfer("bob", "alice", 1, forced) }},
	"hold while frozen":         {"status FROZEN", func(l *ruleLog) { l.setStatus("alice", evidence.StatusFrozen); l.addHold("alice", "bob", 1) }},
	"capture while frozen":      {"status FROZEN", func(l *ruleLog) { l.setStatus("alice", evidence.StatusFrozen); l.addFinalCapture(60) }},
	"capture to a closed payee": {"status CLOSED", func(l *ruleLog) { l.setStatus("bob", evidence.StatusClosed); l.addFinalCapture(60) }},
	"reopening":                 {"status CLOSED", func(l *ruleLog) { l.setStatus("bob", evidence.StatusClosed); l.setStatus("bob", evidence.StatusOpen) }},
	"closing with a balance":    {"cannot close", func(l *ruleLog) { l.setStatus("funding", evidence.StatusClosed) }},
	"closing with a hold": {"cannot close", func(l *ruleLog) {
		l.setLimit("bob", 1)
		l.addHold("bob", "alice", 1)
		l.setStatus("bob", evidence.StatusClosed)
	}},
	"update of no account": {"has not been opened", func(l *ruleLog) { l.setLimit("carol", 1) }},
	"hold for no account":  {"has not been opened", func(l *ruleLog) { l.addHold("alice", "carol", 1) }},

	"capture after a void":  {"already closed", func(l *ruleLog) { l.addVoid(); l.addHold("alice", "bob", 60); l.addFinalCapture(60) }},
	"capture at the expiry": {"admits no transfer", func(l *ruleLog) { l.advanceToExpiry(0); l.addFinalCapture(60) }},
	"void at the expiry":    {"admits no hold_void", func(l *ruleLog) { l.advanceToExpiry(0); l.addVoid() }},
	"early expiry": {"admits no hold_expiry", func(l *ruleLog) {
		l.advanceToExpiry(-1)
		l.addRelease(evidence.TypeExpiry, "alice", l.newChange(60, 0, 0))
	}},
	"partial void": {"Released:60", func(l *ruleLog) { l.addRelease(evidence.TypeVoid, "alice", l.newChange(59, 0, 0)) }},
	"void on another account": {"debits account", func(l *ruleLog) {
		l.addHold("funding", "bob", 60)
		l.addRelease(evidence.TypeVoid, "funding", l.newChange(60, 0, 0))
	}},
	"capture to another account": {"must have the posting", func(l *ruleLog) {
		l.addTransfer("alice", "funding", 60, evidence.Transfer{Capture: &evidence.Capture{HoldChange: l.newChange(60, 0, 60)}})
	}},
	"remainder with another amount": {"must have the posting", func(l *ruleLog) {
		l.addCapture(59, evidence.Capture{HoldChange: l.newChange(60, 0, 59), IsRemainder: true, IsFinal: true})
	}},
	"two captures of one state": {"Remaining:20", func(l *ruleLog) {
		l.addCapture(20, evidence.Capture{HoldChange: l.newChange(20, 40, 20)})
		l.addCapture(20, evidence.Capture{HoldChange: l.newChange(20, 40, 20)})
	}},
	"capture of a transfer": {"no earlier record creates hold", func(l *ruleLog) { l.holdID = l.depositID; l.addFinalCapture(60) }},

	"second reversal":  {"already reversed by record 6", func(l *ruleLog) { l.reverseDeposit(100); l.reverseDeposit(100) }},
	"partial reversal": {"not those of the reversal", func(l *ruleLog) { l.reverseDeposit(99) }},
	"another value date": {"not those of the reversal", func(l *ruleLog) {
		l.addTransfer("alice", "funding", 100, evidence.Transfer{Reverses: l.depositID, Force: true})
	}},
	"reversal of a hold":    {"a reversal or no transfer", func(l *ruleLog) { l.depositID = l.holdID; l.reverseDeposit(100) }},
	"reversal of no record": {"no earlier record", func(l *ruleLog) { l.depositID++; l.reverseDeposit(100) }},
	"reversal of a reversal": {"a reversal or no transfer", func(l *ruleLog) {
		l.addTransfer("funding", "alice", 100, evidence.Transfer{Reverses: l.reverseDeposit(100), ValueDate: "2027-01-15"})
	}},
	"import after a live entry": {"admits no import", func(l *ruleLog) { l.addTransfer("alice", "bob", 1, imported) }},
}

func TestRecordThatBreaksARuleFails(t *testing.T) {
	for name, violation := range ruleViolations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := newRuleLog()
			violation.addRecords(log)
			_, err := verifyLog(t, log.Log, Options{})
			requireRecordError(t, err, len(log.Leaves)-1, violation.reason)
		})
	}
}

func TestRecordsAtTheBoundsOfTheRulesPass(t *testing.T) {
	log := newRuleLog()
	log.AddOpening(evidence.Opening{AccountID: "old", Currency: "EUR", AllowNegative: true})
	log.addTransfer("old", "bob", 1, imported)
	log.addTransfer("bob", "old", 1, imported)
	log.setStatus("old", evidence.StatusClosed)
	log.addHold("funding", "old", 1)

	log.setLimit("alice", 10)
	log.AddTransfer("alice", "bob", 50)
	log.setLimit("alice", 0)
	log.setStatus("alice", evidence.StatusDebitsFrozen)
	log.AddTransfer("funding", "alice", 1)
	log.addTransfer("alice", "funding", 5, forced)
	log.advanceToExpiry(-1)
	captureID := log.addCapture(25, evidence.Capture{HoldChange: log.newChange(25, 35, 25)})
	log.addTransfer("bob", "alice", 25, evidence.Transfer{Reverses: captureID})
	log.setStatus("alice", evidence.StatusFrozen)
	report, err := verifyLog(t, log.Log, Options{StatementAccountID: "alice"})
	require.NoError(t, err)
	statement := report.Statement
	require.Equal(t, []any{"FROZEN", int64(46), int64(35), 6}, []any{statement.Status, statement.Balance, statement.Held, len(statement.Entries)})

	change := log.newChange(35, 0, 25)
	change.PreviousID = captureID
	log.addRelease(evidence.TypeExpiry, "alice", change)
	log.setStatus("alice", evidence.StatusOpen)
	log.AddTransfer("alice", "bob", 46)
	log.setStatus("alice", evidence.StatusClosed)
	report, err = verifyLog(t, log.Log, Options{})
	require.NoError(t, err)
	require.Equal(t, Counts{TransferCount: 9, ForcedCount: 1, HoldCount: 2, ReleaseCount: 1, UpdateCount: 7, AccountCount: 4, KeyChangeCount: 1}, report.Counts)
}

func TestStatementHasTheOriginalTimeAndTheExternalID(t *testing.T) {
	log := newRuleLog()
	log.AddOpening(evidence.Opening{AccountID: "old", Currency: "EUR", AllowNegative: true})
	log.addTransfer("old", "bob", 5, evidence.Transfer{OriginalTime: imported.OriginalTime, ExternalID: "E2E-17"})
	report, err := verifyLog(t, log.Log, Options{StatementAccountID: "old"})
	require.NoError(t, err)
	entry := report.Statement.Entries[0]
	require.Equal(t, []string{imported.OriginalTime, "E2E-17"}, []string{entry.OriginalTime, entry.ExternalID})
}
