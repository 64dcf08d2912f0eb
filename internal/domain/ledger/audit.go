package ledger

import (
	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/txn"
)

// NewAuditAccount converts a row of txn.Client.ScanAccounts.
func NewAuditAccount(row *txn.Account) *kaldenv1.AuditAccount {
	account := convertAccount(row, 0)
	return &kaldenv1.AuditAccount{
		Id: account.Id, Currency: account.Currency, AllowNegative: account.AllowNegative, OverdraftLimit: account.OverdraftLimit, Status: account.Status,
		Balance: account.Balance, Held: account.Held, OpenTimestamp: row.OpenTimestamp, EntryCount: row.EntryCount,
	}
}

// NewAuditCell converts a row of txn.Client.ScanCells.
func NewAuditCell(row *txn.CellRow) (*kaldenv1.AuditCell, error) {
	cell := &kaldenv1.AuditCell{RecordId: row.ID.RecordID, ExpireTimestamp: row.ID.DueTimestamp, TransferId: row.StartTimestamp, CommitTimestamp: row.CommitTimestamp}
	if row.ID == getReversalCellID(row.ID.RecordID) {
		return cell, nil
	}
	hold, err := decodeHold(row)
	if err != nil {
		return nil, err
	}
	cell.State, cell.RemainingAmount, cell.CapturedAmount, cell.DebitAccountId = hold.State, hold.Remaining, hold.Captured, hold.DebitAccountID
	return cell, nil
}
