package router

import (
	"bytes"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/protocol"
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

func (r *Router) getNode(address string) *node {
	target := r.nodesByAddress[address]
	if target == nil {
		target = &node{address: address, traceID: r.trace.RegisterNode(address)}
		r.nodesByAddress[address] = target
		r.knownNodes = append(r.knownNodes, target)
	}
	return target
}

func (r *Router) sendFrame(target *node) {
	if len(target.frame) == 0 {
		return
	}
	target.hasSent = true
	if cap(target.frame) > maxRetainedFrameBytes {
		r.network.Send(target.address, target.frame)
		target.frame = nil
		return
	}
	r.network.Send(target.address, bytes.Clone(target.frame))
	target.frame = target.frame[:0]
}

func (r *Router) sendHeartbeat(target *node) {
	r.network.Send(target.address, protocol.BeginRequestFrame(nil, r.owner))
}

// markUsed keeps target under heartbeats for idleHeartbeatLimit more intervals.
func (r *Router) markUsed(target *node) {
	target.idleCount = 0
	if target.isActive {
		return
	}
	// The current interval is partial, so it does not count as silent.
	target.isActive, target.silentCount = true, -1
	r.activeNodes = append(r.activeNodes, target)
	r.scheduleHeartbeat()
	if target.isDown {
		r.sendHeartbeat(target)
	}
}

func (r *Router) recordResponse(source *node) {
	source.hasReceived = true
	if !source.isDown {
		return
	}
	source.isDown = false
	for _, entry := range r.blockedRanges {
		if entry.leader == source {
			r.releaseQueues(entry)
		}
	}
}

func (r *Router) markDown(target *node) {
	target.isDown, target.latency = true, latencyEstimate{}
	for len(target.requests) > 0 {
		r.finishRequest(target.requests[0])
	}
}

// HandleDisconnect implements transport.Handler.
func (r *Router) HandleDisconnect(peer string) {
	// The transport closes idle connections, which says nothing about the node.
	target := r.nodesByAddress[peer]
	if target == nil || !target.isActive {
		return
	}
	if !target.isDown {
		// Only the connection may have failed. The response to this heartbeat then ends the outage.
		r.sendHeartbeat(target)
	}
	r.markDown(target)
}

// checkNodes runs once per heartbeat interval while any node is active. A transaction that holds locks
// always has work in the router, so heartbeats outlast the work only by as long as it lasted.
func (r *Router) checkNodes() {
	if len(r.blockedRanges)+len(r.misses) > 0 || slices.ContainsFunc(r.activeNodes, func(target *node) bool { return target.hasSent || len(target.requests) > 0 }) {
		r.busyCount = min(r.busyCount+1, idleHeartbeatLimit)
	} else {
		r.busyCount = max(r.busyCount-1, 0)
	}
	r.activeNodes = slices.DeleteFunc(r.activeNodes, func(target *node) bool {
		r.checkNode(target)
		return !target.isActive
	})
	if len(r.activeNodes) > 0 {
		r.scheduleHeartbeat()
	}
}

func (r *Router) checkNode(target *node) {
	target.silentCount++
	if target.hasReceived {
		target.silentCount = 0
	}
	if target.silentCount >= protocol.SilentHeartbeatLimit {
		r.markDown(target)
	}
	target.idleCount++
	if len(target.requests) > 0 {
		target.idleCount = 0
	}
	isIdle := target.idleCount > idleHeartbeatLimit || r.busyCount == 0 || r.isBackground && target.idleCount > 0
	if isIdle && len(target.frame) == 0 {
		target.isActive, target.frame, target.latency = false, nil, latencyEstimate{}
	} else if !target.hasSent || !target.hasReceived {
		r.sendHeartbeat(target)
	}
	target.hasSent, target.hasReceived, target.rationedPollCount = false, false, 0
}
