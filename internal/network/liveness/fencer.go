package liveness

import (
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

// Heartbeat intervals between two searches for silent stores, and between the requests of a release.
const (
	fenceTickCount   = 10
	releaseTickCount = 3
)

// FenceOwner names the incarnation whose fences a disk may cite, and the hosts that were asked to hold them.
type FenceOwner struct {
	Incarnation uint64
	Hosts       *protocol.Descriptor
}

// FencerOptions configures a Fencer.
type FencerOptions struct {
	// Previous is the argument of the last SaveOwner on this disk, or the zero value.
	Previous FenceOwner
	// SaveOwner makes owner durable. SyncLog makes all that the store has accepted durable, and raises the sync counter.
	SaveOwner func(owner FenceOwner, done func())
	SyncLog   func(done func())
	// IsTrusted reports whether the disk is known to have all that the store has ever acknowledged.
	IsTrusted func() bool
	// ListSilentStores returns the stores that share a range with the local one, and are silent.
	ListSilentStores func() []protocol.StoreID
	// IsLatestGeneration reports whether the store is a host of that generation, and has accepted no later one.
	IsLatestGeneration func(generation uint64) bool
	// OnProof is called when WasFenced has become true for store.
	OnProof func(store protocol.StoreID)
}

// Fencer collects the evidence with which a store can recover from a reboot without a peer that died before it.
//
// The store fences a silent peer: it exchanges no Raft message with it, syncs its log, and has the hosts of the
// CounterObserverGroup hold the fence in memory. The fence ends only after a quorum of the hosts has dropped it: on request
// when the peer returns, or by answering the store's next incarnation. So if the hosts that still hold a fence
// intersect every quorum, then every copy of the disk from after that sync has all that was exchanged with the peer.
type Fencer struct {
	group   *CounterObserverGroup
	options FencerOptions
	// silentStores and searchSequence are the result of the search at searchTick, and the first request after it.
	silentStores            []protocol.StoreID
	sequence                uint64
	searchSequence          uint64
	searchTick, requestTick int
	triggerRequests         func()
	// savedGeneration is that of the hosts in the saved FenceOwner of this incarnation, or zero.
	savedGeneration uint64
	isSaving        bool
	hosts           map[protocol.StoreID]fenceHost
	// isReleaseLate is set once a release has to be repeated, until none is left.
	isReleaseLate bool
	holdings      map[holding]bool
	provenStores  []protocol.StoreID
	tenure        hostTenure
	// onHeld is set by FenceBeforeStop. finalSequence is then zero, or the first request that lists all its fences.
	onHeld        func()
	finalSequence uint64
}

// holding states that host held a fence of the previous incarnation against store, which the disk covers.
type holding struct {
	store, host    protocol.StoreID
	hostGeneration uint64
}

// fenceHost has the fields of a host's latest fenceAnswer.
type fenceHost struct{ challenge, sequence uint64 }

type fence struct {
	// counter is zero until the log is synced.
	counter uint64
	// releaseSequence is zero, or the first request that omits the fence for good.
	releaseSequence uint64
}

// NewFencer must be called before the store joins.
func NewFencer(group *CounterObserverGroup, options FencerOptions) *Fencer {
	f := &Fencer{group: group, options: options, hosts: make(map[protocol.StoreID]fenceHost), holdings: make(map[holding]bool)}
	f.triggerRequests = eventloop.NewTrigger(group.monitor.options.Loop, f.sendRequests)
	group.monitor.onFencedFrame = f.beginRelease
	// A quorum of earlier hosts could let the store join, and leave the previous fences held.
	group.ObserveDescriptor(options.Previous.Hosts)
	return f
}

// HasFences reports whether IsFenced is true for any store.
func (m *Monitor) HasFences() bool { return len(m.fences) > 0 }

// IsFenced reports whether store is kept from being up by a fence.
func (m *Monitor) IsFenced(store protocol.StoreID) bool { return m.fences[store] != nil }

// WasFenced reports whether the disk is proven to have had, at the start, all that was ever exchanged with store.
func (f *Fencer) WasFenced(store protocol.StoreID) bool {
	return slices.Contains(f.provenStores, store)
}

func intersectsEveryQuorum(descriptor *protocol.Descriptor, isSelected func(protocol.Replica) bool) bool {
	return !descriptor.HasQuorum(func(host protocol.Replica) bool { return !isSelected(host) })
}

// Tick must be called with Monitor.Tick, once the store has joined and every node supports fences.
func (f *Fencer) Tick(tick int) {
	if f.group.descriptor == nil {
		return
	}
	if f.onHeld != nil {
		f.triggerRequests() // Just after the join, some hosts have not been asked yet.
		return
	}
	m := f.group.monitor
	isReleaseDue := tick-f.requestTick >= releaseTickCount && f.hasFence((*fence).isReleasing)
	if f.isReleaseLate = f.isReleaseLate || isReleaseDue; tick-f.searchTick >= fenceTickCount {
		f.updateFences(f.options.ListSilentStores())
		f.searchTick, f.searchSequence = tick, f.sequence+1
	} else if !isReleaseDue {
		return
	}
	if f.requestTick = tick; len(f.silentStores)+len(m.fences) > 0 {
		f.triggerRequests()
	}
}

func (f *Fencer) hasFence(matches func(*fence) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(f.group.monitor.fences)), matches)
}

func (c *fence) isReleasing() bool { return c.releaseSequence != 0 }

// updateFences fences the stores that two searches in a row have found.
func (f *Fencer) updateFences(silentStores []protocol.StoreID) {
	m := f.group.monitor
	for store := range m.fences {
		if !slices.Contains(silentStores, store) {
			f.beginRelease(store)
		}
	}
	// A fence that too few hosts can hold proves nothing, and would only make the peer's return depend on them.
	canBeHeld := f.isHeld(f.searchSequence)
	for _, store := range silentStores {
		if canBeHeld && slices.Contains(f.silentStores, store) && !m.IsFenced(store) {
			f.addFence(store)
		}
	}
	f.silentStores = silentStores
	f.saveOwner()
}

// isHeld reports whether the hosts that have taken the request with sequence, or a later one, are enough for a proof.
func (f *Fencer) isHeld(sequence uint64) bool {
	return intersectsEveryQuorum(f.group.descriptor, func(host protocol.Replica) bool { return f.hosts[host.Store].sequence >= sequence })
}

// FenceBeforeStop fences stores until the process ends, so that one of them may also die while the local store is down.
// It calls done, at least once, when enough hosts hold the fences. An untrusted store can only renew those of its previous
// incarnation, as their proofs arrive.
func (f *Fencer) FenceBeforeStop(stores []protocol.StoreID, done func()) {
	if f.group.descriptor == nil || len(stores) == 0 || !f.options.IsTrusted() && f.options.Previous.Incarnation == 0 {
		done()
		return
	}
	f.onHeld = done
	for _, store := range stores {
		f.addFence(store)
	}
	for _, peer := range f.group.monitor.peers {
		f.group.monitor.options.SendHeartbeat(peer) // It makes the peer elect other leaders at once.
	}
	f.saveOwner()
	f.triggerRequests()
}

func (f *Fencer) saveOwner() {
	if m, hosts := f.group.monitor, f.group.descriptor; m.HasFences() && f.savedGeneration != hosts.Generation && !f.isSaving {
		f.isSaving = true
		f.options.SaveOwner(FenceOwner{m.incarnation, hosts}, func() {
			f.isSaving, f.savedGeneration = false, hosts.Generation
			f.triggerRequests()
		})
	}
}

// addFence does nothing if the disk may lack something that was exchanged with store, or if a fence of store is in force.
func (f *Fencer) addFence(store protocol.StoreID) {
	m, added := f.group.monitor, &fence{}
	if !f.options.IsTrusted() && !f.WasFenced(store) || m.IsFenced(store) && !m.fences[store].isReleasing() {
		return
	}
	f.finalSequence = 0
	m.fences[store] = added
	m.setStoreDown(store)
	f.options.SyncLog(func() {
		added.counter = m.counter
		f.triggerRequests()
	})
}

func (f *Fencer) beginRelease(store protocol.StoreID) {
	if released := f.group.monitor.fences[store]; !released.isReleasing() && f.onHeld == nil {
		released.releaseSequence = f.sequence + 1
		f.triggerRequests()
	}
}

func (f *Fencer) sendRequests() {
	m := f.group.monitor
	f.sequence++
	request := fenceMessage{
		kind: fenceRequest, sender: m.options.Store, incarnation: m.incarnation, counter: m.counter, sequence: f.sequence,
		list: fenceList{incarnation: m.incarnation, generation: f.savedGeneration},
	}
	for _, store := range slices.Sorted(maps.Keys(m.fences)) {
		if listed := m.fences[store]; listed.counter != 0 && !listed.isReleasing() {
			request.list.fences = append(request.list.fences, listedFence{store, listed.counter})
		}
	}
	if f.onHeld != nil && f.finalSequence == 0 && m.HasFences() && !f.isSaving && !f.hasFence(func(c *fence) bool { return c.counter == 0 }) {
		f.finalSequence = f.sequence
	}
	for _, host := range f.group.descriptor.Replicas {
		if host.Store != m.options.Store {
			f.sendRequest(host, request)
		}
	}
	f.finishReleases() // The store may be the only remaining host.
}

// sendRequest also uses the gateways for a late release. A gateway that could make a call reaches a quorum of the hosts.
func (f *Fencer) sendRequest(host protocol.Replica, request fenceMessage) {
	m := f.group.monitor
	if request.recipient, request.challenge = host.Store, f.hosts[host.Store].challenge; m.hasAnswered[host.Store] {
		f.group.send(host.Address, request.encodeFrame())
	} else {
		request.counter = m.options.Counter // Before its first answer, a host must not learn a counter of this incarnation.
	}
	if f.isReleaseLate {
		for _, peer := range slices.Sorted(maps.Keys(f.group.answeredStores)) {
			if !transport.IsNode(peer) {
				f.group.send(peer, encodeRelayFrame(host.Address, request.encodeFrame()))
			}
		}
	}
}

// HandleFrame handles a frame from peer for which IsFenceFrame is true.
func (f *Fencer) HandleFrame(peer string, frame []byte) {
	origin, isRelayed := "", !transport.IsNode(peer)
	if isRelayed {
		if origin, frame = readRelayFrame(frame); origin == "" {
			return
		}
	}
	reader := codec.NewReader(frame[1:])
	m, incoming := f.group.monitor, readFenceMessage(&reader)
	switch {
	case reader.Finish() != nil || incoming.recipient != m.options.Store || m.IsAbandoned(incoming.sender):
	case incoming.kind == fenceRequest:
		if answer := f.answerRequest(&incoming); answer != nil && isRelayed {
			f.group.send(peer, encodeRelayFrame(origin, answer))
		} else if answer != nil {
			f.group.send(peer, answer)
		}
	case incoming.kind == fenceAnswer && incoming.incarnation == m.incarnation:
		if incoming.challenge != f.hosts[incoming.sender].challenge {
			f.triggerRequests()
		}
		f.hosts[incoming.sender] = fenceHost{incoming.challenge, max(incoming.sequence, f.hosts[incoming.sender].sequence)}
		if !isRelayed {
			f.recordHolder(&incoming)
		}
		if f.finishReleases(); f.finalSequence != 0 && f.isHeld(f.finalSequence) {
			f.onHeld()
		}
	}
}

func (f *Fencer) recordHolder(answer *fenceMessage) {
	previous, list := f.options.Previous, answer.list
	if previous.Incarnation == 0 || list.incarnation != previous.Incarnation || list.generation != previous.Hosts.Generation {
		return
	}
	for _, listed := range list.fences {
		if listed.counter > f.group.monitor.options.Counter || f.WasFenced(listed.store) {
			continue
		}
		f.holdings[holding{listed.store, answer.sender, answer.hostGeneration}] = true
		if intersectsEveryQuorum(previous.Hosts, func(host protocol.Replica) bool {
			return f.holdings[holding{listed.store, host.Store, answer.hostGeneration}]
		}) {
			f.provenStores = append(f.provenStores, listed.store)
			// The hosts give the previous fence to no later incarnation, so it is renewed at once.
			if f.onHeld != nil || slices.Contains(f.silentStores, listed.store) && !f.group.monitor.IsFenced(listed.store) {
				f.addFence(listed.store)
				f.saveOwner()
			}
			f.options.OnProof(listed.store)
		}
	}
}

func (f *Fencer) finishReleases() {
	m := f.group.monitor
	maps.DeleteFunc(m.fences, func(_ protocol.StoreID, released *fence) bool {
		return released.isReleasing() && f.group.hasQuorum(func(host protocol.Replica) bool {
			return host.Store == m.options.Store || f.hosts[host.Store].sequence >= released.releaseSequence
		})
	})
	f.isReleaseLate = f.isReleaseLate && f.hasFence((*fence).isReleasing)
	for _, peer := range m.peers {
		if peer.awaitsRelease && !m.IsFenced(peer.Store) {
			peer.awaitsRelease, peer.isProbeDue = false, true
			m.options.SendHeartbeat(peer)
		}
	}
}
