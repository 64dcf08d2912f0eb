package admission

import (
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// readsPerWrite is the ratio at which overloaded reads and writes start. It is the bank's traffic.
	readsPerWrite = 2
	// Writes that are ahead of their share keep this fraction of their window, because reads may be
	// overloaded for a reason that fewer writes do not remove.
	yieldingWindowDivisor = 4
	// maxShareCredit covers the largest burst of reads that can start at once.
	maxShareCredit = maxWindowCost
)

// capacityShare keeps writes from crowding out reads. It runs on the loop.
//
// Under overload many reads wait for a lock, and so take as long as a transfer. Equal windows would
// then serve as many writes as reads. The opposite needs no rule: the window of reads does not limit
// writes, which are refused only if they fill their own.
type capacityShare[I Item] struct {
	reads *Queue[I]
	// credit is the cost of the recently started reads that no started write has used.
	credit int
}

// NewQueues returns two queues that share the cluster's capacity.
func NewQueues[I Item](loop eventloop.Loop, timing protocol.Timing) (writes, reads *Queue[I]) {
	share := &capacityShare[I]{}
	writes, share.reads = newQueue(loop, timing, share), newQueue(loop, timing, share)
	return writes, share.reads
}

func (s *capacityShare[I]) recordStart(queue *Queue[I], cost int) {
	if queue != s.reads {
		cost *= -readsPerWrite
	}
	s.credit = min(max(s.credit+cost, 0), maxShareCredit)
}

// limitWindowCost returns the part of windowCost that queue may use now.
func (s *capacityShare[I]) limitWindowCost(queue *Queue[I], windowCost int) int {
	if queue != s.reads && s.credit < readsPerWrite && s.reads.isOverloaded() {
		return windowCost / yieldingWindowDivisor
	}
	return windowCost
}
