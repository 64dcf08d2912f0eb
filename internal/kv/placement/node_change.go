package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// A change of node states is checked by a read, because the check needs the leader's reports, and
// applied by a write. They are atomic through a compare-and-swap: the check returns a fingerprint of
// the replicated state that it depends on, and the write has no effect under another fingerprint.

const (
	maxListedBlockerCount = 100
	maxNamedBlockerCount  = 10
)

// ErrCheckOutdated reports that the registry or the directory has changed since a NodeCheck.
var ErrCheckOutdated = errors.New("the cluster has changed since the check")

// NodeChange is an operator's request for a state of some nodes.
type NodeChange struct {
	Names []string  `json:"names"`
	State NodeState `json:"state"`
	// StoreAddress is set only in the check of a retirement. It identifies a store that has never reported its name.
	StoreAddress string `json:"previous_address,omitempty"`
}

// NodeCheck is the verdict on a NodeChange.
type NodeCheck struct {
	// Refusal is empty if the change is allowed.
	Refusal string `json:"refusal,omitempty"`
	// BlockingRangeCount counts the ranges that would have no quorum if the nodes stopped, and
	// BlockingRanges lists up to 100 of them.
	BlockingRangeCount int                    `json:"blocking_range_count"`
	BlockingRanges     []*protocol.Descriptor `json:"blocking_ranges"`
	// HasDisjointRanges is set if no range has, or is moving to, two voters that would stop.
	HasDisjointRanges bool `json:"has_disjoint_ranges,omitempty"`
	// AwaitsReports is set if a live store counted as stopped because its report is out of date.
	AwaitsReports bool   `json:"awaits_reports,omitempty"`
	Fingerprint   uint64 `json:"fingerprint"`
	// HasLiveNode is set if a named node has reported too recently to count as down.
	HasLiveNode bool `json:"has_live_node,omitempty"`
	// UnregisteredStore is the store at NodeChange.StoreAddress, if it has replicas and has never reported.
	UnregisteredStore protocol.StoreID `json:"unregistered_store,omitempty"`
}

// CheckNodeChange returns the verdict on change, and changes nothing.
func (c Client) CheckNodeChange(change NodeChange) (*NodeCheck, error) {
	// Reports trail each split and move by one interval, which is no reason to refuse.
	for reportWait := c.WithTimeout(silenceTimeout); ; {
		result, err := c.executeRequest(protocol.KindRead, request{Action: actionCheckNodeChange, Change: &change})
		if err != nil || result.Check.Refusal == "" || !result.Check.AwaitsReports || reportWait.WaitToPoll() != nil {
			return result.Check, err
		}
	}
}

// CommitNodeChange applies change to all its nodes, or fails with ErrCheckOutdated and applies it to none.
func (c Client) CommitNodeChange(change NodeChange, check *NodeCheck) error {
	result, err := c.executeRequest(protocol.KindWrite, request{Action: actionChangeNodes, Change: &change, Revision: check.Fingerprint})
	if result.IsCheckOutdated {
		return ErrCheckOutdated
	}
	return err
}

// ChangeNodes applies change unless the returned check has a Refusal.
func (c Client) ChangeNodes(change NodeChange) (*NodeCheck, error) {
	for {
		check, err := c.CheckNodeChange(change)
		if err == nil && check.Refusal == "" {
			err = c.CommitNodeChange(change, check)
		}
		if !errors.Is(err, ErrCheckOutdated) {
			return check, err
		}
	}
}

// computeFingerprint covers the whole registry, whose revisions only grow, and the copysets of the named nodes.
func (m *stateMachine) computeFingerprint(names []string) (fingerprint uint64) {
	isNamed := make(map[protocol.StoreID]bool)
	for _, name := range names {
		if entry, found := m.registry.byName.Get(name); found {
			isNamed[entry.Store] = true
		}
	}
	for _, entry := range m.registry.stores.Values() {
		fingerprint += entry.Revision
	}
	for _, set := range m.directory.copysets.Values() {
		if slices.ContainsFunc(set.template.Replicas, func(member protocol.Replica) bool { return isNamed[member.Store] }) {
			fingerprint += uint64(set.id)
		}
	}
	return fingerprint
}

func (m *stateMachine) applyNodeChange(change NodeChange, fingerprint uint64) (response, error) {
	if err := m.registry.validateChange(change); err != nil {
		return response{}, err
	}
	isOutdated := fingerprint != m.computeFingerprint(change.Names)
	for _, name := range change.Names {
		entry, _ := m.registry.byName.Get(name)
		state := change.State
		if state == StateDraining && entry.State == StateDecommissioning {
			state = entry.State // A decommissioning includes the drain.
		}
		// An unchanged state gets a new revision too, which outdates the delayed writes of earlier
		// commands. An outdated write that would change nothing may be a repetition, and succeeds.
		if !isOutdated {
			m.registry.writeState(entry, state)
		} else if entry.State != state {
			return response{IsCheckOutdated: true}, nil
		}
	}
	return response{}, nil
}

// handleNodeCheck answers actionCheckNodeChange.
func (l *leader) handleNodeCheck(state *clusterState, change NodeChange) (response, error) {
	check := state.checkNodeChange(change)
	if change.StoreAddress != "" {
		// The node need not be registered, so only a complete directory shows which ranges need its store.
		return response{Check: check, IsRetryRequired: !l.directory.isComplete()}, nil
	}
	if check.Refusal == "" && change.State == StateDecommissioning {
		check.Refusal = l.findSeedRefusal(state, change.Names)
		if check.Refusal != "" && !l.listGateways().IsComplete {
			return response{IsRetryRequired: true}, nil
		}
	}
	check.Fingerprint = l.computeFingerprint(change.Names)
	return response{Check: check}, l.registry.validateChange(change)
}

// checkNodeChange counts the nodes that are already draining as stopped, since their operator may
// stop them at any time. A decommissioning includes the drain, so those nodes count toward no quorum either.
func (s *clusterState) checkNodeChange(change NodeChange) *NodeCheck {
	isNamed := make(map[string]bool)
	for _, name := range change.Names {
		isNamed[name] = true
	}
	check, isStopped := new(NodeCheck), make(map[protocol.StoreID]bool)
	isNamedAddress := map[string]bool{change.StoreAddress: true}
	for _, store := range s.stores {
		isNamedAddress[store.Address] = isNamedAddress[store.Address] || isNamed[store.Name]
	}
	var stoppedNames []string
	remainingCount := 0
	for _, store := range s.stores {
		check.AwaitsReports = check.AwaitsReports || store.isLive && !store.isReportCurrent || store.countUnconfirmedRanges() > 0
		switch {
		case store.Name == "" && isNamedAddress[store.Address]:
			// Only its address links a store that has never reported to a node.
			isStopped[store.Store], stoppedNames = true, append(stoppedNames, store.Address)
			check.HasLiveNode = check.HasLiveNode || store.isLive
			if store.Address == change.StoreAddress {
				check.UnregisteredStore = store.Store
			}
		case store.IsSuperseded:
			// The node may be about to give up this store, if it has run without its disk in between.
			isStopped[store.Store] = isNamed[store.Name]
		case isNamed[store.Name] || store.State == StateDraining:
			isStopped[store.Store], stoppedNames = true, append(stoppedNames, store.Name)
			check.HasLiveNode = check.HasLiveNode || isNamed[store.Name] && store.isLive
		case store.State == StateDecommissioning && store.isMember():
			stoppedNames = append(stoppedNames, store.Name)
		case store.isReporting() && store.State == StateActive:
			// An untrusted store counts, because it may be waiting for a history range that only this change resumes.
			remainingCount++
		}
	}
	check.BlockingRangeCount, check.BlockingRanges = s.findBlockers(isStopped)
	check.HasDisjointRanges = s.hasDisjointRanges(isStopped)
	var rangeIDs []protocol.RangeID
	for _, descriptor := range check.BlockingRanges[:min(len(check.BlockingRanges), maxNamedBlockerCount)] {
		rangeIDs = append(rangeIDs, descriptor.ID)
	}
	switch {
	case change.State == StateDraining && check.BlockingRangeCount > 0:
		check.Refusal = fmt.Sprintf("%d ranges, among them %v, would have no majority of live, caught-up replicas without the nodes %v",
			check.BlockingRangeCount, rangeIDs, stoppedNames)
		if waitingCount := s.countWaitingHistory(); waitingCount > 0 {
			check.Refusal += fmt.Sprintf(". No rebooted node counts as caught up while its history ranges wait for a dead server (waiting_range_count=%d). "+
				"Repeat the command once they have resumed, which they do after replace_after=%s, or after `kalden node trust-disks`", waitingCount, s.settings.ReplaceAfter)
		}
	case change.State == StateDecommissioning && remainingCount < quorum.MinVoterCount:
		check.Refusal = fmt.Sprintf("%d live, active nodes would remain, expected at least %d: add a node first", remainingCount, quorum.MinVoterCount)
	}
	return check
}

func (s *clusterState) hasDisjointRanges(isStopped map[protocol.StoreID]bool) bool {
	hasSeveralStoppedVoters := func(descriptor *protocol.Descriptor) bool {
		isStoppedVoter := func(member protocol.Replica) bool { return isStopped[member.Store] && member.Role.CanVote() }
		firstIndex := slices.IndexFunc(descriptor.Replicas, isStoppedVoter)
		return slices.ContainsFunc(descriptor.Replicas[firstIndex+1:], isStoppedVoter)
	}
	for _, set := range s.copysets {
		if hasSeveralStoppedVoters(set.template) {
			return false
		}
	}
	for _, running := range s.runningMoves {
		if hasSeveralStoppedVoters(running.getTarget()) {
			return false
		}
	}
	return true
}

// findBlockers returns the ranges on the stopped stores that would have no quorum of healthy voters
// without them. A report does not say which of its ranges are unconfirmed, so all count as such.
func (s *clusterState) findBlockers(isStopped map[protocol.StoreID]bool) (rangeCount int, ranges []*protocol.Descriptor) {
	isBlocker := func(descriptor *protocol.Descriptor, unhealthyStores ...protocol.StoreID) bool {
		return slices.ContainsFunc(descriptor.Replicas, func(member protocol.Replica) bool { return isStopped[member.Store] }) &&
			!s.hasConnectedQuorum(descriptor, func(member protocol.Replica) bool {
				return !isStopped[member.Store] && !slices.Contains(unhealthyStores, member.Store) &&
					s.isMemberHealthy(member) && s.storesByID[member.Store].countUnconfirmedRanges() == 0 &&
					s.storesByID[member.Store].State != StateDecommissioning
			})
	}
	for _, set := range s.copysets {
		if isBlocker(set.template) {
			rangeCount, ranges = rangeCount+set.rangeCount, append(ranges, s.directory.listRanges(set.id, maxListedBlockerCount-len(ranges))...)
		}
	}
	s.visitDegraded(func(set *copysetState, degraded degradedRanges) {
		sample := s.directory.findRange(degraded.SampleKey)
		members := sample
		if set != nil {
			members = set.template
		}
		if sample != nil && !isBlocker(members) && isBlocker(members, degraded.UnhealthyStores...) {
			rangeCount, ranges = rangeCount+degraded.RangeCount, append(ranges, sample)
		}
	})
	for _, running := range s.runningMoves {
		if !isBlocker(running.descriptor) && isBlocker(running.getTarget()) {
			rangeCount, ranges = rangeCount+1, append(ranges, running.descriptor)
		}
	}
	return rangeCount, ranges[:min(len(ranges), maxListedBlockerCount)]
}
