package checker

import (
	"math"
	"math/big"
	"slices"
	"sort"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// termsModel is the state of an account besides its balance, from commitTimestamp on.
type termsModel struct {
	Terms
	commitTimestamp uint64
	// importFloor is the highest original time so far, or math.MaxUint32 after an entry without one.
	importFloor uint32
}

func (a *accountModel) countTerms(timestamp uint64) int {
	return sort.Search(len(a.terms), func(index int) bool { return a.terms[index].commitTimestamp > timestamp })
}

func (a *accountModel) getTerms(timestamp uint64) termsModel {
	if count := a.countTerms(timestamp); count > 0 {
		return a.terms[count-1]
	}
	return termsModel{Terms: Terms{Status: kaldenv1.Account_OPEN}}
}

// applyUpdate accepts a nil update.
func (t Terms) applyUpdate(update *Operation) Terms {
	if update == nil {
		return t
	}
	if update.HasAmount {
		t.OverdraftLimit = update.Amount
	}
	if update.HasBlocked {
		t.Blocked = update.Blocked
	}
	if update.Status != 0 {
		t.Status = update.Status
	}
	return t
}

// change is the net effect of a request on one account. The traffic's net amounts fit in 64 bits.
type change struct {
	account            uint32
	amount, heldChange int64
	// currencyMask has one bit for each currency that a posting uses the account with.
	currencyMask    uint8
	originalSeconds uint32
	// isCheck marks the credit account of a hold.
	isForced, isCheck bool
	update            *Operation
}

func netPostings(postings []Posting, operation Operation) (changes []change) {
	for _, posting := range postings {
		for _, side := range [2]change{{account: posting.Debit, amount: -posting.Amount}, {account: posting.Credit, amount: posting.Amount}} {
			index := slices.IndexFunc(changes, func(other change) bool { return other.account == side.account })
			if index < 0 {
				index, changes = len(changes), append(changes, change{account: side.account, isForced: operation.IsForced, originalSeconds: operation.Seconds})
			}
			changes[index].amount += side.amount
			changes[index].currencyMask |= 1 << posting.Currency
		}
	}
	return changes
}

// accountReasons are the reasons that hasReason decides.
var accountReasons = [...]kaldenv1.Reason{
	kaldenv1.Reason_ACCOUNT_NOT_FOUND, kaldenv1.Reason_CURRENCY_MISMATCH, kaldenv1.Reason_ACCOUNT_CLOSED, kaldenv1.Reason_ACCOUNT_FROZEN,
	kaldenv1.Reason_ACCOUNT_NOT_EMPTY, kaldenv1.Reason_IMPORT_OUT_OF_ORDER, kaldenv1.Reason_INSUFFICIENT_FUNDS, kaldenv1.Reason_BALANCE_OVERFLOW,
	kaldenv1.Reason_BLOCKED_AMOUNT_WITH_OVERDRAFT,
}

// hasReason reports whether reason rules out c in the state at timestamp.
func (a *accountModel) hasReason(reason kaldenv1.Reason, c change, timestamp uint64) bool {
	if !a.existsAt(timestamp) {
		return reason == kaldenv1.Reason_ACCOUNT_NOT_FOUND
	}
	terms, balance := a.getTerms(timestamp), a.getBalance(a.countEntries(timestamp))
	isDebit, isRelease := c.amount < c.heldChange && !c.isForced, c.amount == 0 && c.heldChange < 0
	updated := terms.applyUpdate(c.update)
	switch reason {
	case kaldenv1.Reason_CURRENCY_MISMATCH:
		return c.update == nil && c.currencyMask != 1<<a.opening.Settings.Currency
	case kaldenv1.Reason_ACCOUNT_CLOSED:
		return terms.Status == kaldenv1.Account_CLOSED
	case kaldenv1.Reason_ACCOUNT_FROZEN:
		return terms.Status == kaldenv1.Account_FROZEN && c.update == nil && !isRelease || terms.Status == kaldenv1.Account_DEBITS_FROZEN && isDebit
	case kaldenv1.Reason_ACCOUNT_NOT_EMPTY:
		return c.update != nil && c.update.Status == kaldenv1.Account_CLOSED && (balance != 0 || terms.Held != 0 || updated.Blocked != 0)
	case kaldenv1.Reason_BLOCKED_AMOUNT_WITH_OVERDRAFT:
		return updated.Blocked != 0 && (updated.OverdraftLimit != 0 || a.opening.Settings.AllowNegative)
	case kaldenv1.Reason_IMPORT_OUT_OF_ORDER:
		return c.originalSeconds != 0 && c.originalSeconds < terms.importFloor
	case kaldenv1.Reason_INSUFFICIENT_FUNDS:
		return isDebit && !a.opening.Settings.AllowNegative && isSumNegative(balance, c.amount, terms.OverdraftLimit-terms.Blocked-terms.Held-c.heldChange)
	case kaldenv1.Reason_BALANCE_OVERFLOW:
		return c.amount > 0 && balance > math.MaxInt64-c.amount || c.amount < 0 && balance < math.MinInt64-c.amount
	default:
		return false
	}
}

func isSumNegative(first, second, third int64) bool {
	var sum, term big.Int
	return sum.Add(sum.Add(sum.SetInt64(first), term.SetInt64(second)), term.SetInt64(third)).Sign() < 0
}

func (a *accountModel) justifiesRefusal(reason kaldenv1.Reason, c change, minimum, maximum uint64) bool {
	timestamps := []uint64{minimum}
	if a.existsAt(maximum) {
		timestamps = append(timestamps, max(minimum, a.opening.CommitTimestamp))
	}
	for _, entry := range a.entries[a.countEntries(minimum):a.countEntries(max(minimum, maximum))] {
		timestamps = append(timestamps, entry.leaf.CommitTimestamp)
	}
	for _, terms := range a.terms[a.countTerms(minimum):a.countTerms(max(minimum, maximum))] {
		timestamps = append(timestamps, terms.commitTimestamp)
	}
	return slices.ContainsFunc(timestamps, func(timestamp uint64) bool { return a.hasReason(reason, c, timestamp) })
}

// replayChange checks that c was legal, and applies it.
func (c *checker) replayChange(leaf *Leaf, transfer *evidence.Transfer, change change) {
	account := &c.ledger.accounts[change.account]
	terms, balance := account.getTerms(math.MaxUint64), account.getBalance(len(account.entries))
	for _, reason := range accountReasons {
		if account.hasReason(reason, change, math.MaxUint64) {
			c.addViolation(CheckSerialOrder, "transfer_id=%d must be refused with reason=%s: change=%+v, balance=%d, terms=%+v", leaf.TransferID, reason, change, balance, terms)
		}
	}
	changed := terms
	switch changed.Held += change.heldChange; {
	case change.update != nil:
		changed.Terms = terms.applyUpdate(change.update)
	case change.amount != 0 || change.heldChange == 0 && !change.isCheck:
		account.entries = append(account.entries, entryModel{leaf: leaf, balance: balance + change.amount, detailsHash: hashExpectedDetails(leaf, transfer, change.account)})
		if changed.importFloor = max(terms.importFloor, change.originalSeconds); change.originalSeconds == 0 {
			changed.importFloor = math.MaxUint32
		}
	}
	if changed != terms {
		changed.commitTimestamp = leaf.CommitTimestamp
		account.terms = append(account.terms, changed)
	}
}
