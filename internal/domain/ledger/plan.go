package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// Writes is the effect of one record, besides its request row and its evidence row.
type Writes struct {
	Fingerprint Fingerprint
	Adds        []txn.Add
	// Put and Cell may be nil.
	Put  *txn.Put
	Cell *txn.CellWrite
}

// PlanRecord returns the writes that repeat a committed record of any type but a key change, when the
// log is applied in order. It omits the check of a hold's credit account, which records of earlier releases can fail.
func PlanRecord(record *evidence.Record) (Writes, error) {
	if record.Type == evidence.TypeKeyChange {
		return Writes{}, fmt.Errorf("a record of type=%s has no writes", record.Type)
	}
	writes := planWrites(record)
	writes.Adds = slices.DeleteFunc(writes.Adds, func(add txn.Add) bool { return add.Modifiers != nil && add.Modifiers.IsCheck })
	for _, add := range writes.Adds {
		if add.Modifiers != nil {
			add.Modifiers.IgnoresOrder = true
		}
	}
	return writes, nil
}

// VisitPrewrites yields the prewrite of each account and of the cell.
func (w *Writes) VisitPrewrites(attempt *mvcc.Attempt, visit func(key, prewrite []byte)) {
	(&txn.Transaction{Adds: w.Adds, Put: w.Put, Cell: w.Cell}).VisitPrewrites(attempt, visit)
}

// planWrites does not use the record's header.
func planWrites(record *evidence.Record) Writes {
	writes := Writes{Fingerprint: computeFingerprint(record)}
	switch record.Type {
	case evidence.TypeOpening:
		writes.Put = new(NewPut(&record.Opening))
	case evidence.TypeTransfer:
		writes.Adds, writes.Cell = planTransfer(nil, nil, &record.Transfer)
	case evidence.TypeHold:
		hold := record.Hold
		writes.Adds = []txn.Add{
			{AccountID: hold.DebitAccountID, Guard: hold.Currency, Modifiers: &txn.Modifiers{HeldChange: hold.Amount}},
			{AccountID: hold.CreditAccountID, Guard: hold.Currency, Modifiers: &txn.Modifiers{IsCheck: true}},
		}
		writes.Cell = &txn.CellWrite{Timeout: time.Duration(hold.TimeoutSeconds) * time.Second}
		writes.Cell.Value = new(newHoldState(hold)).encodeValue()
	case evidence.TypeVoid, evidence.TypeExpiry:
		release, state := record.Release, holdVoided
		if record.Type == evidence.TypeExpiry {
			state = holdExpired
		}
		writes.Adds = []txn.Add{{AccountID: release.DebitAccountID, Modifiers: &txn.Modifiers{HeldChange: -release.Released}}}
		writes.Cell = planHoldChange(&release.HoldChange, state, release.DebitAccountID)
	case evidence.TypeHoldUpdate:
		update := record.HoldUpdate
		// An Add that changes nothing would be an entry of amount 0.
		if writes.Cell = planHoldChange(&update.HoldChange, holdPending, update.DebitAccountID); update.Released != 0 {
			writes.Adds = []txn.Add{{AccountID: update.DebitAccountID, Modifiers: &txn.Modifiers{HeldChange: -update.Released}}}
		}
	case evidence.TypeAccountUpdate:
		writes.Adds = []txn.Add{planUpdate(record.Update)}
	default:
	}
	return writes
}

// planTransfer uses the capacity of both buffers.
func planTransfer(buffer []txn.Add, detailsBuffer []byte, transfer *evidence.Transfer) (adds []txn.Add, cell *txn.CellWrite) {
	adds = netPostings(buffer, transfer.Postings)
	setDetails(adds, detailsBuffer, transfer)
	if transfer.Force || transfer.OriginalTime != "" {
		modifiers := &txn.Modifiers{IsForced: transfer.Force, OriginalTime: ConvertOriginalTime(transfer.OriginalTime)}
		for index := range adds {
			adds[index].Modifiers = modifiers
		}
	}
	if capture := transfer.Capture; capture != nil {
		debitAccountID := transfer.Postings[0].DebitAccountID
		debitIndex := slices.IndexFunc(adds, func(add txn.Add) bool { return add.AccountID == debitAccountID })
		adds[debitIndex].Modifiers = &txn.Modifiers{HeldChange: -capture.Released}
		return adds, planHoldChange(&capture.HoldChange, holdCaptured, debitAccountID)
	}
	if transfer.Reverses != 0 {
		return adds, planReversalCell(transfer)
	}
	return adds, nil
}

// ConvertOriginalTime maps a valid time to a positive number of seconds, and an empty one to zero. A finer unit would
// make the row of an imported account with an overdraft limit too large for the account cache.
func ConvertOriginalTime(text string) uint64 {
	const epochOffset = 1 << 34 // Each time of the years 1426 to 2514 then takes five bytes.
	if text == "" {
		return 0
	}
	parsed, _ := time.Parse(time.RFC3339, text)
	return uint64(max(parsed.Unix()+epochOffset, 1))
}

func planHoldChange(change *evidence.HoldChange, finalState holdStatus, debitAccountID string) *txn.CellWrite {
	state := HoldState{State: finalState, Captured: change.Captured, UpdatedAmount: change.UpdatedAmount}
	if change.Remaining > 0 {
		state.State, state.Remaining, state.DebitAccountID = holdPending, change.Remaining, debitAccountID
	}
	return &txn.CellWrite{
		ID:        keyspace.CellID{DueTimestamp: change.ExpireTimestamp, RecordID: change.HoldID},
		CellWrite: mvcc.CellWrite{ExpectedVersion: change.PreviousID, IsFinal: change.Remaining == 0, Value: state.encodeValue()},
	}
}

func planUpdate(update *evidence.AccountUpdate) txn.Add {
	modifiers := &txn.Modifiers{SetsStatus: update.Status != evidence.StatusUnchanged, SetsMinimum: update.OverdraftLimit != nil}
	if modifiers.SetsStatus {
		modifiers.Status = mvcc.AccountStatus(update.Status - evidence.StatusOpen)
	}
	if modifiers.SetsMinimum {
		modifiers.Minimum = -*update.OverdraftLimit
	}
	if update.BlockedAmount != nil {
		modifiers.SetsBlocked, modifiers.Blocked = true, *update.BlockedAmount
	}
	return txn.Add{AccountID: update.AccountID, Modifiers: modifiers}
}
