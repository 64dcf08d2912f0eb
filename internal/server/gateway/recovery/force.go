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
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	surveyTimeout = time.Second
	// oracleLead exceeds the oracle's window and the age of the sealer's latest bound.
	oracleLead     = 5 * time.Second
	routePageCount = 1000
)

type surveyedReplica struct {
	protocol.SurveyedReplica
	protocol.Location
}

// clusterSurvey holds the answers of all nodes that are up.
type clusterSurvey struct {
	// stores and names are by address.
	stores    map[string]protocol.StoreID
	names     map[string]string
	abandoned []protocol.StoreID
	replicas  []surveyedReplica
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
			c.stores[address], c.abandoned = answer.Store, append(c.abandoned, answer.AbandonedStores...)
			var registry placement.Registry
			_ = json.Unmarshal(answer.Registry, &registry) // Most nodes have none.
			for _, node := range registry.Nodes {
				c.names[node.Address], addresses = node.Name, append(addresses, node.Address)
			}
			for _, replica := range answer.Replicas {
				c.replicas = append(c.replicas, surveyedReplica{replica, protocol.Location{Store: answer.Store, Address: address}})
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
}

func (p *planner) isRemaining(member protocol.Replica) bool {
	isNamed := slices.Contains(p.lostNodes, p.names[member.Address]) || slices.Contains(p.lostNodes, member.Address)
	return !slices.Contains(p.abandoned, member.Store) && (!isNamed || p.isUp(member))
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
	// Uncommitted entries can have the only copy of an outcome or of a record. In an account range,
	// those of a deposed leader could number an entry before one that only the lost replicas had.
	if keyspace.GetTable(own.StartKey) != keyspace.TableAccount {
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

// listDirectory returns the descriptors that placement has and isSelected accepts, or none while it is down.
func (s *step) listDirectory(isSelected func(*protocol.Descriptor) bool) (descriptors []*protocol.Descriptor) {
	for key := keyspace.TablePlacement.GetStartKey(); ; {
		routes, _ := s.newPlacementClient(s.deadline).WithTimeout(surveyTimeout).ListRoutes(key, routePageCount)
		for _, route := range routes {
			if key = route.Descriptor.EndKey; isSelected(route.Descriptor) {
				descriptors = append(descriptors, route.Descriptor)
			}
		}
		if len(routes) < routePageCount {
			return descriptors
		}
	}
}

// planForces returns the commands for all lost ranges, and their lost stores. It changes nothing.
func (s *step) planForces(lostNodes []string) (commands []protocol.ForceCommand, lostStores []protocol.StoreID, err error) {
	p := &planner{clusterSurvey: s.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{LacksQuorum: true}}), lostNodes: lostNodes}
	for _, name := range lostNodes {
		if len(p.names) > 0 && p.names[name] == "" && !slices.Contains(slices.Collect(maps.Values(p.names)), name) {
			return nil, nil, fmt.Errorf("%w: lost_nodes has name=%.100q, which is no node of the cluster", ErrRefused, name)
		}
	}
	lacksQuorum := func(descriptor *protocol.Descriptor) bool { return !descriptor.HasQuorum(p.isUp) }
	spans := s.listDirectory(lacksQuorum)
	for _, replica := range p.replicas {
		if lacksQuorum(replica.Descriptor) {
			spans = append(spans, replica.Descriptor)
		}
	}
	if len(spans) > 0 {
		p.clusterSurvey = s.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{Spans: spans}})
	}
	p.known = spans
	for _, replica := range p.replicas {
		p.known = append(p.known, replica.Descriptor)
	}
	slices.SortStableFunc(p.known, func(first, second *protocol.Descriptor) int { return bytes.Compare(first.StartKey, second.StartKey) })

	s.response.Ranges = nil
	var plannedEndKey []byte
	var waitErr error
	for _, descriptor := range p.known {
		switch {
		case bytes.Compare(descriptor.StartKey, plannedEndKey) < 0 || !p.isCurrent(descriptor):
		case !descriptor.HasQuorum(p.isRemaining):
			command, survivor, err := p.planForce(descriptor)
			if err != nil {
				return nil, nil, err
			}
			commands, plannedEndKey = append(commands, command), command.EndKey
			s.response.Ranges = append(s.response.Ranges, convertRange(descriptor, p.getName(survivor.Address)))
			for _, member := range slices.Concat(descriptor.Replicas, survivor.Descriptor.Replicas) {
				if !p.isRemaining(member) && !slices.Contains(lostStores, member.Store) {
					lostStores = append(lostStores, member.Store)
				}
			}
		case lacksQuorum(descriptor):
			waitErr = p.describeWait(descriptor)
		case descriptor.IsIncomplete():
			s.response.Ranges, plannedEndKey = append(s.response.Ranges, convertRange(descriptor, "")), descriptor.EndKey
		}
	}
	if len(s.response.Ranges) > 0 {
		waitErr = nil
	}
	return commands, lostStores, waitErr
}

var errNotLost = fmt.Errorf("%w: no range has lost its majority with the named nodes", ErrRefused)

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
		commands, lostStores, err := s.planForces(lostNodes)
		if err != nil && (len(forced) == 0 || !errors.Is(err, errNotLost)) {
			return err
		}
		if len(commands) == 0 {
			break
		}
		if s.Loop.Now() >= endTime {
			return fmt.Errorf("the survivor of range %d has not taken over; see the log of its node, and repeat the command", commands[0].RangeID)
		}
		for _, planned := range s.response.Ranges {
			if planned.Survivor != "" && !containsRange(forced, planned) {
				forced = append(forced, planned)
			}
		}
		// The oracle comes last, because its new limit depends on the evidence tail.
		isOracle := func(command protocol.ForceCommand) bool {
			return keyspace.GetTable(command.Newest.StartKey) == keyspace.TableOracle
		}
		if len(commands) > 1 || !isOracle(commands[0]) {
			commands = slices.DeleteFunc(commands, isOracle)
		} else if commands[0].Operation, err = s.buildOracleRecovery(lostStores); err != nil {
			return err
		}
		s.surveyNodes(protocol.RecoveryQuery{AbandonedStores: lostStores, ForceCommands: commands, Survey: &protocol.ReplicaSurvey{}})
	}
	err := s.measureRanges()
	s.response.Ranges = append(forced, slices.DeleteFunc(s.response.Ranges, func(r *kaldenv1.RecoveredRange) bool { return containsRange(forced, r) })...)
	return err
}

func containsRange(ranges []*kaldenv1.RecoveredRange, target *kaldenv1.RecoveredRange) bool {
	return slices.ContainsFunc(ranges, func(other *kaldenv1.RecoveredRange) bool { return other.RangeId == target.RangeId })
}

// buildOracleRecovery bounds the timestamps that the lost replicas have issued by the gateway's wall clock,
// by its own newest timestamp and the time since, and by those that the evidence tail has seen.
func (s *step) buildOracleRecovery(lostStores []protocol.StoreID) ([]byte, error) {
	// A node that has restarted serves nothing while it waits for the oracle's lost hosts.
	s.surveyNodes(protocol.RecoveryQuery{AbandonedStores: lostStores, Survey: &protocol.ReplicaSurvey{}})
	if err := s.loadRanges(protocol.StageForced); err != nil {
		return nil, err
	}
	tail, err := s.surveyRange(keyspace.AppendEvidenceKey(nil, 0, math.MaxInt64), nil, true)
	changes, highest := s.Oracle.GetTailChanges()
	if sample, arrivalTime := s.Sealer.GetNewestSample(); sample > 0 {
		highest = max(highest, sample+uint64(s.Loop.Now()-arrivalTime))
	}
	highest = max(highest, tail.Timestamp, tail.ClosedBound, uint64(max(s.Loop.GetWallTime().UnixNano(), 0)))
	return oracle.EncodeRecovery(highest+uint64(s.Timing.Apply(oracleLead)), changes), err
}

// measureRanges records up to which timestamp each survivor is complete, before anything is written to it.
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
		survey, err := s.surveyRange(r.StartKey, nil, true)
		if err != nil {
			return err
		}
		if !r.isInTable(keyspace.TableAccount) {
			survey.Timestamp = s.subtractDuration(survey.Timestamp, staleLeaderDuration) // It has kept its uncommitted entries.
		}
		if err := s.setStage(r, protocol.StageMeasured, survey.Timestamp); err != nil {
			return err
		}
	}
	if err := s.markIntactEvidence(); err != nil {
		return err
	}
	if timestamp := findLowestTimestamp(s.listRanges(keyspace.TableEvidence)); timestamp != math.MaxUint64 {
		s.response.SupplyTimestamp = s.subtractDuration(timestamp, attemptDuration)
	}
	return nil
}
