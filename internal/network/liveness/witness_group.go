package liveness

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Heartbeat intervals between two reports.
const (
	reportTickCount        = 20
	joiningReportTickCount = 4
)

// WitnessGroup lets the hosts of one range witness the sync counter of every store, also of those
// that share no range with them. It works without Raft, so a whole-cluster restart cannot deadlock.
//
// A store sends the hosts a report every second. A report is answered only until the answer has
// arrived, or if its descriptor of the range is outdated. Both carry that descriptor, so it is not
// persisted: a restarted store learns it from the seeds or from its peers.
type WitnessGroup struct {
	monitor *Monitor
	seeds   []string
	send    func(address string, frame []byte)
	// descriptor is the newest known, or nil.
	descriptor *protocol.Descriptor
	// answeredStores holds the store that last answered this incarnation from each address.
	answeredStores map[string]protocol.StoreID
	// reportTick is the tick of the latest report, or zero.
	reportTick int
}

// witnessMessage is the body of a protocol.FrameWitness.
type witnessMessage struct {
	isAnswer bool
	sender   protocol.StoreID
	// recipient is the only store that may record the counter of a report. It is zero until that store
	// has answered, so that its first answer cannot include a counter of this incarnation.
	recipient protocol.StoreID
	// incarnation and counter are those of the reporting store. An answer has the highest counter seen.
	incarnation, counter uint64
	descriptor           *protocol.Descriptor
}

func (w *witnessMessage) encodeFrame() []byte {
	frame := codec.AppendBool([]byte{protocol.FrameWitness}, w.isAnswer)
	for _, value := range [...]uint64{uint64(w.sender), uint64(w.recipient), w.incarnation, w.counter} {
		frame = codec.AppendUint64(frame, value)
	}
	if w.descriptor != nil {
		frame = w.descriptor.AppendTo(frame)
	}
	return frame
}

func readWitnessMessage(reader *codec.Reader) witnessMessage {
	message := witnessMessage{
		isAnswer:    reader.ReadBool(),
		sender:      protocol.StoreID(reader.ReadUint64()),
		recipient:   protocol.StoreID(reader.ReadUint64()),
		incarnation: reader.ReadUint64(),
		counter:     reader.ReadUint64(),
	}
	if reader.Len() > 0 {
		message.descriptor = protocol.ReadDescriptor(reader)
	}
	return message
}

// NewWitnessGroup returns a group whose hosts are not known yet.
func NewWitnessGroup(monitor *Monitor, seeds []string, send func(address string, frame []byte)) *WitnessGroup {
	return &WitnessGroup{monitor: monitor, seeds: seeds, send: send, answeredStores: make(map[string]protocol.StoreID)}
}

// ObserveDescriptor adopts descriptor, which may be nil, if it is newer than the known one.
func (g *WitnessGroup) ObserveDescriptor(descriptor *protocol.Descriptor) {
	if isNewer(descriptor, g.descriptor) {
		g.descriptor = descriptor
	}
}

func isNewer(descriptor, other *protocol.Descriptor) bool {
	return descriptor != nil && (other == nil || descriptor.Generation > other.Generation)
}

// HasQuorumAnswered reports whether the hosts that have answered this incarnation form a quorum.
// The local store counts if it is a host.
func (g *WitnessGroup) HasQuorumAnswered() bool {
	return g.descriptor != nil && g.descriptor.HasQuorum(func(host protocol.Replica) bool {
		return host.Store == g.monitor.options.Store || g.monitor.hasAnswered[host.Store]
	})
}

// Tick must be called with Monitor.Tick. isJoining is set during the restart handshake.
func (g *WitnessGroup) Tick(tick int, isJoining bool) {
	if age := tick - g.reportTick; g.reportTick != 0 && age < reportTickCount && (!isJoining || age < joiningReportTickCount) {
		return
	}
	g.reportTick = tick
	m := g.monitor
	for _, address := range g.listRecipients(isJoining) {
		report := witnessMessage{
			sender: m.options.Store, recipient: g.answeredStores[address],
			incarnation: m.incarnation, counter: m.counter, descriptor: g.descriptor,
		}
		g.send(address, report.encodeFrame())
	}
}

func (g *WitnessGroup) listRecipients(isJoining bool) (addresses []string) {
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

// HandleFrame consumes the body of a protocol.FrameWitness from address.
func (g *WitnessGroup) HandleFrame(address string, reader *codec.Reader) {
	m, incoming := g.monitor, readWitnessMessage(reader)
	if reader.Finish() != nil {
		return
	}
	g.ObserveDescriptor(incoming.descriptor)
	if incoming.isAnswer {
		if incoming.incarnation == m.incarnation {
			m.recordAnswer(address, incoming.sender, incoming.counter)
			g.answeredStores[address] = incoming.sender
		}
		return
	}
	isRecipient := incoming.recipient == m.options.Store
	if isRecipient && incoming.sender != m.options.Store {
		m.options.Witnesses.raiseCounter(incoming.sender, incoming.counter)
	}
	if !isRecipient || isNewer(g.descriptor, incoming.descriptor) {
		answer := witnessMessage{
			isAnswer: true, sender: m.options.Store, incarnation: incoming.incarnation,
			counter: m.options.Witnesses.counters[incoming.sender], descriptor: g.descriptor,
		}
		g.send(address, answer.encodeFrame())
	}
}
