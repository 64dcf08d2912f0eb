package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

const (
	// maxRepairCount and maxBalancingCount limit the replica moves of the whole cluster.
	maxRepairCount    = 256
	maxBalancingCount = 32
	// coldRepairSendFactor raises the limit on the moves of a store's ranges for the repair of cold ones.
	coldRepairSendFactor = 4
	// stableUptime is how long a store must have been live before balancing involves it.
	stableUptime = 3 * time.Second
	// hotReplaceAfter stands for Settings.ReplaceAfter in the ranges that transfers write, if other
	// nodes stand by. It outlasts the restart of a process.
	hotReplaceAfter = 5 * time.Second

	// A store is full below fullFraction of free space. It is nearly full below nearlyFullFraction,
	// if it also has less than half the mean fraction, since otherwise no move would help.
	fullFraction       = 0.01
	nearlyFullFraction = 0.1
	// It is also full without room for two ranges, of which a small disk keeps minReserveBytes or a twentieth.
	minReserveBytes = 512 << 20
)

type moveReason string

const (
	reasonRepair     moveReason = "repair"
	reasonVoterCount moveReason = "voter count"
	reasonRackSpread moveReason = "rack spread"
	reasonDiskSpace  moveReason = "disk space"
	reasonBalance    moveReason = "replica balance"
	reasonCopysets   moveReason = "copyset limit"
	reasonHotSet     moveReason = "hot set"
	reasonRole       moveReason = "node role"
	reasonNewTail    moveReason = "new tail"
	reasonDrain      moveReason = "drain"
	reasonLeaders    moveReason = "leader balance"
	reasonLoad       moveReason = "load balance"
	reasonOverload   moveReason = "overload"

	reasonRackPreference moveReason = "rack preference"
)

// move changes the voters of one range, its leader, or the first and then the second.
type move struct {
	reason     moveReason
	descriptor *protocol.Descriptor
	// voters is empty if the membership stays.
	voters []protocol.Location
	// oldLeader and newLeader are zero if the leader does not matter.
	oldLeader protocol.StoreID
	newLeader protocol.Location
}

// getTarget returns a descriptor with the voters of the move.
func (m *move) getTarget() *protocol.Descriptor {
	target := &protocol.Descriptor{StartKey: m.descriptor.StartKey, EndKey: m.descriptor.EndKey}
	for _, voter := range m.voters {
		target.Replicas = append(target.Replicas, protocol.Replica{Location: voter})
	}
	return target
}

type newTail struct {
	descriptor *protocol.Descriptor
	leader     protocol.StoreID
}

// storePlan holds what the scheduler derives for one store.
type storePlan struct {
	// needsReplacement is set if the replicas of the store have to be rebuilt elsewhere.
	needsReplacement bool
	// isRetained is set instead if the store is overdue, but no other rack can take its replicas.
	isRetained bool
	// keepsHistory exempts history from that. The whole site of the store is down, and holds a third of all data.
	keepsHistory bool
	// isLost is set if needsReplacement holds for the ranges that transfers write.
	isLost       bool
	isFull       bool
	isNearlyFull bool
	// receiveCount and sendCount count the moves that add a replica to the store, and the moves of
	// ranges that it holds.
	receiveCount int
	sendCount    int
	// hotReceiveCount and hotSendCount count only the ranges that transfers write.
	hotReceiveCount, hotSendCount int
	// leaderWeight is the load of the store plus a constant for each leader.
	leaderWeight float64
	// hasMisplacedLeader is set if planColocatedLeaders has listed the store in imbalancedStores.
	hasMisplacedLeader bool
	// tailLoad is the part of the load that is on evidence ranges.
	tailLoad float64
}

// schedule is the output of the scheduler.
type schedule struct {
	moves []*move
	// sampledStores have too many leaders, and are asked to also report some that are not hot.
	sampledStores []protocol.StoreID
	// imbalancedStores have a leader whose move would improve the balance.
	imbalancedStores []protocol.StoreID
	meanLoad         float64
	// isRepairing is set if a repair is running or waiting.
	isRepairing bool
}

// scheduler holds the state of one run. Its replica counts and copysets are those that the cluster
// will have once all running and planned moves have finished.
type scheduler struct {
	*clusterState
	schedule
	// racks holds, for each rack, the stores that can receive replicas.
	racks        [][]*storeState
	clusterRacks rackTable
	// remainingCount counts the stores that need no replacement, and remainingRackSizes does so per rack.
	remainingCount     int
	remainingRackSizes quorum.RackSizes
	// hasAbsentStore is set if one of those stores is down.
	hasAbsentStore   bool
	isMoving         map[protocol.RangeID]bool
	replicaMoveCount int
	idleLeaderWeight float64
}

// planMoves returns the moves to start. It is a deterministic function of state, which it consumes.
// It reads only those ranges from the directory that it considers moving.
func planMoves(state *clusterState) schedule {
	if !state.isLivenessKnown {
		return schedule{}
	}
	s := &scheduler{clusterState: state, isMoving: make(map[protocol.RangeID]bool), remainingRackSizes: make(quorum.RackSizes)}
	s.clusterRacks = buildRackTable(state.stores)
	s.classifyStores()
	s.computeLeaderWeights()
	for _, running := range state.runningMoves {
		s.projectMove(running, cmp.Or(state.directory.findRange(running.descriptor.StartKey), running.descriptor))
	}
	isHotSetDecided := s.planHotSet()
	for _, class := range s.listSpreadClasses() {
		s.markSurplusCopysets(class)
	}
	for _, tail := range state.newTails {
		s.planNewTail(tail)
	}
	s.isRepairing = isHotSetDecided && s.planShrinks()
	isRepairing, isRepairingHotSet := s.planRepairs()
	s.isRepairing = s.isRepairing || isRepairing
	if isHotSetDecided && !isRepairingHotSet {
		s.planGrowth()
	}
	if isHotSetDecided && isRepairing && !isRepairingHotSet {
		s.planHotRanges() // The repair of a cold node takes up to an hour, and uses no hot node.
	}
	if isHotSetDecided && !isRepairing {
		s.planRackSpread()
		s.planHotRanges()
		s.planEvictions()
		for _, class := range s.listSpreadClasses() {
			s.planReplicaBalance(class)
		}
		s.planCopysetLimit()
	}
	s.planRackPreference()
	s.planColocatedLeaders()
	s.planLeaders()
	return s.schedule
}

func (s *storeState) getFreeFraction() float64 {
	if s.report.TotalBytes == 0 {
		return 1
	}
	return float64(s.report.AvailableBytes) / float64(s.report.TotalBytes)
}

func (s *scheduler) classifyStores() {
	memberCounts, rackUptimes := make(map[string]int), make(map[string]time.Duration)
	var meanFreeFraction float64
	liveCount := countFunc(s.stores, isStoreLive)
	for _, store := range s.stores {
		if store.Rack != "" && store.isMember() {
			memberCounts[store.Rack]++
		}
		if store.isLive {
			rackUptimes[store.Rack] = max(rackUptimes[store.Rack], store.uptime)
			meanFreeFraction += store.getFreeFraction() / float64(liveCount)
		}
	}
	rackIndexes := make(map[string]int)
	for _, store := range s.stores {
		store.outage.Downtime = store.inheritedOutage.Downtime + store.downtime
		if rackUptime, isRackUp := rackUptimes[store.Rack]; isRackUp {
			store.outage.RackUptime = store.inheritedOutage.RackUptime + rackUptime
		}
		replaceAfter := s.settings.ReplaceAfter
		// The nodes of a rack return one by one, so the others get ReplaceAfter from the first.
		isRackDown := store.outage.RackUptime < replaceAfter
		if memberCounts[store.Rack] > 1 && isRackDown {
			replaceAfter = s.settings.ReplaceRackAfter
			store.keepsHistory = len(s.preferredRacks) > 0 && !store.IsSuperseded && store.State != StateDecommissioning
		}
		isOverdue := !store.isLive && store.outage.Downtime >= replaceAfter
		store.isRetained = isOverdue && isRackDown && len(store.copysets) > 0 && s.clusterRacks.isIrreplaceable(store.Rack)
		store.needsReplacement = store.IsSuperseded || store.State == StateDecommissioning || isOverdue && !store.isRetained
		if store.needsReplacement {
			continue
		}
		// A drained node is expected back, and so is one that went down together with its whole rack.
		hasFailedAlone := memberCounts[store.Rack] <= 1 || 2*rackUptimes[store.Rack] > store.downtime && store.downtime-rackUptimes[store.Rack] < s.hotReplaceAfter
		store.isLost = s.hasStandbys() && store.downtime >= s.hotReplaceAfter && store.State == StateActive && hasFailedAlone
		s.remainingCount++
		s.remainingRackSizes[store.Rack]++
		s.hasAbsentStore = s.hasAbsentStore || !store.isLive
		freeFraction := store.getFreeFraction()
		store.isFull = freeFraction < fullFraction || store.report.TotalBytes > 0 && store.report.AvailableBytes < min(2*s.settings.MaxRangeBytes, max(minReserveBytes, store.report.TotalBytes/20))
		store.isNearlyFull = freeFraction < min(nearlyFullFraction, meanFreeFraction/2)
		if store.canReceive() {
			if _, found := rackIndexes[store.Rack]; !found {
				rackIndexes[store.Rack], s.racks = len(s.racks), append(s.racks, nil)
			}
			s.racks[rackIndexes[store.Rack]] = append(s.racks[rackIndexes[store.Rack]], store)
		}
	}
}

// canReceive reports whether a repair may add a replica to the store.
func (s *storeState) canReceive() bool {
	return s.isLive && s.Name != "" && !s.needsReplacement && !s.isFull
}

// isPreferred reports whether a move that is not a repair may add a replica to the store.
func (s *storeState) isPreferred() bool {
	return s.canReceive() && !s.report.IsUntrusted && s.State == StateActive && !s.isNearlyFull
}

// isOutOfSpace reports whether replicas should leave the store. That starts at half the free space at
// which it stops receiving, so that the two rules do not alternate.
func (s *storeState) isOutOfSpace() bool {
	return s.isNearlyFull && s.getFreeFraction() < nearlyFullFraction/2
}

func countRack(stores []*storeState, rack string) int {
	return countFunc(stores, func(store *storeState) bool { return store.Rack == rack })
}

// countRackPairs returns the number of pairs of stores that share a rack.
func countRackPairs(stores []*storeState) (count int) {
	for index, store := range stores {
		count += countRack(stores[:index], store.Rack)
	}
	return count
}

func removeStore(stores []*storeState, removed *storeState) []*storeState {
	return slices.DeleteFunc(slices.Clone(stores), func(store *storeState) bool { return store == removed })
}

func containsAll(stores, subset []*storeState) bool {
	return !slices.ContainsFunc(subset, func(store *storeState) bool { return !slices.Contains(stores, store) })
}

// findCopyset returns the copyset of class that has exactly these voters, or nil.
func findCopyset(class rangeClass, voters []*storeState) *copysetState {
	for _, set := range voters[len(voters)-1].copysets {
		if set.holdsRanges(class) && len(set.stores) == len(voters) && containsAll(set.stores, voters) {
			return set
		}
	}
	return nil
}

// compareBool orders false before true.
func compareBool(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// hasCapacity reports whether the per-store limits allow another move from source to voters. A range that
// transfers write does not wait for the moves of other ranges, each of which can take a minute.
func (s *scheduler) hasCapacity(source *copysetState, voters []*storeState) bool {
	// A move counts for every holder, although only the leader sends. The copysets of a dead store often share another.
	sendLimit := 2 * s.settings.MovesPerNode
	if !source.class.isWrittenByTransfers() && slices.ContainsFunc(source.stores, source.mustVacate) {
		sendLimit *= coldRepairSendFactor
	}
	getCounts := func(store *storeState) (receiveCount, sendCount int) {
		if source.class.isWrittenByTransfers() {
			return store.hotReceiveCount, store.hotSendCount
		}
		return store.receiveCount, store.sendCount
	}
	return !slices.ContainsFunc(source.stores, func(store *storeState) bool {
		_, sendCount := getCounts(store)
		return store.isLive && sendCount >= sendLimit
	}) && !slices.ContainsFunc(voters, func(store *storeState) bool {
		receiveCount, _ := getCounts(store)
		return receiveCount >= s.settings.MovesPerNode && !slices.Contains(source.stores, store)
	})
}

// moveRange plans to give voters to one range of source for which isEligible, if not nil, returns
// true. It returns false if there is none, a per-store limit has been reached, or one rack would gain the majority.
func (s *scheduler) moveRange(reason moveReason, source *copysetState, voters []*storeState, isEligible func(*protocol.Descriptor) bool) bool {
	// The move of a waiting range would only hold the capacity of its stores until its timeout.
	if source.rangeCount <= len(source.waitingRanges) || !s.hasCapacity(source, voters) || s.createsMajorityRack(source, voters, len(voters)) {
		return false
	}
	for _, descriptor := range s.directory.listRanges(source.id, 2*s.settings.MovesPerNode+hotRangeCount+len(source.waitingRanges)) {
		// A range cannot be partitioned during a move, and its parts are quicker to copy.
		awaitsPartition := reason != reasonRepair && len(s.getWeightLimits().listPartitionKeys(descriptor)) > 0
		if !s.isMoving[descriptor.ID] && !s.isWaiting[descriptor.ID] && !awaitsPartition && (isEligible == nil || isEligible(descriptor)) {
			s.addMove(&move{reason: reason, descriptor: descriptor, voters: getLocations(voters)})
			return true
		}
	}
	return false
}

func getLocations(stores []*storeState) (locations []protocol.Location) {
	for _, store := range stores {
		locations = append(locations, store.GetLocation())
	}
	return locations
}

func (s *scheduler) addMove(planned *move) {
	s.moves = append(s.moves, planned)
	s.projectMove(planned, planned.descriptor)
}

// projectMove accounts for a move of the range whose descriptor is now current.
func (s *scheduler) projectMove(planned *move, current *protocol.Descriptor) {
	s.isMoving[planned.descriptor.ID] = true
	for _, storeID := range []protocol.StoreID{planned.oldLeader, planned.newLeader.Store} {
		if store := s.storesByID[storeID]; store != nil {
			store.isHeld = true
		}
	}
	if len(planned.voters) == 0 {
		return
	}
	s.replicaMoveCount++
	hotCount := 0
	if getRangeClass(current).isWrittenByTransfers() {
		hotCount = 1
	}
	if source := s.copysetsByID[newCopyset(current).id]; source != nil {
		source.addRanges(-1, -getRangeWeight(current))
		for _, store := range source.stores {
			store.sendCount, store.hotSendCount = store.sendCount+1, store.hotSendCount+hotCount
		}
	}
	for _, voter := range planned.voters {
		store := s.storesByID[voter.Store]
		if store == nil {
			return
		}
		if _, isMember := planned.descriptor.FindStore(voter.Store); !isMember {
			store.receiveCount, store.hotReceiveCount = store.receiveCount+1, store.hotReceiveCount+hotCount
		}
	}
	set := newCopyset(planned.getTarget())
	if s.copysetsByID[set.id] == nil {
		s.addCopyset(*set)
	}
	s.copysetsByID[set.id].addRanges(1, getRangeWeight(current))
}
