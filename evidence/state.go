package evidence

import (
	"errors"
	"fmt"
)

// Effect is what one record does to one account. Effects and AccountState.ApplyEffect are the only
// definition of how the log determines an account; docs/reference/evidence-format.md has them as rules 7, 8 and 10.
type Effect struct {
	Type RecordType
	// Entry.Amount is zero unless Type is TypeTransfer, the only type that adds to a statement.
	// Entry.Currency is empty in a void, an expiry, a hold update and an account update.
	Entry
	// HeldChange is zero for the credit account of a hold or a capture.
	HeldChange int64
	// Force and IsImported are set only by a transfer.
	Force, IsImported bool
	// Status is set by an opening or an update, and so are AllowNegative and OverdraftLimit if SetsLimit is.
	Status         AccountStatus
	SetsLimit      bool
	AllowNegative  bool
	OverdraftLimit int64
	// Blocked applies with SetsBlocked, which only an account update sets.
	SetsBlocked bool
	Blocked     int64
}

// ComputeEffects returns one effect for each account that the record names. It reuses the capacity of buffer.
func (r *Record) ComputeEffects(buffer []Effect) ([]Effect, error) {
	effects := buffer[:0]
	switch r.Type {
	case TypeTransfer:
		return r.Transfer.appendEffects(effects)
	case TypeOpening:
		effects = append(effects, Effect{
			Type: r.Type, Entry: Entry{AccountID: r.Opening.AccountID, Currency: r.Opening.Currency},
			Status: StatusOpen, SetsLimit: true, AllowNegative: r.Opening.AllowNegative, OverdraftLimit: r.Opening.OverdraftLimit,
		})
	case TypeHold:
		effects = append(effects,
			Effect{Type: r.Type, Entry: Entry{AccountID: r.Hold.DebitAccountID, Currency: r.Hold.Currency}, HeldChange: r.Hold.Amount},
			Effect{Type: r.Type, Entry: Entry{AccountID: r.Hold.CreditAccountID, Currency: r.Hold.Currency}})
	case TypeVoid, TypeExpiry:
		effects = append(effects, Effect{Type: r.Type, Entry: Entry{AccountID: r.Release.DebitAccountID}, HeldChange: -r.Release.Released})
	case TypeHoldUpdate:
		effects = append(effects, Effect{Type: r.Type, Entry: Entry{AccountID: r.HoldUpdate.DebitAccountID}, HeldChange: -r.HoldUpdate.Released})
	case TypeAccountUpdate:
		effect := Effect{Type: r.Type, Entry: Entry{AccountID: r.Update.AccountID}, Status: r.Update.Status}
		if limit := r.Update.OverdraftLimit; limit != nil {
			effect.SetsLimit, effect.OverdraftLimit = true, *limit
		}
		if blocked := r.Update.BlockedAmount; blocked != nil {
			effect.SetsBlocked, effect.Blocked = true, *blocked
		}
		effects = append(effects, effect)
	}
	return effects, nil
}

func (t *Transfer) appendEffects(effects []Effect) ([]Effect, error) {
	entries, err := t.ComputeEntries(make([]Entry, 0, 4))
	for _, entry := range entries {
		effect := Effect{Type: TypeTransfer, Entry: entry, Force: t.Force, IsImported: t.OriginalTime != ""}
		if t.Capture != nil && entry.AccountID == t.Postings[0].DebitAccountID {
			effect.HeldChange = -t.Capture.Released
		}
		effects = append(effects, effect)
	}
	return effects, err
}

// Terms are the settings of an account. The zero value is that of an account that has not been opened.
type Terms struct {
	Status         AccountStatus
	AllowNegative  bool
	OverdraftLimit int64
	// Blocked lowers the available amount, and may exceed the balance.
	Blocked int64
}

// ApplyEffect sets the terms that effect sets. It checks no rule.
func (t *Terms) ApplyEffect(effect *Effect) {
	if effect.Status != StatusUnchanged {
		t.Status = effect.Status
	}
	if effect.SetsLimit {
		t.AllowNegative, t.OverdraftLimit = effect.AllowNegative, effect.OverdraftLimit
	}
	if effect.SetsBlocked {
		t.Blocked = effect.Blocked
	}
}

// AccountState is an account after a prefix of the log. The zero value is one that has not been opened.
type AccountState struct {
	Terms
	Currency      string
	Balance, Held int64
	// HasLiveEntry is set by the first entry that is not imported.
	HasLiveEntry bool
}

// ApplyEffect advances the account by its next effect in commit order. If that breaks a rule, it leaves the account
// unchanged, and returns an error whose text continues the account's name.
func (a *AccountState) ApplyEffect(effect *Effect) error {
	switch isOpened := a.Status != StatusUnchanged; {
	case effect.Type == TypeOpening && isOpened:
		return errors.New("is already open")
	case effect.Type == TypeOpening:
		a.Currency = effect.Currency
		a.Terms.ApplyEffect(effect)
		return nil
	case !isOpened:
		return errors.New("has not been opened")
	case effect.Currency != a.Currency && (effect.Type == TypeTransfer || effect.Type == TypeHold):
		return fmt.Errorf("holds %q, but the posting is in %q", a.Currency, effect.Currency)
	case effect.Type == TypeHold && effect.HeldChange == 0:
		return nil // Earlier releases have signed holds that commit just after their credit account was frozen or closed.
	}
	next := *a
	if err := next.applyAmounts(effect); err != nil {
		return err
	}
	if err := a.checkAdmission(effect, next.Balance-next.Held); err != nil {
		return err
	}
	next.HasLiveEntry = a.HasLiveEntry || effect.Type == TypeTransfer && !effect.IsImported
	next.Terms.ApplyEffect(effect)
	*a = next
	return nil
}

func addAmounts(left, right int64) (sum int64, hasOverflowed bool) {
	sum = left + right
	return sum, (sum > left) != (right > 0)
}

func (a *AccountState) applyAmounts(effect *Effect) error {
	balance, hasOverflowed := addAmounts(a.Balance, effect.Amount)
	if hasOverflowed {
		return fmt.Errorf("has balance %d, which amount %d overflows", a.Balance, effect.Amount)
	}
	// An overflow of the sum of two amounts is negative too.
	held := a.Held + effect.HeldChange
	if held < 0 {
		return fmt.Errorf("has held=%d, which cannot change by %d", a.Held, effect.HeldChange)
	}
	if _, hasOverflowed := addAmounts(balance, -held); hasOverflowed {
		return fmt.Errorf("would have balance %d and held=%d, whose difference overflows", balance, held)
	}
	a.Balance, a.Held = balance, held
	return nil
}

// checkAdmission checks effect against the state before it. unheldBalance is balance - held after it.
func (a *AccountState) checkAdmission(effect *Effect, unheldBalance int64) error {
	isCheckedDebit := unheldBalance < a.Balance-a.Held && !effect.Force
	switch {
	case a.Status == StatusClosed,
		a.Status == StatusFrozen && (effect.Type == TypeTransfer || effect.Type == TypeHold),
		a.Status != StatusOpen && isCheckedDebit:
		return fmt.Errorf("has status %s, which does not admit this %s", a.Status, effect.Type)
	case isCheckedDebit && !a.AllowNegative && unheldBalance < -a.OverdraftLimit:
		return fmt.Errorf("may not go negative beyond its overdraft limit of %d, but balance - held becomes %d", a.OverdraftLimit, unheldBalance)
	case isCheckedDebit && !a.AllowNegative && unheldBalance < a.Blocked-a.OverdraftLimit:
		return fmt.Errorf("has blocked_amount=%d and overdraft_limit=%d, but balance - held becomes %d", a.Blocked, a.OverdraftLimit, unheldBalance)
	case effect.Status == StatusClosed && (a.Balance != 0 || a.Held != 0):
		return fmt.Errorf("cannot close with balance %d and held=%d", a.Balance, a.Held)
	case effect.IsImported && a.HasLiveEntry:
		return errors.New("has an entry that was not imported, so it admits no import")
	}
	return nil
}
