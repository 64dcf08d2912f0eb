package recovery

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The changes of the tails of a recovered oracle can be inferred, and can then select a complete tail for an attempt that has used a lost one.
// Each outcome follows its evidence lock, so a complete tail has the lock or the row of each outcome that belongs to it.

// findCertainTimestamp returns the highest start timestamp up to which a wrong change of the tails can hide no outcome. bound must be from the oracle.
func (c *rangeClient) findCertainTimestamp(bound uint64) (uint64, error) {
	_, windowLow := c.ranges.listWindows(bound, c.transactions.CountTails)
	if windowLow == math.MaxUint64 {
		return math.MaxUint64, nil
	}
	if isForced, err := c.isOracleForced(); err != nil || !isForced {
		return math.MaxUint64, err
	}
	return windowLow, nil
}

// mayHaveWrongTail reports whether only the oracle's changes of the tails say that no lost replica had the attempt.
func (s *outcomeSupplier) mayHaveWrongTail(startTimestamp uint64) bool {
	return startTimestamp > s.certainTimestamp && !s.lacksEvidence(startTimestamp)
}

// requireEvidenceRows refuses an outcome that mayHaveWrongTail, unless that tail has it. The root hash of the log checks a sealed commit.
func (s *outcomeSupplier) requireEvidenceRows(outcomes []outcome) error {
	var starts []uint64
	for index := range outcomes {
		next := &outcomes[index]
		if next.State == mvcc.RequestCommitted && next.Timestamp <= s.journal.sealedTimestamp || next.State != mvcc.RequestCommitted && next.Timestamp < s.journal.uncommittedFrom {
			continue
		}
		if s.mayHaveWrongTail(next.StartTimestamp) {
			starts = append(starts, next.StartTimestamp)
		}
	}
	for batch := range slices.Chunk(starts, supplyBatchSize) {
		var reads [][]byte
		for _, start := range batch {
			key := s.transactions.GetEvidenceKey(start)
			reads = append(reads, mvcc.AppendScanTraces(nil, key, getNextKey(key), mvcc.TracesInPeriods, 0))
		}
		payloads, err := s.executeOperations(protocol.KindRead, reads)
		if err != nil {
			return err
		}
		for index, start := range batch {
			var page mvcc.TracePage
			if err := json.Unmarshal(payloads[index], &page); err != nil {
				return err
			} else if len(page.Traces) == 0 {
				return fmt.Errorf("%w: this source has an outcome with start_timestamp=%d, which is not in the complete evidence range that the oracle's changes of the tails select; restore a backup",
					ErrRefused, start)
			}
		}
	}
	return nil
}

// compareTailChanges refuses an attempt that mayHaveWrongTail, and that the changes of a source put in a window.
// The source has no outcome for starts, so the absence of a row shows nothing.
func (s *outcomeSupplier) compareTailChanges(changes []keyspace.TailChange, starts []uint64) error {
	schedule := keyspace.TailSchedule{InitialCount: s.transactions.GetTailSchedule().InitialCount, Changes: changes}
	for _, start := range starts {
		if tailIndex := keyspace.GetTailIndex(start, schedule.GetMaxCount(start, start)); s.mayHaveWrongTail(start) && s.ranges.isInWindow(tailIndex, start) {
			return fmt.Errorf("%w: this source's changes of the tails put the undecided attempt with start_timestamp=%d in the lost tail_index=%d, but the oracle's select another; restore a backup",
				ErrRefused, start, tailIndex)
		}
	}
	return nil
}

// compareBackupTailChanges omits the attempts after now, which chooseInterval refuses.
func (s *outcomeSupplier) compareBackupTailChanges(backup *BackupState, now uint64) error {
	if !backup.IsAttested {
		return nil
	}
	return s.compareTailChanges(backup.TailChanges, slices.DeleteFunc(slices.Clone(backup.UndecidedTimestamps), func(start uint64) bool { return start > now }))
}

// compareInheritedTailChanges checks the unanswered commits of an earlier process of the gateway.
func (s *outcomeSupplier) compareInheritedTailChanges(unanswered []mvcc.Evidence) error {
	var starts []uint64
	changes := s.gateway.Transactions.GetInheritedTailChanges()
	for _, row := range unanswered {
		if len(changes) > 0 && row.StartTimestamp <= s.gateway.Transactions.GetInheritedTimestamp() {
			starts = append(starts, row.StartTimestamp)
		}
	}
	return s.compareTailChanges(changes, starts)
}

// needsTailCheck reports whether a wrong change of the tails could hide the evidence row of a final request row from the other checks.
func (c *factCollector) needsTailCheck(row *mvcc.Request) bool {
	if row.State == mvcc.RequestCommitted {
		return row.StartTimestamp >= c.scope.journal.stored.Head.RescanTimestamp
	}
	return row.Timestamp >= c.scope.journal.uncommittedFrom && row.StartTimestamp > c.scope.certainTimestamp
}

// isOracleForced reports whether this or an earlier recovery has continued the oracle from a survivor.
func (c *rangeClient) isOracleForced() (bool, error) {
	descriptor, err := c.describeRange(keyspace.TableOracle.GetStartKey())
	return err == nil && descriptor.Epoch >= protocol.ForcedCounterGap, err
}
