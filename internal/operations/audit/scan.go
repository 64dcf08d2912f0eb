package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// recordPageSize keeps each read of the log short for the range that serves it.
const recordPageSize = 1024

// segmentsPerReader is the most segments of the log for each concurrent reader, so that all finish at about the same time.
const segmentsPerReader = 8

// visitFacts reads the cells, the entries, the log, the accounts and the requests of the snapshot. It adds counts, and the
// problems that one source shows by itself, to report. It calls visit concurrently.
func (a *auditor) visitFacts(ctx context.Context, report *Report, visit func(fact, int)) (err error) {
	for _, table := range []*scratchTable{&a.terms.scratchTable, &a.details.scratchTable, &a.cells} {
		if *table, err = openScratchTable(a.checkpoint.TreeSize); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, table.deleteTable()) }()
	}
	if err := a.scanCells(ctx, report, visit); err != nil {
		return fmt.Errorf("read holds and reversals: %w", err)
	}
	if err := a.scanEntries(ctx, report, visit); err != nil {
		return fmt.Errorf("read entries: %w", err)
	}
	if err := a.scanLog(ctx, report, visit); err != nil {
		return err
	}
	if err := a.scanAccounts(ctx, report, visit); err != nil {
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

// scanLog divides the log into perfect subtrees and a remainder. Neighbouring records are in one
// range, so only readers that are far apart use different nodes.
func (a *auditor) scanLog(ctx context.Context, report *Report, visit func(fact, int)) error {
	segmentSize := uint64(1) << bits.Len64(a.checkpoint.TreeSize/uint64(segmentsPerReader*a.Concurrency))
	segments := make([]evidence.Tree, (a.checkpoint.TreeSize+segmentSize-1)/segmentSize)
	// With this stride, concurrent readers start evenly spaced.
	stride := (len(segments) + a.Concurrency - 1) / a.Concurrency
	err := a.runConcurrently(ctx, stride*a.Concurrency, func(ctx context.Context, number int) error {
		index := number%a.Concurrency*stride + number/a.Concurrency
		if index >= len(segments) {
			return nil
		}
		startIndex := uint64(index) * segmentSize
		return a.scanRecords(ctx, startIndex, min(startIndex+segmentSize, a.checkpoint.TreeSize), &segments[index], report, visit)
	})
	if err != nil {
		return err
	}
	var tree evidence.Tree
	for _, segment := range segments {
		for _, hash := range segment.Subtrees {
			height := bits.Len64(segment.Size) - 1
			tree.AppendSubtree(height, hash, nil)
			segment.Size -= 1 << height
		}
	}
	report.RecordCount = tree.Size
	if tree.ComputeRoot(nil) != a.checkpoint.RootHash {
		report.addProblem("the %d stored records do not have the root hash of the checkpoint", tree.Size)
	}
	return nil
}

// scanRecords visits the records in [startIndex, endIndex) and appends them to tree, which must be empty.
func (a *auditor) scanRecords(ctx context.Context, startIndex, endIndex uint64, tree *evidence.Tree, report *Report, visit func(fact, int)) error {
	for index := startIndex; index < endIndex; index = startIndex + tree.Size {
		page, err := readPage(ctx, a, a.Client.ListSealedRecords, &kaldenv1.ListSealedRecordsRequest{
			StartIndex: index, PageSize: uint32(min(endIndex-index, recordPageSize)), LeavesOnly: true,
		})
		if status.Code(err) == codes.NotFound {
			return fmt.Errorf("%w at index %d or in the same page, so the tables were not compared with the log: %w", errSealedRecordLost, index, err)
		} else if err != nil {
			return fmt.Errorf("read the log at index %d: %w", index, err)
		}
		if len(page.Records) == 0 {
			return fmt.Errorf("the log has no record at index %d, below tree_size=%d", index, a.checkpoint.TreeSize)
		}
		var pageReport Report
		var effects []evidence.Effect
		for offset, record := range page.Records {
			tree.AppendSubtree(0, tlog.RecordHash(record.Leaf), nil)
			leaf, err := evidence.ParseLeaf(record.Leaf)
			if err == nil {
				effects, err = leaf.ComputeEffects(effects)
			}
			if err != nil {
				pageReport.addProblem("record %d: %v", index+uint64(offset), err)
			} else if err := a.visitLeaf(&leaf, effects, visit); err != nil {
				return err
			}
		}
		if err := a.visitPage(ctx, len(page.Records), func() { report.addProblems(&pageReport) }); err != nil {
			return err
		}
	}
	return nil
}

// visitLeaf fails only if it cannot use its temporary files.
func (a *auditor) visitLeaf(leaf *evidence.Leaf, effects []evidence.Effect, visit func(fact, int)) error {
	visit(newRequestFact(leaf), expectedWeight)
	if cell, previousID := deriveCell(leaf, effects); cell != nil {
		if err := a.visitCell(cell, previousID, visit); err != nil {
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
			if hasDetails, err := a.details.hasDetails(leaf.TransferID, effect.AccountID); err != nil {
				return fmt.Errorf("read temporary files: %w", err)
			} else if hasDetails {
				visit(newExpectedDetailsFact(leaf, effect.AccountID), expectedWeight)
			}
		}
		if effect.HeldChange != 0 {
			visit(fact{kind: factHeld, accountID: effect.AccountID}, expectedWeight*int(effect.HeldChange))
		}
		if err := a.terms.addEffect(effect, leaf.CommitTimestamp); err != nil {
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

// scanSegments calls visitRow for each row of each of a.Concurrency segments, in order within a segment.
func scanSegments[Page interface{ GetNextPageToken() []byte }, Row any](ctx context.Context, a *auditor,
	call func(context.Context, *kaldenv1.AuditScanRequest, ...grpc.CallOption) (Page, error),
	getRows func(Page) []Row, visitRow func(segmentIndex int, row Row),
) error {
	return a.runConcurrently(ctx, a.Concurrency, func(ctx context.Context, segmentIndex int) error {
		request := &kaldenv1.AuditScanRequest{Timestamp: a.checkpoint.Timestamp, SegmentCount: uint32(a.Concurrency), SegmentIndex: uint32(segmentIndex)}
		for {
			page, err := readPage(ctx, a, call, request)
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
	var termsErr error
	err := scanSegments(ctx, a, a.Client.ScanAccounts, (*kaldenv1.ScanAccountsResponse).GetAccounts, func(_ int, account *kaldenv1.AuditAccount) {
		report.AccountCount++
		if totals[account.Currency] == nil {
			totals[account.Currency] = new(big.Int)
		}
		totals[account.Currency].Add(totals[account.Currency], big.NewInt(account.Balance))
		termsErr = cmp.Or(termsErr, a.terms.addAccount(account))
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

func (a *auditor) scanEntries(ctx context.Context, report *Report, visit func(fact, int)) error {
	if err := a.estimateDetailsStart(ctx); err != nil {
		return err
	}
	var writeErr error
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
		if writeErr = cmp.Or(writeErr, a.details.addEntry(entry)); entry.Details != nil {
			visit(newStoredDetailsFact(entry), storedWeight)
		}
		previousEntries[segmentIndex] = entry
	})
	for _, oldest := range previousEntries {
		checkPredecessor(report, oldest, nil)
	}
	return cmp.Or(err, writeErr)
}

// checkPredecessor checks that entry continues older, which is nil before an account's first entry.
func checkPredecessor(report *Report, entry, older *kaldenv1.AuditEntry) {
	if entry != nil && (entry.SequenceNumber != older.GetSequenceNumber()+1 || entry.Balance != older.GetBalance()+entry.Amount ||
		entry.CommitTimestamp <= older.GetCommitTimestamp()) {
		report.addProblem("account %q: entry %d with amount=%d balance=%d does not continue entry %d with balance=%d",
			entry.AccountId, entry.SequenceNumber, entry.Amount, entry.Balance, older.GetSequenceNumber(), older.GetBalance())
	}
}
