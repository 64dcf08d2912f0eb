package multiraft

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

// sentPart is a part without a reply.
type sentPart struct {
	body        []byte
	sendTime    time.Duration
	isDelivered bool
}

func (ss *snapshotSender) countUndeliveredBytes() (byteCount int) {
	for _, o := range ss.outgoing {
		for _, part := range o.unanswered {
			if !part.isDelivered {
				byteCount += len(part.body)
			}
		}
	}
	return byteCount
}

func (ss *snapshotSender) recordDelivery(part *sentPart) {
	if options := &ss.store.options; !part.isDelivered {
		ss.window.recordDelivery(len(part.body), ss.countUndeliveredBytes(), options.Loop.Now()-part.sendTime > options.Timing.Apply(maxDeliveryTime))
		part.isDelivered = true
	}
}

// fillWindow prefers the oldest snapshots, so that some finish however slow the link is.
func (ss *snapshotSender) fillWindow() {
	freeBytes := ss.window.getSize() - ss.countUndeliveredBytes()
	for _, o := range ss.outgoing {
		for freeBytes > 0 && len(o.unsent) > 0 {
			freeBytes -= len(o.unsent[0])
			o.sendPart(o.unsent[0])
			o.unsent = slices.Delete(o.unsent, 0, 1)
			ss.readNextPart(o)
		}
	}
}
