package archiverepair

import (
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A range recovery can set the head back. It then lacks the distrusted stores, and the flag that precedes the restored rows.

// GetHeadKey returns the key of the repair's head.
func GetHeadKey() []byte { return keyspace.AppendJournalKey(nil, txn.ArchiveRepairJournalID) }

// ReadRequiredCoverage returns the coverage of request keys below which the survivor of a cold range may lack restored rows of any age.
// It is zero before the last stage of a repair, which RestartRepair then repeats. transactions may reach an incomplete range.
func ReadRequiredCoverage(task *eventloop.Task, transactions *txn.Client, timing protocol.Timing) (periodID uint64, _ error) {
	current, err := readStoredHead(task, transactions, timing)
	return current.RequiredCoverage, err
}

// HasRepairBegun is false for a cluster that b2df62df or a later release has created or restored. transactions may reach an incomplete range.
func HasRepairBegun(task *eventloop.Task, transactions *txn.Client, timing protocol.Timing) (bool, error) {
	current, err := readStoredHead(task, transactions, timing)
	return current.Timestamp != 0, err
}

func readStoredHead(task *eventloop.Task, transactions *txn.Client, timing protocol.Timing) (head, error) {
	return (&repairer{Options: Options{Loop: transactions.GetLoop(), Timing: timing, Transactions: transactions}, task: task}).readHead()
}

// checkRecoveredHead applies if the stored head may precede one from which this gateway has derived its state. It then stores that the
// key indexes may lack keys, drops that state, and continues the steps if they have ended. transactions may reach an incomplete range.
func (r *repairer) checkRecoveredHead(task *eventloop.Task, transactions *txn.Client) error {
	// No head has shown a sign of damage.
	if r.savedState == txn.ArchiveUnknown || txn.ArchiveComplete < r.savedState && r.savedState <= txn.ArchiveUnderReview {
		return nil
	}
	recovering := &repairer{Options: r.Options, task: task}
	recovering.Transactions = transactions
	current, err := recovering.readHead()
	if err != nil || current.IsComplete || r.appliedVersion != 0 && current.version >= r.appliedVersion {
		return err
	}
	if !current.MayIndexesLackKeys {
		current.recordLostKey()
		if err := recovering.writeHead(current); err != nil {
			return err
		}
	}
	r.setState(txn.ArchiveUnknown)
	r.Transactions.SetRequiredCoverage(0)
	r.savedState = txn.ArchiveUnknown
	if task.RunBlocking(func() { r.SaveState(txn.ArchiveUnknown) }); r.hasEnded {
		r.hasEnded = false
		eventloop.Spawn(r.Loop, func(task *eventloop.Task) {
			r.task = task
			r.runSteps()
		})
	}
	return nil
}
