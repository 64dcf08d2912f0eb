package recovery

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// copyLostRequestRows gives each request range that starts empty the archive's results of mvcc.NewLostRequestRow. Only a ledger of
// storage format 1 has such rows. The evidence table lacks them, and so does a backup that began before the archive repair wrote them.
func (c *factCollector) copyLostRequestRows() error {
	if c.scope.journal.uncommittedFrom <= 1 {
		return nil
	}
	for _, target := range c.ranges.listRanges(keyspace.TableRequest) {
		if target.Recovery.Stage != protocol.StageMeasured || target.Recovery.GetWatermark() > 0 {
			continue
		}
		var lostRows []mvcc.Row
		if err := c.visitTraces(keyspace.AppendArchiveKey(nil, target.StartKey), keyspace.AppendArchiveKey(nil, target.EndKey), 0, func(row mvcc.Trace) {
			if row.IsUncommitted && mvcc.IsLostRequest(mvcc.Digest(row.Key[1:]), row.Timestamp) {
				if lost := mvcc.NewLostRequestRow(keyindex.GetPrefix(row.Key)); bytes.Equal(lost.Key, row.Key) {
					lostRows = append(lostRows, lost)
				}
			}
		}); err != nil {
			return err
		}
		for _, lost := range lostRows {
			request, err := mvcc.DecodeRequest(lost.Value)
			if err != nil {
				return err
			}
			target.steps = mvcc.AppendRequestStep(target.steps, lost.Key, &request)
			if err := c.flushSteps(maxStepBytes, target); err != nil {
				return err
			}
		}
	}
	return c.flushSteps(0, c.ranges...)
}
