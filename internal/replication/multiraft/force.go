package multiraft

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// A range whose majority is lost continues from one replica, at an operator's command (docs/operations/range-recovery.md).
// The command becomes a committed entry of a much later term, as if a leader had sent it. The log therefore
// makes it durable, and a restart applies it again.

const (
	// forcedTermGap exceeds the terms that the lost replicas can have reached, and records a termGap.
	forcedTermGap = 1 << 10 * rejoin.TermsPerEra
	// forcedCounterGap applies to Generation, Epoch and NextReplicaID.
	forcedCounterGap = protocol.ForcedCounterGap
	// trimmedRangeMask derives the ID of the dropped side of a range.
	trimmedRangeMask = 1<<62 | 1<<61
)

func (s *Store) surveyReplicas(survey *protocol.ReplicaSurvey) (replicas []protocol.SurveyedReplica) {
	for _, r := range s.byStartKey.Values() {
		if !r.isRunning() {
			continue
		}
		lacksQuorum := r.election.leaderID == 0 || !r.descriptor.HasQuorum(r.membership.isUp)
		if r.descriptor.IsIncomplete() || survey.LacksQuorum && lacksQuorum || slices.ContainsFunc(survey.Spans, r.descriptor.Overlaps) {
			surveyed := r.describeForSurvey()
			if survey.ExtentTimestamp != nil && r.isMachineIdle() && slices.ContainsFunc(survey.Spans, r.descriptor.Overlaps) {
				surveyed.Extent = r.describeExtent(*survey.ExtentTimestamp)
			}
			if reader, canRead := r.machine.(SurveyReader); canRead && len(survey.Read) > 0 && r.isMachineIdle() {
				r.applier.runGuarded(func() { surveyed.ReadResult = reader.ReadForSurvey(survey.Read) })
			}
			replicas = append(replicas, surveyed)
		}
	}
	return replicas
}

func (s *Store) surveyDamagedReplicas() (replicas []protocol.SurveyedReplica) {
	for _, failed := range s.repairer.ListFailures() {
		if failed.LacksSource() {
			replicas = append(replicas, protocol.SurveyedReplica{Descriptor: failed.Replica.descriptor, Waits: collectWaits(failed.Replica.visitSourceWaits)})
		}
	}
	return replicas
}

// listUnknownRanges returns the ranges for which the store has certainly acknowledged nothing, because it has missed their split.
func (s *Store) listUnknownRanges(descriptors []*protocol.Descriptor) (rangeIDs []protocol.RangeID) {
	for _, descriptor := range descriptors {
		_, isMember := descriptor.FindStore(s.id)
		if id := descriptor.ID; isMember && s.handshake.isConfirmed && s.logs[id] == nil && s.tombstones[id] == 0 && s.repairer.FindFailure(id) == nil {
			rangeIDs = append(rangeIDs, id)
		}
	}
	return rangeIDs
}

func collectWaits(visitWaits func(func(protocol.Location, protocol.WaitCause))) (waits []protocol.Wait) {
	visitWaits(func(awaited protocol.Location, cause protocol.WaitCause) {
		waits = append(waits, protocol.Wait{Awaited: awaited, Cause: cause, RangeCount: 1})
	})
	return waits
}

// StateDescriber is a StateMachine whose recovery needs its state before the force.
type StateDescriber interface {
	DescribeState() []byte
}

// SurveyReader is a StateMachine that answers protocol.ReplicaSurvey.Read.
type SurveyReader interface {
	// ReadForSurvey changes nothing. It returns nil for an operation that it does not support, or whose key it lacks.
	ReadForSurvey(operation []byte) []byte
}

// WatermarkMeasurer is a StateMachine that can bound the writes that it has missed.
type WatermarkMeasurer interface {
	// MeasureWatermark returns protocol.RangeRecovery.Timestamp for the entries that are applied.
	MeasureWatermark() uint64
}

// isMachineIdle is also false until a machine that has just been opened has restored its locks.
func (r *replica) isMachineIdle() bool {
	return r.applier.job == nil && r.applier.failure == nil && len(r.applier.tasks) == 0
}

func (r *replica) describeForSurvey() protocol.SurveyedReplica {
	last := r.log.getLastPosition()
	surveyed := protocol.SurveyedReplica{Descriptor: r.descriptor, Term: r.log.term, CommitIndex: r.log.commit, LastIndex: last.Index, LastTerm: last.Term}
	surveyed.IsTrusted = (r.store.handshake.isConfirmed || r.isTrusted()) && !r.log.isBelowFloor() && !r.hasUnappliedMembershipChange()
	if r.election.leaderID == 0 {
		surveyed.Waits = collectWaits(r.visitWaits)
	}
	if describer, canDescribe := r.machine.(StateDescriber); canDescribe && r.isMachineIdle() {
		r.applier.runGuarded(func() { surveyed.State = describer.DescribeState() })
	}
	return surveyed
}

// measureWatermark must precede the application of the uncommitted entries: a deposed leader appends fresh ones to
// an old log. A range that has applied no entry of its own may have split off among such entries.
func (r *replica) measureWatermark() (watermark uint64) {
	if measurer, canMeasure := r.machine.(WatermarkMeasurer); canMeasure && r.applied != initialPosition {
		r.applier.runGuarded(func() { watermark = measurer.MeasureWatermark() })
	}
	return watermark - watermark%protocol.WatermarkUnit
}

func (s *Store) isRemaining(listed protocol.Replica) bool {
	return !s.monitor.IsAbandoned(listed.Store)
}

// forceReplica ignores a command that does not apply. Its sender surveys the replicas again.
func (s *Store) forceReplica(command protocol.ForceCommand) {
	r := s.replicas[command.RangeID]
	if command.Store != s.id || command.Newest == nil || r == nil || !r.isRunning() || !s.handshake.hasJoined {
		return
	}
	canVote := func(listed protocol.Replica) bool {
		return s.isRemaining(listed) && !slices.Contains(command.BlockedStores, listed.Store)
	}
	senderIndex := slices.IndexFunc(command.Newest.Replicas, func(listed protocol.Replica) bool { return listed.ID != r.id })
	if senderIndex < 0 || command.Newest.HasQuorum(canVote) || !r.isMachineIdle() || r.raft.HasReady() || r.raft.BasicStatus().GetTerm() != command.Term {
		return
	}
	if command.Lossless != nil && r.log.findTerm(command.KeptIndex) != command.Lossless.KeptTerm {
		return
	}
	if command.Watermark = r.measureWatermark(); r.applier.failure != nil {
		r.stopForFailure(r.applier.failure)
		return
	}
	command.IsWatermark = true
	l := r.log
	keptIndex, term := min(max(command.KeptIndex, l.commit), l.getLastIndex()), l.term+forcedTermGap
	s.options.Logger.Warn("an operator continues the range from this replica", "range_id", r.rangeID, "commit_index", l.commit, "kept_index", keptIndex, "is_lossless", command.Lossless != nil)
	s.clearFloor(l)
	l.pendingSkipCount = 0
	entry := &raftpb.Entry{Term: &term, Index: new(keptIndex + 1), Type: raftpb.EntryNormal.Enum(), Data: append([]byte{entryForce}, protocol.EncodeJSON(command)...)}
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(command.Newest.Replicas[senderIndex].ID)), To: new(uint64(r.id)), Term: &term,
		Index: &keptIndex, LogTerm: new(l.findTerm(keptIndex)), Entries: []*raftpb.Entry{entry}, Commit: new(keptIndex + 1),
	})
	s.ticker.markActive()
	s.scheduler.triggerStep()
}

func (r *replica) applyForce(data []byte) {
	var command protocol.ForceCommand
	if err := json.Unmarshal(data, &command); err != nil {
		invariant.Failf("decode force command at index=%d: %v", r.applied.Index, err)
	}
	if command.Lossless == nil {
		r.continueAlone(&command)
	} else {
		r.membership.setDescriptor(r.removeMembers(command.Store, func(listed protocol.Replica) bool { return slices.Contains(command.Lossless.LostStores, listed.Store) }))
		r.store.logWriter.recordCommitIndex(r.log)
	}
	if command.Store == r.store.id { // The other survivors of a lossless force get the entry from a real leader.
		_ = r.raft.ForgetLeader() // Step fails only for a nil message or a dropped proposal.
		r.store.pending.addReplica(r)
		r.election.restartCampaign(0)
	}
}

func (r *replica) continueAlone(command *protocol.ForceCommand) {
	if len(command.Operation) > 0 {
		r.machine.Apply(command.Operation, nil)
	}
	next := r.removeMembers(r.store.id, func(listed protocol.Replica) bool { return listed.ID != r.id })
	next.NextReplicaID = max(next.NextReplicaID, command.Newest.NextReplicaID) + forcedCounterGap
	next.Generation, next.Epoch = max(next.Generation, command.Newest.Generation)+forcedCounterGap, max(next.Epoch, command.Newest.Epoch)+forcedCounterGap
	if next.IsIncomplete() {
		next.Recovery.Stage = min(next.Recovery.Stage, protocol.StageMeasured)
	} else if !r.isSystem() {
		next.Recovery = protocol.RangeRecovery{Stage: protocol.StageForced, Timestamp: command.Watermark, IsWatermark: command.IsWatermark}
	}
	if bytes.Compare(command.EndKey, next.EndKey) < 0 {
		// The dropped side keeps the old generation, so no directory takes it for the range that has its keys now.
		dropped := *r.descriptor
		dropped.ID, dropped.StartKey, next.EndKey = (dropped.ID^protocol.RangeID(r.applied.Term))|trimmedRangeMask, command.EndKey, command.EndKey
		r.splitter.splitReplica(next, &dropped).destroyReplica()
	} else {
		r.membership.setDescriptor(next)
	}
	if r.rejoin != nil {
		r.performRejoinEffects(r.rejoin.HandleForce(next))
	}
}

// removeMembers returns the next descriptor, in which forcedStore and each remaining voter of a joint configuration are voters.
// It changes the library's configuration by one member at a time, as that requires.
func (r *replica) removeMembers(forcedStore protocol.StoreID, isLost func(protocol.Replica) bool) *protocol.Descriptor {
	if r.descriptor.IsJoint() {
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
	}
	applyChange := func(changeType raftpb.ConfChangeType, replicaID protocol.ReplicaID) {
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{newChange(changeType, replicaID)}})
	}
	next := r.membership.newNextDescriptor()
	next.Replicas = slices.DeleteFunc(next.Replicas, isLost)
	for index, listed := range next.Replicas {
		if listed.Role.CanVote() || listed.Store == forcedStore {
			next.Replicas[index].Role = quorum.RoleVoter
			applyChange(raftpb.ConfChangeAddNode, listed.ID)
		}
	}
	for _, listed := range r.descriptor.Replicas {
		if isLost(listed) {
			applyChange(raftpb.ConfChangeRemoveNode, listed.ID)
		}
	}
	return next
}

// IncompleteRejecter is a StateMachine that rejects most writes while its range is incomplete.
type IncompleteRejecter interface {
	// RejectWrites returns the length-prefixed results of such operations, or nil if one must be applied. It uses no state.
	RejectWrites(operations []byte) []byte
}

// rejectIncompleteWrite answers a write without an entry. The retries of all callers would otherwise fill the log, and keep new replicas behind.
func (r *replica) rejectIncompleteWrite(request *clientRequest) (isAnswered bool) {
	rejecter, canReject := r.machine.(IncompleteRejecter)
	if !canReject || !r.isLeader() || request.Kind != protocol.KindWrite && request.Kind != protocol.KindLazyWrite {
		return false
	}
	results := rejecter.RejectWrites(request.Operations)
	if results != nil {
		r.store.requestRouter.queuedBytes.Add(-int64(len(request.Operations)))
		r.store.frameSender.sendResponse(request, &protocol.Response{RequestID: request.ID, Status: protocol.StatusOK, Results: results})
	}
	return results != nil
}

// setRecovery reports whether the range has reached the stage of request, and otherwise proposes it.
// StageForced makes a complete cold range incomplete, if that still has the generation of request.
func (r *replica) setRecovery(request *protocol.AdminRequest) (isDone bool, err error) {
	switch current := r.descriptor; {
	case !current.IsIncomplete() && (request.Recovery.Stage != protocol.StageForced || request.Generation != current.Generation || !keyspace.IsArchiveKey(current.StartKey)):
		return true, nil
	case request.Epoch != current.Epoch:
		return false, fmt.Errorf("range %d has epoch=%d, expected epoch=%d", current.ID, current.Epoch, request.Epoch)
	case request.Recovery.Stage != protocol.StageComplete && request.Recovery.Stage <= current.Recovery.Stage:
		return true, nil
	case r.membership.canChange() && !current.IsJoint():
		next := r.membership.newNextDescriptor()
		next.Recovery = request.Recovery
		next.Recovery.IsWatermark = current.Recovery.IsWatermark && next.IsIncomplete() && request.Recovery.GetWatermark() == request.Recovery.Timestamp
		r.membership.proposeDescriptor(next)
	}
	return false, nil
}
