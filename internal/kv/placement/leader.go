package placement

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
)

// descriptorCheckLimit bounds the reported descriptors that the leader looks up per report
// interval. After a restart of the whole cluster, every node asks about all its replicas.
const descriptorCheckLimit = 2000

// observation holds the reports that the leader has received from one store.
type observation struct {
	report *report
	// arrivalTime is on the scale of Host.GetTime, which unlike leader.clock runs while the leader is paused.
	arrivalTime time.Duration
	// node is the sender, whose new rack or address the registry may lack.
	node Node
	// awaitedReportCount counts the reports that must arrive, after a closed connection, to show that node runs.
	awaitedReportCount int
	// proposedDescriptors are those of the report that were new to the directory.
	proposedDescriptors []*protocol.Descriptor
	hasSurplusVoters    bool
	// lastReportTime and liveSince are on the scale of leader.clock.
	lastReportTime    time.Duration
	liveSince         time.Duration
	isSampleRequested bool
	// imbalancedRunCount counts the consecutive scheduler runs in which a leader could have left for balance.
	imbalancedRunCount int
	// delayedRunCount counts the consecutive scheduler runs in which its loop delay was too high.
	delayedRunCount int
	isOverloaded    bool
	// pastRunCount is the highest delayedRunCount of a brief delay. It counts until pastRunDeadline, on the scale of leader.clock.
	pastRunCount    int
	pastRunDeadline time.Duration
	// avoidDeadline, on the scale of leader.clock, is when a store that was overloaded may take leaders again.
	avoidDeadline time.Duration
}

// leader is the memory of one term of the placement leader. None of it is replicated.
type leader struct {
	*stateMachine
	// clock measures silence. It starts at the election and advances only when a report arrives, by
	// at most one report interval, so a leader that was paused or partitioned suspects no store.
	clock                                                 time.Duration
	lastArrivalTime                                       time.Duration
	observations                                          map[protocol.StoreID]*observation
	loadTrend                                             loadTrend
	weightLimits                                          weightLimits
	meanLoad                                              float64
	loadHistory, dataHistory, leaderHistory, cacheHistory demandHistory
	newTails                                              []newTail
	announcedTails                                        TailCount
	runningMoves                                          btree.Map[protocol.RangeID, *move]
	announcements                                         btree.Map[string, announcement]

	// seeds and gatewayGenerations are those of ClusterView. A check-in updates them, and raises the cluster version, from nextReviewTime on.
	seeds              []string
	gatewayGenerations map[string]uint64
	nextReviewTime     time.Duration

	// replacedDeadlines holds the time, on the scale of clock, until which the store of a replaced server counts as running.
	replacedDeadlines map[protocol.StoreID]time.Duration
	// addressChecks holds the latest check of each store that has asked for the name of another.
	addressChecks map[protocol.StoreID]*addressCheck
	// failedCopies holds the time, on the scale of clock, at which each is forgotten.
	failedCopies map[failedCopy]time.Duration
	// repair is nil until the first repair of the term.
	repair *repairProgress

	outageRecorder outageRecorder
	// ranking is nil until the liveness of all stores is known.
	ranking *siteRanking
	// colocationTime, on the scale of clock, is when a gateway was last known to share the machine of a node.
	colocationTime time.Duration
	// successors is the result of listSuccessors.
	successors map[protocol.StoreID][]protocol.StoreID
	// lostStores is that of reportFeedback.
	lostStores []protocol.StoreID

	checkCount      int
	checkCountReset time.Duration
}

func newLeader(machine *stateMachine) *leader {
	return &leader{
		stateMachine: machine, lastArrivalTime: machine.host.GetTime(), replacedDeadlines: make(map[protocol.StoreID]time.Duration),
		observations: make(map[protocol.StoreID]*observation), failedCopies: make(map[failedCopy]time.Duration),
		addressChecks: make(map[protocol.StoreID]*addressCheck), outageRecorder: outageRecorder{inherited: machine.outages, proposed: machine.outages},
	}
}

// isCurrent reports whether the term of l still lasts.
func (l *leader) isCurrent() bool { return l.leader == l }

func (l *leader) isLive(store protocol.StoreID) bool {
	observed := l.observations[store]
	return observed != nil && l.clock-observed.lastReportTime < l.getSilenceTimeout(observed)
}

func (l *leader) getSilenceTimeout(observed *observation) time.Duration {
	return l.timing.Apply(silentReportLimit * getReportInterval(observed.report.IsIdle))
}

func (l *leader) handleDisconnect(address string) {
	for _, observed := range l.observations {
		if observed.node.Address == address {
			// A node has one report in flight, which may have been received and not yet executed.
			observed.awaitedReportCount = 2
		}
	}
}

func (l *leader) handleReport(node Node, nodeReport *report, encodedDescriptors []byte) (*reportFeedback, error) {
	now := l.host.GetTime()
	l.clock += min(now-l.lastArrivalTime, l.timing.Apply(getReportInterval(nodeReport.IsIdle)))
	l.lastArrivalTime = now
	if feedback, err := l.refuseReplacedServer(node, nodeReport.ServerGeneration); feedback != nil || err != nil {
		return feedback, err
	}
	// Two processes with one name would otherwise supersede each other's store in turn.
	if holder, found := l.registry.byName.Get(node.Name); found && holder.Store != node.Store && holder.Address != node.Address &&
		holder.ServerGeneration >= l.getStoredGeneration(nodeReport.ServerGeneration) &&
		(l.isLive(holder.Store) || l.clock < l.timing.Apply(silenceTimeout)) {
		return nil, fmt.Errorf("node name %q belongs to the node at %s, which may be live", node.Name, holder.Address)
	}
	if isConfirmed, err := l.confirmTakeover(node, nodeReport.ProcessID); !isConfirmed {
		return new(reportFeedback), err
	}
	observed := cmp.Or(l.observations[node.Store], &observation{avoidDeadline: l.clock + nodeReport.AvoidDuration})
	if !l.isLive(node.Store) {
		// A restart does not make a machine faster, and a severe overload interrupts the reports.
		*observed = observation{liveSince: l.clock, avoidDeadline: observed.avoidDeadline}
		l.observations[node.Store] = observed
	}
	if observed.report != nil && observed.report.StartTime != nodeReport.StartTime {
		observed.awaitedReportCount = 0
	}
	observed.report, observed.lastReportTime, observed.arrivalTime = nodeReport, l.clock, now
	observed.node, observed.awaitedReportCount = node, max(0, observed.awaitedReportCount-1)
	for _, descriptor := range nodeReport.NewTails {
		l.addNewTail(descriptor, node.Store)
	}

	feedback := &reportFeedback{IsSampleRequested: observed.isSampleRequested, MeanLoad: l.meanLoad, WeightLimits: l.weightLimits, AvoidDuration: max(observed.avoidDeadline-l.clock, 0)}
	if entry, found := l.registry.stores.Get(node.Store); found {
		feedback.IsDraining = entry.State != StateActive
	}
	l.addRanking(feedback, node.Store)
	if feedback.Sites.Successors = l.successors[node.Store]; l.hotSet.LeaderCount > 0 && l.hotSet.hasMember(node.Store) {
		feedback.ActiveLeaderLimit = colocatedLeaderLimit
	}
	if nodeReport.IsUntrusted {
		feedback.LostStores = l.lostStores
	}
	feedback.HasSurplusVoters = observed.hasSurplusVoters
	feedback.DescriptorLimit = descriptorCheckLimit / max(l.registry.byName.Len(), len(l.observations))
	if nodeReport.NeedsRangeList && l.directory.isComplete() {
		feedback.HasStoreRanges, feedback.StoreRanges = true, l.directory.listStoreRanges(node.Store)
	}
	if !l.registry.isRegistered(node, l.getStoredGeneration(nodeReport.ServerGeneration)) {
		feedback.IsRegistrationRequired = true
		_, feedback.Revision = l.registry.findConflicts(node)
	}
	return feedback, l.checkDescriptors(observed, encodedDescriptors, feedback)
}

// checkDescriptors proposes the descriptors that are new to the directory and confirms the others.
// A node repeats a descriptor until it is confirmed.
func (l *leader) checkDescriptors(observed *observation, encoded []byte, feedback *reportFeedback) error {
	if l.clock >= l.checkCountReset {
		l.checkCount, l.checkCountReset = 0, l.clock+l.timing.Apply(reportInterval)
	}
	if l.checkCount >= descriptorCheckLimit {
		return nil
	}
	descriptors, err := decodeDescriptors(encoded)
	if err != nil {
		return fmt.Errorf("descriptors: %w", err)
	}
	l.checkCount += len(descriptors)
	observed.proposedDescriptors = nil
	var changes []byte
	for _, descriptor := range descriptors {
		overlaps, isNewest := l.directory.findOverlaps(descriptor)
		if isNewest {
			changes, observed.proposedDescriptors = descriptor.AppendTo(changes), append(observed.proposedDescriptors, descriptor)
			continue
		}
		feedback.Confirmed = append(feedback.Confirmed, descriptor.ID)
		if entry := overlaps[0]; entry.ID == descriptor.ID && entry.Generation > descriptor.Generation {
			feedback.Newer = append(feedback.Newer, entry)
		}
	}
	if len(changes) > 0 {
		l.proposeRanges(changes)
	}
	return nil
}

// getRoute adds the leader to descriptor if a member has reported the range as one of its hottest.
func (l *leader) getRoute(descriptor *protocol.Descriptor) protocol.Route {
	route := protocol.Route{Descriptor: descriptor}
	for _, replica := range descriptor.Replicas {
		if !l.isLive(replica.Store) {
			continue
		}
		for _, led := range l.observations[replica.Store].report.Leaders {
			if led.ID == descriptor.ID && led.Term > route.Term {
				route.Leader, route.Term = replica.ID, led.Term
			}
		}
	}
	return route
}

// getClusterState returns a private snapshot, in time proportional to the stores and copysets.
func (l *leader) getClusterState() *clusterState {
	state := &clusterState{
		settings:          l.settings,
		version:           l.processes.header.Version,
		directory:         l.directory,
		preferredRacks:    l.getPreferredRacks(),
		runningMoves:      l.runningMoves.Values(),
		repair:            l.getRepairStatus(),
		newTails:          l.newTails,
		announcedTails:    l.announcedTails,
		clock:             l.clock,
		hotReplaceAfter:   l.timing.Apply(hotReplaceAfter),
		leaderShrinkAfter: l.timing.Apply(leaderShrinkAfter),
		rejoinUptime:      l.timing.Apply(rejoinUptime),
		hotSet:            l.hotSet,
		loadTrend:         l.loadTrend,
		loadHistory:       l.loadHistory,
		dataHistory:       l.dataHistory,
		leaderHistory:     l.leaderHistory,
		cacheHistory:      l.cacheHistory,
		isLivenessKnown:   true,
		storesByID:        make(map[protocol.StoreID]*storeState, l.registry.stores.Len()),
		copysetsByID:      make(map[copysetID]*copysetState, l.directory.copysets.Len()),
	}
	registeredAddresses := make(map[string]bool, l.registry.byName.Len())
	l.registry.byName.Scan(func(_ string, entry *registration) bool {
		registeredAddresses[entry.Address] = true
		l.addStore(state, *entry)
		state.hasSeveralRacks = state.hasSeveralRacks || entry.Rack != state.stores[0].Rack
		return true
	})
	l.directory.copysets.Scan(func(_ copysetID, set *copyset) bool {
		for _, member := range set.template.Replicas {
			if state.storesByID[member.Store] != nil {
				continue
			}
			// A store that never reported has no name or rack.
			entry := &registration{Node: Node{Store: member.Store, Address: member.Address}, IsSuperseded: registeredAddresses[member.Address]}
			if superseded, found := l.registry.stores.Get(member.Store); found {
				entry = superseded
			}
			l.addStore(state, *entry)
		}
		state.addCopyset(*set)
		return true
	})
	state.nodeCount = countFunc(state.stores, (*storeState).isMember)
	l.addFailedCopies(state)
	l.markColocatedStores(state)
	state.findWaitingRanges()
	state.assignRoles()
	return state
}

func (l *leader) addStore(state *clusterState, entry registration) {
	store := &storeState{registration: entry, machine: entry.getMachine(), downtime: l.clock, isHeld: l.host.GetTime() < l.holdDeadlines[entry.Store]}
	store.isReplacedAndRunning = l.clock < l.replacedDeadlines[entry.Store]
	observed := l.observations[entry.Store]
	if observed == nil {
		store.inheritedOutage = l.outageRecorder.inherited[entry.Store]
	}
	switch {
	case l.isLive(entry.Store) && !entry.IsSuperseded:
		store.isLive, store.downtime, store.report = true, 0, *observed.report
		store.isReportCurrent = observed.node == entry.Node && observed.awaitedReportCount == 0 && l.host.GetTime()-observed.arrivalTime < l.getSilenceTimeout(observed)
		store.unrecordedRangeCount = countFunc(observed.proposedDescriptors, func(descriptor *protocol.Descriptor) bool {
			_, isNewest := l.directory.findOverlaps(descriptor)
			return isNewest
		})
		store.imbalancedRunCount = observed.imbalancedRunCount
		store.uptime = l.clock - observed.liveSince
		store.isStable = store.uptime >= l.timing.Apply(stableUptime)
		store.isProvingFences = observed.report.IsUntrusted && store.uptime < l.timing.Apply(fenceProofTimeout)
		store.loopDelay = max(observed.report.LoopDelay, l.timing.Apply(minSignificantDelay))
		store.delayFactor = getDelayFactor(observed.report.LoopDelay, l.timing)
		store.isOverloaded = observed.isOverloaded
		store.isAvoided = observed.delayedRunCount > 0 || l.clock < observed.avoidDeadline || store.report.Health.Severity > health.SeverityNone
		store.canKeepLeaders = store.isStable && l.clock >= observed.avoidDeadline && !store.report.Health.IsDegraded()
		store.staysDegraded = store.report.Health.Duration >= l.timing.Apply(degradedReplaceAfter)
	case observed != nil:
		store.downtime -= observed.lastReportTime
	case !entry.IsSuperseded && l.clock < l.timing.Apply(silenceTimeout):
		state.isLivenessKnown = false
	}
	l.rankStore(store)
	state.stores = append(state.stores, store)
	state.storesByID[entry.Store] = store
}

// addNewTail has the next scheduler run place an evidence range that holds no keys yet.
func (l *leader) addNewTail(descriptor *protocol.Descriptor, leaderStore protocol.StoreID) {
	if descriptor != nil && len(descriptor.StartKey) > 0 {
		l.newTails = append(l.newTails, newTail{descriptor: descriptor, leader: leaderStore})
	}
}
