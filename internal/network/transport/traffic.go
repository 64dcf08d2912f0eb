package transport

// TrafficCounts are the totals of one TCP connection.
type TrafficCounts struct {
	// SentCount counts the sent segments with data, and LostCount those that had to be retransmitted.
	// LostCount decreases when the peer reports that it has received a segment twice.
	SentCount, LostCount uint32
	// ByteCount covers both directions.
	ByteCount uint64
}

// TrafficCounter is a Network that can reveal packet loss, and how busy a link is.
type TrafficCounter interface {
	// CountTraffic describes the current connection to peer. The counts are zero if they are unknown.
	CountTraffic(peer string) TrafficCounts
}
