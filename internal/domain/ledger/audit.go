package ledger

import (
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

// NewAuditAccount converts a row of txn.Client.ScanAccounts.
func NewAuditAccount(row *txn.Account) *kaldenv1.AuditAccount {
	account := convertAccount(row, 0)
	return &kaldenv1.AuditAccount{
		Id: account.Id, Currency: account.Currency, AllowNegative: account.AllowNegative, OverdraftLimit: account.OverdraftLimit, Status: account.Status,
		Balance: account.Balance, Held: account.Held, BlockedAmount: account.BlockedAmount, OpenTimestamp: row.OpenTimestamp, EntryCount: row.EntryCount,
	}
}

// NewAuditEntries converts the rows of txn.Client.ScanEntries.
func NewAuditEntries(rows []txn.AccountEntry) ([]*kaldenv1.AuditEntry, error) {
	var decoder detailsDecoder
	entries, details := newMessages[kaldenv1.AuditEntry](len(rows)), make([]kaldenv1.Entry, len(rows))
	for index, entry := range entries {
		row := &rows[index]
		entry.AccountId, entry.SequenceNumber, entry.TransferId = row.AccountID, row.SequenceNumber, row.StartTimestamp
		if entry.CommitTimestamp, entry.Amount, entry.Balance = row.CommitTimestamp, row.Amount, row.Balance; len(row.Details) == 0 {
			continue
		}
		entry.Details = &details[index]
		if err := decoder.decodeDetails(entry.Details, row.AccountID, row.Details); err != nil {
			return nil, fmt.Errorf("account %q: decode details=%x of transfer_id=%d: %w", row.AccountID, row.Details, row.StartTimestamp, err)
		}
	}
	return entries, nil
}

// NewAuditCell converts a row of txn.Client.ScanCells.
func NewAuditCell(row *txn.CellRow) (*kaldenv1.AuditCell, error) {
	cell := &kaldenv1.AuditCell{RecordId: row.ID.RecordID, ExpireTimestamp: row.ID.DueTimestamp, TransferId: row.StartTimestamp, CommitTimestamp: row.CommitTimestamp}
	if isReversalCell(row.ID) {
		remaining, err := evidence.ParseAmounts(row.Value)
		cell.ExpireTimestamp, cell.ReversalIndex, cell.RemainingAmounts = 0, row.ID.DueTimestamp, remaining
		return cell, err
	}
	hold, err := decodeHold(row)
	if err != nil {
		return nil, err
	}
	cell.State, cell.RemainingAmount, cell.CapturedAmount, cell.DebitAccountId = hold.State, hold.Remaining, hold.Captured, hold.DebitAccountID
	cell.UpdatedAmount = hold.UpdatedAmount
	return cell, nil
}
