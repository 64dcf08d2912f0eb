package client

import "time"

// maxLateResultDuration exceeds a round trip, within which a gateway's own timeouts arrive.
const maxLateResultDuration = time.Second

// lateResults detects that a link carries only the results of expired calls. The send window cannot prevent that,
// because a small request can have a large result. Only the end of the stream makes the gateway drop the rest.
type lateResults struct {
	// The results since startTime have all been late, and their items had been sent by then. Later ones have IDs from endItemID on.
	startTime time.Duration
	endItemID uint64
}

// recordResult reports whether such results have lasted for maxLateResultDuration. nextItemID exceeds the ID of every sent item.
func (l *lateResults) recordResult(itemID, nextItemID uint64, isExpired bool, now time.Duration) bool {
	if !isExpired {
		l.endItemID = 0
	} else if itemID >= l.endItemID {
		l.startTime, l.endItemID = now, nextItemID
	}
	return isExpired && now-l.startTime > maxLateResultDuration
}
