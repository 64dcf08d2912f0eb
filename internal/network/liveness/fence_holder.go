package liveness

import (
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// heldFences is what an observer holds of another store's fences. It is never persisted, so an observer that
// has restarted, from whatever disk, holds nothing that it may have missed the release of.
type heldFences struct {
	incarnation, challenge, sequence uint64
	// current is the list of incarnation, and previous the last list of the incarnation before it.
	current, previous fenceList
}

// observeIncarnation must precede every answer to store. It ignores a delayed frame of the owner of the previous
// list while no later fence is held: even if that incarnation still runs, it ends a fence only by a request.
func (m *Monitor) observeIncarnation(store protocol.StoreID, incarnation uint64) {
	if held := m.heldFences[store]; held != nil && (held.previous.incarnation != incarnation || len(held.current.fences) > 0) {
		m.switchIncarnation(held, incarnation)
	}
}

// switchIncarnation makes held that of incarnation. A new incarnation does not keep the fences of
// its predecessor, so it is the only one that gets them as evidence.
func (m *Monitor) switchIncarnation(held *heldFences, incarnation uint64) {
	if held.incarnation != incarnation {
		*held = heldFences{incarnation: incarnation, challenge: m.newChallenge(), previous: held.current}
	}
}

// answerRequest returns the frame of the answer, or nil.
func (f *Fencer) answerRequest(request *fenceMessage) []byte {
	m := f.group.monitor
	if m.isSuperseded(request.sender, request.counter) {
		return nil
	}
	m.options.ObservedCounters.raiseCounter(request.sender, request.counter)
	if m.heldFences[request.sender] == nil {
		m.heldFences[request.sender] = &heldFences{}
	}
	held := m.heldFences[request.sender]
	m.switchIncarnation(held, request.incarnation)
	if request.challenge == held.challenge && request.sequence > held.sequence {
		held.sequence, held.current = request.sequence, request.list
	}
	answer := fenceMessage{
		kind: fenceAnswer, sender: m.options.Store, recipient: request.sender,
		incarnation: held.incarnation, challenge: held.challenge, sequence: held.sequence,
	}
	// A quorum of any later generation may have taken a release, so the observer must have had the same weight in each.
	if tenure := f.tenure; tenure.firstGeneration <= held.previous.generation && held.previous.generation <= tenure.lastGeneration && f.options.IsLatestGeneration(tenure.lastGeneration) {
		answer.list, answer.hostGeneration = held.previous, tenure.lastGeneration
	}
	return answer.encodeFrame()
}

// hostTenure is the latest run of generations of the hosts' descriptor in which the local store was one of voterCount voters.
type hostTenure struct {
	firstGeneration, lastGeneration uint64
	// voterCount is zero unless the store is in both halves of a joint configuration, and these are of one size.
	voterCount int
}

// ObserveHosts must be called with each descriptor that the local replica of the hosts' range applies.
func (f *Fencer) ObserveHosts(descriptor *protocol.Descriptor) {
	roleCounts := map[quorum.Role]int{}
	for _, host := range descriptor.Replicas {
		roleCounts[host.Role]++
	}
	next := hostTenure{firstGeneration: descriptor.Generation, lastGeneration: descriptor.Generation}
	self, isHost := descriptor.FindStore(f.group.monitor.options.Store)
	if isHost && self.Role == quorum.RoleVoter && roleCounts[quorum.RoleIncoming] == roleCounts[quorum.RoleOutgoing] {
		next.voterCount = roleCounts[quorum.RoleVoter] + roleCounts[quorum.RoleIncoming]
	}
	if next.voterCount != 0 && next.voterCount == f.tenure.voterCount && next.lastGeneration-f.tenure.lastGeneration <= 1 {
		next.firstGeneration = f.tenure.firstGeneration
	}
	f.tenure = next
}
