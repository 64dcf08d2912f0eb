package liveness

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// GatewayCounterObserver remembers the sync counters that stores report to a gateway. It has no disk, but it
// outlasts an outage of all the nodes that knew a counter.
type GatewayCounterObserver struct {
	id       protocol.StoreID
	send     func(address string, frame []byte)
	counters map[protocol.StoreID]uint64
	// isSuperseded is set for an address whose latest report came from an earlier incarnation of its store.
	isSuperseded map[string]bool
}

// NewGatewayCounterObserver returns the observer of the gateway incarnation owner.
func NewGatewayCounterObserver(owner protocol.OwnerID, send func(address string, frame []byte)) *GatewayCounterObserver {
	return &GatewayCounterObserver{id: protocol.StoreID(owner), send: send, counters: make(map[protocol.StoreID]uint64), isSuperseded: make(map[string]bool)}
}

// IsSuperseded reports whether the responses from address must be dropped. A report precedes the first on each connection.
func (w *GatewayCounterObserver) IsSuperseded(address string) bool { return w.isSuperseded[address] }

// HandleFrame handles a protocol.FrameCounter from the node at address, and returns the abandoned stores that it lists.
// It answers a store among excluded as a node would, so that the store retires.
func (w *GatewayCounterObserver) HandleFrame(address string, frame []byte, excluded []protocol.StoreID) (abandoned []protocol.StoreID) {
	if destination, inner := readRelayFrame(frame); destination != "" {
		w.send(destination, encodeRelayFrame(address, inner))
		return nil
	}
	reader := codec.NewReader(frame[1:])
	report := readCounterMessage(&reader)
	if reader.Finish() != nil {
		return nil
	}
	w.isSuperseded[address] = isSuperseded(report.counter, w.counters[report.sender])
	answer := counterMessage{isAnswer: true, sender: w.id, incarnation: report.incarnation, counter: w.counters[report.sender]}
	if slices.Contains(excluded, report.sender) {
		answer.counter = abandonedCounter
	}
	if report.recipient == w.id && !w.isSuperseded[address] && answer.counter != abandonedCounter {
		w.counters[report.sender] = max(w.counters[report.sender], report.counter)
	} else {
		w.send(address, answer.encodeFrame())
	}
	return report.abandoned
}
