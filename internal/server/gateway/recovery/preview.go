package recovery

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// replayPreview finds, before the exclusion, why the replay of a plan could stop. It changes nothing.
// Its LossReasons describe a possible loss, or a fact that only the replay could establish.
type replayPreview struct {
	*recoveryRequest
	plan     *planner
	journal  journalView
	schedule keyspace.TailSchedule
	backup   decision.BackupCoverage
	gaps     []decision.MemoryGap
	// ranges has the request and evidence ranges as the force would leave them. extents lacks those whose survivor runs an earlier release.
	ranges  rangeSet
	extents map[*incompleteRange]*protocol.ReplicaExtent

	response *kaldenv1.RecoverRangesResponse
}

// previewReplay adds LossReasons to response, and the MissingRecords that remain to be compared with the gateways and the backup.
func (r *recoveryRequest) previewReplay(p *planner, response *kaldenv1.RecoverRangesResponse) error {
	if p.backupChoiceErr != nil || !p.excludesStoreThatMayReturn() {
		return nil
	}
	stored, err := r.surveyJournal(p)
	if err != nil {
		return err
	}
	v := &replayPreview{recoveryRequest: r, plan: p, schedule: r.client.gateway.Transactions.GetTailSchedule(), response: response}
	v.journal = r.client.newJournalView(*cmp.Or(stored, new(r.client.gateway.Sealer.GetJournalState())), r.sources)
	v.backup, v.gaps = v.journal.computeBackupCoverage(r.sources.Backup), r.sources.listKnownGaps(r.surveyor.gateways)
	return runPhases(v.predictRanges, v.checkColdSurvivors, v.checkFormat1Outcomes, v.checkCoverage)
}

// surveyJournal returns the journal of its newest replica, which a restarted gateway may be unable to read, or nil if that does not describe it.
func (r *recoveryRequest) surveyJournal(p *planner) (*sealer.JournalState, error) {
	if stored, err := p.decodeSurvivingJournal(); stored != nil || err != nil {
		return stored, err
	}
	key := sealer.GetJournalKey()
	survey := r.surveyor.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{Spans: []*protocol.Descriptor{{StartKey: key, EndKey: getNextKey(key)}}}})
	replica := survey.findNewestReplica(key)
	if replica == nil {
		return nil, nil
	}
	if err := r.surveyor.fetchStates(survey, []*surveyedReplica{replica}); err != nil {
		return nil, err
	}
	return survey.decodeJournal(replica)
}

func (p *planner) excludesStoreThatMayReturn() bool {
	return slices.ContainsFunc(p.known, func(descriptor *protocol.Descriptor) bool {
		return slices.ContainsFunc(descriptor.Replicas, func(member protocol.Replica) bool { return p.mayReturn(member) && p.isAboutToBeExcluded(member.Store) })
	}) || slices.ContainsFunc(p.registered, func(node protocol.Replica) bool { return p.mayReturn(node) && p.isAboutToBeExcluded(node.Store) })
}

// listKnownGaps is factCollector.findMemoryGaps without the gaps that only the evidence table shows.
func (s *sources) listKnownGaps(registry gatewayRegistry) (gaps []decision.MemoryGap) {
	for _, name := range s.listSilentGateways(registry, nil) {
		gaps = append(gaps, decision.MemoryGap{Name: name, ProcessTimestamp: math.MaxUint64})
	}
	for _, state := range s.Gateways {
		// The highest timestamp would describe a silent gateway.
		gap := decision.MemoryGap{Name: state.Name, ProcessTimestamp: min(state.RestartTimestamp, math.MaxUint64-1)}
		if copy(gap.EvictedTimestamps[:], state.EvictedTimestamps) == 0 {
			gap.ProcessTimestamp, gap.IsUndescribed = math.MaxUint64, true
		}
		gaps = append(gaps, gap)
	}
	return append(gaps, decision.MemoryGap{ProcessTimestamp: registry.removalTimestamp})
}

// findGapEnd returns the timestamp after which all gateways remember their outcomes.
func findGapEnd(gaps []decision.MemoryGap) (timestamp uint64) {
	for index := range gaps {
		timestamp = max(timestamp, gaps[index].ProcessTimestamp, slices.Max(gaps[index].EvictedTimestamps[:]))
	}
	return timestamp
}

func (v *replayPreview) addReason(format string, arguments ...any) {
	if reason := fmt.Sprintf(format, arguments...); !slices.Contains(v.response.LossReasons, reason) {
		v.response.LossReasons = append(v.response.LossReasons, reason)
	}
}

func storesOutcomes(startKey []byte) bool {
	return keyspace.GetTable(startKey) == keyspace.TableRequest || keyspace.GetTable(startKey) == keyspace.TableEvidence
}

// predictRanges omits the empty evidence ranges, which checkEvidenceSources covers.
func (v *replayPreview) predictRanges() error {
	survivors := v.plan.listLossySurvivors(storesOutcomes)
	query := protocol.ReplicaSurvey{ExtentTimestamp: new(v.backup.CoveredStart)}
	if err := v.surveyor.repeatSurvey(v.plan.clusterSurvey, survivors, query, func(replica *surveyedReplica) bool { return replica.Extent != nil }); err != nil {
		return err
	}
	v.extents = map[*incompleteRange]*protocol.ReplicaExtent{}
	for _, survivor := range survivors {
		forced := &incompleteRange{Descriptor: new(*survivor.Descriptor)}
		forced.EndKey = v.plan.commands[slices.IndexFunc(v.plan.commands, func(command protocol.ForceCommand) bool { return command.RangeID == forced.ID })].EndKey
		forced.Recovery = protocol.RangeRecovery{Timestamp: findSnapshotTimestamp(v.journal.heads), IsWatermark: true}
		if v.ranges = append(v.ranges, forced); survivor.Extent != nil {
			v.extents[forced], forced.Recovery.Timestamp = survivor.Extent, max(forced.Recovery.Timestamp, survivor.Extent.Watermark)
		}
	}
	for _, created := range v.plan.creations {
		if keyspace.GetTable(created.StartKey) == keyspace.TableRequest {
			v.ranges = append(v.ranges, &incompleteRange{Descriptor: created})
		}
	}
	v.ranges.sortByKey()
	return nil
}

// findSnapshotTimestamp returns 0 unless the cluster was restored from a snapshot.
func findSnapshotTimestamp(heads []*sealer.Head) (timestamp uint64) {
	for _, head := range heads {
		timestamp = max(timestamp, head.Snapshot.Timestamp)
	}
	return timestamp
}

// checkColdSurvivors covers the nodes that requireNoGap cannot ask.
func (v *replayPreview) checkColdSurvivors() error {
	for _, survivor := range v.plan.listLossySurvivors(keyspace.IsArchiveKey) {
		if v.plan.runsEarlierRelease(survivor) && findSnapshotTimestamp(v.journal.heads) != 0 {
			v.addReason("%s runs an earlier release, which does not tell whether its archive lacks both a period and the history of a restore", v.plan.getName(survivor.Address))
		}
	}
	return nil
}

// checkFormat1Outcomes is factCollector.lacksFormat1Source before the force.
func (v *replayPreview) checkFormat1Outcomes() error {
	bound := v.journal.uncommittedFrom - 1
	if v.backup.RecoveryPoint >= bound || v.journal.uncommittedFrom == math.MaxUint64 && len(v.plan.creations) == 0 {
		return nil
	}
	var coldStates []mvcc.PeriodState
	for _, survivor := range v.plan.listLossySurvivors(keyspace.IsArchiveKey) {
		coldStates = append(coldStates, mvcc.DecodePeriodState(survivor.State, survivor.Descriptor))
	}
	for _, created := range v.plan.creations {
		if keyspace.IsArchiveKey(created.StartKey) {
			coldStates = append(coldStates, mvcc.DecodePeriodState(nil, created))
		}
	}
	lacksRows := findLowestTimestamp(v.ranges.listRanges(keyspace.TableRequest)) < bound
	if !lacksRows && len(coldStates) > 0 {
		all, err := v.surveyor.surveyAllReplicas(v.plan.clusterSurvey)
		if err != nil {
			return err
		}
		all.replicas = slices.DeleteFunc(all.replicas, func(replica surveyedReplica) bool {
			return keyspace.GetTable(replica.Descriptor.StartKey) != keyspace.TableRequest
		})
		hot, err := v.surveyor.findUnarchivedRange(all, func(_ *surveyedReplica, hot *mvcc.PeriodState) bool {
			return slices.ContainsFunc(coldStates, func(cold mvcc.PeriodState) bool { return cold.LacksPeriodUpTo(hot, v.journal.uncommittedFrom) })
		})
		if lacksRows = hot != nil || slices.ContainsFunc(all.replicas, func(replica surveyedReplica) bool { return all.runsEarlierRelease(&replica) }); err != nil {
			return err
		}
	}
	if lacksRows {
		v.addReason(decision.Format1LossReason)
	}
	return nil
}

// checkCoverage looks for a time whose records neither a survivor, nor the backup, nor all gateways have.
func (v *replayPreview) checkCoverage() error {
	facts := &decision.Facts{RequestWindow: decision.Window{High: math.MaxUint64}, Backup: v.backup, MemoryGaps: v.gaps}
	facts.EvidenceWindows, _ = v.ranges.listWindows(math.MaxInt64, v.schedule.GetMaxCount)
	// Without the changes of the tails, any of them can have been in use.
	if _, knownTimestamp := v.client.gateway.Oracle.GetTailChanges(); knownTimestamp == 0 {
		facts.EvidenceWindows, _ = v.ranges.listWindows(math.MaxInt64, func(uint64, uint64) int { return keyspace.MaxTailCount })
	}
	uncovered := decision.FindUntracedLoss(facts)
	if uncovered.UnverifiedTimestamp == 0 {
		return nil
	}
	facts.RequestWindow.Low = findLowestTimestamp(v.ranges.listRanges(keyspace.TableRequest))
	lossReasons := decision.FindUntracedLoss(facts).LossReasons
	for _, reason := range lossReasons {
		v.addReason("an evidence range and a request range are both lost, and %s", reason)
	}
	if err := v.findUnrecordedCommits(uncovered.UnverifiedTimestamp); err != nil && len(lossReasons) == 0 {
		v.addReason("the survivor of an evidence range may lack records, since %s, and that cannot be checked: %v", uncovered.LossReasons[0], err)
	}
	return nil
}
