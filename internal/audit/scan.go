package audit

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// recordPageSize keeps each read of the log short for the range that serves it.
const recordPageSize = 1024

// visitFacts reads the log, the accounts and the entries of the snapshot. It adds counts, and the
// problems that one source shows by itself, to report.
func (a *auditor) visitFacts(ctx context.Context, report *Report, visit func(fact, int)) error {
	if err := a.scanLog(ctx, report, visit); err != nil {
		return fmt.Errorf("read the log at index %d: %w", report.RecordCount, err)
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
		page, err := a.Client.ListSealedRecords(ctx, &kaldenv1.ListSealedRecordsRequest{
			StartIndex: tree.Size, PageSize: uint32(min(a.checkpoint.TreeSize-tree.Size, recordPageSize)), LeavesOnly: true,
		})
		if err != nil {
			return err
		}
		if len(page.Records) == 0 {
			return fmt.Errorf("the log ends before tree_size=%d", a.checkpoint.TreeSize)
		}
		for _, record := range page.Records {
			if err := visitLeaf(record.Leaf, visit); err != nil {
				report.addProblem("record %d: %v", tree.Size, err)
			}
			tree.AppendSubtree(0, tlog.RecordHash(record.Leaf), nil)
		}
		report.RecordCount = tree.Size
		if err := a.recordPage(ctx, len(page.Records)); err != nil {
			return err
		}
	}
	if tree.ComputeRoot(nil) != a.checkpoint.RootHash {
		report.addProblem("the %d stored records do not have the root hash of the checkpoint", tree.Size)
	}
	return nil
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

// scanPages calls readPage until it returns an empty page token.
func (a *auditor) scanPages(ctx context.Context, readPage func(*kaldenv1.AuditScanRequest) (rowCount int, nextPageToken []byte, err error)) error {
	request := &kaldenv1.AuditScanRequest{Timestamp: a.checkpoint.Timestamp}
	for {
		rowCount, nextPageToken, err := readPage(request)
		if err == nil {
			err = a.recordPage(ctx, rowCount)
		}
		if err != nil || len(nextPageToken) == 0 {
			return err
		}
		request.PageToken = nextPageToken
	}
}

func (a *auditor) scanAccounts(ctx context.Context, report *Report, visit func(fact, int)) error {
	totals := map[string]*big.Int{}
	err := a.scanPages(ctx, func(request *kaldenv1.AuditScanRequest) (int, []byte, error) {
		page, err := a.Client.ScanAccounts(ctx, request)
		for _, account := range page.GetAccounts() {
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
		}
		return len(page.GetAccounts()), page.GetNextPageToken(), err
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
	var newer *kaldenv1.AuditEntry
	err := a.scanPages(ctx, func(request *kaldenv1.AuditScanRequest) (int, []byte, error) {
		page, err := a.Client.ScanEntries(ctx, request)
		for _, entry := range page.GetEntries() {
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
			newer = entry
		}
		return len(page.GetEntries()), page.GetNextPageToken(), err
	})
	checkPredecessor(report, newer, nil)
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
