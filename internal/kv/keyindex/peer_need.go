package keyindex

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Durations before scaling.
const (
	// peerNeedLifetime is the time after which NeedsPeer asks the sources again.
	peerNeedLifetime = 2 * time.Second
	// unservedPeerTimeout lets a needed learner restart and load its index.
	unservedPeerTimeout = 10 * time.Minute
)

// peerNeed is the latest result of Index.NeedsPeer for one learner.
type peerNeed struct {
	isNeeded, isPending bool
	// expiryTime is zero until the result has been returned once.
	expiryTime time.Duration
	// servedTime is that of the learner's last page, or of the first call.
	servedTime time.Duration
}

// NeedsPeer reports whether a range must keep learner for its index: the archive cannot replace that, and too few voters have it to
// survive the failures that the range does. It returns true while it finds that out, so the caller repeats it.
func (x *Index) NeedsPeer(descriptor *protocol.Descriptor, learner protocol.Replica) bool {
	index := slices.IndexFunc(x.replicas, func(replica *Replica) bool { return replica.rangeID == descriptor.ID })
	if index < 0 || x.replicas[index].purgedCount == 0 || x.replicas[index].span.isEmpty() {
		return false
	}
	replica, loop := x.replicas[index], x.options.Loop
	if replica.peerNeeds == nil {
		replica.peerNeeds = map[protocol.ReplicaID]*peerNeed{}
	}
	need := replica.peerNeeds[learner.ID]
	switch {
	case need == nil:
		need = &peerNeed{servedTime: loop.Now()}
		replica.peerNeeds[learner.ID] = need
	case need.isPending:
		return true
	case need.expiryTime == 0:
		need.expiryTime = loop.Now() + x.options.Timing.Apply(peerNeedLifetime)
		return need.isNeeded
	case loop.Now() < need.expiryTime:
		return need.isNeeded
	}
	need.isPending = true
	loop.Post(func() {
		eventloop.Spawn(loop, func(task *eventloop.Task) {
			isNeeded := !x.copier.hasOtherSources(task, replica, descriptor)
			if isNeeded && x.copier.hasWholeIndex(task, replica, learner.Address) {
				need.servedTime = loop.Now()
			}
			*need = peerNeed{isNeeded: isNeeded && loop.Now()-need.servedTime < x.options.Timing.Apply(unservedPeerTimeout), servedTime: need.servedTime}
		})
	})
	return true
}

// getLastCoverage returns the highest prefix of r in all purged periods. A copy ascends, so it ends with that.
func (r *Replica) getLastCoverage() (last coverage, periodID uint64) {
	return coverage{span{r.span.end - 1, r.span.end}, 0, r.purgedCount}, r.history.Load().GetID(r.purgedCount)
}

func (c *copier) hasWholeIndex(task *eventloop.Task, replica *Replica, address string) bool {
	last, periodID := replica.getLastCoverage()
	_, err := c.newPeerSource(address, last, periodID)(task, last.span)
	return err == nil
}

// hasOtherSources reports whether at least half of the voters have the index of replica, or the archive can supply it.
func (c *copier) hasOtherSources(task *eventloop.Task, replica *Replica, descriptor *protocol.Descriptor) bool {
	voters := slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(member protocol.Replica) bool { return !member.Role.IsNewVoter() })
	sourceCount := 0
	for _, voter := range voters {
		if isOwn := voter.Store == c.index.options.StoreID; isOwn && !c.index.hasGap(replica) || !isOwn && c.hasWholeIndex(task, replica, voter.Address) {
			if sourceCount++; 2*sourceCount >= len(voters) {
				return true
			}
		}
	}
	last, periodID := replica.getLastCoverage()
	_, err := c.newArchiveSource(replica, 0, periodID).readWithRetries(task, last.span)
	return err == nil
}
