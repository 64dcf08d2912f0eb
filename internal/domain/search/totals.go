package search

import (
	"cmp"
	"math/big"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// MaxTotalCount is the number of pairs of a class and a currency that get their own rows, in the order of their first postings.
const MaxTotalCount = 1024

// OtherName is the class of the row that sums the further pairs of its currency. Beyond 2*MaxTotalCount rows, it is also the
// currency of one row for all further currencies. No account ID or currency has this character.
const OtherName = "*"

// Total holds the sums of the postings of one class in one currency.
type Total struct {
	Class    string   `json:"class"`
	Currency string   `json:"currency"`
	Debits   *big.Int `json:"debits"`
	Credits  *big.Int `json:"credits"`
}

// Totals is the trial balance of a prefix of the log.
type Totals struct {
	// Rows is sorted by class and currency. It is empty if ExceedsLimit is set, which only earlier releases do, beyond MaxTotalCount.
	Rows         []Total `json:"rows"`
	ExceedsLimit bool    `json:"exceeds_limit,omitempty"`
	amount       big.Int
}

// Clone returns totals that can be extended independently.
func (t *Totals) Clone() *Totals {
	cloned := &Totals{ExceedsLimit: t.ExceedsLimit}
	for _, row := range t.Rows {
		cloned.Rows = append(cloned.Rows, Total{row.Class, row.Currency, new(big.Int).Set(row.Debits), new(big.Int).Set(row.Credits)})
	}
	return cloned
}

// AddRecord adds the postings of record.
func (t *Totals) AddRecord(record *evidence.Record) {
	if t.ExceedsLimit {
		return
	}
	for _, posting := range record.Transfer.Postings {
		debits, credits := t.findRow(posting.DebitAccountID, posting.Currency).Debits, t.findRow(posting.CreditAccountID, posting.Currency).Credits
		debits.Add(debits, t.amount.SetInt64(posting.Amount))
		credits.Add(credits, &t.amount)
	}
}

// findRow inserts the row if it is absent.
func (t *Totals) findRow(accountID, currency string) Total {
	class := accountID[:max(strings.IndexByte(accountID, ':'), 0)]
	index, isPresent := t.searchRows(class, currency)
	if !isPresent && len(t.Rows) >= MaxTotalCount {
		class = OtherName
		index, isPresent = t.searchRows(class, currency)
	}
	// A currency that has any row keeps all its postings, so that its rows sum to zero.
	if !isPresent && len(t.Rows) >= 2*MaxTotalCount && !slices.ContainsFunc(t.Rows, func(row Total) bool { return row.Currency == currency }) {
		currency = OtherName
		index, isPresent = t.searchRows(class, currency)
	}
	if !isPresent {
		t.Rows = slices.Insert(t.Rows, index, Total{strings.Clone(class), strings.Clone(currency), new(big.Int), new(big.Int)})
	}
	return t.Rows[index]
}

func (t *Totals) searchRows(class, currency string) (index int, isPresent bool) {
	return slices.BinarySearchFunc(t.Rows, class, func(row Total, class string) int {
		return cmp.Or(strings.Compare(row.Class, class), strings.Compare(row.Currency, currency))
	})
}

// isBeyondLimit is kaldenv1.IndexRow.ExceedsLimit. The audit of an earlier release, which does not know OtherName, then skips the totals.
func (t *Totals) isBeyondLimit() bool { return t.ExceedsLimit || len(t.Rows) > MaxTotalCount }

// ConvertRows returns the rows of the API.
func (t *Totals) ConvertRows() (rows []*kaldenv1.TrialBalanceRow) {
	for _, row := range t.Rows {
		rows = append(rows, &kaldenv1.TrialBalanceRow{
			Class: row.Class, Currency: row.Currency, Balance: new(big.Int).Sub(row.Credits, row.Debits).String(), Debits: row.Debits.String(), Credits: row.Credits.String(),
		})
	}
	return rows
}
