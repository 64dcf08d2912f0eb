package multiraft

import "github.com/kalden/kalden/internal/network/liveness"

// joinTickCount bounds the wait for all peers to answer after a restart.
const joinTickCount = 20

// handshake keeps a restarted store out of Raft until its witnesses have answered.
type handshake struct {
	store        *Store
	witnessGroup *liveness.WitnessGroup
	hasJoined    bool
}

func (h *handshake) tickWitnessGroup() {
	s := h.store
	if s.options.WitnessKey == nil {
		return
	}
	if r := s.byStartKey.findReplica(s.options.WitnessKey); r != nil {
		h.witnessGroup.ObserveDescriptor(r.descriptor)
	}
	h.witnessGroup.Tick(s.tickCount, !h.hasJoined)
	if !h.hasJoined && s.tickCount == 2*joinTickCount {
		s.options.Logger.Warn("store has not joined: neither all its peers nor a majority of the oracle's hosts have answered")
	}
}

// joinIfConfirmed lets the replicas take part in Raft once no peer can still report that the disk
// went back. After the timeout, the answers of a quorum of the witness group suffice, and a peer
// that has not answered stays excluded until it does.
func (h *handshake) joinIfConfirmed() {
	s := h.store
	if h.hasJoined {
		return
	}
	isQuorumSufficient := s.tickCount >= joinTickCount && (s.options.WitnessKey == nil || h.witnessGroup.HasQuorumAnswered())
	if !isQuorumSufficient && !s.monitor.HaveAllAnswered() {
		return
	}
	h.hasJoined = true
	s.options.Logger.Info("store joined", "store", s.id, "replica_count", len(s.replicas))
	for _, r := range s.byStartKey.Values() {
		r.election.scheduleFirstCampaign(0)
	}
}
