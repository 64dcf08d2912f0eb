package liveness

import (
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

// Heartbeat intervals between two reports, and after which the status in one is outdated.
const (
	reportTickCount        = 20
	joiningReportTickCount = 4
	statusTickCount        = 3 * reportTickCount
)

// CounterObserverGroup lets the hosts of one range observe the sync counter of every store, also of those
// that share no range with them. It works without Raft, so a whole-cluster restart cannot deadlock.
// For the same reason it carries the status of each store to the hosts, and abandoned stores to all.
//
// A store sends a report every second to the hosts, and to the gateways that have used it since the
// last one. A report is answered only until the answer has arrived, or if its incarnation, its descriptor of the range
// or its abandoned stores are outdated. Both carry that descriptor, so it is not persisted: a
// restarted store learns it from the seeds or from its peers.
type CounterObserverGroup struct {
	monitor   *Monitor
	seeds     []string
	send      func(address string, frame []byte)
	getStatus func() StoreStatus
	// descriptor is the newest known, or nil.
	descriptor *protocol.Descriptor
	// answeredStores holds the observer that last answered this incarnation from each address.
	answeredStores map[string]protocol.StoreID
	// isKnown is set once a store of the cluster has answered with a counter of the local one.
	isKnown bool
	// gateways holds the peer names that get the next report.
	gateways map[string]bool
	// statuses holds the latest report from each address.
	statuses map[string]reportedStatus
	// conflicts holds the latest report with a conflict of each store. Unlike a status, it outlasts the store's process and disk.
	conflicts map[protocol.StoreID]protocol.WaitReport
	// reportTick is the tick of the latest report, or zero.
	tick, reportTick int
}

type reportedStatus struct {
	StoreStatus
	store       protocol.StoreID
	incarnation uint64
	tick        int
}

// NewCounterObserverGroup returns a group whose hosts are not known yet.
func NewCounterObserverGroup(monitor *Monitor, seeds []string, send func(address string, frame []byte), getStatus func() StoreStatus) *CounterObserverGroup {
	return &CounterObserverGroup{
		monitor: monitor, seeds: seeds, send: send, getStatus: getStatus,
		answeredStores: make(map[string]protocol.StoreID), gateways: make(map[string]bool), statuses: make(map[string]reportedStatus),
		conflicts: make(map[protocol.StoreID]protocol.WaitReport),
	}
}

// ObserveDescriptor adopts descriptor, which may be nil, if it is newer than the known one.
func (g *CounterObserverGroup) ObserveDescriptor(descriptor *protocol.Descriptor) {
	// A foreign store must not replace the descriptor of the hosts that answer with its own.
	if isNewer(descriptor, g.descriptor) && (!g.monitor.mayBeForeign || !g.HasQuorumAnswered()) {
		g.descriptor = descriptor
	}
}

// GetDescriptor returns the newest known descriptor, or nil if there is none or it may be another cluster's.
func (g *CounterObserverGroup) GetDescriptor() *protocol.Descriptor { return g.newMessage().descriptor }

func isNewer(descriptor, other *protocol.Descriptor) bool {
	return descriptor != nil && (other == nil || descriptor.Generation > other.Generation)
}

// ObserveGateway records a frame from the gateway peer. A new one is asked for its counter at once.
// One that was idle learns the abandoned stores before it gets a response, such as a timestamp.
func (g *CounterObserverGroup) ObserveGateway(peer string) {
	if !g.gateways[peer] {
		if g.gateways[peer] = true; g.answeredStores[peer] == 0 || len(g.monitor.ListAbandonedStores()) > 0 {
			g.sendReport(peer, counterMessage{abandoned: g.newMessage().abandoned})
		}
	}
}

// HandleDisconnect forgets peer if it is a gateway, whose next connection has another name.
func (g *CounterObserverGroup) HandleDisconnect(peer string) {
	if !transport.IsNode(peer) {
		delete(g.gateways, peer)
		delete(g.answeredStores, peer)
	}
}

// HasQuorumAnswered reports whether the hosts that have answered this incarnation form a quorum.
// The local store counts if it is a host. Once an operator has given up their majority, all others suffice.
func (g *CounterObserverGroup) HasQuorumAnswered() bool { return g.hasQuorum(g.hasAnswered) }

func (g *CounterObserverGroup) hasQuorum(hasAnswered func(host protocol.Replica) bool) bool {
	isRemaining := func(host protocol.Replica) bool { return !g.monitor.IsAbandoned(host.Store) }
	isAwaited := func(host protocol.Replica) bool {
		return host.Role.CanVote() && isRemaining(host) && !hasAnswered(host)
	}
	if g.descriptor != nil && !g.descriptor.HasQuorum(isRemaining) {
		return !slices.ContainsFunc(g.descriptor.Replicas, isAwaited)
	}
	return g.descriptor != nil && g.descriptor.HasQuorum(hasAnswered)
}

func (g *CounterObserverGroup) hasAnswered(host protocol.Replica) bool {
	return host.Store == g.monitor.options.Store || g.monitor.hasAnswered[host.Store]
}

// MayBeForeign is Options.MayBeForeign until a quorum has answered and the cluster has shown that it
// knows the local store's random ID: as a host, or as a store whose counter it has seen.
func (g *CounterObserverGroup) MayBeForeign() bool { return g.monitor.mayBeForeign }

func (g *CounterObserverGroup) recognizeStore() {
	if m := g.monitor; m.mayBeForeign && g.HasQuorumAnswered() {
		_, isHost := g.descriptor.FindStore(m.options.Store)
		m.mayBeForeign = !isHost && !g.isKnown
	}
}

// ListWaits returns the current reports that have waits, in address order, and the number of those
// with StoreStatus.HasSharedAnchor.
func (g *CounterObserverGroup) ListWaits() (reports []protocol.WaitReport, sharedAnchorCount int) {
	maps.DeleteFunc(g.statuses, func(_ string, status reportedStatus) bool { return g.tick-status.tick > statusTickCount })
	for _, address := range slices.Sorted(maps.Keys(g.statuses)) {
		status := g.statuses[address]
		if status.HasSharedAnchor {
			sharedAnchorCount++
		}
		if len(status.Waits) > 0 {
			location := protocol.Location{Store: status.store, Address: address}
			reports = append(reports, protocol.WaitReport{Location: location, Incarnation: status.incarnation, Waits: status.Waits})
		}
	}
	return reports, sharedAnchorCount
}

// Tick must be called with Monitor.Tick. isJoining is set during the restart handshake.
func (g *CounterObserverGroup) Tick(tick int, isJoining bool) {
	g.tick = tick
	g.recognizeStore()
	if age := tick - g.reportTick; g.reportTick != 0 && age < reportTickCount && (!isJoining || age < joiningReportTickCount) {
		return
	}
	g.reportTick = tick
	report := g.newMessage()
	report.status = g.getStatus()
	for _, address := range g.listRecipients(isJoining) {
		g.sendReport(address, report)
	}
	for _, peer := range slices.Sorted(maps.Keys(g.gateways)) {
		g.sendReport(peer, counterMessage{abandoned: report.abandoned})
	}
	clear(g.gateways)
}

// ReportSoon makes the next Tick send the reports.
func (g *CounterObserverGroup) ReportSoon() { g.reportTick = 0 }

// newMessage returns what other stores may adopt from the local one.
func (g *CounterObserverGroup) newMessage() counterMessage {
	if g.monitor.mayBeForeign {
		return counterMessage{}
	}
	return counterMessage{abandoned: g.monitor.options.ObservedCounters.abandoned, descriptor: g.descriptor}
}

func (g *CounterObserverGroup) sendReport(address string, report counterMessage) {
	m := g.monitor
	if report.sender, report.incarnation = m.options.Store, m.incarnation; !m.mayBeForeign {
		report.recipient, report.counter = g.answeredStores[address], m.counter
	}
	g.send(address, report.encodeFrame())
}

func (g *CounterObserverGroup) listRecipients(isJoining bool) (addresses []string) {
	needsDescriptor, isHost := isJoining || g.descriptor == nil, false
	if g.descriptor != nil {
		_, isHost = g.descriptor.FindStore(g.monitor.options.Store)
		for _, host := range g.descriptor.Replicas {
			addresses = append(addresses, host.Address)
		}
	}
	if needsDescriptor || isHost {
		addresses = append(addresses, g.seeds...)
	}
	if needsDescriptor {
		for _, peer := range g.monitor.peers {
			addresses = append(addresses, peer.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// HandleFrame consumes the body of a protocol.FrameCounter from address. Of a gateway it takes only
// the counter of an answer.
func (g *CounterObserverGroup) HandleFrame(address string, reader *codec.Reader) {
	m, incoming := g.monitor, readCounterMessage(reader)
	if reader.Finish() != nil {
		return
	}
	if incoming.isAnswer && incoming.incarnation == m.incarnation && !m.IsAbandoned(incoming.sender) {
		m.recordAnswer(address, incoming.sender, incoming.counter)
		g.answeredStores[address] = incoming.sender
		if !transport.IsNode(address) && !m.mayBeForeign {
			g.sendReport(address, counterMessage{}) // The gateway may now record the counter.
		}
	}
	if !transport.IsNode(address) {
		return
	}
	if !m.IsAbandoned(incoming.sender) {
		g.adoptMessage(&incoming)
	}
	if !incoming.isAnswer {
		g.handleReport(address, &incoming)
	}
}

func (g *CounterObserverGroup) adoptMessage(incoming *counterMessage) {
	g.monitor.AbandonStores(incoming.abandoned)
	g.ObserveDescriptor(incoming.descriptor)
	if g.monitor.mayBeForeign && incoming.descriptor != nil {
		g.isKnown = g.isKnown || incoming.isAnswer && incoming.counter > 0
		// The generations of two clusters are not comparable.
		if !g.HasQuorumAnswered() && incoming.descriptor.HasQuorum(g.hasAnswered) {
			g.descriptor = incoming.descriptor
		}
	}
	g.recognizeStore()
}

func (g *CounterObserverGroup) handleReport(address string, report *counterMessage) {
	m := g.monitor
	m.observeIncarnation(report.sender, report.incarnation)
	g.statuses[address] = reportedStatus{report.status, report.sender, report.incarnation, g.tick}
	g.recordConflicts(address, report)
	isRecipient := report.recipient == m.options.Store
	if isRecipient && report.sender != m.options.Store {
		m.options.ObservedCounters.raiseCounter(report.sender, report.counter)
	}
	answer := g.newMessage()
	if !isRecipient || m.isSuperseded(report.sender, report.counter) || isNewer(answer.descriptor, report.descriptor) || len(answer.abandoned) > len(report.abandoned) {
		answer.isAnswer, answer.sender = true, m.options.Store
		answer.incarnation, answer.counter = report.incarnation, m.options.ObservedCounters.counters[report.sender]
		g.send(address, answer.encodeFrame())
	}
}
