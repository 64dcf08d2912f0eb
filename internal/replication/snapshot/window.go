package snapshot

import (
	"slices"
	"time"
)

const (
	minSnapshotWindowBytes = 64 << 10
	maxSnapshotWindowBytes = 16 << 20
	// maxDeliveryTime, before scaling, is well below the silence after which a peer counts as down.
	maxDeliveryTime = 80 * time.Millisecond
)

// congestionWindow bounds the bytes that a store's snapshots have in the network. Heartbeats and entries
// queue behind them, so a fixed bound that suits a fast link would make the peer of a slow one look dead.
type congestionWindow struct {
	// extraBytes is the size above minSnapshotWindowBytes.
	extraBytes int
}

func (w *congestionWindow) getSize() int { return minSnapshotWindowBytes + w.extraBytes }

// recordDelivery grows the window only while it is the limit, because otherwise the delivery says nothing about it.
func (w *congestionWindow) recordDelivery(byteCount, undeliveredBytes int, isLate bool) {
	if isLate {
		w.extraBytes = max(w.extraBytes-byteCount/2, 0)
	} else if 2*undeliveredBytes >= w.getSize() {
		w.extraBytes = min(w.extraBytes+byteCount/2, maxSnapshotWindowBytes-minSnapshotWindowBytes)
	}
}

func (e *Environment) isLate(sendTime time.Duration) bool {
	return e.Loop.Now()-sendTime > e.Timing.Apply(maxDeliveryTime)
}

// ResetWindow forgets the capacity of the network, which may differ for the next transfers.
func (s *Sender) ResetWindow() { s.window = congestionWindow{} }

// sentPart is a part without a reply.
type sentPart struct {
	body        []byte
	sendTime    time.Duration
	isDelivered bool
}

func (s *Sender) countUndeliveredBytes() (byteCount int) {
	for _, t := range s.transfers {
		for _, part := range t.unanswered {
			if !part.isDelivered {
				byteCount += len(part.body)
			}
		}
	}
	return byteCount
}

func (s *Sender) recordDelivery(part *sentPart) {
	if !part.isDelivered {
		s.window.recordDelivery(len(part.body), s.countUndeliveredBytes(), s.environment.isLate(part.sendTime))
		part.isDelivered = true
	}
}

// FillWindow sends the parts that have been read. It prefers the oldest snapshots, so that some finish however slow the link is.
func (s *Sender) FillWindow() {
	freeBytes := s.window.getSize() - s.countUndeliveredBytes()
	for _, t := range s.transfers {
		for freeBytes > 0 && len(t.unsent) > 0 {
			freeBytes -= len(t.unsent[0])
			s.sendPart(t, t.unsent[0])
			t.unsent = slices.Delete(t.unsent, 0, 1)
			s.readNextPart(t)
		}
	}
}
