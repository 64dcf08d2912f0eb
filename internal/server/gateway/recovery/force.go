package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
)

// survivorForcer continues the lost ranges from their survivors.
type survivorForcer struct {
	*recoveryRequest
	lostNames []string
	hasForced bool
	// omitsSources is set for the plan that precedes the description of the gateways.
	omitsSources bool
	// lacksDirectory reports that placement has failed to answer during the step.
	lacksDirectory bool
	// mayNeedCreation reports that the latest survey of all replicas has shown a span without one.
	mayNeedCreation bool
	// No force that can lose entries precedes lossyStartTime.
	lossyStartTime time.Duration
	// finalPlan is the plan that found no further range to force, or nil.
	finalPlan *planner
}

func (r *recoveryRequest) planRecovery(lostNames []string) (*kaldenv1.RecoverRangesResponse, error) {
	p, err := (&survivorForcer{recoveryRequest: r, lostNames: lostNames, omitsSources: len(r.sources.Gateways)+len(r.sources.SilentGateways) == 0}).planAfterElections()
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.RecoverRangesResponse{Ranges: p.ranges, GatewayUrls: r.surveyor.gateways.urls, NodeNames: p.names}
	if p.backupChoiceErr != nil {
		response.Warnings = append(response.Warnings, p.backupChoiceErr.Error())
	}
	if limit, _, err := oracle.DecodeState(p.oracleState); err == nil && slices.ContainsFunc(p.listLossyRanges(), isEvidenceRange) {
		response.SupplyTimestamp = limit + 1
	}
	if r.sources.NeedsPreview {
		return response, r.previewReplay(p, response)
	}
	return response, nil
}

func (r *recoveryRequest) startRecovery(lostNames []string) (*kaldenv1.RecoverRangesResponse, error) {
	forcer := &survivorForcer{recoveryRequest: r, lostNames: lostNames}
	forced, err := forcer.forceSurvivors()
	if err == nil {
		err = runPhases(r.restoreRackPreference, r.measureRanges, forcer.reopenColdRangesBeforeReplay)
	}
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(r.client.ranges.convertRanges(), func(other *kaldenv1.RecoveredRange) bool { return containsRange(forced, other) })
	supplyTimestamp, err := r.findSupplyTimestamp()
	return &kaldenv1.RecoverRangesResponse{Ranges: append(forced, others...), GatewayUrls: r.surveyor.gateways.urls, SupplyTimestamp: supplyTimestamp}, err
}

// planAfterElections is planForces. Before the first force, it gives a range without a leader the time to elect one, or to report its wait.
func (f *survivorForcer) planAfterElections() (*planner, error) {
	for endTime := f.client.getDeadline(operationTimeout); ; f.client.sleepScaled(retryInterval) {
		if p, err := f.planForces(); !errors.Is(err, errLacksLeader) || f.hasForced || f.client.gateway.Loop.Now() >= endTime {
			return p, err
		}
	}
}

// planForces finds the commands for all lost ranges, and their lost stores. It changes nothing.
func (f *survivorForcer) planForces() (*planner, error) {
	p := &planner{clusterSurvey: f.surveyor.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{LacksQuorum: true}}), lostNodes: f.lostNames}
	directory, directoryErr := f.client.listDirectory()
	spans := slices.DeleteFunc(slices.Clone(directory), func(listed *protocol.Descriptor) bool { return !p.lacksQuorum(listed) })
	for _, replica := range slices.Concat(p.replicas, p.damaged) {
		if p.lacksQuorum(replica.Descriptor) || len(replica.Waits) > 0 {
			spans = append(spans, replica.Descriptor)
		}
	}
	firstSurvey := p.clusterSurvey
	if len(spans) > 0 {
		p.clusterSurvey = f.surveyor.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{Spans: spans}})
		maps.Copy(p.names, firstSurvey.names) // The nodes that have a registry may have missed this survey.
	}
	p.known = spans
	p.waiting = slices.DeleteFunc(slices.Concat(p.replicas, p.damaged), func(replica surveyedReplica) bool { return len(replica.Waits) == 0 })
	for _, replica := range p.replicas {
		p.known = append(p.known, replica.Descriptor)
	}
	slices.SortStableFunc(p.known, func(first, second *protocol.Descriptor) int { return bytes.Compare(first.StartKey, second.StartKey) })
	// A lagging survivor of placement lacks the nodes that have registered since.
	unknownNames, namelessAddresses := p.listUnknownNames(f.surveyor.gateways.urls)
	if directoryErr != nil && len(unknownNames) == len(namelessAddresses) {
		p.lostNodes, unknownNames = slices.Concat(f.lostNames, namelessAddresses), nil
	}
	// Once a recovery has started, no range may have such a node any more.
	if len(unknownNames) > 0 && len(p.names) > 0 && !f.hasForced && !slices.ContainsFunc(p.known, (*protocol.Descriptor).IsIncomplete) {
		return nil, fmt.Errorf("%w: lost_nodes has name=%.100q, which is no node of the cluster, as far as the running nodes know; a node can also be named by its address",
			ErrRefused, unknownNames[0])
	}
	if err := p.planRanges(directoryErr != nil, len(f.lostNames) > 0); err != nil {
		return nil, err
	}
	// A placement range that has just been forced has yet to learn what its survivor has missed.
	if f.lacksDirectory = f.lacksDirectory || directoryErr != nil; len(p.commands) > 0 {
		if err := cmp.Or(p.requireNoConflict(), p.requireSurveyedRanges(firstSurvey.stores, f.lacksDirectory)); err != nil {
			return nil, err
		}
	}
	if err := f.completePlan(p, directory, directoryErr != nil); err != nil {
		return nil, err
	}
	if len(p.ranges) > 0 {
		return p, nil
	}
	if p.waitErr == nil && directoryErr != nil {
		return p, fmt.Errorf("%w, as far as the running nodes know; placement is unavailable, and the nodes at %q do not answer: start those whose disks exist", errNotLost, f.surveyor.silentAddresses)
	}
	err := cmp.Or(p.waitErr, p.requireLeaders(firstSurvey.listLeaderlessRanges()))
	if err == nil && !f.hasForced {
		p.reopened, err = f.client.listColdRangesWithGaps(directory)
	}
	if err == nil && len(p.reopened) > 0 {
		err = p.planReopening()
	}
	return p, err
}

// completePlan adds the empty replicas, and has each refusal that the survey can show. The first force excludes the lost stores,
// so a later refusal could not be resolved with their disks.
func (f *survivorForcer) completePlan(p *planner, directory []*protocol.Descriptor, lacksDirectory bool) error {
	if len(p.adoptedStores) > 0 {
		return nil // The plan is repeated with their replicas.
	}
	// Only the directory lists a range without a survivor.
	mayLackReplica := f.mayNeedCreation || len(p.unforceable) > 0 || !lacksDirectory && !coversAllKeys(directory) || lacksDirectory && !f.hasForced && len(p.commands) > 0
	if !f.hasForced {
		// The journal's table includes the archive.
		isJournalKey := func(key []byte) bool { return keyspace.GetTable(key) == keyspace.TableJournal }
		oracles := p.listLossySurvivors(func(key []byte) bool { return keyspace.GetTable(key) == keyspace.TableOracle })
		if err := f.surveyor.fetchStates(p.clusterSurvey, append(p.listLossySurvivors(isJournalKey), oracles...)); err != nil {
			return err
		} else if len(oracles) > 0 {
			p.oracleState = oracles[0].State
		}
	}
	if coldStates := p.listColdSurvivors(); mayLackReplica || !f.hasForced && len(coldStates) > 0 {
		survey, err := f.surveyor.surveyAllReplicas(p.clusterSurvey)
		if err == nil && mayLackReplica {
			err = creationPlanner{p, f.surveyor, survey, directory}.planCreations()
		}
		if err == nil && !f.hasForced && len(coldStates) > 0 {
			err = f.surveyor.requireNoGap(p, survey, coldStates)
		}
		if err != nil {
			return err
		}
	}
	if f.mayNeedCreation = len(p.creations) > 0; len(p.unforceable) > 0 && len(p.creations)+len(p.commands) == 0 {
		return fmt.Errorf("%w: no node has a replica of range %d, and one that has missed its split has yet to catch up; repeat the command", errIncompleteSurvey, p.unforceable[0].ID)
	}
	if p.awaitsDirectory = lacksDirectory; len(p.creations)+len(p.commands) == 0 {
		return nil
	}
	err := cmp.Or(p.requireNoConflict(), f.checkBackup(p))
	if err != nil || f.omitsSources {
		return err
	}
	return cmp.Or(f.checkEvidenceSources(p.creations), f.checkLostOracle(p))
}

// forceSurvivors continues until no range is lost: one can apply a split from its log, whose right side is lost too.
func (f *survivorForcer) forceSurvivors() (forced []*kaldenv1.RecoveredRange, _ error) {
	for endTime := f.client.getDeadline(2 * retryTimeout); ; f.client.sleepScaled(retryInterval) {
		p, err := f.planAfterElections()
		if errors.Is(err, errIncompleteSurvey) && f.client.gateway.Loop.Now() < endTime {
			continue
		}
		if err != nil && (len(forced) == 0 || !errors.Is(err, errNotLost)) {
			return nil, err
		}
		// Once all lost stores are replaced, their exclusion costs nothing, and the survivors get further replicas meanwhile.
		if p.backupChoiceErr != nil && !f.hasForced && p.mayLostStoreReturn() {
			return nil, p.backupChoiceErr
		}
		if len(p.reopened) > 0 {
			return forced, f.reopenColdRanges(p)
		}
		commands := p.commands
		if len(p.adoptedStores) > 0 {
			if err := f.convertDirectories(p.adoptedStores, endTime); err != nil {
				return nil, err
			}
			continue
		}
		if len(commands)+len(p.creations) == 0 {
			f.finalPlan = p
			break
		}
		if f.client.gateway.Loop.Now() >= endTime {
			return nil, fmt.Errorf("a replica has not taken over, such as that of range %d; see the log of its node, and repeat the command", p.getPendingRangeID())
		}
		if forced = addForcedRanges(forced, p); f.forceLosslessRanges(p) {
			continue
		}
		// The empty replicas follow the forces, which can apply a split from a survivor's log.
		if len(p.creations) > 0 && !slices.ContainsFunc(commands, func(command protocol.ForceCommand) bool { return !isOracleCommand(command) }) {
			f.createEmptyReplicas(p)
			continue
		}
		// The oracle comes last, because its new state depends on the evidence table.
		if len(commands) != 1 || !isOracleCommand(commands[0]) {
			commands = slices.DeleteFunc(commands, isOracleCommand)
		} else if commands[0].Operation, err = f.buildOracleRecovery(p.lostStores, p.oracleState); err != nil {
			return nil, err
		}
		f.hasForced = true
		for _, command := range commands {
			f.sources.RangeKeys = append(f.sources.RangeKeys, command.Newest.StartKey)
		}
		f.surveyor.surveyNodes(protocol.RecoveryQuery{AbandonedStores: p.lostStores, ForceCommands: commands, Survey: &protocol.ReplicaSurvey{}})
	}
	return forced, nil
}

func (f *survivorForcer) createEmptyReplicas(p *planner) {
	query := protocol.RecoveryQuery{AbandonedStores: p.lostStores, Survey: &protocol.ReplicaSurvey{}}
	if f.hasForced = true; !p.awaitsDirectory {
		query.EmptyRanges = p.creations
	}
	for _, created := range query.EmptyRanges {
		f.sources.RangeKeys = append(f.sources.RangeKeys, created.StartKey)
	}
	f.surveyor.surveyNodes(query)
}

// convertDirectories returns once stores have restarted with their replicas.
func (f *survivorForcer) convertDirectories(stores []protocol.StoreID, endTime time.Duration) error {
	for ; f.client.gateway.Loop.Now() < endTime; f.client.sleepScaled(retryInterval) {
		survey := f.surveyor.surveyNodes(protocol.RecoveryQuery{AdoptedStores: stores, Survey: &protocol.ReplicaSurvey{LacksQuorum: true}})
		stores = slices.DeleteFunc(stores, func(store protocol.StoreID) bool {
			return slices.ContainsFunc(survey.replicas, func(replica surveyedReplica) bool { return replica.Store == store })
		})
		if len(stores) > 0 {
			continue
		}
		// The names appear once a replica of placement has replayed its log, and never if it does not know that the registrations are committed.
		if len(survey.names) == 0 {
			f.client.sleepScaled(surveyTimeout)
		}
		return nil
	}
	return fmt.Errorf("stores=%d have not converted their directories of storage format 1; see the logs of their nodes, and repeat the command", stores)
}

// addForcedRanges keeps the latest plan of each range.
func addForcedRanges(forced []*kaldenv1.RecoveredRange, p *planner) []*kaldenv1.RecoveredRange {
	for _, target := range p.ranges {
		switch index := slices.IndexFunc(forced, func(other *kaldenv1.RecoveredRange) bool { return other.RangeId == target.RangeId }); {
		case target.Survivor == "" && (!target.StartsEmpty || p.awaitsDirectory):
		case index < 0:
			forced = append(forced, target)
		default:
			forced[index] = target
		}
	}
	return forced
}

func isEvidenceRange(descriptor *protocol.Descriptor) bool {
	return keyspace.GetTable(descriptor.StartKey) == keyspace.TableEvidence
}

func containsRange(ranges []*kaldenv1.RecoveredRange, target *kaldenv1.RecoveredRange) bool {
	return slices.ContainsFunc(ranges, func(other *kaldenv1.RecoveredRange) bool { return other.RangeId == target.RangeId })
}

// restoreRackPreference repeats the newest `kalden rack prefer` that a gateway knows, if the survivor of placement has missed it.
func (r *recoveryRequest) restoreRackPreference() error {
	newest := slices.MaxFunc(append(slices.Clip(r.sources.Gateways), describeGateway(r.client.gateway)), func(first, second *gatewayState) int {
		return cmp.Compare(first.RackPreference.Revision, second.RackPreference.Revision)
	}).RackPreference
	if newest.Revision == 0 {
		return nil
	}
	return r.client.completeCall(func(deadline time.Duration) error {
		return r.client.newPlacementClient(deadline).RestoreRackPreference(newest)
	})
}

// measureRanges lets the ranges accept outcomes.
func (r *recoveryRequest) measureRanges() error {
	if err := r.loadRanges(protocol.StageForced); err != nil {
		return err
	}
	// A survivor that has missed the first archive pass stands for the journal and for the archive.
	archiveKey := keyspace.GetArchiveStartKey()
	if target := r.client.ranges.findRange(archiveKey); target != nil && !bytes.Equal(target.StartKey, archiveKey) {
		if _, err := r.client.completeAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: archiveKey}); err != nil {
			return err
		}
		return r.measureRanges()
	}
	if err := r.raiseWatermarksToSnapshot(); err != nil {
		return err
	}
	for _, target := range r.client.ranges {
		if err := r.client.setStage(target, protocol.StageMeasured); err != nil {
			return err
		}
	}
	return nil
}

// findSupplyTimestamp returns the timestamp from which the ranges need the outcomes of a backup, or 0 if they need none.
func (r *recoveryRequest) findSupplyTimestamp() (uint64, error) {
	if len(r.client.ranges) == 0 {
		return 0, nil
	}
	supplier, now, err := r.prepareSupply()
	if err != nil {
		return 0, err
	}
	_, lowest := r.client.ranges.listWindows(now, r.client.transactions.CountTails)
	requestLow := findLowestTimestamp(r.client.ranges.listRanges(keyspace.TableRequest))
	if last := r.client.ranges[len(r.client.ranges)-1]; keyspace.IsArchiveKey(last.StartKey) {
		requestLow = 0
	}
	if requestLow < supplier.journal.uncommittedFrom-1 {
		lowest = 0
	} else if requestLow != math.MaxUint64 {
		lowest = min(lowest, supplier.journal.sealedTimestamp)
	}
	if lowest != math.MaxUint64 {
		return lowest + 1, nil
	}
	return 0, nil
}
