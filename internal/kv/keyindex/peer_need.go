package keyindex

import (
	"errors"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// peerNeedLifetime, before scaling, is the time after which NeedsPeer asks the sources again.
const peerNeedLifetime = 2 * time.Second

// peerNeed is the latest result of isOnlySource.
type peerNeed struct {
	isNeeded, isPending bool
	// expiryTime is zero until the result has been returned once.
	expiryTime time.Duration
}

// NeedsPeer reports whether the replica of rangeID lacks a part of its index that the node at address has, and that the archive cannot
// replace. It returns true while it finds that out, so the caller repeats it.
func (x *Index) NeedsPeer(rangeID protocol.RangeID, address string) bool {
	index := slices.IndexFunc(x.replicas, func(replica *Replica) bool { return replica.rangeID == rangeID })
	if index < 0 || !x.hasGap(x.replicas[index]) {
		return false
	}
	replica, loop := x.replicas[index], x.options.Loop
	if replica.peerNeeds == nil {
		replica.peerNeeds = map[string]*peerNeed{}
	}
	need := replica.peerNeeds[address]
	if need != nil && !need.isPending && need.expiryTime == 0 {
		need.expiryTime = loop.Now() + x.options.Timing.Apply(peerNeedLifetime)
	} else if need == nil || !need.isPending && loop.Now() >= need.expiryTime {
		need = &peerNeed{isNeeded: true, isPending: true}
		replica.peerNeeds[address] = need
		loop.Post(func() {
			eventloop.Spawn(loop, func(task *eventloop.Task) {
				*need = peerNeed{isNeeded: x.copier.isOnlySource(task, replica, address)}
			})
		})
	}
	return need.isNeeded
}

// isOnlySource reports whether the archive cannot fill a gap of replica, and the peer at address does not refuse to. A peer that is silent may have it.
func (c *copier) isOnlySource(task *eventloop.Task, replica *Replica, address string) bool {
	for _, gap := range slices.Collect(c.index.getPartitions().listGaps(replica.span, replica.purgedCount)) {
		periodID, first := replica.history.Load().GetID(gap.periodCount), span{gap.start, gap.start + 1}
		if _, err := c.newArchiveSource(gap.firstPeriod, periodID).readWithRetries(task, first); err == nil {
			continue
		}
		if _, err := c.newPeerSource(address, gap, periodID)(task, first); !errors.Is(err, errNotCovered) {
			return true
		}
	}
	return false
}
