package recovery

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// rollbackJournalID is the journal whose head has the pending rollbacks: the start timestamps of the attempts that may have lost
// only some of their locks. A commit of such an attempt cannot be completed. The journal has no items.
const rollbackJournalID = 33

// rollbackBatchSize bounds the attempts that one step adds to that head.
const rollbackBatchSize = 256

func (c *rangeClient) readPendingRollbacks(deadline time.Duration) (startTimestamps []uint64, version uint64, err error) {
	head, err := eventloop.Await(c.task, func(done func(txn.JournalHead, error)) {
		c.transactions.ReadJournalHead(rollbackJournalID, deadline, done)
	})
	if err == nil && len(head.Value) > 0 {
		err = json.Unmarshal(head.Value, &startTimestamps)
	}
	return startTimestamps, head.Version, err
}

func (c *rangeClient) listPendingRollbacks() (startTimestamps []uint64, err error) {
	err = c.completeCall(func(deadline time.Duration) (err error) {
		startTimestamps, _, err = c.readPendingRollbacks(deadline)
		return err
	})
	return startTimestamps, err
}

// setRollbacksPending adds startTimestamps to the pending rollbacks if isPending is set, and otherwise deletes them.
func (c *rangeClient) setRollbacksPending(startTimestamps []uint64, isPending bool) error {
	return c.completeCall(func(deadline time.Duration) error {
		pending, version, err := c.readPendingRollbacks(deadline)
		if err != nil {
			return err
		}
		if pending = slices.DeleteFunc(pending, func(start uint64) bool { return slices.Contains(startTimestamps, start) }); isPending {
			pending = append(pending, startTimestamps...)
		}
		_, err = eventloop.Await(c.task, func(done func(txn.JournalHead, error)) {
			c.transactions.AppendJournal(txn.JournalAppend{JournalID: rollbackJournalID, ExpectedVersion: version, HeadValue: protocol.EncodeJSON(pending)}, deadline, done)
		})
		return err
	})
}
