package recovery

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
)

// oracleLead exceeds the oracle's window and the age of the sealer's latest bound.
const oracleLead = 5 * time.Second

func isOracleCommand(command protocol.ForceCommand) bool {
	return keyspace.GetTable(command.Newest.StartKey) == keyspace.TableOracle
}

// requireAllGateways precedes the force of the oracle. A gateway that runs on without taking part could keep the lost
// oracle's timestamps and changes of the tails.
func (s *step) requireAllGateways(lostNames []string) error {
	ownName := s.describeGateway().Name
	silent := slices.DeleteFunc(s.listSilentGateways(nil), func(name string) bool {
		return name == ownName && !slices.Contains(s.sources.SilentGateways, name) || slices.Contains(lostNames, name)
	})
	if len(silent) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the oracle is lost, and the gateways %q have not answered `kalden range recover`; make them reachable, or end their processes and name them as lost too",
		ErrRefused, silent)
}

// buildOracleRecovery returns the write that raises the limit above the timestamps of all sources, and adds the changes of
// the tails that the survivor has missed. It uses no wall clock: the survivor's ledger clock dates the timestamps.
func (s *step) buildOracleRecovery(lostStores []protocol.StoreID, survivorState []byte) ([]byte, error) {
	knownTimestamp, changes, err := oracle.DecodeState(survivorState)
	if err != nil {
		return nil, fmt.Errorf("the survivor of the oracle has not described its state: %w", err)
	}
	// A node that has restarted serves nothing while it waits for the oracle's lost hosts.
	s.surveyNodes(protocol.RecoveryQuery{AbandonedStores: lostStores, Survey: &protocol.ReplicaSurvey{}})
	if err := s.loadRanges(protocol.StageForced); err != nil {
		return nil, err
	}
	if err := s.readJournal(); err != nil {
		return nil, err
	}
	// Another gateway is no substitute for one without a memory: it may have been paused since before a change.
	highest, lacksGatewayMemory := s.journal.sealedTimestamp, len(s.sources.SilentGateways) > 0
	states := append(slices.Clip(s.sources.Gateways), s.describeGateway())
	for _, state := range states {
		lacksGatewayMemory = lacksGatewayMemory || state.KnownTimestamp == 0
		if knownTimestamp, highest = max(knownTimestamp, state.KnownTimestamp), max(highest, state.EstimatedTimestamp); len(state.TailChanges) > len(changes) {
			changes = state.TailChanges
		}
	}
	for _, state := range states {
		changes = extendTailChanges(changes, knownTimestamp, state.InheritedTailChanges)
	}
	if backup := s.sources.Backup; backup != nil {
		highest, changes = max(highest, backup.RecoveryPoint, backup.Release.Timestamp), extendTailChanges(changes, knownTimestamp, backup.TailChanges)
	}
	var laterKeys [][]byte
	for tailIndex := range keyspace.MaxTailCount {
		startKey, endKey := keyspace.AppendEvidenceKey(nil, byte(tailIndex), knownTimestamp+1), keyspace.AppendEvidenceKey(nil, byte(tailIndex), math.MaxUint64)
		tail, err := s.surveyRange(endKey, nil)
		if highest = max(highest, tail.ClosedBound); err == nil {
			err = s.visitTraces(startKey, endKey, 0, func(row mvcc.Trace) { laterKeys, highest = append(laterKeys, row.Key), max(highest, row.Timestamp) })
		}
		if err != nil {
			return nil, err
		}
	}
	if lacksGatewayMemory && len(s.listRanges(keyspace.TableEvidence)) > 0 {
		if highest, err = s.findHighestOutcome(max(highest, knownTimestamp)); err != nil {
			return nil, err
		}
	}
	schedule := keyspace.TailSchedule{InitialCount: s.Transactions.GetTailSchedule().InitialCount, Changes: changes}
	if schedule.Changes = inferTailChanges(schedule, laterKeys); lacksGatewayMemory {
		var lastRowTimestamp uint64
		for _, key := range laterKeys {
			lastRowTimestamp = max(lastRowTimestamp, mvcc.GetEvidenceTimestamp(key))
		}
		change := s.planReturnToFirstTail(schedule, max(knownTimestamp, lastRowTimestamp))
		if change == nil {
			change = s.planIncreaseToLostTail(schedule, knownTimestamp, laterKeys)
		}
		if change != nil {
			for _, earlier := range schedule.Changes {
				change.MinTimestamp = max(change.MinTimestamp, earlier.MinTimestamp)
			}
			schedule.Changes, highest = append(schedule.Changes, *change), max(highest, change.MinTimestamp)
		}
		if err := s.raiseUnusedWatermarks(schedule, knownTimestamp); err != nil {
			return nil, err
		}
		schedule.Changes = s.selectAllLostTails(schedule, max(highest, knownTimestamp)+1)
	}
	if count := len(schedule.Changes); count > 0 {
		highest = max(highest, schedule.Changes[count-1].MinTimestamp) // The next change must not precede it.
	}
	limit := max(highest, knownTimestamp) + uint64(s.Timing.Apply(oracleLead))
	return oracle.EncodeRecovery(limit, schedule.Changes), nil
}

// extendTailChanges returns stored if that continues changes, which has every one up to knownTimestamp, and otherwise changes.
// A stored list can be of a history that an earlier recovery has replaced.
func extendTailChanges(changes []keyspace.TailChange, knownTimestamp uint64, stored []keyspace.TailChange) []keyspace.TailChange {
	if count := len(changes); len(stored) > count && slices.Equal(stored[:count], changes) && stored[count].MinTimestamp > knownTimestamp {
		return stored
	}
	return changes
}

// findHighestOutcome returns the highest of minTimestamp and the final timestamps that the hot ranges have or have purged, which a lost tail may lack.
func (s *step) findHighestOutcome(minTimestamp uint64) (highest uint64, err error) {
	highest = minTimestamp
	for _, table := range []keyspace.Table{keyspace.TableRequest, keyspace.TableAccount} {
		for key := table.GetStartKey(); err == nil && keyspace.GetTable(key) == table; {
			var hot mvcc.Survey
			if hot, err = s.surveyRange(key, nil); err == nil {
				highest = max(highest, hot.PurgedBound)
				err = s.visitTraces(key, hot.EndKey, highest, func(row mvcc.Trace) { highest = max(highest, row.Timestamp) })
			}
			key = hot.EndKey
		}
	}
	return highest, err
}

// raiseUnusedWatermarks spares the replay the time up to knownTimestamp in which a lost tail was not in use, and so was not closed.
func (s *step) raiseUnusedWatermarks(schedule keyspace.TailSchedule, knownTimestamp uint64) error {
	raised := knownTimestamp - knownTimestamp%protocol.WatermarkUnit
	for _, tail := range s.listRanges(keyspace.TableEvidence) {
		if watermark := tail.Recovery.GetWatermark(); len(tail.StartKey) > 1 && watermark < raised && schedule.GetMaxCount(watermark+1, raised) <= int(tail.StartKey[1]) {
			tail.Descriptor = new(*tail.Descriptor)
			tail.Recovery.Timestamp = raised
			if err := s.setStage(tail, protocol.StageMeasured); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectAllLostTails returns the changes of schedule, and further ones that select every lost tail for the single timestamp unissued.
// The survivor may have missed all changes that used such a tail, and the replay checks only those that the changes select.
func (s *step) selectAllLostTails(schedule keyspace.TailSchedule, unissued uint64) []keyspace.TailChange {
	tailCount := 0
	for index := range keyspace.MaxTailCount {
		if tail := s.findTail(index); tail != nil && (index == 0 || tail != s.findTail(index-1)) && schedule.GetMaxCount(tail.Recovery.GetWatermark()+1, math.MaxUint64) <= index {
			tailCount = index + 1
		}
	}
	if tailCount == 0 {
		return schedule.Changes
	}
	for _, earlier := range schedule.Changes {
		unissued = max(unissued, earlier.MinTimestamp)
	}
	return append(slices.Clip(schedule.Changes),
		keyspace.TailChange{MinTimestamp: unissued, TailCount: tailCount, IsAutomatic: true},
		keyspace.TailChange{MinTimestamp: unissued + 1, TailCount: schedule.GetLatestCount(), IsAutomatic: true})
}

// planReturnToFirstTail returns a change to one tail, or nil. After explainedTimestamp no row shows the number of tails, so the
// survivor may have missed a decrease. The records of that time would then select a complete tail, which accepts none.
func (s *step) planReturnToFirstTail(schedule keyspace.TailSchedule, explainedTimestamp uint64) *keyspace.TailChange {
	first, hasCompleteTail := s.findTail(0), false
	for tailIndex := range schedule.GetLatestCount() {
		hasCompleteTail = hasCompleteTail || s.findTail(tailIndex) == nil
	}
	if first == nil || !hasCompleteTail {
		return nil
	}
	startKey := getHigherKey(first.StartKey, keyspace.AppendEvidenceKey(nil, 0, max(explainedTimestamp, first.Recovery.GetWatermark())+1))
	return &keyspace.TailChange{MinTimestamp: mvcc.GetEvidenceTimestamp(startKey), TailCount: 1, IsAutomatic: true}
}

// planIncreaseToLostTail returns nil unless the lowest lost tail is one that schedule does not use. The survivor may then have
// missed an increase that no row of a complete tail shows, and the recovery would look for no record. The change selects that tail
// from as early as keys, which are in order, allow.
func (s *step) planIncreaseToLostTail(schedule keyspace.TailSchedule, knownTimestamp uint64, keys [][]byte) (best *keyspace.TailChange) {
	lostIndex := 0
	for lostIndex < keyspace.MaxTailCount && s.findTail(lostIndex) == nil {
		lostIndex++
	}
	for tailCount := lostIndex + 1; lostIndex >= schedule.GetLatestCount() && tailCount <= keyspace.MaxTailCount; tailCount++ {
		change := &keyspace.TailChange{MinTimestamp: knownTimestamp + 1, TailCount: tailCount, IsAutomatic: true}
		for _, key := range slices.Backward(keys) {
			if timestamp := mvcc.GetEvidenceTimestamp(key); keyspace.GetTailIndex(timestamp, tailCount) != key[1] {
				change.MinTimestamp = timestamp + 1
				break
			}
		}
		if best == nil || change.MinTimestamp < best.MinTimestamp {
			best = change
		}
	}
	return best
}

// findTail returns the last range of a tail if that is incomplete, or nil.
func (s *step) findTail(tailIndex int) *incompleteRange {
	return s.findRange(keyspace.AppendEvidenceKey(nil, byte(tailIndex), math.MaxUint64))
}

// inferTailChanges returns the changes of schedule, and further ones such that each of keys is in the tail of its timestamp.
// For those rows any such schedule is as good as the lost one, which no process remembers.
func inferTailChanges(schedule keyspace.TailSchedule, keys [][]byte) []keyspace.TailChange {
	slices.SortFunc(keys, func(first, second []byte) int {
		return cmp.Compare(mvcc.GetEvidenceTimestamp(first), mvcc.GetEvidenceTimestamp(second))
	})
	countExplained := func(getTailCount func(timestamp uint64) int) int {
		for index, key := range keys {
			if timestamp := mvcc.GetEvidenceTimestamp(key); keyspace.GetTailIndex(timestamp, getTailCount(timestamp)) != key[1] {
				return index
			}
		}
		return len(keys)
	}
	changes := slices.Clone(schedule.Changes)
	for keys = keys[countExplained(func(timestamp uint64) int { return schedule.GetMaxCount(timestamp, timestamp) }):]; len(keys) > 0; {
		best, explainedCount := keyspace.TailChange{MinTimestamp: mvcc.GetEvidenceTimestamp(keys[0]), TailCount: keyspace.MaxTailCount}, 0
		for tailCount := 1; tailCount <= keyspace.MaxTailCount; tailCount++ {
			if count := countExplained(func(uint64) int { return tailCount }); count > explainedCount {
				best.TailCount, explainedCount = tailCount, count
			}
		}
		changes, keys = append(changes, best), keys[max(explainedCount, 1):]
	}
	return changes
}
