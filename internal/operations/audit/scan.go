package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
)

// visitFacts reads the cells, the entries, the search index, the log, the accounts and the requests of the snapshot. It adds counts, and the
// problems that one source shows by itself, to report. It calls visit concurrently.
func (a *auditor) visitFacts(ctx context.Context, report *Report, visit func(fact, int)) (err error) {
	for _, table := range []*scratchTable{&a.terms.scratchTable, &a.details.scratchTable, &a.cells, &a.index.scratchTable} {
		if *table, err = openScratchTable(a.checkpoint.TreeSize); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, table.deleteTable()) }()
	}
	if err := a.scanCells(ctx, report, visit); err != nil {
		return fmt.Errorf("read holds and reversals: %w", err)
	}
	if err = a.estimateDetailsStart(ctx); err == nil {
		err = a.scanEntries(ctx, a.listWholeScans(), report, visit, a.details.addEntry)
	}
	if err != nil {
		return fmt.Errorf("read entries: %w", err)
	}
	if err := a.scanIndex(ctx, report, visit); err != nil {
		return fmt.Errorf("read the search index: %w", err)
	}
	if err := a.scanLog(ctx, report, visit); err != nil {
		return err
	}
	if err := a.scanAccounts(ctx, a.listWholeScans(), report, visit, func(account *kaldenv1.AuditAccount) error {
		return cmp.Or(a.terms.addAccount(account), a.index.expectStatus(account, visit))
	}); err != nil {
		return fmt.Errorf("read accounts: %w", err)
	}
	if err := a.terms.reportDifferences(report); err != nil {
		return fmt.Errorf("read temporary files: %w", err)
	}
	if err := a.scanRequests(ctx, report, visit); err != nil {
		return fmt.Errorf("read requests: %w", err)
	}
	return nil
}

// recordContext supplies what a record alone does not determine.
type recordContext interface {
	visitCell(cell *kaldenv1.AuditCell, previousID uint64, visit func(fact, int)) error
	hasDetails(transferID uint64, accountID string) (bool, error)
	addEffect(effect *evidence.Effect, commitTimestamp uint64) error
}

// scratchContext is the recordContext of a full audit.
type scratchContext struct {
	*auditor
	*detailsTable
	*termsTable
}

func (a *auditor) scanLog(ctx context.Context, report *Report, visit func(fact, int)) error {
	tables := &scratchContext{a, &a.details, &a.terms}
	return a.readLog(ctx, 0, a.checkpoint.TreeSize, report, func(_ context.Context, page logreader.Page, report *Report) error {
		if a.observePage != nil {
			if err := a.observePage(page); err != nil {
				return err
			}
		}
		indexed := a.index.beginPage(page, visit)
		defer indexed.expectTotals()
		return visitRecords(page, report, func(leaf *evidence.Leaf, effects []evidence.Effect) error {
			return cmp.Or(visitLeaf(tables, leaf, effects, visit), indexed.expectRecord(leaf))
		})
	})
}

// visitLeaf fails only if it cannot use its temporary files.
func visitLeaf(tables recordContext, leaf *evidence.Leaf, effects []evidence.Effect, visit func(fact, int)) error {
	visit(newRequestFact(leaf), expectedWeight)
	if cell, previousID := deriveCell(leaf, effects); cell != nil {
		if err := tables.visitCell(cell, previousID, visit); err != nil {
			return fmt.Errorf("read temporary files: %w", err)
		}
	}
	for index := range effects {
		effect := &effects[index]
		switch leaf.Type {
		case evidence.TypeOpening:
			visit(fact{kind: factOpening, accountID: effect.AccountID, currency: effect.Currency, position: leaf.CommitTimestamp}, expectedWeight)
		case evidence.TypeTransfer:
			visit(fact{kind: factEntry, accountID: effect.AccountID, transferID: leaf.TransferID, position: leaf.CommitTimestamp, amount: effect.Amount}, expectedWeight)
			if hasDetails, err := tables.hasDetails(leaf.TransferID, effect.AccountID); err != nil {
				return fmt.Errorf("read temporary files: %w", err)
			} else if hasDetails {
				visit(newExpectedDetailsFact(leaf, effect.AccountID), expectedWeight)
			}
		}
		if effect.HeldChange != 0 {
			visit(fact{kind: factHeld, accountID: effect.AccountID}, expectedWeight*int(effect.HeldChange))
		}
		if err := tables.addEffect(effect, leaf.CommitTimestamp); err != nil {
			return fmt.Errorf("write temporary files: %w", err)
		}
	}
	return nil
}

// runConcurrently calls run for each index in [0, count), and returns the first error.
func (a *auditor) runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(a.Concurrency)
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}

// listWholeScans divides a table among the concurrent readers.
func (a *auditor) listWholeScans() (scans []*kaldenv1.AuditScanRequest) {
	for segmentIndex := range uint32(a.Concurrency) {
		scans = append(scans, &kaldenv1.AuditScanRequest{Timestamp: a.checkpoint.Timestamp, SegmentCount: uint32(a.Concurrency), SegmentIndex: segmentIndex})
	}
	return scans
}

type scanPage interface{ GetNextPageToken() []byte }

type scanCall[Page scanPage] = func(context.Context, *kaldenv1.AuditScanRequest, ...grpc.CallOption) (Page, error)

// readSegments calls usePage for the pages of each of scans in order, and concurrently for different scans.
func readSegments[Page scanPage](ctx context.Context, a *auditor, scans []*kaldenv1.AuditScanRequest, call scanCall[Page],
	usePage func(ctx context.Context, scanIndex int, page Page) error,
) error {
	return a.runConcurrently(ctx, len(scans), func(ctx context.Context, scanIndex int) error {
		for request := proto.CloneOf(scans[scanIndex]); ; {
			page, err := readPage(ctx, a, call, request)
			if err == nil {
				err = usePage(ctx, scanIndex, page)
			}
			if request.PageToken = page.GetNextPageToken(); err != nil || len(request.PageToken) == 0 {
				return err
			}
		}
	})
}

// scanSegments calls visitRow under visitMutex for each row of scans, in order within a scan.
func scanSegments[Page scanPage, Row any](ctx context.Context, a *auditor, scans []*kaldenv1.AuditScanRequest, call scanCall[Page],
	getRows func(Page) []Row, visitRow func(scanIndex int, row Row),
) error {
	return readSegments(ctx, a, scans, call, func(ctx context.Context, scanIndex int, page Page) error {
		return a.visitPage(ctx, len(getRows(page)), func() {
			for _, row := range getRows(page) {
				visitRow(scanIndex, row)
			}
		})
	})
}

func (a *auditor) scanAccounts(ctx context.Context, scans []*kaldenv1.AuditScanRequest, report *Report, visit func(fact, int), addAccount func(*kaldenv1.AuditAccount) error) error {
	totals := map[string]*big.Int{}
	var termsErr error
	err := scanSegments(ctx, a, scans, a.Client.ScanAccounts, (*kaldenv1.ScanAccountsResponse).GetAccounts, func(_ int, account *kaldenv1.AuditAccount) {
		report.AccountCount++
		if totals[account.Currency] == nil {
			totals[account.Currency] = new(big.Int)
		}
		totals[account.Currency].Add(totals[account.Currency], big.NewInt(account.Balance))
		termsErr = cmp.Or(termsErr, addAccount(account))
		visit(fact{kind: factOpening, accountID: account.Id, currency: account.Currency, position: account.OpenTimestamp}, storedWeight)
		if account.Held != 0 {
			visit(fact{kind: factHeld, accountID: account.Id}, storedWeight*int(account.Held))
		}
		if account.EntryCount != 0 || account.Balance != 0 {
			visit(fact{kind: factBalance, accountID: account.Id, position: account.EntryCount, amount: account.Balance}, storedWeight)
		}
	})
	report.Totals = map[string]string{}
	for _, currency := range slices.Sorted(maps.Keys(totals)) {
		report.Totals[currency] = totals[currency].String()
		if totals[currency].Sign() != 0 {
			report.addProblem("the balances in %q sum to %s, expected 0", currency, totals[currency])
		}
	}
	return cmp.Or(err, termsErr)
}

func (a *auditor) scanEntries(ctx context.Context, scans []*kaldenv1.AuditScanRequest, report *Report, visit func(fact, int), addEntry func(*kaldenv1.AuditEntry) error) error {
	var writeErr error
	previousEntries := make([]*kaldenv1.AuditEntry, len(scans))
	err := scanSegments(ctx, a, scans, a.Client.ScanEntries, (*kaldenv1.ScanEntriesResponse).GetEntries, func(segmentIndex int, entry *kaldenv1.AuditEntry) {
		newer := previousEntries[segmentIndex]
		report.EntryCount++
		if entry.AccountId == newer.GetAccountId() {
			checkPredecessor(report, newer, entry)
		} else {
			checkPredecessor(report, newer, nil)
			visit(fact{kind: factBalance, accountID: entry.AccountId, position: entry.SequenceNumber, amount: entry.Balance}, expectedWeight)
		}
		visit(newStoredEntryFact(entry), storedWeight)
		if writeErr = cmp.Or(writeErr, addEntry(entry)); entry.Details != nil {
			visit(newStoredDetailsFact(entry), storedWeight)
		}
		previousEntries[segmentIndex] = entry
	})
	for _, oldest := range previousEntries {
		checkPredecessor(report, oldest, nil)
	}
	return cmp.Or(err, writeErr)
}

func newStoredEntryFact(entry *kaldenv1.AuditEntry) fact {
	return fact{kind: factEntry, accountID: entry.AccountId, transferID: entry.TransferId, position: entry.CommitTimestamp, amount: entry.Amount}
}

// checkPredecessor checks that entry continues older, which is nil before an account's first entry.
func checkPredecessor(report *Report, entry, older *kaldenv1.AuditEntry) {
	if entry != nil && (entry.SequenceNumber != older.GetSequenceNumber()+1 || entry.Balance != older.GetBalance()+entry.Amount ||
		entry.CommitTimestamp <= older.GetCommitTimestamp()) {
		report.addProblem("account %q: entry %d with amount=%d balance=%d does not continue entry %d with balance=%d",
			entry.AccountId, entry.SequenceNumber, entry.Amount, entry.Balance, older.GetSequenceNumber(), older.GetBalance())
	}
}
