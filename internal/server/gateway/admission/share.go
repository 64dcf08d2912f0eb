package admission

import (
	"slices"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// readsPerWrite is the ratio at which overloaded reads and writes start. It is the bank's traffic.
	readsPerWrite = 2
	// Writes that are ahead of their share keep this fraction of their window, because reads may be
	// overloaded for a reason that fewer writes do not remove.
	aheadWindowDivisor = 4
	// A standby gateway has less than this fraction of the transfers of the busiest one.
	standbyRateDivisor = 8
)

// capacityShare divides the cluster's capacity between the flows of two queues. It runs on the loop.
//
// A flow yields if it is bulk and any online flow is present, or if it is overloaded and another identity
// has only online flows that are not. Those may be on any gateway that uses the same nodes. Without anyone to yield to, it may fill the whole window.
// Online reads also yield during a readSurge.
//
// Under overload many reads wait for a lock, and so take as long as a transfer. Equal windows would
// then serve as many writes as reads. The opposite needs no rule: the window of reads does not limit
// writes, which are refused only if they fill their own.
type capacityShare[I Item] struct {
	writes, reads *Queue[I]
	yield         yieldWindow
	peers         Peers
	// isOverloadedByIdentity has the identities with a present online flow.
	isOverloadedByIdentity map[string]bool
	// entitledCost is the heavy work that no probe removes.
	entitledCost int
	// credit is the cost of the recently started reads that no started write has used.
	credit int
	// writeArrivals counts online writes. hasProtectedTransfers is the latest result of findProtectedTransfers.
	writeArrivals         arrivalRate
	hasProtectedTransfers bool
	// peerCostPerTick is that of the transfers of the busiest other gateway.
	peerCostPerTick int
}

// NewQueues returns two queues that share the cluster's capacity, for a gateway of processorCount CPUs.
func NewQueues[I Item](loop eventloop.Loop, timing protocol.Timing, processorCount int, peers Peers) (writes, reads *Queue[I]) {
	share := &capacityShare[I]{peers: peers, isOverloadedByIdentity: map[string]bool{}}
	share.yield = yieldWindow{tickInterval: timing.Apply(TickInterval), cost: minYieldCost}
	share.writes, share.reads = newQueue(loop, timing, processorCount, share), newQueue(loop, timing, processorCount, share)
	share.yield.samplers = [...]*latencySampler{&share.writes.latency, &share.reads.latency}
	eventloop.Repeat(loop, timing.Apply(TickInterval), share.advanceTick)
	return share.writes, share.reads
}

func (s *capacityShare[I]) advanceTick() {
	s.writes.maxInFlightCost = min(max(s.peers.GetMaxWriteCost(), minWindowCost), MaxInFlightCost)
	s.peerCostPerTick = int(float64(s.peers.GetPeerTransferRate()) * s.yield.tickInterval.Seconds())
	s.writeArrivals.beginTick()
	s.writes.advanceTick()
	s.reads.advanceTick()
	// A standby gateway gets the clients of a failed one at once, with their backlog, so it cannot wait for its windows to grow.
	if standbyRateDivisor*s.writeArrivals.usualCostPerTick < float64(s.peerCostPerTick) {
		s.writes.window.assumeCapacity(s.writes.tick, s.peerCostPerTick)
		s.reads.window.assumeCapacity(s.reads.tick, readsPerWrite*s.peerCostPerTick)
	}
	s.classifyFlows()
	s.yield.beginTick(s.writes.yieldingCount+s.reads.yieldingCount > 0)
	s.writes.startJobs()
	s.reads.startJobs()
}

func (s *capacityShare[I]) getHeavyCost() int { return max(s.writes.heavyCost, s.reads.heavyCost) }

// classifyFlows decides which flows yield.
func (s *capacityShare[I]) classifyFlows() {
	flows := slices.Concat(s.writes.flows, s.reads.flows)
	clear(s.isOverloadedByIdentity)
	for _, current := range flows {
		if !current.IsBulk && (current.isPresent() || current.isExcessive()) {
			s.isOverloadedByIdentity[current.Identity] = s.isOverloadedByIdentity[current.Identity] || current.isExcessive()
		}
	}
	var protectedMask, overloadedMask uint64
	for identity, isOverloaded := range s.isOverloadedByIdentity {
		if isOverloaded {
			overloadedMask |= getIdentityMask(identity)
		} else {
			protectedMask |= getIdentityMask(identity)
		}
	}
	ownMask := protectedMask
	if len(s.isOverloadedByIdentity) > 0 {
		ownMask |= onlineBit
	}
	remoteMask := s.peers.ExchangeOnlineMask(ownMask)
	hasProtectedIdentity := protectedMask != 0 || remoteMask&^(overloadedMask|onlineBit) != 0
	s.hasProtectedTransfers = s.findProtectedTransfers(remoteMask)
	for _, q := range [...]*Queue[I]{s.writes, s.reads} {
		q.yieldingCount, q.unyieldingCost, q.heavyCost = 0, 0, 0
	}
	for _, current := range flows {
		q, wasYielding := current.queue, current.isYielding
		if current.isYielding = current.IsBulk && ownMask|remoteMask != 0 || current.isExcessive() && hasProtectedIdentity || current.isSurging(); current.isYielding {
			if q.yieldingCount++; !wasYielding && !current.IsBulk {
				s.yield.beginProbe() // The baselines include the delay that the flow has caused before its backlog showed.
			}
		} else {
			q.unyieldingCost = max(q.unyieldingCost, current.active.total)
		}
		if current.isHeavy = current.isYielding || current.hasGrown() || current.IsBulk || current.isExcessive() || len(current.jobs) > 0 || current.isFillingWindow(); current.isHeavy {
			q.heavyCost += current.active.total
		}
	}
	s.entitledCost = 0
	for _, current := range flows {
		if current.isSurging() {
			s.entitledCost += current.usualCost
		} else if current.isYielding && !current.IsBulk {
			s.entitledCost += 2 * current.usualCost
		}
	}
}

func (s *capacityShare[I]) recordArrival(owner *flow[I], cost int) {
	if owner.queue == s.writes && !owner.IsBulk {
		s.writeArrivals.currentCost += cost
	}
	if owner.arrivals.currentCost += cost; owner.detectSurge() {
		s.classifyFlows()
	}
}

func (s *capacityShare[I]) recordStart(queue *Queue[I], cost int) {
	if queue != s.reads {
		cost *= -readsPerWrite
	}
	// The limit covers the largest burst of reads that can start at once.
	s.credit = min(max(s.credit+cost, 0), s.reads.window.maxCost)
}

// isAheadOfReads reports whether writer must leave capacity to the overloaded reads of its own identity.
func (s *capacityShare[I]) isAheadOfReads(writer *flow[I]) bool {
	if writer.queue == s.reads || s.credit >= readsPerWrite || !s.isOverloadedByIdentity[writer.Identity] {
		return false
	}
	reader := s.reads.findFlow(Class{Identity: writer.Identity})
	return reader != nil && reader.isOverloaded()
}
