package simbench

import (
	"strings"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	maxPacketBytes = 60_000
	// interfaceTimePerByte adds to Hardware.PacketCost.
	interfaceTimePerByte = 4 * time.Nanosecond
	// A frame occupies the loops of its sender and its receiver for these times.
	loopTimePerFrame = 8 * time.Microsecond
	loopTimePerByte  = 4 * time.Nanosecond
	loopbackDelay    = 50 * time.Microsecond
	meanPauseTime    = 3 * time.Millisecond
)

// Hardware describes the machines of a simulated cluster. CPU contention and disk reads are not modelled.
type Hardware struct {
	// RoundTrip is the mean between two machines. JitterShare of it is exponentially distributed.
	RoundTrip   time.Duration
	JitterShare float64
	SyncTime    time.Duration
	// PacketCost is the time for which a packet in either direction occupies a machine's network
	// interface. The interface also pauses for PauseShare of the time, as that of a virtual machine does.
	PacketCost time.Duration
	PauseShare float64
	// SeparatesFrames makes each frame a packet, as where the queue is below TCP, which cannot merge them.
	SeparatesFrames bool
}

// VirtualMachines is fitted to clusters of separate virtual machines (journal/decisions/simulated-load.md).
var VirtualMachines = Hardware{
	RoundTrip: 2200 * time.Microsecond, JitterShare: 0.2, SyncTime: 1500 * time.Microsecond, PacketCost: 30 * time.Microsecond, PauseShare: 0.03,
}

// machine has one network interface, which handles the packets of both directions in arrival order.
type machine struct{ idleTime, nextPauseTime time.Duration }

// packet absorbs later frames of its connection until an interface starts on it, as a TCP segment does.
type packet struct {
	startTime  time.Duration
	byteCount  int
	deliveries []func()
}

// connection is one direction between two processes.
type connection struct {
	source, target *machine
	// outgoing and incoming are the latest packets in the queues of source and of target.
	outgoing, incoming *packet
	lastArrivalTime    time.Duration
	// counts.ByteCount covers only this direction.
	counts transport.TrafficCounts
}

// network delivers every frame in order, through the interfaces of both machines.
type network struct {
	Hardware
	world         *simworld.World
	machines      map[string]*machine
	connections   map[[2]string]*connection
	getImpairment func(from, to string) Impairment

	gatewayFrameCount, peerFrameCount, raftFrameCount uint64
}

func newNetwork(world *simworld.World, hardware Hardware) *network {
	n := &network{Hardware: hardware, world: world, machines: map[string]*machine{}, connections: map[[2]string]*connection{}}
	n.getImpairment = func(_, _ string) Impairment { return Impairment{} }
	world.Transmit, world.CountTraffic = n.transmitFrame, n.countTraffic
	return n
}

func getHost(peer string) string {
	host, _, _ := strings.Cut(peer, ":")
	return host
}

func (n *network) getMachine(peer string) *machine {
	host := getHost(peer)
	if n.machines[host] == nil {
		n.machines[host] = &machine{nextPauseTime: n.world.Now() + n.drawPauseInterval()}
	}
	return n.machines[host]
}

func (n *network) drawExponential(mean float64) time.Duration {
	return time.Duration(n.world.GetRandom().ExpFloat64() * mean)
}

func (n *network) drawPauseInterval() time.Duration {
	if n.PauseShare == 0 {
		return 0
	}
	return n.drawExponential(float64(meanPauseTime) * (1 - n.PauseShare) / n.PauseShare)
}

func (n *network) transmitFrame(from, to string, frame []byte, deliver func()) {
	if transport.IsNode(from) && transport.IsNode(to) {
		n.peerFrameCount++
	} else {
		n.gatewayFrameCount++
	}
	if len(frame) > 0 && frame[0] == protocol.FramePeer {
		n.raftFrameCount++
	}
	n.occupyLoop(from, len(frame))
	n.transmitBytes(from, to, len(frame), func() {
		n.occupyLoop(to, len(frame))
		deliver()
	})
}

func (n *network) occupyLoop(peer string, byteCount int) {
	if process := n.world.FindProcess(peer); process != nil {
		process.AddLoopTime(loopTimePerFrame + time.Duration(byteCount)*loopTimePerByte)
	}
}

func (n *network) transmitBytes(from, to string, byteCount int, deliveries ...func()) {
	link := n.connections[[2]string{from, to}]
	if link == nil {
		link = &connection{source: n.getMachine(from), target: n.getMachine(to)}
		n.connections[[2]string{from, to}] = link
	}
	sent := &packet{byteCount: byteCount, deliveries: deliveries}
	if link.source == link.target {
		n.world.After(loopbackDelay, sent.deliverFrames)
		return
	}
	n.enqueuePacket(link.source, &link.outgoing, sent, func() {
		impairment := n.getImpairment(from, to)
		if impairment.IsCut {
			return
		}
		meanDelay := float64(n.RoundTrip / 2)
		delay := time.Duration(meanDelay*(1-n.JitterShare)) + n.drawExponential(meanDelay*n.JitterShare)
		delay += impairment.Delay + n.drawRetransmissionDelay(link, impairment.LossRate)
		link.counts.ByteCount += uint64(sent.byteCount)
		link.lastArrivalTime = max(link.lastArrivalTime, n.world.Now()+delay)
		n.world.After(link.lastArrivalTime-n.world.Now(), func() {
			received := &packet{byteCount: sent.byteCount, deliveries: sent.deliveries}
			n.enqueuePacket(link.target, &link.incoming, received, received.deliverFrames)
		})
	})
}

func (p *packet) deliverFrames() {
	for _, deliver := range p.deliveries {
		deliver()
	}
}

// enqueuePacket merges added into *latest if that still waits. Otherwise it calls done when host has handled added.
func (n *network) enqueuePacket(host *machine, latest **packet, added *packet, done func()) {
	now, byteTime := n.world.Now(), time.Duration(added.byteCount)*interfaceTimePerByte
	if waiting := *latest; waiting != nil && !n.SeparatesFrames && waiting.startTime > now && waiting.byteCount+added.byteCount <= maxPacketBytes {
		waiting.deliveries, waiting.byteCount = append(waiting.deliveries, added.deliveries...), waiting.byteCount+added.byteCount
		host.idleTime += byteTime
		return
	}
	added.startTime, *latest = max(now, host.idleTime), added
	for n.PauseShare > 0 && host.nextPauseTime <= added.startTime {
		pauseEndTime := host.nextPauseTime + n.drawExponential(float64(meanPauseTime))
		added.startTime, host.nextPauseTime = max(added.startTime, pauseEndTime), pauseEndTime+n.drawPauseInterval()
	}
	host.idleTime = added.startTime + byteTime + n.PacketCost*time.Duration(1+added.byteCount/maxPacketBytes)
	n.world.After(host.idleTime-now, done)
}
