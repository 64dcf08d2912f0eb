package multiraft

import (
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
)

// catchUpSet holds the replicas of an untrusted store that have caught up since the machine started. One waiting range
// keeps the whole store untrusted, so the volatile anchor passes the set on to the next process, in which these replicas are trusted.
type catchUpSet struct {
	// byRange has the latest element for each range.
	byRange map[protocol.RangeID]provenance.CatchUp
	// unwritten goes to the volatile anchor after the next log batch, which makes the entries and votes of those replicas durable.
	unwritten []provenance.CatchUp
}

func (c *catchUpSet) indexCatchUps(catchUps ...provenance.CatchUp) {
	if c.byRange == nil {
		c.byRange = make(map[protocol.RangeID]provenance.CatchUp)
	}
	for _, catchUp := range catchUps {
		c.byRange[catchUp.RangeID] = catchUp
	}
}

func (c *catchUpSet) addReplica(r *replica) {
	catchUp := provenance.CatchUp{RangeID: r.rangeID, ReplicaID: r.id, AppliedIndex: r.applied.Index}
	c.indexCatchUps(catchUp)
	c.unwritten = append(c.unwritten, catchUp)
	r.store.handshake.syncBatch(func() {})
}

func (c *catchUpSet) takeUnwritten() (catchUps []provenance.CatchUp) {
	catchUps, c.unwritten = c.unwritten, nil
	return catchUps
}

func (r *replica) findCatchUp() (catchUp provenance.CatchUp, found bool) {
	catchUp, found = r.store.handshake.catchUps.byRange[r.rangeID]
	return catchUp, found && catchUp.ReplicaID == r.id
}

// isDiskTrusted reports whether the disk is known to have forgotten nothing of this replica.
func (r *replica) isDiskTrusted() bool {
	_, found := r.findCatchUp()
	return found || r.store.handshake.isTrusted
}

// recordCatchUps omits a replica whose term skip is pending, which a restart would forget.
func (h *handshake) recordCatchUps() {
	if h.isConfirmed {
		return
	}
	h.store.byStartKey.Scan(func(_ string, r *replica) bool {
		if r.isRunning() && r.rejoin == nil && r.log.pendingSkipCount == 0 && !r.isDiskTrusted() {
			r.pollReady() // The batch must include the vote that the replica treats as cast.
			h.catchUps.addReplica(r)
		}
		return true
	})
}

// passTrustToChild is called when the replica applies the split that creates child. A disk can have forgotten child
// only if the split precedes the replica's catch-up. The replica then repeats it after a restart, and child needs its own catch-up.
func (r *replica) passTrustToChild(child *replica) (isRepeatedSplit bool) {
	catchUp, found := r.findCatchUp()
	isRepeatedSplit = found && r.applied.Index <= catchUp.AppliedIndex
	if found && !isRepeatedSplit && !child.isDiskTrusted() {
		r.store.handshake.catchUps.addReplica(child)
	}
	return isRepeatedSplit
}
