package decision

import (
	"cmp"
	"math"
	"strings"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// Account is an account of a lost range, or one whose purged versions the archive has lost, from Watermark on.
type Account struct {
	txn.Account
	Watermark uint64
	// Purged, unless it is nil, is a state that the records must reproduce.
	Purged *PurgedState
	// commitTimestamp is that of the last applied Add.
	commitTimestamp uint64
}

// PurgedState is a version that a hot range has of an account. It includes the effect of all versions that the archive has lost.
type PurgedState struct {
	txn.Account
	CommitTimestamp uint64
}

// MatchesPurgedState reports whether the events so far have produced exactly the version Purged.
func (m *Account) MatchesPurgedState() bool {
	return m.commitTimestamp == m.Purged.CommitTimestamp && m.EntryCount == m.Purged.EntryCount && m.HashState() == m.Purged.HashState()
}

// ApplyUpToWatermark applies record to each of accounts whose Watermark is at least commitTimestamp.
func ApplyUpToWatermark(accounts map[string]*Account, record *evidence.Record, commitTimestamp uint64) {
	for _, event := range ListEvents(record) {
		if account := accounts[event.Add.AccountID]; account != nil && commitTimestamp <= account.Watermark {
			event.timestamp = commitTimestamp
			account.ApplyEvent(&event) // A refusal shows as a difference from Purged.
		}
	}
}

func (m *Account) admitsAdd(add txn.Add) bool {
	modifiers := cmp.Or(add.Modifiers, &txn.Modifiers{})
	switch change := add.Amount - modifiers.HeldChange; {
	case !m.Exists || m.Status == mvcc.AccountClosed:
		return false
	case modifiers.IsUpdate():
		return !isClosing(add) || m.Balance == 0 && m.Held == 0
	case modifiers.IsFrozenBy(m.Status, add.Amount) || m.isOutOfRange(add):
		return false
	default:
		return change >= 0 || modifiers.IsForced || m.Minimum == math.MinInt64 || m.Balance-m.Held+change >= m.GetDebitFloor()
	}
}

// isOutOfRange reports whether add would overflow the balance or the held amount, or make the latter negative.
func (m *Account) isOutOfRange(add txn.Add) bool {
	return (m.Balance+add.Amount < m.Balance) != (add.Amount < 0) || add.Modifiers != nil && m.Held+add.Modifiers.HeldChange < 0
}

func (m *Account) applyAdd(add txn.Add) {
	modifiers := cmp.Or(add.Modifiers, &txn.Modifiers{})
	if m.Balance, m.Held = m.Balance+add.Amount, m.Held+modifiers.HeldChange; modifiers.SetsMinimum {
		m.Minimum = modifiers.Minimum
	}
	if !modifiers.IsHidden(add.Amount) {
		m.EntryCount++
	}
	if modifiers.SetsBlocked {
		m.Blocked = modifiers.Blocked
	}
	if modifiers.SetsStatus {
		m.Status = modifiers.Status
	}
}

// ApplyEvent changes nothing unless the account admits event. It refuses only what an account range would.
func (m *Account) ApplyEvent(event *Event) (isAdmitted bool) {
	switch {
	case event.observation != nil:
		return m.HashState() == event.observation.StateHash
	case event.requiresPurgedState:
		return m.MatchesPurgedState()
	case event.requiresOpening:
		return m.Exists
	case event.opened == nil && !m.admitsAdd(event.Add):
		return false
	case event.opened == nil:
		m.applyAdd(event.Add)
		m.commitTimestamp = event.timestamp
	case !m.Exists:
		m.Account = *event.opened
	}
	return true
}

func isClosing(add txn.Add) bool {
	return add.Modifiers != nil && add.Modifiers.SetsStatus && add.Modifiers.Status == mvcc.AccountClosed
}

// Event is what a record, or its candidate, writes to one account. An opening has only Add.AccountID.
// So have an observation, requiresPurgedState and requiresOpening, which the account refuses unless it has that state.
type Event struct {
	Add                                  txn.Add
	opened                               *txn.Account
	observation                          *txn.Observation
	requiresPurgedState, requiresOpening bool
	// ListEvents sets neither timestamp nor candidate.
	timestamp uint64
	candidate *Verdict
}

// ListEvents returns events that do not alias record.
func ListEvents(record *evidence.Record) (events []Event) {
	writes, _ := ledger.PlanRecord(record) // A key change has none.
	if put := writes.Put; put != nil {
		events = append(events, Event{Add: txn.Add{AccountID: strings.Clone(put.AccountID)}, opened: &txn.Account{Exists: true, Minimum: put.Minimum}})
	}
	for _, add := range writes.Adds {
		add.AccountID, add.Guard = strings.Clone(add.AccountID), ""
		events = append(events, Event{Add: add})
	}
	if record.Hold != nil {
		events = append(events, Event{Add: txn.Add{AccountID: strings.Clone(record.Hold.CreditAccountID)}, requiresOpening: true})
	}
	return events
}
