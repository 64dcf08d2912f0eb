package audit

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// recordPageSize keeps each read of the log short for the range that serves it.
const recordPageSize = 1024

// pagesPerReader bounds the pages of the log, per concurrent reader, whose hashes wait to be appended in order.
const pagesPerReader = 8

// visitFacts reads the log, the accounts and the entries of the snapshot. It adds counts, and the
// problems that one source shows by itself, to report.
func (a *auditor) visitFacts(ctx context.Context, report *Report, visit func(fact, int)) error {
	if err := a.scanLog(ctx, report, visit); err != nil {
		return err
	}
	if err := a.scanAccounts(ctx, report, visit); err != nil {
		return fmt.Errorf("read accounts: %w", err)
	}
	if err := a.scanEntries(ctx, report, visit); err != nil {
		return fmt.Errorf("read entries: %w", err)
	}
	return nil
}

func (a *auditor) scanLog(ctx context.Context, report *Report, visit func(fact, int)) error {
	var tree evidence.Tree
	for tree.Size < a.checkpoint.TreeSize {
		pageHashes := make([][]tlog.Hash, pagesPerReader*a.Concurrency)
		err := a.runConcurrently(ctx, len(pageHashes), func(ctx context.Context, index int) (err error) {
			startIndex := tree.Size + uint64(index)*recordPageSize
			pageHashes[index], err = a.scanRecords(ctx, startIndex, min(startIndex+recordPageSize, a.checkpoint.TreeSize), report, visit)
			return err
		})
		if err != nil {
			return err
		}
		for _, hash := range slices.Concat(pageHashes...) {
			tree.AppendSubtree(0, hash, nil)
		}
	}
	report.RecordCount = tree.Size
	if tree.ComputeRoot(nil) != a.checkpoint.RootHash {
		report.addProblem("the %d stored records do not have the root hash of the checkpoint", tree.Size)
	}
	return nil
}

// scanRecords visits the records in [startIndex, endIndex) and returns their hashes.
func (a *auditor) scanRecords(ctx context.Context, startIndex, endIndex uint64, report *Report, visit func(fact, int)) (hashes []tlog.Hash, err error) {
	for index := startIndex; index < endIndex; index = startIndex + uint64(len(hashes)) {
		page, err := a.Client.ListSealedRecords(ctx, &kaldenv1.ListSealedRecordsRequest{StartIndex: index, PageSize: uint32(endIndex - index), LeavesOnly: true})
		if err != nil {
			return nil, fmt.Errorf("read the log at index %d: %w", index, err)
		}
		if len(page.Records) == 0 {
			return nil, fmt.Errorf("the log has no record at index %d, below tree_size=%d", index, a.checkpoint.TreeSize)
		}
		for _, record := range page.Records {
			hashes = append(hashes, tlog.RecordHash(record.Leaf))
		}
		if err := a.visitPage(ctx, len(page.Records), func() {
			for offset, record := range page.Records {
				if err := visitLeaf(record.Leaf, visit); err != nil {
					report.addProblem("record %d: %v", index+uint64(offset), err)
				}
			}
		}); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func visitLeaf(data []byte, visit func(fact, int)) error {
	leaf, err := evidence.ParseLeaf(data)
	if err != nil {
		return err
	}
	if leaf.Type == evidence.TypeOpening {
		visit(fact{
			kind: factOpening, accountID: leaf.Opening.AccountID, currency: leaf.Opening.Currency,
			allowNegative: leaf.Opening.AllowNegative, position: leaf.CommitTimestamp,
		}, expectedWeight)
	}
	entries, err := leaf.Transfer.ComputeEntries(nil)
	for _, entry := range entries {
		visit(fact{
			kind: factEntry, accountID: entry.AccountID, transferID: leaf.TransferID, position: leaf.CommitTimestamp, amount: entry.Amount,
		}, expectedWeight)
	}
	return err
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

// scanSegments calls visitRow for each row of each of a.Concurrency segments, in order within a segment.
func scanSegments[Page interface{ GetNextPageToken() []byte }, Row any](ctx context.Context, a *auditor,
	readPage func(context.Context, *kaldenv1.AuditScanRequest, ...grpc.CallOption) (Page, error),
	getRows func(Page) []Row, visitRow func(segmentIndex int, row Row),
) error {
	return a.runConcurrently(ctx, a.Concurrency, func(ctx context.Context, segmentIndex int) error {
		request := &kaldenv1.AuditScanRequest{Timestamp: a.checkpoint.Timestamp, SegmentCount: uint32(a.Concurrency), SegmentIndex: uint32(segmentIndex)}
		for {
			page, err := readPage(ctx, request)
			if err != nil {
				return err
			}
			err = a.visitPage(ctx, len(getRows(page)), func() {
				for _, row := range getRows(page) {
					visitRow(segmentIndex, row)
				}
			})
			if request.PageToken = page.GetNextPageToken(); err != nil || len(request.PageToken) == 0 {
				return err
			}
		}
	})
}

func (a *auditor) scanAccounts(ctx context.Context, report *Report, visit func(fact, int)) error {
	totals := map[string]*big.Int{}
	err := scanSegments(ctx, a, a.Client.ScanAccounts, (*kaldenv1.ScanAccountsResponse).GetAccounts, func(_ int, account *kaldenv1.AuditAccount) {
		report.AccountCount++
		if totals[account.Currency] == nil {
			totals[account.Currency] = new(big.Int)
		}
		totals[account.Currency].Add(totals[account.Currency], big.NewInt(account.Balance))
		if account.Balance < 0 && !account.AllowNegative {
			report.addProblem("account %q may not go negative, but has balance %d", account.Id, account.Balance)
		}
		visit(fact{
			kind: factOpening, accountID: account.Id, currency: account.Currency, allowNegative: account.AllowNegative, position: account.OpenTimestamp,
		}, storedWeight)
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
	return err
}

func (a *auditor) scanEntries(ctx context.Context, report *Report, visit func(fact, int)) error {
	previousEntries := make([]*kaldenv1.AuditEntry, a.Concurrency)
	err := scanSegments(ctx, a, a.Client.ScanEntries, (*kaldenv1.ScanEntriesResponse).GetEntries, func(segmentIndex int, entry *kaldenv1.AuditEntry) {
		newer := previousEntries[segmentIndex]
		report.EntryCount++
		if entry.AccountId == newer.GetAccountId() {
			checkPredecessor(report, newer, entry)
		} else {
			checkPredecessor(report, newer, nil)
			visit(fact{kind: factBalance, accountID: entry.AccountId, position: entry.SequenceNumber, amount: entry.Balance}, expectedWeight)
		}
		visit(fact{
			kind: factEntry, accountID: entry.AccountId, transferID: entry.TransferId, position: entry.CommitTimestamp, amount: entry.Amount,
		}, storedWeight)
		previousEntries[segmentIndex] = entry
	})
	for _, oldest := range previousEntries {
		checkPredecessor(report, oldest, nil)
	}
	return err
}

// checkPredecessor checks that entry continues older, which is nil before an account's first entry.
func checkPredecessor(report *Report, entry, older *kaldenv1.AuditEntry) {
	if entry != nil && (entry.SequenceNumber != older.GetSequenceNumber()+1 || entry.Balance != older.GetBalance()+entry.Amount ||
		entry.CommitTimestamp <= older.GetCommitTimestamp()) {
		report.addProblem("account %q: entry %d with amount=%d balance=%d does not continue entry %d with balance=%d",
			entry.AccountId, entry.SequenceNumber, entry.Amount, entry.Balance, older.GetSequenceNumber(), older.GetBalance())
	}
}
