package simbench

import (
	"time"

	"github.com/kalden/kalden/internal/network/transport"
)

// retransmissionTimeout is the minimum of Linux.
const retransmissionTimeout = 200 * time.Millisecond

// Impairment is a fault of one direction of a link.
type Impairment struct {
	Delay    time.Duration
	LossRate float64
	IsCut    bool
}

// ImpairLinks replaces the impairments of all links between machines. from and to are peer names.
func (b *Bench) ImpairLinks(getImpairment func(from, to string) Impairment) {
	b.network.getImpairment = getImpairment
}

// drawRetransmissionDelay counts one segment of link. As in TCP, a lost one is sent again after little
// more than a round trip, and if that copy is lost too, after a timeout.
func (n *network) drawRetransmissionDelay(link *connection, lossRate float64) (delay time.Duration) {
	link.counts.SentCount++
	for step := n.RoundTrip * 3 / 2; lossRate > 0 && n.world.GetRandom().Float64() < lossRate; step = retransmissionTimeout {
		link.counts.SentCount, link.counts.LostCount, delay = link.counts.SentCount+1, link.counts.LostCount+1, delay+step
	}
	return delay
}

func (n *network) countTraffic(from, to string) (counts transport.TrafficCounts) {
	if link := n.connections[[2]string{from, to}]; link != nil {
		counts = link.counts
	}
	if reverse := n.connections[[2]string{to, from}]; reverse != nil {
		counts.ByteCount += reverse.counts.ByteCount
	}
	return counts
}
