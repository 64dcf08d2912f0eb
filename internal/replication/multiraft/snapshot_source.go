package multiraft

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/repair"
	"github.com/kalden/kalden/internal/replication/snapshot"
)

// A snapshot copies whatever its sender has lost without an error, and so could turn one incomplete replica into
// a majority. A leader therefore sends one only after another voter has reported the same checksum as its own.
// The exception is a range that can commit nothing, not even the checksum entry, until the member has the snapshot.
// The leader then compares its stored rows with its own counts, and that member the snapshot with its own rows (snapshot_check.go).

// maxCommitWaitTickCount is the time without a commit after which a range counts as dependent on the snapshots of its voters.
const maxCommitWaitTickCount = 40

const lateConfirmationTickCount = 40

// verifySources starts the comparisons of the oldest queued snapshots, while earlier ones are sent. One that
// waits for slow voters counts against a limit of theirs instead of the store's, and so delays no other voter's ranges.
func (ss *snapshots) verifySources() {
	weight, lateWeights := 0, map[protocol.StoreID]int{}
	hasRoom := func(m *member) bool { return m.canConfirmSource() && lateWeights[m.Store] < snapshot.MaxOutgoingWeight }
	for _, o := range ss.queued {
		c, members := &o.replica.checksummer, o.replica.membership.members
		switch {
		case weight >= snapshot.MaxOutgoingWeight:
			return
		case o.weight == 0 || !o.isNeeded() || !o.member.isUp() || !o.replica.isLeader() || o.isExempt:
		case o.member.isSourceVerified:
			weight += o.weight
		case c.isConfirmationLate():
			for _, m := range members {
				if m.canConfirmSource() {
					lateWeights[m.Store] += o.weight
				}
			}
		case slices.ContainsFunc(members, (*member).canConfirmSource) && !slices.ContainsFunc(members, hasRoom):
		case !c.isDisputed() && c.beginChecksum(o.weight):
			weight += o.weight
		}
	}
}

// isConfirmationLate reports whether the leader has hashed its rows for a snapshot, and waited lateConfirmationTickCount since.
func (c *checksummer) isConfirmationLate() bool {
	round, s := c.checksum, c.replica.store
	return round != nil && round.isForSnapshot && round.digests[s.id] != "" && s.tickCount-round.progressTick >= lateConfirmationTickCount
}

func (m *member) canConfirmSource() bool {
	return m.canReportChecksum() && m.Role.CanVote()
}

// updateExemption decides whether o may start without a comparison.
func (o *outgoingSnapshot) updateExemption() {
	r, tick := o.replica, o.replica.store.tickCount
	if !o.isNeeded() {
		return
	}
	if r.log.commit != o.commitIndex || r.log.commit == r.log.getLastIndex() {
		o.commitIndex, o.commitTick = r.log.commit, tick
	}
	// A voter can be up and yet store no entries, as when its replica is passive or stopped.
	canCommit := tick-o.commitTick < maxCommitWaitTickCount && r.descriptor.HasQuorum(func(listed protocol.Replica) bool {
		return listed.ID == r.id || r.membership.findMember(listed.ID).canReportChecksum()
	})
	o.isExempt = !r.checksummer.isDisputed() && (r.isSoleVoter() || !r.isLeader() || !canCommit && o.member.Role.CanVote())
}

func (r *replica) isSoleVoter() bool {
	return r.descriptor.HasQuorum(func(listed protocol.Replica) bool { return listed.ID == r.id })
}

func (m *member) canReportChecksum() bool { return m.isUp() && !m.needsSnapshot() }

func (m *member) isWaitingForSnapshot() bool { return m.snapshot != nil && m.snapshot.transfer == nil }

func (c *checksummer) isDisputed() bool { return c.replica.store.tickCount < c.disputeEndTick }

// judgeSource draws the consequences of the digests in round for the leader's snapshots, and reports whether a
// voter has confirmed its rows. isFinal is set if no further digest is awaited.
func (c *checksummer) judgeSource(round *checksumRound, isFinal bool) (isConfirmed bool) {
	r, ownDigest := c.replica, round.digests[c.replica.store.id]
	if ownDigest == "" || !slices.ContainsFunc(r.membership.members, (*member).isWaitingForSnapshot) {
		return false
	}
	var otherDigests []string
	for _, m := range r.membership.members {
		if digest := round.digests[m.Store]; digest != "" && m.Role.CanVote() {
			otherDigests = append(otherDigests, digest)
		}
	}
	isQuorumDigest := func(digest string) bool {
		return r.descriptor.HasQuorum(func(listed protocol.Replica) bool { return round.digests[listed.Store] == digest })
	}
	switch {
	case slices.Contains(otherDigests, ownDigest):
		for _, m := range r.membership.members {
			m.isSourceVerified = m.isWaitingForSnapshot()
		}
		c.disputeEndTick = 0
		return true
	case !isFinal || len(otherDigests) == 0:
		return false
	case slices.ContainsFunc(otherDigests, isQuorumDigest):
		r.failAfterRound(repair.ErrOutvoted)
	default:
		r.store.options.Logger.Error("replicas have different rows and none has a quorum; the range sends no snapshot",
			"range_id", r.rangeID, "index", round.index, "checksums", round.digests)
	}
	c.disputeEndTick = r.store.tickCount + round.getTimeoutTickCount()
	return false
}
