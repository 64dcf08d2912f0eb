package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	surveyTimeout  = time.Second
	routePageCount = 1000
)

type surveyedReplica struct {
	protocol.SurveyedReplica
	protocol.Location
}

// clusterSurvey holds the answers of all nodes that are up.
type clusterSurvey struct {
	// stores and names are by address.
	stores            map[string]protocol.StoreID
	names             map[string]string
	abandoned         []protocol.StoreID
	replicas, damaged []surveyedReplica
	// unconverted holds the replicas of the oracle in data directories of storage format 1.
	unconverted []surveyedReplica
}

func (c *clusterSurvey) getName(address string) string { return cmp.Or(c.names[address], address) }

func (c *clusterSurvey) isUp(member protocol.Replica) bool {
	return c.stores[member.Address] == member.Store
}

// surveyNodes needs no Raft group. It also asks the nodes that only the answers name.
func (s *step) surveyNodes(query protocol.RecoveryQuery) *clusterSurvey {
	c := &clusterSurvey{stores: map[string]protocol.StoreID{}, names: map[string]string{}}
	query.NeedsRegistry = true
	isAsked, addresses := map[string]bool{}, s.Recovery.ListKnownNodes()
	for len(addresses) > 0 {
		for _, address := range addresses {
			isAsked[address] = true
		}
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(s.silentAddresses, address) })
		if len(addresses) == 0 {
			break
		}
		answers := s.Recovery.CollectAnswers(s.task, addresses, query, s.Timing.Apply(surveyTimeout))
		// Only the first survey marks nodes, so the start does not give up on a survivor that is busy with it.
		if !s.hasSurveyed {
			s.silentAddresses = append(s.silentAddresses, slices.DeleteFunc(addresses, func(address string) bool { return answers[address].Store != 0 })...)
		}
		addresses = nil
		for _, address := range slices.Sorted(maps.Keys(answers)) {
			answer := answers[address]
			location := protocol.Location{Store: answer.Store, Address: address}
			c.stores[address], c.abandoned = answer.Store, append(c.abandoned, answer.AbandonedStores...)
			var registry placement.Registry
			_ = json.Unmarshal(answer.Registry, &registry) // Most nodes have none.
			for _, node := range registry.Nodes {
				c.names[node.Address], addresses = node.Name, append(addresses, node.Address)
			}
			s.removalTimestamp = max(s.removalTimestamp, registry.RemovalTimestamp)
			for _, gateway := range registry.Gateways {
				s.gatewayURLs[gateway.Name] = gateway.URL
			}
			if descriptor := answer.UnconvertedOracle; descriptor != nil {
				c.unconverted = append(c.unconverted, surveyedReplica{protocol.SurveyedReplica{Descriptor: descriptor}, location})
			}
			for _, replica := range answer.DamagedReplicas {
				c.damaged = append(c.damaged, surveyedReplica{replica, location})
			}
			for _, replica := range answer.Replicas {
				c.replicas = append(c.replicas, surveyedReplica{replica, location})
				for _, member := range replica.Descriptor.Replicas {
					addresses = append(addresses, member.Address)
				}
			}
		}
		addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) bool { return isAsked[address] })
	}
	s.hasSurveyed, c.abandoned = true, slices.Compact(slices.Sorted(slices.Values(c.abandoned)))
	c.replicas = slices.DeleteFunc(c.replicas, func(replica surveyedReplica) bool { return slices.Contains(c.abandoned, replica.Store) })
	return c
}

// planner decides which replicas continue alone.
type planner struct {
	*clusterSurvey
	lostNodes []string
	// known has the descriptors of the replicas and of the directory.
	known []*protocol.Descriptor
	// waiting has the replicas with waits.
	waiting []surveyedReplica

	commands                  []protocol.ForceCommand
	lostStores, adoptedStores []protocol.StoreID
	// oracleState is that of the oracle's survivor, if commands has one for it.
	oracleState []byte
}

func (p *planner) isNamed(address string) bool {
	return slices.Contains(p.lostNodes, p.getName(address)) || slices.Contains(p.lostNodes, address)
}

func (p *planner) isRemaining(member protocol.Replica) bool {
	return !slices.Contains(p.abandoned, member.Store) && (!p.isNamed(member.Address) || p.isUp(member))
}

// listBlockedStores returns the stores whose replica of a range may have lost entries that no remaining store has.
func (p *planner) listBlockedStores(descriptor *protocol.Descriptor) (stores []protocol.StoreID) {
	for _, replica := range p.waiting {
		if replica.Descriptor.ID == descriptor.ID && slices.ContainsFunc(replica.Waits, func(wait protocol.Wait) bool {
			return wait.Cause == protocol.CauseLostEntries || wait.Cause == protocol.CauseAbsentVoter && !p.isRemaining(protocol.Replica{Location: wait.Awaited})
		}) {
			stores = append(stores, replica.Store)
		}
	}
	return stores
}

// isLost reports whether a range can never elect a leader.
func (p *planner) isLost(descriptor *protocol.Descriptor) bool {
	blocked := p.listBlockedStores(descriptor)
	return !descriptor.HasQuorum(func(member protocol.Replica) bool {
		return p.isRemaining(member) && !slices.Contains(blocked, member.Store)
	})
}

func (p *planner) addLostStores(members []protocol.Replica) {
	for _, member := range members {
		if !p.isRemaining(member) && !slices.Contains(p.lostStores, member.Store) {
			p.lostStores = append(p.lostStores, member.Store)
		}
	}
}

// listUnknownNames returns the lost names that are neither in a registry nor the address of a member: a registry has only the
// current address of each node. namelessAddresses are those of the silent members that no registry has.
func (p *planner) listUnknownNames(gatewayURLs map[string]string) (names, namelessAddresses []string) {
	valid := slices.Concat(slices.Collect(maps.Keys(gatewayURLs)), slices.Collect(maps.Keys(p.names)), slices.Collect(maps.Values(p.names)))
	for _, descriptor := range p.known {
		for _, member := range descriptor.Replicas {
			if slices.Contains(valid, member.Address) {
				continue
			}
			if valid = append(valid, member.Address); p.isRemaining(member) && !p.isUp(member) {
				namelessAddresses = append(namelessAddresses, member.Address)
			}
		}
	}
	// A gateway of the cluster file may be in no registry.
	return slices.DeleteFunc(slices.Clone(p.lostNodes), func(name string) bool { return slices.Contains(valid, name) || strings.Contains(name, "://") }), namelessAddresses
}

func (p *planner) isCurrent(descriptor *protocol.Descriptor) bool {
	return !slices.ContainsFunc(p.known, func(other *protocol.Descriptor) bool {
		return other.Generation > descriptor.Generation && other.ContainsKey(descriptor.StartKey)
	})
}

// findSurvivor returns the replica with the longest log among those that start where descriptor does, or nil.
func (p *planner) findSurvivor(descriptor *protocol.Descriptor) (best *surveyedReplica, commitIndex uint64) {
	for index := range p.replicas {
		if replica := &p.replicas[index]; bytes.Equal(replica.Descriptor.StartKey, descriptor.StartKey) && replica.Descriptor.ID == descriptor.ID {
			commitIndex = max(commitIndex, replica.CommitIndex)
			if best == nil || cmp.Or(cmp.Compare(replica.LastTerm, best.LastTerm), cmp.Compare(replica.LastIndex, best.LastIndex)) > 0 {
				best = replica
			}
		}
	}
	return best, commitIndex
}

// planForce returns the command for a range whose newest descriptor, lost, has no quorum.
func (p *planner) planForce(lost *protocol.Descriptor) (command protocol.ForceCommand, survivor *surveyedReplica, err error) {
	described := fmt.Sprintf("%s range %d", convertRange(lost, "").Table, lost.ID)
	for _, member := range lost.Replicas {
		if p.isRemaining(member) && p.stores[member.Address] == 0 {
			return command, nil, fmt.Errorf("%w: %s has a replica on %s, which does not answer; start that node, or name it as lost too", ErrRefused, described, p.getName(member.Address))
		}
	}
	survivor, command.KeptIndex = p.findSurvivor(lost)
	if survivor == nil {
		return command, nil, fmt.Errorf("%w: %s has no surviving replica; bring back one of its disks, or restore a backup", ErrRefused, described)
	}
	newest, own := *lost, survivor.Descriptor
	command.Store, command.RangeID, command.Term, command.EndKey, command.Newest = survivor.Store, own.ID, survivor.Term, own.EndKey, &newest
	command.BlockedStores = p.listBlockedStores(lost)
	// Uncommitted entries can have the only copy of an outcome, a record or a registration. Elsewhere those of a deposed leader could number
	// an entry before one that only the lost replicas had, raise a coverage past a missed period, or add a change of the tails that never applied.
	if table := keyspace.GetTable(own.StartKey); table == keyspace.TableRequest || table == keyspace.TableEvidence || table == keyspace.TablePlacement {
		command.KeptIndex = survivor.LastIndex
	}
	// The survivor may have missed a split. It keeps the right side, unless that has replicas of its own.
	for _, other := range p.known {
		if !other.Overlaps(own) {
			continue
		}
		newest.Generation, newest.Epoch = max(newest.Generation, other.Generation), max(newest.Epoch, other.Epoch)
		newest.NextReplicaID = max(newest.NextReplicaID, other.NextReplicaID)
		if replica, _ := p.findSurvivor(other); bytes.Compare(other.StartKey, own.StartKey) > 0 && bytes.Compare(other.StartKey, command.EndKey) < 0 &&
			p.isCurrent(other) && (replica != nil || other.HasQuorum(p.isRemaining)) {
			command.EndKey = other.StartKey
		}
	}
	if !bytes.Equal(command.EndKey, own.EndKey) && isInsideHistory(command.EndKey) {
		return command, nil, fmt.Errorf("%w: the survivor of %s has missed a split inside one history, at key=%x; restore a backup", ErrRefused, described, command.EndKey)
	}
	return command, survivor, nil
}

// isInsideHistory reports whether key divides the entries of an account, or the items of a journal.
func isInsideHistory(key []byte) bool {
	if keyspace.GetTable(key) == keyspace.TableAccount {
		_, suffix, _ := keyspace.CutAccountKey(key)
		return len(suffix) > 0
	}
	return keyspace.GetTable(key) == keyspace.TableJournal && !keyspace.IsArchiveKey(key) && !keyspace.IsDerivedKey(key) && len(key) > len(keyspace.AppendJournalKey(nil, 0))
}

// listDirectory returns the descriptors that placement has and isSelected accepts.
func (s *step) listDirectory(isSelected func(*protocol.Descriptor) bool) (descriptors []*protocol.Descriptor, err error) {
	for key := keyspace.TablePlacement.GetStartKey(); ; {
		routes, err := s.newPlacementClient(s.deadline).WithTimeout(surveyTimeout).ListRoutes(key, routePageCount)
		for _, route := range routes {
			if key = route.Descriptor.EndKey; isSelected(route.Descriptor) {
				descriptors = append(descriptors, route.Descriptor)
			}
		}
		if len(routes) < routePageCount {
			return descriptors, err
		}
	}
}

// planForces finds the commands for all lost ranges, and their lost stores. It changes nothing.
func (s *step) planForces(lostNodes []string) (*planner, error) {
	p := &planner{clusterSurvey: s.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{LacksQuorum: true}}), lostNodes: lostNodes}
	lacksQuorum := func(descriptor *protocol.Descriptor) bool { return !descriptor.HasQuorum(p.isUp) }
	spans, directoryErr := s.listDirectory(lacksQuorum)
	for _, replica := range slices.Concat(p.replicas, p.damaged) {
		if lacksQuorum(replica.Descriptor) || len(replica.Waits) > 0 {
			spans = append(spans, replica.Descriptor)
		}
	}
	firstStores, firstNames := p.stores, p.names
	if len(spans) > 0 {
		p.clusterSurvey = s.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{Spans: spans}})
		maps.Copy(p.names, firstNames) // The nodes that have a registry may have missed this survey.
	}
	p.known = spans
	p.waiting = slices.DeleteFunc(slices.Concat(p.replicas, p.damaged), func(replica surveyedReplica) bool { return len(replica.Waits) == 0 })
	for _, replica := range p.replicas {
		p.known = append(p.known, replica.Descriptor)
	}
	slices.SortStableFunc(p.known, func(first, second *protocol.Descriptor) int { return bytes.Compare(first.StartKey, second.StartKey) })
	// A lagging survivor of placement lacks the nodes that have registered since.
	unknownNames, namelessAddresses := p.listUnknownNames(s.gatewayURLs)
	if directoryErr != nil && len(unknownNames) == len(namelessAddresses) {
		p.lostNodes, unknownNames = slices.Concat(lostNodes, namelessAddresses), nil
	}
	// Once a recovery has started, no range may have such a node any more.
	if len(unknownNames) > 0 && len(p.names) > 0 && !s.hasForced && !slices.ContainsFunc(p.known, (*protocol.Descriptor).IsIncomplete) {
		return nil, fmt.Errorf("%w: lost_nodes has name=%.100q, which is no node of the cluster, as far as the running nodes know; a node can also be named by its address",
			ErrRefused, unknownNames[0])
	}

	s.response.Ranges = nil
	var plannedEndKey []byte
	var waitErr error
	for _, descriptor := range p.known {
		switch {
		case bytes.Compare(descriptor.StartKey, plannedEndKey) < 0 || !p.isCurrent(descriptor):
		case p.isLost(descriptor):
			command, survivor, err := p.planForce(descriptor)
			if err != nil {
				return nil, err
			}
			p.commands, plannedEndKey = append(p.commands, command), command.EndKey
			s.response.Ranges = append(s.response.Ranges, convertRange(descriptor, p.getName(survivor.Address)))
			if p.addLostStores(slices.Concat(descriptor.Replicas, survivor.Descriptor.Replicas)); isOracleCommand(command) {
				p.oracleState = survivor.State
			}
		case lacksQuorum(descriptor):
			waitErr = p.describeWait(descriptor)
		case descriptor.IsIncomplete():
			s.response.Ranges, plannedEndKey = append(s.response.Ranges, convertRange(descriptor, "")), descriptor.EndKey
		}
	}
	// Such a directory shows its replicas and the names of the nodes only once it is converted. Beside a running placement it can be another cluster's.
	for _, replica := range p.unconverted {
		if directoryErr != nil && lacksQuorum(replica.Descriptor) && len(lostNodes) > 0 {
			p.adoptedStores, s.response.Ranges = append(p.adoptedStores, replica.Store), append(s.response.Ranges, convertRange(replica.Descriptor, p.getName(replica.Address)))
		}
	}
	// A placement range that has just been forced has yet to learn what its survivor has missed.
	if s.lacksDirectory = s.lacksDirectory || directoryErr != nil; len(p.commands) > 0 {
		if err := cmp.Or(p.requireNoConflict(), p.requireSurveyedRanges(firstStores, s.lacksDirectory)); err != nil {
			return nil, err
		}
	}
	if len(s.response.Ranges) > 0 {
		return p, nil
	}
	if waitErr == nil && directoryErr != nil {
		waitErr = fmt.Errorf("%w, as far as the running nodes know; placement is unavailable, and the nodes at %q do not answer: start those whose disks exist", errNotLost, s.silentAddresses)
	}
	return p, waitErr
}

// requireNoConflict precedes each force. Excluding a store would end its conflicts, also those of ranges that are not lost.
func (p *planner) requireNoConflict() error {
	for _, replica := range p.waiting {
		if index := slices.IndexFunc(replica.Waits, func(wait protocol.Wait) bool { return wait.Cause == protocol.CauseConflict }); index >= 0 {
			return fmt.Errorf("%w: range %d on %s conflicts with its replica on %s, and clients have had answers of both histories; restore a backup",
				ErrRefused, replica.Descriptor.ID, p.getName(replica.Address), p.getName(replica.Waits[index].Awaited.Address))
		}
	}
	return nil
}

// requireSurveyedRanges fails if two silent nodes can hold the majority of an unknown range that has split off a survivor's.
// The directory shows such a range, but is used only for those that had no quorum among firstStores.
func (p *planner) requireSurveyedRanges(firstStores map[string]protocol.StoreID, lacksDirectory bool) error {
	var names []string
	hasFallenSilent := false
	for _, address := range slices.Sorted(maps.Keys(p.names)) {
		if p.stores[address] == 0 && !p.isNamed(address) {
			names, hasFallenSilent = append(names, p.names[address]), hasFallenSilent || firstStores[address] != 0
		}
	}
	switch {
	case len(names) > 1 && hasFallenSilent:
		return fmt.Errorf("%w: the nodes %q may have a range that a survivor has missed; repeat the command", errIncompleteSurvey, names)
	case len(names) > 1 && lacksDirectory:
		return fmt.Errorf("%w: placement is unavailable, and %d further nodes do not answer, such as %s and %s; start them, or name them as lost too",
			ErrRefused, len(names), names[0], names[1])
	}
	return nil
}

var (
	errNotLost          = fmt.Errorf("%w: no range has lost its majority with the named nodes", ErrRefused)
	errIncompleteSurvey = errors.New("a survey lacks answers")
)

func (p *planner) describeWait(descriptor *protocol.Descriptor) error {
	var names []string
	for _, member := range descriptor.Replicas {
		if !p.isUp(member) {
			names = append(names, p.getName(member.Address))
		}
	}
	return fmt.Errorf("%w; range %d lacks its replicas on %q: start those nodes, or name them if their disks are lost", errNotLost, descriptor.ID, names)
}

// startRecovery forces the survivors until no range is lost: one can apply a split from its log, whose right side is lost too.
func (s *step) startRecovery(lostNodes []string) error {
	var forced []*kaldenv1.RecoveredRange
	for endTime := min(s.deadline, s.Loop.Now()+s.Timing.Apply(2*retryTimeout)); ; s.sleep(retryInterval) {
		p, err := s.planForces(lostNodes)
		if errors.Is(err, errIncompleteSurvey) && s.Loop.Now() < endTime {
			continue
		}
		if err != nil && (len(forced) == 0 || !errors.Is(err, errNotLost)) {
			return err
		}
		commands := p.commands
		if len(p.adoptedStores) > 0 {
			if err := s.convertDirectories(p.adoptedStores, endTime); err != nil {
				return err
			}
			continue
		}
		if len(commands) == 0 {
			break
		}
		if s.Loop.Now() >= endTime {
			return fmt.Errorf("the survivor of range %d has not taken over; see the log of its node, and repeat the command", commands[0].RangeID)
		}
		if slices.ContainsFunc(commands, isOracleCommand) {
			if err := s.requireAllGateways(lostNodes); err != nil {
				return err
			}
		}
		for _, planned := range s.response.Ranges {
			if planned.Survivor != "" && !containsRange(forced, planned) {
				forced = append(forced, planned)
			}
		}
		// The oracle comes last, because its new state depends on the evidence table.
		if len(commands) != 1 || !isOracleCommand(commands[0]) {
			commands = slices.DeleteFunc(commands, isOracleCommand)
		} else if commands[0].Operation, err = s.buildOracleRecovery(p.lostStores, p.oracleState); err != nil {
			return err
		}
		s.hasForced = true
		for _, command := range commands {
			s.sources.RangeKeys = append(s.sources.RangeKeys, command.Newest.StartKey)
		}
		s.surveyNodes(protocol.RecoveryQuery{AbandonedStores: p.lostStores, ForceCommands: commands, Survey: &protocol.ReplicaSurvey{}})
	}
	err := s.measureRanges()
	s.response.Ranges = append(forced, slices.DeleteFunc(s.response.Ranges, func(r *kaldenv1.RecoveredRange) bool { return containsRange(forced, r) })...)
	return err
}

// convertDirectories returns once stores have restarted with their replicas.
func (s *step) convertDirectories(stores []protocol.StoreID, endTime time.Duration) error {
	for ; s.Loop.Now() < endTime; s.sleep(retryInterval) {
		survey := s.surveyNodes(protocol.RecoveryQuery{AdoptedStores: stores, Survey: &protocol.ReplicaSurvey{LacksQuorum: true}})
		stores = slices.DeleteFunc(stores, func(store protocol.StoreID) bool {
			return slices.ContainsFunc(survey.replicas, func(replica surveyedReplica) bool { return replica.Store == store })
		})
		if len(stores) == 0 && len(survey.names) > 0 {
			return nil
		}
	}
	return fmt.Errorf("stores=%d have not converted their directories of storage format 1; see the logs of their nodes, and repeat the command", stores)
}

func containsRange(ranges []*kaldenv1.RecoveredRange, target *kaldenv1.RecoveredRange) bool {
	return slices.ContainsFunc(ranges, func(other *kaldenv1.RecoveredRange) bool { return other.RangeId == target.RangeId })
}

// measureRanges lets the ranges accept outcomes, and finds the timestamp from which they need those of a backup.
func (s *step) measureRanges() error {
	if err := s.loadRanges(protocol.StageForced); err != nil {
		return err
	}
	// A survivor that has missed the first archive pass stands for the journal and for the archive.
	archiveKey := keyspace.GetArchiveStartKey()
	if r := s.findRange(archiveKey); r != nil && !bytes.Equal(r.StartKey, archiveKey) {
		if _, err := s.completeAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: archiveKey}); err != nil {
			return err
		}
		return s.measureRanges()
	}
	for _, r := range s.ranges {
		if err := s.setStage(r, protocol.StageMeasured); err != nil {
			return err
		}
	}
	if len(s.ranges) == 0 {
		return nil
	}
	now, err := s.prepareSupply()
	if err != nil {
		return err
	}
	_, lowest := s.listWindows(now)
	requestLow := findLowestTimestamp(s.listRanges(keyspace.TableRequest))
	if last := s.ranges[len(s.ranges)-1]; keyspace.IsArchiveKey(last.StartKey) {
		requestLow = 0
	}
	if requestLow < s.journal.uncommittedFrom-1 {
		lowest = 0
	} else if requestLow != math.MaxUint64 {
		lowest = min(lowest, s.journal.sealedTimestamp)
	}
	if lowest != math.MaxUint64 {
		s.response.SupplyTimestamp = lowest + 1
	}
	return nil
}
