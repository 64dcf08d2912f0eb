package archiverepair

import (
	"errors"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A range recovery can set the head back. It then lacks the distrusted stores, and the flag that precedes the restored rows.

// GetHeadKey returns the key of the repair's head.
func GetHeadKey() []byte { return keyspace.AppendJournalKey(nil, txn.ArchiveRepairJournalID) }

// DistrustHead stores that the key indexes may lack keys, unless the head is complete. transactions may reach an incomplete range.
func DistrustHead(task *eventloop.Task, transactions *txn.Client, timing protocol.Timing) (isComplete bool, _ error) {
	for r := (&repairer{Options: Options{Loop: transactions.GetLoop(), Timing: timing, Transactions: transactions}, task: task}); ; {
		current, err := r.readHead()
		if err != nil || current.IsComplete || current.MayIndexesLackKeys {
			return current.IsComplete, err
		}
		current.MayIndexesLackKeys, current.IsPrecautionary = true, false
		if err := r.writeHead(current); !errors.Is(err, txn.ErrJournalConflict) {
			return false, err
		}
	}
}

// forgetHead drops the state that a lost head has implied, and continues the steps if they have ended.
func (r *repairer) forgetHead(task *eventloop.Task) {
	if r.isUnaffected && !r.hasEnded {
		return
	}
	r.setState(txn.ArchiveUnknown)
	r.savedState = txn.ArchiveUnknown
	if task.RunBlocking(func() { r.SaveState(txn.ArchiveUnknown) }); r.hasEnded {
		r.hasEnded = false
		eventloop.Spawn(r.Loop, func(task *eventloop.Task) {
			r.task = task
			r.runSteps()
		})
	}
}
