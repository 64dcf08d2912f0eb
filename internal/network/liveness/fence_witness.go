package liveness

import "github.com/kalden/kalden/internal/network/protocol"

// heldFences is what a witness holds of another store's fences. It is never persisted, so a witness that
// has restarted, from whatever disk, holds nothing that it may have missed the release of.
type heldFences struct {
	incarnation, challenge, sequence uint64
	// current is the list of incarnation, and previous the last list of the incarnation before it.
	current, previous fenceList
}

// observeIncarnation must precede every answer to store. A new incarnation does not keep the fences of
// its predecessor, so it is the only one that gets them as evidence.
func (m *Monitor) observeIncarnation(store protocol.StoreID, incarnation uint64) {
	if held := m.heldFences[store]; held != nil && held.incarnation != incarnation {
		*held = heldFences{incarnation: incarnation, challenge: m.newChallenge(), previous: held.current}
	}
}

func (f *Fencer) answerRequest(address string, request *fenceMessage) {
	m := f.group.monitor
	if m.isSuperseded(request.sender, request.counter) {
		return
	}
	m.options.Witnesses.raiseCounter(request.sender, request.counter)
	if m.heldFences[request.sender] == nil {
		m.heldFences[request.sender] = &heldFences{}
	}
	m.observeIncarnation(request.sender, request.incarnation)
	held := m.heldFences[request.sender]
	if request.challenge == held.challenge && request.sequence > held.sequence {
		held.sequence, held.current = request.sequence, request.list
	}
	answer := fenceMessage{
		kind: fenceAnswer, sender: m.options.Store, recipient: request.sender,
		incarnation: held.incarnation, challenge: held.challenge, sequence: held.sequence,
	}
	// Under a later descriptor, a quorum without this witness may have taken a release.
	if len(held.previous.fences) > 0 && f.options.IsLatestGeneration(held.previous.generation) {
		answer.list = held.previous
	}
	f.group.send(address, answer.encodeFrame())
}
