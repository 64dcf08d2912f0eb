package health

import (
	"log/slog"
	"maps"
	"time"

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
	// A tick that is later than maxTickDelay reveals a pause.
	maxTickDelay = 10 * time.Millisecond
)

// From these rates on, in bytes per second, a link or all links of a process may be full although nothing is faulty.
const loadedLinkRate, loadedProcessRate = 25e6, 100e6

// Environment is what the monitors of both kinds of process use.
type Environment struct {
	Loop    eventloop.Loop
	Network transport.Network
	Timing  protocol.Timing
	Logger  *slog.Logger
	// GetSite, if set, returns the rack of the process while racks count as sites, and otherwise "".
	GetSite func() string
}

// prober measures the links of a node or gateway.
type prober struct {
	Environment
	links map[string]*link
	own   measurements
	// unloaded has the lower medians of the links that are not loaded.
	unloaded   pathQuality
	hysteresis hysteresis
	isGateway  bool
	// siteRoundTrips has the least round trip of the latest period to any node of each site.
	siteRoundTrips map[string]time.Duration
	// periodStartTime and tickCount describe the current period.
	periodStartTime time.Duration
	tickCount       int
	// pauseDuration is the time between the two ticks around the latest pause of this process, which ended at pauseTime.
	tickTime, pauseTime, pauseDuration time.Duration
}

func newProber(environment Environment, cutCause Cause) prober {
	return prober{
		Environment: environment, links: make(map[string]*link), siteRoundTrips: make(map[string]time.Duration),
		hysteresis: hysteresis{timing: environment.Timing, cutCause: cutCause}, periodStartTime: environment.Loop.Now(),
	}
}

// GetStatus returns the status of the local process.
func (p *prober) GetStatus() Status { return p.hysteresis.status }

func (p *prober) isRecent(eventTime, maxAge time.Duration) bool {
	return p.Loop.Now()-eventTime <= p.Timing.Apply(maxAge)
}

// countTick reports whether the tick ends a period.
func (p *prober) countTick() (isPeriodOver bool) {
	now := p.Loop.Now()
	if interval := now - p.tickTime; interval > p.Timing.GetHeartbeatInterval()+p.Timing.Apply(maxTickDelay) {
		p.pauseTime, p.pauseDuration, p.own.peakDelay = now, interval, max(p.own.peakDelay, interval)
	}
	p.tickTime, p.tickCount = now, p.tickCount+1
	return now-p.periodStartTime >= p.Timing.Apply(period)
}

// getRecentPause bounds the delay that a pause has caused to the probes whose results are still reported.
func (p *prober) getRecentPause() time.Duration {
	if p.isRecent(p.pauseTime, maxMessageAge+maxTickDelay) {
		return p.pauseDuration
	}
	return 0
}

// isProbeDue selects each tick for a busy peer, and one per period for any other.
func (p *prober) isProbeDue(address string) bool {
	peer := p.links[address]
	return (p.own.isBusy || p.GetStatus().IsDegraded()) && (p.tickCount == 0 || peer != nil && peer.latest.isBusy)
}

// sendMessage adds the measurements to outgoing.
func (p *prober) sendMessage(address string, outgoing message) {
	outgoing.measurements, outgoing.severity = p.own, max(outgoing.severity, p.GetStatus().Severity)
	outgoing.hasPaused, outgoing.site = p.getRecentPause() > 0, p.getSite()
	if peer := p.links[address]; peer != nil {
		outgoing.linkRoundTrip, outgoing.linkMinRoundTrip, outgoing.linkPeakDelay = peer.roundTrip, peer.minRoundTrip, peer.peakDelay
		outgoing.sentLossPPM, outgoing.siteRoundTrip = peer.loss.getLossPPM(), p.siteRoundTrips[peer.latest.site]
	}
	p.Network.Send(address, outgoing.encodeFrame())
}

// receiveMessage records frame in the link of sender. It returns nil if frame is malformed.
func (p *prober) receiveMessage(sender string, frame []byte) *link {
	incoming, err := decodeFrame(frame)
	if err != nil {
		return nil
	}
	peer, now := p.links[sender], p.Loop.Now()
	if peer == nil {
		peer = new(link)
		p.links[sender] = peer
	}
	// A later probeTime is that of an earlier process. A node probes a gateway only while that is
	// silent, so such a round trip would be too long, and no later one would replace it.
	if peer.latest, peer.arrivalTime = incoming, now; incoming.isAnswer && incoming.probeTime <= now && transport.IsNode(sender) {
		peer.addRoundTrip(now - incoming.probeTime)
	}
	return peer
}

// measureLinks ends the period, updates the medians, and returns the measured links to busy nodes.
func (p *prober) measureLinks() (busyNodes []*link, elapsed, timerDelay time.Duration) {
	now := p.Loop.Now()
	elapsed = now - p.periodStartTime
	timerDelay = elapsed/time.Duration(p.tickCount) - p.Timing.GetHeartbeatInterval()
	p.periodStartTime, p.tickCount = now, 0
	maps.DeleteFunc(p.links, func(_ string, peer *link) bool { return !p.isRecent(peer.arrivalTime, maxMessageAge) })
	p.measureTraffic(elapsed)
	p.measureSites()
	var roundTrips, peakDelays, unloadedRoundTrips []time.Duration
	var losses, unloadedLosses []uint32
	for address, peer := range p.links {
		if peer.endPeriod(p.getDistance(peer)); !peer.latest.isBusy || peer.roundTrip == 0 || !transport.IsNode(address) {
			continue
		}
		busyNodes, roundTrips = append(busyNodes, peer), append(roundTrips, max(peer.roundTrip, peer.latest.linkRoundTrip))
		if peakDelays = append(peakDelays, peer.getPeakDelay()); !peer.isLoaded {
			unloadedRoundTrips = append(unloadedRoundTrips, peer.getMinRoundTrip())
		}
		if peer.loss.hasEstimate() {
			if losses = append(losses, peer.getLossPPM()); !peer.isLoaded {
				unloadedLosses = append(unloadedLosses, peer.getLossPPM())
			}
		}
	}
	p.own.roundTrip, p.own.peakDelay, p.own.lossPPM = getLowerMedian(roundTrips), max(getLowerMedian(peakDelays), p.getRecentPause()), p.getMedianLoss(losses)
	p.unloaded = pathQuality{minRoundTrip: getLowerMedian(unloadedRoundTrips), lossPPM: p.getMedianLoss(unloadedLosses)}
	return busyNodes, elapsed, timerDelay
}

func (p *prober) getMedianLoss(losses []uint32) uint32 {
	// A follower may have traffic on only one link. If it adopted that link's loss, its leader would be no outlier.
	if len(losses) < 2 && !p.GetStatus().IsDegraded() {
		return 0
	}
	return getLowerMedian(losses)
}

// measureTraffic updates the loss and isLoaded of each link.
func (p *prober) measureTraffic(elapsed time.Duration) {
	counter, isCounted := p.Network.(transport.TrafficCounter)
	if !isCounted {
		return
	}
	var totalByteCount uint64
	for address, peer := range p.links {
		// A degraded gateway has no traffic but its probes, which would otherwise hide its loss at once.
		isSparse := p.GetStatus().IsDegraded() && p.isGateway || !transport.IsNode(address) && peer.latest.isDraining
		byteCount := peer.addCounts(counter.CountTraffic(address), isSparse)
		peer.periodByteCounts = [2]uint64{byteCount, peer.periodByteCounts[0]}
		peer.isLoaded, totalByteCount = float64(byteCount) >= loadedLinkRate*elapsed.Seconds(), totalByteCount+byteCount
	}
	if float64(totalByteCount) >= loadedProcessRate*elapsed.Seconds() {
		for _, peer := range p.links {
			peer.isLoaded = true
		}
	}
}
