package checker

import (
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// Audit is the result of complete scans of the accounts and the entries at one snapshot.
type Audit struct {
	Timestamp uint64
	Accounts  []AuditedAccount
}

// AuditedAccount is what an Audit found of one account.
type AuditedAccount struct {
	Account                   uint32
	Settings                  Account
	Terms                     Terms
	OpenTimestamp, EntryCount uint64
	Balance                   int64
	// Digest is the result of addEntry over the account's entries, newest first.
	Digest uint64
}

// RecordAudit adds all rows of both scans to the history, in the order in which they were returned.
func (t *Traffic) RecordAudit(timestamp uint64, accounts []*kaldenv1.AuditAccount, entries []*kaldenv1.AuditEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	audit := Audit{Timestamp: timestamp}
	for _, account := range accounts {
		audited := AuditedAccount{
			Account: parseAccountID(account.Id), Settings: parseSettings(account.Currency, account.AllowNegative),
			OpenTimestamp: account.OpenTimestamp, EntryCount: account.EntryCount, Balance: account.Balance,
			Terms: Terms{Held: account.Held, OverdraftLimit: account.OverdraftLimit, Blocked: account.BlockedAmount, Status: account.Status},
		}
		for ; len(entries) > 0 && entries[0].AccountId == account.Id; entries = entries[1:] {
			entry := entries[0]
			audited.Digest = addEntry(audited.Digest, &kaldenv1.Entry{
				SequenceNumber: entry.SequenceNumber, TransferId: entry.TransferId, CommitTimestamp: entry.CommitTimestamp, Amount: entry.Amount, Balance: entry.Balance,
			})
		}
		audit.Accounts = append(audit.Accounts, audited)
	}
	if len(entries) > 0 {
		t.history.Malformed = append(t.history.Malformed, fmt.Sprintf("audit at timestamp=%d has entry {%v} out of the order of its accounts", timestamp, entries[0]))
	}
	t.history.Audits = append(t.history.Audits, audit)
}

func (c *checker) checkAudits() {
	for _, audit := range c.Audits {
		c.report.Counts["audit"]++
		expected := map[uint32]AuditedAccount{}
		for index := range c.ledger.accounts {
			if account := &c.ledger.accounts[index]; account.existsAt(audit.Timestamp) {
				expected[uint32(index)] = account.getAudited(uint32(index), audit.Timestamp)
			}
		}
		for _, audited := range audit.Accounts {
			if audited != expected[audited.Account] {
				c.addViolation(CheckAudits, "audit at timestamp=%d has %+v, expected %+v", audit.Timestamp, audited, expected[audited.Account])
			}
			delete(expected, audited.Account)
		}
		if len(expected) > 0 {
			c.addViolation(CheckAudits, "audit at timestamp=%d lacks the accounts %+v", audit.Timestamp, expected)
		}
	}
}

func (a *accountModel) getAudited(account uint32, timestamp uint64) AuditedAccount {
	count := a.countEntries(timestamp)
	audited := AuditedAccount{
		Account: account, Settings: a.opening.Settings, OpenTimestamp: a.opening.CommitTimestamp, EntryCount: uint64(count), Balance: a.getBalance(count),
		Terms: a.getTerms(timestamp).Terms,
	}
	for index := count - 1; index >= 0; index-- {
		audited.Digest = addEntry(audited.Digest, a.getEntry(index))
	}
	return audited
}
