package multiraft

import (
	"github.com/kalden/kalden/internal/codec"
	"github.com/kalden/kalden/internal/liveness"
	"github.com/kalden/kalden/internal/protocol"
)

const (
	// maxFrameBytes is the size at which an outbox is sent before the end of the step. It is below
	// maxRetainedOutboxBytes, so that a follower's backlog does not regrow the buffer in every step.
	maxFrameBytes          = 256 << 10
	maxRetainedOutboxBytes = 1 << 20
)

// outbox collects the body of the next frame to one destination.
type outbox struct {
	address string
	// peer is set for a FramePeer, and nil for a FrameResponse.
	peer *liveness.Peer
	body []byte
}

// getOutbox returns the outbox to append to. A frame is sent even if nothing is appended.
func (s *Store) getOutbox(address string, peer *liveness.Peer) *outbox {
	key := outboxKey{address, peer}
	box := s.outboxByKey[key]
	if box == nil {
		if len(s.outboxes) == s.outboxCount {
			s.outboxes = append(s.outboxes, &outbox{})
		}
		box = s.outboxes[s.outboxCount]
		box.address, box.peer = address, peer
		s.outboxByKey[key] = box
		s.outboxCount++
		s.triggerStep()
	} else if len(box.body) > maxFrameBytes {
		s.sendOutbox(box)
	}
	return box
}

type outboxKey struct {
	address string
	peer    *liveness.Peer
}

// sendMessage sends a message of any kind but messageRaft.
func (s *Store) sendMessage(peer *liveness.Peer, header envelope, body []byte) {
	box := s.getOutbox(peer.Address, peer)
	box.body = codec.AppendBytes(header.appendTo(box.body), body)
}

func (s *Store) sendResponse(address string, response *protocol.Response) {
	if address != "" {
		box := s.getOutbox(address, nil)
		box.body = response.AppendTo(box.body)
	}
}

func (s *Store) sendOutboxes() {
	for _, box := range s.outboxes[:s.outboxCount] {
		s.sendOutbox(box)
	}
	s.outboxCount = 0
	clear(s.outboxByKey)
}

// sendOutbox drops the frame while the disk is stalled. Peers and gateways then see the store as
// silent, and replace it as they would a dead one.
func (s *Store) sendOutbox(box *outbox) {
	if !s.isDiskStalled {
		frame := make([]byte, 0, 1+liveness.HeaderSize+len(box.body))
		if box.peer == nil {
			frame = append(frame, protocol.FrameResponse)
		} else {
			frame = s.monitor.AppendHeader(append(frame, protocol.FramePeer), box.peer)
		}
		s.options.Network.Send(box.address, append(frame, box.body...))
	}
	if box.body = box.body[:0]; cap(box.body) > maxRetainedOutboxBytes {
		box.body = nil
	}
}
