package ledger

import (
	"fmt"
	"math"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// Each reversal of a transfer creates a final cell, whose value is evidence.Reversal.Remaining. These invariants hold:
//
//  1. The cells of a transfer have the indexes from 0 on without a gap, because a draft takes the index after a cell that it has read.
//  2. At most one reversal commits per index, because its prewrite requires the cell to be absent. Each one therefore
//     subtracts from what all earlier ones have left.
//  3. No cell follows one with an empty value.

// getReversalCellID puts index in place of a hold's deadline.
func getReversalCellID(transferID, index uint64) keyspace.CellID {
	return keyspace.CellID{DueTimestamp: index, RecordID: transferID}
}

// isReversalCell relies on the deadline of a hold being above its ID.
func isReversalCell(id keyspace.CellID) bool { return id.DueTimestamp < id.RecordID }

func planReversalCell(transfer *evidence.Transfer) *txn.CellWrite {
	reversal := transfer.GetReversal()
	return &txn.CellWrite{
		ID:        getReversalCellID(transfer.Reverses, reversal.Index),
		CellWrite: mvcc.CellWrite{IsFinal: true, Value: reversal.Remaining.AppendEncoding(nil)},
	}
}

// reversalState is the result of all reversals of a transfer.
type reversalState struct {
	// lastID is the transfer ID of the newest reversal, or 0.
	count, lastID uint64
	// remaining has what may still be reversed of each posting.
	remaining evidence.Amounts
	// absenceBound is that of the cell with index count, unless nothing remains.
	absenceBound uint64
}

// applyCell makes row the newest reversal.
func (s *reversalState) applyCell(row *txn.CellRow) error {
	remaining, err := evidence.ParseAmounts(row.Value)
	if err != nil || remaining != nil && len(remaining) != len(s.remaining) {
		return fmt.Errorf("reversal %d of transfer_id=%d has value=%x, expected %d amounts", row.ID.DueTimestamp, row.ID.RecordID, row.Value, len(s.remaining))
	}
	clear(s.remaining)
	copy(s.remaining, remaining)
	s.count, s.lastID = row.ID.DueTimestamp+1, row.StartTimestamp
	return nil
}

// readReversals finds the newest cell by an exponential and then a binary search. It ends with a present and an absent cell
// of consecutive indexes, so the result was current at some time between those two reads.
func readReversals(client *txn.Client, original *evidence.Record, deadline time.Duration, done func(reversalState, error)) {
	state := reversalState{remaining: make(evidence.Amounts, len(original.Transfer.Postings))}
	for index, posting := range original.Transfer.Postings {
		state.remaining[index] = posting.Amount
	}
	absentIndex := uint64(math.MaxUint64)
	var readNextCell func()
	readNextCell = func() {
		index := state.count + min(max(state.count, 1)-1, (absentIndex-state.count)/2)
		client.ReadCell(getReversalCellID(original.TransferID, index), deadline, func(row txn.CellRow, err error) {
			if err == nil && row.IsFinal {
				err = state.applyCell(&row)
			} else {
				absentIndex, state.absenceBound = index, row.AbsenceBound
			}
			if err != nil || state.count == absentIndex || state.remaining.IsZero() {
				done(state, err)
			} else {
				readNextCell()
			}
		})
	}
	readNextCell()
}
