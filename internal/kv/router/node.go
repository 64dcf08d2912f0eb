package router

import (
	"bytes"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

const (
	// idleHeartbeatLimit is the number of heartbeat intervals after its last use during which a
	// node still receives heartbeats. It covers the life of the locks that this owner holds there.
	idleHeartbeatLimit = 40
	// maxRetainedFrameBytes bounds the capacity of the frame buffer that an active node keeps.
	maxRetainedFrameBytes = 1 << 20
)

// node is the router's view of one node process.
type node struct {
	address string
	traceID slowtrace.NodeID
	// frame collects the requests of the loop's current batch.
	frame    []byte
	requests []*request
	// isDown is set by a disconnect or by silence, and cleared by any response frame.
	isDown bool
	// isActive records membership in Router.activeNodes.
	isActive bool
	// hasSent and hasReceived cover the current heartbeat interval. hasSent excludes heartbeats.
	hasSent, hasReceived bool
	// idleCount and silentCount count consecutive intervals without use and without a response.
	idleCount, silentCount int
	// Until servingEndTime the node counts as serving. rationedPollCount covers the current heartbeat interval.
	servingEndTime    time.Duration
	rationedPollCount int
	latency           latencyEstimate
	replicaLoad       replicaLoad
}

// nodeObserver is the part of the Router that a nodeSet calls.
type nodeObserver interface {
	handleNodeUp(source *node)
	// handleNodeDown must empty target.requests.
	handleNodeDown(target *node)
	// hasBlockedOperations reports whether operations wait for a route or a leader.
	hasBlockedOperations() bool
}

// nodeSet holds the known nodes. It builds their frames, exchanges heartbeats with them, and decides which are down.
type nodeSet struct {
	loop     eventloop.Loop
	network  transport.Network
	timing   protocol.Timing
	trace    *slowtrace.Trace
	observer nodeObserver
	owner    protocol.OwnerID

	isBackground bool

	byAddress map[string]*node
	// known is in order of discovery, and locateCursor rotates through it.
	known        []*node
	locateCursor int
	// active nodes exchange heartbeats. framed nodes have an unsent frame.
	active, framed []*node
	// busyCount rises with each heartbeat interval in which the router had work, and falls with others.
	busyCount     int
	lastRequestID uint64

	// scheduleFlush leads to a call of sendFrames.
	scheduleFlush, scheduleHeartbeat func()
}

func (s *nodeSet) getNode(address string) *node {
	target := s.byAddress[address]
	if target == nil {
		target = &node{address: address, traceID: s.trace.RegisterNode(address)}
		s.byAddress[address] = target
		s.known = append(s.known, target)
	}
	return target
}

func (s *nodeSet) sendFrame(target *node) {
	if len(target.frame) == 0 {
		return
	}
	target.hasSent = true
	if cap(target.frame) > maxRetainedFrameBytes {
		s.network.Send(target.address, target.frame)
		target.frame = nil
		return
	}
	s.network.Send(target.address, bytes.Clone(target.frame))
	target.frame = target.frame[:0]
}

func (s *nodeSet) sendHeartbeat(target *node) {
	s.network.Send(target.address, protocol.BeginRequestFrame(nil, s.owner))
}

// markUsed keeps target under heartbeats for idleHeartbeatLimit more intervals.
func (s *nodeSet) markUsed(target *node) {
	target.idleCount = 0
	if target.isActive {
		return
	}
	// The current interval is partial, so it does not count as silent.
	target.isActive, target.silentCount = true, -1
	s.active = append(s.active, target)
	s.scheduleHeartbeat()
	if target.isDown {
		s.sendHeartbeat(target)
	}
}

func (s *nodeSet) recordResponse(source *node) {
	source.hasReceived = true
	if !source.isDown {
		return
	}
	source.isDown = false
	s.observer.handleNodeUp(source)
}

func (s *nodeSet) markDown(target *node) {
	target.isDown, target.latency = true, latencyEstimate{}
	s.observer.handleNodeDown(target)
}

func (s *nodeSet) handleDisconnect(peer string) {
	// The transport closes idle connections, which says nothing about the node.
	target := s.byAddress[peer]
	if target == nil || !target.isActive {
		return
	}
	if !target.isDown {
		// Only the connection may have failed. The response to this heartbeat then ends the outage.
		s.sendHeartbeat(target)
	}
	s.markDown(target)
}

// checkNodes runs once per heartbeat interval while any node is active. A transaction that holds locks
// always has work in the router, so heartbeats outlast the work only by as long as it lasted.
func (s *nodeSet) checkNodes() {
	if s.observer.hasBlockedOperations() || slices.ContainsFunc(s.active, func(target *node) bool { return target.hasSent || len(target.requests) > 0 }) {
		s.busyCount = min(s.busyCount+1, idleHeartbeatLimit)
	} else {
		s.busyCount = max(s.busyCount-1, 0)
	}
	s.active = slices.DeleteFunc(s.active, func(target *node) bool {
		s.checkNode(target)
		return !target.isActive
	})
	if len(s.active) > 0 {
		s.scheduleHeartbeat()
	}
}

func (s *nodeSet) checkNode(target *node) {
	target.silentCount++
	if target.hasReceived {
		target.silentCount = 0
	}
	if target.silentCount >= protocol.SilentHeartbeatLimit {
		s.markDown(target)
	}
	target.idleCount++
	if len(target.requests) > 0 {
		target.idleCount = 0
	}
	isIdle := target.idleCount > idleHeartbeatLimit || s.busyCount == 0 || s.isBackground && target.idleCount > 0
	if isIdle && len(target.frame) == 0 {
		target.isActive, target.frame, target.latency = false, nil, latencyEstimate{}
	} else if !target.hasSent || !target.hasReceived {
		s.sendHeartbeat(target)
	}
	target.hasSent, target.hasReceived, target.rationedPollCount = false, false, 0
}

// appendRequest adds a request with a new ID to the unsent frame of target, and returns the ID.
func (s *nodeSet) appendRequest(target *node, encoded protocol.Request) uint64 {
	s.lastRequestID++
	encoded.ID = s.lastRequestID
	s.appendToFrame(target, &encoded)
	return encoded.ID
}

func (s *nodeSet) appendToFrame(target *node, encoded *protocol.Request) {
	if len(target.frame) >= maxFrameBytes {
		s.sendFrame(target)
	}
	if len(target.frame) == 0 {
		target.frame = protocol.BeginRequestFrame(target.frame, s.owner)
		s.framed = append(s.framed, target)
		s.markUsed(target)
		s.scheduleFlush()
	}
	target.frame = encoded.AppendTo(target.frame)
}

func (s *nodeSet) sendFrames() {
	for _, target := range s.framed {
		s.sendFrame(target)
	}
	s.framed = resetSlice(s.framed)
}

// queryKnownNodes sends KindLocate to the next known nodes in rotation.
func (s *nodeSet) queryKnownNodes(key []byte, elapsed time.Duration) {
	fanout := min(minLocateFanout+int(elapsed/s.timing.Apply(minLookupInterval)), maxLocateFanout, len(s.known))
	if s.isBackground {
		fanout = min(fanout, backgroundLocateFanout)
	}
	for range fanout {
		s.locateCursor = (s.locateCursor + 1) % len(s.known)
		s.sendLocate(s.known[s.locateCursor], key)
	}
}

// sendLocate keeps no state, because HandleFrame adopts the routes of every response.
func (s *nodeSet) sendLocate(target *node, key []byte) {
	s.appendRequest(target, protocol.Request{Kind: protocol.KindLocate, Operations: key})
}
