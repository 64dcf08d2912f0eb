package recovery

import (
	"encoding/json"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The log of a ledger that has lost archived requests can have several outcomes of one key (docs/operations/archive-repair.md).
// The key has one row, so a verification must not expect the others.

// sumSupersededRows returns the sum of hashComparedRow over the outcomes whose key has the row of another in target.
// It considers only those that precede the stored head of the log, so that the recovery cannot have caused one.
func (a *planApplier) sumSupersededRows(target *incompleteRange) (sum uint64, _ error) {
	sealedTimestamp := a.scope.journal.stored.Head.Timestamp
	err := a.scanInterval(a.scope.interval, func(rows []mvcc.AttemptRow) error {
		var outcomes []mvcc.Trace
		for _, row := range rows {
			if err := visitImpliedRows(row, func(implied mvcc.Trace) {
				if keyspace.GetTable(implied.Key) == keyspace.TableRequest && implied.Timestamp <= sealedTimestamp && target.ContainsKey(target.convertHotKey(implied.Key)) {
					outcomes = append(outcomes, implied)
				}
			}); err != nil {
				return err
			}
		}
		for batch := range slices.Chunk(outcomes, supplyBatchSize) {
			pages, err := a.readRequestTraces(target, batch)
			if err != nil {
				return err
			}
			for index, outcome := range batch {
				if stored := pages[index].Traces; len(stored) == 1 && stored[0].StartTimestamp != outcome.StartTimestamp && stored[0].Timestamp <= sealedTimestamp {
					sum += a.hashComparedRow(target, outcome)
				}
			}
		}
		return nil
	})
	return sum, err
}

// convertHotKey returns the key that a row would have in a range of this kind.
func (r *incompleteRange) convertHotKey(key []byte) []byte {
	if keyspace.IsArchiveKey(r.StartKey) {
		return keyspace.AppendArchiveKey(nil, key)
	}
	return key
}

// readRequestTraces returns the row that target has for the key of each outcome.
func (c *rangeClient) readRequestTraces(target *incompleteRange, outcomes []mvcc.Trace) ([]mvcc.TracePage, error) {
	var reads [][]byte
	for _, outcome := range outcomes {
		key := target.convertHotKey(outcome.Key)
		reads = append(reads, mvcc.AppendScanTraces(nil, key, getNextKey(key), mvcc.TracesInPeriods, 0))
	}
	payloads, err := c.executeOperations(protocol.KindRead, reads)
	pages := make([]mvcc.TracePage, len(payloads))
	for index := 0; index < len(payloads) && err == nil; index++ {
		err = json.Unmarshal(payloads[index], &pages[index])
	}
	return pages, err
}
