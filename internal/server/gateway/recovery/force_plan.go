package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// planner decides from which replicas the lost ranges continue.
type planner struct {
	*clusterSurvey
	lostNodes []string
	// known has the descriptors of the replicas and of the directory.
	known []*protocol.Descriptor
	// waiting has the replicas with waits.
	waiting []surveyedReplica

	// ranges describes the lost and the incomplete ranges.
	ranges []*kaldenv1.RecoveredRange
	// waitErr describes a range that lacks its quorum and is not lost, or is nil.
	waitErr                   error
	commands                  []protocol.ForceCommand
	lostStores, adoptedStores []protocol.StoreID
	// unforceable has the lost ranges without a survivor, and creations the descriptors of the empty replicas.
	unforceable, creations []*protocol.Descriptor
	// reopened has the complete cold ranges that lack a period.
	reopened []*protocol.Descriptor
	// backupChoiceErr is the refusal that a flag about the backup would resolve, or nil.
	backupChoiceErr error
	// awaitsDirectory is set while placement, which has the IDs and generations that creations need, is unavailable.
	awaitsDirectory bool
	// needsExclusion is set if a lossless command holds only once a survey shows that all survivors have excluded the lost stores.
	needsExclusion bool
	// oracleState is that of the oracle's survivor, if commands has one for it.
	oracleState []byte
}

// planRanges fills commands and the fields beside it.
func (p *planner) planRanges(lacksDirectory, hasLostNames bool) error {
	var plannedEndKey []byte
	for _, descriptor := range p.known {
		switch {
		case bytes.Compare(descriptor.StartKey, plannedEndKey) < 0 || !p.isCurrent(descriptor):
		case p.isLost(descriptor):
			command, survivor, err := p.planForce(descriptor)
			if err != nil {
				return err
			} else if survivor == nil {
				p.unforceable, plannedEndKey = append(p.unforceable, descriptor), descriptor.EndKey
				continue
			}
			p.commands, plannedEndKey = append(p.commands, command), command.EndKey
			planned := convertRange(descriptor, p.getName(survivor.Address))
			planned.IsLossless, p.ranges = command.Lossless != nil, append(p.ranges, planned)
			if p.addLostStores(slices.Concat(descriptor.Replicas, survivor.Descriptor.Replicas)); isOracleCommand(command) {
				p.oracleState = survivor.State
			}
		case p.lacksQuorum(descriptor):
			p.waitErr = p.describeWait(descriptor)
		case descriptor.IsIncomplete():
			p.ranges, plannedEndKey = append(p.ranges, convertRange(descriptor, "")), descriptor.EndKey
		}
	}
	// Such a directory shows its replicas and the names of the nodes only once it is converted. Beside a running placement it can be another cluster's.
	for _, replica := range p.unconverted {
		if lacksDirectory && p.lacksQuorum(replica.Descriptor) && hasLostNames {
			p.adoptedStores, p.ranges = append(p.adoptedStores, replica.Store), append(p.ranges, convertRange(replica.Descriptor, p.getName(replica.Address)))
		}
	}
	return nil
}

// getPendingRangeID requires a command or a creation.
func (p *planner) getPendingRangeID() protocol.RangeID {
	if len(p.commands) > 0 {
		return p.commands[0].RangeID
	}
	return p.creations[0].ID
}

func (p *planner) isNamed(address string) bool {
	return slices.Contains(p.lostNodes, p.getName(address)) || slices.Contains(p.lostNodes, address)
}

// findUnnamedSilentNode returns the name of a registered node that is neither named as lost nor in the stores of a survey, or "".
func (p *planner) findUnnamedSilentNode(stores map[string]protocol.StoreID) string {
	for _, address := range slices.Sorted(maps.Keys(p.names)) {
		if stores[address] == 0 && !p.isNamed(address) {
			return p.getName(address)
		}
	}
	return ""
}

func (p *planner) isRemaining(member protocol.Replica) bool {
	return !slices.Contains(p.abandoned, member.Store) && (!p.isNamed(member.Address) || p.isUp(member))
}

// mayReturn is false for a lost member whose node answers with another store, and so has replaced it.
func (p *planner) mayReturn(member protocol.Replica) bool {
	return !p.isRemaining(member) && (p.stores[member.Address] == 0 || p.isUp(member))
}

func (p *planner) mayLostStoreReturn() bool {
	return slices.ContainsFunc(p.known, func(descriptor *protocol.Descriptor) bool {
		return slices.ContainsFunc(descriptor.Replicas, p.mayReturn)
	})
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
	return !isSuperseded(descriptor, p.known)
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

// planForce returns the command for a range whose newest descriptor, lost, has no quorum. survivor is nil if the range has none.
func (p *planner) planForce(lost *protocol.Descriptor) (command protocol.ForceCommand, survivor *surveyedReplica, err error) {
	described := fmt.Sprintf("%s range %d", convertRange(lost, "").Table, lost.ID)
	for _, member := range lost.Replicas {
		if p.isRemaining(member) && p.stores[member.Address] == 0 {
			return command, nil, fmt.Errorf("%w: %s has a replica on %s, which does not answer; start that node, or name it as lost too", ErrRefused, described, p.getName(member.Address))
		}
	}
	survivor, command.KeptIndex = p.findSurvivor(lost)
	if survivor == nil {
		return command, nil, nil
	}
	newest, own := *lost, survivor.Descriptor
	command.Store, command.RangeID, command.Term, command.EndKey, command.Newest = survivor.Store, own.ID, survivor.Term, own.EndKey, &newest
	if command.BlockedStores = p.listBlockedStores(lost); p.planLosslessForce(lost, survivor, &command) {
		return command, survivor, nil
	}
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

// requireNoConflict precedes each force. Excluding a store would end its conflicts, also those of ranges that are not lost.
func (p *planner) requireNoConflict() error {
	for _, replica := range p.waiting {
		if index := slices.IndexFunc(replica.Waits, func(wait protocol.Wait) bool { return wait.Cause == protocol.CauseConflict }); index >= 0 {
			return fmt.Errorf("%w: range %d on %s conflicts with its replica on %s, and clients have had answers of both histories; restore a backup",
				ErrRefused, replica.Descriptor.ID, p.getName(replica.Address), p.getName(replica.Waits[index].Awaited.Address))
		}
	}
	// A side that answers has reported its conflict itself. If both are lost, the survivor may have either history.
	for _, address := range slices.Sorted(maps.Keys(p.answers)) {
		for _, report := range p.answers[address].Conflicts {
			for _, wait := range report.Waits {
				if p.isAboutToBeExcluded(report.Store) && p.isAboutToBeExcluded(wait.Awaited.Store) {
					return fmt.Errorf("%w: %s has reported that a range conflicts with its replica on %s, and clients have had answers of both histories; restore a backup",
						ErrRefused, p.getName(report.Address), p.getName(wait.Awaited.Address))
				}
			}
		}
	}
	return nil
}

func (p *planner) isAboutToBeExcluded(store protocol.StoreID) bool {
	return slices.Contains(p.lostStores, store) && !slices.Contains(p.abandoned, store)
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
	errLacksLeader      = fmt.Errorf("%w so far", errNotLost)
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

// requireLeaders fails if one of leaderless has a lost member. Its replicas report a wait for that member only some time after their start.
func (p *planner) requireLeaders(leaderless []*protocol.Descriptor) error {
	for _, descriptor := range leaderless {
		if index := slices.IndexFunc(descriptor.Replicas, func(member protocol.Replica) bool { return !p.isRemaining(member) }); index >= 0 && p.isCurrent(descriptor) {
			return fmt.Errorf("%w, but range %d has no leader yet, and may wait for %s; repeat the command in a few seconds",
				errLacksLeader, descriptor.ID, p.getName(descriptor.Replicas[index].Address))
		}
	}
	return nil
}
