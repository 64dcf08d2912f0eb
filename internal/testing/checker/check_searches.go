package checker

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// searchModel holds what searches need besides the accounts and the records.
type searchModel struct {
	// transfers holds the transfers and captures by external ID, in commit order.
	transfers map[string][]*Leaf
	// totals covers the records that have been replayed.
	totals map[totalKey]*total
	// pastTotals holds the hashes of the rows at the timestamp of each trial balance, and pendingTimestamps those that the replay has not passed.
	pastTotals        map[uint64][]uint64
	pendingTimestamps []uint64
}

type totalKey struct{ class, currency string }

type total struct{ debits, credits big.Int }

func (c *checker) prepareSearchModel() {
	c.search = searchModel{transfers: map[string][]*Leaf{}, totals: map[totalKey]*total{}, pastTotals: map[uint64][]uint64{}}
	for call := range c.SearchCalls.IterateRows() {
		if call.Kind == SearchTrialBalance {
			c.search.pendingTimestamps = append(c.search.pendingTimestamps, call.Timestamp)
		}
	}
	slices.Sort(c.search.pendingTimestamps)
}

// replayTransfer adds the transfer that leaf has committed.
func (m *searchModel) replayTransfer(leaf *Leaf, transfer *evidence.Transfer) {
	if m.saveTotalsBefore(leaf.CommitTimestamp); transfer.ExternalID != "" {
		m.transfers[transfer.ExternalID] = append(m.transfers[transfer.ExternalID], leaf)
	}
	if len(m.pendingTimestamps) == 0 {
		return
	}
	for _, posting := range transfer.Postings {
		debits, credits := &m.findTotal(posting.DebitAccountID, posting.Currency).debits, &m.findTotal(posting.CreditAccountID, posting.Currency).credits
		debits.Add(debits, big.NewInt(posting.Amount))
		credits.Add(credits, big.NewInt(posting.Amount))
	}
}

func (m *searchModel) findTotal(accountID, currency string) *total {
	key := totalKey{currency: currency}
	if class, _, hasClass := strings.Cut(accountID, ":"); hasClass {
		key.class = class
	}
	if m.totals[key] == nil {
		m.totals[key] = &total{}
	}
	return m.totals[key]
}

func (m *searchModel) saveTotalsBefore(timestamp uint64) {
	for ; len(m.pendingTimestamps) > 0 && m.pendingTimestamps[0] < timestamp; m.pendingTimestamps = m.pendingTimestamps[1:] {
		var rows []uint64
		for _, key := range slices.SortedFunc(maps.Keys(m.totals), func(left, right totalKey) int {
			return cmp.Or(cmp.Compare(left.class, right.class), cmp.Compare(left.currency, right.currency))
		}) {
			sums := m.totals[key]
			rows = append(rows, hashFields(key.class, key.currency, new(big.Int).Sub(&sums.credits, &sums.debits), &sums.debits, &sums.credits))
		}
		m.pastTotals[m.pendingTimestamps[0]] = rows
	}
}

// checkSearches requires each page to be the next part of the answer at its timestamp. It requires no progress, because the index may lag.
func (c *checker) checkSearches() {
	var holdIDs []uint64
	for transferID, record := range c.ledger.records {
		if record.isHold() {
			holdIDs = append(holdIDs, transferID)
		}
	}
	slices.Sort(holdIDs)
	for call := range c.SearchCalls.IterateRows() {
		if call.isUnanswered() {
			c.report.Counts["search_unanswered"]++
		} else if c.checkStatus("search", call.Call) {
			c.checkSearchTimestamp(call)
			c.checkSearchRows(call, c.listSearchRows(call, holdIDs))
		}
	}
}

func (c *checker) checkSearchTimestamp(call *SearchCall) {
	switch {
	case call.RequestedTimestamp != 0 && call.Timestamp != call.RequestedTimestamp:
		c.addViolation(CheckSearches, "search %+v is not at the timestamp of its request or its first page", *call)
	case call.RequestedTimestamp == 0 && !call.AllowsStale && call.Timestamp < c.order.getLowerBound(call.Start):
		c.addViolation(CheckSearches, "search %+v is older than timestamp=%d, which a client held before the call", *call, c.order.getLowerBound(call.Start))
	case call.Timestamp >= c.order.getUpperBound(call.End):
		c.addViolation(CheckSearches, "search %+v has a timestamp that was not reached during the call", *call)
	}
}

func (c *checker) checkSearchRows(call *SearchCall, rows []uint64) {
	c.report.Counts["search_row"] += int(call.RowCount)
	endIndex := int(call.PrecedingCount + call.RowCount)
	if endIndex > len(rows) || !call.HasNextPage && endIndex < len(rows) || call.Kind != SearchTrialBalance && call.RowCount > call.PageSize {
		c.addViolation(CheckSearches, "search %+v has the wrong length: the log gives row_count=%d", *call, len(rows))
		return
	}
	var digest uint64
	for _, row := range rows[call.PrecedingCount:endIndex] {
		digest = addDetails(digest, row)
	}
	if digest != call.Digest || call.Kind == SearchHolds && call.Held != c.ledger.accounts[call.Subject].getTerms(call.Timestamp).Held {
		c.addViolation(CheckSearches, "search %+v differs from the log", *call)
	}
}

// listSearchRows returns the hashes of the rows of all pages. holdIDs is sorted.
func (c *checker) listSearchRows(call *SearchCall, holdIDs []uint64) (rows []uint64) {
	switch call.Kind {
	case SearchOwner, SearchStatus:
		return c.listAccountRows(call)
	case SearchExternalID:
		externalID := FormatSubject(call.Subject)
		for _, leaf := range c.search.transfers[externalID] {
			if version := cmp.Or(c.ledger.records[leaf.TransferID].findVersion(call.Timestamp), &recordVersion{}); leaf.CommitTimestamp <= call.Timestamp {
				rows = append(rows, hashFields(leaf.TransferID, leaf.CommitTimestamp, externalID, version.ReversedBy, version.ReversedDigest))
			}
		}
	case SearchHolds:
		for _, holdID := range holdIDs {
			hold := c.ledger.records[holdID]
			if version := hold.findVersion(call.Timestamp); version != nil && version.State == kaldenv1.Hold_PENDING && hold.postings[0].Debit == call.Subject {
				rows = append(rows, hashFields(holdID, version.Link))
			}
		}
	case SearchTrialBalance:
		return c.search.pastTotals[call.Timestamp]
	}
	return rows
}

func (c *checker) listAccountRows(call *SearchCall) (rows []uint64) {
	rowsByID := map[string]uint64{}
	for index := range uint32(len(c.ledger.accounts)) {
		account := &c.ledger.accounts[index]
		terms := account.getTerms(call.Timestamp).Terms
		if account.existsAt(call.Timestamp) && (call.Kind == SearchOwner && index%SubjectCount == call.Subject || call.Kind == SearchStatus && uint32(terms.Status) == call.Subject) {
			accountID := formatAccountID(index)
			rowsByID[accountID] = hashFields(accountID, account.getBalance(account.countEntries(call.Timestamp)), terms)
		}
	}
	for _, accountID := range slices.Sorted(maps.Keys(rowsByID)) {
		rows = append(rows, rowsByID[accountID])
	}
	return rows
}
