package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
)

// maxLookupRowCount is the API's limit of the rows of one ReadAuditRows. It is at least recordPageSize.
const maxLookupRowCount = 1024

// changeCheck compares the rows of one page of new records or copies with them. It reads those rows by their keys, because a
// scan of a table takes as long for a day as for all history.
type changeCheck struct {
	*incrementalAuditor
	report *Report
	// The commit timestamps of the page are within these inclusive bounds.
	minTimestamp, maxTimestamp uint64
	// lookups select the rows, and the last one has rowCount.
	lookups  []*kaldenv1.ReadAuditRowsRequest
	rowCount int
	weights  map[fact]int
	// details has the factDetails of each factEntry, and cells the last version of each cell by getCellKey.
	details     map[entryKey]fact
	cells       map[string]*kaldenv1.AuditCell
	entryCounts map[string]uint32
	// termEffects has the openings and updates, in order.
	termEffects []evidence.Effect
}

type entryKey struct {
	accountID  string
	transferID uint64
}

func (a *incrementalAuditor) checkNewRecords(ctx context.Context, report *Report) error {
	return a.readLog(ctx, a.Cursor.Size, a.checkpoint.TreeSize, report, func(ctx context.Context, page logreader.Page, report *Report) error {
		c := &changeCheck{
			incrementalAuditor: a, report: report, weights: make(map[fact]int, 3*len(page.Leaves)),
			details: make(map[entryKey]fact, 2*len(page.Leaves)), cells: map[string]*kaldenv1.AuditCell{}, entryCounts: map[string]uint32{},
		}
		if err := cmp.Or(visitRecords(page, report, c.addRecord), a.sumPage(page)); err != nil {
			return err
		}
		for accountID, count := range c.entryCounts {
			lookup := c.reserveRows(int(count))
			lookup.Entries = append(lookup.Entries, &kaldenv1.AuditEntrySelector{AccountId: accountID, Count: count})
		}
		for _, cell := range c.cells {
			lookup := c.reserveRows(1)
			lookup.Cells = append(lookup.Cells, &kaldenv1.AuditCellKey{RecordId: cell.RecordId, Position: getCellPosition(cell)})
		}
		if err := c.sumTerms(ctx); err != nil {
			return err
		}
		return c.compareRows(ctx)
	})
}

// reserveRows returns a lookup that may select rowCount further rows.
func (c *changeCheck) reserveRows(rowCount int) *kaldenv1.ReadAuditRowsRequest {
	if c.rowCount += rowCount; len(c.lookups) == 0 || c.rowCount > maxLookupRowCount {
		c.lookups, c.rowCount = append(c.lookups, &kaldenv1.ReadAuditRowsRequest{}), rowCount
	}
	return c.lookups[len(c.lookups)-1]
}

func (c *changeCheck) addRecord(leaf *evidence.Leaf, effects []evidence.Effect) error {
	c.minTimestamp, c.maxTimestamp = min(cmp.Or(c.minTimestamp, leaf.CommitTimestamp), leaf.CommitTimestamp), max(c.maxTimestamp, leaf.CommitTimestamp)
	return visitLeaf(c, leaf, effects, c.addExpectedFact)
}

func (c *changeCheck) addExpectedFact(expected fact, weight int) {
	switch expected.kind {
	case factDetails:
		c.details[entryKey{expected.accountID, expected.transferID}] = expected
		return
	case factRequest:
		lookup := c.reserveRows(1)
		lookup.RequestDigests = append(lookup.RequestDigests, []byte(expected.requestDigest))
	case factEntry:
		c.entryCounts[expected.accountID]++
		c.Sums.addEntries(expected.accountID, 1, expected.amount)
	}
	c.addExpectedRow(expected, weight)
}

func (c *changeCheck) addExpectedRow(expected fact, weight int) {
	if expected.isPermanent() || expected.kind == factCellContent {
		c.weights[expected] += weight
	}
	if expected.isPermanent() || expected.kind != factCellContent {
		c.Sums.addFact(expected, weight)
	}
}

func (c *changeCheck) visitCell(cell *kaldenv1.AuditCell, _ uint64, _ func(fact, int)) error {
	key := string(getCellKey(cell))
	// No version can follow a final one, so that is still expected.
	if previous := c.cells[key]; previous != nil && previous.State != kaldenv1.Hold_PENDING {
		c.addExpectedCell(previous)
	}
	c.cells[key] = cell
	return nil
}

func (c *changeCheck) addExpectedCell(cell *kaldenv1.AuditCell) {
	_, content := newCellFacts(cell)
	c.addExpectedRow(content, expectedWeight)
}

// hasDetails defers that question to compareEntries.
func (c *changeCheck) hasDetails(uint64, string) (bool, error) { return true, nil }

func (c *changeCheck) addEffect(effect *evidence.Effect, _ uint64) error {
	if effect.Type == evidence.TypeOpening || effect.Type == evidence.TypeAccountUpdate {
		c.termEffects = append(c.termEffects, *effect)
	}
	return nil
}

// sumTerms replaces the terms of the updated accounts in the sums. It takes their earlier terms from the
// cluster: false ones cancel nothing, so checkAccounts then fails.
func (c *changeCheck) sumTerms(ctx context.Context) error {
	terms := map[string]evidence.Terms{}
	for _, effect := range c.termEffects {
		if effect.Type == evidence.TypeAccountUpdate {
			terms[effect.AccountID] = defaultTerms
		}
	}
	if len(terms) > 0 {
		earlier, err := c.readRows(ctx, &kaldenv1.ReadAuditRowsRequest{Timestamp: c.minTimestamp - 1, AccountIds: slices.Collect(maps.Keys(terms))})
		if err != nil {
			return err
		}
		for _, account := range earlier.Accounts {
			terms[account.Id] = convertTerms(account)
		}
	}
	for _, effect := range c.termEffects {
		changed := cmp.Or(terms[effect.AccountID], defaultTerms)
		c.Sums.addTerms(effect.AccountID, changed, -1)
		changed.ApplyEffect(&effect)
		c.Sums.addTerms(effect.AccountID, changed, 1)
		terms[effect.AccountID] = changed
	}
	return nil
}

func (c *changeCheck) readRows(ctx context.Context, lookup *kaldenv1.ReadAuditRowsRequest) (*kaldenv1.ReadAuditRowsResponse, error) {
	rows, err := readPage(ctx, c.auditor, c.Client.ReadAuditRows, lookup)
	if err != nil {
		return nil, fmt.Errorf("read the rows that changed up to timestamp=%d: %w", lookup.Timestamp, err)
	}
	return rows, c.visitPage(ctx, len(rows.Accounts)+len(rows.Entries)+len(rows.Requests)+len(rows.Cells), func() {})
}

func (c *changeCheck) compareRows(ctx context.Context) error {
	for _, lookup := range c.lookups {
		lookup.MinTimestamp, lookup.Timestamp = c.minTimestamp, c.maxTimestamp
		rows, err := c.readRows(ctx, lookup)
		if err != nil {
			return err
		}
		for _, request := range rows.Requests {
			c.report.RequestCount++
			c.weights[convertRequest(request)] += storedWeight
		}
		c.compareEntries(rows.Entries)
		for _, cell := range rows.Cells {
			c.compareCell(cell)
		}
	}
	for _, expected := range c.cells {
		c.addExpectedCell(expected)
	}
	if maps.DeleteFunc(c.weights, func(_ fact, weight int) bool { return weight == 0 }); len(c.weights) > 0 {
		reportDifferences(c.report, c.weights)
	}
	return nil
}

// compareEntries takes the entries of each account in ascending order.
func (c *changeCheck) compareEntries(entries []*kaldenv1.AuditEntry) {
	for index, entry := range entries {
		if c.report.EntryCount++; index > 0 && entries[index-1].AccountId == entry.AccountId {
			checkPredecessor(c.report, entry, entries[index-1])
		}
		c.weights[newStoredEntryFact(entry)] += storedWeight
		if expected, isExpected := c.details[entryKey{entry.AccountId, entry.TransferId}]; isExpected && entry.Details != nil {
			c.Sums.addFact(expected, 1)
			if stored := newStoredDetailsFact(entry); stored != expected {
				c.weights[expected], c.weights[stored] = expectedWeight, storedWeight
			}
		}
	}
}

// compareCell leaves a hold that has changed since to the check of that later record.
func (c *changeCheck) compareCell(stored *kaldenv1.AuditCell) {
	if key := string(getCellKey(stored)); c.cells[key].GetState() == kaldenv1.Hold_PENDING && stored.CommitTimestamp > c.maxTimestamp {
		delete(c.cells, key)
		return
	}
	_, content := newCellFacts(stored)
	c.report.CellCount++
	c.weights[content] += storedWeight
}

func (a *incrementalAuditor) checkNewCopies(ctx context.Context, report *Report) error {
	return a.scanNewCopies(ctx, func(ctx context.Context, copies []*kaldenv1.AuditRequest) error {
		c := &changeCheck{incrementalAuditor: a, report: &Report{}, maxTimestamp: a.checkpoint.Timestamp, weights: map[fact]int{}}
		for _, copied := range copies {
			c.addExpectedFact(convertRequest(copied), expectedWeight)
		}
		if err := c.compareRows(ctx); err != nil {
			return err
		}
		return a.visitPage(ctx, 0, func() { report.addReport(c.report) })
	})
}

// scanNewCopies advances MinCopyTimestamp. It passes the refusals and cancellations that have become final since the last audit to
// checkCopies, unless that is nil.
func (a *incrementalAuditor) scanNewCopies(ctx context.Context, checkCopies func(context.Context, []*kaldenv1.AuditRequest) error) error {
	scans := a.listWholeScans()
	for _, scan := range scans {
		scan.MinStartTimestamp = max(a.MinCopyTimestamp, 1)
	}
	a.MinCopyTimestamp = a.checkpoint.Timestamp + 1
	return readSegments(ctx, a.auditor, scans, a.Client.ScanRequestCopies, func(ctx context.Context, _ int, page *kaldenv1.ScanRequestsResponse) error {
		var copies []*kaldenv1.AuditRequest
		err := a.visitPage(ctx, len(page.Requests), func() {
			for _, copied := range page.Requests {
				if copied.CommitTimestamp > a.checkpoint.Timestamp {
					a.MinCopyTimestamp = min(a.MinCopyTimestamp, copied.TransferId)
				} else if copied.CommitTimestamp > a.Timestamp {
					copies = append(copies, copied)
				}
			}
		})
		if err != nil || checkCopies == nil {
			return err
		}
		return checkCopies(ctx, copies)
	})
}
