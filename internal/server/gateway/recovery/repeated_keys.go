package recovery

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// The log of a ledger that has lost archived requests can have several outcomes of one key (docs/operations/archive-repair.md).
// The key has one row, so a verification must not expect the others.

// repeatedKeyFilter keeps a replay from replacing a request row by another outcome of its key, if the evidence table has both.
type repeatedKeyFilter struct {
	// storedStarts has the start timestamps of the request rows that the replay has found, and deferred the other outcomes of their keys.
	storedStarts map[mvcc.Digest]uint64
	deferred     []*mvcc.UncommittedRequest
}

func newRepeatedKeyFilter(attempts map[uint64]*decision.Attempt) *repeatedKeyFilter {
	filter := &repeatedKeyFilter{storedStarts: map[mvcc.Digest]uint64{}}
	for start, attempt := range attempts {
		if attempt.HasOwnRow() {
			filter.storedStarts[attempt.Digest] = max(filter.storedStarts[attempt.Digest], start)
		}
	}
	return filter
}

// deferOutcome reports whether the key of request has the row of another attempt. A nil filter defers nothing.
func (f *repeatedKeyFilter) deferOutcome(request *mvcc.UncommittedRequest) bool {
	if f == nil {
		return false
	}
	start, isStored := f.storedStarts[request.Digest]
	if !isStored || start == request.StartTimestamp {
		return false
	}
	copied := *request
	copied.Fingerprint, copied.Reason = bytes.Clone(request.Fingerprint), bytes.Clone(request.Reason)
	f.deferred = append(f.deferred, &copied)
	return true
}

// listReplacingOutcomes returns the deferred outcomes whose key has the row of one of unmatched, which have no outcome in the evidence table.
func (f *repeatedKeyFilter) listReplacingOutcomes(unmatched map[uint64]*decision.Attempt) []*mvcc.UncommittedRequest {
	return slices.DeleteFunc(f.deferred, func(request *mvcc.UncommittedRequest) bool { return unmatched[f.storedStarts[request.Digest]] == nil })
}

// sumSupersededRows returns the sum of hashComparedRow over the outcomes whose key has the row of another in target.
// It adds the steps that give a key its first commit in place of a refusal or cancellation, after which a client could pay again.
// It considers only those that precede the stored head of the log, so that the recovery cannot have caused one.
func (a *planApplier) sumSupersededRows(target *incompleteRange) (sum uint64, _ error) {
	sealedTimestamp, isReplaced := a.scope.journal.stored.Head.Timestamp, map[string]bool{}
	err := a.scanInterval(a.scope.interval, func(rows []mvcc.AttemptRow) error {
		var outcomes []mvcc.Trace
		rowsByStart := map[uint64]mvcc.AttemptRow{}
		for _, row := range rows {
			rowsByStart[row.StartTimestamp] = row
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
				stored := pages[index].Traces
				if len(stored) != 1 || stored[0].StartTimestamp == outcome.StartTimestamp || stored[0].Timestamp > sealedTimestamp {
					continue
				}
				if sum += a.hashComparedRow(target, outcome); stored[0].IsUncommitted && !outcome.IsUncommitted && !isReplaced[string(outcome.Key)] {
					request, _, err := deriveRequest(rowsByStart[outcome.StartTimestamp])
					if err != nil {
						return err
					}
					target.steps, isReplaced[string(outcome.Key)] = mvcc.AppendRequestStep(target.steps, target.convertHotKey(outcome.Key), &request.Request), true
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
