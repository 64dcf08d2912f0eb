package transport

import "golang.org/x/sys/unix"

// CountSegments implements SegmentCounter.
func (n *TLSNetwork) CountSegments(peer string) (sentCount, retransmittedCount uint32) {
	var link *connection
	n.mutex.Lock()
	if remote := n.peers[peer]; remote != nil {
		link = remote.current
	}
	n.mutex.Unlock()
	if link == nil || link.polled == nil {
		return 0, 0
	}
	// Either call fails only on a closed socket.
	_ = link.polled.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sentCount, retransmittedCount = info.Data_segs_out, info.Total_retrans
		}
	})
	return sentCount, retransmittedCount
}
