// Package health finds a node that is alive but worse than its peers: in delay, packet loss, disk or
// CPU, or because a gateway cannot reach it. Each node judges itself from what its peers measure and
// relay, so the result needs no coordinator (journal/degraded-nodes.md). It affects only where leaders are.
package health

import (
	"log/slog"
	"maps"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

// Durations are before protocol.Timing is applied.
const (
	// period is the time between two comparisons.
	period = 250 * time.Millisecond
	// A peer's message counts for maxMessageAge.
	maxMessageAge = 2 * period
	// A node is busy in a period with minBusyWriteCount log writes, or with writes during half of it.
	minBusyWriteCount = 5
)

// Store is the part of multiraft.Store that a Monitor uses.
type Store interface {
	IsIdle() bool
	ListLivePeers() []string
	MeasureLogWrites() (writeCount uint64, writeTime time.Duration)
}

// Options configures a Monitor.
type Options struct {
	Loop    eventloop.Loop
	Network transport.Network
	Timing  protocol.Timing
	Logger  *slog.Logger
	Store   Store
	// IsLoadHigh reports whether the node's own leaders can explain a late event loop.
	IsLoadHigh func() bool
	// OnPeriod is called after each comparison.
	OnPeriod func(Status)
}

// Monitor measures one node and its links. All methods run on the loop.
type Monitor struct {
	options        Options
	startTime      time.Duration
	links          map[string]*link
	gatewayReports map[string]gatewayReport
	own            measurements
	hysteresis     hysteresis
	isDraining     bool
	// unreachableTickCount counts the consecutive ticks at which a gateway could not reach this node.
	// unreachableCount is the number of such gateways, from minUnreachableTickCount on.
	unreachableTickCount int
	unreachableCount     uint16

	// These describe the current period. The log's counters are those at its start.
	periodStartTime, logWriteTime time.Duration
	logWriteCount                 uint64
	tickCount                     int
}

// NewMonitor returns the Monitor of a healthy node.
func NewMonitor(options Options) *Monitor {
	return &Monitor{
		options: options, links: make(map[string]*link), gatewayReports: make(map[string]gatewayReport),
		hysteresis: hysteresis{timing: options.Timing}, startTime: options.Loop.Now(),
	}
}

// GetStatus returns the status of the local node.
func (m *Monitor) GetStatus() Status { return m.hysteresis.status }

// SetDraining selects whether peers must hand no leaders to the local node.
func (m *Monitor) SetDraining(isDraining bool) { m.isDraining = isDraining }

// RankSuccessor reports whether the peer at address is fitter to lead than the local node. A lower rank is better.
func (m *Monitor) RankSuccessor(address string) (rank int, isFitter bool) {
	peer := m.findCurrentLink(address)
	if peer == nil {
		return 0, false
	}
	return int(peer.latest.severity), !peer.latest.isDraining && peer.latest.severity < m.GetStatus().Severity
}

func (m *Monitor) findCurrentLink(address string) *link {
	if peer := m.links[address]; peer != nil && m.options.Loop.Now()-peer.arrivalTime <= m.options.Timing.Apply(maxMessageAge) {
		return peer
	}
	return nil
}

// HandleTick must be called at each tick of the store. An idle, healthy node sends nothing.
func (m *Monitor) HandleTick() {
	now, addresses := m.options.Loop.Now(), m.options.Store.ListLivePeers()
	m.updateReachability(now)
	m.tickCount++
	isPeriodOver := now-m.periodStartTime >= m.options.Timing.Apply(period) || m.unreachableTickCount == minUnreachableTickCount
	if isPeriodOver {
		m.endPeriod(now, addresses)
	}
	isProbing := m.own.isBusy || m.GetStatus().IsDegraded()
	for _, address := range addresses {
		peer := m.links[address]
		if isProbing && (isPeriodOver || peer != nil && peer.latest.isBusy) || m.countUnreachableGateways(address) > 0 {
			m.sendMessage(address, message{probeTime: now})
		}
	}
}

func (m *Monitor) sendMessage(address string, outgoing message) {
	outgoing.measurements, outgoing.severity, outgoing.isDraining = m.own, m.GetStatus().Severity, m.isDraining
	outgoing.unreachableCount = m.countUnreachableGateways(address)
	if peer := m.links[address]; peer != nil {
		outgoing.linkRoundTrip, outgoing.sentLossPPM = peer.roundTrip, peer.loss.getLossPPM()
	}
	m.options.Network.Send(address, outgoing.encodeFrame())
}

// HandleFrame handles a protocol.FrameHealth, and ignores a malformed one.
func (m *Monitor) HandleFrame(sender string, frame []byte) {
	now, reader := m.options.Loop.Now(), codec.NewReader(frame[1:])
	if !transport.IsNode(sender) {
		if addresses := protocol.ReadUnreachableNodes(&reader); reader.Err() == nil {
			m.gatewayReports[sender] = gatewayReport{addresses, now}
		}
		return
	}
	incoming := readMessage(&reader)
	if reader.Err() != nil {
		return
	}
	peer := m.links[sender]
	if peer == nil {
		peer = new(link)
		m.links[sender] = peer
	}
	if peer.latest, peer.arrivalTime = incoming, now; !incoming.isAnswer {
		m.sendMessage(sender, message{isAnswer: true, probeTime: incoming.probeTime})
	} else if incoming.probeTime <= now { // Otherwise an earlier process sent the probe.
		peer.roundTripSum += now - incoming.probeTime
		peer.answerCount++
	}
}

func (m *Monitor) endPeriod(now time.Duration, addresses []string) {
	elapsed := now - m.periodStartTime
	timerDelay := elapsed/time.Duration(m.tickCount) - m.options.Timing.GetHeartbeatInterval()
	m.periodStartTime, m.tickCount = now, 0
	m.measureDisk(elapsed)
	maps.DeleteFunc(m.links, func(address string, _ *link) bool { return m.findCurrentLink(address) == nil })

	var busyPeers []measurements
	var roundTrips []time.Duration
	var losses []uint32
	degradedCount := 0
	for _, address := range addresses {
		peer := m.links[address]
		if peer == nil {
			continue
		}
		peer.endPeriod()
		if !peer.latest.isBusy || peer.roundTrip == 0 {
			continue
		}
		if counter, isCounted := m.options.Network.(transport.SegmentCounter); isCounted {
			peer.loss.addCounters(counter.CountSegments(address))
		}
		busyPeers, roundTrips = append(busyPeers, peer.latest.measurements), append(roundTrips, max(peer.roundTrip, peer.latest.linkRoundTrip))
		if peer.loss.hasEstimate() {
			losses = append(losses, max(peer.loss.getLossPPM(), peer.latest.sentLossPPM))
		}
		if peer.latest.severity >= SeverityDegraded {
			degradedCount++
		}
	}
	m.own.roundTrip, m.own.lossPPM = getLowerMedian(roundTrips), getLowerMedian(losses)

	// Only a minority may be degraded, or the load that one node sheds could evict the others in turn.
	previous := m.GetStatus()
	m.hysteresis.addPeriod(now, m.findCause(busyPeers, timerDelay), 2*degradedCount < len(busyPeers), m.unreachableCount)
	status := m.GetStatus()
	if status.IsDegraded() && !previous.IsDegraded() {
		m.options.Logger.Warn("node is degraded; handing over its leaders", "cause", status.Cause, "round_trip", m.own.roundTrip,
			"log_write_time", m.own.logWriteTime, "loss_ppm", m.own.lossPPM, "timer_delay", timerDelay, "unreachable_gateway_count", m.unreachableCount)
	} else if previous.IsDegraded() && !status.IsDegraded() {
		m.options.Logger.Info("node is no longer degraded")
	}
	m.options.OnPeriod(status)
}

func (m *Monitor) measureDisk(elapsed time.Duration) {
	totalCount, totalTime := m.options.Store.MeasureLogWrites()
	writeCount, writeTime := totalCount-m.logWriteCount, totalTime-m.logWriteTime
	m.logWriteCount, m.logWriteTime = totalCount, totalTime
	m.own.isBusy = !m.options.Store.IsIdle() && (writeCount >= minBusyWriteCount || 2*writeTime >= elapsed)
	m.own.logWriteTime = writeTime / time.Duration(max(writeCount, 1))
}
