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
)

// capacityShare divides the cluster's capacity between the flows of two queues. It runs on the loop.
//
// A flow yields if it is bulk and any online flow exists, or if it is overloaded and another identity
// has only online flows that are not. Without anyone to yield to, it may fill the whole window.
//
// Under overload many reads wait for a lock, and so take as long as a transfer. Equal windows would
// then serve as many writes as reads. The opposite needs no rule: the window of reads does not limit
// writes, which are refused only if they fill their own.
type capacityShare[I Item] struct {
	writes, reads *Queue[I]
	yield         yieldWindow
	// isOverloadedByIdentity has the identities with an online flow.
	isOverloadedByIdentity map[string]bool
	// credit is the cost of the recently started reads that no started write has used.
	credit int
}

// NewQueues returns two queues that share the cluster's capacity, for a gateway of processorCount CPUs.
func NewQueues[I Item](loop eventloop.Loop, timing protocol.Timing, processorCount int) (writes, reads *Queue[I]) {
	share := &capacityShare[I]{isOverloadedByIdentity: map[string]bool{}}
	share.writes, share.reads = newQueue(loop, timing, processorCount, share), newQueue(loop, timing, processorCount, share)
	eventloop.Repeat(loop, timing.Apply(TickInterval), share.advanceTick)
	return share.writes, share.reads
}

func (s *capacityShare[I]) advanceTick() {
	s.yield.endTick(max(s.writes.getYieldingCost(), s.reads.getYieldingCost()), s.writes.tickInterval, &s.writes.latency, &s.reads.latency)
	s.classifyFlows()
	s.writes.advanceTick()
	s.reads.advanceTick()
}

// classifyFlows decides which flows yield.
func (s *capacityShare[I]) classifyFlows() {
	flows := slices.Concat(s.writes.flows, s.reads.flows)
	clear(s.isOverloadedByIdentity)
	for _, current := range flows {
		if !current.IsBulk {
			s.isOverloadedByIdentity[current.Identity] = s.isOverloadedByIdentity[current.Identity] || current.isOverloaded()
		}
	}
	hasProtectedIdentity := slices.ContainsFunc(flows, func(current *flow[I]) bool {
		return !current.IsBulk && !s.isOverloadedByIdentity[current.Identity]
	})
	s.writes.yieldingCount, s.writes.unyieldingCost, s.reads.yieldingCount, s.reads.unyieldingCost = 0, 0, 0, 0
	for _, current := range flows {
		current.isYielding = current.IsBulk && len(s.isOverloadedByIdentity) > 0 || current.isOverloaded() && hasProtectedIdentity
		if current.isYielding {
			current.queue.yieldingCount++
		} else {
			current.queue.unyieldingCost = max(current.queue.unyieldingCost, current.active.total)
		}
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
