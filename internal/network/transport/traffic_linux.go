package transport

import "golang.org/x/sys/unix"

// CountTraffic implements TrafficCounter.
func (n *TLSNetwork) CountTraffic(peer string) (counts TrafficCounts) {
	var link *connection
	n.mutex.Lock()
	if remote := n.peers[peer]; remote != nil {
		link = remote.current
	}
	n.mutex.Unlock()
	if link == nil || link.polled == nil {
		return counts
	}
	// Either call fails only on a closed socket.
	_ = link.polled.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// TCP also retransmits if an acknowledgement is merely late, as from a virtual machine that was paused.
			lostCount := info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
			counts = TrafficCounts{SentCount: info.Data_segs_out, LostCount: lostCount, ByteCount: info.Bytes_acked + info.Bytes_received}
		}
	})
	return counts
}
