package recovery

import (
	"cmp"
	"fmt"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// copyLostRequestRows gives each request range that starts empty the archive's refusals and cancellations of storage format 1, including
// the results of mvcc.NewLostRequestRow. The evidence table lacks them, and a backup that began before the end of the archive repair can too.
// It must precede matchEvidence, which replaces the row of a key that has got a later outcome.
func (c *factCollector) copyLostRequestRows() error {
	if c.scope.journal.uncommittedFrom <= 1 {
		return nil
	}
	for _, target := range c.ranges.listRanges(keyspace.TableRequest) {
		if target.Recovery.Stage != protocol.StageMeasured || target.Recovery.GetWatermark() > 0 {
			continue
		}
		var batch []*mvcc.UncommittedRequest
		var copyErr error
		err := c.visitTraces(keyspace.AppendArchiveKey(nil, target.StartKey), keyspace.AppendArchiveKey(nil, target.EndKey), 0, func(row mvcc.Trace) {
			if copyErr != nil || !row.IsUncommitted || row.Timestamp >= c.scope.journal.uncommittedFrom {
				return
			}
			if batch = append(batch, &mvcc.UncommittedRequest{Digest: mvcc.Digest(row.Key[1:])}); len(batch) == supplyBatchSize {
				copyErr, batch = c.copyArchivedBatch(target, batch), nil
			}
		})
		if err = cmp.Or(copyErr, err); err == nil {
			err = c.copyArchivedBatch(target, batch)
		}
		if err != nil {
			return err
		}
	}
	return c.flushSteps(0, c.ranges...)
}

// copyArchivedBatch reads the archived row of each digest in batch, and adds the steps that write them to target.
func (c *factCollector) copyArchivedBatch(target *incompleteRange, batch []*mvcc.UncommittedRequest) error {
	if err := inspectConcurrently(c.rangeClient, batch, func(worker *rangeClient, row *mvcc.UncommittedRequest) (err error) {
		if row.Request, err = worker.readArchivedRequest(row.Digest); err == nil && !row.State.IsFinal() {
			err = fmt.Errorf("%w: the cold replicas differ in the row of request_digest=%x; repeat the command", ErrRefused, row.Digest[:])
		}
		return err
	}); err != nil {
		return err
	}
	for _, row := range batch {
		target.steps = mvcc.AppendRequestStep(target.steps, keyspace.AppendRequestKey(nil, row.Digest), &row.Request)
	}
	return c.flushSteps(maxStepBytes, target)
}
