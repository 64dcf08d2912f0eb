package sealer

import (
	"errors"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// SealThrough extends the stored log up to bound through transactions, which may reach a journal range that no
// other client can. Records are sealed in commit order, so an old head grows into every tree that the range has lost.
func (s *Sealer) SealThrough(task *eventloop.Task, transactions *txn.Client, bound uint64) error {
	other := &Sealer{options: s.options, sealerID: s.sealerID, head: &Head{}}
	other.options.Transactions = transactions
	for {
		head, err := other.ReadHead(task, s.getDeadline())
		if err != nil || head.Timestamp >= bound {
			return err
		}
		if head.version == 0 {
			err = other.openLog(task)
		} else {
			scan := roundScan{sealer: other, nextTimestamp: head.RescanTimestamp, maxTimestamp: bound, sealedTimestamp: head.Timestamp, endTime: s.getScanEndTime()}
			var result scanResult
			if result, err = scan.scanTails(task); err == nil {
				_, err = other.appendLeaves(task, head, result)
			}
		}
		if err != nil && !errors.Is(err, txn.ErrJournalConflict) {
			return err
		}
	}
}
