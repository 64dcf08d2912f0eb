package recovery

import (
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

// ErasureFlag names the flag of the command that sets Command.AreDisksErased.
const ErasureFlag = "disks-erased"

// checkLostOracle applies if p forces the oracle with a possible loss. A gateway that runs on without taking part could keep
// the lost oracle's timestamps and changes of the tails. One that starts later, or is added, could reach only the lost stores, of whose exclusion it knows nothing.
func (f *survivorForcer) checkLostOracle(p *planner) error {
	index := slices.IndexFunc(p.commands, isOracleCommand)
	if index < 0 || !isLossyCommand(p.commands[index]) {
		return nil
	}
	silent := f.listOtherSilentGateways(f.sources)
	if unnamed := slices.DeleteFunc(slices.Clone(silent), func(name string) bool { return slices.Contains(f.lostNames, name) }); len(unnamed) > 0 {
		return fmt.Errorf("%w: the oracle is lost, and the gateways %q have not answered `kalden range recover`; make them reachable, or end their processes and name them as lost too",
			ErrRefused, unnamed)
	}
	var names []string
	for _, member := range p.commands[index].Newest.Replicas {
		if p.mayReturn(member) {
			names = append(names, p.getName(member.Address))
		}
	}
	// The preview comes first, because it can show that those disks are still needed.
	if f.sources.AreDisksErased || f.sources.NeedsPreview || !p.commands[index].Newest.HasQuorum(p.mayReturn) {
		return nil
	}
	return fmt.Errorf("%w: the nodes %q hold the oracle's majority, and if they start again they can serve their old history to a gateway that misses this recovery; "+
		"erase the disks of those nodes and add --%s", ErrRefused, names, ErasureFlag)
}

// listOtherSilentGateways omits the gateway that runs the step, unless the command has found it silent.
func (r *recoveryRequest) listOtherSilentGateways(known sources) []string {
	ownName := describeGateway(r.client.gateway).Name
	return slices.DeleteFunc(known.listSilentGateways(r.surveyor.gateways, nil), func(name string) bool {
		return name == ownName && !slices.Contains(known.SilentGateways, name)
	})
}

// buildOracleRecovery returns the write that raises the limit above the timestamps of all sources, and adds the changes of
// the tails that the survivor has missed. It uses no wall clock: the survivor's ledger clock dates the timestamps.
func (r *recoveryRequest) buildOracleRecovery(lostStores []protocol.StoreID, survivorState []byte) ([]byte, error) {
	knownTimestamp, changes, err := oracle.DecodeState(survivorState)
	if err != nil {
		return nil, fmt.Errorf("the survivor of the oracle has not described its state: %w", err)
	}
	// A node that has restarted serves nothing while it waits for the oracle's lost hosts.
	r.surveyor.surveyNodes(protocol.RecoveryQuery{AbandonedStores: lostStores, Survey: &protocol.ReplicaSurvey{}})
	if err := r.loadRanges(protocol.StageForced); err != nil {
		return nil, err
	}
	journal, err := r.client.readJournal(r.sources)
	if err != nil {
		return nil, err
	}
	// Another gateway is no substitute for one without a memory: it may have been paused since before a change.
	highest, lacksGatewayMemory := journal.sealedTimestamp, len(r.sources.SilentGateways) > 0
	states := append(slices.Clip(r.sources.Gateways), describeGateway(r.client.gateway))
	for _, state := range states {
		lacksGatewayMemory = lacksGatewayMemory || state.KnownTimestamp == 0
		if knownTimestamp, highest = max(knownTimestamp, state.KnownTimestamp), max(highest, state.EstimatedTimestamp); len(state.TailChanges) > len(changes) {
			changes = state.TailChanges
		}
	}
	for _, state := range states {
		changes = extendTailChanges(changes, knownTimestamp, state.InheritedTailChanges)
	}
	if backup := r.sources.Backup; backup != nil {
		highest, changes = max(highest, backup.RecoveryPoint, backup.Release.Timestamp), extendTailChanges(changes, knownTimestamp, backup.TailChanges)
	}
	var sampleStarts []uint64
	if lacksGatewayMemory {
		// This precedes the scan of the tails, which then shows each of these attempts that a replica has locked.
		if sampleStarts, err = r.listSampleStarts(knownTimestamp, journal.uncommittedFrom); err != nil {
			return nil, err
		}
	}
	var laterKeys [][]byte
	for tailIndex := range keyspace.MaxTailCount {
		startKey, endKey := keyspace.AppendEvidenceKey(nil, byte(tailIndex), knownTimestamp+1), keyspace.AppendEvidenceKey(nil, byte(tailIndex), math.MaxUint64)
		tail, err := r.client.surveyRange(endKey, nil)
		if highest = max(highest, tail.ClosedBound); err == nil {
			err = r.client.visitTraces(startKey, endKey, 0, func(row mvcc.Trace) { laterKeys, highest = append(laterKeys, row.Key), max(highest, row.Timestamp) })
		}
		if err != nil {
			return nil, err
		}
	}
	if lacksGatewayMemory && len(r.client.ranges.listRanges(keyspace.TableEvidence)) > 0 {
		if highest, err = r.client.findHighestOutcome(max(highest, knownTimestamp)); err != nil {
			return nil, err
		}
	}
	schedule := keyspace.TailSchedule{InitialCount: r.client.gateway.Transactions.GetTailSchedule().InitialCount, Changes: changes}
	describedTimestamp := knownTimestamp // A sample of an attempt that was rolled back must not add a change before a described one.
	if count := len(changes); count > 0 {
		describedTimestamp = max(knownTimestamp, changes[count-1].MinTimestamp-1)
	}
	var increase *keyspace.TailChange
	samples := r.client.ranges.listSampleHints(slices.Concat(r.sources.SampledTransferIDs, sampleStarts), describedTimestamp, laterKeys)
	if schedule.Changes = inferTailChanges(schedule, knownTimestamp, laterKeys, samples); lacksGatewayMemory {
		var lastRowTimestamp uint64
		for _, key := range laterKeys {
			lastRowTimestamp = max(lastRowTimestamp, mvcc.GetEvidenceTimestamp(key))
		}
		change := r.client.ranges.planReturnToFirstTail(schedule, max(knownTimestamp, lastRowTimestamp))
		if change == nil {
			increase = r.client.ranges.planIncreaseToLostTail(schedule, knownTimestamp, laterKeys)
			change = increase
		}
		if change != nil {
			for _, earlier := range schedule.Changes {
				change.MinTimestamp = max(change.MinTimestamp, earlier.MinTimestamp)
			}
			schedule.Changes, highest = append(schedule.Changes, *change), max(highest, change.MinTimestamp)
		}
		if err := r.client.raiseUnusedWatermarks(schedule, knownTimestamp); err != nil {
			return nil, err
		}
		schedule.Changes = r.client.ranges.selectAllLostTails(schedule, max(highest, knownTimestamp)+1)
	}
	if count := len(schedule.Changes); count > 0 {
		highest = max(highest, schedule.Changes[count-1].MinTimestamp) // The next change must not precede it.
	}
	limit := max(highest, knownTimestamp) + uint64(r.client.gateway.Timing.Apply(oracleLead))
	// The count of increase may fit the rows by chance, and exceed the tails that have a range. It applies only to the lost oracle's timestamps.
	if tailCount := r.client.ranges.findFirstLostTail() + 1; increase != nil && increase.TailCount > tailCount {
		schedule.Changes = append(schedule.Changes, keyspace.TailChange{MinTimestamp: limit + 1, TailCount: tailCount, IsAutomatic: true})
	}
	return oracle.EncodeRecovery(limit, schedule.Changes), nil
}

// listSampleStarts returns the start timestamps of the backup's uncommitted samples, and of request rows after knownTimestamp.
// The evidence table has no copy of a refusal or cancellation before uncommittedFrom.
func (r *recoveryRequest) listSampleStarts(knownTimestamp, uncommittedFrom uint64) ([]uint64, error) {
	if len(r.client.ranges.listRanges(keyspace.TableEvidence)) == 0 {
		return nil, nil
	}
	starts := slices.DeleteFunc(slices.Clone(r.sources.SampledUncommittedStarts), func(start uint64) bool { return start < uncommittedFrom })
	err := r.client.visitTraces(keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey(), knownTimestamp+1, func(row mvcc.Trace) {
		// The replay refuses a commit up to the watermark, or in a complete request range, whose record is not in the selected tail.
		target := r.client.ranges.findRange(row.Key)
		if row.IsUncommitted && row.Timestamp >= uncommittedFrom || !row.IsUncommitted && target != nil && row.StartTimestamp > target.Recovery.GetWatermark() {
			starts = append(starts, row.StartTimestamp)
		}
	})
	return starts, err
}

// findHighestOutcome returns the highest of minTimestamp and the final timestamps that the hot ranges have or have purged, which a lost tail may lack.
func (c *rangeClient) findHighestOutcome(minTimestamp uint64) (highest uint64, err error) {
	highest = minTimestamp
	for _, table := range []keyspace.Table{keyspace.TableRequest, keyspace.TableAccount} {
		for key := table.GetStartKey(); err == nil && keyspace.GetTable(key) == table; {
			var hot mvcc.Survey
			if hot, err = c.surveyRange(key, nil); err == nil {
				highest = max(highest, hot.PurgedBound)
				err = c.visitTraces(key, hot.EndKey, highest, func(row mvcc.Trace) { highest = max(highest, row.Timestamp) })
			}
			key = hot.EndKey
		}
	}
	return highest, err
}

// raiseUnusedWatermarks spares the replay the time up to knownTimestamp in which a lost tail was not in use, and so was not closed.
func (c *rangeClient) raiseUnusedWatermarks(schedule keyspace.TailSchedule, knownTimestamp uint64) error {
	raised := knownTimestamp - knownTimestamp%protocol.WatermarkUnit
	for _, tail := range c.ranges.listRanges(keyspace.TableEvidence) {
		if watermark := tail.Recovery.GetWatermark(); len(tail.StartKey) > 1 && watermark < raised && schedule.GetMaxCount(watermark+1, raised) <= int(tail.StartKey[1]) {
			tail.Descriptor = new(*tail.Descriptor)
			tail.Recovery.Timestamp = raised
			if err := c.setStage(tail, protocol.StageMeasured); err != nil {
				return err
			}
		}
	}
	return nil
}
