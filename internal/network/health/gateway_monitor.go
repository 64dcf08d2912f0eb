package health

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

const (
	// A gateway is busy from minBusyOperationRate operations per second on, about 10 transfers.
	minBusyOperationRate = 60
	// From highOperationRatePerCPU on, a gateway uses about half of its capacity, so the others may have no room for its clients.
	highOperationRatePerCPU = 75_000
	// A gateway whose timers keep running maxGatewayTimerDelay late, before scaling, is saturated at any rate.
	maxGatewayTimerDelay = 3 * time.Millisecond
	// A link is cut once the node has been silent for minSilentTickCount ticks, and another node reaches it.
	// That is less than minCutTickCount, so a gateway that is cut off withdraws its report in time.
	minSilentTickCount = 4
	// A gateway is isolated if none of at least minIsolationNodeCount nodes has answered for as long.
	minIsolationNodeCount = 3
	// cutMemory, before scaling, is how long such a link counts, so that links which fail in turn add up.
	cutMemory = 5 * time.Second
	// handoverTickCount is the time that leaders get to leave the nodes which the gateway cannot reach.
	handoverTickCount = 20
	// Links that lose many packets or fail in turn keep returning. Leaders could not avoid them, so they
	// move only once none has returned for stableLinksDuration, before scaling.
	stableLinksDuration = 2 * time.Second
)

// Router is the part of router.Router that a GatewayMonitor uses.
type Router interface {
	ListActiveNodes() (live, silent []string)
	KeepNodesActive()
	CountOperations() uint64
	IsBlockedBy(addresses []string) bool
}

// GatewayOptions configures a GatewayMonitor.
type GatewayOptions struct {
	Environment
	Router   Router
	CPUCount int
	// CanServe is false while the gateway is not ready for another reason than its health.
	CanServe func() bool
}

// GatewayMonitor compares a gateway with the others, through the nodes. All methods run on the loop.
type GatewayMonitor struct {
	prober
	options GatewayOptions
	// operationCount is the router's counter at the start of the current period.
	operationCount uint64
	// hasHealthyPeer is set if another gateway could take the clients, and hasSaturatedPeer if one has no room for them.
	hasHealthyPeer, hasSaturatedPeer bool
	onlineMask                       uint64
	// maxWriteCost is zero until a node has answered.
	maxWriteCost uint64
	// isolatedTickCount counts the consecutive ticks at which every active node was silent.
	isolatedTickCount int
	siteIsolation     siteIsolation
	// saturation is degraded while this gateway has no room.
	saturation hysteresis
	// normal is from the latest period in which another gateway was busy.
	normal measurements
	// silentTickCounts counts the consecutive ticks at which a node was silent, and reached by another.
	// cutTimes has the latest time at which that count was at least minSilentTickCount.
	silentTickCounts map[string]int
	cutTimes         map[string]time.Duration
	// silentNodes is from the latest tick, and lastReturnTime is when one last ceased to be silent.
	silentNodes    []string
	lastReturnTime time.Duration
	// minorCutTickCount counts the consecutive ticks with cut links that a handover of leaders could avoid.
	// hasHandoverFailed is set if a range was still behind them after handoverTickCount.
	minorCutTickCount int
	hasHandoverFailed bool
}

// StartGatewayMonitor starts the monitor of a healthy gateway. It sends nothing while that is idle.
func StartGatewayMonitor(options GatewayOptions) *GatewayMonitor {
	m := &GatewayMonitor{prober: newProber(options.Environment, CauseCut), options: options, cutTimes: make(map[string]time.Duration)}
	m.isGateway, m.saturation.timing = true, m.Timing
	eventloop.Repeat(m.Loop, m.Timing.GetHeartbeatInterval(), m.handleTick)
	return m
}

// GetCause returns why clients should use another gateway, or "". Unless this one is isolated,
// that needs a healthy one, and a slow gateway is better than a saturated one.
func (m *GatewayMonitor) GetCause() Cause {
	if m.isIsolated() {
		return CauseCut
	}
	if cause := m.GetStatus().Cause; m.hasHealthyPeer && (!m.hasSaturatedPeer || cause == CauseCut) {
		return cause
	}
	return ""
}

// isIsolated has no hold time, because the whole cluster may have been down.
func (m *GatewayMonitor) isIsolated() bool {
	return m.ReachesNoNode() || m.siteIsolation.isCutOff()
}

// ReachesNoNode reports whether all active nodes have been silent for minSilentTickCount ticks.
func (m *GatewayMonitor) ReachesNoNode() bool { return m.isolatedTickCount >= minSilentTickCount }

// CheckHealth returns GetCause as an error, or nil.
func (m *GatewayMonitor) CheckHealth() error {
	if m.siteIsolation.isCutOff() {
		return errors.New("no node of another site answers the gateway")
	} else if m.isIsolated() {
		return errors.New("no node answers the gateway")
	} else if cause := m.GetCause(); cause != "" {
		return fmt.Errorf("the gateway is worse than the other gateways: cause=%s", cause)
	}
	return nil
}

// ExchangeOnlineMask sets the mask that the gateway's probes carry, and returns the union of the other gateways' masks.
// Only busy gateways probe, so only they take part.
func (m *GatewayMonitor) ExchangeOnlineMask(ownMask uint64) (otherMask uint64) {
	m.onlineMask = ownMask
	for _, peer := range m.links {
		otherMask |= peer.latest.onlineMask
	}
	return otherMask
}

// HandleFrame handles a protocol.FrameHealth, and ignores a malformed one.
func (m *GatewayMonitor) HandleFrame(sender string, frame []byte) {
	if probe, err := decodeFrame(frame); err == nil && !probe.isAnswer {
		answer := m.describeGateway()
		answer.isAnswer, answer.probeTime = true, probe.probeTime
		m.sendMessage(sender, answer)
	} else if peer := m.receiveMessage(sender, frame); peer != nil {
		m.siteIsolation.recordMessage(sender, peer.latest.site, m.getSite())
	}
}

func (m *GatewayMonitor) describeGateway() message {
	outgoing := message{onlineMask: m.onlineMask, isDraining: m.GetCause() != "", isSaturated: m.saturation.status.IsDegraded()}
	// Not all clients leave an unready gateway, so the nodes must heed its reports while that helps.
	if m.GetCause() == CauseCut && m.minorCutTickCount > 0 && !m.hasHandoverFailed {
		outgoing.isDraining = false
	}
	if !m.options.CanServe() {
		outgoing.severity = SeverityDegraded
	}
	return outgoing
}

func (m *GatewayMonitor) handleTick() {
	if m.GetStatus().IsDegraded() || m.isolatedTickCount > 0 {
		m.options.Router.KeepNodesActive()
	}
	live, silent := m.options.Router.ListActiveNodes()
	if m.isolatedTickCount++; len(live) > 0 || len(silent) < minIsolationNodeCount {
		m.isolatedTickCount = 0
	}
	cutCount := m.countCutLinks(silent, len(live)+len(silent))
	if m.countTick() || cutCount > 0 && !m.GetStatus().IsDegraded() {
		m.endPeriod(cutCount)
	}
	probe := m.describeGateway()
	probe.probeTime, probe.silentNodes = m.Loop.Now(), silent
	m.siteIsolation.countTick()
	for _, address := range m.siteIsolation.addContacts(live) {
		if m.isProbeDue(address) || len(silent) > 0 || m.siteIsolation.isSuspected() {
			m.sendMessage(address, probe)
		}
	}
}

// countCutLinks returns zero unless moving leaders is no remedy: most links are cut, or a range has stayed
// behind a cut for a second. The gateway then remains degraded while any link is cut.
func (m *GatewayMonitor) countCutLinks(silent []string, activeCount int) int {
	var cutNodes []string
	tickCounts := make(map[string]int)
	for _, address := range silent {
		for _, peer := range m.links {
			if m.isRecent(peer.arrivalTime, maxMessageAge) && slices.Contains(peer.latest.silentNodes, address) {
				tickCounts[address] = m.silentTickCounts[address] + 1
			}
		}
		if tickCounts[address] >= minSilentTickCount {
			cutNodes, m.cutTimes[address] = append(cutNodes, address), m.Loop.Now()
		}
	}
	m.silentTickCounts = tickCounts
	maps.DeleteFunc(m.cutTimes, func(_ string, cutTime time.Duration) bool { return !m.isRecent(cutTime, cutMemory) })
	// Most of the silent nodes may share no range with a live one, which therefore cannot confirm them.
	isMostlyCut := 2*max(len(m.cutTimes), len(silent)) > activeCount
	if slices.ContainsFunc(m.silentNodes, func(address string) bool { return !slices.Contains(silent, address) }) {
		m.lastReturnTime = m.Loop.Now()
	}
	m.silentNodes = silent
	isBlocked := len(cutNodes) > 0 && m.options.Router.IsBlockedBy(cutNodes)
	if m.minorCutTickCount++; len(cutNodes) == 0 || 2*len(silent) > activeCount || m.isRecent(m.lastReturnTime, stableLinksDuration) {
		m.minorCutTickCount = 0
	}
	m.hasHandoverFailed = m.minorCutTickCount >= handoverTickCount && (m.hasHandoverFailed || isBlocked)
	if len(cutNodes) > 0 && (isMostlyCut || m.GetStatus().Cause == CauseCut || isBlocked) {
		return len(cutNodes)
	}
	return 0
}

func (m *GatewayMonitor) endPeriod(cutCount int) {
	_, elapsed, timerDelay := m.measureLinks()
	operationCount := m.options.Router.CountOperations()
	operationRate := float64(operationCount-m.operationCount) / elapsed.Seconds()
	m.operationCount = operationCount
	previous := m.GetStatus()
	m.own.isBusy = operationRate >= minBusyOperationRate || previous.IsDegraded()
	if m.own.roundTrip > 0 {
		// No node probes a gateway, so only its timers show how long a frame waits for its CPU.
		m.own.roundTrip += max(timerDelay, 0)
	}
	var saturationCause Cause
	if timerDelay > m.Timing.Apply(maxGatewayTimerDelay) {
		saturationCause = CauseCPU
	}
	m.saturation.addPeriod(m.Loop.Now(), saturationCause, true, 0)
	var others []measurements
	// Without any answer, a degraded gateway knows nothing new of the others.
	m.hasHealthyPeer, m.hasSaturatedPeer = m.hasHealthyPeer && len(m.links) == 0 && previous.IsDegraded(), false
	for _, peer := range m.links {
		m.hasHealthyPeer, m.hasSaturatedPeer = m.hasHealthyPeer || peer.latest.hasHealthyGateway, m.hasSaturatedPeer || peer.latest.isSaturated
		if peer.latest.hasHealthyGateway && peer.latest.otherGateway.isBusy {
			others = append(others, peer.latest.otherGateway)
		}
	}
	var cause Cause
	if operationRate < float64(highOperationRatePerCPU*m.options.CPUCount) {
		m.normal = cmp.Or(getUpperMedians(others), m.normal)
		if len(others) > 0 || previous.IsDegraded() && m.hasHealthyPeer {
			cause = m.findCause(m.normal, timerDelay)
		}
	}
	m.hysteresis.addPeriod(m.Loop.Now(), cause, true, cutCount)
	if status := m.GetStatus(); status.IsDegraded() && !previous.IsDegraded() {
		m.Logger.Warn("gateway is degraded", "cause", status.Cause, "round_trip", m.own.roundTrip, "loss_ppm", m.own.lossPPM,
			"timer_delay", timerDelay, "cut_link_count", cutCount, "has_healthy_peer", m.hasHealthyPeer)
	} else if previous.IsDegraded() && !status.IsDegraded() {
		m.Logger.Info("gateway is no longer degraded")
	}
}
