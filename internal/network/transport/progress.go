package transport

import (
	"errors"
	"math"
	"sync/atomic"
	"time"
)

const (
	// progressInterval is before scaling.
	progressInterval = 250 * time.Millisecond
	// An end that has received in acknowledgementIntervalCount intervals, and sent nothing since the first,
	// sends an acknowledgement. One that has sent in stallIntervalCount, and received nothing, closes.
	acknowledgementIntervalCount = 2
	stallIntervalCount           = 6
	// acknowledgementHeader takes the place of a frame's length, and has no body.
	acknowledgementHeader = math.MaxUint32
)

var errStalled = errors.New("the peer has acknowledged none of the latest frames")

// progress detects a connection that is open but delivers nothing. TCP cannot, if a proxy
// acknowledges its segments. Any byte counts, so a slow link is not taken for a stalled one, and
// a connection with traffic in both directions, or in neither, carries no acknowledgements.
type progress struct {
	// hasSent and hasReceived cover the current interval.
	hasSent, hasReceived atomic.Bool
	isAcknowledgementDue atomic.Bool
	// The counts belong to the loop.
	sendOnlyCount, receiveOnlyCount int
}

// Read returns decrypted bytes.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.secured.Read(buffer)
	if count > 0 && !c.hasReceived.Load() {
		c.hasReceived.Store(true)
	}
	return count, err
}

// checkProgress ends an interval. It runs on the loop, which also reads the connections, so a process
// that was itself blocked or paused counts only one.
func (n *TLSNetwork) checkProgress() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for link, remote := range n.connections {
		hasSent := link.hasSent.Swap(false) || remote.current == link && len(remote.queue) > 0
		switch hasReceived := link.hasReceived.Swap(false); {
		case hasSent && hasReceived:
			link.sendOnlyCount, link.receiveOnlyCount = 0, 0
		case hasSent:
			link.sendOnlyCount, link.receiveOnlyCount = link.sendOnlyCount+1, 0
		case hasReceived:
			link.sendOnlyCount, link.receiveOnlyCount = 0, link.receiveOnlyCount+1
		}
		if link.peerVersion < n.options.Version.GetKnown() {
			n.logWarning("closing a connection", remote.name, errOutdatedPeer)
			link.close()
		} else if link.sendOnlyCount >= stallIntervalCount {
			n.logWarning("closing a stalled connection", remote.name, errStalled)
			link.close()
		} else if link.receiveOnlyCount >= acknowledgementIntervalCount {
			link.receiveOnlyCount = 0
			link.isAcknowledgementDue.Store(true)
			link.wakeWriter()
		}
	}
}
