package simulation

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/testing/checker"
)

// ledgerState is the accounts at timestamp, and the cells.
type ledgerState struct {
	timestamp uint64
	accounts  []txn.Account
	cells     []txn.CellRow
}

func scanAll[T any](admin placement.Client, timestamp uint64, scan func(txn.Scan, time.Duration, func(txn.Page[T], error))) (items []T, err error) {
	for page := (txn.Page[T]{Next: &txn.Scan{Timestamp: timestamp}}); err == nil && page.Next != nil; items = append(items, page.Items...) {
		page, err = eventloop.Await(admin.Task, func(done func(txn.Page[T], error)) { scan(*page.Next, admin.Deadline, done) })
	}
	return items, err
}

func (r *run) scanState(timestamp uint64) (state ledgerState, err error) {
	state.timestamp = timestamp
	err = r.waitForCallback("scan accounts and cells", func(done func(error)) {
		r.runOperator(stageTimeout, func(g *Gateway, admin placement.Client) {
			var accountErr, cellErr error
			state.accounts, accountErr = scanAll(admin, timestamp, g.Transactions.ScanAccounts)
			state.cells, cellErr = scanAll(admin, timestamp, g.Transactions.ScanCells)
			done(cmp.Or(accountErr, cellErr))
		})
	})
	return state, err
}

// checkCells requires a scan to list exactly the holds and the reversed transfers of history.
func (r *run) checkCells(history *checker.History) (err error) {
	if r.failure != nil {
		return nil
	}
	var expectedIDs, actualIDs []uint64
	for _, leaf := range history.Log {
		if leaf.Type == evidence.TypeHold {
			expectedIDs = append(expectedIDs, leaf.TransferID)
		} else if leaf.Type == evidence.TypeTransfer && leaf.TargetID != 0 {
			expectedIDs = append(expectedIDs, leaf.TargetID)
		}
	}
	if r.finalState, err = r.scanState(history.Log[len(history.Log)-1].CommitTimestamp); err != nil {
		return err
	}
	for _, cell := range r.finalState.cells {
		actualIDs = append(actualIDs, cell.ID.RecordID)
	}
	slices.Sort(expectedIDs)
	if slices.Sort(actualIDs); !slices.Equal(expectedIDs, actualIDs) {
		return fmt.Errorf("a scan has the cells of record_ids=%d, expected %d", actualIDs, expectedIDs)
	}
	return nil
}

func (r *run) compareRestoredState(restored *run) error {
	if r.finalState.timestamp == 0 {
		return nil
	}
	actual, err := restored.scanState(r.finalState.timestamp)
	if err == nil && !reflect.DeepEqual(actual, r.finalState) {
		err = fmt.Errorf("the restored cluster has state=%+v, expected %+v", actual, r.finalState)
	}
	return err
}
