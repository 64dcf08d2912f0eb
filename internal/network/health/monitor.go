// Package health finds a node, gateway or link that is alive but worse than its peers: in delay, packet
// loss, disk or CPU, or because it is cut. Each process judges itself from what its peers measure and relay, so the
// result needs no coordinator (journal/decisions/degraded-nodes.md). It affects only where leaders and clients are.
package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/transport"
)

// A node is busy in a period with minBusyWriteCount log writes, or with writes during half of it.
const minBusyWriteCount = 5

// A process that uses highCPUPercent of its CPUs during a period needs all of them in its bursts.
const highCPUPercent = 40

// Store is the part of multiraft.Store that a Monitor uses.
type Store interface {
	IsIdle() bool
	IsFlushOverdue() bool
	ListLivePeers() []string
	ListSilentPeers() []string
	NeedsPeerForQuorum(isSelected func(address string) bool) bool
	MeasureLogWrites() (writeCount uint64, writeTime time.Duration)
}

// Options configures a Monitor.
type Options struct {
	Environment
	Store Store
	// IsLoadHigh reports whether the node's own leaders can explain a late event loop.
	IsLoadHigh func() bool
	// MeasureCPUTime, if set, returns the CPU time of the process so far, divided by its number of CPUs.
	MeasureCPUTime func() time.Duration
	// MaxWriteCost is the cost of the writes, in flight on all gateways together, whose locks fit the node's memory.
	MaxWriteCost uint64
	// OnPeriod is called after each comparison.
	OnPeriod func(Status)
}

// Monitor judges one node and its links. All methods run on the loop.
type Monitor struct {
	prober
	options    Options
	startTime  time.Duration
	isDraining bool
	// blocked is from the latest period.
	blocked        blockedDegradation
	degradation    degradation
	peerStarvation peerStarvation
	pauses         pauseMeter
	falseAlarms    falseAlarms
	// pauseDelay is that of pauses at the end of the latest period.
	pauseDelay time.Duration
	// livePeers is from the latest tick.
	livePeers []string
	// gateways holds the peer names of the connected gateways that have ever sent a probe.
	gateways []string
	// cutTickCount counts the consecutive ticks at which a gateway could not reach this node.
	// cutGateways names such gateways, from minCutTickCount on.
	cutTickCount int
	cutGateways  []string
	// cutNodes holds the peers that, in the current period, only other nodes could reach.
	cutNodes map[string]bool
	// linkStates has an entry, by peer name, for each link that has recently had a cause.
	linkStates map[string]*hysteresis

	// These are the log's counters at the start of the current period.
	logWriteTime  time.Duration
	logWriteCount uint64
	// cpuTime is the result of MeasureCPUTime at that time.
	cpuTime time.Duration
}

// NewMonitor returns the Monitor of a healthy node.
func NewMonitor(options Options) *Monitor {
	return &Monitor{
		prober: newProber(options.Environment, CauseUnreachable), options: options, startTime: options.Loop.Now(),
		cutNodes: make(map[string]bool), linkStates: make(map[string]*hysteresis),
		pauses: pauseMeter{timing: options.Timing}, falseAlarms: falseAlarms{timing: options.Timing},
	}
}

// SetDraining selects whether peers must hand no leaders to the local node.
func (m *Monitor) SetDraining(isDraining bool) { m.isDraining = isDraining }

// RankSuccessor reports whether the peer at address is fitter to lead than the local node. A lower rank is better.
func (m *Monitor) RankSuccessor(address string) (rank int, isFitter bool) {
	peer := m.links[address]
	if peer == nil || !m.isRecent(peer.arrivalTime, maxMessageAge) {
		return 0, false
	}
	return int(peer.latest.severity), !peer.latest.isDraining && peer.latest.severity < m.GetStatus().Severity
}

// HandleTick must be called at each tick of the store. An idle, healthy node sends nothing.
func (m *Monitor) HandleTick() {
	m.livePeers = m.options.Store.ListLivePeers()
	m.updateCutGateways()
	if now := m.Loop.Now(); m.own.isBusy {
		m.pauses.addTick(now, now-m.tickTime-m.Timing.GetHeartbeatInterval())
	} else {
		m.pauses.addTick(now, 0) // An idle store ticks less often.
	}
	var silentNodes []string
	if m.countTick() || m.cutTickCount == minCutTickCount {
		m.endPeriod()
		silentNodes = m.options.Store.ListSilentPeers()
	}
	reports := m.collectGatewayReports()
	for _, address := range m.livePeers {
		if m.isProbeDue(address) || len(reports[address]) > 0 {
			m.sendMessage(address, message{
				probeTime: m.Loop.Now(), isDraining: m.isDraining, silentNodes: silentNodes, cutGateways: reports[address],
				maxWriteCost: m.options.MaxWriteCost, blocked: m.blocked, pauseDelay: m.pauseDelay, falseAlarmCost: m.falseAlarms.worstCost,
			})
		}
	}
}

// HandleFrame handles a protocol.FrameHealth, and ignores a malformed one.
func (m *Monitor) HandleFrame(sender string, frame []byte) {
	peer := m.receiveMessage(sender, frame)
	if peer == nil {
		return
	}
	if peer.latest.isAnswer {
		for _, address := range peer.latest.silentNodes {
			m.cutNodes[address] = true
		}
		return
	}
	answer := message{
		isAnswer: true, probeTime: peer.latest.probeTime, isDraining: m.isDraining,
		maxWriteCost: m.options.MaxWriteCost, blocked: m.blocked, pauseDelay: m.pauseDelay, falseAlarmCost: m.falseAlarms.worstCost,
	}
	for _, address := range peer.latest.silentNodes {
		if slices.Contains(m.livePeers, address) {
			answer.silentNodes = append(answer.silentNodes, address)
		}
	}
	if transport.IsNode(sender) {
		answer.cutGateways = m.collectGatewayReports()[sender]
	} else {
		m.describeOtherGateways(sender, &answer)
		answer.maxWriteCost = m.computeWriteShare(sender)
	}
	m.sendMessage(sender, answer)
}

// HandleDisconnect must be called when the connection to peer has closed.
func (m *Monitor) HandleDisconnect(peer string) {
	m.gateways = slices.DeleteFunc(m.gateways, func(name string) bool { return name == peer })
}

// describeOtherGateways completes an answer to the gateway sender. While that is
// degraded, the idle gateways are probed, because they could take its clients too.
func (m *Monitor) describeOtherGateways(sender string, answer *message) {
	m.gateways = insertName(m.gateways, sender)
	var busy []measurements
	healthyMargin := 0
	for _, name := range m.gateways {
		if getLinkName(name) == getLinkName(sender) {
			continue
		}
		peer := m.links[name]
		if m.links[sender].latest.severity >= SeverityDegraded && (peer == nil || !m.isRecent(peer.arrivalTime, period/2)) {
			m.sendMessage(name, message{probeTime: m.Loop.Now()})
		}
		switch {
		case peer == nil || !m.isRecent(peer.arrivalTime, maxMessageAge):
		case peer.latest.severity >= SeverityDegraded:
			healthyMargin--
		default:
			answer.onlineMask |= peer.latest.onlineMask
			answer.isSaturated = answer.isSaturated || peer.latest.isSaturated
			if healthyMargin++; peer.latest.isBusy && peer.latest.roundTrip > 0 {
				busy = append(busy, peer.latest.measurements)
			}
		}
	}
	answer.hasHealthyGateway, answer.otherGateway = healthyMargin > 0, getUpperMedians(busy)
}

func (m *Monitor) endPeriod() {
	busyNodes, elapsed, timerDelay := m.measureLinks()
	m.measureDisk(elapsed)
	var peers []measurements
	degradedCount := 0
	for _, peer := range busyNodes {
		if peers = append(peers, peer.latest.measurements); peer.latest.severity >= SeverityDegraded {
			degradedCount++
		}
	}
	normal, isCPUUsageHigh := getUpperMedians(peers), m.isCPUUsageHigh(elapsed)
	cause := m.findCause(normal, timerDelay)
	if peer := findOnlyUnpausedPeer(busyNodes); cause == "" && peer != nil && m.findCause(peer.latest.measurements, timerDelay) == CauseCPU {
		cause = CauseCPU
	}
	m.pauseDelay = m.pauses.getPauseDelay()
	hasOnlyPaused := cause == "" && m.own.isBusy && !m.options.IsLoadHigh() && m.pauses.isOutlier(busyNodes)
	if hasOnlyPaused {
		cause = CauseCPU
	}
	if arePeersStarved := m.peerStarvation.addPeriod(busyNodes); cause == CauseCPU && (isCPUUsageHigh || arePeersStarved) {
		cause = "" // Its own flushes, merges and scans delay it, or no other node would do better.
	} else if !isCPUUsageHigh && cause == "" && m.hasSteadyDelay(normal, timerDelay) {
		cause = CauseDelay
	}
	cause = cmp.Or(cause, m.judgeLinks())
	isFlushOverdue := m.options.Store.IsFlushOverdue()
	if isFlushOverdue {
		cause = CauseDisk
	}
	if timerDelay > m.Timing.Apply(maxTimerDelay) && m.options.IsLoadHigh() {
		cause = "" // Its leaders would saturate the next node too. Placement moves them one at a time.
	}

	// Only a minority may be degraded, or the load that one node sheds could evict the others in turn.
	previous, now, isMinority := m.GetStatus(), m.Loop.Now(), 2*degradedCount < len(peers)
	if cause != "" {
		m.falseAlarms.addCause(now, m.own.estimateDelay()+m.pauseDelay)
	}
	isClear := isFlushOverdue || m.falseAlarms.isExceeded(busyNodes)
	m.hysteresis.addPeriod(now, cause, isMinority && isClear, len(m.cutGateways))
	m.falseAlarms.endPeriod(now, &m.hysteresis, isMinority)
	m.recordDegradation(cause, hasOnlyPaused, previous.IsDegraded(), isClear && !isMinority)
	for _, peer := range busyNodes {
		m.yieldDegradation(peer.latest.blocked)
	}
	status := m.GetStatus()
	if status.IsDegraded() && !previous.IsDegraded() {
		m.Logger.Warn("node is degraded; handing over its leaders", "cause", status.Cause, "round_trip", m.own.roundTrip,
			"log_write_time", m.own.logWriteTime, "loss_ppm", m.own.lossPPM, "timer_delay", timerDelay, "pause_delay", m.pauseDelay,
			"cut_gateways", m.cutGateways)
	} else if previous.IsDegraded() && !status.IsDegraded() {
		m.Logger.Info("node is no longer degraded")
	}
	m.options.OnPeriod(status)
}

// isCPUUsageHigh must be called at the end of each period.
func (m *Monitor) isCPUUsageHigh(elapsed time.Duration) bool {
	previous := m.cpuTime
	if m.options.MeasureCPUTime != nil {
		m.cpuTime = m.options.MeasureCPUTime()
	}
	return 100*(m.cpuTime-previous) >= highCPUPercent*elapsed
}

func (m *Monitor) measureDisk(elapsed time.Duration) {
	totalCount, totalTime := m.options.Store.MeasureLogWrites()
	writeCount, writeTime := totalCount-m.logWriteCount, totalTime-m.logWriteTime
	m.logWriteCount, m.logWriteTime = totalCount, totalTime
	m.own.isBusy = !m.options.Store.IsIdle() && (writeCount >= minBusyWriteCount || 2*writeTime >= elapsed)
	m.own.logWriteTime = writeTime / time.Duration(max(writeCount, 1))
}
