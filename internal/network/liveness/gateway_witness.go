package liveness

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// GatewayWitness remembers the sync counters that stores report to a gateway. It has no disk, but it
// outlasts an outage of all the nodes that knew a counter.
type GatewayWitness struct {
	id       protocol.StoreID
	send     func(address string, frame []byte)
	counters map[protocol.StoreID]uint64
}

// NewGatewayWitness returns the witness of the gateway incarnation owner.
func NewGatewayWitness(owner protocol.OwnerID, send func(address string, frame []byte)) *GatewayWitness {
	return &GatewayWitness{id: protocol.StoreID(owner), send: send, counters: make(map[protocol.StoreID]uint64)}
}

// HandleFrame handles a protocol.FrameWitness from the node at address, and returns the abandoned stores that it lists.
func (w *GatewayWitness) HandleFrame(address string, frame []byte) (abandoned []protocol.StoreID) {
	reader := codec.NewReader(frame[1:])
	report := readWitnessMessage(&reader)
	switch {
	case reader.Finish() != nil:
		return nil
	case report.recipient == w.id:
		w.counters[report.sender] = max(w.counters[report.sender], report.counter)
	default:
		answer := witnessMessage{isAnswer: true, sender: w.id, incarnation: report.incarnation, counter: w.counters[report.sender]}
		w.send(address, answer.encodeFrame())
	}
	return report.abandoned
}
