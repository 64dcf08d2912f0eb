package multiraft

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// maxFrameBytes is the size from which an outbox, and a frame, accepts no more messages.
	maxFrameBytes = 256 << 10
	// maxRetainedOutboxBytes bounds the buffers that a shard keeps for the next step.
	maxRetainedOutboxBytes = 4 << 20
)

type destination struct {
	address string
	// peer is set for a FramePeer, and nil for a FrameResponse.
	peer *liveness.Peer
}

// outbox collects the messages of one shard to one destination.
type outbox struct {
	destination
	body []byte
	// deferrableBytes of body are messages that may wait for the next frame.
	deferrableBytes int
	// isHeartbeat makes the frame leave even if its messages are held.
	isHeartbeat bool
	// next is the following part of the same frame.
	next *outbox
}

// outboxSet holds the outboxes of a shard, of which the first usedCount are in use.
type outboxSet struct {
	boxes         []*outbox
	usedCount     int
	byDestination map[destination]*outbox
}

// outgoingFrame is a linked list of outboxes with one destination.
type outgoingFrame struct {
	first, last *outbox
	byteCount   int
}

// frameSender joins the outboxes of all shards into frames, once per step.
type frameSender struct {
	store        *Store
	frames       []outgoingFrame
	frameIndexes map[destination]int
	// deferred has the messages that precede those of the next frame to each peer.
	deferred map[*liveness.Peer][]byte
}

// getOutbox returns the outbox to append to.
func (f *frameSender) getOutbox(rangeID protocol.RangeID, to destination) *outbox {
	f.store.scheduler.triggerStep()
	return f.store.getShard(rangeID).outboxes.getOutbox(to)
}

func (o *outboxSet) getOutbox(to destination) *outbox {
	box := o.byDestination[to]
	if box != nil && len(box.body) < maxFrameBytes {
		return box
	}
	if o.byDestination == nil {
		o.byDestination = make(map[destination]*outbox)
	}
	if o.usedCount == len(o.boxes) {
		o.boxes = append(o.boxes, &outbox{})
	}
	box = o.boxes[o.usedCount]
	box.destination, o.byDestination[to] = to, box
	o.usedCount++
	return box
}

// moveMessages appends the messages for peers that are up to target, and empties the set.
func (o *outboxSet) moveMessages(target *outboxSet) {
	for _, box := range o.boxes[:o.usedCount] {
		if box.peer.IsUp() {
			targetBox := target.getOutbox(box.destination)
			targetBox.body = append(targetBox.body, box.body...)
		}
	}
	o.resetOutboxes()
}

func getDestination(peer *liveness.Peer) destination { return destination{peer.Address, peer} }

// dropMessages discards all that waits to be sent to a peer that is down. Its next incarnation may be an old copy,
// and must not get the responses to its predecessor. The header of a frame covers only the time in the network.
func (f *frameSender) dropMessages(peer *liveness.Peer) {
	s := f.store
	delete(f.deferred, peer)
	for index := range s.shards {
		s.shards[index].outboxes.dropMessages(peer)
		dropResponses(s.shards[index].synced, peer)
		for _, batch := range [...]*logBatch{s.logWriter.open, s.logWriter.writing} {
			batch.parts[index].outboxes.dropMessages(peer)
			dropResponses(batch.parts[index].responses, peer)
		}
	}
}

// takeBody empties the outbox. The result is valid until its next message.
func (o *outbox) takeBody() (body []byte) {
	body, o.body, o.deferrableBytes = o.body, o.body[:0], 0
	return body
}

func (o *outboxSet) dropMessages(peer *liveness.Peer) {
	for _, box := range o.boxes[:o.usedCount] {
		if box.peer == peer {
			box.takeBody()
		}
	}
}

// sendHeartbeat sends a frame to peer in this step, with or without messages.
func (f *frameSender) sendHeartbeat(peer *liveness.Peer) {
	f.getOutbox(0, getDestination(peer)).isHeartbeat = true
}

// sendMessage sends a message of any kind but messageRaft.
func (f *frameSender) sendMessage(peer *liveness.Peer, header envelope, body []byte) {
	box := f.getOutbox(header.rangeID, getDestination(peer))
	offset := len(box.body)
	if box.body = codec.AppendBytes(header.appendTo(box.body), body); header.kind == messageOutcomes {
		box.deferrableBytes += len(box.body) - offset
	}
}

func (f *frameSender) sendResponse(request *clientRequest, response *protocol.Response) {
	if request.peer != "" {
		box := f.getOutbox(request.RangeID, destination{address: request.peer})
		box.body = response.AppendTo(box.body)
	}
	if request.IsBackground {
		f.store.getShard(request.RangeID).backgroundResultBytes += len(response.Results)
	}
}

// sendOutboxes concatenates the outboxes of all shards by destination.
func (f *frameSender) sendOutboxes() {
	s := f.store
	for index := range s.shards {
		set := &s.shards[index].outboxes
		for _, box := range set.boxes[:set.usedCount] {
			if f.holdMessages(index, box) && !box.isHeartbeat {
				continue
			}
			frameIndex, found := f.frameIndexes[box.destination]
			if !found && f.deferMessages(box) {
				continue
			}
			if !found || f.frames[frameIndex].byteCount >= maxFrameBytes {
				f.frameIndexes[box.destination] = len(f.frames)
				f.frames = append(f.frames, outgoingFrame{box, box, len(box.body)})
				continue
			}
			frame := &f.frames[frameIndex]
			frame.last.next, frame.last, frame.byteCount = box, box, frame.byteCount+len(box.body)
		}
	}
	for _, frame := range f.frames {
		f.sendFrame(frame)
	}
	f.frames = clearSlice(f.frames)
	clear(f.frameIndexes)
	for index := range s.shards {
		s.shards[index].outboxes.resetOutboxes()
	}
}

// holdMessages keeps the messages to a store until its latest start is durable here, and reports whether it has. A copy
// of a data directory that got an answer would replace its original, which this store would accept again after a crash.
func (f *frameSender) holdMessages(shardIndex int, box *outbox) bool {
	w := &f.store.logWriter
	if box.peer == nil || len(box.body) == 0 || !w.observedCounters.HasUnsyncedStart(box.peer.Store) {
		return false
	}
	held := w.getStartBatch().parts[shardIndex].outboxes.getOutbox(box.destination)
	held.body = append(held.body, box.takeBody()...)
	return true
}

// deferMessages keeps a box that has only outcomes for the next frame to its peer, and reports whether it has. That is at the latest a heartbeat.
// A follower loses no time: it learns that an entry is committed from such a frame.
func (f *frameSender) deferMessages(box *outbox) bool {
	if box.isHeartbeat || box.deferrableBytes == 0 || box.deferrableBytes < len(box.body) || len(f.deferred[box.peer])+len(box.body) >= maxFrameBytes {
		return false
	}
	f.deferred[box.peer] = append(f.deferred[box.peer], box.takeBody()...)
	return true
}

// takeDeferredMessages has the exception of holdMessages. The result is valid until the next call of deferMessages.
func (f *frameSender) takeDeferredMessages(peer *liveness.Peer) (body []byte) {
	if body = f.deferred[peer]; len(body) == 0 || f.store.logWriter.observedCounters.HasUnsyncedStart(peer.Store) {
		return nil
	}
	f.deferred[peer] = body[:0]
	return body
}

// sendFrame drops the frame while the disk is stalled. Peers and gateways then see the store as
// silent, and replace it as they would a dead one.
func (f *frameSender) sendFrame(frame outgoingFrame) {
	s := f.store
	if s.isDiskStalled() {
		return
	}
	deferred := f.takeDeferredMessages(frame.first.peer)
	data, to := make([]byte, 0, 1+liveness.HeaderSize+len(deferred)+frame.byteCount), frame.first.destination
	if to.peer == nil {
		data = append(data, protocol.FrameResponse)
	} else {
		data = s.monitor.AppendHeader(append(data, protocol.FramePeer), to.peer)
	}
	data = append(data, deferred...)
	for box := frame.first; box != nil; box = box.next {
		data = append(data, box.body...)
	}
	s.options.Network.Send(to.address, data)
}

func (o *outboxSet) resetOutboxes() {
	if o.usedCount == 0 {
		return
	}
	retainedBytes := 0
	for _, box := range o.boxes[:o.usedCount] {
		*box = outbox{body: box.body[:0]}
		if retainedBytes += cap(box.body); retainedBytes > maxRetainedOutboxBytes {
			box.body = nil
		}
	}
	o.usedCount = 0
	clear(o.byDestination)
}
