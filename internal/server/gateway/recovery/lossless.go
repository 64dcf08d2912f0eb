package recovery

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Every quorum of six voters has one of any three. If three survivors have forgotten nothing, the longest log of the
// survivors therefore has every committed entry, as that of an elected leader does. The range keeps that whole log, because
// no survivor need know which entries were committed, and it needs no other step of a recovery.

// splitDelay, before scaling, lets the other survivors apply a split again that they had not flushed before a restart. Its right side can then be lossless too.
const splitDelay = time.Second

// planLosslessForce reports whether the trusted survivors of lost cover every quorum, and then completes command.
func (p *planner) planLosslessForce(lost *protocol.Descriptor, survivor *surveyedReplica, command *protocol.ForceCommand) bool {
	survivors := slices.DeleteFunc(slices.Clone(p.replicas), func(replica surveyedReplica) bool { return replica.Descriptor.ID != lost.ID })
	isTrusted := func(member protocol.Replica) bool {
		hasEmptyLog := p.isUp(member) && slices.Contains(p.answers[member.Address].UnknownRanges, lost.ID)
		return hasEmptyLog || slices.ContainsFunc(survivors, func(replica surveyedReplica) bool {
			own, _ := replica.Descriptor.FindStore(replica.Store)
			return own.ID == member.ID && replica.IsTrusted
		})
	}
	if !lost.ToleratesImages() || !lost.CoversEveryQuorum(isTrusted, isTrusted) {
		return false
	}
	command.KeptIndex, command.Lossless = survivor.LastIndex, &protocol.LosslessForce{KeptTerm: survivor.LastTerm}
	members := slices.Concat(lost.Replicas, survivor.Descriptor.Replicas)
	for _, member := range members {
		if p.isRemaining(member) || slices.Contains(command.Lossless.LostStores, member.Store) {
			continue
		}
		command.Lossless.LostStores = append(command.Lossless.LostStores, member.Store)
		// A node that is only cut off from this gateway could commit more after the survey.
		p.needsExclusion = p.needsExclusion || slices.ContainsFunc(members, func(other protocol.Replica) bool {
			return p.isUp(other) && !slices.Contains(p.answers[other.Address].AbandonedStores, member.Store)
		})
	}
	return true
}

func isLossyCommand(command protocol.ForceCommand) bool { return command.Lossless == nil }

// forceLosslessRanges reports whether the other commands of p must wait for a later plan.
func (f *survivorForcer) forceLosslessRanges(p *planner) (isBusy bool) {
	query := protocol.RecoveryQuery{ForceCommands: slices.DeleteFunc(slices.Clone(p.commands), isLossyCommand), Survey: &protocol.ReplicaSurvey{}}
	if len(query.ForceCommands) == 0 {
		return f.client.gateway.Loop.Now() < f.lossyStartTime
	}
	// A survivor that has restarted takes a command only once it has joined, for which each lost host of the oracle must be excluded.
	query.AbandonedStores = slices.Clone(p.lostStores)
	for _, command := range query.ForceCommands {
		query.AbandonedStores = append(query.AbandonedStores, command.Lossless.LostStores...)
		f.sources.RangeKeys = append(f.sources.RangeKeys, command.Newest.StartKey)
	}
	slices.Sort(query.AbandonedStores)
	if query.AbandonedStores = slices.Compact(query.AbandonedStores); p.needsExclusion {
		query.ForceCommands = nil
	}
	f.surveyor.surveyNodes(query)
	f.hasForced, f.lossyStartTime = true, f.client.getDeadline(splitDelay)
	return true
}
