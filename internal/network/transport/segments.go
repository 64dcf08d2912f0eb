package transport

// SegmentCounter is a Network that can reveal packet loss.
type SegmentCounter interface {
	// CountSegments returns the TCP segments with data that the current connection to peer has sent, and
	// how many of them were retransmissions. Both are zero if they are unknown.
	CountSegments(peer string) (sentCount, retransmittedCount uint32)
}
