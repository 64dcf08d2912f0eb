package recovery

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The log of a ledger that has lost archived requests can have several outcomes of one key (docs/operations/archive-repair.md).
// The key has one row. The replay leaves an arbitrary outcome in it, so the verification stores the one that the cluster had.

// outcomeRule chooses among the outcomes of a key as the cluster has.
type outcomeRule struct {
	// isRestored means that a restore has written the rows of all repeated keys.
	isRestored bool
}

// prefersOutcome reports whether the key has candidate rather than other. A restore keeps the first commit, or else the first outcome.
// In the cluster that has repeated a key, each outcome has replaced the lost row of the previous one.
func (r outcomeRule) prefersOutcome(candidate, other mvcc.Trace) bool {
	switch {
	case !r.isRestored:
		return candidate.Timestamp > other.Timestamp
	case candidate.IsUncommitted != other.IsUncommitted:
		return other.IsUncommitted
	default:
		return candidate.Timestamp < other.Timestamp
	}
}

// readOutcomeRule disregards a restore that an archive repair has followed. Its release has refused repeated keys, so they are newer.
func (a *planApplier) readOutcomeRule() (rule outcomeRule, err error) {
	if a.scope.journal.stored.Head.IsRestored {
		err = a.completeCall(func(time.Duration) error {
			hasRepair, err := archiverepair.HasRepairBegun(a.task, a.transactions, a.gateway.Timing)
			rule.isRestored = !hasRepair
			return err
		})
	}
	return rule, err
}

// settleRepeatedKeys returns the sum of hashComparedRow over the outcomes whose key has the row of another in target, and adds the steps
// that replace such a row by the preferred outcome. It considers only those that precede the stored head of the log, so that the recovery cannot have caused one.
func (a *planApplier) settleRepeatedKeys(target *incompleteRange) (sum uint64, _ error) {
	rule, err := a.readOutcomeRule()
	if err != nil {
		return 0, err
	}
	var digests []mvcc.Digest
	sealedTimestamp, preferred := a.scope.journal.stored.Head.Timestamp, map[mvcc.Digest]mvcc.Trace{}
	err = a.scanInterval(a.scope.interval, func(rows []mvcc.AttemptRow) error {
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
				if !hasOtherSealedOutcome(stored, outcome, sealedTimestamp) {
					continue
				}
				sum += a.hashComparedRow(target, outcome)
				request, _, err := deriveRequest(rowsByStart[outcome.StartTimestamp])
				if err != nil {
					return err
				}
				if _, isKnown := preferred[request.Digest]; !isKnown {
					preferred[request.Digest], digests = stored[0], append(digests, request.Digest)
				}
				if rule.prefersOutcome(outcome, preferred[request.Digest]) {
					preferred[request.Digest] = outcome
					target.addRequestStep(request)
				}
			}
		}
		return nil
	})
	if err == nil && rule.isRestored && target.isInTable(keyspace.TableRequest) && target.Recovery.GetWatermark() == 0 {
		err = a.copyArchivedRequests(target, digests)
	}
	return sum, err
}

// hasOtherSealedOutcome reports whether stored, the traces of the key of outcome, is the row of another outcome up to sealedTimestamp.
func hasOtherSealedOutcome(stored []mvcc.Trace, outcome mvcc.Trace, sealedTimestamp uint64) bool {
	return len(stored) == 1 && stored[0].StartTimestamp != outcome.StartTimestamp && stored[0].Timestamp <= sealedTimestamp
}

// addOrDeferStep leaves request to addDeferredSteps if its step could replace a row that settleRepeatedKeys has chosen.
// The release of an earlier command can complete such a range at any time, also before the next verification.
func (r *incompleteRange) addOrDeferStep(request *mvcc.UncommittedRequest, journal *journalView) {
	if !isUnfinished(r) && request.Timestamp <= journal.stored.Head.Timestamp {
		r.deferredRequests = append(r.deferredRequests, request)
	} else {
		r.appendRequestStep(request)
	}
}

// addDeferredSteps omits the outcomes whose key has the row of another, so that only settleRepeatedKeys replaces that. It flushes the steps beyond maxStepBytes.
func (c *rangeClient) addDeferredSteps(journal *journalView) error {
	for _, target := range c.ranges {
		for batch := range slices.Chunk(target.deferredRequests, supplyBatchSize) {
			outcomes := make([]mvcc.Trace, len(batch))
			for index, request := range batch {
				outcomes[index] = mvcc.Trace{Key: keyspace.AppendRequestKey(nil, request.Digest), StartTimestamp: request.StartTimestamp}
			}
			pages, err := c.readRequestTraces(target, outcomes)
			if err != nil {
				return err
			}
			for index, request := range batch {
				if !hasOtherSealedOutcome(pages[index].Traces, outcomes[index], journal.stored.Head.Timestamp) {
					target.appendRequestStep(request)
				}
			}
			if err := c.flushSteps(maxStepBytes, target); err != nil {
				return err
			}
		}
		target.deferredRequests = nil
	}
	return c.flushSteps(maxStepBytes, c.ranges...)
}

// copyArchivedRequests adds the steps that give target the rows of digests that the archive has kept. The history of a snapshot can have left any outcome there.
func (a *planApplier) copyArchivedRequests(target *incompleteRange, digests []mvcc.Digest) error {
	for _, digest := range digests {
		archived, err := a.readArchivedRequest(digest)
		if err != nil {
			return err
		}
		if cold := a.ranges.findRange(keyspace.AppendRequestKey(keyspace.GetArchiveStartKey(), digest)); archived.State.IsFinal() && (cold == nil || !cold.mayLackRequest(&archived)) {
			target.addRequestStep(&mvcc.UncommittedRequest{Digest: digest, Request: archived})
		}
	}
	return nil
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
