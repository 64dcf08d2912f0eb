package simbench

import "time"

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
	link.sentCount++
	for step := n.RoundTrip * 3 / 2; lossRate > 0 && n.world.GetRandom().Float64() < lossRate; step = retransmissionTimeout {
		link.sentCount, link.retransmittedCount, delay = link.sentCount+1, link.retransmittedCount+1, delay+step
	}
	return delay
}

func (n *network) countSegments(from, to string) (sentCount, retransmittedCount uint32) {
	if link := n.connections[[2]string{from, to}]; link != nil {
		return link.sentCount, link.retransmittedCount
	}
	return 0, 0
}
