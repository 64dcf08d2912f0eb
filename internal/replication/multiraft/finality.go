package multiraft

import (
	"github.com/kalden/kalden/internal/network/protocol"
)

// A replica whose descriptor has IsFinal has applied every entry that changes a row. It therefore answers
// reads by itself: as a follower, without a quorum, and on a disk that may be an old copy.

// Finalizer is a StateMachine whose rows can become final.
type Finalizer interface {
	// HasFinalRows reports whether no operation can change the rows. Once true, it stays true.
	HasFinalRows() bool
}

// ProposeFinality has the range marked as final, if the store leads it and its rows are. The caller repeats it until then.
func (s *Store) ProposeFinality(rangeID protocol.RangeID) {
	r := s.replicas[rangeID]
	if r == nil || !r.isRunning() {
		return
	}
	r.applier.runAfterRound(func() {
		finalizer, canFinalize := r.machine.(Finalizer)
		if current := r.descriptor; !canFinalize || current.IsFinal || current.IsJoint() || current.IsIncomplete() {
			return
		}
		if r.isRunning() && r.isMachineIdle() && r.membership.canChange() && finalizer.HasFinalRows() {
			next := r.membership.newNextDescriptor()
			next.IsFinal = true
			r.membership.proposeDescriptor(next)
			s.ticker.markActive()
			s.scheduler.triggerStep()
		}
	})
}

// answersAlone reports whether request needs neither a leader nor a quorum.
func (r *replica) answersAlone(request *clientRequest) bool {
	switch request.Kind {
	case protocol.KindRead:
		return r.descriptor.IsFinal
	case protocol.KindReplicaRead:
		return r.descriptor.IsFinal || r.allowsReplicaReads(request.Operations)
	default:
		return false
	}
}
