package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Costs for the pacer, relative to a byte of a snapshot.
const (
	// Hashing rows needs no network and writes nothing.
	checksumCostDivisor = 4
	// minRequestCostBytes spaces the starts of scans, whose results are charged only when they are sent.
	minRequestCostBytes = 16 << 10
)

// paceRequest passes a background request to its shard when the pacer allows. To the protocols, that is a delay in the network.
func (rr *requestRouter) paceRequest(request *clientRequest) {
	s := rr.store
	costBytes := readCostBytes * request.operationCount
	if request.Kind == protocol.KindWrite {
		costBytes = len(request.Operations)
	}
	s.pacer.Schedule(background.ClassRequest, max(costBytes, minRequestCostBytes), func() {
		h := s.getShard(request.RangeID)
		h.requests, request.arrivalTick = append(h.requests, request), s.tickCount
		s.scheduler.triggerStep()
	})
}

// writeSample is the commit of the online writes of one entry.
type writeSample struct {
	latency   time.Duration
	byteCount int
}

// sampleWrites runs in the shard, when the entry of requests has committed.
func (h *shard) sampleWrites(requests []*clientRequest, now time.Duration) {
	var sample writeSample
	for _, request := range requests {
		if request.Kind == protocol.KindWrite && !request.IsBackground && request.peer != "" {
			sample.latency, sample.byteCount = max(sample.latency, now-request.arrivalTime), sample.byteCount+len(request.Operations)
		}
	}
	if sample.byteCount > 0 {
		h.writeSamples = append(h.writeSamples, sample)
	}
}

// reportToPacer passes on what the shard has measured. It runs on the loop.
func (h *shard) reportToPacer(pacer *background.Pacer) {
	for _, sample := range h.writeSamples {
		pacer.RecordLatency(background.SignalWrite, sample.latency, sample.byteCount)
	}
	if h.backgroundResultBytes > 0 {
		pacer.Charge(background.ClassRequest, h.backgroundResultBytes)
	}
	h.writeSamples, h.backgroundResultBytes = h.writeSamples[:0], 0
}

// paceCatchUp reports whether it has passed message to the pacer, which it does with the acknowledgements of
// a follower that is far behind while the other voters form a quorum. Each releases the next append.
func (rp *replicator) paceCatchUp(m *member, message *raftpb.Message) bool {
	r, index, term := rp.replica, message.GetIndex(), message.GetTerm()
	if !m.isLagging || message.GetType() != raftpb.MsgAppResp || message.GetReject() || !r.isLeader() || r.isSystem() ||
		index <= r.log.base.Index || index+maxHealthyLag >= r.applied.Index {
		return false
	}
	if !r.descriptor.HasQuorum(func(voter protocol.Replica) bool {
		other := r.membership.findMember(voter.ID)
		return voter.ID == r.id || other != nil && other.isHealthy()
	}) {
		return false
	}
	costBytes := min(r.log.measureMemory(min(max(m.pacedIndex, r.log.base.Index), index), index), maxAppendBytes)
	if m.pacedIndex == 0 {
		// The answer to a probe releases all the appends that can be in flight.
		costBytes = min(r.log.estimateBytesAfter(index), maxInflightAppendCount*maxAppendBytes)
	}
	m.pacedIndex = index
	r.runOnLoop(func() {
		r.store.pacer.Schedule(background.ClassReplication, costBytes, func() {
			if r.isRunning() && r.membership.findMember(m.ID) == m && m.isUp() {
				r.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(m.ID)), Term: &term, Index: &index})
				r.store.scheduler.triggerStep()
			}
		})
	})
	return true
}

// GetPacer returns the pacer of the node's background work.
func (s *Store) GetPacer() *background.Pacer { return s.pacer }
